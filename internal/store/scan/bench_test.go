package scan_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/scan"
	"github.com/fanoutdb/fanout/test/suite"
)

const (
	minute     = 60_000
	benchEnd   = 20_000*24*60*minute + 12*60*minute
	benchNow   = benchEnd + minute/2
	benchStart = benchEnd - 24*minute
)

// liveCluster has shards with as many series as those of the lab's `standin`, numbered in the order of their arrival,
// and together too many for the processor's caches: an hour in one block, 16 minutes in another, and the rest in a head. One
// region is 20 minutes late. The metrics that no query reads have just two samples in each flush, which saves minutes.
// Reads are pinned before the last half second of samples.
func liveCluster(b *testing.B) cluster {
	const shards = 15
	fleet, err := dataset.New(dataset.Spec{Size: "medium", Seed: 1, End: benchStart, History: 60 * minute})
	require.NoError(b, err)
	c := newCluster(b, shards, 1)
	var all []dataset.Series
	var ids []samples.ID
	var dbs []*samples.DB
	var read, late []bool
	for s := range fleet.Select(0, benchNow) {
		name := s.Labels().Get("__name__")
		read, late = append(read, name == "http_requests_total" || name == "kube_pod_info"), append(late, s.Labels().Get("region") == dataset.Region(0))
		db := c.Shards[topology.ShardOf(s.Labels(), shards)].Samples
		id, err := db.Create(samples.AppendKey(nil, s.Labels()))
		require.NoError(b, err)
		all, ids, dbs = append(all, s), append(ids, id), append(dbs, db)
	}
	var ts []int64
	var vs []float64
	from := int64(0)
	for entry, to := range []int64{benchStart, benchStart + 16*minute, benchNow - 500, benchNow} {
		for i := range c.Shards {
			if shard := &c.Shards[i]; entry == 1 || entry == 2 {
				shard.Samples.Cut(samples.Checkpoint{})
				require.NoError(b, shard.Samples.Flush())
			} else if entry == 3 {
				shard.Samples.BeginEntry(2)
				shard.Pin = 1
			}
		}
		for i, s := range all {
			since, until := from, to
			if late[i] {
				since, until = max(from-20*minute, 0), to-20*minute
			}
			if !read[i] {
				since = max(since, until-2*dataset.Interval)
			}
			ts, vs = s.Append(ts[:0], vs[:0], since, until)
			for j, t := range ts {
				if _, err := dbs[i].Append(ids[i], t, vs[j]); err != nil {
					b.Fatal(err)
				}
			}
		}
		from = to + 1
	}
	return c
}

// BenchmarkFragment times what a store does for a cached dashboard or a rule: the newest steps.
// One operation is one fragment on one shard, from its bytes to the reply's.
func BenchmarkFragment(b *testing.B) {
	c := liveCluster(b)
	const flagship = `sum by (region) (rate(http_requests_total[5m]))`
	const either = `sum by (region) (rate(http_requests_total[5m]) or kube_pod_info)`
	for _, q := range []struct {
		name, text string
		steps      int64
	}{
		{"wide_1", flagship, 1},
		{"wide_2", flagship, 2},
		{"wide_3", flagship, 3},
		{"wide_4", flagship, 4},
		{"wide_1_3m_ago", `sum by (region) (rate(http_requests_total[5m] offset 3m))`, 1},
		{"wide_1_20m_ago", `sum by (region) (rate(http_requests_total[5m] offset 20m))`, 1},
		{"wide_1_10m15s", `sum by (region) (rate(http_requests_total[10m15s]))`, 1},
		{"wide_1_selector", `sum by (region) (http_requests_total)`, 1},
		{"wide_1_join", `sum by (team) (rate(http_requests_total[5m]) * on (instance) group_left (team) kube_pod_info)`, 1},
		{"wide_1_ratio", `sum(rate(http_requests_total[5m]) / rate(http_requests_total[5m] offset 10m))`, 1},
		{"wide_8_ratio", `sum(rate(http_requests_total[5m]) / rate(http_requests_total[5m] offset 10m))`, 8},
		{"wide_1_or", either, 1},
		{"wide_1_or_with_tiers", "topk(1, " + either + ")", 1},
		{"narrow_1", `sum by (status) (rate(http_requests_total{instance=~"10.0.[12].1:.*"}[5m]))`, 1},
		{"empty", `sum(rate(http_requests_total{job="none"}[5m]))`, 1},
	} {
		b.Run(q.name, func(b *testing.B) {
			_, err := c.Query(suite.Query{Text: q.text, Start: benchEnd, End: benchEnd})
			require.NoError(b, err)
			last := c.Sent[len(c.Sent)-1]
			g := last.Grid
			g.Start, g.Step, g.Len = g.Start-(q.steps-1)*10*minute, 10*minute, int(q.steps)
			var request wire.Encoder
			plan.NewFragment(last.Program, g, last.Inputs).Encode(&request)

			var reply []byte
			var series int64
			b.ReportAllocs()
			began := cpuTime(b)
			for i := 0; b.Loop(); i++ {
				f, err := plan.DecodeFragment(request.B)
				if err != nil {
					b.Fatal(err)
				}
				out, err := scan.Answer(b.Context(), f, c.Shards[i%len(c.Shards):][:1], nil, scan.Inline)
				if err != nil {
					b.Fatal(err)
				}
				reply, series = out.Partial.Encode(reply[:0]), series+out.Partial.Series
			}
			b.ReportMetric(float64(cpuTime(b)-began)/float64(max(series, int64(b.N))), "cpu-ns/series")
		})
	}
}

// cpuTime returns the nanoseconds that the process has run, its collector included.
func cpuTime(b *testing.B) int64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkPass times four long panels over the same series, one after another and in one pass.
func BenchmarkPass(b *testing.B) {
	const history, step = 3 * 24 * 60 * minute, 10 * minute
	fleet, err := dataset.New(dataset.Spec{Size: "small", Seed: 1, End: benchEnd, History: history})
	require.NoError(b, err)
	c := newCluster(b, 1, 1)
	db := c.Shards[0].Samples
	var ts []int64
	var vs []float64
	for s := range fleet.Select(benchEnd-history, benchEnd, labels.MustNewMatcher(labels.MatchEqual, "__name__", "http_requests_total")) {
		id, err := db.Create(samples.AppendKey(nil, s.Labels()))
		ts, vs = s.Append(ts[:0], vs[:0], benchEnd-history, benchEnd)
		for i := 0; i < len(ts) && err == nil; i++ {
			_, err = db.Append(id, ts[i], vs[i])
		}
		if err == nil && id%1000 == 0 {
			db.Cut(samples.Checkpoint{})
			err = db.Flush()
		}
		require.NoError(b, err)
	}
	db.Cut(samples.Checkpoint{})
	require.NoError(b, db.Flush())

	for _, differ := range []struct {
		in   string
		text func(i int) string
	}{
		{"grouping", func(i int) string {
			return fmt.Sprintf("sum by (%s) (rate(http_requests_total[5m]))", []string{"region", "status", "route", "method"}[i])
		}},
		{"window", func(i int) string { return fmt.Sprintf("sum by (region) (rate(http_requests_total[%dm]))", 5+i) }},
		{"grid", func(i int) string {
			return fmt.Sprintf("sum by (region) (rate(http_requests_total[5m] offset %ds))", 70*i)
		}},
	} {
		var fragments []*plan.Fragment
		for i := range 4 {
			p, err := plan.New(differ.text(i), benchEnd-history, benchEnd, step, plan.Options{})
			require.NoError(b, err)
			fragments = append(fragments, plan.NewFragment(p.Root.Program(p.Lookback), p.Grid, nil))
		}
		for _, together := range []int{1, 4} {
			b.Run(fmt.Sprintf("%s/%d_at_once", differ.in, together), func(b *testing.B) {
				began, points := cpuTime(b), 0
				for b.Loop() {
					for pass := range slices.Chunk(fragments, together) {
						points += runPass(b, c, pass)
					}
				}
				b.ReportMetric(float64(cpuTime(b)-began)/float64(points), "cpu-ns/point")
			})
		}
	}
}

// runPass runs fragments in morsels of about a slice of the queue's, and returns their points.
func runPass(b *testing.B, c cluster, fragments []*plan.Fragment) (points int) {
	const morsel = 64
	var scans []*scan.Scan
	var units int
	for _, f := range fragments {
		w, err := scan.Prepare(b.Context(), f, c.Shards, nil)
		require.NoError(b, err)
		scans, units, points = append(scans, w.Scan), w.Units, points+w.Units*f.Grid.Len
	}
	for from := 0; from < units; from += morsel {
		scan.Morsel(from, min(from+morsel, units), scans...)
	}
	for _, s := range scans {
		_, err := s.Result()
		require.NoError(b, err)
	}
	return points
}

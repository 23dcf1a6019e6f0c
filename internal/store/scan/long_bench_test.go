package scan_test

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/seed"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
	"github.com/fanoutdb/fanout/internal/store"
	"github.com/fanoutdb/fanout/internal/store/scan"
	"github.com/fanoutdb/fanout/test/suite"
)

var seeded = flag.String("seeded", "", "a folder in which BenchmarkPanels keeps its shards for the next run")

var evict = flag.Int("evict", 0, "MiB to write before each operation of BenchmarkPanels, so that it finds the processor's caches as a busy store does")

var fromDisk = flag.Bool("from-disk", false, "each operation of BenchmarkPanels finds no block or cell file in the page cache")

var pinAge = flag.Duration("pin-age", time.Second, "how much of the heads' samples has come after the pins of BenchmarkPanels")

// seededCluster has six shards of the lab's `medium` or `slice`, which are too many for the processor's caches.
// The seeder writes them up to the first of some times. From there to each next one they get a block, and then a head.
func seededCluster(b *testing.B, name string, spec dataset.Spec, flushes ...int64) cluster {
	count, stores := 30, []string{"store-0", "store-3"}
	if spec.Size == "slice" {
		count = 21
	}
	spec.Size, spec.Seed, spec.End, spec.ShortHistory = cmp.Or(spec.Size, "medium"), 1, benchEnd, cmp.Or(spec.ShortHistory, 5*minute)
	fleet, err := dataset.New(spec)
	require.NoError(b, err)
	t, err := topology.New(count, 1)
	require.NoError(b, err)
	dir := filepath.Join(cmp.Or(*seeded, b.TempDir()), name)
	_, missing := os.Stat(dir)
	if missing != nil {
		_, err = seed.Seeder{Dir: dir, Fleet: fleet, Through: ledger.At(flushes[0]), Progress: io.Discard}.Stores(b.Context(), t, stores)
		require.NoError(b, err)
	}
	c, selections := newCluster(b, 0, 1), scan.NewSelections(1<<30)
	c.Summarized = false
	for _, name := range stores {
		for _, id := range t.ShardsOn(name) {
			db, err := samples.Open(store.SamplesDir(filepath.Join(dir, name), id), samples.Options{})
			require.NoError(b, err)
			c.Shards = append(c.Shards, scan.Shard{ID: id, Samples: db, Selections: selections})
		}
	}
	for i := 1; i < len(flushes) && missing != nil; i++ {
		appendFloats(b, c, len(t.Shards), fleet, flushes[i-1]+1, flushes[i])
		for _, shard := range c.Shards {
			shard.Samples.Cut(shard.Samples.Checkpoint())
			require.NoError(b, shard.Samples.Flush())
		}
	}
	if last := flushes[len(flushes)-1]; last < benchEnd {
		pin := benchEnd - pinAge.Milliseconds()
		appendFloats(b, c, len(t.Shards), fleet, last+1, pin)
		for i := range c.Shards {
			shard := &c.Shards[i]
			shard.Pin = shard.Samples.Checkpoint().Applied + 1
			shard.Samples.BeginEntry(shard.Pin + 1)
		}
		appendFloats(b, c, len(t.Shards), fleet, pin+1, benchEnd)
	}
	return c
}

// appendFloats writes a fleet's requests to those of so many shards that c has.
func appendFloats(b *testing.B, c cluster, shards int, fleet *dataset.Fleet, mint, maxt int64) {
	for s := range fleet.Select(mint, maxt, labels.MustNewMatcher(labels.MatchEqual, "__name__", "http_requests_total")) {
		series := s.Labels()
		shard := topology.ShardOf(series, shards)
		i := slices.IndexFunc(c.Shards, func(s scan.Shard) bool { return s.ID == shard })
		if i < 0 {
			continue
		}
		db := c.Shards[i].Samples
		id, err := db.Create(samples.AppendKey(nil, series))
		require.NoError(b, err)
		ts, vs := s.Append(nil, nil, mint, maxt)
		for j := 0; j < len(ts) && err == nil; j++ {
			_, err = db.Append(id, ts[j], vs[j])
		}
		require.NoError(b, err)
	}
}

// BenchmarkPanels times what a store does for panels that no cache has. One operation is the
// query's fragments on one store, from their bytes to the replies'.
func BenchmarkPanels(b *testing.B) {
	const hour, day = 60 * minute, 24 * 60 * minute
	const flagship, memory = `sum by (region) (rate(http_requests_total[5m]))`, `container_memory_working_set_bytes`
	type panel struct {
		name, text        string
		length, step, ago int64
	}
	run := func(name string, spec dataset.Spec, flushes []int64, panels ...panel) {
		b.Run(name, func(b *testing.B) {
			c := seededCluster(b, name, spec, flushes...)
			for _, p := range panels {
				b.Run(p.name, func(b *testing.B) {
					if label, selector, ok := strings.Cut(p.text, " of "); ok {
						timeLookup(b, c, label, selector, benchEnd-p.length)
						return
					}
					timeFragments(b, c, suite.Query{Text: p.text, Start: benchEnd - p.ago - p.length, End: benchEnd - p.ago, Step: p.step})
				})
			}
		})
	}
	run("week", dataset.Spec{}, []int64{benchEnd},
		panel{"flagship", flagship, 7 * day, 10 * minute, 0},
		panel{"twin", `sum by (region) (rate(http_requests_total[10m15s]))`, 7 * day, 10 * minute, 0},
		panel{"twin_20m", `sum by (region) (rate(http_requests_total[20m15s]))`, 7 * day, 20 * minute, 0},
		panel{"one_cluster", `sum by (status) (rate(http_requests_total{cluster="eu-west-1"}[5m]))`, 7 * day, 10 * minute, 0},
		panel{"unaligned", flagship, 7 * day, 10 * minute, 277_123},
		panel{"gauge_unaligned", `avg by (region) (` + memory + `)`, 7 * day, 10 * minute, 277_123},
		panel{"window_1d", `sum by (region) (rate(http_requests_total[1d]))`, 6 * day, 10 * minute, 0},
		panel{"instant_6d", `sum by (region) (increase(http_requests_total[6d]))`, 0, 0, 277_123},
		panel{"fractions", `sum by (region) (rate(container_cpu_usage_seconds_total[5m]))`, 7 * day, 10 * minute, 0},
		panel{"fractions_7m", `sum by (region) (rate(container_cpu_usage_seconds_total[7m]))`, 7 * day, 10 * minute, 0},
		panel{"join", `sum by (team) (rate(http_requests_total[5m]) * on (instance) group_left (team) kube_pod_info)`, 7 * day, 10 * minute, 0},
		panel{"irate", `sum by (region) (irate(http_requests_total[10m15s]))`, 7 * day, 10 * minute, 0},
		panel{"buckets", `histogram_quantile(0.99, sum by (le) (rate(http_request_duration_seconds_bucket[5m])))`, 7 * day, 10 * minute, 0},
		panel{"native", `histogram_quantile(0.99, sum(rate(rpc_duration_seconds[5m])))`, 7 * day, 10 * minute, 0},
		panel{"native_count", `sum by (region) (histogram_count(rate(rpc_duration_seconds[5m])))`, 7 * day, 10 * minute, 0},
		panel{"mean_latency", `avg by (route) (rate(http_request_duration_seconds_sum[5m]) / rate(http_request_duration_seconds_count[5m]))`, 7 * day, 10 * minute, 0},
		panel{"flapping", `sum by (region) (changes(up[10m15s]))`, 7 * day, 10 * minute, 0},
		panel{"availability", `avg by (region) (avg_over_time(up[1d]))`, 7 * day, 10 * minute, 0},
		panel{"prediction", `max by (region) (predict_linear(` + memory + `[1h], 14400))`, 7 * day, 10 * minute, 0},
		panel{"gauge", `avg by (region) (` + memory + `)`, 7 * day, 10 * minute, 0},
		panel{"gauge_max", `max by (region) (max_over_time(` + memory + `[1h]))`, 7 * day, 10 * minute, 0},
		panel{"gauge_max_10m", `max by (region) (max_over_time(` + memory + `[10m]))`, 7 * day, 10 * minute, 0},
		panel{"gauge_mean", `avg by (region) (avg_over_time(` + memory + `[6h]))`, 7 * day, 10 * minute, 0},
		panel{"one_info_each", `topk by (instance) (1, kube_pod_info)`, day, 2 * minute, 0},
		panel{"hour", `sum by (region) (rate(http_requests_total[1m]))`, hour, minute / 4, 0},
		panel{"hour_irate", `sum by (region) (irate(http_requests_total[1m]))`, hour, minute / 4, 0},
		panel{"six_hours", flagship, 6 * hour, minute / 2, 0},
		panel{"day", `sum by (region) (rate(http_requests_total[2m15s]))`, day, 2 * minute, 0},
	)
	run("live", dataset.Spec{}, []int64{benchEnd - 64*minute, benchEnd - 18*minute, benchEnd - 2*minute},
		panel{"flagship", flagship, 7 * day, 10 * minute, 0},
		panel{"twin", `sum by (region) (rate(http_requests_total[10m15s]))`, 7 * day, 10 * minute, 0},
		panel{"now", flagship, 0, 0, 0},
		panel{"quarter", `sum by (region) (rate(http_requests_total[1m]))`, 15 * minute, minute / 4, 0},
		panel{"hour", `sum by (region) (rate(http_requests_total[1m]))`, hour, minute / 4, 0},
		panel{"six_hours", flagship, 6 * hour, minute / 2, 0},
		panel{"step_20s", `sum by (region) (rate(http_requests_total[1m]))`, 6 * hour, minute / 3, 0},
		panel{"day", `sum by (region) (rate(http_requests_total[2m15s]))`, day, 2 * minute, 0},
	)
	rate := func(function, window string) string {
		return `sum by (region) (` + function + `(http_requests_total[` + window + `]))`
	}
	run("steps", dataset.Spec{Size: "slice", Aged: true, History: 2 * day}, []int64{benchEnd - 64*minute, benchEnd - 24*minute, benchEnd - 8*minute},
		panel{"refresh", flagship, 5 * minute, minute / 4, 0},
		panel{"quarter", rate("rate", "1m"), 15 * minute, minute / 4, 0},
		panel{"15s", rate("rate", "1m"), hour, minute / 4, 0},
		panel{"30s", flagship, 3 * hour, minute / 2, 0},
		panel{"45s", rate("rate", "1m"), 6 * hour, 45_000, 0},
		panel{"90s", flagship, 12 * hour, 90_000, 0},
		panel{"120s", rate("rate", "2m15s"), day, 2 * minute, 0},
		panel{"165s", rate("rate", "3m"), day, 165_000, 0},
		panel{"240s", rate("rate", "4m15s"), day, 4 * minute, 0},
		panel{"600s", rate("rate", "1m"), 2 * day, 10 * minute, 0},
		panel{"600s_cells", flagship, 2 * day, 10 * minute, 0},
		panel{"1h", rate("rate", "1m"), 2 * day, hour, 0},
		panel{"long_window", rate("rate", "6h1m"), day, 10 * minute, 0},
		panel{"irate_120s", rate("irate", "5m"), day, 2 * minute, 0},
		panel{"irate_900s", rate("irate", "5m"), 2 * day, 15 * minute, 0},
	)
	const job = `sum by (route) (rate(http_requests_total{cluster="eu-west-1",status="200"}[5m]))`
	run("dense", dataset.Spec{Size: "slice", Aged: true, History: 8 * day, ShortHistory: 25 * minute}, []int64{benchEnd},
		panel{"flagship", flagship, 7 * day, 10 * minute, 0},
		panel{"window_7m", `sum by (region) (rate(http_requests_total[7m]))`, 7 * day, 10 * minute, 0},
		panel{"unaligned", flagship, 7 * day, 10 * minute, 277_123},
		panel{"odd_step", flagship, 7 * day, 613_000, 0},
		panel{"errors", `sum by (route) (rate(http_requests_total{status=~"5.."}[10m15s]))`, 7 * day, 10 * minute, 0},
		panel{"twin", `sum by (region) (rate(http_requests_total[10m15s]))`, 7 * day, 10 * minute, 0},
		panel{"join", `sum by (team) (rate(http_requests_total[5m]) * on (instance) group_left (team) kube_pod_info)`, 7 * day, 10 * minute, 0},
		panel{"buckets", `histogram_quantile(0.99, sum by (le) (rate(http_request_duration_seconds_bucket[5m])))`, 7 * day, 10 * minute, 0},
		panel{"native", `histogram_quantile(0.99, sum(rate(rpc_duration_seconds[5m])))`, 7 * day, 10 * minute, 0},
		panel{"gauge", `avg by (region) (` + memory + `)`, 7 * day, 10 * minute, 0},
		panel{"routes_week", `sum by (route) (rate(http_requests_total[5m]))`, 7 * day, 10 * minute, 0},
		panel{"few", job, 7 * day, 10 * minute, 0},
		panel{"few_unaligned", job, 7 * day, 10 * minute, 277_123},
		panel{"join_refresh", `sum by (team) (rate(http_requests_total[5m]) * on (instance) group_left (team) kube_pod_info)`, 2 * minute, minute / 4, 0},
		panel{"refresh", flagship, 2 * minute, minute / 4, 0},
		panel{"jobs", `job of http_requests_total`, 6 * hour, 0, 0},
		panel{"jobs_week", `job of http_requests_total`, 7 * day, 0, 0},
		panel{"routes", `route of http_requests_total{namespace=~".+",region=~"eu-.*"}`, 6 * hour, 0, 0},
		panel{"instances", `instance of http_requests_total{job="service-001"}`, 6 * hour, 0, 0},
		panel{"namespaces", `namespace of up`, 6 * hour, 0, 0},
		panel{"names", `* of http_requests_total`, 6 * hour, 0, 0},
		panel{"metrics", `__name__ of {region="eu-west"}`, 6 * hour, 0, 0},
		panel{"few_now", job, 0, 0, 0},
		panel{"few_hour", job, hour, minute / 4, 0},
		panel{"now", flagship, 0, 0, 0},
	)
	run("aged", dataset.Spec{Aged: true}, []int64{benchEnd},
		panel{"month", flagship, 30 * day, 10 * minute, 0},
		panel{"month_1h", `sum by (region) (rate(http_requests_total[1h15s]))`, 30 * day, hour, 0},
		panel{"window_1d", `sum by (region) (rate(http_requests_total[1d]))`, 29 * day, 30 * minute, 0},
		panel{"window_28d", `sum(increase(http_requests_total{status="500"}[28d]))`, 29 * day, 30 * minute, 0},
		panel{"instant_30d", `sum by (region) (increase(http_requests_total[30d]))`, 0, 0, 277_123},
		panel{"flagship", flagship, 7 * day, 10 * minute, 0},
		panel{"hour", `sum by (region) (rate(http_requests_total[1m]))`, hour, minute / 4, 0},
		panel{"now", flagship, 0, 0, 0},
	)
}

func timeFragments(b *testing.B, c cluster, q suite.Query) {
	_, err := c.Query(q)
	require.NoError(b, err)
	var requests [][]byte
	for _, sent := range c.Sent {
		var request wire.Encoder
		plan.NewFragment(sent.Program, sent.Grid, sent.Inputs).Encode(&request)
		requests = append(requests, request.B)
	}
	timeRequests(b, c, requests...)
}

// timeLookup asks for a label's values, or with "*" for all names.
func timeLookup(b *testing.B, c cluster, label, selector string, mint int64) {
	matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(selector)
	require.NoError(b, err)
	output, request := plan.SendLabelValues, wire.Encoder{}
	if label == "*" {
		output, label = plan.SendLabelNames, ""
	}
	plan.NewLookup(output, plan.Lookup{Name: label, Matchers: [][]*labels.Matcher{matchers}, MinT: mint, MaxT: benchEnd}).Encode(&request)
	timeRequests(b, c, request.B)
}

func timeRequests(b *testing.B, c cluster, requests ...[]byte) {
	var reply []byte
	var spent, series int64
	other := make([]byte, *evict<<20)
	least := int64(math.MaxInt64) // on which other work on the machine tells least
	for i := 0; b.Loop(); i++ {
		for at := 0; at < len(other); at += 64 {
			other[at]++
		}
		if *fromDisk {
			b.StopTimer()
			uncacheSamples(b)
			b.StartTimer()
		}
		before := cpuTime(b)
		for _, request := range requests {
			f, err := plan.DecodeFragment(request)
			if err != nil {
				b.Fatal(err)
			}
			out, err := scan.Answer(b.Context(), f, c.Shards[i*topology.Replicas%len(c.Shards):][:topology.Replicas], nil, scan.Inline)
			if err != nil {
				b.Fatal(err)
			}
			reply, series = out.Partial.Encode(reply[:0]), series+out.Partial.Series
		}
		took := cpuTime(b) - before
		least, spent = min(least, took), spent+took
	}
	b.ReportMetric(float64(least)/1e6, "least-cpu-ms")
	b.ReportMetric(float64(spent)/1e6/float64(b.N), "cpu-ms")
	b.ReportMetric(float64(series)/float64(b.N), "series")
}

// uncacheSamples drops the mapped blocks and cell files from the page cache, and lets their readers know.
func uncacheSamples(b *testing.B) {
	maps, err := os.ReadFile("/proc/self/maps")
	require.NoError(b, err)
	for line := range strings.Lines(string(maps)) {
		path := strings.TrimSpace(line[strings.LastIndexByte(line, ' '):])
		if kind := filepath.Ext(path); kind != ".block" && kind != ".cells" {
			continue
		}
		var from, to uintptr
		_, err := fmt.Sscanf(line, "%x-%x", &from, &to)
		require.NoError(b, err)
		_, _, errno := unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_DONTNEED)
		require.Zero(b, errno)
		f, err := os.Open(path)
		require.NoError(b, err)
		fsync.Uncache(f)
		require.NoError(b, f.Close())
	}
	mapped.NoteEvictions()
}

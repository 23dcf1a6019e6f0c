package root_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/teststorage"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/query/querytest"
	"github.com/fanoutdb/fanout/test/suite"
)

const (
	minute   = 60_000
	hour     = 60 * minute
	evenHour = 1_800_000_000_000 // at which Prometheus begins a block
)

// observed is a counter histogram that has n in each of its buckets.
func observed(name string, t int64, n float64, buckets int) promql.Sample {
	return promql.Sample{Metric: labels.FromStrings("__name__", name), T: t, H: &histogram.FloatHistogram{
		Count: n * float64(buckets), Sum: n,
		PositiveSpans: []histogram.Span{{Length: uint32(buckets)}}, PositiveBuckets: slices.Repeat([]float64{n}, buckets),
	}}
}

// serverStorage returns Prometheus's database with the server's blocks of two hours, where suite's has a
// day. It is given the histograms of observed as they are, or with integer counts.
func serverStorage(t *testing.T, samples []promql.Sample, integers bool) *teststorage.TestStorage {
	db := teststorage.New(t, func(o *tsdb.Options) {
		o.WALSegmentSize, o.MinBlockDuration = -1, tsdb.DefaultBlockDuration
	})
	db.DisableCompactions()
	appender := db.AppenderV2(context.Background())
	for _, s := range slices.SortedFunc(slices.Values(samples), func(a, b promql.Sample) int { return cmp.Compare(a.T, b.T) }) {
		var whole *histogram.Histogram
		if integers && s.H != nil {
			whole = &histogram.Histogram{Count: uint64(s.H.Count), Sum: s.H.Sum, PositiveSpans: s.H.PositiveSpans, PositiveBuckets: make([]int64, len(s.H.PositiveBuckets))}
			whole.PositiveBuckets[0], s.H = int64(s.H.PositiveBuckets[0]), nil
		}
		_, err := appender.Append(0, s.Metric, 0, s.T, s.F, whole, s.H, storage.AppendV2Options{})
		require.NoError(t, err)
	}
	require.NoError(t, appender.Commit())
	return db
}

// resetsAt returns a series "reset" that the engine marks as reset at each of the times, and collision adds
// it to the sample of "x" at one of those. The engine has not read the sample of x before. So it drops the
// sum, and warns, just if the storage has marked x as no reset.
func resetsAt(times ...int64) (all []promql.Sample) {
	for _, t := range times {
		all = append(all, observed("reset", t-1000, 2, 1), observed("reset", t, 1, 1))
	}
	return all
}

func collision(t int64) suite.Query {
	return suite.Query{Text: "histogram_count(last_over_time(x[5s]) + last_over_time(reset[5s]))", Start: t, End: t}
}

func said(t *testing.T, ask func(suite.Query) (suite.Answer, error), q suite.Query) string {
	answer, err := ask(q)
	require.NoError(t, err)
	return fmt.Sprint(answer.Value, answer.Warnings, answer.Infos)
}

func askerOf(db storage.Queryable) func(suite.Query) (suite.Answer, error) {
	return func(q suite.Query) (suite.Answer, error) { return suite.Ask(db, q, 0) }
}

// No chunk of these few samples is ever full, so Prometheus's hints follow from the samples alone.
func TestResetHintsAcrossGapsAndBlockBoundaries(t *testing.T) {
	warned := map[bool]int{}
	for seed := range uint64(20) {
		g := generator{Rand: rand.New(rand.NewPCG(seed, 2))}
		var samples []promql.Sample
		var times []int64
		for block := range int64(3) {
			for _, offset := range []int64{0, 15_000, 4 * minute, 10 * minute, hour, hour + 5*minute, 2*hour - minute, 2*hour - 10_000} {
				if g.oneIn(2) {
					times = append(times, evenHour+2*hour*block+offset)
				}
			}
		}
		for i, at := range times {
			s := observed("x", at, float64(1+i%7), 2)
			if g.oneIn(8) {
				s.F, s.H = pick(g, 1, steps.Absent), nil
			}
			samples = append(samples, s)
		}
		samples = append(samples, resetsAt(times...)...)
		prometheus, ours := askerOf(serverStorage(t, samples, g.oneIn(2))), querytest.New(t, 2, seed)
		ours.LoadInBlocks(samples)
		for _, at := range times {
			instant, ranged, whole := collision(at), collision(at), collision(at)
			ranged.Start, ranged.Step = at-3*hour, pick[int64](g, minute, hour)
			whole.Text += " unless missing offset 0.0005" // which is left to Prometheus's engine
			for _, q := range []suite.Query{instant, ranged, whole} {
				require.Equal(t, said(t, prometheus, q), said(t, ours.Query, q), "seed %d: %+v", seed, q)
			}
			answer, _ := prometheus(instant)
			warned[len(answer.Warnings) > 0]++
		}
		ours.Close()
	}
	require.Greater(t, min(warned[false], warned[true]), 50)
}

// requireOneOf checks that Prometheus has two answers, and that ours is the first, whatever the cluster and its blocks.
func requireOneOf(t *testing.T, samples []promql.Sample, q suite.Query, first, second string) {
	require.Contains(t, first, "conflicting counter resets")
	require.NotContains(t, second, "conflicting counter resets")
	for seed := range uint64(6) {
		ours := querytest.New(t, 1+int(seed), seed)
		ours.LoadInBlocks(samples)
		require.Equal(t, first, said(t, ours.Query, q))
		require.Equal(t, first, said(t, ours.Query, q), "when asked again")
		ours.Close()
	}
}

// Counts take more bytes as floats than as integers, so the same numbers fill a chunk sooner.
func TestPrometheusHasTwoAnswersWhereAChunkIsFull(t *testing.T) {
	var samples []promql.Sample
	for i := range int64(200) {
		samples = append(samples, observed("x", evenHour+15_000*i, float64(1+i*i), 20))
	}
	asIntegers, asFloats := chunkStarts(t, serverStorage(t, samples, true)), chunkStarts(t, serverStorage(t, samples, false))
	i := slices.IndexFunc(asFloats, func(at int64) bool { return !slices.Contains(asIntegers, at) })
	require.Positive(t, i)

	samples = append(samples, resetsAt(asFloats[i])...)
	q := collision(asFloats[i])
	requireOneOf(t, samples, q, said(t, askerOf(serverStorage(t, samples, true)), q), said(t, askerOf(serverStorage(t, samples, false)), q))
}

// chunkStarts returns the times at which the chunks of a database's one series begin.
func chunkStarts(t *testing.T, db storage.Queryable) (times []int64) {
	querier, err := db.Querier(0, 2*evenHour)
	require.NoError(t, err)
	defer querier.Close()
	set := querier.Select(context.Background(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", "x"))
	require.True(t, set.Next())
	for it := set.At().Iterator(nil); it.Next() != chunkenc.ValNone; {
		if at, h := it.AtFloatHistogram(nil); h.CounterResetHint == histogram.UnknownCounterReset {
			times = append(times, at)
		}
	}
	return times
}

// Where a query finds a series in several blocks, Prometheus drops the hint of each sample that it seeks to.
func TestPrometheusHasTwoAnswersBeforeAndAfterItWritesABlock(t *testing.T) {
	const at = evenHour + 2*hour + 30*minute
	samples := resetsAt(at)
	for i, t := range []int64{at - hour + minute, at - 2*minute, at - minute, at, at + hour} {
		samples = append(samples, observed("x", t, float64(1+i), 2))
	}
	samples = append(samples, observed("other", evenHour, 1, 1))
	q := collision(at)
	q.Start, q.Step = at-hour, hour

	db := serverStorage(t, samples, true)
	before := said(t, askerOf(db), q)
	db.EnableCompactions()
	require.NoError(t, db.Compact(context.Background()))
	require.Len(t, db.Blocks(), 1)
	requireOneOf(t, samples, q, before, said(t, askerOf(db), q))
}

// Prometheus rounds towards 0, so a chunk that begins before 1970 goes on for a block more.
func TestResetHintsAroundTheEpoch(t *testing.T) {
	warned := map[bool]int{}
	times := []int64{-6 * hour, -4*hour - 1, -4 * hour, -2 * hour, -2*hour + 1, -minute, 0, hour, 2*hour - 1, 2 * hour}
	for i, before := range times {
		for _, at := range times[i+1:] {
			samples := append(resetsAt(at), observed("x", before, 1, 2), observed("x", at, 2, 2))
			ours := querytest.New(t, 1, uint64(i))
			ours.LoadInBlocks(samples)
			want := said(t, askerOf(serverStorage(t, samples, true)), collision(at))
			require.Equal(t, want, said(t, ours.Query, collision(at)), "at %d, after %d", at, before)
			warned[strings.Contains(want, "conflicting")]++
			ours.Close()
		}
	}
	require.Len(t, warned, 2)
}

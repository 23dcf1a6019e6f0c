package scan

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

func rowsOf(t *testing.T, text string, start, end, step int64) *plan.Fragment {
	p, err := plan.New(text, start, end, step, plan.Options{Lookback: 5 * time.Minute})
	require.NoError(t, err)
	return plan.NewFragment(&plan.Program{Output: plan.SendRows, Root: p.Root, Lookback: p.Lookback}, p.Grid, nil)
}

// A fragment that its account refuses must not have taken the memory already.
func TestAFragmentIsRefusedBeforeItAllocates(t *testing.T) {
	db, err := samples.Open(t.TempDir(), samples.Options{})
	require.NoError(t, err)
	defer db.Close()
	create := func(pairs ...string) samples.ID {
		id, err := db.Create(samples.AppendKey(nil, labels.FromStrings(pairs...)))
		require.NoError(t, err)
		return id
	}
	stored := func(_ samples.Outcome, err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	for i := range 200_000 {
		stored(db.Append(create("__name__", "many", "id", fmt.Sprint(i)), 0, 1))
	}
	dense := create("__name__", "dense")
	for ms := range int64(1_000_000) {
		stored(db.Append(dense, ms, 1))
	}
	const buckets = 10_000
	stored(db.AppendHistogram(create("__name__", "wide"), 0, &histogram.FloatHistogram{
		Schema: 8, Count: buckets, PositiveSpans: []histogram.Span{{Length: buckets}}, PositiveBuckets: slices.Repeat([]float64{1}, buckets),
	}))
	db.Cut(samples.Checkpoint{})
	require.NoError(t, db.Flush())

	lookup := func(output plan.Output, metric string, times int) *plan.Fragment {
		selector := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)}
		return plan.NewLookup(output, plan.Lookup{Name: "id", Matchers: slices.Repeat([][]*labels.Matcher{selector}, times), MaxT: 1e6})
	}
	for name, f := range map[string]*plan.Fragment{
		"the same selector again":    lookup(plan.SendSeries, "many", 4),
		"many label values":          lookup(plan.SendLabelValues, "many", 1),
		"raw dense samples":          lookup(plan.SendSamples, "dense", 1),
		"a dense window in a kernel": rowsOf(t, "max_over_time(dense[1h])", 1e6, 1e6, 0),
		"the same without a kernel":  rowsOf(t, "changes(dense[1h] anchored)", 1e6, 1e6, 0),
		"a histogram at many steps":  rowsOf(t, "sum_over_time(wide[1h])", 0, 1e6, 1000),
	} {
		const poolBytes = 2 << 20
		pool := budget.NewPool("the store", poolBytes)
		account := pool.Open()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Answer(t.Context(), f, []Shard{{Samples: db, Selections: NewSelections(0)}}, account, Inline)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 8*poolBytes { // garbage counts too
			t.Errorf("%s: allocated %d MiB", name, allocated>>20)
		}
		require.ErrorContains(t, err, "raise --memory-limit", name)
	}
}

// Each selector has a cursor in each block of its range, and copies of what its series has there.
func TestAScanReservesItsCopiesOnce(t *testing.T) {
	const day, days, buckets = 24 * hour, 30, 100
	dir, rng := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	b, err := samples.NewBuilder(dir)
	require.NoError(t, err)
	var times []int64
	var values []float64
	for at := int64(0); at < days*day; at += 15_000 {
		times, values = append(times, at), append(values, float64(rng.IntN(4000)))
	}
	require.NoError(t, b.Add(labels.FromStrings("__name__", "gauge"), times, values))
	lastDay, counts := times[len(times)/days*(days-1):], make([]int64, buckets)
	var histograms []*histogram.Histogram
	for range lastDay {
		h, before := &histogram.Histogram{PositiveSpans: []histogram.Span{{Length: buckets}}}, int64(0)
		for i := range counts {
			counts[i] += rng.Int64N(20)
			h.Count, h.PositiveBuckets, before = h.Count+uint64(counts[i]), append(h.PositiveBuckets, counts[i]-before), counts[i]
		}
		histograms = append(histograms, h)
	}
	require.NoError(t, b.AddHistograms(labels.FromStrings("__name__", "wide"), lastDay, histograms))
	require.NoError(t, b.Finish(samples.Checkpoint{}))
	db, err := samples.Open(dir, samples.Options{})
	require.NoError(t, err)
	defer db.Close()
	shards := []Shard{{Samples: db, Selections: NewSelections(0)}}

	sumOf := func(format string, terms int) string {
		var all []string
		for i := range terms {
			all = append(all, fmt.Sprintf(format, i+1))
		}
		return strings.Join(all, " + ")
	}
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	for name, f := range map[string]*plan.Fragment{
		"a month of a gauge":       rowsOf(t, "avg_over_time(gauge[1h])", 0, days*day, hour),
		"selectors of histograms":  rowsOf(t, sumOf("count_over_time(wide[1d] offset %dm)", 20), days*day, days*day, 0),
		"selectors with no series": rowsOf(t, sumOf("max_over_time(none[30d] offset %dm)", 200)+" + gauge", days*day, days*day, 0),
	} {
		pool, before := budget.NewPool("the store", 1<<30), heap()
		w, err := Prepare(t.Context(), f, shards, pool.Open())
		require.NoError(t, err)
		Morsel(0, w.Units, w.Scan)
		live := heap() - before
		_, err = w.Scan.Result()
		require.NoError(t, err)
		if reserved := pool.Peak(); live > 2*reserved+1<<20 || reserved > 2*live+1<<20 {
			t.Errorf("%s: it holds %d KiB, and has reserved %d KiB", name, live>>10, reserved>>10)
		}
	}
}

package scan

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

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
	rows := func(text string, start, end, step int64) *plan.Fragment {
		p, err := plan.New(text, start, end, step, plan.Options{Lookback: 5 * time.Minute})
		require.NoError(t, err)
		return plan.NewFragment(&plan.Program{Output: plan.SendRows, Root: p.Root, Lookback: p.Lookback}, p.Grid, nil)
	}
	for name, f := range map[string]*plan.Fragment{
		"the same selector again":    lookup(plan.SendSeries, "many", 4),
		"many label values":          lookup(plan.SendLabelValues, "many", 1),
		"raw dense samples":          lookup(plan.SendSamples, "dense", 1),
		"a dense window in a kernel": rows("max_over_time(dense[1h])", 1e6, 1e6, 0),
		"the same without a kernel":  rows("changes(dense[1h] anchored)", 1e6, 1e6, 0),
		"a histogram at many steps":  rows("sum_over_time(wide[1h])", 0, 1e6, 1000),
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

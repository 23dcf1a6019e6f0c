package root_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/querytest"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/test/suite"
)

// ratios returns aggregations of one of a generated query's selectors, each beside the same with one more matcher.
func (g generator) ratios() (all []suite.Query) {
	q := g.query()
	p, err := plan.New(q.Text, q.Start, q.End, q.Step, plan.Options{Features: plan.AllFeatures})
	if err != nil || p.Node(0).Kind != plan.Scan {
		return nil
	}
	scan := p.Node(0)
	whole := scan.Expr.String()
	for range 2 {
		scan.Selector.LabelMatchers = append(scan.Selector.LabelMatchers, g.filter())
		op := pick(g, "sum", "sum", "sum", "count", "min", "max", "group") + pick(g, "", " by (job)", " by (code, le)", " by (__name__)")
		q.Text = fmt.Sprintf("%s (%s) %s %[1]s (%[4]s)", op, scan.Expr, pick(g, "/", "-", "or"), whole)
		all = append(all, q)
	}
	return all
}

func TestSubtotalsChangeNoByte(t *testing.T) {
	some, shared := 1+*worlds/4, 0.0
	for seed := *firstWorld; seed < *firstWorld+some; seed++ {
		g := newGenerator(seed)
		c, metrics := querytest.New(t, 1+g.IntN(6), seed), prometheus.NewRegistry()
		c.Sharer = root.NewSharer(float64(seed%2*100), 0, metrics) // No rows fit.
		t.Log("seed", seed)
		askAsACrowd(t, g, c, g.ratios, func(promql.Sample) bool { return false })
		shared += sharedFragments(t, metrics)
	}
	t.Log(shared)
	require.Greater(t, shared, 100*float64(some), "too few queries share subtotals")
}

func TestSubtotalsAreNotRounded(t *testing.T) {
	const most = math.MaxFloat64
	for _, test := range []struct {
		a, b      []float64
		sum       float64
		fragments int
	}{
		{[]float64{1e17, 1}, []float64{-1e17, 2}, 3, 1},
		{[]float64{1e80, 1e40, 1}, []float64{-1e80, -1e40}, 1, 3},
		{[]float64{most, most}, []float64{-most, -most, 5}, 5, 3},
		{[]float64{1, math.Inf(1)}, []float64{1}, math.Inf(1), 1},
	} {
		c := querytest.New(t, 3, 0)
		c.Sharer = root.NewSharer(100, 0, nil)
		for code, values := range map[string][]float64{"a": test.a, "b": test.b} {
			for i, v := range values {
				c.Load([]promql.Sample{{Metric: labels.FromStrings("__name__", "x", "code", code, "i", fmt.Sprint(i)), F: v}})
			}
		}
		answer, err := c.Ask(suite.Query{Text: `sum(x) and sum(x{code="a"})`})
		require.NoError(t, err)
		require.Equal(t, test.sum, answer.Value.(promql.Vector)[0].F)
		require.Len(t, c.Sent, test.fragments)
	}
}

func TestACrowdSharesTheSubtotalsOfALargeJob(t *testing.T) {
	c := threeJobs(t)
	bubble.Test(t, func(t *testing.T) {
		require.Empty(t, sentFor(t, c, `sum(load{job="large",zone!="%d"})`))
	})
}

func TestSubtotalsComeBeforeRowsOnlyWhereFewShardsAreAsked(t *testing.T) {
	for shards, want := range map[int]string{6: `sum by (zone) (load)`, 15: `load`} {
		c := querytest.New(t, shards, 0)
		c.Sharer, c.Summarized = root.NewSharer(0, 1<<30, nil), false
		c.Load([]promql.Sample{{Metric: labels.FromStrings("__name__", "load", "zone", "a"), F: 1}})
		_, err := c.Ask(suite.Query{Text: `sum(load{zone!="b"})`, End: 120_000, Step: 15_000})
		require.NoError(t, err)
		require.Len(t, c.Sent, 1)
		require.Equal(t, want, c.Sent[0].String())
	}
}

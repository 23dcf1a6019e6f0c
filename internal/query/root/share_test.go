package root_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/querytest"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/test/suite"
)

// filter returns a matcher such as a dashboard's variable makes.
func (g generator) filter() *labels.Matcher {
	m := pick(g, [2]string{"job", "x"}, [2]string{"job", "y"}, [2]string{"instance", "1"}, [2]string{"instance", "(0|2)"}, [2]string{"instance", ".+"},
		[2]string{"code", "5.."}, [2]string{"code", ""}, [2]string{"team", ".*"}, [2]string{"le", "1"}, [2]string{"__type__", "counter"})
	return labels.MustNewMatcher(pick(g, labels.MatchEqual, labels.MatchRegexp, labels.MatchRegexp, labels.MatchNotEqual, labels.MatchNotRegexp), m[0], m[1])
}

// views returns one query as several people would ask it: with other filters, ranges and steps.
func (g generator) views() (all []suite.Query) {
	text, step := g.query().Text, pick[int64](g, 15_000, 60_000)
	for range 6 {
		expr, err := plan.AllFeatures.Parser().ParseExpr(text)
		if err != nil {
			return nil
		}
		filters := []*labels.Matcher{g.filter(), g.filter()}[:g.IntN(3)]
		parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
			if selector, ok := node.(*parser.VectorSelector); ok {
				selector.LabelMatchers = append(selector.LabelMatchers, filters...)
			}
			return nil
		})
		q := suite.Query{Text: expr.String(), Start: g.origin + 60_000*g.Int64N(12), Step: step * pick[int64](g, 1, 1, 1, 2)}
		q.End = q.Start + q.Step*g.Int64N(20)
		all = append(all, q)
	}
	return all
}

// A crowd asks for views of the same queries at once, and again after some samples have come late. The worlds
// have resets, stale markers and series that end. Each answer must be Prometheus's, with the bytes that it has uncached.
func TestACrowdGetsTheBytesThatEachWouldAlone(t *testing.T) {
	some, shared := 1+*worlds/4, 0.0
	for seed := *firstWorld; seed < *firstWorld+some; seed++ {
		g := newGenerator(seed)
		c, samples := querytest.New(t, 1+g.IntN(6), seed), g.samples()
		j := newJudge(t, samples)
		j.exact, c.Delayed = g.whole, true
		metrics := prometheus.NewRegistry()
		c.Sharer = root.NewSharer(float64(seed%3), 1<<30, metrics)
		var queries []suite.Query
		for len(queries) < queriesPerWorld {
			queries = append(queries, g.views()...)
		}
		gap := g.origin + g.Int64N(dataSpan)
		late := func(s promql.Sample) bool {
			return gap <= s.T && s.T < gap+60_000 || s.Metric.Get("instance") == "2" && s.T > gap
		}
		bubble.Test(t, func(t *testing.T) {
			c.LoadInBlocks(slices.DeleteFunc(slices.Clone(samples), late))
			c.AskTogether(queries[:len(queries)*2/3], nil)
			c.Load(slices.DeleteFunc(slices.Clone(samples), func(s promql.Sample) bool { return !late(s) }))
			answers, errs := c.AskTogether(queries, nil)
			c.Uncached = true
			for i, q := range queries {
				got := answers[i]
				want, wantErr := c.Ask(q)
				require.Equal(t, wantErr == nil, errs[i] == nil, "seed %d: %+v: %v, and %v uncached", seed, q, errs[i], wantErr)
				require.Equal(t, fmt.Sprint(want.Warnings, want.Infos), fmt.Sprint(got.Warnings, got.Infos), "seed %d: %+v", seed, q)
				require.True(t, bytesOf(want) == bytesOf(got), "seed %d: %+v:\n%.700v\n\n%.700v", seed, q, want.Value, got.Value)
				_, problem := j.check(q, got, errs[i])
				require.NoError(t, problem, "seed %d: %+v", seed, q)
			}
		})
		c.Close()
		shared += sharedFragments(t, metrics)
	}
	t.Log(shared)
	require.Greater(t, shared, 100*float64(some), "too few queries share rows")
}

func sharedFragments(t *testing.T, metrics *prometheus.Registry) float64 {
	families, err := metrics.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, m := range family.Metric {
			if m.Label[0].GetValue() == "shared" {
				return m.Counter.GetValue()
			}
		}
	}
	return 0
}

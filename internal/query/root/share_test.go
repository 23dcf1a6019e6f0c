package root_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/querytest"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/internal/storage/samples"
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
		c, metrics := querytest.New(t, 1+g.IntN(6), seed), prometheus.NewRegistry()
		c.Sharer = root.NewSharer(float64(seed%3), 1<<30, metrics)
		t.Log("seed", seed)
		askAsACrowd(t, g, c, g.views, func(promql.Sample) bool { return false })
		shared += sharedFragments(t, metrics)
	}
	t.Log(shared)
	require.Greater(t, shared, 100*float64(some), "too few queries share rows")
}

// askAsACrowd checks one world, closes its cluster, and returns how many shards its fragments have skipped.
func askAsACrowd(t *testing.T, g generator, c *querytest.Cluster, draw func() []suite.Query, alsoLate func(promql.Sample) bool) (skipped int) {
	samples := g.samples()
	j := newJudge(t, samples)
	j.exact, c.Delayed, c.Seal = g.whole, true, g.origin+g.Int64N(dataSpan)
	var queries []suite.Query
	for len(queries) < queriesPerWorld {
		queries = append(queries, draw()...)
	}
	gap := g.origin + g.Int64N(dataSpan)
	late := func(s promql.Sample) bool {
		return gap <= s.T && s.T < gap+60_000 || s.Metric.Get("instance") == "2" && s.T > gap || alsoLate(s)
	}
	bubble.Test(t, func(t *testing.T) {
		c.LoadInBlocks(slices.DeleteFunc(slices.Clone(samples), late))
		c.AskTogether(queries[:len(queries)*2/3], nil)
		c.Load(slices.DeleteFunc(slices.Clone(samples), func(s promql.Sample) bool { return !late(s) }))
		var answers []suite.Answer
		var errs []error
		wave := len(queries)
		if c.Skipper != nil { // A census serves only those who come after it.
			wave = 10
		}
		for some := range slices.Chunk(queries, wave) {
			more, moreErrs := c.AskTogether(some, nil)
			answers, errs = append(answers, more...), append(errs, moreErrs...)
			for _, f := range c.Sent {
				skipped += f.Skip.Len()
			}
		}
		c.Uncached = true
		for i, q := range queries {
			got := answers[i]
			want, wantErr := c.Ask(q)
			require.Equal(t, wantErr == nil, errs[i] == nil, "%+v: %v, and %v uncached", q, errs[i], wantErr)
			require.Equal(t, fmt.Sprint(want.Warnings, want.Infos), fmt.Sprint(got.Warnings, got.Infos), "%+v", q)
			require.True(t, bytesOf(want) == bytesOf(got), "%+v:\n%.700v\n\n%.700v", q, want.Value, got.Value)
			_, problem := j.check(q, got, errs[i])
			require.NoError(t, problem, "%+v", q)
		}
	})
	c.Close()
	return skipped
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

// threeJobs returns a cluster with a job of 8 series, one of 10,000, and one that has a native histogram.
func threeJobs(t *testing.T) *querytest.Cluster {
	c := querytest.New(t, 1, 0)
	c.Sharer = root.NewSharer(3, 1<<30, nil)
	var batch []promql.Sample
	for job, size := range map[string]int{"small": 8, "large": 10_000, "odd": 2} {
		for i := range size {
			s := promql.Sample{Metric: labels.FromStrings("__name__", "load", "job", job, "host", fmt.Sprint(i)), F: 1}
			if job == "odd" && i == 0 {
				s.H = &histogram.FloatHistogram{}
			}
			batch = append(batch, s)
		}
	}
	c.Load(batch)
	return c
}

// sentFor returns the fragments that the stores answer for the last of 30 filters.
func sentFor(t *testing.T, c *querytest.Cluster, text string) (sent []string) {
	for i := range 30 {
		answer, err := c.Ask(suite.Query{Text: fmt.Sprintf(text, i), End: 120_000, Step: 15_000})
		require.NoError(t, err)
		require.NotEmpty(t, answer.Value)
		require.Empty(t, slices.Concat(answer.Warnings, answer.Infos))
	}
	for _, f := range c.Sent {
		sent = append(sent, f.String())
	}
	return sent
}

func TestOnlyAFewRowsOfFloatsAreShared(t *testing.T) {
	c := threeJobs(t)
	bubble.Test(t, func(t *testing.T) {
		require.Empty(t, sentFor(t, c, `sum(load{job="small",host!="%d"})`))
		require.Empty(t, sentFor(t, c, `max by (host) (load{job="small",host!="%d"} * on (host) group_left load{job="small"})`))
		require.Equal(t, []string{`sum(load{host!="29",job="large"})`}, sentFor(t, c, `sum(load{job="large",host!="%d"})`))
		require.Equal(t, []string{`sum(load{host!~"0|x29",job="odd"})`}, sentFor(t, c, `sum(load{job="odd",host!~"0|x%d"})`))
	})
}

func TestTheFragmentOfAWindowSharesNoRows(t *testing.T) {
	for shards, want := range map[int][]string{12: nil, 24: {`avg(load{host!="29",job="small"})`}} {
		bubble.Test(t, func(t *testing.T) {
			c := querytest.New(t, shards, 0)
			c.Sharer = root.NewSharer(3, 1<<30, nil)
			c.Load([]promql.Sample{{Metric: labels.FromStrings("__name__", "load", "job", "small", "host", "a"), F: 1}})
			require.Equal(t, want, sentFor(t, c, `avg(load{job="small",host!="%d"})`), shards)
		})
	}
}

func TestAnOperatorOverManySharedRowsWaitsForACore(t *testing.T) {
	c := threeJobs(t)
	c.Sharer = root.NewSharer(0, 1<<30, nil)
	c.AwaitCore = func(context.Context) (func(), error) { return nil, failure.New(failure.Shed, "no core") }
	bubble.Test(t, func(t *testing.T) {
		require.Empty(t, sentFor(t, c, `avg(load{job="small",host!="%d"})`))
		var err error
		for i := range 30 {
			_, err = c.Ask(suite.Query{Text: fmt.Sprintf(`avg(load{job="small",host!="%d"})`, i), End: 200_000, Step: 100})
		}
		require.Equal(t, failure.Shed, failure.KindOf(err))
	})
}

func TestSharedRowsDoNotLiftABudget(t *testing.T) {
	c := threeJobs(t)
	c.Limits.Series = 4
	bubble.Test(t, func(t *testing.T) {
		for i := range 30 {
			_, err := c.Ask(suite.Query{Text: fmt.Sprintf(`sum(load{job="small",host!~"[1-7]|x%d"})`, i), End: 120_000, Step: 15_000})
			require.NoError(t, err)
			_, err = c.Ask(suite.Query{Text: fmt.Sprintf(`sum(load{job="small",host!="x%d"})`, i), End: 120_000, Step: 15_000})
			require.ErrorContains(t, err, "series")
		}
	})
}

func TestAStoreSelectsNothingBeyondTheCapOnCandidates(t *testing.T) {
	c := threeJobs(t)
	c.Shards[0].Samples.Cut(samples.Checkpoint{Applied: 1})
	require.NoError(t, c.Shards[0].Samples.Flush())
	p, err := plan.New(`load{job="large",host!~".+"}`, 0, 0, 0, c.Options)
	require.NoError(t, err)
	f := plan.NewFragment(p.Root.Program(p.Lookback), p.Grid, nil)
	declines := func(candidates int64) bool {
		f.Cap.Candidates = candidates
		result, err := c.Stores().Scatter(t.Context(), f)
		require.NoError(t, err)
		return result.Count != nil
	}
	require.True(t, declines(100))
	require.True(t, declines(100), "it has selected nothing, and so kept nothing")
	require.False(t, declines(20_000))
	require.False(t, declines(100), "a small selection that is kept needs no look at the index")
}

package root_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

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

// Queries that differ in one matcher must give the same bytes together as alone, also after
// late samples. TestAgainstPrometheus judges those that they give alone.
func TestFusingLeavesTheBytesAlone(t *testing.T) {
	var fused int
	for seed := *firstWorld; seed < *firstWorld+*worlds; seed++ {
		g := newGenerator(seed)
		c := querytest.New(t, 1+g.IntN(4), seed)
		c.Limits.Thresholds = lowThresholds(g.Rand)
		var batches [2][]promql.Sample
		for _, s := range g.samples() {
			late := g.IntN(10) / 9
			batches[late] = append(batches[late], s)
		}
		families := make([][]suite.Query, queriesPerWorld/4)
		for i := range families {
			families[i] = g.family()
		}
		bubble.Test(t, func(t *testing.T) {
			for _, batch := range batches {
				c.Load(batch)
				for _, family := range families {
					c.Uncached = false
					got, errs := c.AskTogether(family, root.NewFuser(c.Pool(), nil))
					if slices.ContainsFunc(c.Sent, isFused) {
						fused++
					}
					c.Uncached = true
					for i, q := range family {
						want, err := c.Ask(q)
						require.Equal(t, err == nil, errs[i] == nil, "seed %d: %+v: %v, and %v alone", seed, q, errs[i], err)
						require.True(t, bytesOf(want) == bytesOf(got[i]), "seed %d: %+v:\n%.700v\n\n%.700v", seed, q, want.Value, got[i].Value)
					}
				}
			}
		})
		c.Close()
	}
	t.Log(fused, "families were fused")
	require.Greater(t, fused, 30*int(*worlds))
}

func TestAClientGetsTheAnnotationsThatAFusedRuleLacks(t *testing.T) {
	c := querytest.New(t, 2, 0)
	var rules []suite.Query
	for _, job := range []string{"a", "b"} {
		series := labels.FromStrings("__name__", "load", "job", job)
		c.Load([]promql.Sample{{Metric: series, T: 1000, F: 1}, {Metric: series, T: 2000, F: 2}})
		rules = append(rules, suite.Query{Text: fmt.Sprintf(`sum(rate(load{job=%q}[1m])) > 0`, job), Start: 2000, End: 2000})
	}
	bubble.Test(t, func(t *testing.T) {
		c.AskTogether(rules, root.NewFuser(c.Pool(), nil))
		require.Len(t, c.Sent, 1)
		for _, q := range []suite.Query{rules[0], {Text: `sum(rate(load{job="b"}[1m]))`, Start: 2000, End: 2000}} {
			answer, err := c.Ask(q)
			require.NoError(t, err)
			require.Contains(t, fmt.Sprint(answer.Infos), "might not be a counter", q)
		}
	})
}

func isFused(f *plan.Fragment) bool { return strings.Contains(f.String(), "|zz") }

// family returns an instant query with each of several values of a label in nearly all of its selectors.
func (g generator) family() (family []suite.Query) {
	q := g.query()
	q.End, q.Step = q.Start, 0
	if !g.oneIn(4) {
		operand := pick(g, q.Text, g.vector(1), g.vector(2), g.join(0), g.join(1), g.call("label_replace", 0), g.call("label_join", 0))
		q.Text = fmt.Sprintf("%s %s (%s)%s", pick(g, "sum", "avg", "max", "min", "count", "stddev"),
			pick(g, "", "by "+g.labels(), "without "+g.labels()), operand, pick(g, "", "", " > 1"))
	}
	values := pick(g, []string{"job", "x", "y", "."}, []string{"instance", "0", "1", "2", "3"}, []string{"code", "200", "500", ""}, []string{"le", "1", "2"})
	spared := g.IntN(20)
	for _, value := range append(values[1:], "zz") {
		expr, err := plan.AllFeatures.Parser().ParseExpr(q.Text)
		if err != nil {
			return g.family()
		}
		count := 0
		parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
			if selector, ok := node.(*parser.VectorSelector); ok {
				if count++; count != spared {
					selector.LabelMatchers = append(selector.LabelMatchers, labels.MustNewMatcher(labels.MatchEqual, values[0], value))
				}
			}
			return nil
		})
		member := q
		member.Text = expr.String()
		family = append(family, member)
	}
	return family
}

func TestAFusedQueryIsNotHurtByAnother(t *testing.T) {
	c := querytest.New(t, 2, 0)
	c.Uncached = true
	var samples []promql.Sample
	for job, hosts := range map[string]int{"a": 1, "b": 2, "twice": 1, "large": 100, "costly": 60_000} {
		for host := range hosts {
			samples = append(samples, promql.Sample{Metric: labels.FromStrings("__name__", "load", "host", fmt.Sprint(host), "job", job), F: 1})
		}
	}
	c.Load(append(samples, promql.Sample{Metric: labels.FromStrings("__name__", "load2", "host", "0", "job", "twice"), F: 1}))

	for _, test := range []struct {
		third, err string
		limit      int64
		outcome    string
	}{
		{third: "large", outcome: "fused"},
		{third: "large", limit: 50, err: "--max-query-series", outcome: "apart"},
		{third: "twice", err: "same labelset", outcome: "apart"},
		{third: "costly", outcome: "apart"},
	} {
		bubble.Test(t, func(t *testing.T) {
			c.Limits.Series = test.limit
			var queries []suite.Query
			for _, job := range []string{"a", "b", test.third} {
				queries = append(queries, suite.Query{Text: fmt.Sprintf(`sum(abs({__name__=~"load.*", job=%q}))`, job)})
			}
			registry := prometheus.NewRegistry()
			answers, errs := c.AskTogether(queries, root.NewFuser(c.Pool(), registry))
			for i := range 2 {
				require.NoError(t, errs[i], "%+v", test)
				require.Equal(t, promql.Vector{{Metric: labels.EmptyLabels(), F: float64(i + 1)}}, answers[i].Value, "%+v", test)
			}
			if test.err == "" {
				require.NoError(t, errs[2])
			} else {
				require.ErrorContains(t, errs[2], test.err)
			}
			metrics, err := registry.Gather()
			require.NoError(t, err)
			require.Equal(t, test.outcome, metrics[0].Metric[0].Label[0].GetValue(), "%+v", test)
			if test.outcome == "fused" {
				require.Len(t, c.Sent, 1)
			}
		})
	}
}

func TestALargeBatchIsLeftApartForAWhile(t *testing.T) {
	c := querytest.New(t, 1, 0)
	c.Uncached = true
	var samples []promql.Sample
	for host := range 100 {
		samples = append(samples, promql.Sample{Metric: labels.FromStrings("__name__", "load", "host", fmt.Sprint(host), "job", "a"), F: 1})
	}
	c.Load(samples)
	bubble.Test(t, func(t *testing.T) {
		pool := c.Pool()
		fuser := root.NewFuser(pool, nil)
		fragments := func() int {
			c.AskTogether([]suite.Query{{Text: `sum(load{job="a"})`}, {Text: `sum(load{job="b"})`}}, fuser)
			return len(c.Sent)
		}
		pool.Limits.Series = 50
		fragments()
		pool.Limits.Series = 0
		require.Equal(t, 2, fragments())
		time.Sleep(time.Hour)
		require.Equal(t, 1, fragments())
	})
}

package root_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/test/suite"
)

// The fuzzer shows that tasks give right answers. These show that they are used.

func TestLargeStagesRunAsBoundedTasks(t *testing.T) {
	samples := fleet(t, 100, 10)
	c, j := loaded(t, 6, samples), newJudge(t, samples)
	c.Uncached, c.Limits.TaskBytes = true, 16<<10
	const rates, byBoth = "rate(http_requests_total[5m])", "sum by (instance, n) (rate(http_requests_total[5m]))"
	for query, cut := range map[string]string{
		"count(" + byBoth + ")":                                           "[instance n]",
		"max by (n) (" + byBoth + " > 1)":                                 "[instance n]",
		"count(max by (instance) (" + byBoth + "))":                       "[instance n]",
		"quantile(0.5, " + byBoth + ")":                                   "[instance n]",
		"sort(" + byBoth + " > 6.5)":                                      "[instance n]",
		byBoth + " * 2":                                                   "[instance n]",
		"sum(" + byBoth + " * on (instance) group_left up)":               "[instance n]",
		"sum(" + rates + " / on (instance, n) http_requests_total)":       "[instance n]",
		"sum(up * on (instance) group_right " + byBoth + ")":              "[instance n]",
		"sum(" + rates + " * on (n, instance) group_left " + byBoth + ")": "[instance n]",
		"quantile by (instance) (0.9, " + rates + ")":                     "time",
	} {
		q := halfHour(query)
		ask(t, c, j, q)
		pieces := 0
		for _, f := range c.Sent {
			if cut == "time" && f.Grid.Len < 5 || fmt.Sprint(f.Partition.Key.Names) == cut && f.Partition.Count > 8 {
				pieces++
			}
		}
		require.Greater(t, pieces, 8, query)
		require.LessOrEqual(t, c.Largest, 4*c.Limits.TaskBytes, "%s: a stage ran in one piece", query)
	}
}

func TestAQuantileOfManySeriesMovesFewValues(t *testing.T) {
	var text strings.Builder
	for i := range 4000 {
		fmt.Fprintf(&text, "x{i=\"%d\",g=\"%d\"} %d+%dx30\n", i, i%2, i%3*i, i%7)
	}
	samples := parseSamples(t, text.String(), 60_000)
	c, j := loaded(t, 6, samples), newJudge(t, samples)
	c.Uncached, c.Limits.TaskBytes = true, 48<<10
	for _, query := range []string{"quantile(0.99, x)", "quantile by (g) (0.5, x)", "quantile(0.1, x * 0)", "quantile(0.4, x / x)"} {
		ask(t, c, j, halfHour(query))
		require.Less(t, c.Bytes, 4000*26*8*2/3, query)
	}
	c.Limits.BracketWidth = 0.1
	unbracketed := func(f *plan.Fragment) bool { return f.Grid.Len == 1 && f.Brackets == nil && f.Partition.Count == 0 }
	missed := 0
	for _, phi := range []float64{0.4, 0.5, 0.6, 0.7, 0.8, 0.9} {
		if ask(t, c, j, halfHour(fmt.Sprintf("quantile by (g) (%v, x)", phi))); slices.ContainsFunc(c.Sent, unbracketed) {
			missed++
		}
	}
	require.Positive(t, missed, "such narrow brackets were meant to miss")
}

func TestPartitionsRaiseOneRivalInASubquery(t *testing.T) {
	var text strings.Builder
	for i := range 100 {
		left, right := "1", "1"
		switch i {
		case 0:
			left = "{{count:1}}"
		case 1:
			right = "{{count:1}}"
		}
		fmt.Fprintf(&text, "a{i=\"%d\"} %sx30\nb{i=\"%d\"} %sx30\n", i, left, i, right)
	}
	samples := parseSamples(t, text.String(), 60_000)
	c, whole := loaded(t, 6, samples), loaded(t, 1, samples)
	c.Uncached, c.Limits.TaskBytes = true, 256
	for _, query := range []string{"max_over_time((a + b)[5m:1m])", "count(sum by (i) (max_over_time((a + b)[5m:1m])))"} {
		want, err := whole.Query(halfHour(query))
		require.NoError(t, err)
		got, err := c.Query(halfHour(query))
		require.NoError(t, err)
		require.Len(t, want.Infos, 1)
		require.Equal(t, want.Infos, got.Infos, query)
	}
}

func TestSmallStagesNeedOneRoundTrip(t *testing.T) {
	c := loaded(t, 6, fleet(t, 100, 10))
	c.Uncached = true
	_, err := c.Query(halfHour("sum by (instance, n) (rate(http_requests_total[5m]))"))
	require.NoError(t, err)
	require.Len(t, c.Sent, 1)
}

func TestBudgetsRefuseBeforeTheWorkIsDone(t *testing.T) {
	c := loaded(t, 6, fleet(t, 100, 10))
	c.Uncached = true
	for flag, limits := range map[string]budget.Limits{
		"--max-query-series":   {Series: 900},
		"--max-query-cpu":      {CPU: 100 * time.Microsecond},
		"--max-query-transfer": {Transfer: 100 << 10, TaskBytes: 16 << 10},
		"--max-result-size":    {Result: 50 << 10, TaskBytes: 64 << 10},
	} {
		c.Limits = limits
		_, err := c.Query(halfHour("sum by (instance, n) (rate(http_requests_total[5m]))"))
		require.ErrorContains(t, err, flag)
		require.LessOrEqual(t, len(c.Sent), 1, flag)
	}
}

func TestSmallStagesCountAgainstTheTransferBudget(t *testing.T) {
	c := loaded(t, 6, fleet(t, 100, 10))
	c.Uncached, c.Limits = true, budget.Limits{Transfer: 1 << 10}
	_, err := c.Query(halfHour("sum by (instance) (rate(http_requests_total[5m]))"))
	require.ErrorContains(t, err, "--max-query-transfer")
}

func TestTheSeriesBudgetIsExact(t *testing.T) {
	// Each shard has too many series to look at each one's times, and only one has over its share of the budget.
	const live, ended = 4000, 100
	var text strings.Builder
	for i, left := 0, [2]int{live/2 + 500, live/2 - 500}; left != [2]int{}; i++ {
		series := labels.FromStrings("i", fmt.Sprint(i))
		if shard := topology.ShardOf(series, 2); left[shard] > 0 {
			left[shard]--
			fmt.Fprintf(&text, "x%s _x19 1 1\n", series)
		}
	}
	for i := range ended {
		fmt.Fprintf(&text, "x{i=\"ended%d\"} 1\n", i)
	}
	c := loaded(t, 2, parseSamples(t, text.String(), 60_000))
	c.Uncached = true
	for query, series := range map[string]int64{
		"sum(x)":                  live,
		"sum(rate(x[5m]) * x)":    live,
		"sum(x or x offset 18m)":  live + ended,
		`sum(x * x{i!="absent"})`: 2 * live,
	} {
		q := suite.Query{Text: query, Start: 1_200_000, End: 1_200_000}
		for range 5 { // The shards are on one store or on two, at random.
			c.Limits.Series = series
			_, err := c.Query(q)
			require.NoError(t, err, query)
			c.Limits.Series = series - 1
			_, err = c.Query(q)
			require.ErrorContains(t, err, "selects about "+humanize.Comma(series)+" series", query)
		}
	}
}

func TestEstimatePlan(t *testing.T) {
	c := loaded(t, 6, fleet(t, 100, 10))
	c.Limits.CPU = time.Microsecond
	p, err := plan.New("sum by (instance) (rate(http_requests_total[5m])) / on (instance) up", 300_000, 1_800_000, 60_000, plan.Options{})
	require.NoError(t, err)
	cost, err := root.EstimatePlan(t.Context(), p, c.Stores(), c.Pool().Open())
	require.NoError(t, err)
	require.EqualValues(t, 1000, cost.Series)
	require.Positive(t, cost.CPU)
	require.InDelta(t, 100, cost.Rows, 10)
	require.Contains(t, cost.Refusal, "--max-query-cpu")
}

// shedding is stores that shed the fragments of one metric, and keep all others waiting.
type shedding struct {
	root.Stores
	metric string
}

func (s shedding) Scatter(ctx context.Context, f *plan.Fragment) (dispatch.Result, error) {
	if strings.Contains(f.String(), s.metric) {
		return dispatch.Result{}, failure.New(failure.Shed, "too busy")
	}
	<-ctx.Done()
	return dispatch.Result{}, ctx.Err()
}

func TestAQueryEndsAsSoonAsOneStageIsShed(t *testing.T) {
	stores := loaded(t, 1, nil).Stores()
	p, err := plan.New("sum(errors) / (sum(hits) + sum(misses))", 0, 0, 0, plan.Options{})
	require.NoError(t, err)
	bubble.Test(t, func(t *testing.T) { // which fails if all goroutines wait
		for _, metric := range []string{"errors", "hits", "misses"} {
			_, err := root.Query(t.Context(), p, root.Sources{Stores: shedding{stores, metric}}, nil)
			require.Equal(t, failure.Shed, failure.KindOf(err), metric)
		}
	})
}

package root_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/querytest"
	"github.com/fanoutdb/fanout/test/suite"
)

// ordering returns an expression in whose operators the order of series matters, over the selectors of leaf.
func ordering(g generator, depth int, leaf func() string) string {
	if depth == 0 {
		return leaf()
	}
	operand := ordering(g, depth-1, leaf)
	if g.oneIn(2) {
		op := pick(g, "or", "or", "or", "or on (i)", "unless", "* fill (1)")
		return fmt.Sprintf("(%s) %s (%s)", operand, op, ordering(g, g.IntN(depth), leaf))
	}
	return fmt.Sprintf(pick(g, "topk(2, %s)", "bottomk by (g) (1, %s)", "limitk(3, %s)", "limitk without (le) (1, %s)", "sort(%s)", "sort_desc(%s)",
		`sort_by_label(%s, "g", "some")`, "0 * (%s)", "max by (g) (%s)", "(%s) > 0", `label_replace(%s, "g", "0", "", "")`,
		"(%s) * on () group_left vector(1)", "last_over_time((%s)[1m:1m])"), operand)
}

// Where each selector has one series, Prometheus has one answer, down to its order. Where they have
// more, the answer must not depend on the cluster.
func TestTiesFollowTheQuerysOrder(t *testing.T) {
	g := generator{Rand: rand.New(rand.NewPCG(4, 4))}
	const series = 30
	var text string
	for i := range series {
		text += fmt.Sprintf("x{i=\"%d\",g=\"%d\",some=%q} _ %s\n", i, g.IntN(3), pick(g, "", "a"), pick(g, "0", "1", "1", "1", "2", "NaN"))
	}
	samples := parseSamples(t, text, minute)
	c, twin, j := loaded(t, 2, samples), querytest.New(t, 7, 2), newJudge(t, samples)
	twin.Load(samples)
	twin.Limits.TaskBytes = 64
	for i := range 300 {
		single := i%2 == 0
		leaf := func() string {
			if single {
				return fmt.Sprintf(`x{i="%d"} or x{i="%d"} or x{i="%d"}`, g.IntN(series), g.IntN(series), g.IntN(series))
			}
			return fmt.Sprintf(`x{i=~".?[%d-9]"}`, g.IntN(10))
		}
		form := pick(g, "topk(1, %s)", "topk(3, %s)", "bottomk by (g) (2, %s)", "sort(limitk(2, %s))", "sort_desc(%s)")
		q := suite.Query{Text: fmt.Sprintf(form, ordering(g, g.IntN(5), leaf)), Start: minute, End: minute}
		answer, err := c.Query(q)
		again, errAgain := twin.Query(q)
		if require.Equal(t, err == nil, errAgain == nil, q.Text); err != nil {
			continue
		}
		require.Equal(t, show(q, answer, nil), show(q, again, nil), q.Text)
		if single {
			want, err := suite.Ask(j.samples, q, 0)
			require.NoError(t, err, q.Text)
			require.Equal(t, want.Value.String(), answer.Value.String(), q.Text)
		}
	}
}

// A subquery keeps an order if it starts and ends at one time, or is the same at every step. The odd offset
// leaves a query to Prometheus's engine.
func TestASubqueryAtOneTimeKeepsItsOrder(t *testing.T) {
	g := generator{Rand: rand.New(rand.NewPCG(7, 7))}
	var text string
	var operands []string
	for i := range 12 {
		text += fmt.Sprintf("x{i=\"%02d\"} 1x20\n", i)
		operands = append(operands, fmt.Sprintf(`x{i="%02d"}`, 11-i))
	}
	samples := parseSamples(t, text, minute)
	c, j := loaded(t, 2, samples), newJudge(t, samples)
	c.Uncached = true
	fixed := 0
	for range 300 {
		expr := strings.Join(operands, " or ") + pick(g, " offset -0.0005", "")
		for range 1 + g.IntN(3) {
			expr = fmt.Sprintf("%s((%s)[%s] %s %s)", pick(g, "last_over_time", "max_over_time", "-sum_over_time"), expr, pick(g, "1m:1m", "1m:1m", "1m:1m", "1m:1m", "30s:1m", "2m:1m", "1m:2m"),
				pick(g, "", "", "", "@ 600", "@ 540", "@ 610"), pick(g, "", "", "", "offset 1m", "offset -1m", "offset 10s", "offset 0.0005"))
		}
		at := pick[int64](g, 10*minute, 10*minute, 10*minute+10_000)
		q := suite.Query{Text: pick(g, "topk", "limitk") + "(1, " + expr + ")", Start: at, End: at}
		if g.oneIn(3) {
			q.End, q.Step = at+pick[int64](g, 1000, minute), minute
		}
		answers := func(ask func() (suite.Answer, error)) (all []string) {
			for range 8 {
				answer, err := ask()
				require.NoError(t, err, q.Text)
				all = append(all, answer.Value.String())
			}
			return slices.Compact(all)
		}
		ours := answers(func() (suite.Answer, error) { return c.Ask(q) })
		require.Len(t, ours, 1, q.Text)
		// Through a map, the first series would not come first each time.
		if theirs := answers(func() (suite.Answer, error) { return suite.Ask(j.samples, q, 0) }); len(theirs) == 1 && strings.Contains(theirs[0], `"11"`) {
			require.Equal(t, theirs, ours, q.Text)
			fixed++
		}
	}
	require.Greater(t, fixed, 30)
}

// Over a range of time the engine keeps an order through these operators, and loses it in any other.
func TestAnOrderOutlastsRelabellingAndAggregationsInARange(t *testing.T) {
	g := generator{Rand: rand.New(rand.NewPCG(8, 8))}
	var text string
	for i := range 12 {
		text += fmt.Sprintf("x{i=\"%d\",g=\"%d\"} 1x20\n", i, i%4)
	}
	samples := parseSamples(t, text, minute)
	c, j := loaded(t, 2, samples), newJudge(t, samples)
	for range 300 {
		var operands []string
		pin := pick(g, "", " @ 600")
		for _, i := range g.Perm(12) {
			operands = append(operands, fmt.Sprintf(`x{i="%d"}%s`, i, pin))
		}
		expr := fmt.Sprintf("last_over_time((%s)[1m:1m])", strings.Join(operands, " or "))
		for range 1 + g.IntN(3) {
			expr = fmt.Sprintf(pick(g, `label_replace(%s, "a", "b$1", "i", "([1-5])")`, `label_replace(%s, "__name__", "y", "g", "1")`, `label_replace(%s, "g", "", "", "")`,
				`label_join(%s, "a", "-", "g", "i")`, "-%s", "sum by (i, g) (%s)", "avg without (a) (%s)", "max by (g) (%s)", "count by (g) (%s)", "group without () (%s)",
				"stddev by (g) (%s)", "quantile by (i) (0.5, %s)"), expr)
			if pin != "" && g.oneIn(3) {
				expr = fmt.Sprintf("%s((%s)[3m:1m])", pick(g, "last_over_time", "max_over_time"), expr)
			}
		}
		expr = fmt.Sprintf(pick(g, "%s", "%s", `label_replace(%s, "__type__", "gauge", "", "")`), expr)
		q := suite.Query{Text: pick(g, "topk(1, ", "bottomk(2, ", "limitk(1, ") + expr + ")", Start: 10 * minute, End: 10*minute + 1000, Step: minute}
		if pin != "" {
			q.End, q.Step = pick[int64](g, 10*minute, 12*minute), 30_000
		}
		if q.Start == q.End {
			q.Step = 0
		}
		want, wantErr := suite.Ask(j.samples, q, 0)
		answer, err := c.Ask(q)
		if require.Equal(t, wantErr == nil, err == nil, "%s: %v", q.Text, err); err == nil {
			require.Equal(t, want.Value.String(), answer.Value.String(), q.Text)
		}
	}
}

// Only the nearest function over a range decides whether a restored type is dropped again, and max_over_time drops any.
func TestARestoredTypeIsNotRefusedWhereItIsDroppedAnyway(t *testing.T) {
	samples := parseSamples(t, "primary{i=\"2\"} _ 1\nfallback{i=\"1\"} _ 1", minute)
	const typed = `label_replace(max_over_time((primary @ 60 or fallback @ 60)[2m:1m]), "__type__", "gauge", "", "")`
	q := suite.Query{Text: "topk(1, last_over_time(max_over_time(" + typed + "[2m:1m])[2m:1m]))", Start: minute, End: 2 * minute, Step: minute}
	want, err := suite.Ask(newJudge(t, samples).samples, q, 0)
	require.NoError(t, err)
	require.Contains(t, want.Value.String(), `{i="2"}`)
	answer, err := loaded(t, 2, samples).Ask(q)
	require.NoError(t, err)
	require.Equal(t, want.Value.String(), answer.Value.String())
}

// The engine remembers that max_over_time has dropped the type, and last_over_time drops it again.
func TestARestoredTypeKeepsItsOrderInARange(t *testing.T) {
	samples := parseSamples(t, "primary{i=\"2\"} _ 1\nfallback{i=\"1\"} _ 1", minute)
	c, j := loaded(t, 2, samples), newJudge(t, samples)
	for _, label := range []string{"__type__", "__unit__", "__name__"} {
		for _, form := range []string{"%s", "last_over_time(%s[2m:1m])", "first_over_time(%s[2m:1m])", `last_over_time(label_replace(%s, "was", "$1", "LABEL", "(.*)")[2m:1m])`,
			`last_over_time(label_replace(%s, "__name__", "y", "", "")[2m:1m])`, "last_over_time(sum by (i, LABEL) (%s)[2m:1m])"} {
			text := fmt.Sprintf("topk(1, "+form+")", `label_replace(max_over_time((primary @ 60 or fallback @ 60)[2m:1m]), "LABEL", "gauge", "", "")`)
			q := suite.Query{Text: strings.ReplaceAll(text, "LABEL", label), Start: minute, End: 2 * minute, Step: minute}
			want, err := suite.Ask(j.samples, q, 0)
			require.NoError(t, err, q.Text)
			answer, err := c.Ask(q)
			require.NoError(t, err, q.Text)
			require.Equal(t, want.Value.String(), answer.Value.String(), q.Text)
		}
	}
}

// clashing has a float, and histograms of which only b and e can be added as they are.
const clashing = `a{i="a",g="1"} 1x3
b{i="b",g="1"} {{count:1 buckets:[1]}}x3
c{i="c",g="1"} {{schema:-53 custom_values:[1] count:1 buckets:[1]}}x3
d{i="d",g="1"} {{schema:-53 custom_values:[2] count:1 buckets:[1]}}x3
e{i="e",g="1"} {{count:2 buckets:[2]}}x3
f{i="f",g="2"} 1x3`

// The engine warns of the first clash that it meets. The odd offset leaves a query to it from the start.
func TestASumWarnsInTheQuerysOrder(t *testing.T) {
	g, samples := generator{Rand: rand.New(rand.NewPCG(9, 9))}, parseSamples(t, clashing, minute)
	c, twin, j := loaded(t, 2, samples), loaded(t, 5, samples), newJudge(t, samples)
	twin.Limits.TaskBytes = 64
	for range 600 {
		q, pin := suite.Query{Start: 2 * minute, End: 2 * minute}, pick(g, "", "", "", " offset 0.0005", " @ 60")
		var operands []string
		for _, i := range g.Perm(6)[:2+g.IntN(5)] {
			operands = append(operands, "abcdef"[i:i+1]+pin)
		}
		expr := fmt.Sprintf(pick(g, "%s", "%s", "-(%s)", `sort_by_label_desc(%s, "i")`, "last_over_time((%s)[1m:1m])",
			"limit_ratio(1, %s)", "limitk(3, %s)", "sum by (i, g) (%s)", `label_replace(%s, "g", "3", "i", "[ac]")`, "(%s) * on (i) group_left () group by (i) ({i!=''}"+pin+")"), strings.Join(operands, " or "))
		expr = fmt.Sprintf("%s %s (%s)", pick(g, "sum", "avg"), pick(g, "", "by (g)", "without (i)", "without (le)"), expr)
		q.Text = fmt.Sprintf(pick(g, "%s", "%s", "1 * %s", "count(%s)", "(%s)[1m:1m]"), expr)
		if pin == " @ 60" && !strings.Contains(q.Text, "sort") && !strings.HasSuffix(q.Text, "]") {
			q.End, q.Step = 3*minute, minute
		}
		want, err := suite.Ask(j.samples, q, 0)
		require.NoError(t, err, q.Text)
		for _, c := range []*querytest.Cluster{c, c, twin} { // the second time from the cache
			answer, err := c.Ask(q)
			require.NoError(t, err, q.Text)
			require.True(t, outcomeOf(false, answer, nil).equal(outcomeOf(false, want, nil)), "%+v\n%v\n%v", q, want, answer)
		}
	}
}

// The engine meets the two kinds of histogram before the float, and warns of those. It could not be given so many series.
func TestASumTooLargeForTheEngineWarnsInTheQuerysOrder(t *testing.T) {
	text := clashing
	for i := range 2000 {
		text += fmt.Sprintf("\nf{i=\"%d\",g=\"2\"} 1x3", i)
	}
	samples := parseSamples(t, text, minute)
	j := newJudge(t, samples)
	for text, limits := range map[string]budget.Limits{
		"sum by (g) (b or c or a or f)":                                        {Transfer: 20_000},
		"avg by (g) (c or d or a or b or f) * 2":                               {Transfer: 20_000},
		`sum by (g) (sort_by_label_desc(b or c or a, "i") or sum by (g) (f))`:  {Transfer: 20_000},
		`sum by (n) (b or c or a or label_replace(f, "n", "$1", "i", "(.*)"))`: {TaskBytes: 4096},
	} {
		q := suite.Query{Text: text, Start: minute, End: minute}
		want, err := suite.Ask(j.samples, q, 0)
		require.NoError(t, err)
		require.NotEmpty(t, want.Warnings)
		c := loaded(t, 2, samples)
		c.Limits = limits
		for range 2 { // the second time from the cache
			answer, err := c.Ask(q)
			require.NoError(t, err, text)
			require.True(t, outcomeOf(false, answer, nil).equal(outcomeOf(false, want, nil)), "%s\n%v %v\n%v %v", text, want.Warnings, want.Infos, answer.Warnings, answer.Infos)
		}
	}

	// Only the engine can follow this order. Beyond the budget the query is refused, and not given a warning that may be wrong.
	c := loaded(t, 2, samples)
	c.Limits.Transfer = 20_000
	_, err := c.Ask(suite.Query{Text: "sum by (g) (limit_ratio(1, b or c or a or f))", Start: minute, End: minute})
	require.Equal(t, failure.Execution, failure.KindOf(err))
	require.ErrorContains(t, err, "its warning depends on their order")
}

// Other sums go to the stores of the last release as they did.
func TestOnlyASumWithTiersNeedsEvaluator8(t *testing.T) {
	c := loaded(t, 2, parseSamples(t, clashing, minute))
	for text, want := range map[string]bool{"sum(a or f)": false, "sum(b or e)": false, "topk(1, a or f)": false, "sum(b or c)": true, "topk(1, sum by (g) (a or f))": true} {
		_, err := c.Ask(suite.Query{Text: text, Start: minute, End: minute})
		require.NoError(t, err)
		require.Equal(t, want, slices.ContainsFunc(c.Sent, func(f *plan.Fragment) bool {
			var e wire.Encoder
			f.Encode(&e)
			return wire.NewDecoder(e.B).Int() == 8 // the oldest evaluator that agrees
		}), text)
	}
}

// The outer operator fails in most pieces, and its operand in one.
func TestTheErrorOfAnOperandComesFirstInAQueryThatIsCut(t *testing.T) {
	later := strings.Repeat("_ ", 50)
	text := fmt.Sprintf("p{i=\"last\"} %s1\nq{i=\"last\"} %[1]s1\n", later)
	for i := range 40 {
		text += fmt.Sprintf("p{i=\"%d\",le=\"1\"} 1\np{i=\"%[1]d\",le=\"2\"} 1\nr{i=\"%[1]d\"} 1\n", i)
	}
	samples := parseSamples(t, text, minute)
	j := newJudge(t, samples)
	for _, form := range []string{"%s", "sum(%s)", "quantile(0.5, %s)", "-(%s) * 2", "sum(sum by (i) (%s))", "sort(%s)", "r * scalar(%s)"} {
		q := suite.Query{Text: fmt.Sprintf(form, `abs({__name__=~"p|q"}) + ignoring (le) r`), End: 50 * minute}
		for _, cut := range []string{"by time", "into tasks", "by the cache"} {
			c := loaded(t, 2, samples)
			c.Uncached, q.Step = true, minute
			switch cut {
			case "by time":
				q.Step = 1000
			case "into tasks":
				c.Limits.TaskBytes = 512
			default:
				c.Uncached = false
				_, err := c.Ask(suite.Query{Text: q.Text, Start: 10 * minute, End: 40 * minute, Step: minute})
				require.NoError(t, err)
			}
			_, want := suite.Ask(j.samples, q, 0)
			require.Error(t, want)
			_, err := c.Ask(q)
			require.EqualError(t, err, want.Error(), "%s, cut %s", q.Text, cut)
		}
	}
}

func TestTheErrorOfAnOperandComesBeforeThatOfABadK(t *testing.T) {
	samples := parseSamples(t, "p{i=\"1\"} 1\nq{i=\"1\"} 1\nr{i=\"1\"} 1\nr{i=\"2\"} 1\n", minute)
	j, c := newJudge(t, samples), loaded(t, 2, samples)
	for _, form := range []string{"topk(NaN, %s)", "sum(bottomk by (i) (1e30, %s))", "limitk(scalar(r), %s)"} {
		for _, operand := range []string{`abs({__name__=~"p|q"})`, "p * on () r", "r"} {
			q := suite.Query{Text: fmt.Sprintf(form, operand)}
			_, want := suite.Ask(j.samples, q, 0)
			require.Error(t, want)
			_, err := c.Ask(q)
			require.EqualError(t, err, want.Error(), q.Text)
		}
	}
}

package root_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/query/querytest"
	"github.com/fanoutdb/fanout/test/known"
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

func TestKnownASubqueryOfOneStepKeepsItsOrderInTheEngine(t *testing.T) {
	samples := parseSamples(t, "primary{i=\"2\"} _ 1\nfallback{i=\"1\"} _ 1", minute)
	q := suite.Query{Text: "topk(1, last_over_time((primary or fallback offset -0.0005)[1m:1m]))", Start: minute, End: minute}
	want, err := suite.Ask(newJudge(t, samples).samples, q, 0)
	require.NoError(t, err)
	answer, err := loaded(t, 2, samples).Ask(q)
	require.NoError(t, err)
	known.Bug(t, "EX7", func(t known.T) { require.Equal(t, want.Value.String(), answer.Value.String()) })
}

// The outer operator fails at the first step, and its operand at the last.
func TestKnownTheErrorOfAnOperandComesFirstOverALongRange(t *testing.T) {
	later := strings.Repeat("_ ", 50)
	samples := parseSamples(t, fmt.Sprintf("p{i=\"2\",le=\"1\"} 1\np{i=\"2\",le=\"2\"} 1\nr{i=\"2\"} 1\np{i=\"1\"} %s1\nq{i=\"1\"} %[1]s1", later), minute)
	q := suite.Query{Text: `abs({__name__=~"p|q"}) + ignoring (le) r`, End: 50 * minute, Step: 1000}
	_, want := suite.Ask(newJudge(t, samples).samples, q, 0)
	require.Error(t, want)
	c := loaded(t, 2, samples)
	c.Uncached = true
	_, err := c.Ask(q)
	known.Bug(t, "E16", func(t known.T) { require.EqualError(t, err, want.Error()) })
}

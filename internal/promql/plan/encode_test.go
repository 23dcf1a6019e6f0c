package plan

import (
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

func FuzzNamesAndFillsReachAStore(f *testing.F) {
	for _, name := range []string{"a", "inf", "NaN", "without", "by", "on", "offset", "fill", "sum", "1", "a.b", "ö", "\ufffd", `"`, "start"} {
		f.Add(name, 0.0, math.Copysign(0, -1))
		f.Add(name, math.Inf(-1), 1e-7)
	}
	f.Fuzz(func(t *testing.T, name string, left, right float64) {
		for _, form := range []string{"sum by (%+q) (x)", "sum without (%+q) (x)", "x / on (%+q) y", "x / on () group_right (%+q) y",
			"x / ignoring (%+q) " + fmt.Sprintf("fill_left (%v) fill_right (%v) y", left, right)} {
			p, err := New(fmt.Sprintf(form, name), 0, 0, 0, Options{Features: AllFeatures})
			if err != nil {
				continue
			}
			var e wire.Encoder
			p.Root.Program(p.Lookback).encode(&e)
			decoded, err := decodeProgram(e.B)
			require.NoError(t, err, p.Text)
			require.Equal(t, modifiersOf(p.Root), modifiersOf(decoded.Root), p.Text)
		}
	})
}

func modifiersOf(n *Node) string {
	if e, ok := n.Expr.(*parser.AggregateExpr); ok {
		return fmt.Sprintf("%t %q", e.Without, e.Grouping)
	}
	m := n.Matching()
	text := fmt.Sprintf("%v %t %q %q", m.Card, m.On, m.MatchingLabels, m.Include)
	if m.FillValues.LHS != nil {
		text += fmt.Sprint(*m.FillValues.LHS, *m.FillValues.RHS)
	}
	return text
}

func TestAPanicInPlanningIsAnError(t *testing.T) {
	classes["abs"] = rewrites // whose second argument the planner reads
	defer func() { classes["abs"] = perSeries }()
	_, err := New("abs(x)", 0, 0, 0, Options{})
	require.ErrorContains(t, err, "index out of range")
}

package operator

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// In Prometheus a binary operator keeps one annotation a step: that of the last
// pair of samples that raised one. Which pair is last would depend on how series are
// spread over shards and batches. So each batch raises every annotation that could
// be the last (the rivals), and the root keeps the one whose text sorts first.

// rivalry returns how n pairs samples, and which input has many to a match; or nil if
// n has no rivals. With a scalar, only a trim from the left can fail in two ways.
func rivalry(n *plan.Node) (_ *parser.VectorMatching, many int) {
	e, ok := n.Expr.(*parser.BinaryExpr)
	switch {
	case !ok || n.Kind == plan.Raw:
	case e.VectorMatching != nil:
		many, _ = n.Sides()
		return e.VectorMatching, many
	case (e.Op == parser.TRIM_LOWER || e.Op == parser.TRIM_UPPER) && e.RHS.Type() == parser.ValueTypeVector:
		return &parser.VectorMatching{On: true}, len(n.Inputs) - 1
	}
	return nil, 0
}

func hasRivals(n *plan.Node) bool {
	matching, _ := rivalry(n)
	return matching != nil
}

// rivals returns every annotation that n could raise last at g's only step. It runs
// the engine on one example of each kind of match.
func (ev *Evaluator) rivals(ctx context.Context, n *plan.Node, g steps.Grid, inputs []Input) (all annotations.Annotations, _ error) {
	matching, many := rivalry(n)
	matches := map[string][2][]example{}
	for i, in := range inputs {
		step := 0
		if in.Grid.Len > 1 {
			step = in.Grid.Index(g.Start)
		}
		for j := range in.Rows {
			if row := &in.Rows[j]; row.Has(step) {
				signature := string(broadcast.Signature(nil, matching, row.Labels))
				match := matches[signature]
				match[i] = append(match[i], example{kindOf(row, step), row})
				matches[signature] = match
			}
		}
	}

	tried := map[[2]string]bool{}
	for _, match := range matches {
		slices.SortFunc(match[many], func(a, b example) int { return strings.Compare(a.kind, b.kind) })
		kinds := slices.CompactFunc(match[many], func(a, b example) bool { return a.kind == b.kind })
		trials := [][]example{kinds} // a match is filled only if all of its rows fail
		if matching.FillValues.LHS == nil && matching.FillValues.RHS == nil {
			trials = slices.Collect(slices.Chunk(kinds, 1))
		}
		for _, trial := range trials {
			match[many] = trial
			var key [2]string
			sides := make([]Input, len(inputs))
			for i, in := range inputs {
				sides[i].Table = &steps.Table{Grid: in.Grid}
				for _, e := range match[i] {
					key[i], sides[i].Rows = key[i]+e.kind, append(sides[i].Rows, *e.row)
				}
			}
			if tried[key] {
				continue
			}
			tried[key] = true
			_, raised, err := ev.run(ctx, n, g, Operands{Inputs: sides})
			if err != nil {
				return nil, err
			}
			all.Merge(raised)
		}
	}
	return all, nil
}

type example struct {
	kind string
	row  *steps.Row
}

// kindOf returns all that an operator's annotation can depend on, of one sample.
func kindOf(row *steps.Row, step int) string {
	if !steps.IsAbsent(row.Floats[step]) {
		return "float"
	}
	h := row.Histograms[step]
	return fmt.Sprint(h.UsesCustomBuckets(), h.CustomValues, h.CounterResetHint)
}

// oneRival returns the annotations of n's subtree, with one a step left for each operator
// that has rivals. Those inside a subquery were chosen on the subquery's own steps.
func oneRival(n *plan.Node, annos steps.Annotations) steps.Annotations {
	if len(annos) < 2 {
		return annos
	}
	for i, in := range n.Inputs {
		if i > 0 || n.Subquery() == nil {
			annos = oneRival(in, annos)
		}
	}
	matching, _ := rivalry(n)
	if matching == nil {
		return annos
	}
	// Fills come last, and put a float on the "many" side: that text must win.
	order := func(anno steps.Annotation) string {
		if matching.Card == parser.CardOneToMany && strings.HasSuffix(anno.Text, " float") {
			return " " + anno.Text
		}
		return anno.Text
	}
	var kept steps.Annotations
	for _, anno := range annos {
		if anno.Site.Operator != n.ID {
			kept = append(kept, anno)
			continue
		}
		for step, raised := range anno.Steps {
			beats := func(rival steps.Annotation) bool {
				return rival.Site == anno.Site && rival.Steps[step] && order(rival) < order(anno)
			}
			if raised && !slices.ContainsFunc(annos, beats) {
				kept.Raise(anno, step, len(anno.Steps))
			}
		}
	}
	return kept
}

// RivalsInSubquery reports whether the shards or partitions that ran n raised
// different annotations for an operator inside a subquery. Each has then chosen without the
// others' rivals. Operators in annotations count from first.
func RivalsInSubquery(n *plan.Node, inside bool, annos steps.Annotations, first int) bool {
	if len(annos) < 2 {
		return false
	}
	own := func(anno steps.Annotation) bool { return first+anno.Site.Operator == n.ID }
	if inside && hasRivals(n) && slices.ContainsFunc(annos[slices.IndexFunc(annos, own)+1:], own) {
		return true
	}
	for i, in := range n.Inputs {
		if RivalsInSubquery(in, inside || i == 0 && n.Subquery() != nil, annos, first) {
			return true
		}
	}
	return false
}

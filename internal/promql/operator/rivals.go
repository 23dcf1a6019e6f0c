package operator

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// In Prometheus a binary operator keeps one annotation a step: that of the last pair of samples that
// raised one. Which pair is last would depend on how series are spread over shards. So here an
// operator raises every annotation that could be the last, which we call rivals, and the root keeps
// the one whose text sorts first.

// hasRivals reports whether n can raise several. With a scalar, only a trim from the left can fail in two ways.
func hasRivals(n *plan.Node) bool {
	e, ok := n.Expr.(*parser.BinaryExpr)
	return ok && n.Kind != plan.Raw &&
		(e.VectorMatching != nil || (e.Op == parser.TRIM_LOWER || e.Op == parser.TRIM_UPPER) && e.RHS.Type() == parser.ValueTypeVector)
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
	if !hasRivals(n) {
		return annos
	}
	m := n.Matching()
	// Fills come last, and put a float on the "many" side: that text must win.
	order := func(anno steps.Annotation) string {
		switch {
		case m == nil:
		case m.Card == parser.CardOneToMany && strings.HasSuffix(anno.Text, " float"),
			m.Card != parser.CardOneToMany && m.FillValues.LHS != nil && strings.Contains(anno.Text, ": float "):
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

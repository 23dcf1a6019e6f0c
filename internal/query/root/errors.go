package root

import (
	"context"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// Prometheus evaluates all of an operand before its operator, so an operand's error comes first. A shard, a range of
// time or a partition stops at the first error that it meets, in any operator, and the others may not have that one.
// So after an error each input is run again by itself, and only whether it has samples is sent.

// firstError returns the error that Prometheus would meet before a shard's err, in n's first few inputs, or else err.
func (r *root) firstError(ctx context.Context, n *plan.Node, inputs int, g steps.Grid, err error) error {
	return r.errorBefore(ctx, n, g, err, func(i int) bool { return i < inputs && !n.Receives(i) }) // those have not failed
}

// firstErrorOfPieces is firstError for an err from one of the pieces into which n was cut.
func (r *root) firstErrorOfPieces(ctx context.Context, n *plan.Node, g steps.Grid, err error) error {
	if n.IsPresence() { // which is what would be run again
		n, g = n.Operand(), n.InputGrid(0, g)
	}
	return r.errorBefore(ctx, n, g, err, func(int) bool { return true })
}

func (r *root) errorBefore(ctx context.Context, n *plan.Node, g steps.Grid, err error, mayFail func(input int) bool) error {
	if !upstream.IsPromQLError(err) || r.whole != nil || r.only != nil || r.isPiece {
		return err
	}
	for i, in := range n.Inputs {
		if _, bare := in.Expr.(*parser.VectorSelector); bare || !mayFail(i) {
			continue
		}
		present, earlier := r.eval(ctx, in.Presence(), n.InputGrid(i, g))
		if upstream.IsPromQLError(earlier) {
			return earlier
		}
		if earlier != nil {
			break
		}
		r.releaseTables(present)
	}
	return err
}

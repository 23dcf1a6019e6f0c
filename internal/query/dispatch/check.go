package dispatch

import (
	"fmt"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// specOf returns the kind of partial that stores send for f.
func specOf(f *plan.Fragment) partial.Spec {
	switch {
	case f.Output == plan.SendSamples || f.Output == plan.SendSignatures || f.Output == plan.SendTally || f.Output == plan.SendCensus:
		return partial.Spec{Op: partial.Records}
	case f.Output == plan.SendState:
		return operator.StateOf(f.Root, f.Grid)
	case f.Output == plan.SendRows:
		return partial.Spec{Op: partial.Rows, Grid: f.Grid}
	case f.Output == plan.SendBuildSide:
		return partial.Spec{Op: partial.Records, Grid: f.Grid}
	case f.Output == plan.SendSeries:
		return partial.Spec{Op: partial.LabelSets}
	}
	return partial.Spec{Op: partial.Strings}
}

// Expect fails, and releases p, unless p has the operation and the steps that
// were asked for. A partial from another node says for itself what it is.
func Expect(p *partial.Partial, want partial.Spec) error {
	got := p.Spec()
	if got.Op == want.Op && got.Grid == want.Grid {
		return nil
	}
	p.Release()
	return fmt.Errorf("%w: it has %v over %v, not %v over %v", wire.ErrMalformed, got.Op, got.Grid, want.Op, want.Grid)
}

package operator

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// join evaluates a Join, giving the engine only those rows of the build side that match.
func (ev *Evaluator) join(ctx context.Context, n *plan.Node, g steps.Grid, inputs []Input) (*steps.Table, error) {
	many, one := n.Sides()
	matching, matches := n.Matching(), &steps.Table{Grid: g}
	defer ev.Release(Input{Table: matches})

	var signature []byte
	seen := map[string]bool{}
	b := labels.NewBuilder(labels.EmptyLabels())
	for _, row := range inputs[many].Rows {
		if signature = broadcast.Signature(signature[:0], matching, row.Labels); seen[string(signature)] {
			continue
		}
		seen[string(signature)] = true
		for match := range inputs[one].BuildSide.Match(signature) {
			if b.Reset(row.Labels); matching.On {
				b.Keep(matching.MatchingLabels...)
			} else {
				schema.Metadata{}.SetToLabels(b.Del(matching.MatchingLabels...))
			}
			b.Reset(b.Labels())
			match.Include(matching, b)
			dense := expand(match, b.Labels(), g)
			if err := ev.Account.Reserve((&steps.Table{Rows: []steps.Row{dense}}).Size()); err != nil {
				return nil, err
			}
			matches.Rows = append(matches.Rows, dense)
		}
	}
	inputs = slices.Clone(inputs)
	inputs[one] = Input{Table: matches}
	return ev.ApplyToRows(ctx, n, g, Operands{Inputs: inputs})
}

func expand(match broadcast.Row, series labels.Labels, g steps.Grid) steps.Row {
	row := steps.Row{Labels: series, Floats: steps.Blank(g.Len)}
	for run := range match.Runs(g.Len) {
		for step := run.From; step < run.To; step++ {
			row.Floats[step] = run.Float
		}
		if run.Histogram != nil {
			row.SetHistogram(run.From, run.Histogram)
		}
	}
	return row
}

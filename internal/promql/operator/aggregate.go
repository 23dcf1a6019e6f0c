package operator

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// aggregate runs a whole aggregation in one place.
func (ev *Evaluator) aggregate(n *plan.Node, g steps.Grid, param []float64, rows []steps.Row) (*steps.Table, error) {
	state, err := ev.stateOf(n, g, param, rows)
	if err != nil {
		return nil, err
	}
	defer state.Release()
	return Finish(n, state)
}

// State returns the partial of an Aggregate over some of its series, for the caller to merge and release.
func (ev *Evaluator) State(ctx context.Context, n *plan.Node, g steps.Grid, inputs []Input) (*partial.Partial, error) {
	state, err := ev.until(ctx).stateOf(n, g, paramOf(inputs), inputs[len(inputs)-1].Rows)
	if err != nil {
		return nil, err
	}
	var annos steps.Annotations
	made := ev.Account.Scope()
	defer made.Close()
	if err = inheritAnnotations(made, &annos, n, g, inputs); err == nil {
		err = state.Annotate(annos)
	}
	if err != nil {
		state.Release()
		return nil, err
	}
	return state, nil
}

func (ev *Evaluator) stateOf(n *plan.Node, g steps.Grid, param []float64, rows []steps.Row) (*partial.Partial, error) {
	spec, annos, err := SpecOf(n, g, param)
	if err != nil {
		return nil, err
	}
	state, b := partial.New(spec, ev.Account), labels.NewBuilder(labels.EmptyLabels())
	state.Annotations = annos
	if err := state.AddRows(rows, func(series labels.Labels) labels.Labels { return n.Group(series, b) }); err != nil {
		state.Release()
		return nil, err
	}
	return state, nil
}

// paramOf returns an aggregation's parameter, if it is one of its inputs.
func paramOf(inputs []Input) []float64 {
	if len(inputs) > 1 {
		return inputs[0].Rows[0].Floats
	}
	return nil
}

// Finish returns n's value, from a partial that has all of its series.
func Finish(n *plan.Node, state *partial.Partial) (*steps.Table, error) {
	t, err := state.Finish()
	if err != nil {
		return nil, err
	}
	if n.Calls("scalar") && len(t.Rows) == 0 {
		t.Rows = []steps.Row{{Floats: slices.Repeat([]float64{math.NaN()}, t.Grid.Len)}}
	}
	if n.Tiered && n.Ranks() {
		t.Rows = rankInOrder(n, state.Spec().Param[0], t.Rows)
	}
	if n.Ordered {
		return t, nil
	}
	return t.Sorted(), nil
}

// SpecOf says what an Aggregate node's partial computes, and what its parameter
// alone raises. param is nil if the parameter is a number, or there is none.
func SpecOf(n *plan.Node, g steps.Grid, param []float64) (partial.Spec, steps.Annotations, error) {
	spec := partial.Spec{Op: partial.Scalar, Grid: g, Param: param, Operator: n.ID, Tiered: n.Tiered, Replays: n.Replays}
	e, ok := n.Expr.(*parser.AggregateExpr)
	if !ok {
		return spec, nil, nil
	}
	spec.Op = partial.OpOf(e.Op)
	if v, ok := plan.Number(e.Param); ok {
		spec.Param = []float64{v}
	}

	switch spec.Op {
	case partial.CountValues:
		label := e.Param.(*parser.StringLiteral).Val
		if e.Without && (schema.IsMetadataLabel(label) || slices.Contains(e.Grouping, label)) {
			spec.Op = partial.Count // the label is dropped as soon as it is set
		} else {
			spec.ValueLabel = label
		}
	case partial.TopK, partial.BottomK, partial.LimitK:
		return spec, nil, checkK(spec.Param)
	case partial.Quantile:
		return spec, checkQuantile(n, g, spec.Param), nil
	}
	return spec, nil, nil
}

// checkK refuses what Prometheus does, in its words.
func checkK(k []float64) error {
	const limit = 1<<63 - 1024 // the greatest float64 that an int64 holds
	switch least, most, nan := extremes(k); {
	case most < 1:
		return nil
	case nan:
		return upstream.Errorf("Parameter value is NaN")
	case least <= math.MinInt64:
		return upstream.Errorf("Scalar value %v underflows int64", least)
	case most >= limit:
		return upstream.Errorf("Scalar value %v overflows int64", most)
	}
	return nil
}

// extremes uses math's Min and Max, as Prometheus does: an infinity beats NaN.
func extremes(values []float64) (least, most float64, nan bool) {
	least, most = math.Inf(1), math.Inf(-1)
	for _, v := range values {
		least, most, nan = math.Min(least, v), math.Max(most, v), nan || math.IsNaN(v)
	}
	return least, most, nan
}

func checkQuantile(n *plan.Node, g steps.Grid, q []float64) steps.Annotations {
	var raised annotations.Annotations
	at := operandAt(2)
	least, most, nan := extremes(q)
	if nan {
		raised.Add(annotations.NewInvalidQuantileWarning(math.NaN(), at))
	}
	if most > 1 {
		raised.Add(annotations.NewInvalidQuantileWarning(most, at))
	}
	if least < 0 {
		raised.Add(annotations.NewInvalidQuantileWarning(least, at))
	}
	return atEveryStep(n, g, raised)
}

// StateOf is SpecOf for a caller that lacks the aggregation's parameter. Unless that is a number, it is taken as 1.
func StateOf(n *plan.Node, g steps.Grid) partial.Spec {
	spec, _, _ := SpecOf(n, g, []float64{1}) // a bad number fails where the state is made
	return spec
}

// aggregation returns the operator for an aggregation that is not merged.
func (s *base) aggregation(e *parser.AggregateExpr) (operator, error) {
	in, err := s.vectorOf(e.Expr)
	var param []float64
	if err == nil && e.Param != nil {
		param, err = s.scalarOf(e.Param)
	}
	switch {
	case err != nil:
		return nil, err
	case e.Op == parser.LIMIT_RATIO:
		return s.limitRatio(in, param)
	}
	return s.withinUnits(in, param)
}

// withinUnits is an aggregation on a store, none of whose groups spans two units.
func (s *base) withinUnits(in operator, param []float64) (operator, error) {
	spec, annos, err := SpecOf(s.node, s.grid, param)
	if err != nil {
		return nil, err
	}
	b := labels.NewBuilder(labels.EmptyLabels())
	var members []steps.Row
	return batchwise{s, in, func(rows []row) ([]row, error) {
		for unit := range units(rows, nil) {
			members = members[:0]
			for i := range unit {
				members = append(members, unit[i].whole())
			}
			state := partial.New(spec, s.account)
			err := state.AddRows(members, func(series labels.Labels) labels.Labels { return s.node.Group(series, b) })
			t, errFinish := Finish(s.node, state)
			if state.Release(); err != nil || errFinish != nil {
				return nil, cmp.Or(err, errFinish)
			}
			if err := cmp.Or(s.hold(int(t.Size())), s.noteAll(t.Annotations)); err != nil {
				return nil, err
			}
			for _, r := range t.Rows {
				s.emit(&row{Row: r, to: s.grid.Len, unit: unit[0].unit, class: noClass})
			}
		}
		return s.out, nil
	}}, s.noteAll(annos)
}

// limitRatio keeps the series whose labels hash into a share of all hashes.
func (s *base) limitRatio(in operator, ratios []float64) (operator, error) {
	least, most, nan := extremes(ratios)
	if nan {
		return nil, upstream.Errorf("Ratio value is NaN")
	}
	var raised annotations.Annotations
	if most > 1 {
		raised.Add(annotations.NewInvalidRatioWarning(most, 1, operandAt(2)))
	}
	if least < -1 {
		raised.Add(annotations.NewInvalidRatioWarning(least, -1, operandAt(2)))
	}

	var sampler promql.HashRatioSampler
	return &mapping{base: s, in: in, fill: func(out, in *row) error {
		offset := sampler.SampleOffset(&in.Labels)
		for step := in.from; step < in.to; step++ {
			if out.Floats[step] = steps.Absent; sampler.AddRatioSampleWithOffset(max(-1, min(1, ratios[step])), offset) {
				if err := s.copySample(out, in, step); err != nil {
					return err
				}
			}
		}
		return nil
	}}, s.noteAll(atEveryStep(s.node, s.grid, raised))
}

package operator

import (
	"cmp"
	"errors"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/kernel"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// binary returns the operator for a binary expression.
func (s *base) binary(e *parser.BinaryExpr) (operator, error) {
	if e.Op.IsSetOperator() {
		return s.setOperator(e)
	}
	a := &arithmetic{base: s, op: e.Op, asBool: e.ReturnBool}
	a.floats, a.takesFloats = kernel.LookupOperator(e.Op, e.ReturnBool)
	a.dropsName = e.ReturnBool || a.takesFloats && !e.Op.IsComparisonOperator()
	if e.LHS.Type() == parser.ValueTypeVector && e.RHS.Type() == parser.ValueTypeVector {
		return a.matching(e)
	}
	if e.Type() == parser.ValueTypeScalar && !a.takesFloats {
		return nil, upstream.Errorf("operator %q not allowed for Scalar operations", e.Op)
	}
	return a.withScalar(e)
}

// arithmetic applies an operator that is not a set operator to pairs of rows.
type arithmetic struct {
	*base
	op                parser.ItemType
	asBool, dropsName bool
	floats            kernel.Operator
	takesFloats       bool // all but those that trim histograms do

	failed []int // the steps at which the last pair had samples that the operator does not take
}

func (a *arithmetic) withScalar(e *parser.BinaryExpr) (operator, error) {
	vector, scalar, swapped := e.LHS, e.RHS, e.RHS.Type() == parser.ValueTypeVector
	if swapped {
		vector, scalar = scalar, vector
	}
	in, err := a.vectorOf(vector)
	if err != nil {
		return nil, err
	}
	values, err := a.scalarOf(scalar)
	other := &row{Row: steps.Row{Floats: values}, to: len(values)}
	m := a.mapped(in, func(out, in *row) error {
		switch {
		case !swapped:
			return a.apply(out, in, other)
		case a.op.IsComparisonOperator(): // which keeps the vector's value
			a.floats.Mirrored().Apply(out.span(), in.span(), values[in.from:])
			return a.applyToOthers(out, other, in)
		}
		return a.apply(out, other, in)
	})
	if !a.dropsName {
		m.names = nil
	}
	return m, err
}

// apply fills out's span, which both operands' spans cover.
func (a *arithmetic) apply(out, left, right *row) error {
	err := a.inStretches(out.from, out.to, func(from, to int) error {
		if a.takesFloats {
			a.floats.Apply(out.Floats[from:to], left.Floats[from:], right.Floats[from:])
		} else {
			steps.Clear(out.Floats[from:to])
		}
		return nil
	})
	if err != nil {
		return err
	}
	return a.applyToOthers(out, left, right)
}

// applyToOthers fills the steps for which the kernel is not enough.
func (a *arithmetic) applyToOthers(out, left, right *row) error {
	a.failed = a.failed[:0]
	if left.Histograms == nil && right.Histograms == nil && a.takesFloats {
		return nil
	}
	for step := out.from; step < out.to; step++ {
		l, r := left.histogram(step), right.histogram(step)
		if !left.Has(step) || !right.Has(step) || l == nil && r == nil && a.takesFloats {
			continue
		}
		var room *histogram.FloatHistogram
		var err error
		if (l == nil) != (r == nil) {
			if room, err = a.spareLike(cmp.Or(l, r)); err != nil {
				return err
			}
		}
		h, holds, info, refusal := a.ofHistograms(left.Floats[step], right.Floats[step], l, r, room)
		switch {
		case refusal != nil:
			a.failed = append(a.failed, step)
		case a.asBool && holds:
			out.Floats[step] = 1
		case a.asBool:
			out.Floats[step] = 0
		case holds:
			err = a.setHistogram(out, step, h)
		}
		if raised := cmp.Or(refusal, info); raised != nil && err == nil {
			err = a.raise(step, raised)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ofHistograms applies the operator to two samples, each of which is a histogram or else a float.
// A refusal is the annotation that takes the place of a result. With a float, the result may go into room.
func (a *arithmetic) ofHistograms(leftFloat, rightFloat float64, left, right, room *histogram.FloatHistogram) (_ *histogram.FloatHistogram, holds bool, info, refusal error) {
	both, onlyLeft := left != nil && right != nil, left != nil && right == nil
	switch op := a.op; {
	case both && (op == parser.ADD || op == parser.SUB):
		h, info, refusal := a.addHistograms(left, right)
		return h, true, info, refusal
	case both && (op == parser.EQLC || op == parser.NEQ):
		return left, left.Equals(right) == (op == parser.EQLC), nil, nil
	case onlyLeft && op == parser.MUL:
		return copyTo(room, left).Mul(rightFloat).Compact(0), true, nil, nil
	case onlyLeft && op == parser.DIV:
		return copyTo(room, left).Div(rightFloat).Compact(0), true, nil, nil
	case onlyLeft && !a.takesFloats:
		return kernel.TrimHistogram(room, left, rightFloat, op == parser.TRIM_UPPER), true, nil, nil
	case left == nil && right != nil && op == parser.MUL:
		return copyTo(room, right).Mul(leftFloat).Compact(0), true, nil, nil
	}
	return nil, false, nil, annotations.NewIncompatibleTypesInBinOpInfo(typeOf(left), a.op.String(), typeOf(right), operandAt(0))
}

func copyTo(room, h *histogram.FloatHistogram) *histogram.FloatHistogram {
	h.CopyTo(room)
	return room
}

func typeOf(h *histogram.FloatHistogram) string {
	if h == nil {
		return "float"
	}
	return "histogram"
}

// addHistograms adds or subtracts.
func (a *arithmetic) addHistograms(left, right *histogram.FloatHistogram) (_ *histogram.FloatHistogram, info, refusal error) {
	add, operation := left.Copy().Add, annotations.HistogramAdd
	if a.op == parser.SUB {
		add, operation = left.Copy().Sub, annotations.HistogramSub
	}
	h, resetsConflict, reconciled, err := add(right)
	switch {
	case errors.Is(err, histogram.ErrHistogramsIncompatibleSchema):
		return nil, nil, annotations.NewIncompatibleBucketLayoutInBinOpWarning(a.op.String(), operandAt(0))
	case err != nil:
		panic(err)
	case resetsConflict:
		return nil, nil, annotations.NewHistogramCounterResetCollisionWarning(operandAt(0), operation)
	case reconciled:
		info = annotations.NewMismatchedCustomBucketsHistogramsInfo(operandAt(0), operation)
	}
	if a.op == parser.SUB {
		h.CounterResetHint = histogram.GaugeType
	}
	return h.Compact(0), info, nil
}

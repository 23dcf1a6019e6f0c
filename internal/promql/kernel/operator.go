package kernel

import (
	"math"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// An Operator is one of PromQL's arithmetic or comparison operators, between the values of a row
// and some other float.
type Operator struct {
	Swap      bool // the row is on the right
	KeepOther bool // a comparison that holds gives the other value, and not the row's

	multiplies bool
	compute    func(l, r float64) float64
	holds      func(l, r float64) bool // for a comparison that filters
}

var arithmetic = map[parser.ItemType]func(l, r float64) float64{
	parser.ADD:   func(l, r float64) float64 { return l + r },
	parser.SUB:   func(l, r float64) float64 { return l - r },
	parser.MUL:   func(l, r float64) float64 { return l * r },
	parser.DIV:   func(l, r float64) float64 { return l / r },
	parser.POW:   math.Pow,
	parser.MOD:   math.Mod,
	parser.ATAN2: math.Atan2,
}

var comparisons = map[parser.ItemType]func(l, r float64) bool{
	parser.EQLC: func(l, r float64) bool { return l == r },
	parser.NEQ:  func(l, r float64) bool { return l != r },
	parser.GTR:  func(l, r float64) bool { return l > r },
	parser.LSS:  func(l, r float64) bool { return l < r },
	parser.GTE:  func(l, r float64) bool { return l >= r },
	parser.LTE:  func(l, r float64) bool { return l <= r },
}

// LookupOperator returns the kernel of op, with or without the bool modifier, if it has one.
func LookupOperator(op parser.ItemType, asBool bool) (Operator, bool) {
	holds, compares := comparisons[op]
	switch {
	case compares && asBool:
		return Operator{compute: func(l, r float64) float64 {
			if holds(l, r) {
				return 1
			}
			return 0
		}}, true
	case compares:
		return Operator{holds: holds}, true
	}
	compute, ok := arithmetic[op]
	return Operator{compute: compute, multiplies: op == parser.MUL}, ok
}

// Filters reports whether the operator only keeps or drops samples, which then keep their names.
func (o *Operator) Filters() bool { return o.holds != nil }

// Apply replaces each value in row by the operator's result.
func (o *Operator) Apply(row []float64, other float64) {
	if o.multiplies && other == 1 { // a join to an info metric
		return
	}
	for i, v := range row {
		l, r := v, other
		if o.Swap {
			l, r = r, l
		}
		switch {
		case steps.IsAbsent(v):
		case o.compute != nil:
			row[i] = o.compute(l, r)
		case !o.holds(l, r):
			row[i] = steps.Absent
		case o.KeepOther:
			row[i] = other
		}
	}
}

// ApplyEach is Apply with another value for each step, which may be absent.
func (o *Operator) ApplyEach(row, others []float64) {
	for i, other := range others[:len(row)] {
		if steps.IsAbsent(other) {
			row[i] = steps.Absent
		} else {
			o.Apply(row[i:i+1], other)
		}
	}
}

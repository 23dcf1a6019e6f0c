package kernel

import (
	"math"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/steps"
)

// An Operator is one of PromQL's arithmetic or comparison operators, on floats.
type Operator struct {
	compute func(l, r float64) float64
	holds   func(l, r float64) bool // for a comparison that filters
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
	return Operator{compute: compute}, ok
}

// Scalar replaces each value v in row by `v op scalar`, or if swap is set `scalar op v`.
// A filter keeps v, whichever side it is on.
func (o Operator) Scalar(row []float64, scalar float64, swap bool) {
	for i, v := range row {
		l, r := v, scalar
		if swap {
			l, r = r, l
		}
		switch {
		case steps.IsAbsent(v):
		case o.compute != nil:
			row[i] = o.compute(l, r)
		case !o.holds(l, r):
			row[i] = steps.Absent
		}
	}
}

// Rows fills out, which may be either operand, with `left op right`. A filter keeps left's value.
func (o Operator) Rows(out, left, right []float64) {
	left, right = left[:len(out)], right[:len(out)]
	for i, l := range left {
		switch r := right[i]; {
		case steps.IsAbsent(l) || steps.IsAbsent(r):
			out[i] = steps.Absent
		case o.compute != nil:
			out[i] = o.compute(l, r)
		case o.holds(l, r):
			out[i] = l
		default:
			out[i] = steps.Absent
		}
	}
}

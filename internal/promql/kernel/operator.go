package kernel

import (
	"math"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// An Operator is one of PromQL's arithmetic or comparison operators, between two rows of floats.
type Operator struct {
	op     parser.ItemType
	holds  outcomes // of a comparison
	asBool bool
}

// outcomes is a set of the four ways in which two floats can compare.
type outcomes uint8

const (
	unordered outcomes = 1 << iota
	less
	greater
	equal
)

var comparisons = map[parser.ItemType]outcomes{
	parser.EQLC: equal, parser.NEQ: less | greater | unordered,
	parser.LSS: less, parser.LTE: less | equal,
	parser.GTR: greater, parser.GTE: greater | equal,
}

var arithmetic = map[parser.ItemType]func(l, r float64) float64{
	parser.ADD: nil, parser.SUB: nil, parser.MUL: nil, parser.DIV: nil, // each has a loop of its own
	parser.POW: pow, parser.MOD: mod, parser.ATAN2: math.Atan2,
}

// LookupOperator returns the kernel of op, with or without the bool modifier, if it has one.
func LookupOperator(op parser.ItemType, asBool bool) (Operator, bool) {
	holds, compares := comparisons[op]
	_, computes := arithmetic[op]
	return Operator{op, holds, asBool}, compares || computes
}

// Mirrored returns the comparison that holds for (r, l) where o holds for (l, r).
func (o Operator) Mirrored() Operator {
	if (o.holds&less == 0) != (o.holds&greater == 0) {
		o.holds ^= less | greater
	}
	return o
}

// Apply fills out with the result at each step, which is absent where either operand is. A
// comparison without bool gives the left value where it holds. out may be one of the operands.
func (o Operator) Apply(out, left, right []float64) {
	left, right = left[:len(out)], right[:len(out)]
	if done := o.applyWide(out, left, right); done < len(out) {
		o.applyPlain(out[done:], left[done:], right[done:])
	}
}

func (o Operator) applyPlain(out, left, right []float64) {
	left, right = left[:len(out)], right[:len(out)]
	switch {
	case o.holds != 0:
		o.compare(out, left, right)
	case o.op == parser.ADD:
		for i, l := range left {
			out[i] = unlessAbsent(l+right[i], l, right[i])
		}
	case o.op == parser.SUB:
		for i, l := range left {
			out[i] = unlessAbsent(l-right[i], l, right[i])
		}
	case o.op == parser.MUL:
		for i, l := range left {
			out[i] = unlessAbsent(l*right[i], l, right[i])
		}
	case o.op == parser.DIV:
		for i, l := range left {
			out[i] = unlessAbsent(l/right[i], l, right[i])
		}
	default:
		compute := arithmetic[o.op]
		for i, l := range left {
			if r := right[i]; steps.IsAbsent(l) || steps.IsAbsent(r) {
				out[i] = steps.Absent
			} else {
				out[i] = compute(l, r)
			}
		}
	}
}

// unlessAbsent returns v, which is NaN if l or r is. Only then does it look at those.
func unlessAbsent(v, l, r float64) float64 {
	if v != v && (steps.IsAbsent(l) || steps.IsAbsent(r)) {
		return steps.Absent
	}
	return v
}

// compare has no branch that depends on an outcome, since outcomes are often as good as random.
func (o Operator) compare(out, left, right []float64) {
	left, right = left[:len(out)], right[:len(out)]
	keep, yes, no := o.results()
	for i, l := range left {
		r := right[i]
		outcome := oneIf(l <= r) | oneIf(l >= r)<<1
		holds := -(uint64(o.holds) >> outcome & 1)
		out[i] = math.Float64frombits((math.Float64bits(l)&keep|yes)&holds | no&^holds)
		if outcome == 0 && (steps.IsAbsent(l) || steps.IsAbsent(r)) {
			out[i] = steps.Absent
		}
	}
}

// results says which bits a comparison gives: left&keep | yes where it holds, and no where it does not.
func (o Operator) results() (keep, yes, no uint64) {
	if o.asBool {
		return 0, math.Float64bits(1), 0
	}
	return math.MaxUint64, 0, value.StaleNaN
}

// pow is math.Pow, which is slow even for a square.
func pow(l, r float64) float64 {
	if size := math.Abs(l); r == 2 && size > 0x1p-500 && size < 0x1p500 {
		return l * l
	}
	return math.Pow(l, r)
}

// mod is math.Mod, which takes a turn of a loop for each bit of the quotient.
func mod(l, r float64) float64 {
	if max(math.Abs(l), math.Abs(r)) < 1<<62 && r != 0 && l == math.Trunc(l) && r == math.Trunc(r) {
		return math.Copysign(float64(int64(l)%int64(r)), l)
	}
	return math.Mod(l, r)
}

func oneIf(b bool) uint8 {
	if b {
		return 1
	}
	return 0
}

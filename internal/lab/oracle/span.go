package oracle

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// A span is the values that a series of a result can have. If one of them is NaN, so are both bounds.
type span struct {
	metric      labels.Labels
	least, most float64
	always      bool // it is there whatever was seen
}

func (s span) allows(v float64) bool {
	if isAbsent(v) {
		return !s.always
	}
	return math.IsNaN(s.least) || s.least <= v && v <= s.most || near(v, s.least) || near(v, s.most)
}

// A boundedAggregation gives the span of a group: part is that of one series' contribution, and join adds two.
type boundedAggregation struct {
	part func(span) span
	join func(a, b span) span
}

var boundedAggregations = map[parser.ItemType]boundedAggregation{
	parser.SUM:   {orZero, sumOfSpans},
	parser.COUNT: {func(s span) span { return orZero(span{least: 1, most: 1, always: s.always}) }, sumOfSpans},
	parser.MAX:   {itself, maxOfSpans},
	parser.MIN:   {itself, func(a, b span) span { return maxOfSpans(a.negated(), b.negated()).negated() }},
}

func itself(s span) span { return s }

// orZero is what a series adds to a sum, which is nothing if it is absent.
func orZero(s span) span {
	if !s.always {
		s.least, s.most = min(s.least, 0), max(s.most, 0)
	}
	return s
}

func (s span) negated() span { return span{least: -s.most, most: -s.least, always: s.always} }

func sumOfSpans(a, b span) span {
	return span{least: a.least + b.least, most: a.most + b.most, always: a.always || b.always}
}

// maxOfSpans takes the lower bound from the spans that are always there, if any is.
func maxOfSpans(a, b span) span {
	joined := span{least: min(a.least, b.least), most: max(a.most, b.most), always: a.always || b.always}
	for _, s := range []span{a, b} {
		if s.always {
			joined.least = max(joined.least, s.least)
		}
	}
	return joined
}

var arithmetic = map[parser.ItemType]func(a, b float64) float64{
	parser.ADD: func(a, b float64) float64 { return a + b },
	parser.SUB: func(a, b float64) float64 { return a - b },
	parser.MUL: func(a, b float64) float64 { return a * b },
	parser.DIV: func(a, b float64) float64 { return a / b },
}

// operate applies an operator of arithmetic. Its extremes are at those of the operands, unless it may divide by zero.
func (s span) operate(op parser.ItemType, other span) span {
	f := arithmetic[op]
	corners := []float64{f(s.least, other.least), f(s.least, other.most), f(s.most, other.least), f(s.most, other.most)}
	if op == parser.DIV && other.least <= 0 && 0 <= other.most {
		corners[0] = math.NaN()
	}
	return span{least: slices.Min(corners), most: slices.Max(corners), always: s.always && other.always}
}

package upstream

import (
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
)

// Prometheus's engine allocates without asking. This file bounds what it can
// make of its input, so that the bound can be reserved first.

// SeriesBytes bounds what the engine keeps for one series of so many points, apart from its labels.
func SeriesBytes(points float64) float64 { return 400 + 16*points }

// LabelBytes bounds the labels that the engine makes when it evaluates expr over so
// many series, whose own labels have so many bytes.
func LabelBytes(expr parser.Expr, series, labelBytes float64) float64 {
	const copies = 3 // as a value, in a builder and in the result
	g := growthOf(expr)
	return copies * (g.times*labelBytes + g.plus*series)
}

// A growth bounds the bytes of a result's labels: times those of the input series, plus a constant.
type growth struct{ times, plus float64 }

// growthOf follows label_join and label_replace, which can double a label at
// every level, and joins, which put two series' labels together.
func growthOf(node parser.Node) growth {
	if _, ok := node.(*parser.VectorSelector); ok {
		return growth{times: 1}
	}
	if text, ok := node.(*parser.StringLiteral); ok {
		return growth{plus: float64(len(text.Val))}
	}
	var sum growth
	for child := range parser.ChildrenIter(node) {
		g := growthOf(child)
		sum.times, sum.plus = sum.times+g.times, sum.plus+g.plus
	}
	copies := 1.0
	if call, ok := node.(*parser.Call); ok && call.Func.Name == "label_join" {
		copies += float64(len(call.Args) - 3)
	} else if ok && call.Func.Name == "label_replace" {
		copies += float64(strings.Count(call.Args[2].String(), "$"))
	}
	return growth{min(sum.times*copies, 1e18), min(sum.plus*copies, 1e18)}
}

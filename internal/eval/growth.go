package eval

import (
	"math"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/plan"
)

// Prometheus's engine allocates without asking. This file bounds what it can
// make of its input, so that the bound can be reserved first.

// seriesBytes is what the engine keeps for a series apart from labels and points.
const seriesBytes = 400

// A growth bounds the labels of a result: times the bytes of a series' own, plus some.
type growth struct{ times, plus float64 }

func (g growth) of(series, labelBytes float64) float64 {
	const copies = 3 // as a value, in a builder and in the result
	return copies * (g.times*labelBytes + g.plus*series)
}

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

// workingBytes bounds what the engine takes to evaluate n, beside what a Raw
// node selects.
func workingBytes(n *plan.Node, length int, inputs []input, scanned int) int64 {
	// It holds its inputs and its output at 16 bytes a point.
	total := float64(scanned+1) * (seriesBytes + 16*n.Widest(length))
	var series, labelBytes, longest, histogramBytes, largest float64
	for _, in := range inputs {
		total += float64(len(in.Rows)) * (seriesBytes + 32*float64(in.Grid.Len))
		series += float64(len(in.Rows))
		for _, row := range in.Rows {
			size := float64(row.Labels.ByteSize())
			labelBytes, longest = labelBytes+size, max(longest, size)
			for _, h := range row.Histograms {
				if h != nil {
					histogramBytes, largest = histogramBytes+float64(h.Size()), max(largest, float64(h.Size()))
				}
			}
		}
	}
	// It copies each histogram: in a join once for each series that matches, and
	// over a subquery once for each step that sees it.
	if m := n.Matching(); m != nil && m.Card != parser.CardOneToOne && m.Card != parser.CardManyToMany || len(inputs) > 0 && inputs[0].Grid.Len < length {
		histogramBytes = series * float64(length) * largest
	}
	total += histogramBytes
	if m := n.Matching(); m != nil && len(m.Include) > 0 {
		total += series * longest
	} else if n.Kind == plan.Raw || isCall(n, "label_join") || isCall(n, "label_replace") {
		total += growthOf(n.Expr).of(series+1, labelBytes)
	}
	return clamp(total + labelBytes)
}

func clamp(v float64) int64 { return int64(math.Min(v, 1<<55)) }

package operator

import (
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// A Load is what a Scan node reads.
type Load struct {
	Series, Samples float64
	Histograms      float64 // those of the series that have native histograms
}

// What the parts of an evaluation take, in nanoseconds.
const (
	findSeries = 150 // to find a series' samples
	readLabels = 600 // to read and group all its labels
	passRow    = 20  // for an operator to take a row
	seekWindow = 5   // to find a window's edges, and a value from them
	passPoint  = 1.5 // for an operator to make a value
)

// sampleCosts are those of the functions that read every sample in their windows, for each sample.
var sampleCosts = map[string]float64{
	"irate": 3, "idelta": 3, "changes": 4, "sum_over_time": 5, "avg_over_time": 5,
	"min_over_time": 5, "max_over_time": 5, "ts_of_min_over_time": 5, "ts_of_max_over_time": 5,
	"stdvar_over_time": 10, "stddev_over_time": 10, "deriv": 12, "predict_linear": 12,
	"quantile_over_time": 40, "mad_over_time": 40, "double_exponential_smoothing": 5, "integral": 5,
}

// FragmentTime is what any fragment takes a store: to receive and compile it, and to reply.
const FragmentTime = 100 * time.Microsecond

// Price estimates the seconds of processor time that a store takes for f, given what each Scan reads.
func Price(f *plan.Fragment, loadOf func(*plan.Node) Load) float64 {
	rows, nanos := price(f.Source(), f.Grid, f.Lookback, loadOf)
	each := passRow + passPoint*float64(f.Grid.Len)
	if _, projects := f.NeededLabels(); !projects {
		each += readLabels
	}
	return FragmentTime.Seconds() + (nanos+rows*each)/1e9
}

// price returns how many rows n has at most, and what it and all beneath it take.
func price(n *plan.Node, g steps.Grid, lookback time.Duration, loadOf func(*plan.Node) Load) (rows, nanos float64) {
	if g.Len == 0 || n.Kind == plan.Broadcast {
		return 0, 0
	}
	for i, in := range n.Inputs {
		inRows, inNanos := price(in, n.InputGrid(i, g), lookback, loadOf)
		rows, nanos = max(rows, inRows), nanos+inNanos
	}
	g = n.Steps(g)
	switch {
	case n.Kind == plan.Scan:
		load := loadOf(n)
		mint, maxt := n.Window(g, lookback)
		return load.Series, load.Series*findSeries + priceWindows(n, g, load, float64(maxt-mint+1))
	case n.Subquery() != nil:
		inner := n.InputGrid(0, g)
		return rows, nanos + priceWindows(n, g, Load{Series: rows, Samples: rows * float64(inner.Len)}, float64(inner.Len)*float64(inner.Step)+1)
	}
	return rows, nanos + rows*(passRow+passPoint*float64(g.Len))
}

// priceWindows is for a load that is spread over so many milliseconds.
func priceWindows(n *plan.Node, g steps.Grid, load Load, span float64) float64 {
	nanos := load.Series * seekWindow * float64(g.Len)
	call, ok := n.Expr.(*parser.Call)
	if !ok {
		return nanos
	}
	width := span - float64(g.End()-g.Start)
	reads := float64(g.Len) * width / span // of each sample, if each window is read by itself
	if name := call.Func.Name; name != "double_exponential_smoothing" && name != "integral" {
		reads = min(reads, 1)
	}
	return nanos + load.Samples*reads*sampleCosts[call.Func.Name]
}

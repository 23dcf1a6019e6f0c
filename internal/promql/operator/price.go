package operator

import (
	"math"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/kernel"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// The figures in this file are nanoseconds of one core of a busy server. `fanout-lab cost`
// reports the shapes of query for which they are off by more than a factor of three.

// A Load is what a Scan node reads.
type Load struct {
	Series  float64
	Classes float64 // of series that agree on all the labels that are read
	samples.Volume
}

// FragmentTime is what any fragment takes a store that it has to wake: to receive and compile it, and to reply.
const FragmentTime = 500 * time.Microsecond

const (
	findSeries  = 300  // to find a series' samples
	findEnds    = 150  // the same, across a batch
	seekEnds    = 10   // beside seekWindow, across a batch
	readLabels  = 1500 // to read and group all its labels
	passRow     = 20   // for an operator to take a row
	sweepByte   = 0.35 // to pass over a byte of a chunk
	seekWindow  = 8    // to find a window's edges, and a value from them
	pairWindow  = 3    // in its place, for a function that reads a chunk.Pairs
	pairSample  = 0.12 // beside that, for each sample
	rangeSample = 0.8  // to pass over a sample for an extreme, where a step has many
	cellsShare  = 0.25 // of sweepByte and seekWindow together, where tables of cells are read
	passPoint   = 1.5  // for an operator to make a value
	keepPoint   = 90   // to keep a group's value in the partial of each worker, merge those and encode it
	sendPoint   = 45   // to keep a value in a row of its own, and encode it
	slidePoint  = 25   // to move a long window on

	findLeader  = 600 // beside findSeries, to find where the leader's copy of a series is even
	mergeSample = 60  // to merge a sample of any copy by the rule

	receiveByte = 1.5  // of a build side, to take it from the network
	inflateByte = 1.7  // to decompress a byte of it
	joinClass   = 1000 // to look a class up in it, and remember what was found
	joinRow     = 50   // beside passRow

	seekHistogram  = 250 // beside seekWindow
	passHistogram  = 350 // beside passPoint
	keepHistogram  = 10_000
	sweepHistogram = 3 // times sweepByte
)

// A sampleCost is what a function takes that looks at every sample in its windows.
type sampleCost struct {
	read  float64 // each time that a short window has the sample
	slide float64 // once, for a sample of long windows; 0 if those are read like short ones
}

// shortWindow is the most samples in a window that is read by itself.
const shortWindow = 100

var sampleCosts = map[string]sampleCost{
	"irate": {0.7, 1}, "idelta": {0.7, 1}, "changes": {1, 10}, "resets": {0.3, 1},
	"sum_over_time": {1.5, 8}, "avg_over_time": {1.5, 8}, "min_over_time": {1.5, 5}, "max_over_time": {1.5, 5},
	"ts_of_min_over_time": {4, 10}, "ts_of_max_over_time": {4, 10},
	"stdvar_over_time": {2, 10}, "stddev_over_time": {2, 10}, "deriv": {2.5, 20}, "predict_linear": {2.5, 20},
	"quantile_over_time": {6, 4}, "mad_over_time": {6, 5}, // which slide by the root of the window
	"double_exponential_smoothing": {1.5, 0}, "integral": {15, 0},
}

// foldCosts are for each sample of each long window, where a function may not slide. A mean of whole
// numbers takes far less, but the index does not say which series have those.
var foldCosts = map[string]float64{"avg_over_time": 0.35, "stdvar_over_time": 1.5, "stddev_over_time": 1.5, "deriv": 1.3, "predict_linear": 1.3}

// levelled functions read no samples of a series that seldom changes, as one of so few bytes a sample
// does, if a step has enough of them. But a mean of fractions that change must be folded. The index does
// not say which series have those, so a share of that is charged, and neither price is far off.
var levelled = []string{"changes", "sum_over_time", "avg_over_time"}

const (
	levelledBytes = 0.3
	levelledStep  = 16
	levelPoint    = 20
	fractionShare = 1.0 / 16
)

// foldLanes is how many windows are folded in the time of one.
const foldLanes = 8

// pointCosts are those of the operators that take much longer than passPoint.
var pointCosts = func() map[string]float64 {
	costs := map[string]float64{
		"quantile": 50, "topk": 35, "bottomk": 35, "limitk": 70, "limit_ratio": 10, "count_values": 10, "stddev": 8, "stdvar": 8,
		"%": 10, "^": 10, "atan2": 20, "histogram_quantile": 10, "histogram_fraction": 10, "histogram_quantiles": 10,
	}
	for _, name := range []string{
		"exp", "ln", "log2", "log10", "sin", "cos", "tan", "asin", "acos", "atan", "sinh", "cosh", "tanh", "asinh", "acosh", "atanh",
		"minute", "hour", "day_of_week", "day_of_month", "day_of_year", "days_in_month", "month", "year",
	} {
		costs[name] = 18
	}
	return costs
}()

// Price estimates the seconds of processor time that a store takes for f, given what each Scan reads
// and, if that is known, how many groups its aggregation has there.
func Price(f *plan.Fragment, groups float64, loadOf func(*plan.Node) Load) float64 {
	out := price(f.Root, f.Grid, f.Lookback, loadOf)
	if _, projects := f.NeededLabels(); !projects {
		out.nanos += out.rows * readLabels
	}
	if f.Output != plan.SendState {
		out.nanos += (out.rows*sendPoint + out.histograms*passHistogram) * float64(f.Grid.Len)
	} else {
		out.nanos += (min(groups, out.rows)*keepPoint + min(groups, out.histograms)*keepHistogram) * float64(f.Grid.Len)
	}
	seconds := FragmentTime.Seconds() + out.nanos/1e9
	for _, in := range f.Inputs {
		switch side := in.BuildSide; {
		case side == nil:
		case out.rows == 0: // it stays packed
			seconds += SidePrice(float64(side.Size()), 0)
		default:
			seconds += SidePrice(float64(side.Size()), float64(side.Inflated()))
		}
	}
	return seconds
}

// SidePrice is the part of Price that is for receiving a build side of so many bytes, and inflating it to so many.
func SidePrice(packed, inflated float64) float64 {
	return (packed*receiveByte + inflated*inflateByte) / 1e9
}

// A priced node has at most so many rows in so many classes, and takes so long with all beneath it.
// Some rows have histograms at an average step, and more may have one at some step.
type priced struct{ rows, classes, histograms, everHistograms, nanos float64 }

func price(n *plan.Node, g steps.Grid, lookback time.Duration, loadOf func(*plan.Node) Load) (out priced) {
	if g.Len == 0 || n.Kind == plan.Broadcast || n.Calls("start_timestamp") { // none is stored
		return out
	}
	for i, in := range n.Inputs {
		p := price(in, n.InputGrid(i, g), lookback, loadOf)
		out = priced{max(out.rows, p.rows), max(out.classes, p.classes), max(out.histograms, p.histograms), max(out.everHistograms, p.everHistograms), out.nanos + p.nanos}
	}
	g = n.Steps(g)
	switch {
	case n.Kind == plan.Scan:
		return priceScan(n, g, lookback, loadOf(n))
	case n.Subquery() != nil:
		inner := n.InputGrid(0, g)
		load := Load{Series: out.rows, Volume: samples.Volume{Samples: out.rows * float64(inner.Len)}}
		out.nanos += priceWindows(n, g, load, float64(inner.Len)*float64(inner.Step)+1)
		out.histograms = out.everHistograms // One inner step may be in every window.
	default:
		out.nanos += out.rows * (passRow + max(passPoint, pointCosts[nameOf(n)])*float64(g.Len))
	}
	if n.Kind == plan.Join {
		out.nanos += out.classes*joinClass + out.rows*joinRow
	}
	out.nanos += out.histograms * passHistogram * float64(g.Len)
	return out
}

func priceScan(n *plan.Node, g steps.Grid, lookback time.Duration, load Load) priced {
	mint, maxt := n.Window(g, lookback)
	out := priced{rows: load.Series, classes: load.Classes, nanos: priceWindows(n, g, load, float64(maxt)-float64(mint)+1)}
	g.Start = maxt - (g.End() - g.Start) // for an offset
	tabled := load.Tabled > 0 && !fewSteps(g) && kernel.ReachOf(nameOf(n), g, g.Start-mint+1) != chunk.NoTable
	if !tabled && !fewSteps(g) && kernel.ReadsPairs(nameOf(n), g) && !n.Selector.Anchored && !n.Selector.Smoothed {
		out.nanos = min(out.nanos, load.Series*float64(g.Len)*pairWindow+load.Samples*pairSample)
	}
	if fewSteps(g) && kernel.LookupAcross(nameOf(n)) != nil {
		out.nanos += (load.Series - load.Histograms) * (findEnds - findSeries + seekEnds*float64(g.Len))
	}
	// Only the steps that see a histogram are dear. A series has none before its first sample, or a window after its last.
	span, stepped := float64(maxt)-float64(mint)+1, float64(g.End()-g.Start)
	histograms := load.Histograms
	if stepped > 0 && n.Selector.Timestamp == nil {
		histograms = min(histograms, (load.Lived*span+histograms*(max(span-stepped, 0)+float64(g.Step)))/stepped)
	}
	out.nanos += histograms * seekHistogram * float64(g.Len)
	sweep := load.Bytes * sweepByte
	if histograms > 0 && !n.Selector.SkipHistogramBuckets {
		out.histograms, out.everHistograms, sweep = histograms, load.Histograms, sweep*sweepHistogram
	}
	out.nanos += sweep
	if load.Tabled > 0 && fewSteps(g) && kernel.LookupAcross(nameOf(n)) != nil {
		const day = 24 * 3600_000 // at a window's start, which is read from chunks
		out.nanos -= sweep * (1 - cellsShare) * load.Tabled / load.Samples * max(span-2*stepped-day, 0) / span
	}
	out.nanos += load.Merged * mergeSample // which merged tables save too
	if tabled {
		out.nanos *= 1 - (1-cellsShare)*load.Tabled/load.Samples
	}
	out.nanos += load.Series*findSeries + load.Copied*findLeader
	return out
}

// priceWindows is for a load that is spread over so many milliseconds.
func priceWindows(n *plan.Node, g steps.Grid, load Load, span float64) float64 {
	points := load.Series * float64(g.Len)
	name := nameOf(n)
	cost, readsAll := sampleCosts[name]
	if n.Selector != nil && (n.Selector.Anchored || n.Selector.Smoothed) && !readsAll {
		cost, readsAll = sampleCost{2, 2}, true
	}
	if !readsAll || points == 0 {
		return points * seekWindow
	}
	window := load.Samples / load.Series * max(span-float64(g.End()-g.Start), 0) / span // samples
	if slices.Contains(levelled, name) && load.Bytes > 0 && load.Bytes < levelledBytes*load.Samples && load.Samples > levelledStep*points {
		if fold := foldCosts[name]; !n.Approximate {
			return points * (levelPoint + window*fold*fractionShare)
		}
		return points * levelPoint
	}
	if (name == "min_over_time" || name == "max_over_time") && load.Samples >= kernel.RangeStep*points {
		return points*slidePoint + min(load.Samples, points*window)*rangeSample
	}
	if window <= shortWindow || cost.slide == 0 {
		return points * (seekWindow + window*cost.read)
	}
	if fold, ok := foldCosts[name]; ok && !n.Approximate {
		return points*seekWindow + load.Samples*cost.read + load.Series*float64(max(g.Len, foldLanes))*window*fold
	}
	if name == "quantile_over_time" || name == "mad_over_time" {
		cost.slide *= math.Sqrt(window)
	}
	// A sample that only one window has is cheaper to read than to slide over.
	return points*slidePoint + min(load.Samples*cost.slide, points*window*max(cost.read, cost.slide/8))
}

// nameOf returns the name of n's function or operator, if it has one.
func nameOf(n *plan.Node) string { return plan.OperatorName(n.Expr) }

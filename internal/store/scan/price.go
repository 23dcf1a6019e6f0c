package scan

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// What it takes for each series that the index may match. Package operator prices the rest.
const (
	testSeries = 8 * time.Nanosecond   // to select it, and look at one label's column
	readSeries = 40 * time.Nanosecond  // to select it, and look at all its labels
	listSeries = 300 * time.Nanosecond // to select it, and copy its labels
	testValue  = 300 * time.Nanosecond // to match one of its values against a regular expression
	listValue  = 100 * time.Nanosecond // to send one, of which some have ended, and some are the same
	// copySample is what a look-up of raw samples takes for each.
	copySample = 20 * time.Nanosecond
)

func (s *Scan) mostMatches(selectors [][]*labels.Matcher) (most int) {
	for _, p := range s.parts {
		for _, matchers := range selectors {
			most += p.view.For(matchers).MostMatches(matchers, 0)
		}
	}
	return most
}

// priceLookup prices a look-up by the most series that it can match. That is too rough to hold
// against the budget for series, so the price has none.
func (s *Scan) priceLookup() {
	l := s.fragment.Lookup
	selectors, each := l.Matchers, listSeries
	if len(selectors) == 0 {
		selectors = [][]*labels.Matcher{nil}
	}
	switch out := s.fragment.Output; {
	case out == plan.SendTally:
		each = listSeries
	case len(l.Matchers) == 0: // the index lists its strings, and looks for one series that has each
		each = time.Nanosecond
	case out == plan.SendLabelValues, out == plan.SendCensus:
		each = testSeries
	case out == plan.SendLabelNames:
		each = readSeries
	}
	price, matches := operator.FragmentTime, 0
	for _, p := range s.parts {
		for _, matchers := range selectors {
			series, tested, listed := p.view.For(matchers).MostStrings(matchers, l.Name)
			matches += series
			price += time.Duration(series)*each + time.Duration(tested)*testValue + time.Duration(listed)*listValue
		}
	}
	if s.price.CPU = price.Seconds(); s.fragment.Output == plan.SendSamples && len(l.Matchers) > 0 {
		s.price.CPU += s.priceSamples(float64(matches))
	}
}

// priceSamples prices the samples of a look-up that matches at most so many series. If that
// is dear, and they are few enough to select at once, each pays only for the time that it lived.
func (s *Scan) priceSamples(series float64) float64 {
	const (
		interval, longest = 15_000, 30 * 24 * 3600_000 // the usual ones, in ms
		few, dear         = 10_000, time.Millisecond
	)
	l, perMilli := s.fragment.Lookup, copySample.Seconds()/interval
	most := series * min(max(float64(l.MaxT)-float64(l.MinT), 0), longest) * perMilli
	if most < dear.Seconds() || series > few || len(l.Matchers) != 1 {
		return most
	}
	if s.fragment.Grid.Len > 1 { // Each series is looked at for every step, however briefly it lived.
		return most
	}
	scope := s.account.Scope()
	defer scope.Close()
	var lived float64
	for _, p := range s.parts {
		ids, err := p.view.For(l.Matchers[0]).SelectWithin(l.Matchers[0], l.MinT, l.MaxT, scope)
		if err != nil {
			return most // The look-up itself will say what is wrong.
		}
		for _, id := range ids {
			lived += p.view.Lifetime(id, l.MinT, l.MaxT)
		}
	}
	return min(most, lived*perMilli)
}

// priceProgram prices a program whose series have been selected.
func (s *Scan) priceProgram() {
	loads := make([]operator.Load, 0, 2)
	for i, l := range s.leaves {
		loads = append(loads, s.load(l))
		s.price.Samples += loads[i].Samples
	}
	// A selector's series count once, however many leaves read them. See count for an exact number.
	for _, p := range s.parts {
		for _, selected := range p.all.Selected {
			s.price.Series += float64(len(selected.IDs))
		}
	}
	loadOf := func(n *plan.Node) operator.Load { return loads[s.leafOf(n)] }
	if s.price.CPU = operator.Price(s.fragment, s.groups(), loadOf); s.price.CPU*workersShare >= workerTime.Seconds() {
		s.groupsCPU = s.price.CPU - operator.Price(s.fragment, 0, loadOf)
	}
}

// What one more worker adds to a scan.
const (
	workerTime  = 100 * time.Microsecond // to wake it, compile its pipeline and warm its core's caches
	partialByte = 2 * time.Nanosecond    // to allocate, merge and collect a byte of its partial
	// groupsShare is the part of the price of a scan's groups that each worker's partial takes.
	groupsShare = 1.0 / 3
	// workersShare is the part of a scan's price that all workers beyond the first may add.
	workersShare = 1.0 / 16
)

// Workers returns how many workers are worth their partials, by the price of the scan's groups or by
// the size that the partials have so far, whichever is more. A partial that exists is already paid for, so
// the number never falls below theirs.
func (s *Scan) Workers() int {
	jobs := 1 + s.extraJobs.Load()
	each := workerTime.Seconds() + max(s.groupsCPU*groupsShare, float64(s.jobBytes()/jobs)*partialByte.Seconds())
	return max(int(jobs), 1+int(min(s.price.CPU*workersShare/each, math.MaxInt16)))
}

// groups guesses how many groups the scan's partial has: as many as one shard has classes of series.
// With a join, classes are by its labels too, and say nothing.
func (s *Scan) groups() float64 {
	if slices.ContainsFunc(s.fragment.Inputs, func(in plan.Input) bool { return in.BuildSide != nil }) {
		return 0
	}
	return float64(s.mostClasses)
}

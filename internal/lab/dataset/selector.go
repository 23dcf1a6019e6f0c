package dataset

import (
	"iter"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// A selector applies each matcher at the coarsest level that decides it, so
// that a narrow selection never builds the labels of the whole fleet.
type selector struct {
	metrics  []metricRange // of each family, from the first name that matches to the last
	start    int64         // of the oldest of the families
	onTarget []*labels.Matcher
	onOwn    []*labels.Matcher
}

func newSelector(f *Fleet, maxt int64, matchers []*labels.Matcher) *selector {
	sel := &selector{start: math.MaxInt64}
	for _, m := range matchers {
		if slices.Contains(targetLabelNames[:], m.Name) {
			sel.onTarget = append(sel.onTarget, m)
		} else {
			sel.onOwn = append(sel.onOwn, m)
		}
	}
	selected := func(name string) bool { return nameMatches(matchers, name) }
	for _, family := range Families {
		names := family.names()
		first, end := slices.IndexFunc(names, selected), len(names)
		if first < 0 || f.Start(family) > maxt {
			continue
		}
		for !selected(names[end-1]) {
			end--
		}
		sel.metrics = append(sel.metrics, metricRange{family, first, end})
		sel.start = min(sel.start, f.Start(family))
	}
	return sel
}

func nameMatches(matchers []*labels.Matcher, name string) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == nameLabel && !m.Matches(name) })
}

func (sel *selector) from(targets iter.Seq[*Target]) iter.Seq[Series] {
	return func(yield func(Series) bool) {
		var own []labels.Label
		for t := range targets {
			if !matchesAll(sel.onTarget, t.labels) {
				continue
			}
			for _, metrics := range sel.metrics {
				// In an aged fleet, most targets ended before the short families begin.
				if (t.ended+2)*Interval < t.fleet.Start(metrics.family) {
					continue
				}
				for s := range t.seriesOf(metrics) {
					own = s.appendOwnLabels(own[:0])
					if matchesAll(sel.onOwn, own) && !yield(s) {
						return
					}
				}
			}
		}
	}
}

func matchesAll(matchers []*labels.Matcher, pairs []labels.Label) bool {
	for _, m := range matchers {
		value := ""
		for _, l := range pairs {
			if l.Name == m.Name {
				value = l.Value
			}
		}
		if !m.Matches(value) {
			return false
		}
	}
	return true
}

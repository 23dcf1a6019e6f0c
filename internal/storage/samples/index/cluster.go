package index

import (
	"iter"
	"math"
	"slices"

	"github.com/prometheus/common/model"
)

// ByMetric yields the members of a set in the order of their metric names, and
// those of one metric by id. Last come those whose name the segments do not have.
func ByMetric(segments []*Segment, set *Set) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		rest := Set{set.groups, slices.Clone(set.words), set.before}
		for s, rows := range metrics(segments) {
			for _, row := range rows {
				if id := s.ids.At(int(row)); rest.Has(id) {
					if *rest.word(id) &^= 1 << (id % WordIDs); !yield(id) {
						return
					}
				}
			}
		}
		rest.between(0, math.MaxUint32)(yield)
	}
}

// metrics yields the rows of each metric in each segment, by the metric's name and then by segment.
func metrics(segments []*Segment) iter.Seq2[*Segment, []uint32] {
	return func(yield func(*Segment, []uint32) bool) {
		rest := make([]column, len(segments))
		for i, s := range segments {
			rest[i] = s.column(model.MetricNameLabel)
		}
		for {
			least, name := -1, ""
			for i, c := range rest {
				if c.lo < c.hi && (least < 0 || segments[i].pairValue(c.lo) < name) {
					least, name = i, segments[i].pairValue(c.lo)
				}
			}
			if least < 0 || !yield(segments[least], segments[least].postings.at(rest[least].lo)) {
				return
			}
			rest[least].lo++
		}
	}
}

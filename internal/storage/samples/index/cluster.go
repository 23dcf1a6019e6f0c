package index

import (
	"iter"
	"math"
	"slices"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// ByMetric yields the members of a set in the order of their metric names, and
// those of one metric by id. Last come those whose name the segments do not have.
func ByMetric(segments []*Segment, set *Set) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		rest := Set{set.groups, slices.Clone(set.words), set.before}
		for s, rows := range metrics(segments) {
			for _, row := range rows {
				if id := s.id(row); rest.Has(id) {
					if *rest.word(id) &^= 1 << (id % WordIDs); !yield(id) {
						return
					}
				}
			}
		}
		rest.between(0, math.MaxUint32)(yield)
	}
}

// Having returns those of a set's series whose value of a label passes a test, which the empty value does not. It reads only postings.
func Having(segments []*Segment, set *Set, name string, passes func(value string) bool) *Set {
	found := &Set{set.groups, make([][groupWords]uint64, len(set.words)), make([]uint32, len(set.before))}
	var window mapped.Window
	for _, s := range segments {
		for c := s.column(name); c.lo < c.hi; c.lo++ {
			if !passes(s.pairValue(c.lo)) {
				continue
			}
			p := s.postingsOf(c.lo)
			for rows := range p.items.Stream(&window, p.at, p.end) {
				for _, row := range rows {
					if id := s.id(row); set.Has(id) {
						*found.word(id) |= 1 << (id % WordIDs)
					}
				}
			}
		}
	}
	found.count()
	return found
}

// metrics yields the rows of each metric in each segment, some at a time, by the metric's name and then by segment.
func metrics(segments []*Segment) iter.Seq2[*Segment, []uint32] {
	return func(yield func(*Segment, []uint32) bool) {
		rest, windows := make([]column, len(segments)), make([]mapped.Window, len(segments))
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
			if least < 0 {
				return
			}
			p := segments[least].postingsOf(rest[least].lo)
			for rows := range p.items.Stream(&windows[least], p.at, p.end) {
				if !yield(segments[least], rows) {
					return
				}
			}
			rest[least].lo++
		}
	}
}

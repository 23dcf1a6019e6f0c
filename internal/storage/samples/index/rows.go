package index

import (
	"cmp"
	"sort"

	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// gapless reports whether the segment has every id from its first to its last.
func (f *SegmentFile) gapless() bool { return int(f.span.last-f.span.first) == f.Len()-1 }

// id is the inverse of row.
func (s *Segment) id(row uint32) ID {
	if s.gapless() && int(row) < s.Len() {
		return s.span.first + ID(row)
	}
	return s.ids.At(int(row))
}

// toIDs replaces ascending rows by their ids.
func (s *Segment) toIDs(rows []uint32) []ID {
	if s.gapless() {
		for i := range rows {
			rows[i] += uint32(s.span.first)
		}
		return mapped.Cast[ID](rows)
	}
	var run []ID
	var start uint32
	for i, row := range rows {
		if int(row-start) >= len(run) {
			start, run = row, s.ids.Run(int(row), s.Len())
		}
		rows[i] = uint32(run[row-start])
	}
	return mapped.Cast[ID](rows)
}

// row returns the row of id, or else of the next id after it.
func (s *Segment) row(id ID) (uint32, bool) { return s.rowAfter(0, s.span.first, id) }

// rowAfter is row, given the row of an id that is no greater, or of the first.
func (s *Segment) rowAfter(knownRow uint32, known, id ID) (uint32, bool) {
	// Ids ascend by at least one a row, which pins the row down where few are missing.
	n := s.Len()
	hi := min(max(int(knownRow)+int(id)-int(known)+1, 0), n)
	lo := min(max(n-1-int(s.span.last)+int(id), int(knownRow)), hi)
	row, ok := sort.Find(hi-lo, func(i int) int { return cmp.Compare(id, s.id(uint32(lo+i))) })
	return uint32(lo + row), ok
}

// A rowFinder is Segment.row for ids that ascend.
type rowFinder struct {
	*Segment
	run   []ID // some ids, from the last that was asked for on
	start uint32
}

func (f *rowFinder) find(id ID) (uint32, bool) {
	if id < f.span.first || id > f.span.last {
		return 0, false
	}
	if f.gapless() {
		return uint32(id - f.span.first), true
	}
	switch last := len(f.run) - 1; {
	case last < 0:
		f.start, _ = f.row(id)
	case f.run[last] < id:
		f.start, _ = f.rowAfter(f.start+uint32(last), f.run[last], id)
	default:
		skipped := Gallop(f.run, id)
		f.start, f.run = f.start+uint32(skipped), f.run[skipped:]
		return f.start, f.run[0] == id
	}
	f.run = f.ids.Run(int(f.start), f.Len())
	return f.start, f.run[0] == id
}

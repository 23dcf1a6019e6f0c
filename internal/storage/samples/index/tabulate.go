package index

import "math/bits"

// mostCombinations bounds what Tabulate remembers. Beyond it few repeat.
const mostCombinations = 1024

// Tabulate appends f of each id. f must depend only on the labels with these
// names, so that it need not be called again for a series that agrees on them
// with an earlier one. ids ascend.
func Tabulate[T any](dst []T, x Index, ids []ID, names []string, f func(ID) T) []T {
	for p, ids := range x.split(ids) {
		n := len(ids)
		var columns []column
		s, ok := p.(*Segment)
		if ok && n > 2 {
			columns, ok = s.columns(names)
		}
		known := map[uint64]T{}
		for _, id := range ids {
			if !ok || n <= 2 {
				dst = append(dst, f(id))
				continue
			}
			key := s.combination(columns, id)
			v, seen := known[key]
			if !seen {
				if v = f(id); len(known) < mostCombinations {
					known[key] = v
				}
			}
			dst = append(dst, v)
		}
	}
	return dst
}

// columns finds some names, and reports whether a word can number the
// combinations of their values.
func (s *Segment) columns(names []string) (columns []column, ok bool) {
	width := 0
	for _, name := range names {
		if c := s.column(name); c.hi > c.lo {
			columns, width = append(columns, c), width+bits.Len32(c.hi-c.lo)
		}
	}
	return columns, width <= 64
}

// combination numbers the values that one of the segment's series has in some columns.
func (s *Segment) combination(columns []column, id ID) (key uint64) {
	row, _ := s.row(id)
	for _, c := range columns {
		key = key<<bits.Len32(c.hi-c.lo) | uint64(s.pairIn(c, row)-c.lo)
	}
	return key
}

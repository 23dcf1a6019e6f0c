package index

import "math/bits"

// mostCombinations bounds what Tabulate remembers. Beyond it few repeat, other than among neighbours.
const mostCombinations = 2048

// Tabulate appends f of each id. f must depend only on the labels with these
// names, so that it need not be called again for a series that agrees on them
// with an earlier one. ids ascend.
func Tabulate[T any](dst []T, x Index, ids []ID, names []string, f func(ID) T) []T {
	for p, ids := range x.split(ids) {
		if s, ok := p.(*Segment); ok && len(ids) > 2 {
			if columns, ok := s.columns(names, len(ids)); ok {
				dst = tabulate(dst, s, columns, ids, f)
				continue
			}
		}
		for _, id := range ids {
			dst = append(dst, f(id))
		}
	}
	return dst
}

// columns finds some names, and reports whether a word can number the
// combinations of their values, from 1 on.
func (s *Segment) columns(names []string, rows int) (columns []codeReader, ok bool) {
	width := 0
	for _, name := range names {
		if c := s.column(name); c.values() > 0 {
			columns, width = append(columns, s.codes(c, rows)), width+c.codeBits()
		}
		if width >= 64 {
			return nil, false
		}
	}
	return columns, true
}

func tabulate[T any](dst []T, s *Segment, columns []codeReader, ids []ID, f func(ID) T) []T {
	type slot struct {
		combination uint64 // 0 if it is empty
		value       T
	}
	// Open addressing takes a fifth of the time of a map. The table is at most half full.
	sizeBits := bits.Len(uint(2*min(len(ids), mostCombinations) - 1))
	known, used := make([]slot, 1<<sizeBits), 0
	rows := rowFinder{Segment: s}
	var space [combinedAtOnce]uint64
	for i, id := range ids {
		if i%len(space) == 0 {
			combine(&space, &rows, columns, ids[i:min(i+len(space), len(ids))])
		}
		combination := space[i%len(space)]
		if combination == 0 {
			dst = append(dst, f(id))
			continue
		}
		if 2*used > len(known) {
			clear(known)
			used = 0
		}
		at := int(combination * 0x9e3779b97f4a7c15 >> (64 - sizeBits))
		for known[at].combination != combination && known[at].combination != 0 {
			at = (at + 1) & (len(known) - 1)
		}
		if known[at].combination == 0 {
			known[at] = slot{combination, f(id)}
			used++
		}
		dst = append(dst, known[at].value)
	}
	return dst
}

const combinedAtOnce = 64

// combine numbers the combination of values that each of a few series has. One that has been forgotten gets 0.
// No branch waits for a code, so the misses of the processor's cache overlap.
func combine(combinations *[combinedAtOnce]uint64, finder *rowFinder, columns []codeReader, ids []ID) {
	for i, id := range ids {
		var combination uint64
		if row, ok := finder.find(id); ok {
			combination = 1
			for j := range columns {
				combination = combination<<(columns[j].codeBits()%64) | uint64(columns[j].at(row))
			}
		}
		combinations[i] = combination
	}
}

package index

import (
	"iter"
	"math/bits"
	"sort"
)

const (
	// WordIDs is how many consecutive ids share a word of a Set.
	WordIDs = 64
	// groupWords is how many words share a running count.
	groupWords = 16
	groupIDs   = groupWords * WordIDs
)

// A Set is a bitmap of ids. It steps over a long gap in logarithmic time, so
// that walking it costs by its members.
type Set struct {
	words  []uint64
	before []uint32 // members before each group of words, and then all of them
}

// SetBytes is the size of a Set of ids below end.
func SetBytes(end ID) int64 { return (int64(end)/groupIDs + 2) * (8*groupWords + 4) }

// NewSet returns the union of some words, each of which has a bit for the ids from
// its base on. Bases are multiples of WordIDs, and ids from end on are left out.
func NewSet(end ID, words iter.Seq2[ID, uint64]) *Set {
	groups := int(end/groupIDs) + 1
	s := &Set{make([]uint64, groups*groupWords), make([]uint32, groups+1)}
	for base, word := range words {
		if base < end {
			s.words[base/WordIDs] |= word & (1<<min(end-base, WordIDs) - 1)
		}
	}
	for g := range groups {
		n := 0
		for _, word := range s.words[g*groupWords:][:groupWords] {
			n += bits.OnesCount64(word)
		}
		s.before[g+1] = s.before[g] + uint32(n)
	}
	return s
}

func (s *Set) Has(id ID) bool {
	return int(id/WordIDs) < len(s.words) && s.words[id/WordIDs]>>(id%WordIDs)&1 != 0
}

// Next returns the least member that is at least id, if there is one.
func (s *Set) Next(id ID) (ID, bool) {
	for w, mask := int(id/WordIDs), ^uint64(0)<<(id%WordIDs); w < len(s.words); mask = ^uint64(0) {
		if word := s.words[w] & mask; word != 0 {
			return ID(w*WordIDs + bits.TrailingZeros64(word)), true
		}
		if w++; w%groupWords == 0 {
			counts := s.before[w/groupWords:]
			w += groupWords * sort.Search(len(counts)-1, func(g int) bool { return counts[g+1] > counts[0] })
		}
	}
	return 0, false
}

// Keep appends those of some ascending ids that are members. dst may be ids[:0].
func (s *Set) Keep(dst, ids []ID) []ID {
	for i := 0; i < len(ids); i++ {
		switch id := ids[i]; {
		case s.Has(id):
			dst = append(dst, id)
		case s.atMost(id, id) == 0: // it is in a gap, which may be long
			next, ok := s.Next(id)
			if !ok {
				return dst
			}
			i += Gallop(ids[i:], next) - 1
		}
	}
	return dst
}

// between yields the members from first to last.
func (s *Set) between(first, last ID) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for id, ok := s.Next(first); ok && id <= last && yield(id); {
			id, ok = s.Next(id + 1) // the greatest id is never given out
		}
	}
}

// atMost bounds the number of members from first to last.
func (s *Set) atMost(first, last ID) int {
	groups := len(s.before) - 1
	return max(0, int(s.before[min(int(last/groupIDs)+1, groups)])-int(s.before[min(int(first/groupIDs), groups)]))
}

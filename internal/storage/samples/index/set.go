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
	groups []uint32             // by group of words: its place in words
	words  [][groupWords]uint64 // the first is that of every group with no member
	before []uint32             // members before each group, and then all of them
}

// SetBytes bounds the size of a Set of ids below end. One of few members takes a sixteenth of that.
func SetBytes(end ID) int64 { return (int64(end)/groupIDs + 2) * (8*groupWords + 8) }

// NewSet returns the union of some words, each of which has a bit for the ids from
// its base on. Bases are multiples of WordIDs, and ids from end on are left out.
// It goes through them twice.
func NewSet(end ID, words iter.Seq2[ID, uint64]) *Set {
	groups := int(end/groupIDs) + 1
	s := &Set{groups: make([]uint32, groups), before: make([]uint32, groups+1)}
	used := uint32(1)
	for base := range words {
		if base < end && s.groups[base/groupIDs] == 0 {
			s.groups[base/groupIDs], used = used, used+1
		}
	}
	s.words = make([][groupWords]uint64, used)
	for base, word := range words {
		if base < end && s.groups[base/groupIDs] != 0 { // or it has been written to since the first time
			*s.word(base) |= word & (1<<min(end-base, WordIDs) - 1)
		}
	}
	s.count()
	return s
}

// count sets before.
func (s *Set) count() {
	for g, at := range s.groups {
		n := 0
		for i := 0; at != 0 && i < groupWords; i++ {
			n += bits.OnesCount64(s.words[at][i])
		}
		s.before[g+1] = s.before[g] + uint32(n)
	}
}

func (s *Set) word(id ID) *uint64 { return &s.words[s.groups[id/groupIDs]][id%groupIDs/WordIDs] }

func (s *Set) Has(id ID) bool {
	return int(id/groupIDs) < len(s.groups) && *s.word(id)>>(id%WordIDs)&1 != 0
}

// Word returns a bit for each id from base on, which is a multiple of WordIDs.
func (s *Set) Word(base ID) uint64 {
	if int(base/groupIDs) >= len(s.groups) {
		return 0
	}
	return *s.word(base)
}

// Next returns the least member that is at least id, if there is one.
func (s *Set) Next(id ID) (ID, bool) {
	for w, mask := int(id/WordIDs), ^uint64(0)<<(id%WordIDs); w < len(s.groups)*groupWords; mask = ^uint64(0) {
		if word := *s.word(ID(w * WordIDs)) & mask; word != 0 {
			return ID(w*WordIDs + bits.TrailingZeros64(word)), true
		}
		if w++; w%groupWords == 0 {
			counts := s.before[w/groupWords:]
			w += groupWords * sort.Search(len(counts)-1, func(g int) bool { return counts[g+1] > counts[0] })
		}
	}
	return 0, false
}

// Bytes returns the size of the set.
func (s *Set) Bytes() int64 { return int64(8*len(s.groups) + 8*groupWords*len(s.words)) }

// Len returns how many members the set has.
func (s *Set) Len() int { return int(s.before[len(s.groups)]) }

// Words yields the set as NewSet takes it.
func (s *Set) Words(yield func(ID, uint64) bool) bool {
	for g, at := range s.groups {
		for i := 0; at != 0 && i < groupWords; i++ {
			if word := s.words[at][i]; word != 0 && !yield(ID(g*groupIDs+i*WordIDs), word) {
				return false
			}
		}
	}
	return true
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

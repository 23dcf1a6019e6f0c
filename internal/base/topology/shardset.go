package topology

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// A ShardSet is a set of shards. The zero value is empty. Copies share memory,
// so Clone one before changing it.
type ShardSet struct{ words []uint64 }

// SetOf returns the set of the given shards.
func SetOf(shards ...int) ShardSet {
	var s ShardSet
	for _, shard := range shards {
		s.Add(shard)
	}
	return s
}

// AllShards returns the shards in [0, n).
func AllShards(n int) ShardSet {
	var s ShardSet
	for shard := range n {
		s.Add(shard)
	}
	return s
}

func (s *ShardSet) grow(words int) {
	if more := words - len(s.words); more > 0 {
		s.words = append(s.words, make([]uint64, more)...)
	}
}

func (s *ShardSet) Add(shard int) {
	s.grow(shard/64 + 1)
	s.words[shard/64] |= 1 << (shard % 64)
}

func (s *ShardSet) Remove(shard int) {
	if s.Has(shard) {
		s.words[shard/64] &^= 1 << (shard % 64)
	}
}

// Union adds every shard of other.
func (s *ShardSet) Union(other ShardSet) {
	s.grow(len(other.words))
	for i, w := range other.words {
		s.words[i] |= w
	}
}

// Without returns a new set, which lacks the shards of other.
func (s ShardSet) Without(other ShardSet) ShardSet {
	s = s.Clone()
	for i := range min(len(s.words), len(other.words)) {
		s.words[i] &^= other.words[i]
	}
	return s
}

// First returns the lowest shard of a set that is not empty.
func (s ShardSet) First() int {
	i := slices.IndexFunc(s.words, func(w uint64) bool { return w != 0 })
	return i*64 + bits.TrailingZeros64(s.words[i])
}

func (s ShardSet) Clone() ShardSet { return ShardSet{slices.Clone(s.words)} }

func (s ShardSet) Has(shard int) bool {
	return shard/64 < len(s.words) && s.words[shard/64]&(1<<(shard%64)) != 0
}

func (s ShardSet) Len() int {
	n := 0
	for _, w := range s.words {
		n += bits.OnesCount64(w)
	}
	return n
}

func (s ShardSet) common(other ShardSet) int {
	n := 0
	for i := range min(len(s.words), len(other.words)) {
		n += bits.OnesCount64(s.words[i] & other.words[i])
	}
	return n
}

func (s ShardSet) Overlaps(other ShardSet) bool { return s.common(other) > 0 }

func (s ShardSet) Equal(other ShardSet) bool {
	n := s.common(other)
	return n == s.Len() && n == other.Len()
}

// All yields the shards in rising order.
func (s ShardSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, w := range s.words {
			for ; w != 0; w &= w - 1 {
				if !yield(i*64 + bits.TrailingZeros64(w)) {
					return
				}
			}
		}
	}
}

// String lists the shards, as in "0, 1, 7".
func (s ShardSet) String() string {
	var names []string
	for shard := range s.All() {
		names = append(names, fmt.Sprint(shard))
	}
	return strings.Join(names, ", ")
}

// Runs lists the shards in short, as in "0-5, 7".
func (s ShardSet) Runs() string {
	var text []byte
	for shard := range s.All() {
		switch {
		case shard == 0 || !s.Has(shard-1):
			if len(text) > 0 {
				text = append(text, ", "...)
			}
		case s.Has(shard + 1):
			continue
		default:
			text = append(text, '-')
		}
		text = strconv.AppendInt(text, int64(shard), 10)
	}
	return string(text)
}

func (s ShardSet) Encode(e *wire.Encoder) {
	e.Count(len(s.words))
	for _, w := range s.words {
		e.Uvarint(w)
	}
}

// DecodeShardSet reads what Encode wrote.
func DecodeShardSet(d *wire.Decoder) ShardSet {
	s := ShardSet{make([]uint64, d.CountUpTo(MaxShards/64))}
	for i := range s.words {
		s.words[i] = d.Uvarint()
	}
	return s
}

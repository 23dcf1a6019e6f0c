package index

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"
)

// Selectors are made of the same few metrics and jobs, in many combinations. To find one such label in a segment
// takes over a dozen misses of the processor's cache, each of which waits for the one before. To remember it takes two.

// A literal is what a segment has of one label.
type literal struct {
	// key stands for the segment and the label. Two get the same less often than memory fails, and no client can know which do.
	key [2]uint64
	column
	pair uint32
	rows uint32 // that have it. If there are none, pair means nothing
}

// A literalTable has the latest literal that hashes to each place.
type literalTable []atomic.Pointer[literal]

const (
	literalBytes  = 40 // with its place
	mostLiterals  = 1 << 16
	literalsShare = 32 // of a cache

	literalTime = 2 * time.Microsecond // to find one in a segment
	placeTime   = 4 * time.Nanosecond  // to allocate its place
)

// literals returns the one table of all segments, or nil if a read should go without it.
func (c *Cache) literals() literalTable {
	if c == nil {
		return nil
	}
	places := min(c.limit/literalsShare/literalBytes+1, mostLiterals)
	need := Need{Key: CacheKey{kind: literalsTable}, Bytes: places * literalBytes, Making: time.Duration(places) * placeTime, Without: literalTime}
	if table := Fetch(c, need, func() (*literalTable, int64) { return new(make(literalTable, places)), need.Bytes }); table != nil {
		return *table
	}
	return nil
}

var literalSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// literal finds a label, whose value is not empty.
func (s *Segment) literal(name, value string) literal {
	table := s.cache.literals()
	if table == nil {
		return s.findLiteral(name, value)
	}
	label := labels.Label{Name: name, Value: value}
	key := [2]uint64{maphash.Comparable(literalSeeds[0], label) + s.Serial(), maphash.Comparable(literalSeeds[1], label)}
	place := &table[key[0]%uint64(len(table))]
	if known := place.Load(); known != nil && known.key == key {
		return *known
	}
	found := s.findLiteral(name, value)
	found.key = key
	place.Store(&found)
	return found
}

func (s *Segment) findLiteral(name, value string) literal {
	l := literal{column: s.column(name)}
	if pair, ok := s.pairOf(l.column, value); ok {
		l.pair, l.rows = pair, uint32(s.postings.size(pair, pair+1))
	}
	return l
}

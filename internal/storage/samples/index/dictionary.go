package index

import (
	"hash/maphash"
	"math/bits"
	"sort"
	"time"
)

// A dictionary is a hash table of one column's values. It only suggests codes, which are then checked against the file.
// So a value costs one look at the file, or none if the column lacks it, where a binary search takes a dozen.
type dictionary struct {
	slots []uint32 // open addressing, at most half full: a code, under the high bits of its value's hash, or 0
}

const (
	probeTime = 500 * time.Nanosecond // for one step of a binary search, whose sectors lie anywhere
	valueTime = 60 * time.Nanosecond  // to put one value into a dictionary

	// A column with fewer or more values is always searched. Making a dictionary cannot be stopped, so it must be brief.
	fewestValues, mostValues = 5, 1 << 16
)

// pairOf finds a value in a column.
func (s *Segment) pairOf(c column, value string) (pair uint32, ok bool) {
	d := s.dictionary(c)
	if d == nil {
		pair = s.seek(c, value)
		return pair, pair < c.hi && s.pairValue(pair) == value
	}
	at, tag := d.home(c, value)
	for ; d.slots[at] != 0; at = d.after(at) {
		if code := d.slots[at] ^ tag; int(code) <= c.values() && s.pairValue(c.pair(code)) == value {
			return c.pair(code), true
		}
	}
	return 0, false
}

// seek returns the first pair of a column whose value is at least value.
func (s *Segment) seek(c column, value string) uint32 {
	return c.lo + uint32(sort.Search(int(c.hi-c.lo), func(i int) bool { return s.pairValue(c.lo+uint32(i)) >= value }))
}

// dictionary returns nil if the column should be searched.
func (s *Segment) dictionary(c column) *dictionary {
	if c.values() < fewestValues || c.values() > mostValues {
		return nil
	}
	slots := 1 << bits.Len(uint(2*c.values()-1))
	need := Need{
		Key:     s.cacheKey(dictionaryTable, c),
		Bytes:   4 * int64(slots),
		Making:  time.Duration(c.values()) * valueTime,
		Without: time.Duration(c.codeBits()) * probeTime,
	}
	return Fetch(s.cache, need, func() (*dictionary, int64) {
		d := &dictionary{make([]uint32, slots)}
		for code := uint32(1); int(code) <= c.values(); code++ {
			at, tag := d.home(c, s.pairValue(c.pair(code)))
			for d.slots[at] != 0 {
				at = d.after(at)
			}
			d.slots[at] = tag | code
		}
		return d, need.Bytes
	})
}

// home returns where the search for a value starts, and the bits that its slot has above its code.
func (d *dictionary) home(c column, value string) (at int, tag uint32) {
	hash := maphash.String(pairSeed, value)
	return int(hash>>32) & (len(d.slots) - 1), uint32(hash) << c.codeBits()
}

func (d *dictionary) after(at int) int { return (at + 1) & (len(d.slots) - 1) }

package ha

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// listingBytes is what a series takes in a census, with the slack of its lists and its copies while a checkpoint is cut.
const listingBytes = 80

// SeriesHash returns the hash by which claims and censuses know the series with a key.
func SeriesHash(key []byte) uint64 { return xxhash.Sum64(key) }

// Has reports whether t is in a span, which may be nil.
func (s *Span) Has(t int64) bool { return s != nil && s.From <= t && t <= s.Through }

// A listing is what a Census has of one series. It is the zero value for a series that is not listed.
type listing struct {
	hash           uint64
	since, until   int64
	listed, stored bool
}

// The methods of a Census, but for put, take nil for an empty one.

func (c *Census) at(i int) listing {
	return listing{c.Hashes[i], c.Since[i], c.Until[i], true, c.Stored[i]}
}

func (c *Census) set(i int, l listing) {
	c.Hashes[i], c.Since[i], c.Until[i], c.Stored[i] = l.hash, l.since, l.until, l.stored
}

func (c *Census) find(hash uint64) listing {
	if i, found := slices.BinarySearch(c.GetHashes(), hash); found {
		return c.at(i)
	}
	return listing{}
}

func (c *Census) all() iter.Seq[listing] {
	return func(yield func(listing) bool) {
		for i := range c.GetHashes() {
			if !yield(c.at(i)) {
				return
			}
		}
	}
}

// put adds some listings, or replaces those of their series.
func (c *Census) put(listings []listing) {
	var fresh []listing
	for _, l := range listings {
		if i, found := slices.BinarySearch(c.Hashes, l.hash); found {
			c.set(i, l)
		} else {
			fresh = append(fresh, l)
		}
	}
	slices.SortFunc(fresh, func(a, b listing) int { return cmp.Compare(a.hash, b.hash) })
	fresh = slices.Compact(fresh)
	old := len(c.Hashes)
	c.resize(old + len(fresh))
	for i, l := range slices.Backward(fresh) {
		for ; old > 0 && c.Hashes[old-1] > l.hash; old-- {
			c.set(old+i, c.at(old-1))
		}
		c.set(old+i, l)
	}
}

func (c *Census) resize(n int) {
	c.Hashes, c.Since, c.Until, c.Stored = resized(c.Hashes, n), resized(c.Since, n), resized(c.Until, n), resized(c.Stored, n)
}

func resized[T any](list []T, n int) []T {
	if n < len(list) {
		return slices.Clone(list[:n])
	}
	return append(list, make([]T, n-len(list))...)
}

// prune forgets the series that ended before the seal, unless they were among the target's last.
func (c *Census) prune(seal int64) {
	if len(c.GetHashes()) == 0 {
		return
	}
	n, before := 0, min(seal, slices.Max(c.Until)-Lookback)
	for l := range c.all() {
		if l.until >= before {
			c.set(n, l)
			n++
		} else {
			delete(c.TakenOver, l.hash)
		}
	}
	c.resize(n)
}

// unbrokenSince returns when the oldest of the series that last beyond t began, or math.MaxInt64 if none does.
func (c *Census) unbrokenSince(t int64) int64 {
	since := int64(math.MaxInt64)
	for l := range c.all() {
		if l.until > t {
			since = min(since, l.since)
		}
	}
	return since
}

// exceeds reports whether a census has a series that another has never had, and that lasts through a span.
func (c *Census) exceeds(other *Census, since, until int64) bool {
	if other.GetIncomplete() {
		return false
	}
	for l := range c.all() {
		if l.since <= since && l.until > until && !other.find(l.hash).listed {
			return true
		}
	}
	return false
}

func (c *Census) bytes() int {
	if c == nil {
		return 0
	}
	return 2*itemBytes + listingBytes*(len(c.Hashes)+len(c.TakenOver))
}

package cache

import (
	"slices"
	"time"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
)

const (
	// largestShare bounds one entry, so that no query empties the cache.
	largestShare = 16
	// evictionSample is how many entries are compared to evict one.
	evictionSample = 12
	// entryOverhead is the bytes of an entry, its table's header and its places in the cache's maps.
	entryOverhead = 800
)

// Largest returns the bytes of the largest value that is kept.
func (c *Cache) Largest() int64 { return c.limit / largestShare }

// update replaces a key's entry, or its lack of one, with what next makes of it, unless that is nil.
// Other steps of the entry may be refreshed meanwhile, and then next runs again.
func (c *Cache) update(s entryKey, next func(*entry) *entry) *entry {
	const tries = 3 // after which only this work goes uncached
	for try := 1; ; try++ {
		c.mu.Lock()
		old := c.entries[s]
		c.mu.Unlock()
		if t := next(old); t == nil || c.swap(s, old, t) || try == tries {
			return t
		}
	}
}

// sizeOf returns the bytes that an entry keeps alive.
func sizeOf(s entryKey, t *entry) int64 {
	rows, annotations := t.table.Rows, t.table.Annotations
	spare := roomOf(rows[len(rows):]) + roomOf(annotations[len(annotations):])
	return t.table.Size() + spare + roomOf(t.extents) + roomOf(t.onTime.Partial) + int64(len(s.text)+len(t.onTime.Late.Name)+len(t.onTime.Late.Value)) + entryOverhead
}

func roomOf[T any](list []T) int64 { return int64(cap(list)) * int64(unsafe.Sizeof(list[0])) }

// swap makes t the key's entry, if it is small enough. It fails if old no longer is.
func (c *Cache) swap(s entryKey, old, t *entry) bool {
	t.size, t.used = sizeOf(s, t), monotonic.Now()
	if t.size > c.Largest() {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entries[s] != old {
		return false
	}
	if c.enter(t.basis.generation); t.basis.generation < c.generation {
		return true
	}
	if old = c.entries[s]; old != nil {
		t.uses, t.unsaved, t.onDisk = old.uses, t.unsaved+old.unsaved, old.onDisk
		c.remove(s)
	}
	for c.size+t.size > c.limit {
		c.remove(c.leastWorth())
	}
	c.entries[s] = t
	c.size += t.size
	if s.aligned {
		c.alignedOf[s.text] = append(c.alignedOf[s.text], s)
	}
	if s.aligned && !t.passing {
		c.changed[s] = true
	}
	return true
}

// enter empties the cache if a generation is new to it. The caller holds mu.
func (c *Cache) enter(generation uint64) {
	if generation > c.generation {
		c.generation = generation
		for s := range c.entries {
			c.remove(s)
		}
	}
}

func (c *Cache) remove(s entryKey) {
	t := c.entries[s]
	c.size -= t.size
	delete(c.entries, s)
	if !s.aligned {
		return
	}
	if delete(c.changed, s); t.onDisk {
		c.changed[s] = true
	}
	rest := slices.DeleteFunc(c.alignedOf[s.text], func(other entryKey) bool { return other == s })
	if c.alignedOf[s.text] = rest; len(rest) == 0 {
		delete(c.alignedOf, s.text)
	}
}

// leastWorth picks among a few entries, in the map's random order. Recency alone
// would let a stream of one-off queries push out a scan of the whole fleet.
func (c *Cache) leastWorth() entryKey {
	var victim entryKey
	var least float64
	now, seen := monotonic.Now(), 0
	for s, t := range c.entries {
		idle := now.Sub(t.used).Seconds() + 1
		worth := (t.cost + time.Millisecond).Seconds() * float64(min(t.uses, 8)+1) / float64(t.size) / idle
		if t.inSurge && t.uses == 0 { // or a surge would push out the panels that people keep open
			worth /= 1000
		}
		if seen == 0 || worth < least {
			victim, least = s, worth
		}
		if seen++; seen == evictionSample {
			break
		}
	}
	return victim
}

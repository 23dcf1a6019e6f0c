package cache

import (
	"slices"
	"time"
)

const (
	// largestShare bounds one track, so that no query empties the cache.
	largestShare = 16
	// evictionSample is how many tracks are compared to evict one.
	evictionSample = 12
	trackOverhead  = 400 // bytes
)

// update replaces a slot's track, or its lack of one, with what next makes of it.
// Other steps of the track may be renewed meanwhile, and then next runs again.
func (c *Cache) update(s slot, next func(*track) *track) *track {
	const tries = 3 // after which only this work goes uncached
	for try := 1; ; try++ {
		c.mu.Lock()
		old := c.tracks[s]
		c.mu.Unlock()
		if t := next(old); c.swap(s, old, t) || try == tries {
			return t
		}
	}
}

// swap makes t the slot's track, if it is small enough. It fails if old no longer is.
func (c *Cache) swap(s slot, old, t *track) bool {
	t.size, t.used = t.table.Size()+int64(len(s.text))+trackOverhead, time.Now()
	if t.size > c.limit/largestShare {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tracks[s] != old {
		return false
	}
	if old != nil {
		t.uses = old.uses
		c.remove(s)
	}
	for c.size+t.size > c.limit {
		c.remove(c.leastWorth())
	}
	c.tracks[s] = t
	c.size += t.size
	if s.aligned {
		c.stepsOf[s.text] = append(c.stepsOf[s.text], s.step)
	}
	return true
}

func (c *Cache) remove(s slot) {
	c.size -= c.tracks[s].size
	delete(c.tracks, s)
	if !s.aligned {
		return
	}
	rest := slices.DeleteFunc(c.stepsOf[s.text], func(step int64) bool { return step == s.step })
	if c.stepsOf[s.text] = rest; len(rest) == 0 {
		delete(c.stepsOf, s.text)
	}
}

// leastWorth picks among a few tracks, in the map's random order. Recency alone
// would let a stream of one-off queries push out a scan of the whole fleet.
func (c *Cache) leastWorth() slot {
	var victim slot
	var least float64
	now, seen := time.Now(), 0
	for s, t := range c.tracks {
		idle := now.Sub(t.used).Seconds() + 1
		worth := t.cost.Seconds() * float64(min(t.uses, 8)+1) / float64(t.size) / idle
		if seen == 0 || worth < least {
			victim, least = s, worth
		}
		if seen++; seen == evictionSample {
			break
		}
	}
	return victim
}

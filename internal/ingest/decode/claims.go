package decode

import (
	"math"
	"sync"
	"time"
)

// Relabelling may give two series the same labels. If their samples were then stored as one series, its rates would be wrong,
// and they seldom come in one request. So a node remembers which series, the origin, has lately been stored under each set of changed labels.
//
// One origin may follow another, as when a pod is replaced. While two are being sent, neither is stored: each node sees them
// in another order, so if the first were kept, two nodes would keep different ones.

// claimLife is how long a series outlives its last sample in PromQL, unless a stale marker ends it.
const claimLife = int64(5 * time.Minute / time.Millisecond)

// claimBytes is the most that a claim takes in a map.
const claimBytes = 96

// claims is safe for concurrent use. When it is full, it forgets the half that has gone unused for longest.
type claims struct {
	mu           sync.Mutex
	newer, older map[uint64]claim // by the hash of the changed labels
	most         int              // in each
}

// A claim has sample times.
type claim struct {
	origin    uint64
	since     int64 // an earlier origin may have samples before this
	until     int64 // a later origin may have samples after this
	contested int64 // another series is being sent until then
}

func (c *claims) resize(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.most = int(max(bytes/claimBytes/2, 1))
}

func (c *claims) get(stored uint64) (claim, bool) {
	held, found := c.newer[stored]
	if !found {
		held, found = c.older[stored]
	}
	return held, found
}

func (c *claims) put(stored uint64, held claim) {
	if _, found := c.newer[stored]; !found && (c.newer == nil || len(c.newer) >= c.most) {
		c.newer, c.older = map[uint64]claim{}, c.newer
	}
	c.newer[stored] = held
}

// lifeFrom returns when a series ends whose last sample is at t.
func lifeFrom(t int64) int64 { return min(t, math.MaxInt64-claimLife) + claimLife }

// admit reports whether a sample of an origin, which may be a stale marker, may be stored under some changed labels.
func (c *claims) admit(stored, origin uint64, t int64, isMarker bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	held, found := c.get(stored)
	switch {
	case !found:
		held = claim{origin: origin, since: math.MinInt64, until: t, contested: math.MinInt64}
	case origin != held.origin && t > held.until:
		held = claim{origin: origin, since: held.until + 1, until: t, contested: math.MinInt64}
	case origin != held.origin && t < held.since: // a resend of the origin before
		return true
	case origin != held.origin:
		if held.contested = max(held.contested, lifeFrom(t)); isMarker {
			held.contested = t
		}
		c.put(stored, held)
		return false
	}
	if isMarker && lifeFrom(t) >= held.until {
		held.until = t
	} else {
		held.until = max(held.until, lifeFrom(t))
	}
	c.put(stored, held)
	return t > held.contested || isMarker
}

// contest notes a sample of a series that relabelling leaves as it is. That is always stored, and no other may share its labels.
func (c *claims) contest(stored uint64, t int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if held, found := c.get(stored); found {
		held.origin, held.until, held.contested = stored, max(held.until, lifeFrom(t)), math.MinInt64
		c.put(stored, held)
	}
}

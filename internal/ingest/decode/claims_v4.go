package decode

import (
	"math"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// From cluster version 5, a series' shard refuses the samples that relabelling would merge into it: see store/shard/holds.go.
// This file stands in until then. A node remembers which series, the origin, has lately been stored under each set of changed labels.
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
	held.extend(t, isMarker)
	c.put(stored, held)
	return t > held.contested || isMarker
}

// contest notes a sample of a series that relabelling leaves as it is. That is always stored, and no other may share its labels until it ends.
func (c *claims) contest(stored uint64, t int64, isMarker bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if held, found := c.get(stored); found {
		held.origin, held.contested = stored, math.MinInt64
		held.extend(t, isMarker)
		c.put(stored, held)
	}
}

func (c *claim) extend(t int64, isMarker bool) {
	if isMarker && lifeFrom(t) >= c.until {
		c.until = t
	} else {
		c.until = max(c.until, lifeFrom(t))
	}
}

// wasKeptOut reports whether some changed labels were those of a live unchanged series when the cluster reached version 5.
// Its shard cannot tell whose the earlier samples are, and those may reach write.MaxAhead further.
func (c *claims) wasKeptOut(stored uint64, t int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	held, found := c.get(stored)
	return found && held.origin == stored && t-write.MaxAhead.Milliseconds() <= held.until
}

// A claimant is one request's use of the claims.
type claimant struct {
	plain map[uint64]bool // the hashes of its unchanged series, up to mostPlain

	// These are of the current series.
	origin, stored uint64 // the hashes of its keys as it was sent, and as it is stored
	shardsJudge    bool
}

// mostPlain is many times what a sender puts in a request. Nothing reserves its memory.
const mostPlain = 1 << 15

func (c *claimant) start(sent, stored *Series) {
	c.origin, c.stored, c.shardsJudge = xxhash.Sum64(sent.Key), xxhash.Sum64(stored.Key), sent.Version >= version.V5
	if c.plain == nil {
		c.plain = map[uint64]bool{}
	}
	if sent == stored && !c.shardsJudge && len(c.plain) < mostPlain {
		c.plain[c.origin] = true
	}
}

// admit reports whether a sample of the current series may go on to its shard.
func (c *claimant) admit(all *claims, t int64, f float64, histogram []byte) bool {
	if c.shardsJudge {
		return c.origin == c.stored || !all.wasKeptOut(c.stored, t)
	}
	if histogram != nil {
		if h, _, err := write.ParseHistogram(histogram); err == nil {
			f = h.Sum
		}
	}
	if c.origin == c.stored {
		all.contest(c.stored, t, value.IsStaleNaN(f))
		return true
	}
	return !c.plain[c.stored] && all.admit(c.stored, c.origin, t, value.IsStaleNaN(f))
}

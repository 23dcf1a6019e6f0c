package tenancy

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/ingest"
)

// The senders of an HA group send the same samples, so the group spends of its tenant's rate only what its busiest sender
// does. Each node follows how far every sender is behind that one, from its own requests and from what the others tell it.
const (
	// Any further sender of a group spends for itself, so made-up names multiply a rate by no more than this.
	freeSenders = 4
	// A sender may catch up for nothing on this much of its tenant's rate. One that is silent for as long is forgotten.
	longestLag = 5 * time.Minute
	// mostGroups bounds a node's memory for this to about 25 MB. Each sender of a further group spends for itself.
	mostGroups = 100_000
)

// groupMeters has the HA groups of the tenants that have a rate. The zero value has none.
type groupMeters struct {
	mu       sync.Mutex
	byID     map[groupID]*groupMeter
	ofTenant map[string]int
	swept    time.Time
}

type groupID struct {
	tenant string
	group  uint64
}

type groupMeter [freeSenders]senderMeter

type senderMeter struct {
	id     uint64
	behind int64     // samples
	heard  time.Time // zero for a free place
}

func (s senderMeter) isLive(now time.Time) bool { return now.Sub(s.heard) < longestLag }

// spared returns how many of a sender's samples another has spent already. A negative number of samples takes some back.
func (all *groupMeters) spared(tenant string, rate int64, c ingest.Copies) int64 {
	all.mu.Lock()
	defer all.mu.Unlock()
	now := time.Now()
	all.sweep(now)
	id := groupID{tenant, c.Group}
	g := all.byID[id]
	if g == nil {
		if all.ofTenant[tenant] >= mostGroups-len(all.byID) { // A tenant must leave as much room as it has.
			return 0
		}
		g = new(groupMeter)
		all.byID[id] = g
		all.ofTenant[tenant]++
	}
	return g.spared(c, rate*int64(longestLag/time.Second), now)
}

func (g *groupMeter) spared(c ingest.Copies, mostBehind int64, now time.Time) int64 {
	own := slices.IndexFunc(g[:], func(s senderMeter) bool { return s.id == c.Sender && s.isLive(now) })
	if own < 0 {
		if own = slices.IndexFunc(g[:], func(s senderMeter) bool { return !s.isLive(now) }); own < 0 {
			return 0
		}
		g[own] = senderMeter{id: c.Sender}
	}
	g[own].behind -= c.Samples
	g[own].heard = now
	least := g[own].behind
	for _, s := range g {
		if s.isLive(now) {
			least = min(least, s.behind)
		}
	}
	for i := range g {
		g[i].behind = min(g[i].behind-least, mostBehind)
	}
	return c.Samples + least
}

// sweep forgets the groups that have no live sender. The caller holds the lock.
func (all *groupMeters) sweep(now time.Time) {
	if now.Sub(all.swept) < longestLag {
		return
	}
	if all.byID == nil {
		all.byID = map[groupID]*groupMeter{}
	}
	maps.DeleteFunc(all.byID, func(_ groupID, g *groupMeter) bool {
		return !slices.ContainsFunc(g[:], func(s senderMeter) bool { return s.isLive(now) })
	})
	all.swept, all.ofTenant = now, map[string]int{}
	for id := range all.byID {
		all.ofTenant[id.tenant]++
	}
}

package feed

import (
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
)

// ClockSlack is how far a shard's clock may be past a copy of it, and still be the same clock.
const ClockSlack = 2 * maxSkew

// Writes is what a query node knows of how senders fare. The shards' seals go by it.
type Writes struct {
	// Writable is a stamp at which every shard was taking writes.
	Writable int64
	// TurnedAway is when some query node last gave a sender a 503 for a cause of the cluster's, by the shards' clock, or 0.
	TurnedAway int64
	// Backlog is when some query node last saw a backlog that the seal must wait for, likewise.
	Backlog int64
	// TrustedClocks has, by shard, a running copy of its clock if that is trusted, or else 0.
	//
	// After a restart of the whole cluster, the shards' clocks are set from wall clocks that may all be wrong. They are
	// trusted once a sender's samples agree with them. Stores and query nodes pass that on to each other, and keep it
	// only in memory. So it is forgotten just when the running clocks are.
	TrustedClocks map[int]int64
}

// A clockCopy is a reading of a shard's clock, which this node keeps running.
type clockCopy struct {
	showed  int64
	at      time.Time // zero if there has been no reading
	trusted bool
}

func (c *clockCopy) read(now time.Time) int64 { return c.showed + now.Sub(c.at).Milliseconds() }

// hear takes in a serving replica's report. A clock that has been set forward is no longer the one that was trusted.
func (c *clockCopy) hear(r *Replica, now time.Time) {
	shows := r.SafeTime + r.Lag
	same := shows <= c.read(now)+ClockSlack.Milliseconds()
	*c = clockCopy{shows, now, r.ClockTrusted || c.trusted && same}
}

// Delivered notes the newest sample time in a sender's write, which the shards have taken. It must agree with the time that
// a shard's seal would go by: the earlier of the shard's clock and its stores' wall clocks. This node's own clock proves nothing.
func (w *Watcher) Delivered(newest int64) {
	if w.trustsClocks.Load() {
		return
	}
	if _, later := w.Clocks(); newest > later.Add(Timely).UnixMilli() {
		return
	}
	v, now := w.View(), monotonic.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	timely := min(Timely, w.settings.LateWindow).Milliseconds()
	for shard, holders := range v.Shards {
		if clock := &w.shards[shard].clock; !clock.at.IsZero() && newest >= clock.read(now)-aheadOfWalls(holders, now)-timely {
			clock.trusted = true
		}
	}
}

// aheadOfWalls returns how far a shard's clock is known to be past the wall clocks of most of its holders.
func aheadOfWalls(holders []Holder, now time.Time) int64 {
	ahead := make([]int64, max(len(holders), 1))
	for i := range holders {
		if holders[i].serves(now) {
			ahead[i] = holders[i].Ahead
		}
	}
	slices.Sort(ahead)
	return ahead[(len(ahead)-1)/2]
}

// shardsClock reads the running copy of the shards' median clock, or returns 0 if there is none. The caller holds mu.
func (w *Watcher) shardsClock() int64 {
	if w.clock.IsZero() {
		return 0
	}
	return w.clock.Add(monotonic.Since(w.clockAt)).UnixMilli()
}

// HAPending returns the shards whose leaders were last heard to have sweeps or parcels of HA groups.
func (w *Watcher) HAPending() (shards []int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.stores {
		for _, r := range s.replicas {
			if r.Leader && r.HAPending && s.problem == nil {
				shards = append(shards, r.Shard)
			}
		}
	}
	return shards
}

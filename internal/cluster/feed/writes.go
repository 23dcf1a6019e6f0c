package feed

import (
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

// TurnedAway notes that a sender has been asked to send its samples again, for a cause of the cluster's. The seal then waits for it.
func (w *Watcher) TurnedAway() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.turnedAway = max(w.turnedAway, w.shardsClock())
}

// Delivered notes the newest sample time in a sender's write, which the shards have taken.
func (w *Watcher) Delivered(newest int64) {
	if w.trustsClocks.Load() {
		return
	}
	earlier, later := w.Clocks()
	w.mu.Lock()
	defer w.mu.Unlock()
	if sent := time.UnixMilli(newest); sent.Before(earlier.Add(-min(Timely, w.settings.LateWindow))) || sent.After(later.Add(Timely)) {
		return
	}
	for shard := range w.shards {
		clock := &w.shards[shard].clock
		clock.trusted = !clock.at.IsZero()
	}
}

// shardsClock reads the running copy of the shards' median clock, or returns 0 if there is none. The caller holds mu.
func (w *Watcher) shardsClock() int64 {
	if w.clock.IsZero() {
		return 0
	}
	return w.clock.Add(monotonic.Since(w.clockAt)).UnixMilli()
}

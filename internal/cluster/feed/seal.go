package feed

import (
	"math"
	"time"
)

// Once any query node has reported a seal to a client, no query node may answer without the writes behind
// that seal. Query nodes need not agree on anything for that. A replica answers only for a window that it has
// sealed itself, or while it is at most MostBehind behind (Demand). So whichever replica answers has every
// write that is older than SettleTime, and the seal that is reported stops short of all younger writes.

// SettleTime is MostBehind, plus the lease of the report by which a cached answer is given, plus
// the most that two replicas' copies of their shard's clock may differ.
const SettleTime = MostBehind + Lease + maxSkew

// oldSealLag is how far a replica may lag before its seal, with SettleTime and the age of a report, is over the promised 40 s late.
const oldSealLag = 3 * time.Second

// Final returns the sample time through which remote write can no longer change what the replica answers.
func (p Progress) Final() int64 { return p.Seal - p.Hindsight }

// commonSeal returns the seal that all fit holders have reached, and the two best live ones unless a
// follower is fit. holders are sorted best first. The leader's own seal is always ahead of its
// followers'. If clients were told that one, then a follower that was left alone would soon refuse a window that
// they know to be sealed. A fit follower's seal is on the leader too, even if this node cannot reach that.
// If the only follower in reach has stopped, the leader commits with the other, which is then taken to lag by oldSealLag.
// final is the same for Progress.Final.
func commonSeal(holders []Holder, now time.Time) (seal, final int64) {
	seal, final = math.MaxInt64, math.MaxInt64
	counted, followed := 0, false
	for _, h := range holders {
		if h.Fit || !followed && counted < 2 && h.Serving && now.Before(h.leased) {
			seal, final = min(seal, h.Seal), min(final, h.Final())
			counted, followed = counted+1, followed || h.Fit && !h.leads
		}
	}
	if counted == 0 {
		return math.MinInt64, math.MinInt64
	}
	if best := &holders[0]; !followed && best.Fit && best.leads {
		lag := oldSealLag.Milliseconds()
		seal, final = max(seal, min(best.Seal-lag, best.Seal)), max(final, min(best.Final()-lag, best.Final())) // They may be the least int64.
	}
	return seal, final
}

// sealIsOld reports whether a shard's commonSeal goes by a replica that is too far behind to keep it in step with the clock.
func sealIsOld(holders []Holder, now time.Time) (old bool) {
	for i := range holders {
		switch h := &holders[i]; {
		case !h.serves(now):
		case h.Lag > oldSealLag.Milliseconds():
			old = true
		case h.Fit && !h.leads:
			return false
		}
	}
	return old
}

// awaitsSeal reports whether a report is on its way that may bring a much newer seal. A node that wakes with its
// zone hears that zone's stores first, and those can vouch for sealed history, although their seal is as old as the pause.
func (w *Watcher) awaitsSeal(v *View, now time.Time) (awaits bool) {
	for _, shard := range v.oldSeals {
		awaits = w.awaited(v.Shards[shard], time.Time{}, now) || awaits
	}
	return awaits
}

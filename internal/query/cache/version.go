package cache

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// While a sender writes, the steps that it touches are never up to date, so they are served stale for a while.
const (
	// A timely sample must show within 5 s, the feed's delay included. Steps that lack one are served for
	// stalenessFactor times what it takes to read them again, and at most for maxStaleness.
	stalenessFactor = 200
	maxStaleness    = 3500 * time.Millisecond
	// A sample that is over a minute old when it is written has 25 s, and any sample has 30 s when the stores
	// have no room to spare. lateAge leaves a little for clocks that disagree.
	lateAge, lateStaleness = 65 * time.Second, 20 * time.Second
	// A step that no write has touched for quietAfter is no longer served stale. A popular one is computed again
	// after nearlyQuiet, which is still longer than the pauses of a sender that writes every second.
	nearlyQuiet, quietAfter = 1200 * time.Millisecond, 1500 * time.Millisecond
	// refreshAhead is how long before the end of lateStaleness a popular step is computed again. For
	// timely samples that is the last third of its staleness.
	refreshAhead = 4 * time.Second
	// Panels with steps of longStep or more all roll over together, so a popular one's next step is computed stepAhead early.
	longStep, stepAhead = 5 * time.Minute, time.Second
)

// A Version says which writes have gone into a value. Every read of the stores returns
// one, and a value that is computed from several reads is as old as the oldest.
//
// The zero Version is older than every write, so a value that has it is never reused
// after a write to its window.
type Version struct {
	// asOf is a commit timestamp. Every write with an earlier one went into the value.
	asOf int64
	// watermark names more writes that went into it, since asOf waits for the slowest shard. It means something only on this node.
	watermark feed.Watermark
	// pin is the watermark of a pin that gives exactly this value, or 0 if none is known to.
	pin feed.Watermark
	// unheard, unless it is 0, says that the value came from another query node, and may have
	// writes up to this commit timestamp that this node had not heard of.
	unheard int64
	// since is when the value was last known to be right, by this node's clock.
	since time.Time
	// began is when its first read did, or zero if that was not on this node.
	began time.Time
	// staleness is how long after that it is served in spite of timely writes.
	staleness time.Duration
	// cost is the stores' price for its dearest read, or 0 if it came from another query node, which has it too.
	cost time.Duration
	// series is the most that one of its reads selected, or 0 if that is not known.
	series int64
	// shards is the most that one of its reads asked, or 0 if that is not known.
	shards int64
	// settled says how far back a sample of an HA group can change the value. It is not sent to other nodes, nor kept on disk.
	settled pairs.Settled
}

// VersionOfRead returns the version of a read that began at started and has just
// ended, from replicas with this safe time.
func VersionOfRead(safeTime int64, started time.Time, price time.Duration, series int64) Version {
	return Version{asOf: safeTime, since: started, began: started, staleness: min(stalenessFactor*monotonic.Since(started), maxStaleness), cost: price, series: series}
}

// From returns the version of a read that has asked so many shards.
func (v Version) From(shards int) Version {
	v.shards = int64(shards)
	return v
}

// asks returns how many shards a read of the value is likely to ask.
func (v Version) asks(r Reader) int64 { return cmp.Or(v.shards, int64(len(r.View.Shards))) }

// At returns the version of a value that was read at one of this node's pins.
func (v Version) At(pin *feed.Pin) Version {
	v.asOf, v.since = pin.AsOf, pin.At
	v.watermark, v.pin, v.unheard = pin.Watermark, pin.Watermark, 0
	return v
}

// Settled returns the version of a value of which the stores have said that.
func (v Version) Settled(s pairs.Settled) Version {
	v.settled = s
	return v
}

// heardIn reports whether a view has the changes of all writes in the value, provided that it is as new as the value.
func (v Version) heardIn(view *feed.View) bool { return v.unheard == 0 || v.unheard < view.Heard }

// With returns the version of a value that is known to have the writes of a watermark.
func (v Version) With(watermark feed.Watermark) Version {
	v.watermark = max(v.watermark, watermark)
	return v
}

// without returns how fresh a value is that may lack the writes of a change.
func (v Version) without(c feed.Change, r Reader) freshness {
	age, timely, allowed := r.Arrived.Sub(v.since), v.staleness, lateStaleness
	if r.Refreshing {
		timely, allowed = timely-timely/3, allowed-refreshAhead
	}
	// All that the value lacks was written at asOf or later. It is late only if the wall clocks say so too.
	leastAge := lateAge.Milliseconds() + r.View.Ahead
	late := v.asOf > math.MinInt64+leastAge && cmp.Or(c.Last, c.MaxT) < v.asOf-leastAge
	// The value's age leaves out how far reports and followers trailed when it was read. Its stamp does not.
	due := min(r.View.Due, r.Pin.AsOf)
	switch {
	case r.hasPin(v.pin):
		return stale
	case c.Backfill || c.MinT+r.View.Hindsight <= r.View.Seal: // these show at once
		return expired
	case r.Role != plan.Alone || v.watermark < r.Watermark:
		return expired
	case age < timely && v.asOf >= max(due, r.Demand.SafeTime, r.View.Present-feed.MostBehind.Milliseconds()):
		return stale
	case (late || r.Pressed) && age < allowed && v.asOf > r.View.Present-allowed.Milliseconds():
		return stale
	}
	return expired
}

// inFlux reports whether a sender may still be writing into a step, given the newest change to it. A value that has
// only just been read counts as such too, or a replica that lags would have it read again for every query.
func (v Version) inFlux(newest feed.Change, r Reader) bool {
	quiet := quietAfter
	if r.Refreshing {
		quiet = nearlyQuiet
	}
	return newest.Stamp > r.View.Present-quiet.Milliseconds() || r.Arrived.Sub(v.began) < quiet
}

// Encode is for another query node, on which commit timestamps mean the same. newest is this node's view.
func (v Version) Encode(e *wire.Encoder, newest *feed.View) {
	e.Varint(v.asOf)
	e.Varint(max(v.unheard, newest.Latest))
	e.Varint(int64(monotonic.Since(v.since)))
	e.Varint(int64(v.staleness))
	e.Varint(v.series)
	e.Varint(v.shards)
}

// DecodeVersion reads what Encode wrote at some time after asked.
func DecodeVersion(d *wire.Decoder, asked time.Time) Version {
	return Version{asOf: d.Varint(), unheard: d.Varint(), since: asked.Add(-time.Duration(d.Varint())), staleness: time.Duration(d.Varint()), series: d.Varint(), shards: d.Varint()}
}

// anyPin is the pin of a value that has read nothing.
const anyPin = math.MaxUint64

// constant returns the version of a value that has read nothing.
func constant(now time.Time) Version {
	return Version{asOf: math.MaxInt64, watermark: math.MaxUint64, pin: anyPin, since: now, began: now, settled: pairs.Final}
}

func (v Version) and(other Version) Version {
	if other.since.Before(v.since) {
		v.since = other.since
	}
	if other.began.Before(v.began) {
		v.began = other.began
	}
	v.asOf, v.staleness = min(v.asOf, other.asOf), max(v.staleness, other.staleness)
	v.watermark, v.unheard = min(v.watermark, other.watermark), max(v.unheard, other.unheard)
	if v.pin == anyPin {
		v.pin = other.pin
	} else if other.pin != anyPin && other.pin != v.pin {
		v.pin = 0
	}
	v.cost, v.series, v.shards = max(v.cost, other.cost), max(v.series, other.series), max(v.shards, other.shards)
	v.settled = v.settled.And(other.settled)
	return v
}

// Dependencies gathers the versions of all that one computation reads. It is safe
// for concurrent use.
type Dependencies struct {
	mu     sync.Mutex
	oldest Version
}

// NewDependencies begins a computation.
func NewDependencies() *Dependencies { return &Dependencies{oldest: constant(monotonic.Now())} }

// Add records that the computation has read a value of this version.
func (d *Dependencies) Add(v Version) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.oldest = d.oldest.and(v)
}

// Version returns the version of the computation's result.
func (d *Dependencies) Version() Version {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.oldest
}

package feed

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed/feedpb"
	"github.com/fanoutdb/fanout/internal/cluster/summary"
)

// A Pin names one state of each shard, by an index of its log. All of a query's fragments read those
// states, whichever replica runs them and however much later. It is never modified.
type Pin struct {
	Layout *topology.Layout // the shards, and the hashes that each had in its state
	Shards []ShardPin       // by shard
	AsOf   int64            // the states have every write with an earlier stamp
	At     time.Time        // when it was taken, by this node's clock
	// Watermark orders it among this node's other pins. It is 0 if the pin may be neither before nor after some of them.
	Watermark Watermark
	// Heard says that the view which it came from, and every later one, has the changes of all its writes.
	Heard bool
	// Summaries say which series the states can have. If it is nil, any shard may have any.
	Summaries *summary.Directory
}

// A ShardPin names the state of a shard after the entry at Index. No entry after Least and up to Index has added a
// sample, so a replica that has applied Least can serve it. The zero value leaves the state to the replica.
type ShardPin struct{ Least, Index uint64 }

// A Watermark names all the writes of a pin. Of two from one Watcher, the greater has all
// of the other's, and equal ones have the same. 0 is none.
type Watermark uint64

// Encode is for a query node that reads on this one's behalf.
func (p *Pin) Encode(e *wire.Encoder) {
	m := &feedpb.Pin{AsOf: p.AsOf, Summaries: p.Summaries.Versions()}
	for _, s := range p.Shards {
		m.Least, m.Index = append(m.Least, s.Least), append(m.Index, s.Index)
	}
	e.Message(m)
}

// DecodePin reads what Encode wrote for the same layout.
func (w *Watcher) DecodePin(d *wire.Decoder, layout *topology.Layout) *Pin {
	shards := layout.Span()
	var m feedpb.Pin
	d.Message(&m)
	if len(m.Least) != shards || len(m.Index) != shards {
		d.Fail(wire.ErrMalformed)
		return nil
	}
	p := &Pin{Layout: layout, Shards: make([]ShardPin, shards), AsOf: m.AsOf, At: monotonic.Now(), Summaries: w.Summaries(layout, m.Summaries)}
	for shard := range p.Shards {
		p.Shards[shard] = ShardPin{m.Least[shard], m.Index[shard]}
	}
	return p
}

// A position is an entry of a shard's log.
type position struct {
	index uint64
	stamp int64
}

func (h *Holder) position() position { return position{h.Applied, h.SafeTime} }

func (h *Holder) serves(now time.Time) bool { return h.Serving && now.Before(h.leased) }

func (h *Holder) meets(d Demand, now time.Time) bool {
	return d.MetBy(h.Progress) && now.Before(h.leased)
}

// pinView gives a view that is being built its pin. For each shard that is the furthest index which two fit
// replicas have reported, so that a read can spare either. It needs no poll.
//
// Pins do not move back, unless no replica in reach has got as far as the last one.
func (w *Watcher) pinView(v *View, now time.Time) {
	p := &Pin{Layout: v.Layout, Shards: make([]ShardPin, len(v.Shards)), AsOf: math.MaxInt64, At: now, Heard: true}
	v.pin, v.pinnedBy = p, make([]*Holder, len(v.Shards))
	watermark, ordered := Watermark(w.generation<<48+1), true // indexes go back with a new generation
	for shard, holders := range v.All() {
		record := &w.shards[shard]
		var by *Holder
		for i := range holders {
			h := &holders[i]
			if h.serves(now) && (by == nil || h.Applied > by.Applied) {
				by = h
			}
		}
		if by == nil {
			ordered = false // and no read will begin
			continue
		}
		furthest := by
		for i := range holders {
			h := &holders[i]
			if h != furthest && h.Fit && (by == furthest || h.Applied > by.Applied) {
				by = h
			}
		}
		at := by.position()
		switch {
		case at.index >= record.pinned.index:
			record.pinned = at
		case furthest.Applied >= record.pinned.index:
			at = record.pinned
		default:
			ordered = false
		}
		p.Shards[shard], v.pinnedBy[shard] = ShardPin{min(record.best.Written, at.index), at.index}, by
		p.AsOf, ordered = min(p.AsOf, at.stamp), ordered && at.index != 0
		watermark += Watermark(p.Shards[shard].Least)
	}
	if ordered {
		p.Watermark = watermark
	}
	v.weakest = weakestOf(v.pinnedBy, v.Layout)
	v.summarize(p, w.directory)
	w.directory = p.Summaries
}

// weakestOf returns a holder that meets a demand only if each shard's one does. As a rule it meets
// every demand, and a read then need not look at the shards.
func weakestOf(byShard []*Holder, layout *topology.Layout) Holder {
	weakest := Holder{Progress: Progress{Serving: true, SafeTime: math.MaxInt64, Seal: math.MaxInt64}}
	for shard := range layout.All() {
		h := byShard[shard]
		if h == nil {
			return Holder{}
		}
		weakest.SafeTime, weakest.Seal = min(weakest.SafeTime, h.SafeTime), min(weakest.Seal, h.Final())
		weakest.Lag, weakest.Ahead = max(weakest.Lag, h.Lag), max(weakest.Ahead, h.Ahead)
		if weakest.leased.IsZero() || h.leased.Before(weakest.leased) {
			weakest.leased = h.leased
		}
	}
	return weakest
}

// Pin returns the pin for a read. Each of its states meets the read's demand, which the view must cover.
func (v *View) Pin(d Demand) *Pin {
	now := monotonic.Now()
	if v.weakest.meets(d, now) || !slices.ContainsFunc(v.pinnedBy, func(h *Holder) bool { return h == nil || !h.meets(d, now) }) {
		return v.pin
	}
	return v.LowestPin(d)
}

// LastPin returns the view's own pin, whatever a read may demand. It is for guessing which shards a read will ask.
func (v *View) LastPin() *Pin { return v.pin }

// LowestPin is Pin for a read that may have to use any replica which meets its demand, however far that one lags.
func (v *View) LowestPin(d Demand) *Pin {
	now := monotonic.Now()
	p := &Pin{Layout: v.Layout, Shards: make([]ShardPin, len(v.Shards)), AsOf: math.MaxInt64, At: v.built, Heard: true}
	for shard, holders := range v.All() {
		var lowest, furthest position
		for i := range holders {
			h := &holders[i]
			if h.meets(d, now) && (lowest.index == 0 || h.Applied < lowest.index) {
				lowest = h.position()
			}
			if h.Serving && h.Applied > furthest.index {
				furthest = h.position()
			}
		}
		if lowest.index == 0 { // The last lease has run out since the view was found to cover d.
			lowest = furthest
		}
		p.Shards[shard], p.AsOf = ShardPin{lowest.index, lowest.index}, min(p.AsOf, lowest.stamp)
	}
	var last *summary.Directory
	if v.pin != nil {
		last = v.pin.Summaries
	}
	v.summarize(p, last)
	return p
}

// QuietSince returns a stamp from which on the view has heard of no write into [mint, maxt]. It is never 0.
func (v *View) QuietSince(mint, maxt int64) int64 { return max(v.Changes.newest(mint, maxt), 0) + 1 }

// heldPins are those of the reads in progress. Each poll names the age of the oldest, and the
// store goes on serving pins that old.
type heldPins struct {
	mu     sync.Mutex
	holds  []hold
	oldest time.Time // zero if there was none at the last review
}

type hold struct {
	at    time.Time
	ended func() bool
}

// Hold has the stores keep a pin until ended reports true.
func (w *Watcher) Hold(p *Pin, ended func() bool) {
	w.held.mu.Lock()
	defer w.held.mu.Unlock()
	w.held.holds = append(w.held.holds, hold{p.At, ended})
}

// review lets go of the pins whose reads have ended.
func (h *heldPins) review() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.holds = slices.DeleteFunc(h.holds, func(held hold) bool { return held.ended() })
	h.oldest = time.Time{}
	if len(h.holds) > 0 {
		h.oldest = slices.MinFunc(h.holds, func(a, b hold) int { return a.at.Compare(b.at) }).at
	}
}

func (h *heldPins) age() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.oldest.IsZero() {
		return 0
	}
	return monotonic.Since(h.oldest)
}

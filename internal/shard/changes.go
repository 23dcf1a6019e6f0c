package shard

import (
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/fanoutdb/fanout/internal/wire"
)

const (
	// Remote write touches the same few seconds on every entry, and whatever
	// shares a span with them cannot be cached, so its spans are narrow.
	writeSpanMillis    = 15_000
	backfillSpanMillis = 3_600_000
	// maxSpans is hours of ordinary writing.
	maxSpans = 2048
)

// A Change says that samples in [MinT, MaxT] were added, or have expired, by
// entries of which the newest was stamped Stamp.
type Change struct {
	MinT, MaxT int64
	Stamp      int64
	Backfill   bool
}

// cell names the stretch of sample time that a span may grow to fill.
func (c Change) cell() int64 {
	if c.Backfill {
		return c.MinT/backfillSpanMillis<<1 | 1
	}
	return c.MinT / writeSpanMillis << 1
}

// A changeLog remembers which stretches of sample time changed lately, so that a
// cache can drop only what a write touched. It may say too much, never too little.
type changeLog struct {
	pending []Change // of the entry being applied; the applying goroutine's own

	mu        sync.RWMutex
	spans     []Change // by Stamp; one for each cell
	forgotten int64    // the newest stamp among the spans dropped
}

// note records a sample added by the entry being applied.
func (l *changeLog) note(t int64, backfill bool) {
	added := Change{MinT: t, MaxT: t, Backfill: backfill}
	cell := added.cell()
	for i := len(l.pending) - 1; i >= 0; i-- {
		if span := &l.pending[i]; span.cell() == cell {
			span.MinT, span.MaxT = min(span.MinT, t), max(span.MaxT, t)
			return
		}
	}
	l.pending = append(l.pending, added)
}

// noteExpired records that the entry being applied has hidden the samples in [mint, maxt].
func (l *changeLog) noteExpired(mint, maxt int64) {
	l.pending = append(l.pending, Change{MinT: mint, MaxT: maxt})
}

// commit publishes what was noted, as the work of the entry stamped stamp.
func (l *changeLog) commit(stamp int64) {
	if len(l.pending) == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, span := range l.pending {
		span.Stamp = stamp
		for i, old := range slices.Backward(l.spans) {
			if old.cell() == span.cell() {
				span.MinT, span.MaxT = min(span.MinT, old.MinT), max(span.MaxT, old.MaxT)
				l.spans = slices.Delete(l.spans, i, i+1)
				break
			}
		}
		l.spans = append(l.spans, span)
	}
	l.pending = l.pending[:0]
	if excess := len(l.spans) - maxSpans; excess > 0 {
		l.forgotten = l.spans[excess-1].Stamp
		l.spans = slices.Delete(l.spans, 0, excess)
	}
}

// since returns the spans changed by entries stamped stamp or later.
func (l *changeLog) since(stamp int64) []Change {
	l.mu.RLock()
	defer l.mu.RUnlock()
	first := sort.Search(len(l.spans), func(i int) bool { return l.spans[i].Stamp >= stamp })
	spans := slices.Clone(l.spans[first:])
	if l.forgotten != 0 && stamp <= l.forgotten {
		spans = append(spans, Change{MinT: math.MinInt64, MaxT: math.MaxInt64, Stamp: l.forgotten, Backfill: true})
	}
	return spans
}

func (l *changeLog) reset(spans []Change, forgotten int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pending, l.spans, l.forgotten = nil, spans, forgotten
}

// encode is for the applying goroutine, which needs no lock to read.
func (l *changeLog) encode(e *wire.Encoder) {
	e.Count(len(l.spans))
	for _, span := range l.spans {
		e.Varint(span.MinT)
		e.Varint(span.MaxT - span.MinT)
		e.Varint(span.Stamp - span.MinT)
		e.Bool(span.Backfill)
	}
	e.Varint(l.forgotten)
}

func (l *changeLog) decode(d *wire.Decoder) {
	spans := make([]Change, d.Count())
	for i := range spans {
		minT := d.Varint()
		spans[i] = Change{MinT: minT, MaxT: minT + d.Varint(), Stamp: minT + d.Varint(), Backfill: d.Bool()}
	}
	l.reset(spans, d.Varint())
}

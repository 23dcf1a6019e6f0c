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

// Written says that samples in [MinT, MaxT] were added, or have expired, by
// entries of which the newest was stamped Stamp.
type Written struct {
	MinT, MaxT int64
	Stamp      int64
	Backfill   bool
}

// cell names the stretch of sample time that a span may grow to fill.
func (w Written) cell() int64 {
	if w.Backfill {
		return w.MinT/backfillSpanMillis<<1 | 1
	}
	return w.MinT / writeSpanMillis << 1
}

// writeLog remembers which stretches of sample time changed lately, so that a
// cache can drop only what a write touched. It may say too much, never too little.
type writeLog struct {
	pending []Written // of the entry being applied; the applying goroutine's own

	mu        sync.RWMutex
	spans     []Written // by Stamp; one for each cell
	forgotten int64     // the newest stamp among the spans dropped
}

// note records a sample added by the entry being applied.
func (l *writeLog) note(t int64, backfill bool) {
	added := Written{MinT: t, MaxT: t, Backfill: backfill}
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
func (l *writeLog) noteExpired(mint, maxt int64) {
	l.pending = append(l.pending, Written{MinT: mint, MaxT: maxt})
}

// commit publishes what was noted, as the work of the entry stamped stamp.
func (l *writeLog) commit(stamp int64) {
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
func (l *writeLog) since(stamp int64) []Written {
	l.mu.RLock()
	defer l.mu.RUnlock()
	first := sort.Search(len(l.spans), func(i int) bool { return l.spans[i].Stamp >= stamp })
	spans := slices.Clone(l.spans[first:])
	if l.forgotten != 0 && stamp <= l.forgotten {
		spans = append(spans, Written{MinT: math.MinInt64, MaxT: math.MaxInt64, Stamp: l.forgotten, Backfill: true})
	}
	return spans
}

func (l *writeLog) reset(spans []Written, forgotten int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pending, l.spans, l.forgotten = nil, spans, forgotten
}

// encode is for the applying goroutine, which needs no lock to read.
func (l *writeLog) encode(e *wire.Encoder) {
	e.Count(len(l.spans))
	for _, span := range l.spans {
		e.Varint(span.MinT)
		e.Varint(span.MaxT - span.MinT)
		e.Varint(span.Stamp - span.MinT)
		e.Bool(span.Backfill)
	}
	e.Varint(l.forgotten)
}

func (l *writeLog) decode(d *wire.Decoder) {
	spans := make([]Written, d.Count())
	for i := range spans {
		minT := d.Varint()
		spans[i] = Written{MinT: minT, MaxT: minT + d.Varint(), Stamp: minT + d.Varint(), Backfill: d.Bool()}
	}
	l.reset(spans, d.Varint())
}

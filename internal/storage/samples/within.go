package samples

import (
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

const (
	spanTime = 30 * time.Nanosecond // to look at one series' span, which misses the processor's cache
	pageTime = 30 * time.Nanosecond // to put one page of a block's directory into a set

	// fewSpans is the most series whose spans are always looked at.
	fewSpans = 1024
)

// Within appends those of some ascending ids whose series may have a sample in [mint, maxt].
// A series that has ended costs it about a nanosecond. dst may be ids[:0].
//
// It always leaves out the forgotten series: those that were split off, deleted or expired. The index and the blocks have
// them until a purge, and readers rely on this to hide them.
//
// It also leaves out those that the window's blocks and heads lack. If few are left, or were given, it leaves out those that began
// after the window or ended before it. So replicas may differ on a series that has no sample in the window.
func (v *View) Within(dst, ids []ID, mint, maxt int64) []ID {
	const fewest, setBytesPerMiss = 16, 32
	if mint = max(mint, v.floor); len(ids) > fewest {
		stored := v.keptInBlocks(mint, maxt, time.Duration(len(ids))*spanTime)
		if stored == nil && len(ids) > fewSpans && int64(len(ids))*setBytesPerMiss >= index.SetBytes(v.next) {
			stored = v.inBlocks(mint, maxt)
		}
		if stored != nil {
			all := v.appendPresent(dst, ids, stored, mint, maxt)
			if dst, ids = all[:len(dst)], all[len(dst):]; len(ids) > fewSpans {
				return all
			}
		}
	}
	v.spans.prefetch(ids[:min(len(ids), fewSpans)])
	for _, id := range ids {
		if v.spans.overlaps(id, mint, maxt) {
			dst = append(dst, id)
		}
	}
	return dst
}

// appendPresent appends those of some ascending ids that are not forgotten, and are in stored or in a head of the window.
func (v *View) appendPresent(dst, ids []ID, stored *index.Set, mint, maxt int64) []ID {
	const nearIDs = pageIDs * pageIDs
	heads, written := v.appendHeads(make([]*head, 0, 4), mint, maxt), make([]*[pageIDs]atomic.Uint64, 0, 4)
	for len(ids) > 0 {
		near, living := ids[0]/nearIDs, v.spans.living.wordsNear(ids[0])
		written = written[:0]
		for _, h := range heads {
			written = append(written, h.written.wordsNear(ids[0]))
		}
		for ; len(ids) > 0 && ids[0]/nearIDs == near; ids = ids[1:] {
			id := ids[0]
			word := stored.Word(id &^ (pageIDs - 1))
			for _, words := range written {
				word |= words[id/pageIDs%pageIDs].Load()
			}
			if word&living[id/pageIDs%pageIDs].Load()&bit(id) != 0 {
				dst = append(dst, id)
			}
		}
	}
	return dst
}

// appendHeads appends those that overlap a window.
func (v *View) appendHeads(heads []*head, mint, maxt int64) []*head {
	for _, h := range v.heads {
		if h.overlaps(mint, maxt) {
			heads = append(heads, h)
		}
	}
	return heads
}

func anyHas(heads []*head, id ID) bool {
	for _, h := range heads {
		if h.written.has(id) {
			return true
		}
	}
	return false
}

// presence returns a test that passes every series with a sample in a window, and few others. It is quicker than a look at their spans.
func (v *View) presence(mint, maxt int64) func(ID) bool {
	mint = max(mint, v.floor)
	stored, heads := v.keptInBlocks(mint, maxt, time.Hour), v.appendHeads(nil, mint, maxt)
	if stored == nil {
		return func(id ID) bool { return v.spans.overlaps(id, mint, maxt) }
	}
	return func(id ID) bool { return stored.Has(id) || anyHas(heads, id) }
}

// present returns the series that the blocks and heads of a window have, and so all that have a sample in it.
func (v *View) present(mint, maxt int64) *index.Set {
	stored := v.keptInBlocks(mint, maxt, time.Hour)
	if stored == nil {
		return seriesIn(slices.Collect(v.blocksIn(mint, maxt)), v.heads, mint, maxt, v.next)
	}
	return index.NewSet(v.next, func(yield func(ID, uint64) bool) {
		more := stored.Words(yield)
		for _, h := range v.heads {
			more = more && (!h.overlaps(mint, maxt) || h.written.words(yield))
		}
	})
}

// inBlocks returns the series that the blocks have in a window, and perhaps some that they have near it.
func (v *View) inBlocks(mint, maxt int64) *index.Set {
	if kept := v.keptInBlocks(mint, maxt, time.Hour); kept != nil {
		return kept
	}
	return seriesIn(slices.Collect(v.blocksIn(mint, maxt)), nil, mint, maxt, v.next)
}

var noSeries = seriesIn(nil, nil, 0, 0, 0)

// keptInBlocks is inBlocks for a read that would lose so much time without the set. It returns nil if that is not worth keeping yet.
func (v *View) keptInBlocks(mint, maxt int64, without time.Duration) *index.Set {
	if v.cache == nil {
		return nil
	}
	first, last, series := int64(math.MaxInt64), int64(math.MinInt64), 0
	for _, b := range v.blocks {
		if b.overlaps(mint, maxt) {
			first, last, series = min(first, b.minT), max(last, b.maxT), series+b.series
		}
	}
	if first > last {
		return noSeries
	}
	// Windows slide, so they are rounded outward: to a minute, or to about a sixteenth of their length.
	mint, maxt = max(mint, first), min(maxt, last)
	low := int64(1)<<max(bits.Len64(uint64(maxt-mint))-5, 16) - 1
	mint, maxt = mint&^low, maxt|low
	need := index.Need{
		Key:   index.CacheKey{Source: v.blocksID, From: mint, To: maxt},
		Bytes: index.SetBytes(v.next), Making: time.Duration(series/pageIDs) * pageTime, Without: without,
	}
	return index.Fetch(v.cache, need, func() (*index.Set, int64) {
		set := seriesIn(slices.Collect(v.blocksIn(mint, maxt)), nil, mint, maxt, v.next)
		return set, set.Bytes()
	})
}

package samples

import (
	"math"
	"slices"

	"github.com/fanoutdb/fanout/internal/storage/native"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// Compaction drops most of an HA standby's samples up to Turns.Horizon: see pairs.Thinner. No merged read can tell, so each replica
// does that in its own time. The writer must not ask the DB about a standby's sample that old, since replicas would answer differently.
//
// The proof for a sample comes from the blocks that are being rewritten, and so from one day. Replicas that have all of a day in one
// block, which no longer awaitsThinning, have the same samples of it.

const (
	// leastThinned is the least time for whose sake a block is rewritten before its day is over.
	leastThinned = hourMillis / 2
	// horizonPerCut is how far the horizon may move before a checkpoint is due for its sake.
	horizonPerCut = hourMillis
)

// horizon returns the time up to which compaction may thin. That is behind the last checkpoint's horizon, since the log is
// replayed from there, and behind that of the oldest pin, which would otherwise hide a leader's sample and miss the standby's.
func (l *layout) horizon() int64 {
	u := l.undo
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.entries) > 0 {
		return min(l.savedHorizon, u.entries[0].turns.horizon())
	}
	return l.savedHorizon
}

// thinnable returns the times up to a horizon of which some consecutive blocks of one day have all samples. They are empty if no group has a standby then.
func (v *View) thinnable(blocks []*block, horizon int64) timeRange {
	day := blocks[0].day
	times := timeRange{day, min(day+dayMillis-1, horizon)}
	for _, other := range v.blocks {
		if other.day == day && !slices.Contains(blocks, other) {
			times = times.without(timeRange{other.minT, other.maxT})
		}
	}
	if times.isEmpty() || !v.turns.hasStandby(times) {
		return timeRange{1, 0}
	}
	return times
}

// awaitsThinning reports whether compaction has yet to thin a block as far as the view's horizon allows.
func (v *View) awaitsThinning(b *block) bool {
	times := v.thinnable([]*block{b}, v.turns.horizon())
	return !times.isEmpty() && times.clip(b.thinned) != times
}

// pickThinning returns the newest block that is worth rewriting just to thin it, or nil. As the horizon
// moves through a block, each pass takes at least half of what is left, and an eighth of the whole.
func (v *View) pickThinning() *block {
	if v.turns == nil {
		return nil
	}
	horizon := v.horizon()
	for _, b := range slices.Backward(v.blocks) {
		times := v.thinnable([]*block{b}, horizon)
		if b.IsStub() || times.isEmpty() || times.clip(b.thinned) == times {
			continue
		}
		own := timeRange{b.minT, b.maxT}
		gained := times.clip(own).millis() - b.thinned.clip(own).millis()
		if times.millis() == dayMillis || gained >= max(leastThinned, own.millis()/8, float64(b.maxT-horizon)) {
			return b
		}
	}
	return nil
}

// Thinning reports whether compaction has a block to thin now.
func (db *DB) Thinning() bool {
	v := db.View()
	defer v.Close()
	return v.pickThinning() != nil
}

// A thinning says what a rewrite may thin. The zero value says nothing.
type thinning struct {
	times map[int64]timeRange // by day
	turns *Turns
	spans *spans
}

// thinningOf takes consecutive blocks, of which a rewrite reads those of one day together.
func (v *View) thinningOf(blocks []*block) thinning {
	t := thinning{times: map[int64]timeRange{}, turns: v.turns, spans: v.spans}
	for horizon := v.horizon(); len(blocks) > 0 && v.turns != nil; {
		n := sameDay(len(blocks), func(i int) int64 { return blocks[i].day })
		if times := v.thinnable(blocks[:n], horizon); !times.isEmpty() {
			t.times[blocks[0].day] = times
		}
		blocks = blocks[n:]
	}
	return t
}

// A thinner finds the times that a rewrite leaves out of each series.
type thinner struct {
	*copyReader
	times    timeRange
	sourceOf func(ID) pairs.Source
	// families has a hash of each copy's family above its id, in order. A Kinship of them all could take hundreds of MiB.
	families []uint64

	rule    pairs.Thinner
	key     []byte
	ids     []ID
	holes   []pairs.Hole
	dropped []timeRange
}

// newThinner returns nil if the job thins nothing. Otherwise the caller closes it. present has the series of the job's blocks.
func (job rewrite) newThinner(present *index.Set, scratch *mapped.Scratch) *thinner {
	if len(job.thinning.times) == 0 {
		return nil
	}
	times, ok := job.thinning.times[job.blocks[0].day]
	if !ok {
		return nil
	}
	t := &thinner{times: times, copyReader: newCopyReader(layout{blocks: job.blocks, segments: job.segments, spans: job.thinning.spans}, job.next, job.thinning.turns)}
	t.sourceOf, t.families = t.sources(), mapped.Make[uint64](scratch, present.Len())[:0]
	step := job.pacer.begin()
	for id, more := present.Next(0); more; id, more = present.Next(id + 1) {
		if step(); t.view.spans.alive(id) && t.sourceOf(id).Sender != "" {
			t.families = append(t.families, t.familyOf(id)|uint64(id))
		}
	}
	slices.Sort(t.families)
	return t
}

// familyOf returns a number whose lower half is 0.
func (t *thinner) familyOf(id ID) uint64 {
	var family [2]uint64
	t.key, family, _ = familyOf(t.view.index().AppendKey(t.key[:0], id))
	return family[0] &^ math.MaxUint32
}

// drops returns the times to leave out of a series, in order. They are valid until the next call. t may be nil.
func (t *thinner) drops(id ID) ([]timeRange, error) {
	if t == nil || !t.view.spans.alive(id) || !t.view.turns.standsBy(t.sourceOf(id), t.times) {
		return nil, nil
	}
	family := t.familyOf(id)
	t.ids = t.ids[:0]
	for at, _ := slices.BinarySearch(t.families, family); at < len(t.families) && t.families[at]&^math.MaxUint32 == family; at++ {
		t.ids = append(t.ids, ID(t.families[at]))
	}
	if len(t.ids) < 2 || !slices.Contains(t.ids, id) {
		return nil, nil
	}
	if err := t.findHoles(id); err != nil {
		return nil, t.forgive(err)
	}
	t.dropped = t.dropped[:0]
	for _, h := range t.holes {
		t.dropped = append(t.dropped, timeRange{h.After + 1, h.Before - 1})
	}
	return t.dropped, nil
}

// findHoles takes a copy whose family is among t.ids.
func (t *thinner) findHoles(id ID) error {
	t.holes = t.holes[:0]
	kinship, err := Kinship(nil).With(t.view, t.ids, nil)
	if err != nil {
		return err
	}
	r := &t.reader
	if r.Reset(t.view.Joined(kinship), t.times.from, t.times.to); r.refusal != nil || !r.isMerged(id) {
		return r.refusal
	}
	m := r.merger
	m.runBytes = 0
	m.relatives = slices.DeleteFunc(m.relatives, func(one relative) bool { return !one.span.overlaps(t.times) })
	place := slices.IndexFunc(m.relatives, func(one relative) bool { return one.id == id })
	if place < 0 {
		return nil
	}
	if err := r.decodeCopies(t.times, t.times); err != nil {
		return err
	}
	t.holes = t.rule.Holes(t.holes, m.copies, place, m.kind, t.times.from, t.times.to)
	return nil
}

// untilDense returns how many times come before the first hole after which many follow, or else all. The
// encoder would put those many in one run with the few before the hole, at several bytes for each time.
func untilDense(ts []int64) int {
	const many = 32
	for i, start := 1, 0; i < len(ts); i++ {
		if ts[i]-ts[i-1] >= pairs.ShortestHole {
			start = i
		} else if start > 0 && i-start == many {
			return start
		}
	}
	return len(ts)
}

// leaveOut takes some ascending times out of the series that has just been read, with all floats in T and V.
func (r *Reader) leaveOut(times []timeRange) {
	if len(times) == 0 {
		return
	}
	r.hidden = append(r.hidden[:0], times...)
	r.hideFloats()
	r.hideHistograms()
	r.runs, r.Histograms = native.Sort(r.runs), len(r.runs) > 0
}

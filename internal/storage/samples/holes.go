package samples

import (
	"slices"

	promvalue "github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// A selector that names a sender reads its copies as they are stored. Where thinning may have left a hole in one, it reads the leader's
// samples, which are then the merged series'. A hole has no mark, so it also does where a standby has been without the series for
// as long, and has sent no stale marker. Both ends of a hole are in one day.

// mayHaveHoles reports whether a Reader that fills holes must look for them in a series.
func (r *Reader) mayHaveHoles(id ID) bool {
	return r.view.turns.standsBy(r.merger.sourceOf(id), timeRange{r.MinT, min(r.MaxT, r.view.turns.Horizon)})
}

// readFilled is read for such a series.
func (r *Reader) readFilled(id ID) error {
	r.merger.runBytes = 0
	first, last, _ := r.view.spans.get(id)
	for rest := (timeRange{r.MinT, r.MaxT}).clip(timeRange{first, last}); !rest.isEmpty(); {
		day := floorTo(rest.from, dayMillis)
		if err := r.takeFilled(id, timeRange{day, day + dayMillis - 1}, rest, first); err != nil {
			return err
		}
		rest.from = day + dayMillis
	}
	if len(r.runs) == 0 {
		return nil
	}
	return r.sortRuns()
}

// takeFilled appends what a window has of one day of a copy, whose first sample ever was at some time.
func (r *Reader) takeFilled(id ID, day, window timeRange, first int64) error {
	if _, err := r.decodeCopy(id, day, 0, len(r.T)); err != nil {
		return err
	}
	m, turns := r.merger, r.view.turns
	own, source := m.decoded[0], m.sourceOf(id)
	taken, _ := slices.BinarySearch(own.ts, window.from)
	end, _ := slices.BinarySearch(own.ts, min(window.to, day.to)+1)
	for i := taken; i <= end && i < len(own.ts); i++ {
		hole := pairs.Hole{Before: own.ts[i]}
		switch floor := r.view.floor; {
		case hole.Before > turns.Horizon || promvalue.IsStaleNaN(own.vs[i]):
			continue
		case i > 0 && !promvalue.IsStaleNaN(own.vs[i-1]):
			hole.After = own.ts[i-1]
		case i == 0 && floor > max(day.from, first): // Its start has expired.
			hole.After = floor - pairs.ShortestHole
		default:
			continue
		}
		leader := pairs.Source{Group: source.Group, Sender: turns.Of(source.Group).LeaderThrough(hole, source.Sender)}
		if leader.Sender == "" {
			continue
		}
		r.take(&own, taken, i)
		taken = i
		if err := r.takeOf(id, leader, window.clip(timeRange{hole.After + pairs.Spacing, hole.Before - pairs.Spacing})); err != nil {
			return err
		}
	}
	r.take(&own, taken, end)
	return nil
}

// takeOf appends some times of another sender's copy of a copy's series.
func (r *Reader) takeOf(id ID, sender pairs.Source, times timeRange) error {
	m := r.merger
	m.past.key = index.SetLabel(r.view.index().AppendKey(m.past.key[:0], id), pairs.StoredLabel, sender.Value())
	other, exists := r.view.Lookup(new(index.DigestOf(m.past.key)))
	if !exists || other >= r.view.next || times.isEmpty() {
		return nil
	}
	d, err := r.decodeCopy(other, times, 1, len(r.T)+len(m.decoded[0].ts))
	if err == nil {
		r.take(d, 0, len(d.ts))
	}
	return err
}

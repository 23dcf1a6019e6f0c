package cache

import (
	"iter"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// An extent is neighbouring steps that have one version.
type extent struct {
	grid steps.Grid
	Version
}

// touched yields each change that the extent may lack, with its steps, from
// up to but not including to, that read the change's sample times.
func (s extent) touched(r Reader, key plan.Key) iter.Seq2[feed.Change, [2]int] {
	return func(yield func(feed.Change, [2]int) bool) {
		g := s.grid
		for _, c := range r.View.Changes.Since(s.asOf) {
			// Clamped first, since a change may span all of time.
			first := min(max(c.MinT, g.Start-key.Back-1), g.End()+key.Ahead+1) - key.Ahead
			last := min(max(c.MaxT, g.Start-key.Back-1), g.End()+key.Ahead+1) + key.Back
			if from, to := g.Between(first, last); from < to && !yield(c, [2]int{from, to}) {
				return
			}
		}
	}
}

// serves reports whether the reader may have the extent as it is, and with what version.
func (s extent) serves(r Reader, key plan.Key) (Version, bool) {
	b := s.confirmed(r)
	for c := range s.touched(r, key) {
		// A backfill shows at once, and so does all that any node's seal claims.
		if !s.withinStaleness(r) || c.Backfill || c.MinT <= r.View.SealBound {
			return Version{}, false
		}
		b = s.Version
	}
	return b, true
}

func (b Version) withinStaleness(r Reader) bool {
	return r.Arrived.Sub(b.since) < b.staleness && b.asOf >= r.Demand.SafeTime
}

// confirmed is the version of steps that no change in the reader's view touches.
func (b Version) confirmed(r Reader) Version {
	return Version{asOf: max(b.asOf, r.View.Heard), since: r.Arrived, staleness: b.staleness}
}

// splitByChanges yields all of the extent in order, and for each part whether it is clean of changes.
func (s extent) splitByChanges(r Reader, key plan.Key) iter.Seq2[extent, bool] {
	return func(yield func(extent, bool) bool) {
		untouched := slices.Repeat([]bool{true}, s.grid.Len)
		for _, span := range s.touched(r, key) {
			clear(untouched[span[0]:span[1]])
		}
		for run, clean := range spans(untouched) {
			part := extent{s.grid.Slice(run[0], run[1]), s.Version}
			if clean {
				part.Version = s.confirmed(r)
			}
			if !yield(part, clean) {
				return
			}
		}
	}
}

package cache

import (
	"cmp"
	"iter"
	"math"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// An extent is neighbouring steps that have one version.
type extent struct {
	grid steps.Grid
	Version
}

// everything stands for changes that are not known.
var everything = feed.Changes{{MinT: math.MinInt64, MaxT: math.MaxInt64, Backfill: true}}

// changes returns those that a value may lack. If it must be just what the reader's pin would
// give, they also include those that the value may have and the pin may lack.
func (v Version) changes(r Reader) feed.Changes {
	view, since := r.View, v.asOf
	if v.mayBeAhead(r) {
		view, since = cmp.Or(r.newest, view), min(since, r.Pin.AsOf)
		if view.Generation != r.View.Generation || !v.heardIn(view) {
			return everything
		}
	}
	return view.Changes.Since(since)
}

// mayBeAhead reports whether the value may have writes that it must not have for the reader.
func (v Version) mayBeAhead(r Reader) bool { return r.Role != plan.Alone && !r.hasPin(v.pin) }

// touched yields each change in which the extent may differ from what the reader needs, with its steps, from
// up to but not including to, that can read the change's samples.
func (s extent) touched(r Reader, key plan.Key) iter.Seq2[feed.Change, [2]int] {
	return func(yield func(feed.Change, [2]int) bool) {
		g := s.grid
		var selection *feed.Selection
		for _, c := range s.changes(r) {
			start := c.MinT
			if c.First != 0 && !s.mayBeAhead(r) { // What is settled says nothing of the writes that the value has already.
				start = max(start, s.settled.Reach(c.First))
			}
			// Clamped first, since a change may span all of time.
			first := min(max(start, g.Start-key.Back-1), g.End()+key.Ahead+1) - key.Ahead
			last := min(max(c.MaxT, g.Start-key.Back-1), g.End()+key.Ahead+1) + key.Back
			from, to := g.Between(first, last)
			if from >= to {
				continue
			}
			if c.Kinds != "" {
				if selection == nil {
					selection = feed.Select(r.Tenants, key.Selectors)
				}
				if !selection.MayRead(c.Kinds) {
					continue
				}
			}
			if owner := c.Shared.Get(tenant.StoredLabel); owner != "" && !r.Tenants.Sees(owner) {
				continue
			}
			if c.Shared = r.Tenants.ShowShared(c.Shared); !key.Ignores(c.Shared) && !yield(c, [2]int{from, to}) {
				return
			}
		}
	}
}

// A freshness is what the changes in a reader's view make of a step.
type freshness uint8

const (
	clean   freshness = iota // none touches it
	stale                    // it is of the reader's own pin, or is still being written into and lacks no write that the reader must see yet
	expired                  // it must be computed again
)

// serves reports whether the reader may have the extent as it is, and with what version.
func (s extent) serves(r Reader, key plan.Key) (Version, bool) {
	for range s.touched(r, key) {
		for _, state := range s.split(r, key) {
			if state == expired {
				return Version{}, false
			}
		}
		return s.Version, true
	}
	return s.confirmed(r), true
}

// confirmed is the version of steps that no change in the reader's view touches.
func (v Version) confirmed(r Reader) Version {
	v.asOf, v.since = max(v.asOf, r.View.Heard), r.Arrived
	if v.heardIn(r.View) {
		v.unheard = 0
	}
	if r.Role != plan.Alone {
		v.pin = r.Pin.Watermark
	}
	return v.With(r.Watermark)
}

// split yields all of the extent in order, in parts of one freshness.
func (s extent) split(r Reader, key plan.Key) iter.Seq2[extent, freshness] {
	return func(yield func(extent, freshness) bool) {
		states := make([]freshness, s.grid.Len)
		for c, span := range s.touched(r, key) {
			state := s.without(c, r)
			for i := span[0]; i < span[1]; i++ {
				if states[i] == clean && !r.hasPin(s.pin) && !s.inFlux(c, r) { // the newest change to a step comes first
					states[i] = expired
				}
				states[i] = max(states[i], state)
			}
		}
		for run, state := range spans(states) {
			part := extent{s.grid.Slice(run[0], run[1]), s.Version}
			if state == clean {
				part.Version = s.confirmed(r)
				part.settled = s.settled.Through(part.grid.End()+key.Ahead, r.View.Heard)
			}
			if !yield(part, state) {
				return
			}
		}
	}
}

package cache

import (
	"context"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/feed"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/steps"
)

const (
	// maxGaps bounds the separate computations for one call.
	maxGaps = 3
	// spareSteps are kept behind a sliding window, for clients that lag.
	spareSteps = 2
)

// A track is one expression over a run of steps.
type track struct {
	table *steps.Table
	basis
	cost time.Duration // the longest that any of it took to compute

	// Cache.mu guards the rest.
	size int64
	used time.Time
	uses int
}

func (t *track) overlaps(g steps.Grid) bool { return t != nil && t.table.Grid.Within(g).Len > 0 }

// touched yields each change that the track may lack, with the steps of g,
// from up to but not including to, that read its sample times.
func (t *track) touched(r Reader, key plan.Key, g steps.Grid) iter.Seq2[feed.Change, [2]int] {
	return func(yield func(feed.Change, [2]int) bool) {
		for _, c := range r.View.Changes.Since(t.asOf) {
			// Clamped first, since a change may span all of time.
			first := min(max(c.MinT, g.Start-key.Back-1), g.End()+key.Ahead+1) - key.Ahead
			last := min(max(c.MaxT, g.Start-key.Back-1), g.End()+key.Ahead+1) + key.Back
			if from, to := g.Between(first, last); from < to && !yield(c, [2]int{from, to}) {
				return
			}
		}
	}
}

// answers reports whether the track can stand for all of g as it is.
func (t *track) answers(r Reader, key plan.Key, g steps.Grid) bool {
	if t.table.Grid.Within(g) != g {
		return false
	}
	young := r.Arrived.Sub(t.since) < t.grace && t.asOf >= r.Demand.SafeTime
	for c := range t.touched(r, key, g) {
		// A backfill shows at once, and so does all that the seal claims.
		if !young || c.Backfill || c.MinT <= r.View.Seal {
			return false
		}
	}
	return true
}

// basisFor is the basis of the steps of g.
func (t *track) basisFor(r Reader, key plan.Key, g steps.Grid) basis {
	for range t.touched(r, key, g) {
		return t.basis
	}
	return t.confirmed(r)
}

// confirmed is the basis of the steps that no change in the reader's view touches.
func (t *track) confirmed(r Reader) basis {
	return basis{asOf: max(t.asOf, r.View.Heard), since: r.Arrived, grace: t.grace}
}

// renew returns a track that has all of g, and how many steps it computed. It
// keeps the untouched steps of t, which may be nil.
func (t *track) renew(ctx context.Context, r Reader, key plan.Key, g steps.Grid, compute Compute) (*track, int, error) {
	started := time.Now()
	ctx, record := withRecord(ctx)
	fresh := &track{}
	extent, missing := g, slices.Repeat([]bool{true}, g.Len)
	if t != nil {
		extent, missing = t.salvage(r, key, g)
		fresh.cost = t.cost
	}

	gaps := runs(missing, true)
	if len(gaps) > maxGaps {
		gaps = [][2]int{{gaps[0][0], gaps[len(gaps)-1][1]}}
	}
	parts, computed := make([]*steps.Table, len(gaps)), 0
	group, groupCtx := errgroup.WithContext(ctx)
	for i, gap := range gaps {
		computed += gap[1] - gap[0]
		fill(missing[gap[0]:gap[1]], true)
		group.Go(func() (err error) {
			parts[i], err = compute(groupCtx, extent.Slice(gap[0], gap[1]))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, 0, err
	}
	for _, kept := range runs(missing, false) {
		parts = append(parts, t.table.Pick(extent.Slice(kept[0], kept[1])))
		restOn(ctx, basis{asOf: t.confirmed(r).asOf, since: r.Arrived}) // the new steps set the grace
	}

	fresh.table, fresh.basis = steps.Join(extent, parts...), record.basis
	fresh.cost = max(fresh.cost, time.Since(started))
	return fresh, computed, nil
}

// salvage returns the grid of the next track, which is g and perhaps some
// untouched steps of t on either side, and which of its steps t cannot supply.
func (t *track) salvage(r Reader, key plan.Key, g steps.Grid) (extent steps.Grid, missing []bool) {
	// A short query leaves a long track whole, but sliding does not grow it.
	margin := 0
	if have := t.table.Grid; have.Step == g.Step && g.Step > 0 {
		margin = max(have.Len-g.Len, spareSteps)
	}
	extent = g.Slice(-margin, g.Len+margin)
	missing = slices.Repeat([]bool{true}, extent.Len)
	have := t.table.Grid.Within(extent)
	fill(missing[extent.Index(have.Start):][:have.Len], false)
	for _, span := range t.touched(r, key, extent) {
		fill(missing[span[0]:span[1]], true)
	}

	from, to := margin, margin+g.Len
	for to < extent.Len && !missing[to] {
		to++
	}
	for from > to-g.Len-margin && !missing[from-1] {
		from--
	}
	return extent.Slice(from, to), missing[from:to]
}

// runs returns the longest spans, from up to but not including to, in which
// every flag is want.
func runs(flags []bool, want bool) (spans [][2]int) {
	for i, flag := range flags {
		switch {
		case flag != want:
		case i > 0 && flags[i-1] == want:
			spans[len(spans)-1][1]++
		default:
			spans = append(spans, [2]int{i, i + 1})
		}
	}
	return spans
}

func fill(flags []bool, with bool) {
	for i := range flags {
		flags[i] = with
	}
}

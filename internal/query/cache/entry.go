package cache

import (
	"context"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

const (
	// maxGaps bounds the separate computations for one call.
	maxGaps = 3
	// spareSteps are kept behind a sliding window, for clients that lag.
	spareSteps = 2
)

// An entry is one expression over a run of steps. Ranges of any length share
// it, and each brings only its own steps up to date.
type entry struct {
	table *steps.Table
	// extents are in order and share no step. The table's other steps are holes.
	extents []extent
	cost    time.Duration // the longest that any of it took to compute

	// Cache.mu guards the rest.
	size int64
	used time.Time
	uses int
	// unsaved counts the steps that were computed since it was last written to disk.
	unsaved int
	onDisk  bool
}

func (t *entry) overlaps(g steps.Grid) bool { return t != nil && t.table.Grid.Within(g).Len > 0 }

// within yields what the entry, which may be nil, has of g.
func (t *entry) within(g steps.Grid) iter.Seq[extent] {
	return func(yield func(extent) bool) {
		if t == nil {
			return
		}
		for _, s := range t.extents {
			if s.grid = s.grid.Within(g); s.grid.Len > 0 && !yield(s) {
				return
			}
		}
	}
}

// answers reports whether the entry can stand for all of g as it is, and with what version.
func (t *entry) answers(r Reader, key plan.Key, g steps.Grid) (Version, bool) {
	whole, lacks := constant(r.Arrived), g.Len
	for s := range t.within(g) {
		b, ok := s.serves(r, key)
		if !ok {
			return Version{}, false
		}
		whole, lacks = whole.and(b), lacks-s.grid.Len
	}
	return whole, lacks == 0
}

// refreshed is an extent that is up to date, in parts that are not joined yet.
type refreshed struct {
	extent
	parts    []*steps.Table
	computed int // steps
	cost     time.Duration
}

// refresh brings g up to date. It keeps the untouched steps of t, which may be nil.
func (t *entry) refresh(ctx context.Context, r Reader, key plan.Key, g steps.Grid, compute Compute) (refreshed, error) {
	started := time.Now()
	read := NewDependencies()
	missing := slices.Repeat([]bool{true}, g.Len)
	for s := range t.within(g) {
		for part, clean := range s.splitByChanges(r, key) {
			if clean {
				clear(missing[g.Index(part.grid.Start):][:part.grid.Len])
				part.staleness = 0 // the new steps set it
				read.Add(part.Version)
			}
		}
	}

	gaps := gapsIn(missing)
	n := refreshed{parts: make([]*steps.Table, len(gaps))}
	group, groupCtx := errgroup.WithContext(ctx)
	for i, gap := range gaps {
		n.computed += gap[1] - gap[0]
		group.Go(func() error {
			value, err := compute(groupCtx, g.Slice(gap[0], gap[1]))
			n.parts[i] = value.Table
			read.Add(value.Version)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return refreshed{}, err
	}
	kept := 0
	for _, gap := range append(gaps, [2]int{g.Len, g.Len}) {
		if kept < gap[0] {
			n.parts = append(n.parts, t.table.Pick(g.Slice(kept, gap[0])))
		}
		kept = gap[1]
	}
	if n.extent, n.cost = (extent{g, read.Version()}), time.Since(started); t != nil {
		n.cost = max(n.cost, t.cost)
	}
	return n, nil
}

// with returns an entry that has the refreshed steps, and what t, which may be nil, has on either side of it.
func (t *entry) with(n refreshed, r Reader, key plan.Key) *entry {
	g := n.grid
	if !t.overlaps(g) || g.Step == 0 {
		return &entry{table: steps.Join(g, n.parts...), extents: []extent{n.extent}, cost: n.cost, unsaved: n.computed}
	}
	// A short query leaves a long entry whole, but sliding does not grow it.
	have := t.table.Grid
	margin := max(have.Len-g.Len, spareSteps)
	ahead := min(max(g.Index(have.End())+1-g.Len, 0), margin)
	behind := min(max(-g.Index(have.Start), 0), margin-ahead)

	before, after := t.servable(r, key, g.Slice(-behind, 0)), t.servable(r, key, g.Slice(g.Len, g.Len+ahead))
	parts := slices.Clone(n.parts)
	for _, s := range slices.Concat(before, after) {
		parts = append(parts, t.table.Pick(s.grid))
	}
	return &entry{
		table:   steps.Join(g.Slice(-behind, g.Len+ahead), parts...),
		extents: slices.Concat(before, []extent{n.extent}, after),
		cost:    max(n.cost, t.cost),
		unsaved: n.computed,
	}
}

// servable returns the extents of g that may still be served, with clean neighbours joined.
func (t *entry) servable(r Reader, key plan.Key, g steps.Grid) (kept []extent) {
	var open *extent // the last, if it is clean
	for s := range t.within(g) {
		for part, clean := range s.splitByChanges(r, key) {
			switch {
			case clean && open != nil && open.grid.At(open.grid.Len) == part.grid.Start:
				open.grid.Len, open.Version = open.grid.Len+part.grid.Len, open.and(part.Version)
			case clean:
				kept = append(kept, part)
				open = &kept[len(kept)-1]
			case part.withinStaleness(r):
				kept, open = append(kept, part), nil
			}
		}
	}
	return kept
}

// spans yields in order each longest span of equal flags, from up to but not including to, and its flag.
func spans(flags []bool) iter.Seq2[[2]int, bool] {
	return func(yield func([2]int, bool) bool) {
		for from, to := 0, 1; from < len(flags); to++ {
			if to == len(flags) || flags[to] != flags[from] {
				if !yield([2]int{from, to}, flags[from]) {
					return
				}
				from = to
			}
		}
	}
}

// gapsIn returns up to maxGaps runs that hold all missing steps, and as few others as can be.
func gapsIn(missing []bool) (gaps [][2]int) {
	for run, isGap := range spans(missing) {
		if !isGap {
			continue
		}
		if gaps = append(gaps, run); len(gaps) <= maxGaps {
			continue
		}
		nearest, distance := 1, func(i int) int { return gaps[i][0] - gaps[i-1][1] }
		for i := 2; i < len(gaps); i++ {
			if distance(i) < distance(nearest) {
				nearest = i
			}
		}
		gaps[nearest-1][1] = gaps[nearest][1]
		gaps = slices.Delete(gaps, nearest, nearest+1)
	}
	return gaps
}

package cache

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

const (
	// maxGaps bounds the separate computations for one call.
	maxGaps = 3
	// FragmentPoints is how many points cost about as much as it does to ask one shard for none.
	FragmentPoints = 2000
	// spareSteps are kept behind a sliding window, for clients that lag.
	spareSteps = 2
)

// An entry is one expression over a run of steps. Ranges of any length share
// it, and each brings only its own steps up to date.
type entry struct {
	table *steps.Table
	// extents are in order and share no step. The table's other steps are holes.
	extents []extent
	cost    time.Duration // the most that any of it took to compute
	inSurge bool          // it was last computed when the stores had no room to spare
	passing bool          // as in plan.Key
	onTime  OnTime        // in place of the table's rows: see ontime.go
	basis   basis         // of all its steps

	// Cache.mu guards the rest.
	size int64
	used time.Time
	uses int
	// unsaved counts the steps that were computed since it was last written to disk.
	unsaved int
	onDisk  bool
}

// count returns how many steps of g the entry, which may be nil, has.
func (t *entry) count(g steps.Grid) (n int) {
	if t != nil {
		for _, s := range t.extents {
			n += s.grid.Within(g).Len
		}
	}
	return n
}

// A basis is what a value depends on besides the writes. The feed reports no change when it moves.
type basis struct {
	generation   uint64           // as in feed.View
	hiddenBefore int64            // as in feed.Demand
	retention    retention.Demand // likewise
}

func (r Reader) basis() basis {
	return basis{r.View.Generation, r.Demand.HiddenBefore, r.Demand.Retention}
}

// alike returns the parts of g whose steps read only samples that two bases both show, or both hide.
func (b basis) alike(other basis, key plan.Key, g steps.Grid) (parts []steps.Grid) {
	from := func(t int64) int { return sort.Search(g.Len, func(i int) bool { return g.At(i)-key.Back >= t }) }
	if b.hiddenBefore != other.hiddenBefore {
		g = g.Slice(from(max(b.hiddenBefore, other.hiddenBefore)), g.Len)
	}
	for _, differs := range retention.Differences(b.retention, other.retention) {
		before := sort.Search(g.Len, func(i int) bool { return g.At(i)+key.Ahead >= differs.From })
		parts, g = append(parts, g.Slice(0, before)), g.Slice(max(before, from(differs.To)), g.Len)
	}
	return append(parts, g)
}

// within yields what the entry, which may be nil, has of g, but for the steps that the reader's basis rules out.
func (t *entry) within(r Reader, key plan.Key, g steps.Grid) iter.Seq[extent] {
	return func(yield func(extent) bool) {
		if t == nil || t.basis.generation != r.View.Generation {
			return
		}
		parts := []steps.Grid{g}
		if theirs := r.basis(); theirs != t.basis {
			parts = t.basis.alike(theirs, key, g)
		}
		for _, s := range t.extents {
			if r.hasPin(s.pin) { // To read it again now would give the same.
				s.asOf, s.since = max(s.asOf, r.Pin.AsOf), r.Arrived
			}
			whole := s.grid
			for _, part := range parts {
				if s.grid = whole.Within(part); s.grid.Len > 0 && !yield(s) {
					return
				}
			}
		}
	}
}

// answers reports whether the entry can stand for all of g as it is, and with what version.
func (t *entry) answers(r Reader, key plan.Key, g steps.Grid) (Version, bool) {
	whole, lacks := constant(r.Arrived), g.Len
	for s := range t.within(r, key, g) {
		b, ok := s.serves(r, key)
		if !ok {
			return Version{}, false
		}
		whole, lacks = whole.and(b), lacks-s.grid.Len
	}
	return whole, lacks == 0
}

// catchUp gives a later version to the extents of an entry that many changes have left alone, as another job's import does.
// Readers then need not go through those again, and it does no harm when the feed joins them with earlier ones of its own series.
func (c *Cache) catchUp(n need) {
	const many = 128
	t, r := n.old, n.reader
	behind := func(s extent) bool { return s.asOf < r.View.Changes[many].Stamp && s.asOf < r.View.Heard }
	if t == nil || len(r.View.Changes) <= many || t.basis.generation != r.View.Generation || !slices.ContainsFunc(t.extents, behind) {
		return
	}
	r.Role = plan.Alone
	next := &entry{table: t.table, extents: slices.Clone(t.extents), cost: t.cost, inSurge: t.inSurge, passing: t.passing, basis: t.basis}
	for i, s := range t.extents {
		if !behind(s) || t.basis.alike(r.basis(), n.key, s.grid)[0].Len < s.grid.Len { // A purge must still find what has expired.
			continue
		}
		for part, state := range s.split(r, n.key) {
			if state == clean && part.grid.Len == s.grid.Len {
				next.extents[i].asOf, next.extents[i].settled, next.unsaved = part.asOf, part.settled, 1
			}
			break
		}
	}
	if next.unsaved > 0 {
		c.swap(entryKeyOf(n.key.Text, t.table.Grid), t, next)
	}
}

// gaps returns the steps to compute for n. They take the stale ones beside them along. Otherwise a sample would
// show in some steps of an answer before the others, and the steps that one sender touches would expire a few at a time.
func (n need) gaps() (gaps []steps.Grid) {
	missing := slices.Repeat([]bool{true}, n.grid.Len)
	unclean := slices.Clone(missing)
	for s := range n.old.within(n.reader, n.key, n.grid) {
		for part, state := range s.split(n.reader, n.key) {
			first := n.grid.Index(part.grid.Start)
			for i := first; i < first+part.grid.Len; i++ {
				missing[i], unclean[i] = state == expired, state != clean
			}
		}
	}
	for run := range spans(unclean) {
		if from, to := run[0], run[1]; slices.Contains(missing[from:to], true) {
			copy(missing[from:to], unclean[from:to])
		}
	}
	for _, gap := range gapsIn(missing, n.bridge()) {
		gaps = append(gaps, n.grid.Slice(gap[0], gap[1]))
	}
	return gaps
}

// bridge returns how many steps between two gaps cost less to compute again than one more fragment does.
func (n need) bridge() int {
	var series, shards int64
	for s := range n.old.within(n.reader, n.key, n.grid) {
		series, shards = max(series, s.series), max(shards, s.asks(n.reader))
	}
	if series == 0 { // It is not known.
		return 0
	}
	return int(FragmentPoints * shards / series)
}

// refreshed is all the steps of a need, in parts that are not joined yet.
type refreshed struct {
	Version  // of the oldest
	extents  []extent
	parts    []*steps.Table
	computed int // steps
}

// refresh computes the gaps, and takes the other steps from the old entry. Each gap is an extent
// of its own, so new steps are not as stale as those beside them.
func (n need) refresh(ctx context.Context, account *budget.Account, gaps []steps.Grid, compute Compute) (refreshed, error) {
	values, wrong := make([]Value, len(gaps)), make([]error, len(gaps))
	group, groupCtx := errgroup.WithContext(ctx)
	for i, gap := range gaps {
		group.Go(func() (err error) {
			defer upstream.Recover(&err)
			if values[i], err = compute(groupCtx, gap); upstream.IsPromQLError(err) {
				wrong[i] = err // The others go on: what they have begun would be needed to tell which error comes first.
				return nil
			} else if err != nil {
				return err
			}
			return account.Reserve(values[i].Size())
		})
	}
	err := group.Wait()
	if err = cmp.Or(cmp.Or(wrong...), err); err != nil {
		return refreshed{}, firstError(ctx, gaps, compute, err)
	}
	fresh := refreshed{Version: constant(monotonic.Now())}
	add := func(s extent, table *steps.Table) {
		fresh.Version, fresh.extents, fresh.parts = fresh.and(s.Version), append(fresh.extents, s), append(fresh.parts, table)
	}
	keep := func(from, to int) {
		for _, s := range n.old.servable(n.reader, n.key, n.grid.Slice(from, to)) {
			add(s, n.old.table.Pick(s.grid))
			fresh.cost = max(fresh.cost, n.old.cost)
		}
	}
	next := 0
	for i, gap := range gaps {
		keep(next, n.grid.Index(gap.Start))
		add(extent{gap, values[i].Version}, values[i].Table)
		next, fresh.computed = n.grid.Index(gap.Start)+gap.Len, fresh.computed+gap.Len
	}
	keep(next, n.grid.Len)
	return fresh, nil
}

// firstError returns the error of all gaps as one range, given that of one. Another gap may fail in an
// operand, whose error comes first.
func firstError(ctx context.Context, gaps []steps.Grid, compute Compute, err error) error {
	if len(gaps) > 1 && failure.KindOf(err) == failure.Execution {
		all := steps.Range(gaps[0].Start, gaps[len(gaps)-1].End(), gaps[0].Step)
		if _, first := compute(ctx, all); upstream.IsPromQLError(first) {
			return first
		}
	}
	return err
}

// with returns an entry that has the refreshed steps, and what t, which may be nil, has on either side of them.
func (t *entry) with(n need, account *budget.Account, fresh refreshed) (_ *entry, err error) {
	g := n.grid
	var before, after []extent
	if t != nil && g.Step > 0 && (g.Start-t.table.Grid.Start)%g.Step == 0 {
		// A short query leaves a long entry whole, and a long one's gap adds to it, but sliding does not grow it.
		have := t.table.Grid
		margin := max(have.Len-g.Len, int(n.reader.Range/g.Step)+1-g.Len, spareSteps)
		if slides := have.Start <= g.Start && g.Start <= have.At(have.Len); !slides { // as after a pan, whoever else watches the old range
			margin = max(margin, t.worthKeeping()-g.Len)
		}
		ahead := min(max(g.Index(have.End())+1-g.Len, 0), margin)
		behind := min(max(-g.Index(have.Start), 0), margin-ahead)
		next := n.reader
		next.Role, next.Watermark = plan.Alone, 0 // whoever comes next may have more use for them
		before, after = t.servable(next, n.key, g.Slice(-behind, 0)), t.servable(next, n.key, g.Slice(g.Len, g.Len+ahead))
	}
	next := &entry{extents: slices.Concat(before, fresh.extents, after), cost: fresh.cost, basis: n.reader.basis(), inSurge: n.reader.Pressed, passing: n.key.Passing, unsaved: fresh.computed}
	parts := slices.Clone(fresh.parts)
	for _, s := range slices.Concat(before, after) {
		parts, next.cost = append(parts, t.table.Pick(s.grid)), max(next.cost, t.cost)
	}
	next.table, err = steps.Join(account, steps.Range(next.extents[0].grid.Start, next.extents[len(next.extents)-1].grid.End(), g.Step), parts...)
	return next, err
}

// worthKeeping returns how many steps the entry may span, holes included, to keep what other ranges have computed. Each refresh
// copies all of those, so they are bounded by a small part of what the entry cost.
func (t *entry) worthKeeping() int {
	const costOfPoint, mostPoints = time.Microsecond, 1 << 17
	return int(min(t.cost/costOfPoint, mostPoints)) / max(len(t.table.Rows), 1)
}

// servable returns the extents of g that the reader may have, with clean neighbours joined.
func (t *entry) servable(r Reader, key plan.Key, g steps.Grid) (kept []extent) {
	var open *extent // the last, if it is clean
	for s := range t.within(r, key, g) {
		for part, state := range s.split(r, key) {
			switch {
			case state == clean && open != nil && open.grid.At(open.grid.Len) == part.grid.Start && open.unheard == part.unheard:
				open.grid.Len, open.Version = open.grid.Len+part.grid.Len, open.and(part.Version)
			case state == clean:
				kept = append(kept, part)
				open = &kept[len(kept)-1]
			case state == stale:
				kept, open = append(kept, part), nil
			}
		}
	}
	return kept
}

// spans yields in order each longest span of equal flags, from up to but not including to, and its flag.
func spans[T comparable](flags []T) iter.Seq2[[2]int, T] {
	return func(yield func([2]int, T) bool) {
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

// gapsIn returns up to maxGaps runs that hold all missing steps, and as few others as can be, but for those that bridge two.
func gapsIn(missing []bool, bridge int) (gaps [][2]int) {
	for run, isGap := range spans(missing) {
		if !isGap {
			continue
		}
		if last := len(gaps) - 1; last >= 0 && run[0]-gaps[last][1] <= bridge {
			gaps[last][1] = run[1]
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

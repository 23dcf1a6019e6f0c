package root

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/cache"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
)

// In an incident, many people look at the same few series through different filters and groupings. No two queries are alike,
// and each would visit every shard. So the cache keeps the rows of a wider Scan, which they share, and each query filters those and
// runs its operators here. These are the operators that stores run, and sums are exact, so the bits are the same.
//
// Shared rows are only a short cut. If they are too many, have anything but floats, or raise an error or an annotation,
// the query sends its own fragment, so it never gets what comes from a series that it has not selected.

// errUnshared says that subtotals, or the rows of a wider Scan, cannot be shared.
var errUnshared = errors.New("the rows cannot be shared")

// fromShared returns n's value from subtotals or shared rows, or nil. Subtotals are far less for each query to go through, but
// each grouping has its own, which are refreshed apart. So they come first only where a fragment asks few stores.
// The fragment of a job's window shares no rows at all: they spare its stores some work, but a crowd waits longer with them (journal 1020).
func (r *root) fromShared(ctx context.Context, n *plan.Node, g steps.Grid, pushes bool) (*steps.Table, error) {
	const fewShards = 12
	if !pushes {
		return r.fromSubtotals(ctx, n, g)
	}
	first, second := r.fromSharedRows, r.fromSubtotals
	if r.shares(n) && g.Aligned() {
		switch asked := r.stores.askedBy(r.plan, n, g); {
		case asked > fewShards:
		case scatter.IsNarrow(asked, r.stores.Shards()):
			return r.fromSubtotals(ctx, n, g)
		default:
			first, second = second, first
		}
	}
	if t, err := first(ctx, n, g); t != nil || err != nil {
		return t, err
	}
	return second(ctx, n, g)
}

// fromSharedRows returns the value of n, which would be pushed down, if all its Scans have shared rows. Otherwise it returns nil.
func (r *root) fromSharedRows(ctx context.Context, n *plan.Node, g steps.Grid) (*steps.Table, error) {
	if !r.shares(n) || !r.plan.Grid.Aligned() || !g.Aligned() {
		return nil, nil
	}
	open := r.openFrom(g.Step)
	parts := slices.DeleteFunc([]steps.Grid{g.Slice(0, g.Before(open)), g.Slice(g.Before(open), g.Len)}, func(g steps.Grid) bool { return g.Len == 0 })
	choices, complete := map[steps.Grid]map[*plan.Node]*choice{}, true
	for _, part := range parts {
		choices[part] = r.chooseRows(n, part, open)
		complete = complete && choices[part] != nil
	}
	if !complete {
		return nil, nil
	}
	t, err := r.joinSteps(g, parts, func(part steps.Grid) (*steps.Table, error) {
		local := *r
		local.here = choices[part]
		return local.applyHere(ctx, n, part)
	})
	return r.sharedOrApart(t, err)
}

// shares reports whether n may be evaluated here, from what other fragments have read.
func (r *root) shares(n *plan.Node) bool {
	return r.from.Sharer != nil && r.from.Cache != nil && !n.Once && n.Divisible && !r.readsPart() && !r.unshared.Load()
}

// needsCore reports whether an operator must wait for a core. One over shared rows stands in for a fragment, which would have waited its turn.
func (r *root) needsCore(inputs []operator.Input) bool {
	const fewPoints = 10_000 // which take less than the wait does
	many := func(in operator.Input) bool { return len(in.Rows)*(in.Grid.Len+rowPoints) > fewPoints }
	return r.here != nil && r.from.AwaitCore != nil && !r.from.Reader.Rule && slices.ContainsFunc(inputs, many)
}

// sharedOrApart returns neither a table nor an error, if the query must send its own fragment after all.
func (r *root) sharedOrApart(t *steps.Table, err error) (*steps.Table, error) {
	_, large := errors.AsType[tooLarge](err)
	if kind := failure.KindOf(err); large || errors.Is(err, errUnshared) || kind == failure.Execution || kind == failure.Busy {
		r.unshared.Store(true) // or each operator above would try both ways again
		r.from.Sharer.outcomes.WithLabelValues("apart").Inc()
		return nil, nil
	}
	if err == nil {
		r.from.Sharer.outcomes.WithLabelValues("shared").Inc()
	}
	return t, err
}

// openFrom returns where shared rows are cut in two entries: a little before the seal. A refresh copies its whole entry, so the
// steps that writes still touch are kept apart from the many that they do not, and from the series that have ended.
func (r *root) openFrom(step int64) int64 {
	const stride = 32 // steps by which it moves
	seal := max(r.from.Reader.View.Seal, r.from.Reader.View.Hindsight) - r.from.Reader.View.Hindsight
	return seal / step / stride * stride * step
}

// chooseRows returns a root's here for n on g, which lies on one side of open, or nil unless all its Scans have a choice.
func (r *root) chooseRows(n *plan.Node, g steps.Grid, open int64) map[*plan.Node]*choice {
	here, complete, sealed := map[*plan.Node]*choice{}, true, g.Start < open
	n.Walk(g, func(n *plan.Node, g steps.Grid) {
		here[n] = nil
		if n.Kind == plan.Scan {
			here[n] = r.from.Sharer.choose(r.plan, n, g, sealed, r.stores)
			complete = complete && here[n] != nil
		}
	})
	if !complete {
		return nil
	}
	return here
}

// sharedRows returns the rows of a Scan, out of those of the wider one that was chosen for it.
func (r *root) sharedRows(ctx context.Context, n *plan.Node, g steps.Grid, c *choice) (*steps.Table, error) {
	wider, dropped := c.Scan()
	reader := r.from.Reader
	reader.Refreshing, reader.Role = true, r.plan.RoleOf(n)
	key := *wider.Key
	if c.sealed {
		key.Text = "#sealed " + key.Text
	} else {
		reader.Range = min(reader.Range, r.plan.Grid.End()-r.openFrom(g.Step))
	}
	value, _, err := r.from.Cache.Reuse(ctx, reader, key, g, func(ctx context.Context, g steps.Grid) (cache.Value, error) {
		return r.readWider(ctx, wider, g, c, reader.Role)
	})
	if err != nil {
		return nil, err
	}
	if int64(len(value.Rows)) > r.stores.limits.Series { // The stores say whether the query is over its budget.
		return nil, errUnshared
	}
	r.read.Add(value.Version)
	return filter(r.Account.Until(ctx), value.Table, dropped)
}

// readWider asks the stores for the rows of a wider Scan. They are not charged to the query that happens to come first.
func (r *root) readWider(ctx context.Context, wider *plan.Node, g steps.Grid, c *choice, role plan.Role) (cache.Value, error) {
	if !c.try() {
		return cache.Value{}, errUnshared
	}
	f := plan.NewFragment(wider.Program(r.Lookback), g, nil)
	f.Cap, f.ForCrowd = c.capOf(f, r.stores), c.forCrowd
	result, err := r.scatterShared(ctx, f, role)
	if failure.KindOf(err) == failure.Execution {
		c.bar()
	}
	if err != nil {
		return cache.Value{}, err
	}
	c.found(int64(result.Price.Series))
	if result.Count != nil {
		if c.stands() { // Then it was not for the number of its series.
			c.bar()
		}
		return cache.Value{}, errUnshared
	}
	defer result.Release()
	t, err := operator.Finish(wider, result.Until(ctx))
	if err == nil && (len(t.Annotations) > 0 || slices.ContainsFunc(t.Rows, func(row steps.Row) bool { return row.Histograms != nil })) {
		c.bar()
		err = errUnshared
	}
	return cache.Value{Table: t, Version: result.Version}, err
}

// scatterShared sends a fragment that stands in for those of a node which has some role.
func (r *root) scatterShared(ctx context.Context, f *plan.Fragment, role plan.Role) (dispatch.Result, error) {
	read := cache.NewDependencies()
	if role == plan.Alone && r.from.skips(f) {
		f.Skip = r.from.emptyShards(ctx, f.Root.Selects(f.Grid, r.Lookback), read)
	}
	result, err := r.from.Stores.Scatter(ctx, f)
	read.Add(result.Version)
	result.Version = read.Version()
	return result, err
}

// filter returns the rows that satisfy all matchers. They share t's memory.
func filter(account *budget.Account, t *steps.Table, matchers []*labels.Matcher) (_ *steps.Table, err error) {
	rows := slices.Clone(t.Rows)
	for _, m := range matchers {
		matcher := pattern.Matcher{Matcher: m}
		rows = slices.DeleteFunc(rows, func(row steps.Row) bool {
			matches := false
			if err == nil {
				matches, err = matcher.Match(account, row.Labels.Get(m.Name))
			}
			return !matches
		})
	}
	return &steps.Table{Grid: t.Grid, Rows: rows}, err
}

package scan

import (
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// findShown is find for the series that a query sees. Where HA senders have stored copies of a series,
// the selection has them all, and one of them is live in their place. The finding's view reads them as one.
func (c *Selections) findShown(v *samples.View, r *reading, numbers *arena[int32], account *budget.Account) (finding, error) {
	if v = v.For(r.matchers); !v.Merges() {
		return c.find(v, r, numbers, account)
	}
	const usualCopies = 3 // a pair's, and the series from before it stored copies
	around := reading{selector: r.selector, mostSeries: usualCopies * r.mostSeries}
	around.mint, around.maxt = v.Around(r.mint, r.maxt)
	f, err := c.find(v, &around, numbers, account)
	if err != nil || len(f.live) == 0 {
		return f, err
	}
	var rivals finding
	if matchers := samples.Rivals(r.matchers); matchers != nil {
		around.selector, around.mostSeries = newSelector(new(wire.Encoder), matchers, plan.Grouping{}, plan.Grouping{}), 0
		if rivals, err = c.find(v, &around, numbers, account); err != nil {
			return f, err
		}
	}
	kinship, err := c.kinship(v, r.matchKey, account, f.live, rivals.live)
	if err != nil {
		return f, err
	}
	f.view = v.Joined(kinship)
	if err := account.Reserve(f.view.DistinctBytes(len(f.live))); err != nil {
		return f, err
	}
	live, places := f.live[:0], f.places[:0]
	for i := range f.view.Distinct(f.live, r.mint, r.maxt) {
		live, places = append(live, f.live[i]), append(places, f.places[i])
	}
	if f.live, f.places = live, places; r.mostSeries > 0 && len(live) > r.mostSeries {
		return f, errTooManySeries
	}
	return f, nil
}

// kinship returns the one that is kept for some matchers, once it has these series. It reserves its size.
func (c *Selections) kinship(v *samples.View, matchers identity, account *budget.Account, lists ...[]samples.ID) (k samples.Kinship, err error) {
	matchers[0]++ // The key of a selection is kept under theirs.
	kept := c.get(matchers.in(v))
	k, err = samples.Kinship(kept), account.Reserve(kept.size())
	for i := 0; i < len(lists) && err == nil; i++ {
		k, err = k.With(v, lists[i], account)
	}
	if err == nil && len(k) != len(kept) {
		c.keep(v, matchers.in(v), record(k))
	}
	return k, err
}

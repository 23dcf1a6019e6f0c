package scan

import (
	"cmp"
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// count counts what f selects, from the index alone.
func count(ctx context.Context, f *plan.Fragment, shards []Shard, account *budget.Account) (*partial.Partial, error) {
	var c cardinality.Count
	for _, shard := range shards {
		if err := cmp.Or(ctx.Err(), countShard(ctx, &c, f, shard, account)); err != nil {
			return nil, err
		}
	}
	out := partial.New(partial.Spec{Op: partial.Records}, account)
	return out, out.AddRecord(c.Encode())
}

func countShard(ctx context.Context, c *cardinality.Count, f *plan.Fragment, shard Shard, account *budget.Account) (err error) {
	view := shard.Samples.View()
	defer view.Close()
	if f.Root == nil {
		for _, matchers := range f.Lookup.Matchers {
			series, err := countSeries(c, f, view, matchers, f.Lookup.MinT, f.Lookup.MaxT, 1, account)
			if err != nil {
				return err
			}
			c.Uncounted += series
		}
		return nil
	}
	f.Root.Walk(f.Grid, func(n *plan.Node, g steps.Grid) {
		if n.Kind != plan.Scan || g.Len == 0 || err != nil {
			return
		}
		mint, maxt := n.Window(g, f.Lookback)
		var series float64
		if series, err = countSeries(c, f, view, n.Selector.LabelMatchers, mint, maxt, max(g.Len, f.Grid.Len), account); err != nil {
			return
		}
		if f.Output != plan.SendState || f.Root.Grouping().Empty() || series > float64(f.Quota.Series) {
			c.Uncounted += series
			return
		}
		var sel *selection
		if sel, err = shard.Selections.find(ctx, view, newSelector(n.Selector.LabelMatchers, nil, f.Root.Grouping()), account); err != nil {
			return
		}
		defer account.Release(sel.size)
		one := make([]samples.ID, 0, 1)
		for i, hash := range sel.hashes[:sel.visible(view)] {
			if len(view.Within(one, sel.ids[i:i+1], mint, maxt)) > 0 {
				c.Groups.Add(hash)
			}
		}
	})
	return err
}

func countSeries(c *cardinality.Count, f *plan.Fragment, view *samples.View, matchers []*labels.Matcher, mint, maxt int64, steps int, account *budget.Account) (float64, error) {
	scope := account.Scope()
	defer scope.Close()
	ids, err := view.Select(matchers, 0, scope)
	if err != nil {
		return 0, err
	}
	ids = view.Within(ids[:0], ids, mint, maxt)
	series := float64(len(ids))
	c.Series += series
	if f.Root == nil {
		c.Samples += view.Samples(ids, mint, maxt)
	}
	c.Points += series * float64(steps)

	looked := min(len(ids), 16)
	b := labels.NewBuilder(labels.EmptyLabels())
	for i := range looked {
		l := view.Labels(ids[i*len(ids)/looked])
		if f.Output == plan.SendState && !f.Root.Ranks() {
			l = f.Root.Group(l, b)
		}
		c.LabelBytes += float64(l.ByteSize()) * series / float64(looked)
	}
	return series, nil
}

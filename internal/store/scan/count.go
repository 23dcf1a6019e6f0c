package scan

import (
	"cmp"
	"context"
	"errors"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// pointSeconds is the price of one series at one step.
const pointSeconds = 20e-9

// Answer runs f, or counts what it selects if that is over its cap.
func Answer(ctx context.Context, f *plan.Fragment, shards []Shard, account *budget.Account) (cardinality.Answer, error) {
	if !f.SizeOnly {
		out, err := Run(ctx, f, shards, account)
		if err == nil {
			price := cardinality.Price{CPU: float64(out.Series) * float64(f.Grid.Len) * pointSeconds}
			return cardinality.Answer{Partial: out, Price: price}, nil
		}
		if !errors.Is(err, budget.ErrOverQuota) {
			return cardinality.Answer{}, err
		}
	}
	a := cardinality.Answer{Count: new(cardinality.Count)}
	for _, shard := range shards {
		a.Count.Shards.Add(shard.ID)
		if f.Output > plan.SendSamples {
			continue // the index cannot tell how many labels there are without listing them
		}
		if err := cmp.Or(ctx.Err(), countShard(ctx, a.Count, &a.Price, f, shard, account)); err != nil {
			return cardinality.Answer{}, err
		}
	}
	a.Price.Series, a.Price.Samples = a.Count.Series, a.Count.Samples
	_, a.Count.Sent, _ = a.Count.Bytes(f)
	return a, nil
}

func countShard(ctx context.Context, c *cardinality.Count, price *cardinality.Price, f *plan.Fragment, shard Shard, account *budget.Account) (err error) {
	view := shard.Samples.View()
	defer view.Close()
	if f.Root == nil {
		for _, matchers := range f.Lookup.Matchers {
			series, err := countSeries(c, f, view, matchers, f.Lookup.MinT, f.Lookup.MaxT, account)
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
		if series, err = countSeries(c, f, view, f.Matchers(n), mint, maxt, account); err != nil {
			return
		}
		price.CPU += series * float64(max(g.Len, f.Grid.Len)) * pointSeconds
		hopeless := f.Cap.Series > 0 && series > 1.5*float64(f.Cap.Series)
		if f.Output != plan.SendState || f.Root.Grouping().Empty() || hopeless {
			c.Uncounted += series
			return
		}
		var sel *selection
		if sel, err = shard.Selections.find(ctx, view, newSelector(f.Matchers(n), plan.Unhashed, f.Root.Grouping()), account); err != nil {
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

func countSeries(c *cardinality.Count, f *plan.Fragment, view *samples.View, matchers []*labels.Matcher, mint, maxt int64, account *budget.Account) (float64, error) {
	scope := account.Scope()
	defer scope.Close()
	ids, err := view.Select(matchers, 0, scope)
	if err != nil {
		return 0, err
	}
	ids = view.Within(ids[:0], ids, mint, maxt)
	series := float64(len(ids))
	c.Series += series
	c.Samples += view.Samples(ids, mint, maxt)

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

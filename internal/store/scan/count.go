package scan

import (
	"cmp"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// count returns the size and the price of the scan's fragment, from the index alone.
func (s *Scan) count() (cardinality.Answer, error) {
	f, c := s.fragment, new(cardinality.Count)
	loads := map[*plan.Node]operator.Load{}
	for i, shard := range s.shards {
		c.Shards.Add(shard.ID)
		view, err := s.parts[i].view, s.ctx.Err()
		switch {
		case f.Root != nil:
			f.Root.Walk(f.Grid, func(n *plan.Node, g steps.Grid) {
				if n.Kind == plan.Scan && g.Len > 0 && err == nil {
					mint, maxt := n.Window(g, f.Lookback)
					load := loads[n]
					err = s.countSeries(c, &load, shard, view, f.Matchers(n), mint, maxt)
					loads[n] = load
				}
			})
		case f.Output == plan.SendSamples: // of labels, the index cannot tell how many there are without listing them
			load := loads[nil]
			for _, matchers := range f.Lookup.Matchers {
				err = cmp.Or(err, s.countSeries(c, &load, shard, view, matchers, f.Lookup.MinT, f.Lookup.MaxT))
			}
			loads[nil] = load
		}
		if err != nil {
			return cardinality.Answer{}, err
		}
	}
	for _, load := range loads {
		c.Series, c.Samples, c.Histograms = c.Series+load.Series, c.Samples+load.Samples, c.Histograms+load.Histograms
	}
	_, c.Sent, _ = c.Bytes(f)
	price := cardinality.Price{Series: c.Series, Samples: c.Samples, CPU: s.price.CPU}
	if f.Root != nil {
		price.CPU = operator.Price(f, c.Rows(f), func(n *plan.Node) operator.Load { return loads[n] })
	}
	return cardinality.Answer{Count: c, Price: price}, nil
}

// countSeries adds what one selector reads on one shard to load, and the groups and labels of that to c.
func (s *Scan) countSeries(c *cardinality.Count, load *operator.Load, shard Shard, view *samples.View, matchers []*labels.Matcher, mint, maxt int64) error {
	f, scope := s.fragment, s.account.Scope()
	defer scope.Close()
	ids, err := view.SelectWithin(matchers, mint, maxt, scope)
	if err != nil {
		return err
	}
	series := float64(len(ids))
	addLoad(load, view, ids, mint, maxt)

	looked := min(len(ids), 16)
	b := labels.NewBuilder(labels.EmptyLabels())
	for i := range looked {
		l := view.Labels(ids[i*len(ids)/looked])
		if f.Output == plan.SendState && !f.Root.Ranks() {
			l = f.Root.Group(l, b)
		}
		c.LabelBytes += float64(l.ByteSize()) * series / float64(looked)
	}

	// A shard with far more than its share of the budget's series need not count their groups.
	if hopeless := f.Cap.Series > 0 && series > 1.5*float64(f.Cap.Series); hopeless || f.Output != plan.SendState || f.Root.Grouping().Empty() {
		c.Uncounted += series
		return nil
	}
	sel, err := shard.Selections.find(view, reading{newSelector(matchers, plan.Unhashed, f.Root.Grouping()), mint, maxt}, scope)
	if err != nil {
		return err
	}
	for i, id := range sel.ids {
		for len(ids) > 0 && ids[0] < id {
			ids = ids[1:]
		}
		if len(ids) > 0 && ids[0] == id {
			c.Groups.Add(sel.hashes[i])
		}
	}
	return nil
}

package scan

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// count returns the size and the price of the scan's fragment, from the index alone. A query may be refused
// for that price, so its number of series is exact: those of each selector that overlap one of its windows.
func (s *Scan) count() (cardinality.Answer, error) {
	f, c := s.fragment, &cardinality.Count{Stores: 1}
	if s.isOptional() {
		for _, shard := range s.shards {
			c.Shards.Add(shard.ID)
		}
		return cardinality.Answer{Count: c, Price: cardinality.Price{Series: max(s.price.Series, float64(s.excessCandidates()))}}, nil
	}
	loads := map[*plan.Node]operator.Load{}
	var selected float64
	for i, shard := range s.shards {
		c.Shards.Add(shard.ID)
		view, err := s.parts[i].view, s.ctx.Err()
		var counted []reading
		countOnce := func(n *plan.Node, matchers []*labels.Matcher, mint, maxt int64) error {
			scope := s.account.Scope()
			defer scope.Close()
			search := view.For(matchers).Search([][]*labels.Matcher{matchers}, mint, maxt, scope)
			ids, err := search.Candidates(s.ctx)
			if err != nil {
				return err
			}
			view := search.View()
			ids = slices.DeleteFunc(ids, func(id samples.ID) bool { return !view.Overlaps(id, mint, maxt) })
			r, load := reading{selector: newSelector(&s.space.text, matchers, plan.Grouping{}, plan.Grouping{}), mint: mint, maxt: maxt}, loads[n]
			load.Series, load.Classes = load.Series+float64(len(ids)), load.Classes+float64(len(ids)) // as if no two were alike
			load.Add(view.Volume(ids, mint, maxt), 1)
			loads[n], selected, counted = load, selected+float64(r.newSeries(view, ids, counted)), append(counted, r)
			return s.countGroups(c, shard, view, r, ids)
		}
		switch {
		case f.Root != nil:
			f.Root.Walk(f.Grid, func(n *plan.Node, g steps.Grid) {
				if n.Kind == plan.Scan && g.Len > 0 && err == nil {
					mint, maxt := n.Window(g, f.Lookback)
					err = countOnce(n, f.Matchers(n), mint, maxt)
				}
			})
		case f.Output == plan.SendSamples: // of labels, the index cannot tell how many there are without listing them
			for _, matchers := range f.Lookup.Matchers {
				err = cmp.Or(err, countOnce(nil, matchers, f.Lookup.MinT, f.Lookup.MaxT))
			}
		}
		if err != nil {
			return cardinality.Answer{}, err
		}
	}
	for _, load := range loads {
		c.Series, c.Samples, c.Histograms = c.Series+load.Series, c.Samples+load.Samples, c.Histograms+load.Histograms
	}
	_, c.Sent, _ = c.Bytes(f)
	price := cardinality.Price{Series: selected, Samples: c.Samples, CPU: s.price.CPU}
	if f.Root != nil {
		price.CPU = operator.Price(f, c.Rows(f), func(n *plan.Node) operator.Load { return loads[n] })
	}
	return cardinality.Answer{Count: c, Price: price}, nil
}

// isOptional reports whether the fragment is only tried as a short cut. Its query has another way if it is over its
// cap, so that must cost little to find out, and a rough number of series is all that the answer needs.
func (s *Scan) isOptional() bool { return s.fragment.Cap.Candidates > 0 }

// mostSeries returns how many series one shard may have before the scan stops without reading their labels, or 0 for any number.
func (s *Scan) mostSeries() int {
	if !s.isOptional() {
		return 0
	}
	return int(min(s.fragment.Cap.Series, math.MaxInt32)) * len(s.shards)
}

var errTooManySeries = fmt.Errorf("too many series: %w", budget.ErrOverQuota)

// excessCandidates returns how many series the index may have to go through, if that is over the fragment's cap, or else 0.
func (s *Scan) excessCandidates() (series int64) {
	f := s.fragment
	if f.Cap.Candidates == 0 || f.Root == nil || s.keepsFew(f.Cap.Candidates*int64(len(s.shards))) {
		return 0
	}
	f.Root.Walk(f.Grid, func(n *plan.Node, _ steps.Grid) {
		if n.Kind == plan.Scan {
			series += int64(s.mostMatches([][]*labels.Matcher{f.Matchers(n)}))
		}
	})
	if series <= f.Cap.Candidates*int64(len(s.shards)) {
		return 0
	}
	return series
}

// keepsFew reports whether all the scan's selections are kept, and have at most so many series, with all that are newer than they are.
func (s *Scan) keepsFew(most int64) bool {
	for i, p := range s.parts {
		for _, l := range s.leaves {
			kept := s.shards[i].Selections.get(s.readings[l.reading].key.in(p.view.For(s.readings[l.reading].matchers)))
			if kept == nil {
				return false
			}
			sel, next := kept.selection(), p.view.Generation().Next
			if most -= int64(len(sel.ids)) + int64(next-min(sel.end(), next)); most < 0 || sel.flood > 0 {
				return false
			}
		}
	}
	return true
}

// newSeries returns how many of a reading's series no earlier reading of the same selector has.
func (r reading) newSeries(view *samples.View, ids []samples.ID, earlier []reading) (n int) {
	earlier = slices.DeleteFunc(slices.Clone(earlier), func(e reading) bool { return e.matchKey != r.matchKey })
	for _, id := range ids {
		if !slices.ContainsFunc(earlier, func(e reading) bool { return view.Overlaps(id, e.mint, e.maxt) }) {
			n++
		}
	}
	return n
}

// countGroups adds the groups and labels of a reading's series in one shard to c.
func (s *Scan) countGroups(c *cardinality.Count, shard Shard, view *samples.View, r reading, ids []samples.ID) error {
	f, scope := s.fragment, s.account.Scope()
	defer scope.Close()
	series := float64(len(ids))

	looked := min(len(ids), 16)
	b := labels.NewBuilder(labels.EmptyLabels())
	for i := range looked {
		l := view.Labels(ids[i*len(ids)/looked])
		// Long labels, in every shard, add up to megabytes of garbage.
		if err := scope.Reserve(int64(l.ByteSize())); err != nil {
			return err
		}
		scope.Release(int64(l.ByteSize()))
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
	sel, err := shard.Selections.findShown(view, &reading{selector: newSelector(&s.space.text, r.matchers, plan.Unhashed, f.Root.Grouping()), mint: r.mint, maxt: r.maxt}, &s.space.numbers, scope)
	if err != nil {
		return err
	}
	for i, id := range sel.live {
		for len(ids) > 0 && ids[0] < id {
			ids = ids[1:]
		}
		if len(ids) > 0 && ids[0] == id {
			c.Groups.Add(sel.hashes[sel.places[i]])
		}
	}
	return nil
}

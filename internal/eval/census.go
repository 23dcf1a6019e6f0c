package eval

import (
	"cmp"
	"context"
	"math"
	"math/bits"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/budget"
	"github.com/fanoutdb/fanout/internal/partial"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/samples"
	"github.com/fanoutdb/fanout/internal/steps"
	"github.com/fanoutdb/fanout/internal/wire"
)

// A census counts what a fragment selects.
type census struct {
	series, points, samples float64
	labelBytes              float64 // of the row that each series goes into
	uncounted               float64 // series whose groups are not in the sketch
	groups                  sketch
}

func (c *census) counts() [5]*float64 {
	return [...]*float64{&c.series, &c.points, &c.samples, &c.labelBytes, &c.uncounted}
}

func (c *census) add(other *census) {
	for i, n := range other.counts() {
		*c.counts()[i] += *n
	}
	for i, rank := range other.groups {
		c.groups[i] = max(c.groups[i], rank)
	}
}

func (c *census) encode() []byte {
	var e wire.Encoder
	for _, n := range c.counts() {
		e.Float(*n)
	}
	return append(e.B, c.groups[:]...)
}

func decodeCensus(b []byte) (c census, err error) {
	d := wire.NewDecoder(b)
	for _, n := range c.counts() {
		*n = d.Float()
	}
	copy(c.groups[:], d.Take(len(c.groups)))
	return c, d.Finish()
}

func (c *census) rows(f *plan.Fragment) float64 {
	if f.Task == plan.SendState && f.Root.Grouping().Empty() {
		return min(c.series, 1)
	}
	return min(c.series, c.uncounted+c.groups.distinct())
}

// bytes is partial.Spec.Estimate for f.
func (c *census) bytes(f *plan.Fragment) (memory, sent, table float64) {
	if f.Task == plan.SendSamples {
		const onWire, inEngine = 11, 4 // bytes a sample; and see Samples
		sent = c.labelBytes + onWire*c.samples
		return (1 + inEngine) * sent, sent, sent
	}
	spec := partial.Spec{Op: partial.Rows, Grid: f.Grid}
	if f.Task == plan.SendState {
		spec, _, _ = specOf(f.Root, f.Grid, []float64{1}) // a guess, if it is not a number
	}
	return spec.Estimate(partial.Shape{Series: c.series, Groups: c.rows(f), LabelBytes: c.labelBytes / max(c.series, 1)})
}

// runCensus is a store's part of an estimate.
func runCensus(ctx context.Context, f *plan.Fragment, shards []Shard, account *budget.Account) (*partial.Partial, error) {
	var c census
	for _, shard := range shards {
		if err := cmp.Or(ctx.Err(), c.countShard(f, shard, account)); err != nil {
			return nil, err
		}
	}
	out := partial.New(partial.Spec{Op: partial.Records}, account)
	return out, out.AddRecord(c.encode())
}

func (c *census) countShard(f *plan.Fragment, shard Shard, account *budget.Account) (err error) {
	view := shard.Samples.View()
	defer view.Close()
	if f.Root == nil {
		for _, matchers := range f.Lookup.Matchers {
			series, err := c.countSeries(f, view, matchers, f.Lookup.MinT, f.Lookup.MaxT, 1, account)
			if err != nil {
				return err
			}
			c.samples += series * view.SamplesEach(f.Lookup.MinT, f.Lookup.MaxT)
			c.uncounted += series
		}
		return nil
	}
	f.Root.Walk(f.Grid, func(n *plan.Node, g steps.Grid) {
		if n.Kind != plan.Scan || g.Len == 0 || err != nil {
			return
		}
		mint, maxt := n.Window(g, f.Lookback)
		var series float64
		if series, err = c.countSeries(f, view, n.Selector.LabelMatchers, mint, maxt, max(g.Len, f.Grid.Len), account); err != nil {
			return
		}
		if f.Task != plan.SendState || f.Root.Grouping().Empty() || series > float64(f.Allowance.Series) {
			c.uncounted += series
			return
		}
		var sel *selection
		if sel, err = shard.Selections.find(view, newSelector(n.Selector.LabelMatchers, nil, f.Root.Grouping()), account); err != nil {
			return
		}
		defer account.Release(sel.size)
		one := make([]samples.ID, 0, 1)
		for i, hash := range sel.hashes[:sel.visible(view)] {
			if len(view.Within(one, sel.ids[i:i+1], mint, maxt)) > 0 {
				c.groups.add(hash)
			}
		}
	})
	return err
}

func (c *census) countSeries(f *plan.Fragment, view *samples.View, matchers []*labels.Matcher, mint, maxt int64, steps int, account *budget.Account) (float64, error) {
	scope := account.Scope()
	defer scope.Close()
	ids, err := view.Select(matchers, 0, scope)
	if err != nil {
		return 0, err
	}
	ids = view.Within(ids[:0], ids, mint, maxt)
	series := float64(len(ids))
	c.series += series
	c.points += series * float64(steps)

	looked := min(len(ids), 16)
	b := labels.NewBuilder(labels.EmptyLabels())
	for i := range looked {
		l := view.Labels(ids[i*len(ids)/looked])
		if f.Task == plan.SendState && !f.Root.Ranks() {
			l = f.Root.Group(l, b)
		}
		c.labelBytes += float64(l.ByteSize()) * series / float64(looked)
	}
	return series, nil
}

// A sketch counts distinct hashes to about 3% (HyperLogLog).
type sketch [1 << sketchBits]uint8

const sketchBits = 10

func (s *sketch) add(hash uint32) {
	i := hash >> (32 - sketchBits)
	s[i] = max(s[i], uint8(bits.LeadingZeros32(hash<<sketchBits|1<<(sketchBits-1))+1))
}

func (s *sketch) distinct() float64 {
	const m = 1 << sketchBits
	var sum, unused float64
	for _, rank := range s {
		if sum += math.Ldexp(1, -int(rank)); rank == 0 {
			unused++
		}
	}
	if n := 0.72 * m * m / sum; n > 2.5*m || unused == 0 {
		return n
	}
	return m * math.Log(m/unused)
}

package eval

import (
	"cmp"
	"context"
	"fmt"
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

// A cost is what the index says of a fragment, if no series is filtered out.
type cost struct {
	budget.Work
	rows          int64
	memory, table int64 // bytes of the merged partial, and of its result
	onStores      int64 // bytes of all stores' partials
	sample        int   // for a quantile in brackets, as Piece.Sample; Transfer counts on it
}

// An Estimate is what a query would cost without the cache, by the index alone.
type Estimate struct {
	budget.Work
	Rows        int64  `json:"rows"`              // the most that any stage has
	MemoryBytes int64  `json:"memoryBytes"`       // of the largest stage, if in one piece
	Pieces      int64  `json:"pieces"`            // into which that stage is cut, if it can be
	Refusal     string `json:"refusal,omitempty"` // by a budget
}

// Cost sizes up a plan, and reads no samples.
func Cost(ctx context.Context, p *plan.Plan, c Cluster, account *budget.Account) (Estimate, error) {
	e, limits := Estimate{Pieces: 1}, account.Limits()
	for _, x := range p.Root.Exchanges(p.Grid, plan.Partition{}) {
		stage, err := estimate(ctx, c, plan.NewFragment(programOf(x.Node, p.Lookback), x.Grid, nil), limits)
		if err != nil {
			return e, err
		}
		e.Work = sumWork(e.Work, stage.Work)
		e.Rows, e.MemoryBytes = max(e.Rows, stage.rows), max(e.MemoryBytes, stage.memory)
		if stage.memory > wholePieces*limits.Piece {
			e.Pieces = max(e.Pieces, max(stage.memory, stage.Transfer)/limits.Piece+1)
		}
	}
	if err := account.Spend(e.Work); err != nil {
		e.Refusal = err.Error()
	}
	return e, nil
}

func sumWork(a, b budget.Work) budget.Work {
	return budget.Work{Series: max(a.Series, b.Series), Points: a.Points + b.Points, Transfer: a.Transfer + b.Transfer}
}

// estimate asks every store for a census of f.
func estimate(ctx context.Context, c Cluster, f *plan.Fragment, limits budget.Limits) (cost, error) {
	// A shard with far more than its share of series need not count their groups.
	f = f.With(plan.Allowance{Series: limits.Series / int64(c.Shards()) * 3 / 2})
	f.Inputs, f.Estimate = nil, true
	merged, err := c.Scatter(ctx, f)
	if err != nil {
		return cost{}, err
	}
	defer merged.Release()

	var all census
	var onStores, transfer float64
	for _, record := range merged.Records() {
		store, err := decodeCensus(record)
		if err != nil {
			return cost{}, fmt.Errorf("decoding a census: %w", err)
		}
		held, sent, _ := store.bytes(f)
		onStores, transfer = onStores+held, transfer+sent
		all.add(&store)
	}
	memory, _, table := all.bytes(f)
	sample, share := planBrackets(f, all.series, all.rows(f))
	transfer -= (1 - share) * 8 * all.series * float64(f.Grid.Len)
	return cost{
		sample: sample,
		Work:   budget.Work{Series: clamp(all.series), Points: clamp(all.points), Transfer: clamp(transfer)},
		rows:   clamp(all.rows(f)), memory: clamp(memory), table: clamp(table), onStores: clamp(onStores),
	}, nil
}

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
		if err := cmp.Or(ctx.Err(), c.countShard(f, shard.Samples, account)); err != nil {
			return nil, err
		}
	}
	out := partial.New(partial.Spec{Op: partial.Records}, account)
	return out, out.AddRecord(c.encode())
}

func (c *census) countShard(f *plan.Fragment, db *samples.DB, account *budget.Account) (err error) {
	view := db.View()
	defer view.Close()
	if f.Root == nil {
		for _, matchers := range f.Lookup.Matchers {
			_, n := view.Estimate(matchers, f.Lookup.MinT, f.Lookup.MaxT)
			c.samples += float64(n)
			c.uncounted += c.countSeries(f, view, matchers, f.Lookup.MinT, f.Lookup.MaxT, 1)
		}
		return nil
	}
	f.Root.Walk(f.Grid, func(n *plan.Node, g steps.Grid) {
		if n.Kind != plan.Scan || g.Len == 0 || err != nil {
			return
		}
		mint, maxt := n.Window(g, f.Lookback)
		series := c.countSeries(f, view, n.Selector.LabelMatchers, mint, maxt, max(g.Len, f.Grid.Len))
		if f.Task != plan.SendState || f.Root.Grouping().Empty() || series > float64(f.Allowance.Series) {
			c.uncounted += series
			return
		}
		var sel *selection
		if sel, err = findSelection(view, newSelector(n.Selector.LabelMatchers, nil, f.Root.Grouping()), account); err != nil {
			return
		}
		one := make([]samples.ID, 0, 1)
		for i, hash := range sel.hashes[:sel.visible(view)] {
			if len(view.Within(one, sel.ids[i:i+1], mint, maxt)) > 0 {
				c.groups.add(hash)
			}
		}
	})
	return err
}

func (c *census) countSeries(f *plan.Fragment, view *samples.View, matchers []*labels.Matcher, mint, maxt int64, steps int) float64 {
	ids := view.Select(nil, matchers, 0)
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
	return series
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

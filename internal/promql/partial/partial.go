// Package partial holds aggregations that are not finished yet, in a form that
// merges.
//
// What Finish returns depends only on which samples were added: not on their
// order, nor on how they were spread over partials, nor on the order of merges.
// So sums are exact until their one rounding, and every tie has a rule. That
// frees replicas, block layouts, merge trees and caches from agreeing on an
// order.
//
// Each shard counts once: a partial knows the shards that it covers, and a
// merge refuses overlap.
package partial

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// A Spec says what a partial computes. Only partials of one Spec merge.
type Spec struct {
	Op         Op
	Grid       steps.Grid
	Param      []float64 // k or q: one value, or one for each step
	ValueLabel string    // of CountValues
	Limit      int       // of Strings and LabelSets: keep the least so many; 0 keeps all
	Operator   int       // for the Site of the annotations that Finish raises
	// Tiered says that each group keeps the least tier of its rows. A ranking then ranks each tier apart,
	// and a sum warns as if it had met its rows in that order (clash.go).
	Tiered bool
	// Replays says that a mean or a variance of a few values has the last bit that Prometheus gives: see few.go.
	Replays bool
}

func (s *Spec) param(step int) float64 {
	if len(s.Param) == 1 {
		return s.Param[0]
	}
	return s.Param[step]
}

// A Handle names a group of one partial. Handles count up from 0.
type Handle int32

// A Partial is one aggregation's state for some groups at every step of a grid.
// It is not safe for concurrent use. Once its account refuses it memory, it
// fails every call.
type Partial struct {
	Shards      topology.ShardSet
	Series      int64             // series read; merges add it up
	Annotations steps.Annotations // raised so far; Finish passes them on

	// Evidence holds extra states, from which the caller can tell whether the
	// whole input would have raised an error that no shard sees alone. They
	// travel and merge with the partial, index by index, and may be nil.
	Evidence []*Partial

	spec    Spec
	state   state
	groups  []labels.Labels // by handle
	tiers   []int64         // by handle, if the spec is Tiered
	tier    int64           // of the row that is being added, likewise
	handles map[labels.Labels]Handle
	ignored *steps.Annotation // made when a histogram is first left out
	records [][]byte
	sorted  sortedSet
	meter   meter
}

// New returns an empty partial, which reserves memory from account as it grows.
func New(spec Spec, account *budget.Account) *Partial {
	p := &Partial{spec: spec, handles: map[labels.Labels]Handle{}, meter: meter{account: account}}
	p.state = aggregators[spec.Op].state(p)
	return p
}

// Until has the work on p, and on its evidence, end with ctx from now on. It returns p.
func (p *Partial) Until(ctx context.Context) *Partial {
	p.meter.account = p.meter.account.Until(ctx)
	for _, e := range p.Evidence {
		if e != nil {
			e.Until(ctx)
		}
	}
	return p
}

// Spec returns what p computes.
func (p *Partial) Spec() Spec { return p.spec }

// Size returns the bytes of memory that p and its evidence hold.
func (p *Partial) Size() int64 {
	n := p.meter.used
	for _, e := range p.Evidence {
		if e != nil {
			n += e.Size()
		}
	}
	return n
}

// Release gives p's memory back to its account. Tables from Finish stay valid.
func (p *Partial) Release() {
	p.meter.release()
	p.releaseEvidence()
}

// DropEvidence leaves p without any.
func (p *Partial) DropEvidence() {
	p.releaseEvidence()
	p.Evidence = nil
}

func (p *Partial) releaseEvidence() {
	for _, e := range p.Evidence {
		if e != nil {
			e.Release()
		}
	}
}

// groupSize is an entry each in groups, tiers and handles, with their slack.
const groupSize = 80

// Group finds or makes the group with these labels.
func (p *Partial) Group(l labels.Labels) (Handle, error) {
	if g, ok := p.handles[l]; ok {
		return g, p.meter.err
	}
	if p.meter.take(groupSize + int64(l.ByteSize())) {
		p.state.grow((len(p.groups) + 1) * p.spec.Grid.Len)
	}
	if p.meter.err != nil {
		return 0, p.meter.err
	}
	g := Handle(len(p.groups))
	p.groups = append(p.groups, l)
	p.handles[l] = g
	if p.spec.Tiered {
		p.tiers = append(p.tiers, math.MaxInt64)
	}
	return g, nil
}

// FirstOf is Group for one of about so many. If it is the first, and they are small, their memory is taken at once and never copied.
func (p *Partial) FirstOf(groups int, l labels.Labels) (Handle, error) {
	const mostCells = 1 << 15
	switch p.state.(type) {
	case *total, *extreme, *counter:
		if cells := groups * p.spec.Grid.Len; len(p.groups) == 0 && cells <= mostCells {
			p.meter.expected = cells
		}
	}
	g, err := p.Group(l)
	p.meter.expected = 0
	return g, err
}

// Add adds one series to a group. It keeps none of the row's slices or histograms.
func (p *Partial) Add(g Handle, row steps.Row) error {
	if !p.meter.goesOn() {
		return p.meter.err
	}
	if p.spec.Tiered {
		p.tier = row.Tier
		p.meetTier(g, row.Tier)
	}
	first := p.cell(g, 0)
	p.state.add(first, row.Floats, row.Labels)
	for step, h := range row.Histograms {
		if h != nil && p.meter.goesOn() {
			p.state.addHistogram(first+step, h, row.Labels)
		}
	}
	return p.meter.err
}

func (p *Partial) meetTier(g Handle, tier int64) { p.tiers[g] = min(p.tiers[g], tier) }

// tierLabel sets the tiers of a ranking's group apart. No series has it, as it is not UTF-8.
const tierLabel = "\xfftier"

// AddRows adds each row to the group that groupOf gives for its labels.
func (p *Partial) AddRows(rows []steps.Row, groupOf func(labels.Labels) labels.Labels) error {
	for _, row := range rows {
		group := groupOf(row.Labels)
		if _, ranks := p.state.(*ranking); ranks && p.spec.Tiered {
			group = labels.NewBuilder(group).Set(tierLabel, strconv.FormatInt(row.Tier, 10)).Labels()
		}
		g, err := p.Group(group)
		if err == nil {
			err = p.Add(g, row)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// AddFloats adds a stretch of one series, which begins at step first. TopK,
// BottomK and LimitK need the series' labels, and so need Add.
func (p *Partial) AddFloats(g Handle, first int, values []float64) error {
	if first+len(values) > p.spec.Grid.Len {
		panic("partial: values run past the grid")
	}
	if p.meter.err == nil {
		p.state.add(p.cell(g, first), values, labels.EmptyLabels())
	}
	return p.meter.err
}

// AddRecord adds a copy of b to a bag that travels with p, for what is not a
// dense row, such as raw samples. A merge unites the bags.
func (p *Partial) AddRecord(b []byte) error {
	if p.meter.take(int64(len(b))) {
		p.records = push(&p.meter, p.records, slices.Clone(b))
	}
	return p.meter.err
}

// Records returns the bag, read only. Its order follows that of the merges, and
// must not reach a result.
func (p *Partial) Records() [][]byte { return p.records }

// cell numbers a group's steps consecutively. States are arrays of cells.
func (p *Partial) cell(g Handle, step int) int { return int(g)*p.spec.Grid.Len + step }
func (p *Partial) step(cell int) int           { return cell % p.spec.Grid.Len }

// Annotate takes in annotations on the partial's grid.
func (p *Partial) Annotate(annos steps.Annotations) error {
	if len(annos) == 0 {
		return p.meter.err
	}
	made := p.meter.account.Scope()
	p.meter.err = cmp.Or(p.meter.err, p.Annotations.Add(made, annos...))
	size := made.Held()
	made.Close()
	p.meter.take(size)
	return p.meter.err
}

// ignore notes that the aggregator left out a histogram.
func (p *Partial) ignore(cell int) {
	if p.ignored == nil {
		p.ignored = new(p.spec.annotationOf(annotations.NewHistogramIgnoredInAggregationInfo(p.spec.Op.String(), nowhere)))
	}
	p.Annotations.Raise(*p.ignored, p.step(cell), p.spec.Grid.Len)
}

// byLabels returns the handles in the order of their labels.
func (p *Partial) byLabels() []Handle {
	order := make([]Handle, len(p.groups))
	for i := range order {
		order[i] = Handle(i)
	}
	slices.SortFunc(order, func(a, b Handle) int { return labels.Compare(p.groups[a], p.groups[b]) })
	return order
}

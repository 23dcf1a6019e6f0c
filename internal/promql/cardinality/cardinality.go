// Package cardinality is what stores say of a fragment from their indexes: its price,
// and the size of one that is too large to answer.
//
// The figures of all stores add up. They are upper bounds on series, since nothing is
// evaluated and so nothing is filtered out.
package cardinality

import (
	"math"
	"math/bits"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// An Answer is what some shards make of a fragment.
type Answer struct {
	Partial *partial.Partial // of those that ran it; nil if none did
	Count   *Count           // of those that found it over its cap; nil if none did
	Price   Price            // of both
	Settled pairs.Settled    // of the partial
}

// Shards returns the shards that the answer covers.
func (a Answer) Shards() (all topology.ShardSet) {
	if a.Partial != nil {
		all.Union(a.Partial.Shards)
	}
	if a.Count != nil {
		all.Union(a.Count.Shards)
	}
	return all
}

// Unlist takes a shard out of Shards, since its series are to count as another's.
func (a Answer) Unlist(shard int) {
	if a.Partial != nil {
		a.Partial.Shards.Remove(shard)
	}
	if a.Count != nil {
		a.Count.Shards.Remove(shard)
	}
}

// A Price is what it costs to run a fragment. A store knows it before it reads any sample.
// It orders the store's queue, counts against the query's budgets, and shows in explain and stats.
type Price struct {
	Series, Samples float64
	CPU             float64 // seconds
}

func (p *Price) Add(other Price) {
	*p = Price{p.Series + other.Series, p.Samples + other.Samples, p.CPU + other.CPU}
}

// Work returns the price as budgets count it.
func (p Price) Work() budget.Work {
	return budget.Work{Series: budget.Bound(p.Series), Samples: budget.Bound(p.Samples), CPU: p.CPU}
}

// Exceeds reports whether the price of so many shards is over a cap.
func (p Price) Exceeds(c plan.Cap, shards int) bool {
	return c.Series > 0 && p.Series > float64(c.Series)*float64(shards) || c.CPU > 0 && p.CPU > c.CPU*float64(shards)
}

func (p Price) Encode(e *wire.Encoder) {
	for _, n := range [...]float64{p.Series, p.Samples, p.CPU * 1e9} {
		e.Varint(budget.Bound(n))
	}
}

// DecodePrice reads what Encode wrote.
func DecodePrice(d *wire.Decoder) Price {
	next := func() float64 { return float64(max(d.Varint(), 0)) }
	return Price{next(), next(), next() / 1e9}
}

// A Count is the size of what a fragment selects, on one store or on several.
type Count struct {
	Shards          topology.ShardSet
	Stores          float64 // that have counted, each of which would be sent the fragment
	Series, Samples float64
	Histograms      float64 // those of the series that have native histograms
	LabelBytes      float64 // of the row that each series goes into
	Sent            float64 // the bytes of each store's partial on the wire, added up
	Uncounted       float64 // series whose groups are not in the sketch
	Groups          Sketch
}

func (c *Count) counts() [7]*float64 {
	return [...]*float64{&c.Stores, &c.Series, &c.Samples, &c.Histograms, &c.LabelBytes, &c.Sent, &c.Uncounted}
}

// Add takes in another store's count.
func (c *Count) Add(other *Count) {
	c.Shards.Union(other.Shards)
	for i, n := range other.counts() {
		*c.counts()[i] += *n
	}
	for i, rank := range other.Groups {
		c.Groups[i] = max(c.Groups[i], rank)
	}
}

func (c *Count) Encode(e *wire.Encoder) {
	c.Shards.Encode(e)
	for _, n := range c.counts() {
		e.Varint(budget.Bound(*n))
	}
	e.B = append(e.B, c.Groups[:]...)
}

// DecodeCount reads what Encode wrote.
func DecodeCount(d *wire.Decoder) *Count {
	c := &Count{Shards: topology.DecodeShardSet(d)}
	for _, n := range c.counts() {
		*n = float64(max(d.Varint(), 0))
	}
	copy(c.Groups[:], d.Take(len(c.Groups)))
	return c
}

// Rows estimates the rows of f's result.
func (c *Count) Rows(f *plan.Fragment) float64 {
	if f.Output == plan.SendState && f.Root.Grouping().Empty() {
		return min(c.Series, 1)
	}
	return min(c.Series, c.Uncounted+c.Groups.Distinct())
}

// Bytes estimates the size of f's partial in memory and on the wire, and of its result.
func (c *Count) Bytes(f *plan.Fragment) (memory, sent, table float64) {
	if f.Output == plan.SendSamples {
		const onWire, inEngine = 11, 4 // bytes a sample
		samples := c.Samples
		if f.Grid.Len > 1 {
			samples = min(samples, c.Series*float64(f.Grid.Len))
		}
		sent = c.LabelBytes + onWire*samples
		return (1 + inEngine) * sent, sent, sent
	}
	spec := partial.Spec{Op: partial.Rows, Grid: f.Grid}
	if f.Output == plan.SendState {
		spec = operator.StateOf(f.Root, f.Grid)
	}
	memory, sent, table = spec.Estimate(partial.Shape{Series: c.Series, Groups: c.Rows(f), LabelBytes: c.LabelBytes / max(c.Series, 1)})
	const histogramBytes = 500 // with some 40 buckets
	more := min(c.Rows(f), c.Histograms) * float64(f.Grid.Len) * histogramBytes
	return memory + more, sent + more, table + more
}

// A Sketch counts distinct hashes to about 3% (HyperLogLog).
type Sketch [1 << sketchBits]uint8

const sketchBits = 10

func (s *Sketch) Add(hash uint32) {
	i := hash >> (32 - sketchBits)
	s[i] = max(s[i], uint8(bits.LeadingZeros32(hash<<sketchBits|1<<(sketchBits-1))+1))
}

// Distinct returns how many different hashes were added.
func (s *Sketch) Distinct() float64 {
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

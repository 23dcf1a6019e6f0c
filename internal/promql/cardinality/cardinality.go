// Package cardinality estimates the size of a fragment from the stores' indexes.
//
// Each store counts what the fragment selects, and the counts add up. They are upper
// bounds on series, since nothing is evaluated and so nothing is filtered out.
package cardinality

import (
	"math"
	"math/bits"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// A Count is what a fragment selects, on one store or on all.
type Count struct {
	Series, Points, Samples float64
	LabelBytes              float64 // of the row that each series goes into
	Uncounted               float64 // series whose groups are not in the sketch
	Groups                  Sketch
}

func (c *Count) counts() [5]*float64 {
	return [...]*float64{&c.Series, &c.Points, &c.Samples, &c.LabelBytes, &c.Uncounted}
}

// Add takes in another store's count.
func (c *Count) Add(other *Count) {
	for i, n := range other.counts() {
		*c.counts()[i] += *n
	}
	for i, rank := range other.Groups {
		c.Groups[i] = max(c.Groups[i], rank)
	}
}

func (c *Count) Encode() []byte {
	var e wire.Encoder
	for _, n := range c.counts() {
		e.Float(*n)
	}
	return append(e.B, c.Groups[:]...)
}

// Decode reads what Encode wrote.
func Decode(b []byte) (c Count, err error) {
	d := wire.NewDecoder(b)
	for _, n := range c.counts() {
		*n = d.Float()
	}
	copy(c.Groups[:], d.Take(len(c.Groups)))
	return c, d.Finish()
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
		sent = c.LabelBytes + onWire*c.Samples
		return (1 + inEngine) * sent, sent, sent
	}
	spec := partial.Spec{Op: partial.Rows, Grid: f.Grid}
	if f.Output == plan.SendState {
		spec = operator.StateOf(f.Root, f.Grid)
	}
	return spec.Estimate(partial.Shape{Series: c.Series, Groups: c.Rows(f), LabelBytes: c.LabelBytes / max(c.Series, 1)})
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

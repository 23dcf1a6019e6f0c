package partial

import (
	"math"
	"strconv"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// counts is an array of sample counts.
type counts []int64

func (c counts) add(first int, values []float64) {
	done := countPresent(c[first:], values)
	c, values = c[first+done:first+len(values)], values[done:]
	for i, v := range values {
		var present int64
		if !steps.IsAbsent(v) {
			present = 1
		}
		c[i] += present
	}
}

// encode writes runs of equal counts, since series mostly outlive many steps.
func (c counts) encode(e *wire.Encoder, from, to int) {
	for from < to {
		n := 1
		for from+n < to && c[from+n] == c[from] {
			n++
		}
		e.Int(n)
		e.Uvarint(uint64(c[from]))
		from += n
	}
}

func (c counts) merge(d *decoder, from, to int) {
	for from < to {
		n, count := d.Int(), d.Uvarint()
		if n == 0 || n > to-from || count > 1<<40 {
			d.Fail(wire.ErrMalformed)
			return
		}
		for i := range n {
			c[from+i] += int64(count)
		}
		from += n
	}
}

// counter is count and, counting to one at most, group.
type counter struct {
	p      *Partial
	most   int64
	counts counts
}

func (c *counter) grow(cells int) { c.counts = extend(&c.p.meter, c.counts, cells, 0) }

func (c *counter) add(first int, values []float64, _ labels.Labels) { c.counts.add(first, values) }

func (c *counter) addHistogram(cell int, _ *histogram.FloatHistogram, _ labels.Labels) {
	c.counts[cell]++
}

func (c *counter) encode(e *wire.Encoder, from, to int) { c.counts.encode(e, from, to) }
func (c *counter) merge(d *decoder, from, to int)       { c.counts.merge(d, from, to) }

func (c *counter) finish(out *result, group labels.Labels, from, _ int) {
	out.fill(group, func(step int) float64 {
		if n := c.counts[from+step]; n > 0 {
			return float64(min(n, c.most))
		}
		return steps.Absent
	})
}

// valueCounter is count_values: a count that sends each sample on to the group
// that has its value as a label. The groups that it is given stay empty.
type valueCounter struct {
	counter
	targets map[valueOfGroup]Handle // saves building labels for every sample
}

type valueOfGroup struct {
	group Handle
	bits  uint64
}

func newValueCounter(p *Partial) state {
	return &valueCounter{counter{p: p, most: math.MaxInt64}, map[valueOfGroup]Handle{}}
}

func (c *valueCounter) add(first int, values []float64, _ labels.Labels) {
	const targetSize = 48
	group, firstStep := Handle(first/c.p.spec.Grid.Len), c.p.step(first)
	for i, end := 0, 0; i < len(values); i = end { // a run of equal values at a time
		key := valueOfGroup{group, math.Float64bits(values[i])}
		for end < len(values) && math.Float64bits(values[end]) == key.bits {
			end++
		}
		if steps.IsAbsent(values[i]) {
			continue
		}
		target, ok := c.targets[key]
		if !ok {
			target, ok = c.target(group, strconv.FormatFloat(values[i], 'f', -1, 64))
			if !ok || !c.p.meter.take(targetSize) {
				return
			}
			c.targets[key] = target
		}
		c.counts.add(c.p.cell(target, firstStep+i), values[i:end])
	}
}

func (c *valueCounter) addHistogram(cell int, h *histogram.FloatHistogram, _ labels.Labels) {
	if target, ok := c.target(Handle(cell/c.p.spec.Grid.Len), h.String()); ok {
		c.counts[c.p.cell(target, c.p.step(cell))]++
	}
}

func (c *valueCounter) target(group Handle, value string) (Handle, bool) {
	target, err := c.p.Group(labels.NewBuilder(c.p.groups[group]).Set(c.p.spec.ValueLabel, value).Labels())
	return target, err == nil
}

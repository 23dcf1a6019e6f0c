package native

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// A Cursor decodes the histograms of a series. It is fastest when it moves forward. The zero value
// is ready for Reset.
type Cursor struct {
	series     *Series
	first, end int // the numbers of the open run's histograms
	run        int
	rowOfFirst int
	index      int // of the histogram that it is at

	table
	schema               int32
	threshold            float64
	bounds               []float64 // never overwritten, since Prometheus shares them between copies of a histogram
	whole                layout
	negatives, positives int
	sum, count, zero     column
	lists                bucketLists
	groups               []group // the negative buckets' and then the positive ones', once a bucket is read
	vector               bool    // readGroupsVector may read them
	ref                  rowRef

	stretches decoder // of the run: their count, then each one's first row and layout
	own       stretch // the last that was decoded
	unread    decoder // the stretches after that one, or nil before the first
	left      int     // how many those are
	scratch   histogram.FloatHistogram
}

// Reset aims the cursor at a series, which it may not read until after Seek.
func (c *Cursor) Reset(s *Series) { c.series, c.first, c.end, c.run = s, 0, 0, -1 }

// Size returns roughly the bytes that c holds.
func (c *Cursor) Size() int64 { return int64(64*lanes*cap(c.groups) + 8*len(c.bounds)) }

// Near reports whether histogram i is in the run that the cursor has open, so that Seek costs nothing.
func (c *Cursor) Near(i int) bool { return c.first <= i && i < c.end }

// Seek moves to histogram i.
func (c *Cursor) Seek(i int) {
	if c.index = i; !c.Near(i) {
		c.seekRun(i)
	}
}

func (c *Cursor) seekRun(i int) {
	s := c.series
	if c.run++; i != c.end {
		c.run, _ = slices.BinarySearch(s.starts, i+1)
		c.run--
	}
	r := &s.runs[c.run]
	c.first, c.end, c.rowOfFirst = s.starts[c.run], s.starts[c.run]+r.Len(), int(r.from)
	if c.open(r); c.run+1 < len(s.runs) {
		s.runs[c.run+1].prefetch()
	}
}

// decodeRow decodes a row of a run that is in no series. The result is valid until the next call.
func (c *Cursor) decodeRow(r *Run, i int16) *histogram.FloatHistogram {
	c.open(r)
	c.readExact(int(i), &c.scratch)
	return &c.scratch
}

func (c *Cursor) open(r *Run) {
	d := c.table.open(r.Data)
	c.schema, c.threshold = int32(d.varint()), d.bound()
	if !(c.threshold >= 0) { // Writes refuse these now. Prometheus's code never ends its search for a NaN.
		c.threshold = 0
	}
	c.openBounds(&d)
	c.whole.decode(&d)
	c.negatives, c.positives = countBuckets(c.whole.negative), countBuckets(c.whole.positive)
	c.sum.open(&d, c.single, &c.used)
	c.count.open(&d, c.single, &c.used)
	c.zero.open(&d, c.single, &c.used)
	c.lists.open(&d, c.negatives+c.positives, c.single)
	c.groups, c.vector, c.ref.raw = c.groups[:0], vectors && cap(r.Data)-len(r.Data) >= chunk.Slack, c.flags&rawCounts != 0
	c.stretches, c.unread = d, nil
}

func (c *Cursor) openBounds(d *decoder) {
	n := int(d.uvarint())
	start, same := *d, n == len(c.bounds)
	for i := range n {
		bound := d.bound()
		same = same && math.Float64bits(bound) == math.Float64bits(c.bounds[i])
	}
	if !same {
		c.bounds = nil
		for range n {
			c.bounds = append(c.bounds, start.bound())
		}
	}
}

// Gauge reports whether the histogram is a gauge.
func (c *Cursor) Gauge() bool { return c.flags&gauge != 0 }

// Hint returns the histogram's counter reset hint. As in Prometheus's storage, a reset is never
// marked, and the absence of one is marked where it is known: not after a break, a float or a stale
// marker, nor where the sender has declared a reset or changed its kind of counts, nor at the start of a block (HintsFrom). There Prometheus always begins a chunk.
func (c *Cursor) Hint() histogram.CounterResetHint {
	s, i := c.series, c.index
	switch {
	case c.Gauge():
		return histogram.GaugeType
	case i == 0 || s.T[i-1] < HintsFrom(s.T[i]) || i == c.first && len(s.BreaksIn(i-1, i)) > 0 || s.followsFloat(i):
		return histogram.UnknownCounterReset
	case i == c.first && (c.isDeclared() || (c.flags^s.runs[c.run-1].Data[1])&floatKind != 0):
		return histogram.UnknownCounterReset
	}
	return histogram.NotCounterReset
}

func (c *Cursor) isDeclared() bool {
	return c.flags&declared != 0 && c.index == c.first && c.rowOfFirst == 0
}

// ReadToCopy is Read for an Encoder: the hint is the one that the histogram was stored with.
func (c *Cursor) ReadToCopy(h *histogram.FloatHistogram) {
	if c.readExact(c.rowOfFirst+c.index-c.first, h); c.isDeclared() {
		h.CounterResetHint = histogram.CounterReset
	}
	if c.flags&floatKind != 0 {
		h.CounterResetHint |= FloatCounts
	}
}

// Width returns how many buckets, spans and custom bounds the histogram's run has together.
func (c *Cursor) Width() int { return c.width }

// Read overwrites h with the histogram, and reuses its slices.
func (c *Cursor) Read(h *histogram.FloatHistogram) {
	c.readExact(c.rowOfFirst+c.index-c.first, h)
	h.CounterResetHint = c.Hint()
}

// ReadPadded is Read, but gives h an empty bucket for each that only others in its run have. Of
// the hint it sets only whether h is a gauge.
func (c *Cursor) ReadPadded(h *histogram.FloatHistogram) {
	c.readPadded(c.rowOfFirst+c.index-c.first, h)
}

// ReadTotals is ReadPadded for only the schema, the count and the sum. It leaves h without buckets.
func (c *Cursor) ReadTotals(h *histogram.FloatHistogram) {
	c.readTotals(c.rowOfFirst+c.index-c.first, h)
	h.ZeroThreshold, h.ZeroCount, h.CustomValues = 0, 0, nil
	h.NegativeSpans, h.NegativeBuckets = h.NegativeSpans[:0], h.NegativeBuckets[:0]
	h.PositiveSpans, h.PositiveBuckets = h.PositiveSpans[:0], h.PositiveBuckets[:0]
}

// readTotals also leaves c.ref at row i.
func (c *Cursor) readTotals(i int, h *histogram.FloatHistogram) {
	h.CounterResetHint, h.Schema = histogram.UnknownCounterReset, c.schema
	if c.Gauge() {
		h.CounterResetHint = histogram.GaugeType
	}
	c.refer(&c.ref, i)
	h.Sum, h.Count = toFloat(c.sum.at(&c.ref), c.flags&rawSum != 0), toFloat(c.count.at(&c.ref), c.ref.raw)
}

func (c *Cursor) readPadded(i int, h *histogram.FloatHistogram) {
	c.readTotals(i, h)
	h.ZeroCount, h.ZeroThreshold, h.CustomValues = toFloat(c.zero.at(&c.ref), c.ref.raw), c.threshold, c.bounds
	if !c.single && len(c.groups) == 0 {
		var narrow [2]bool
		c.groups, narrow[0] = c.lists.appendGroups(c.groups, 0, c.negatives, &c.used)
		c.groups, narrow[1] = c.lists.appendGroups(c.groups, c.negatives, c.positives, &c.used)
		c.vector = c.vector && narrow[0] && narrow[1]
	}
	h.NegativeSpans, h.NegativeBuckets = h.NegativeSpans[:0], h.NegativeBuckets[:0]
	if len(c.whole.negative) > 0 {
		h.NegativeSpans, h.NegativeBuckets = append(h.NegativeSpans, c.whole.negative...), resize(h.NegativeBuckets, c.negatives)
		c.readBuckets(h.NegativeBuckets, 0)
	}
	h.PositiveSpans, h.PositiveBuckets = append(h.PositiveSpans[:0], c.whole.positive...), resize(h.PositiveBuckets, c.positives)
	c.readBuckets(h.PositiveBuckets, c.negatives)
}

// readBuckets reads one side, which follows so many buckets, of the row that c.ref is at.
func (c *Cursor) readBuckets(out []float64, first int) {
	switch {
	case c.single:
		for i := range out {
			out[i] = toFloat(c.lists.anchors.at(first+i), c.ref.raw)
		}
	case c.vector:
		readGroupsVector(out, c.groups[groupCount(first):], &c.ref)
	default:
		readGroupsPortable(out, c.groups[groupCount(first):], &c.ref)
	}
}

func (c *Cursor) readExact(i int, h *histogram.FloatHistogram) {
	c.readPadded(i, h)
	if c.stretches[0] == 0 {
		return
	}
	own := c.layoutAt(i)
	h.NegativeSpans, h.NegativeBuckets = append(h.NegativeSpans[:0], own.negative...), narrow(h.NegativeBuckets, own.negative, c.whole.negative)
	h.PositiveSpans, h.PositiveBuckets = append(h.PositiveSpans[:0], own.positive...), narrow(h.PositiveBuckets, own.positive, c.whole.positive)
}

// layoutAt returns the layout of row i, in a run that has several.
func (c *Cursor) layoutAt(i int) *layout {
	if c.own.from > i || c.unread == nil {
		c.unread, c.left = c.stretches[1:], int(c.stretches[0])
	}
	for ; c.left > 0 && int(c.unread[0]) <= i; c.left-- {
		c.own.from = int(c.unread.byte())
		c.own.decode(&c.unread)
	}
	return &c.own.layout
}

// narrow keeps, of the buckets of whole, those of part.
func narrow(buckets []float64, part, whole []histogram.Span) []float64 {
	kept := 0
	for place, count := range places(part, whole) {
		kept += copy(buckets[kept:], buckets[place:place+count])
	}
	return buckets[:kept]
}

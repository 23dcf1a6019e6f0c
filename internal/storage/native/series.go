package native

import (
	"math"
	"slices"
	"sort"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"
)

// HintReach is how far apart two histograms may be, in milliseconds, for the later one to be marked
// as no counter reset. Having a reach makes the mark the same whatever window a query reads.
const HintReach = 5 * 60_000

// A Series is histograms in time order, numbered from 0. The zero value is ready for Reset.
type Series struct {
	T []int64
	// Breaks lists, in order, the histograms that do not continue the one before.
	Breaks []Break
	// Odd reports that Prometheus's arithmetic on some of them may not go bucket by bucket: they have
	// buckets inside their zero bucket, for instance. No client sends such histograms.
	Odd bool

	runs           []Run
	starts         []int // the number of each run's first histogram
	earlier, later Cursor
}

// A Break is a counter's reset, or else a change of shape: of the schema, the zero threshold or the
// custom bounds, or between counter and gauge.
type Break struct {
	At       int
	Reshapes bool
}

// Reset reads the times of runs, which must be sorted, and which it keeps.
func (s *Series) Reset(runs []Run) {
	s.runs, s.T, s.Breaks, s.starts, s.Odd = runs, s.T[:0], s.Breaks[:0], s.starts[:0], false
	var t table
	for k := range runs {
		r, start := &runs[k], len(s.T)
		t.open(r.Data)
		s.starts, s.Odd = append(s.starts, start), s.Odd || t.flags&odd != 0
		s.T = slices.Grow(s.T, r.Len())[:start+r.Len()]
		t.read(&t.time, int(r.from), s.T[start:])

		continued := r.MinT - t.gap
		if r.from > 0 {
			continued = t.timeAt(int(r.from) - 1)
		}
		if k > 0 && continued != runs[k-1].MaxT {
			s.compare(&runs[k-1], r, start)
		}
	}
}

// compare notes whether there is a break between two runs.
func (s *Series) compare(earlier, later *Run, at int) {
	before, h := s.earlier.decodeRow(earlier, earlier.to-1), s.later.decodeRow(later, later.from)
	if !continues(h, before) {
		s.Breaks = append(s.Breaks, Break{At: at, Reshapes: !sameShape(h, before)})
	}
}

// BreaksIn returns the breaks after histogram first, up to histogram last.
func (s *Series) BreaksIn(first, last int) []Break {
	breaks := s.Breaks
	if len(breaks) == 0 {
		return nil
	}
	breaks = breaks[sort.Search(len(breaks), func(i int) bool { return breaks[i].At > first }):]
	return breaks[:sort.Search(len(breaks), func(i int) bool { return breaks[i].At > last })]
}

// Size returns roughly the bytes that s holds.
func (s *Series) Size() int64 {
	return int64(8*cap(s.T)+8*cap(s.starts)+16*cap(s.Breaks)) + s.earlier.Size() + s.later.Size()
}

// A Cursor decodes the histograms of a series. It is fastest when it moves forward. The zero value
// is ready for Reset.
type Cursor struct {
	series     *Series
	first, end int // the numbers of the open run's histograms
	run        int
	rowOfFirst int
	index      int // of the histogram that it is at

	table
	schema     int32
	threshold  float64
	bounds     []float64 // never overwritten, since Prometheus shares them between copies of a histogram
	whole      layout
	negatives  int
	sum, count column
	// The columns of the count, the zero count and the buckets:
	keys      []line
	between   []line  // for the rows after key betweenOf, if that is not -1
	depths    []int64 // how far below that key each of those starts
	betweenOf int
	stretches decoder // of the run: their count, then each one's first row and layout
	own       stretch // the last that was decoded
	unread    decoder // the stretches after that one, or nil before the first
	left      int     // how many those are
	scratch   histogram.FloatHistogram
}

// Reset aims the cursor at a series, which it may not read until after Seek.
func (c *Cursor) Reset(s *Series) { c.series, c.first, c.end, c.run = s, 0, 0, -1 }

// Size returns roughly the bytes that c holds.
func (c *Cursor) Size() int64 { return int64(80*cap(c.keys) + 8*len(c.bounds)) }

// Seek moves to histogram i.
func (c *Cursor) Seek(i int) {
	if c.index = i; i < c.first || i >= c.end {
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
	c.open(r)
}

// decodeRow decodes a row of a run that is in no series. The result is valid until the next call.
func (c *Cursor) decodeRow(r *Run, i int32) *histogram.FloatHistogram {
	c.open(r)
	c.readExact(int(i), &c.scratch)
	return &c.scratch
}

func (c *Cursor) open(r *Run) {
	d := c.table.open(r.Data)
	c.schema, c.threshold = int32(d.varint()), d.bound()
	c.openBounds(&d)
	c.whole.decode(&d)
	c.negatives = countBuckets(c.whole.negative)
	openColumn(&c.sum.keys, &c.sum.between, &d, c.single, &c.used)
	n := bucketColumns - countColumn + c.negatives + countBuckets(c.whole.positive)
	c.keys, c.between, c.depths, c.betweenOf = resize(c.keys, n), resize(c.between, n), resize(c.depths, n), -1
	for k := range n {
		openColumn(&c.keys[k], &c.between[k], &d, c.single, &c.used)
		c.depths[k] = -c.between[k].anchor
	}
	c.count = column{c.keys[0], c.between[0]}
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
// marked, and the absence of one is marked where it is known.
func (c *Cursor) Hint() histogram.CounterResetHint {
	s, i := c.series, c.index
	switch {
	case c.Gauge():
		return histogram.GaugeType
	case i == 0 || uint64(s.T[i]-s.T[i-1]) > HintReach || i == c.first && len(s.BreaksIn(i-1, i)) > 0:
		return histogram.UnknownCounterReset
	}
	return histogram.NotCounterReset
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
	i := c.rowOfFirst + c.index - c.first
	c.readSum(i, h)
	h.Count = toFloat(c.at(&c.count, i), c.flags&rawCounts != 0)
	h.ZeroThreshold, h.ZeroCount, h.CustomValues = 0, 0, nil
	h.NegativeSpans, h.NegativeBuckets = h.NegativeSpans[:0], h.NegativeBuckets[:0]
	h.PositiveSpans, h.PositiveBuckets = h.PositiveSpans[:0], h.PositiveBuckets[:0]
}

// readSum also sets the schema, and whether h is a gauge.
func (c *Cursor) readSum(i int, h *histogram.FloatHistogram) {
	h.CounterResetHint, h.Schema = histogram.UnknownCounterReset, c.schema
	if c.Gauge() {
		h.CounterResetHint = histogram.GaugeType
	}
	h.Sum = toFloat(c.at(&c.sum, i), c.flags&rawSum != 0)
}

// aim returns the lines that row i is on, the row, and its place on those lines.
func (c *Cursor) aim(i int) (lines []line, row unsafe.Pointer, place int) {
	k := i >> keyShift
	if i%keySpacing == 0 {
		return c.keys, c.keyRow(k), k
	}
	if c.betweenOf != k {
		c.betweenOf = k
		joinKeys(c.between, c.keys, c.depths, c.keyRow(k), c.keyRow(k+1), k)
	}
	return c.between, c.row(i), i % keySpacing
}

func (c *Cursor) readPadded(i int, h *histogram.FloatHistogram) {
	c.readSum(i, h)
	lines, row, i := c.aim(i)
	raw, buckets := c.flags&rawCounts != 0, lines[bucketColumns-countColumn:]
	h.Count, h.ZeroCount = toFloat(lines[0].at(row, i), raw), toFloat(lines[1].at(row, i), raw)
	h.ZeroThreshold, h.CustomValues = c.threshold, c.bounds
	h.NegativeSpans, h.NegativeBuckets = h.NegativeSpans[:0], h.NegativeBuckets[:0]
	if len(c.whole.negative) > 0 {
		h.NegativeSpans, h.NegativeBuckets = append(h.NegativeSpans, c.whole.negative...), resize(h.NegativeBuckets, c.negatives)
		readRow(h.NegativeBuckets, buckets, row, i, raw)
	}
	h.PositiveSpans, h.PositiveBuckets = append(h.PositiveSpans[:0], c.whole.positive...), resize(h.PositiveBuckets, len(buckets)-c.negatives)
	readRow(h.PositiveBuckets, buckets[c.negatives:], row, i, raw)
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

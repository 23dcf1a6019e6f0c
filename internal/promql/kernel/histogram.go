package kernel

import (
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/native"
)

// A HistogramFunc is a selector or a range function, for the windows that hold native histograms.
// It has the same bits as Prometheus's engine. The zero value leaves every such window to the engine.
type HistogramFunc struct {
	window histogramWindow
	// newest says that only a window's newest sample counts, be it a stale marker.
	newest bool
	// hints says that the result shows the samples' counter reset hints.
	hints bool
}

// A histogramWindow evaluates the histograms from first to last into a float or a histogram. It is
// not ok if it leaves them to the engine.
type histogramWindow func(w *Histograms, first, last int) (v float64, h *histogram.FloatHistogram, ok bool)

// The HistogramFuncs of a plain selector, and of timestamp() of one.
var (
	SelectHistograms    = HistogramFunc{window: lastHistogram, newest: true, hints: true}
	TimestampHistograms = HistogramFunc{window: lastHistogramTime, newest: true}
)

var histogramFuncs = map[string]HistogramFunc{
	"rate":                  {window: histogramRate(counter | perSecond)},
	"increase":              {window: histogramRate(counter)},
	"delta":                 {window: histogramRate(0)},
	"irate":                 {window: lastHistogramChange(counter | perSecond)},
	"idelta":                {window: lastHistogramChange(0)},
	"resets":                {window: histogramResets},
	"changes":               {window: histogramChanges},
	"count_over_time":       {window: histogramCount},
	"present_over_time":     {window: always(1)},
	"first_over_time":       {window: firstHistogram, hints: true},
	"last_over_time":        {window: lastHistogram, hints: true},
	"ts_of_first_over_time": {window: firstHistogramTime},
	"ts_of_last_over_time":  {window: lastHistogramTime},
	"sum_over_time":         {window: histogramTotal(false), hints: true},
	"avg_over_time":         {window: histogramTotal(true), hints: true},

	// These see only floats.
	"min_over_time":       {window: always(steps.Absent)},
	"max_over_time":       {window: always(steps.Absent)},
	"ts_of_min_over_time": {window: always(steps.Absent)},
	"ts_of_max_over_time": {window: always(steps.Absent)},
	"stdvar_over_time":    {window: always(steps.Absent)},
	"stddev_over_time":    {window: always(steps.Absent)},
	"deriv":               {window: always(steps.Absent)},
	"predict_linear":      {window: always(steps.Absent)},
	"quantile_over_time":  {window: always(steps.Absent)},
	"mad_over_time":       {window: always(steps.Absent)},
	"integral":            {window: always(steps.Absent)},
}

// LookupHistograms returns the HistogramFunc of a PromQL function over a range.
func LookupHistograms(name string) HistogramFunc { return histogramFuncs[name] }

// Histograms evaluates HistogramFuncs on one goroutine, and owns the histograms that they return.
type Histograms struct {
	// Reserve is asked for memory before that is allocated. Size adds up what it has granted.
	Reserve func(bytes int) error
	// Interrupt is called now and then in a long evaluation, which its error ends.
	Interrupt func() error
	// SkipBuckets is the selector's SkipHistogramBuckets.
	SkipBuckets bool
	// Padded lets a rate keep empty buckets, where its consumer cannot tell.
	Padded bool

	series      *native.Series
	cursors     [2]native.Cursor // for the two edges of a window
	latest      int              // which was used last
	start, end  int64            // of the window
	other, lost histogram.FloatHistogram
	spans       []histogram.Span
	changes     changeCounts
	ts          []int64 // of the series' floats
	vs          []float64
	left        []Stretch

	results  [][]result // in slabs
	used     int
	pointers []*histogram.FloatHistogram // for rows; those beyond its length are free
	size     int
	work     int // in buckets, since Interrupt was called
	err      error
}

// A result keeps its slices for the next that takes its place.
type result struct {
	histogram.FloatHistogram
	width int // that is reserved for them
}

// A Stretch is the steps from one up to, but not including, another.
type Stretch struct{ From, To int }

// Size returns roughly the bytes that w keeps for its results.
func (w *Histograms) Size() int { return w.size }

// Recycle ends the life of the histograms in the rows that w has filled.
func (w *Histograms) Recycle() { w.used, w.pointers = 0, w.pointers[:0] }

// Evaluate completes a row that the function's Func has filled from a series' floats. It returns the
// steps that it leaves to Prometheus's engine: those that raise an annotation, or whose window mixes
// floats with histograms or has histograms of different shapes. They are valid until the next call.
func (w *Histograms) Evaluate(f HistogramFunc, s *native.Series, floats *chunk.Series, at *Windows, row *steps.Row) ([]Stretch, error) {
	w.series, w.left, w.changes.counts, w.err = s, w.left[:0], w.changes.counts[:0], nil
	w.cursors[0].Reset(s)
	w.cursors[1].Reset(s)
	floatTs := w.floatTimes(floats, at, f.newest)

	var first, end, floatEnd int // the histograms in the window, and the floats up to its end
	for step := 0; step < at.Len && w.err == nil; step++ {
		w.start, w.end = at.At(step)-at.Width, at.At(step)
		first, end = after(s.T, first, w.start), after(s.T, end, w.end)
		if first == end {
			continue
		}
		floatEnd = after(floatTs, floatEnd, w.end)
		mixed := floatEnd > 0 && floatTs[floatEnd-1] > w.start
		if f.newest && mixed && floatTs[floatEnd-1] > s.T[end-1] {
			continue
		}
		if f.window != nil && (f.newest || !mixed) {
			if v, h, ok := f.window(w, first, end-1); ok {
				w.set(row, step, v, h)
				continue
			}
		}
		w.leave(row, step, step+1)
	}
	if w.SkipBuckets && f.hints && len(w.left) > 0 {
		// The engine marks a reset only if it has read the sample before, so it must read them all.
		w.left = w.left[:0]
		w.leave(row, 0, at.Len)
	}
	return w.left, w.err
}

// floatTimes returns the times of the floats in the windows, with or without stale markers.
func (w *Histograms) floatTimes(s *chunk.Series, at *Windows, markers bool) []int64 {
	mint, maxt := at.Start-at.Width+1, at.End()
	if w.ts, w.vs = w.ts[:0], w.vs[:0]; !markers {
		w.ts, w.vs = s.Decode(mint, maxt, w.ts, w.vs)
		return w.ts
	}
	for _, c := range s.Chunks {
		w.ts, w.vs = chunk.Decode(c.Data, max(mint, s.Floor), maxt, w.ts, w.vs)
	}
	w.ts = append(w.ts, s.T...)
	return w.ts
}

// after returns the first of ts that is later than t, which is not before place i.
func after(ts []int64, i int, t int64) int {
	for stride := 1; i < len(ts) && ts[i] <= t; stride *= 2 {
		if i+stride >= len(ts) || ts[i+stride] > t {
			n, _ := slices.BinarySearch(ts[i+1:min(i+stride, len(ts))], t+1)
			return i + 1 + n
		}
		i += stride
	}
	return i
}

func (w *Histograms) set(row *steps.Row, step int, v float64, h *histogram.FloatHistogram) {
	if row.Floats[step] = v; h == nil {
		return
	}
	if n := len(row.Floats); row.Histograms == nil {
		if len(w.pointers)+n > cap(w.pointers) { // the rows so far keep the old list
			room := 2*cap(w.pointers) + n
			if !w.reserve(8 * room) {
				return
			}
			w.pointers = make([]*histogram.FloatHistogram, 0, room)
		}
		row.Histograms = w.pointers[len(w.pointers):][:n:n]
		w.pointers = w.pointers[:len(w.pointers)+n]
		clear(row.Histograms)
	}
	row.Histograms[step] = h
}

func (w *Histograms) leave(row *steps.Row, from, to int) {
	if row.Histograms != nil {
		clear(row.Histograms[from:to])
	}
	if last := len(w.left) - 1; last >= 0 && w.left[last].To == from {
		w.left[last].To = to
	} else {
		w.left = append(w.left, Stretch{from, to})
	}
}

// reserve reports whether so many more bytes may be allocated. The first refusal sticks.
func (w *Histograms) reserve(bytes int) bool {
	if w.err == nil {
		if w.err = w.Reserve(bytes); w.err == nil {
			w.size += bytes
		}
	}
	return w.err == nil
}

// proceed reports whether to go on with a window after one more of its histograms.
func (w *Histograms) proceed(h *histogram.FloatHistogram) bool {
	if w.work += 16 + width(h); w.work > 1<<20 && w.err == nil {
		w.work, w.err = 0, w.Interrupt()
	}
	return w.err == nil
}

// take returns a histogram to overwrite, which may get so many buckets and spans together, or nil
// if there is no memory for that.
func (w *Histograms) take(width int) *histogram.FloatHistogram {
	const (
		slabLen   = 64
		itemBytes = 20 // a bucket, or a span, and a span for every other bucket, in slices that grow
	)
	if w.used == slabLen*len(w.results) {
		if !w.reserve(slabLen * int(unsafe.Sizeof(result{}))) {
			return nil
		}
		w.results = append(w.results, make([]result, slabLen))
	}
	r := &w.results[w.used/slabLen][w.used%slabLen]
	if width > r.width && !w.SkipBuckets {
		if width += width / 8; !w.reserve(itemBytes * (width - r.width)) {
			return nil
		}
		r.width = width
	}
	w.used++
	return &r.FloatHistogram
}

// at returns a cursor at histogram i. The one that it returned before stays in its run.
func (w *Histograms) at(i int) *native.Cursor {
	if !w.cursors[w.latest].Near(i) {
		w.latest ^= 1
	}
	w.cursors[w.latest].Seek(i)
	return &w.cursors[w.latest]
}

// sample returns a result that is histogram i.
func (w *Histograms) sample(i int) (float64, *histogram.FloatHistogram, bool) {
	h := w.take(w.at(i).Width())
	return steps.Absent, h, h != nil && w.readSample(i, h)
}

// readSample reads histogram i as a selector gives it, and reports whether that is known.
func (w *Histograms) readSample(i int, h *histogram.FloatHistogram) bool {
	c := w.at(i)
	if !w.SkipBuckets {
		c.Read(h)
		return true
	}
	c.ReadTotals(h)
	h.CounterResetHint = c.Hint()
	// Without buckets, the engine works out an unknown hint if there is an earlier histogram to read.
	return i == 0 || h.CounterResetHint != histogram.UnknownCounterReset
}

func firstHistogram(w *Histograms, first, _ int) (float64, *histogram.FloatHistogram, bool) {
	return w.sample(first)
}

func lastHistogram(w *Histograms, _, last int) (float64, *histogram.FloatHistogram, bool) {
	return w.sample(last)
}

func firstHistogramTime(w *Histograms, first, _ int) (float64, *histogram.FloatHistogram, bool) {
	return float64(w.series.T[first]) / 1000, nil, true
}

func lastHistogramTime(w *Histograms, _, last int) (float64, *histogram.FloatHistogram, bool) {
	return float64(w.series.T[last]) / 1000, nil, true
}

func histogramCount(_ *Histograms, first, last int) (float64, *histogram.FloatHistogram, bool) {
	return float64(last + 1 - first), nil, true
}

func always(v float64) histogramWindow {
	return func(*Histograms, int, int) (float64, *histogram.FloatHistogram, bool) { return v, nil, true }
}

// resets returns the resets among the histograms from first to last, and reports whether
// they all have one shape, and are counters or gauges as is wanted.
func (w *Histograms) resets(first, last int, counters bool) ([]native.Break, bool) {
	breaks := w.series.BreaksIn(first, last)
	return breaks, w.at(first).Gauge() != counters && !slices.ContainsFunc(breaks, reshapes)
}

func reshapes(b native.Break) bool { return b.Reshapes }

func histogramResets(w *Histograms, first, last int) (float64, *histogram.FloatHistogram, bool) {
	resets, ok := w.resets(first, last, true)
	return float64(len(resets)), nil, ok
}

// changeCounts count how often a series' histograms have changed, as far as windows have needed.
type changeCounts struct {
	counts []int32 // at each histogram; only differences inside one window mean anything
	a, b   histogram.FloatHistogram
}

func histogramChanges(w *Histograms, first, last int) (float64, *histogram.FloatHistogram, bool) {
	c := &w.changes
	if len(c.counts) <= first {
		c.counts = slices.Grow(c.counts[:0], len(w.series.T))[:first+1]
	}
	for i := len(c.counts); i <= last; i++ {
		w.at(i - 1).ReadTotals(&c.a)
		w.at(i).ReadTotals(&c.b)
		same := c.b.Equals(&c.a)
		if same && !w.SkipBuckets {
			w.at(i - 1).Read(&c.a)
			w.at(i).Read(&c.b)
			same = c.b.Equals(&c.a)
		}
		if c.counts = append(c.counts, c.counts[i-1]); !same {
			c.counts[i]++
		}
	}
	return float64(c.counts[last] - c.counts[first]), nil, true
}

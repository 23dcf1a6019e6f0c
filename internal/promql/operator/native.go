package operator

import (
	"sync"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/promql/kernel"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

var nativeKernels = sync.Pool{New: func() any { return new(kernel.Histograms) }}

// readNative completes the row of a series that has native histograms, after the kernel for floats.
// It reports whether the kernels did it all, so that nothing was raised.
func (s *selector) readNative(id samples.ID, r *row) (done bool, err error) {
	if s.pinned || s.at.Lookback != 0 {
		return false, s.slideOver(id, r, 0, s.grid.Len)
	}
	if s.native == nil {
		s.native = nativeKernels.Get().(*kernel.Histograms)
		s.native.Reserve, s.native.Interrupt = s.keep, s.ctx.Err
		s.native.SkipBuckets, s.native.Padded = s.selector.SkipHistogramBuckets, s.summed
		if err := s.keep(s.native.Size()); err != nil {
			return false, err
		}
	}
	histograms, err := s.reader.ReadHistograms(id)
	if err != nil {
		return false, err
	}
	r.whole()
	r.from, r.to = 0, s.grid.Len
	left, err := s.native.Evaluate(s.nativeFunc(), histograms, &s.reader.Series, &s.at, &r.Row)
	for i := 0; i < len(left) && err == nil; i++ {
		err = s.slideOver(id, r, left[i].From, left[i].To)
	}
	return len(left) == 0, err
}

func (s *selector) nativeFunc() kernel.HistogramFunc {
	switch {
	case s.call == nil:
		return kernel.SelectHistograms
	case s.timestamps():
		return kernel.TimestampHistograms
	}
	return kernel.LookupHistograms(s.call.Func.Name)
}

// readsNativeAs reports whether the rows that t has made would do for s, as far as their native
// histograms go.
func (s *selector) readsNativeAs(t *selector) bool {
	return t.native == nil || s.selector.SkipHistogramBuckets == t.selector.SkipHistogramBuckets && (s.summed || !t.summed)
}

// recycleNative ends the life of the histograms in the window's rows.
func (w *window) recycleNative() {
	const largestPooled = 2 << 20
	if w.native != nil && w.native.Size() <= largestPooled {
		w.native.Recycle()
		w.native.Reserve, w.native.Interrupt = nil, nil
		nativeKernels.Put(w.native)
	}
	w.native = nil
}

// A spare is a histogram that an operator uses again in each batch.
type spare struct {
	histogram *histogram.FloatHistogram
	size      int // that is reserved for it
}

// spareLike returns a histogram to overwrite with one no larger than h. It is valid for this batch.
func (s *base) spareLike(h *histogram.FloatHistogram) (*histogram.FloatHistogram, error) {
	if s.usedSpares == len(s.spares) {
		s.spares = append(s.spares, spare{histogram: new(histogram.FloatHistogram)})
	}
	next := &s.spares[s.usedSpares]
	more := max(h.Size()-next.size, 0)
	s.usedSpares, next.size = s.usedSpares+1, next.size+more
	return next.histogram, s.keep(more)
}

// slideOver evaluates some steps of a series sample by sample.
func (s *selector) slideOver(id samples.ID, r *row, from, to int) error {
	if s.iterator == nil {
		s.iterator = samples.NewIterator(s.account)
	}
	mint, maxt := s.node.Window(s.grid.Slice(from, to), s.lookback)
	series := s.view.Series(id, mint, maxt)
	it := series.Iterator(s.iterator)
	if s.selector.SkipHistogramBuckets { // That changes more than speed: this iterator also finds resets.
		it = promql.NewHistogramStatsIterator(it)
	}
	return s.slide(series.Labels(), it, r, from, to)
}

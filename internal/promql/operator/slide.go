package operator

import (
	"cmp"
	"errors"
	"sort"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// A slider moves a window over one series' samples, and evaluates each window by itself: with
// Prometheus's own code, where it is a function. That is for what no kernel does: windows that mix
// floats and histograms, the modifiers anchored and smoothed, and anything that raises an annotation.
type slider struct {
	*window
	function    *upstream.Function // nil for a selector
	back, ahead int64              // a window is (end-back, end+ahead]
	newest      bool               // only a window's newest sample counts, even if it is a stale marker

	it    chunkenc.Iterator
	kind  chunkenc.ValueType // of the iterator's sample
	taken bool               // that sample has entered the window

	promql.Series                              // the window
	spare          []*histogram.FloatHistogram // that have left it
	bytes, largest int                         // of its histograms, and the most that is reserved for it
	work           int                         // in samples, since the context was looked at
}

func newSlider(w *window) *slider {
	s := &slider{window: w, back: w.at.Width}
	lookback, v := w.lookback.Milliseconds(), w.selector
	if w.call != nil && !w.timestamps() {
		s.function = upstream.NewFunction(w.call, time.Duration(w.at.Offset)*time.Millisecond, w.lookback)
	}
	switch {
	case v == nil || w.timestamps():
	case v.Smoothed && s.function == nil:
		s.back, s.ahead = lookback, lookback
	case v.Smoothed:
		s.back, s.ahead = s.back+lookback, lookback
	case v.Anchored && s.function != nil:
		s.back += lookback
	}
	s.newest = s.function == nil && (!v.Smoothed || w.timestamps())
	return s
}

// slide evaluates the steps from up to to of a series, and widens r's span to all steps. If there is
// a kernel, it has run already, and its values stand for the windows that have only floats.
func (w *window) slide(series labels.Labels, it chunkenc.Iterator, r *row, from, to int) error {
	if w.slider == nil {
		w.slider = newSlider(w)
	}
	r.whole()
	r.from, r.to = 0, w.grid.Len

	s := w.slider
	s.Metric, s.it, s.kind, s.taken = series, it, it.Next(), false
	defer s.dropThrough(1<<63 - 1)
	for step := from; step < to; step++ {
		end := w.at.At(step)
		if w.pinned {
			end = w.at.Start
		}
		if err := s.moveTo(end); err != nil {
			return err
		}
		if err := s.evaluate(r, step, end); err != nil {
			return err
		}
	}
	return it.Err()
}

// moveTo moves the iterator just as Prometheus's engine does: it seeks if it is before the window, and stops
// at the first sample that is not before the window's end. That matters for histograms without buckets,
// of which one is marked as a reset only if the one before it was read, with no seek in between.
func (s *slider) moveTo(end int64) error {
	open := end - s.back
	s.dropThrough(open)
	if s.kind != chunkenc.ValNone && s.it.AtT() < open && (s.newest || s.function != nil) {
		s.kind, s.taken = s.it.Seek(open), false
	}
	for s.advance(end + s.ahead) {
		if s.newest {
			s.dropThrough(end)
		}
		s.take()
		if size := 2 * (s.bytes + 16*len(s.Floats)); size > s.largest { // a list that slides has slack
			if err := s.keep(size - s.largest); err != nil {
				return err
			}
			s.largest = size
		}
		s.dropThrough(open)
	}
	if s.work += 1 + len(s.Floats) + s.bytes/8; s.work > s.thresholds.KernelSamples {
		s.work = 0
		return s.ctx.Err()
	}
	return nil
}

// advance moves to a sample that has not been taken, and reports whether there is one up to time last.
func (s *slider) advance(last int64) bool {
	if s.taken && s.it.AtT() < last {
		s.kind, s.taken = s.it.Next(), false
	}
	return !s.taken && s.kind != chunkenc.ValNone && s.it.AtT() <= last
}

// take adds the iterator's sample to the window, unless it is a stale marker.
func (s *slider) take() {
	s.taken = true
	if s.kind == chunkenc.ValFloat {
		if t, v := s.it.At(); !steps.IsAbsent(v) {
			s.Floats = append(s.Floats, promql.FPoint{T: t, F: v})
		}
		return
	}
	var p promql.HPoint
	if last := len(s.spare) - 1; last >= 0 {
		p.H, s.spare = s.spare[last], s.spare[:last]
	}
	if p.T, p.H = s.it.AtFloatHistogram(p.H); value.IsStaleNaN(p.H.Sum) {
		s.spare = append(s.spare, p.H)
		return
	}
	if s.selector == nil && p.H.CounterResetHint != histogram.GaugeType {
		p.H.CounterResetHint = histogram.UnknownCounterReset // a subquery's steps skip samples
	}
	s.Histograms, s.bytes = append(s.Histograms, p), s.bytes+p.H.Size()
}

func (s *slider) dropThrough(t int64) {
	for len(s.Floats) > 0 && s.Floats[0].T <= t {
		s.Floats = dropFirst(s.Floats)
	}
	for len(s.Histograms) > 0 && s.Histograms[0].T <= t {
		h := s.Histograms[0].H
		s.Histograms, s.spare, s.bytes = dropFirst(s.Histograms), append(s.spare, h), s.bytes-h.Size()
	}
}

// dropFirst keeps the room of a list that it empties.
func dropFirst[T any](list []T) []T {
	if len(list) == 1 {
		return list[:0]
	}
	return list[1:]
}

func (s *slider) evaluate(r *row, step int, end int64) error {
	floats, histograms := len(s.Floats), len(s.Histograms)
	switch {
	case s.function != nil && histograms == 0 && (s.kernel != nil || floats == 0):
		return nil
	case s.function != nil:
		return s.apply(r, step)
	case floats+histograms == 0:
		r.Floats[step] = steps.Absent
	case !s.newest:
		return s.smooth(r, step, end)
	case floats > 0 && s.timestamps():
		r.Floats[step] = float64(s.Floats[0].T) / 1000
	case floats > 0:
		r.Floats[step] = s.Floats[0].F
	case s.timestamps():
		r.Floats[step] = float64(s.Histograms[0].T) / 1000
	default:
		return s.setHistogram(r, step, s.Histograms[0].H.Copy())
	}
	return nil
}

func (s *slider) apply(r *row, step int) error {
	for i, values := range s.at.Params {
		if len(values) > 0 {
			s.function.SetParam(i, values[min(step, len(values)-1)])
		}
	}
	result, raised := s.function.Apply(s.Series, s.grid.At(step))
	switch {
	case len(result) == 0:
		r.Floats[step] = steps.Absent
	case result[0].H == nil:
		r.Floats[step] = steps.Present(result[0].F)
	default:
		return cmp.Or(s.setHistogram(r, step, result[0].H), s.raiseAll(step, raised))
	}
	return s.raiseAll(step, raised)
}

// smooth is a smoothed selector: it interpolates between the samples on both sides of time t, or
// else gives the one before.
func (s *slider) smooth(r *row, step int, t int64) error {
	floats, histograms := s.Floats, s.Histograms
	if len(floats) > 0 && len(histograms) > 0 {
		return s.raise(step, annotations.NewMixedFloatsHistogramsWarning(s.Metric.Get(model.MetricNameLabel), operandAt(0)))
	}
	if len(histograms) > 0 {
		return s.smoothHistograms(r, step, t)
	}
	switch after := sort.Search(len(floats), func(i int) bool { return floats[i].T > t }); {
	case after == 0:
	case after == len(floats) || floats[after-1].T == t:
		r.Floats[step] = floats[after-1].F
	default:
		a, b := floats[after-1], floats[after]
		r.Floats[step] = a.F + (b.F-a.F)*float64(t-a.T)/float64(b.T-a.T)
	}
	return nil
}

func (s *slider) smoothHistograms(r *row, step int, t int64) error {
	after := sort.Search(len(s.Histograms), func(i int) bool { return s.Histograms[i].T > t })
	if after == 0 {
		return nil
	}
	a := s.Histograms[after-1]
	if a.T == t || after == len(s.Histograms) {
		h := a.H.Copy()
		if a.T != t {
			h.CounterResetHint = histogram.UnknownCounterReset
		}
		return s.setHistogram(r, step, h)
	}
	b := s.Histograms[after]
	mixed := annotations.NewMixedExponentialCustomHistogramsWarning(s.Metric.Get(model.MetricNameLabel), operandAt(0))
	if a.H.UsesCustomBuckets() != b.H.UsesCustomBuckets() {
		return s.raise(step, mixed)
	}
	h, share := b.H.Copy(), float64(t-a.T)/float64(b.T-a.T)
	if counts := a.H.CounterResetHint != histogram.GaugeType || b.H.CounterResetHint != histogram.GaugeType; counts && b.H.DetectReset(a.H) {
		return s.setHistogram(r, step, h.Mul(share))
	}
	_, _, reconciledSub, errSub := h.Sub(a.H)
	_, _, reconciledAdd, errAdd := h.Mul(share).Add(a.H)
	if err := cmp.Or(errSub, errAdd); errors.Is(err, histogram.ErrHistogramsIncompatibleSchema) {
		return s.raise(step, mixed)
	} else if err != nil {
		panic(err)
	}
	var raised annotations.Annotations
	if reconciledSub {
		raised.Add(annotations.NewMismatchedCustomBucketsHistogramsInfo(operandAt(0), annotations.HistogramSub))
	}
	if reconciledAdd {
		raised.Add(annotations.NewMismatchedCustomBucketsHistogramsInfo(operandAt(0), annotations.HistogramAdd))
	}
	return cmp.Or(s.setHistogram(r, step, h), s.raiseAll(step, raised))
}

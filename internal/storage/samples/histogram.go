package samples

import (
	"github.com/prometheus/prometheus/model/histogram"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/native"
)

// addRun takes the part of a run that is inside the window.
func (r *Reader) addRun(run native.Run) {
	if run = run.Clip(r.MinT, r.MaxT); run.Len() > 0 {
		r.runs = append(r.runs, run)
	}
}

func (r *Reader) sortRuns() error {
	r.histogramBytes = native.ReadBytes(r.runs)
	if err := r.reserve(0); err != nil {
		return err
	}
	r.runs, r.Histograms = native.Sort(r.runs), true
	return nil
}

// histograms returns the histograms in the window.
func (r *Reader) histograms() *native.Series {
	r.series.Reset(r.runs)
	return &r.series
}

// ReadHistograms returns a series' native histograms in the window, and before those the ones that
// their counter reset hints depend on. They are valid until it is next called, and no longer than the View.
func (r *Reader) ReadHistograms(id ID) (*native.Series, error) {
	if r.wider == nil {
		r.wider = &Reader{account: r.account, wantsRuns: true}
	}
	// The first hint depends on the sample before it in its period, which is nearly always recent.
	const recent = 5 * 60_000
	period := native.HintsFrom(r.MinT)
	from := max(r.MinT, period+recent) - recent
	read := func(mint int64) error {
		r.wider.Reset(r.view, mint, r.MaxT)
		return r.wider.Read(id)
	}
	err := read(from)
	if runs := r.wider.runs; err == nil && from > period && len(runs) > 0 && runs[0].MinT >= r.MinT && native.HintsFrom(runs[0].MinT) < from {
		err = read(period)
	}
	if err != nil {
		return nil, err
	}
	series := r.wider.histograms()
	for _, c := range r.wider.Chunks {
		r.decodedT, r.decodedV = chunk.Decode(c.Data, r.wider.MinT, r.MaxT, r.decodedT[:0], r.decodedV[:0])
		series.Interleave(r.decodedT)
	}
	series.Interleave(r.wider.T)
	return series, nil
}

// Size returns roughly the bytes that r keeps from one series to the next, besides its CopyBytes.
func (r *Reader) Size() int {
	if r == nil {
		return 0
	}
	return floatBytes*(cap(r.T)+cap(r.decodedT)+cap(r.hidden)) + 40*(cap(r.Tables)+cap(r.tables)) + 24*(cap(r.soles)+cap(r.untabled)) + native.RunBytes/2*cap(r.runs) + int(r.series.Size()) + r.wider.Size() + r.merger.size()
}

// encode returns the run in which a head keeps a series' histogram. Only the writer calls it.
func (h *head) encode(id ID, t int64, sample *histogram.FloatHistogram) native.Run {
	var before *native.Run
	if sp := h.spills[id]; sp != nil {
		for _, before = range sp.histograms.backFrom(t) {
			break
		}
	}
	return h.encoder.Encode(t, sample, before)
}

// copyHistograms takes those that r has just read.
func (w *blockWriter) copyHistograms(id ID, r *Reader) {
	if !r.Histograms {
		return
	}
	series := r.histograms()
	w.cursor.Reset(series)
	for i, t := range series.T {
		w.cursor.Seek(i)
		w.cursor.ReadToCopy(&w.histogram)
		w.addHistogram(id, t, &w.histogram)
	}
	w.endHistograms(id)
}

// addHistogram takes a series' next histogram. After the last comes endHistograms.
func (w *blockWriter) addHistogram(id ID, t int64, h *histogram.FloatHistogram) {
	if day := floorTo(t, dayMillis); day != w.histogramDay {
		w.endHistograms(id)
		w.histogramDay = day
	}
	if run, ok := w.encoder.Add(t, h); ok {
		w.addRun(id, run)
	}
}

func (w *blockWriter) endHistograms(id ID) {
	if run, ok := w.encoder.End(); ok {
		w.addRun(id, run)
	}
}

func (w *blockWriter) addRun(id ID, run native.Run) {
	w.add(id, chunk.Chunk{MinT: run.MinT, MaxT: run.MaxT, Data: run.Data}, run.Len(), run.Len()*native.RunBytes, histogramRun)
}

package operator

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/kernel"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A Batch is some units of one shard.
type Batch struct {
	Selected []Selected // for each distinct selector of the fragment
	// Unlabelled is the unit whose series have no hashed label, or -1 if that is not in the batch.
	Unlabelled int32
}

// Selected is the series of a batch that one selector matches, in the order of their units.
type Selected struct {
	View    *samples.View // through which they are read
	IDs     []samples.ID
	Units   []int32
	Classes []int32

	// Labels has the fragment's NeededLabels for each class. If it is nil, all labels are read from
	// the view. A class has the same labels in every batch of the selector.
	Labels []labels.Labels
}

// A selector is a window over stored series: the leaf of a fragment.
type selector struct {
	*window
	index      int // in Batch.Selected
	mint, maxt int64
	shown      *samples.View          // of the latest batch
	floorOf    func(samples.ID) int64 // its Floors
	floor      int64
	view       *samples.View // shown from that floor on. The reader is aimed at it
	iterator   chunkenc.Iterator
	across     *kernel.Across // nil unless the steps are few
	reach      chunk.Reach    // that the function and the windows need of tables of cells
	overlap    int64          // how many windows of a function one sample is in
	rereads    bool           // see kernel.ReadsEachWindow
	summed     bool           // its rows go straight into a sum or a mean, which drops empty buckets

	// These are the latest batch's series, and a row for each, without labels. They are reusable
	// if they came from the kernel alone, so that nothing was raised.
	ids       []samples.ID
	rows      []row
	reusable  bool
	mostRows  int         // of any batch
	keptRows  int         // whose memory is reserved
	stretches []stepRange // see readByStretches
	// twin is an equal selector that runs before this one on the same goroutine, if there is any.
	twin *selector
}

// fewSteps reports whether it is quicker to go across a batch of series than along each series. Steps that
// are close together share the decoding of a few samples, so there may be more of those.
func fewSteps(g steps.Grid) bool { return g.Len <= 10 || g.Len <= 32 && g.Step <= 2*60_000 }

func (s *base) selector() (operator, error) {
	w, err := s.window()
	if err != nil {
		return nil, err
	}
	leaf := &selector{window: w, rows: w.spareRows}
	s.out = w.spareOut
	leaf.mint, leaf.maxt = s.node.Window(s.grid, s.lookback)
	leaf.reader.ReserveFrom(s.account)
	leaf.reader.Evaluates = true
	if w.kernel != nil && !w.pinned && w.at.Lookback == 0 && fewSteps(s.grid) {
		leaf.across = kernel.LookupAcross(leaf.function())
	} else if w.kernel != nil && !w.pinned && w.at.Lookback == 0 {
		leaf.reach = kernel.ReachOf(leaf.function(), w.at.Grid, w.at.Width)
	}
	if w.call != nil && !w.timestamps() {
		leaf.overlap = min(int64(w.at.Len), w.at.Width/max(w.at.Step, 1)+1)
		leaf.rereads = !w.at.Approximate && kernel.ReadsEachWindow(leaf.function())
	}
	s.selectors = append(s.selectors, leaf)
	return leaf, nil
}

// leaveRows hands the selector's lists to the next one that has its scratch.
func (s *selector) leaveRows() {
	clear(s.rows[:min(s.mostRows, cap(s.rows))]) // or they would keep labels and histograms alive
	clear(s.out[:s.mostRows])
	s.spareRows, s.spareOut = s.rows[:0], s.out[:0]
}

// function returns the name of the selector's function, or "" if it has none.
func (s *selector) function() string {
	if s.call == nil {
		return ""
	}
	return s.call.Func.Name
}

// equal reports whether two selectors give equal rows for equal series.
func (s *selector) equal(t *selector) bool {
	a, b := &s.at, &t.at
	return s.kernel != nil && t.kernel != nil && s.function() == t.function() && s.pinned == t.pinned &&
		a.Grid == b.Grid && a.Width == b.Width && a.Offset == b.Offset && a.Extension == b.Extension && a.Approximate == b.Approximate &&
		slices.Equal(a.Params[0], b.Params[0]) && slices.Equal(a.Params[1], b.Params[1])
}

func (s *selector) eval(b *Batch) ([]row, error) {
	rows, err := s.rowsOf(b)
	if err != nil {
		return nil, err
	}
	for i := range rows {
		if err := s.label(b, i, &rows[i]); err != nil {
			return nil, err
		}
	}
	return s.finish(s.out)
}

// rowsOf begins a batch, and returns a row for each of its series. They have no labels, may be empty, and may be a twin's.
func (s *selector) rowsOf(b *Batch) ([]row, error) {
	view, ids := b.Selected[s.index].View, b.Selected[s.index].IDs
	if s.node.Calls("start_timestamp") { // none is stored
		return nil, nil
	}
	s.begin()
	s.reusable, s.mostRows = false, max(s.mostRows, len(ids))
	s.out = slices.Grow(s.out, len(ids))
	if t := s.twin; t != nil && t.reusable && s.readsNativeAs(t) && slices.Equal(t.ids, ids) && view.Borrow(t.shown, ids, s.mint, s.maxt) {
		return t.rows, nil
	}
	err := s.read(view, ids)
	return s.rows, err
}

// label adds the row of a batch's series number i to s.out, with its labels, unless it is empty.
func (s *selector) label(b *Batch, i int, unlabelled *row) error {
	if unlabelled.from == unlabelled.to {
		return nil
	}
	selected := &b.Selected[s.index]
	s.out = s.out[:len(s.out)+1]
	r := &s.out[len(s.out)-1]
	r.Floats, r.Histograms, r.from, r.to, r.unit = unlabelled.Floats, unlabelled.Histograms, unlabelled.from, unlabelled.to, selected.Units[i]
	if selected.Labels != nil {
		r.Labels, r.class = selected.Labels[selected.Classes[i]], selected.Classes[i]
		return nil
	}
	r.Labels, r.class = selected.View.Labels(selected.IDs[i]), noClass
	return s.hold(int(r.Labels.ByteSize()))
}

// aim readies the reader for the first of some series, and returns how many in a row have the same retention as that.
func (s *selector) aim(view *samples.View, ids []samples.ID) int {
	if s.shown != view {
		s.shown, s.floorOf, s.view, s.reusable = view, view.Floors(s.mint), nil, false
	}
	floor, alike := int64(retention.None), len(ids)
	if s.floorOf != nil && len(ids) > 0 {
		for floor, alike = s.floorOf(ids[0]), 1; alike < len(ids) && s.floorOf(ids[alike]) == floor; {
			alike++
		}
	}
	if s.view == nil || floor != s.floor {
		s.view, s.floor = view.From(floor), floor
		s.reader.Reset(s.view, s.mint, s.maxt)
	}
	return alike
}

// read fills s.rows, and trims each.
func (s *selector) read(view *samples.View, ids []samples.ID) error {
	alike := s.aim(view, ids)
	s.ids, s.rows = append(s.ids[:0], ids...), slices.Grow(s.rows[:0], len(ids))[:len(ids)]
	if s.native != nil {
		s.native.Recycle()
	}
	if err := s.blankRows(); err != nil {
		return err
	}
	s.reusable = s.kernel != nil
	for from := 0; ; alike = s.aim(view, ids[from:]) {
		if err := s.readAlike(ids[from:from+alike], from); err != nil {
			s.reusable = false
			return err
		}
		if from += alike; from == len(ids) {
			return s.reserveScratch(s.size())
		}
	}
}

// readAlike is read for series that the reader is aimed at, whose rows begin at some place.
func (s *selector) readAlike(ids []samples.ID, first int) (err error) {
	if s.across != nil {
		if err := s.readAcross(ids, s.floats[first*s.grid.Len:][:len(ids)*s.grid.Len]); err != nil {
			return err
		}
	}
	for i, id := range ids {
		r := &s.rows[first+i]
		if s.across != nil && !s.ends.Skipped[i] {
			if r.to = len(r.Floats); steps.IsAbsent(r.Floats[0]) || steps.IsAbsent(r.Floats[r.to-1]) {
				r.trim()
			}
			continue
		}
		if s.kernel == nil {
			err = s.slideOver(id, r, 0, s.grid.Len)
		} else {
			err = s.readFloats(id, r)
		}
		if err == nil && s.kernel != nil && s.reader.Histograms {
			var done bool
			done, err = s.readNative(id, r)
			s.reusable = s.reusable && done
		}
		if err != nil {
			return err
		}
		r.trim()
	}
	return nil
}

// readFloats sets a row's span and floats, and leaves the series in the reader.
func (s *selector) readFloats(id samples.ID, r *row) error {
	if s.view.Merges() {
		if done, err := s.readByStretches(id, r); done || err != nil {
			return err
		}
	}
	if err := s.reader.ReadCells(id, s.reach); err != nil {
		return err
	}
	floats := &s.reader.Series
	if err := s.runKernel(r, floats, s.samplesPerWindow(&s.reader)); err != nil || len(floats.Tables) == 0 || floats.Tables[0].MinT >= floats.Floor {
		return err
	}
	// Nothing hides a table's samples, so the windows that may have had hidden ones are done again from the chunks.
	visible := min(s.at.Before(floats.Floor+s.at.Width), r.to)
	if r.from >= visible {
		return nil
	}
	s.part = s.at.Slice(r.from, visible)
	if err := s.reader.ReadBetween(id, s.mint, s.part.End()); err != nil {
		return err
	}
	s.kernel(&s.kernels, floats, &s.part, r.Floats[r.from:visible])
	return s.reserveScratch(s.size())
}

// samplesPerWindow weighs the samples that the kernel may read anew for each window of a series. Most kernels
// share their work between windows, and would be slower if they were given a few at a time. But they fall back
// on reading each one, or each of its resets, at a few nanoseconds a sample.
func (s *selector) samplesPerWindow(floats *samples.Reader) int {
	const quicker = 8
	switch {
	case s.overlap == 0:
		return 0
	case s.rereads:
		return floats.MostWithin(s.at.Width)
	case int64(floats.MostFloats())*s.overlap/quicker <= int64(s.thresholds.KernelSamples):
		return 0
	}
	return floats.MostWithin(s.at.Width) / quicker
}

// blankRows gives each row an empty span, and its floats from one list.
func (s *selector) blankRows() error {
	n := s.grid.Len
	if more := len(s.rows) - s.keptRows; more > 0 {
		if err := s.keep(more * (rowBytes + 8*n)); err != nil {
			return err
		}
		s.keptRows += more
	}
	if len(s.rows)*n > cap(s.floats) {
		s.floats = make([]float64, len(s.rows)*n)
	}
	s.floats = s.floats[:len(s.rows)*n]
	for i := range s.rows {
		r := &s.rows[i]
		r.Floats, r.Histograms, r.from, r.to = s.floats[i*n:][:n:n], nil, 0, 0
	}
	return nil
}

// readAcross fills the floats of the series that s.ends does not skip.
func (s *selector) readAcross(ids []samples.ID, floats []float64) error {
	s.ends.Reset(len(ids), s.at.Grid, s.at.Width, s.reader.MinT, s.across.Need)
	if err := s.reader.Ends(ids, &s.ends); err != nil {
		return err
	}
	s.across.Fill(&s.ends, floats)
	return s.reserveScratch(s.size())
}

// none is an operator on a grid without steps.
type none struct{}

func (none) eval(*Batch) ([]row, error) { return nil, nil }

// repeated gives every step the value that an operator has at its only step.
func (s *base) repeated(in operator) operator {
	return batchwise{s, in, func(rows []row) (_ []row, err error) {
		for i := range rows {
			r, v, h := &rows[i], rows[i].Floats[0], rows[i].histogram(0)
			if *r, err = s.derive(r); err != nil {
				return nil, err
			}
			r.from, r.to = 0, s.grid.Len
			steps.Fill(r.Floats, v)
			for step := 0; h != nil && step < r.to; step++ {
				if err := s.setHistogram(r, step, h); err != nil {
					return nil, err
				}
			}
		}
		return rows, nil
	}}
}

package operator

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/kernel"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A Batch is some units of one shard.
type Batch struct {
	View     *samples.View
	Selected []Selected // for each distinct selector of the fragment
	// Unlabelled is the unit whose series have no hashed label, or -1 if that is not in the batch.
	Unlabelled int32
}

// Selected is the series of a batch that one selector matches, in the order of their units.
type Selected struct {
	IDs     []samples.ID
	Units   []int32
	Classes []int32

	// Labels has the fragment's NeededLabels for each class of the shard. If it is nil, all labels
	// are read from the view. FirstClass keeps the classes of several shards apart.
	Labels     []labels.Labels
	FirstClass int32
}

// A selector is a window over stored series: the leaf of a fragment.
type selector struct {
	*window
	index      int // in Batch.Selected
	mint, maxt int64
	view       *samples.View // at which the reader is aimed
	iterator   chunkenc.Iterator
	across     *kernel.Across // nil unless the steps are few
	summed     bool           // its rows go straight into a sum or a mean, which drops empty buckets

	// These are the latest batch's series, and a row for each, without labels. They are reusable
	// if they came from the kernel alone, so that nothing was raised.
	ids      []samples.ID
	rows     []row
	reusable bool
	mostRows int // of any batch
	// twin is an equal selector that runs before this one on the same goroutine, if there is any.
	twin *selector
}

// fewSteps is the most steps for which it is quicker to go across a batch of series, a step at a time, than along each series.
const fewSteps = 4

func (s *base) selector() (operator, error) {
	w, err := s.window()
	if err != nil {
		return nil, err
	}
	leaf := &selector{window: w, rows: w.spareRows}
	if s.out = w.spareOut; s.grid.Len == 1 {
		s.buffers = w.singles
	}
	leaf.mint, leaf.maxt = s.node.Window(s.grid, s.lookback)
	leaf.reader.ReserveFrom(s.account)
	if w.kernel != nil && !w.pinned && w.at.Lookback == 0 && s.grid.Len <= fewSteps {
		leaf.across = kernel.LookupAcross(leaf.function())
	}
	s.selectors = append(s.selectors, leaf)
	return leaf, nil
}

// leaveRows hands the selector's lists to the next one that has its scratch.
func (s *selector) leaveRows() {
	clear(s.rows[:min(s.mostRows, cap(s.rows))]) // or they would keep labels and histograms alive
	clear(s.out[:s.mostRows])
	if s.spareRows, s.spareOut = s.rows[:0], s.out[:0]; s.grid.Len == 1 {
		s.singles = s.buffers
	}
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
	selected := &b.Selected[s.index]
	if s.node.Calls("start_timestamp") { // none is stored
		return nil, nil
	}
	s.begin()
	s.reusable = false
	source := s.twin
	if source == nil || !source.reusable || !s.readsNativeAs(source) || !slices.Equal(source.ids, selected.IDs) || !source.view.SameSamples(b.View) {
		source = s
		if err := s.read(b.View, selected.IDs); err != nil {
			return nil, err
		}
	}
	s.out, s.mostRows = slices.Grow(s.out, len(source.rows)), max(s.mostRows, len(source.rows))
	for i := range source.rows {
		if source.rows[i].from == source.rows[i].to {
			continue
		}
		s.out = append(s.out, source.rows[i])
		r := &s.out[len(s.out)-1]
		if r.unit = selected.Units[i]; selected.Labels != nil {
			r.Labels, r.class = selected.Labels[selected.Classes[i]], selected.FirstClass+selected.Classes[i]
			continue
		}
		r.Labels, r.class = b.View.Labels(selected.IDs[i]), noClass
		if err := s.hold(int(r.Labels.ByteSize())); err != nil {
			return nil, err
		}
	}
	return s.finish(s.out)
}

func (s *selector) aim(view *samples.View) {
	if s.view != view {
		s.view, s.reusable = view, false
		s.reader.Reset(view, s.mint, s.maxt)
	}
}

// read fills s.rows, and trims each.
func (s *selector) read(view *samples.View, ids []samples.ID) (err error) {
	s.aim(view)
	s.ids, s.rows = append(s.ids[:0], ids...), slices.Grow(s.rows[:0], len(ids))[:len(ids)]
	if s.native != nil {
		s.native.Recycle()
	}
	for i := range s.rows {
		r := &s.rows[i]
		r.Histograms, r.from, r.to = nil, 0, 0
		if r.Floats, err = s.buffer(); err != nil {
			return err
		}
	}
	if s.across != nil {
		if err := s.readAcross(ids); err != nil {
			return err
		}
	}
	byKernels := s.kernel != nil
	for i, id := range ids {
		r := &s.rows[i]
		if r.to > 0 { // readAcross has filled it
			r.trim()
			continue
		}
		if s.kernel == nil {
			err = s.slideOver(id, r, 0, s.grid.Len)
		} else if err = s.reader.Read(id); err == nil {
			err = s.runKernel(r, &s.reader.Series, 0)
		}
		if err == nil && s.kernel != nil && s.reader.Histograms {
			var done bool
			done, err = s.readNative(id, r)
			byKernels = byKernels && done
		}
		if err != nil {
			return err
		}
		r.trim()
	}
	s.reusable = byKernels
	return nil
}

// readAcross fills the rows of the series whose windows' ends tell enough, and leaves the others with no span.
func (s *selector) readAcross(ids []samples.ID) error {
	s.column = slices.Grow(s.column[:0], len(ids))[:len(ids)]
	for step := range s.grid.Len {
		end := s.at.At(step)
		s.ends.Reset(len(ids), s.across.Need)
		if err := s.reader.Ends(ids, end-s.at.Width+1, end, &s.ends); err != nil {
			return err
		}
		s.across.Fill(&s.ends, end, s.at.Width, s.column)
		for i, v := range s.column {
			if r := &s.rows[i]; r.to == step && !s.ends.Skipped[i] {
				r.Floats[step], r.to = v, step+1
			} else {
				r.to = 0
			}
		}
	}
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

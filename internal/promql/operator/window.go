package operator

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/kernel"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A window makes a row from a series' samples: it is a selector, or a function over a range. The
// samples are stored (selector.go), or are the rows of a subquery.
//
// A kernel evaluates the floats. What it cannot do is done sample by sample (slide.go), for that
// series and for those steps alone.
type window struct {
	*base
	*scratch
	call     *parser.Call           // nil for a plain selector
	selector *parser.VectorSelector // nil for a subquery
	kernel   kernel.Func            // may be nil
	at, part kernel.Windows         // all windows, and those that the kernel is given
	pinned   bool                   // every step has the first one's window
	uniform  bool                   // windows differ only in their times, so part differs from at only in its grid
	operand  int                    // what annotations about the range point at

	names       *renaming
	nonCounters *memo[*steps.Annotation] // for rate and increase
	native      *kernel.Histograms       // once it is needed
	slider      *slider                  // once it is needed
	reserved    int                      // for the scratch
}

// A scratch is what one window leaves for the next.
type scratch struct {
	reader  samples.Reader
	kernels kernel.Scratch
	ends    chunk.Ends
	// A selector's lists of rows, and the floats of those rows.
	spareRows, spareOut []row
	floats              []float64
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func (s *scratch) size() int {
	return int(s.kernels.Size()) + s.reader.Size() + s.ends.Size() + rowBytes*cap(s.spareRows)
}

func (w *window) recycle() {
	const largestPooled = 512 << 10
	if 8*cap(w.floats) > largestPooled/2 {
		w.floats = nil
	}
	if w.size()+w.reader.CopyBytes() <= largestPooled {
		scratches.Put(w.scratch)
	}
	w.scratch = nil
	w.recycleNative()
}

// window returns the part that a Scan and a function of a subquery have in common.
func (s *base) window() (*window, error) {
	w := &window{base: s, scratch: scratches.Get().(*scratch), selector: s.node.Selector, kernel: kernel.Select}
	s.windows = append(s.windows, w)
	w.at.Grid, w.at.Width, w.at.Approximate = s.grid, max(s.lookback.Milliseconds(), 1), s.node.Approximate
	if s.node.DropsName() {
		w.names = dropNames()
	}
	if s.node.Calls("rate") || s.node.Calls("increase") {
		w.nonCounters = &memo[*steps.Annotation]{compute: w.nonCounter}
	}
	var err error
	if w.call, _ = s.node.Expr.(*parser.Call); w.call != nil {
		err = w.readArguments()
	}
	var at *int64
	if q := s.node.Subquery(); q != nil {
		at, w.at.Offset = q.Timestamp, q.OriginalOffset.Milliseconds()
	} else {
		at, w.at.Offset = w.selector.Timestamp, w.selector.OriginalOffset.Milliseconds()
	}
	if at != nil && w.timestamps() && w.at.Offset != 0 {
		w.at.Offset, w.kernel = 0, nil // Prometheus selects samples by the offset, and then forgets it
	}
	if at != nil {
		w.at.Offset, w.pinned = w.at.Offset+s.grid.Start-*at, s.grid.Len > 1
	}
	w.at.Start -= w.at.Offset
	if err == nil && w.selector != nil && !w.timestamps() && (w.selector.Anchored || w.selector.Smoothed) {
		w.at.Extension = kernel.Extension{Lookback: s.lookback.Milliseconds(), Smoothed: w.selector.Smoothed}
		if w.kernel, err = nil, w.checkModifier(); w.call != nil && at == nil && w.at.Lookback > 0 {
			w.kernel = kernel.LookupExtended(w.call.Func.Name)
		}
	}
	if err != nil {
		return nil, err
	}
	w.part, w.uniform = w.at, !w.pinned && len(w.at.Params[0]) <= 1 && len(w.at.Params[1]) <= 1
	return w, w.reserveScratch(64 * s.grid.Len)
}

// timestamps reports whether the window gives the time of a selector's sample, and not its value.
func (w *window) timestamps() bool {
	return w.node.Calls("timestamp") || w.node.Calls("start_timestamp")
}

func (w *window) readArguments() (err error) {
	if w.kernel = kernel.Lookup(w.call.Func.Name); w.timestamps() {
		w.kernel = kernel.Timestamp
		return nil
	}
	params := 0
	for i, arg := range w.call.Args {
		switch e := arg.(type) {
		case *parser.MatrixSelector:
			w.at.Width, w.operand = e.Range.Milliseconds(), i+1
		case *parser.SubqueryExpr:
			w.at.Width = e.Range.Milliseconds()
		default:
			if v, ok := plan.Number(arg); ok {
				w.at.Params[params] = []float64{v}
			} else if w.at.Params[params], err = w.scalarOf(arg); err != nil {
				return err
			}
			if slices.ContainsFunc(w.at.Params[params], w.objectsTo) {
				w.kernel = nil
			}
			params++
		}
	}
	return nil
}

// objectsTo reports whether the function warns of a parameter or refuses it, which no kernel does.
func (w *window) objectsTo(param float64) bool {
	switch w.call.Func.Name {
	case "quantile_over_time":
		return !(0 <= param && param <= 1)
	case "double_exponential_smoothing":
		return !(0 < param && param < 1)
	case "integral":
		return param != 0 && param != 1 && param != 2
	}
	return false
}

func (w *window) checkModifier() error {
	if w.call == nil {
		return nil
	}
	modifier, allowed := "smoothed", promql.SmoothedSafeFunctions
	if w.selector.Anchored {
		modifier, allowed = "anchored", promql.AnchoredSafeFunctions
	}
	if _, ok := allowed[w.call.Func.Name]; ok {
		return nil
	}
	return upstream.Errorf("%s modifier can only be used with: %s - not with %s",
		modifier, strings.Join(slices.Sorted(maps.Keys(allowed)), ", "), w.call.Func.Name)
}

// reserveScratch raises what is reserved for the scratch to at least size.
func (w *window) reserveScratch(size int) error {
	if size <= w.reserved {
		return nil
	}
	more := size - w.reserved
	w.reserved = size
	return w.keep(more)
}

// runKernel sets r's span and floats, from floats of which no window has more than so many. The caller then reserves the scratch.
func (w *window) runKernel(r *row, floats *chunk.Series, windowSamples int) error {
	r.from, r.to = w.at.Span(floats)
	return w.runKernelOver(r, floats, windowSamples)
}

// runKernelOver is runKernel for a row that has its span.
func (w *window) runKernelOver(r *row, floats *chunk.Series, windowSamples int) error {
	if windowSamples == 0 && w.uniform && r.from < r.to {
		w.part.Grid = w.at.Grid.Slice(r.from, r.to)
		w.kernel(&w.kernels, floats, &w.part, r.Floats[r.from:r.to])
		return nil
	}
	const bytesPerSample = 48 // decoded, and as keys to sort
	if err := w.reserveScratch(bytesPerSample * windowSamples); err != nil {
		return err
	}
	// A kernel cannot be stopped, and a subquery with small steps could keep one busy for hours.
	atOnce := max(w.thresholds.KernelSamples/max(windowSamples, 1), 1)
	if w.pinned {
		r.from, r.to, atOnce = 0, w.grid.Len, 1
	}
	for from := r.from; from < r.to; from += atOnce {
		to := min(from+atOnce, r.to)
		if w.part = w.at.Slice(from, to); w.pinned {
			w.part.Start, w.part.Offset = w.at.Start, w.grid.At(from)-w.at.Start
		}
		w.kernel(&w.kernels, floats, &w.part, r.Floats[from:to])
		if to < r.to && w.ctx.Err() != nil {
			return w.ctx.Err()
		}
	}
	r.to = max(r.from, r.to)
	return nil
}

// finish takes rows that have their series' labels, and none of which is empty.
func (w *window) finish(rows []row) ([]row, error) {
	for i := 0; i < len(rows) && w.nonCounters != nil; i++ {
		info, err := w.nonCounters.of(w.program, &rows[i])
		if err == nil && *info != nil {
			err = w.noteAtFloats(**info, &rows[i])
		}
		if err != nil {
			return nil, err
		}
	}
	return w.rename(rows, w.names)
}

// nonCounter returns what a rate of a series' floats raises, if its name is not that of a counter.
func (w *window) nonCounter(series labels.Labels) (*steps.Annotation, error) {
	name := series.Get(model.MetricNameLabel)
	counts := func(suffix string) bool { return strings.HasSuffix(name, suffix) }
	if name == "" || slices.ContainsFunc([]string{"_total", "_sum", "_count", "_bucket"}, counts) {
		return nil, nil
	}
	return new(annotationOf(w.node, annotations.NewPossibleNonCounterInfo(name, operandAt(w.operand)))), nil
}

// A subquery is a function over the rows of a subquery, which it takes for samples.
type subquery struct {
	*window
	in     operator
	inner  steps.Grid
	times  []int64
	floats chunk.Series
}

func (s *base) subquery() (operator, error) {
	w, err := s.window()
	if err != nil {
		return nil, err
	}
	q := &subquery{window: w, in: s.inputs[0].vector, inner: s.node.InputGrid(0, s.grid)}
	if err := s.keep(8 * q.inner.Len); err != nil {
		return nil, err
	}
	q.times = make([]int64, q.inner.Len)
	for i := range q.times {
		q.times[i] = q.inner.At(i)
	}
	return q, nil
}

func (q *subquery) eval(b *Batch) ([]row, error) {
	rows, err := q.in.eval(b)
	if err != nil {
		return nil, err
	}
	q.begin()
	for i := range rows {
		in := &rows[i]
		out, err := q.derive(in)
		if out.from, out.to = 0, 0; err == nil && q.kernel != nil {
			q.floats.T, q.floats.V = q.times[in.from:in.to], in.span() // to a kernel, an absent step is a stale marker
			err = q.runKernel(&out, &q.floats, int(min(q.at.Width/max(q.inner.Step, 1), int64(len(q.floats.T)))))
		}
		if err == nil && (q.kernel == nil || in.Histograms != nil) {
			err = q.slide(in.Labels, upstream.Iterator(in.whole(), q.inner), &out, 0, q.grid.Len)
		}
		if err != nil {
			return nil, err
		}
		q.emit(&out)
	}
	if err := q.reserveScratch(q.size()); err != nil {
		return nil, err
	}
	return q.finish(q.out)
}

package scan

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/schema"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/kernel"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/cpu"
)

// errUnfit says that the kernels cannot run a fragment, and that the engine
// must, from the start. They leave to it native histograms, and any data on
// which two series could end up with the same labels.
var errUnfit = errors.New("the kernels cannot run this")

const (
	// pointsBetweenChecks is how much is evaluated before the context is looked at again.
	pointsBetweenChecks = 1 << 15
	// pointsToFind is what it costs to find a series' samples, in points.
	pointsToFind = 32
)

// A fused scan takes each series from its chunks into the partial in one go,
// through a row that stays in the processor's cache.
type fused struct {
	*scan
	*pipeline
	*workspace
	selector selector
	// grouped says that the partial needs only a series' class, and not all its labels.
	grouped  bool
	reserved int64
	digest   uint64 // the fragment's, once a shard has needed it

	remark *steps.Annotation // for each step at which this shard's metric has a rate

	grouping     []string                  // if grouped
	joinedGroups map[string]partial.Handle // by a series' values for grouping, then the build side's
	matched      bool                      // a series has reached the join
	settling     *settled                  // if not nil, it notes the signatures of those
}

// A workspace is what one fused scan leaves for the next.
type workspace struct {
	reader       samples.Reader
	kernel       kernel.Scratch
	windows      kernel.Windows
	recall       recall
	row, joined  []float64
	handles      []partial.Handle // by class; -1 until it has a sample
	signature    []byte
	picks, ahead []int32 // places in a selection
	key          wire.Encoder
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// largestPooled bounds an idle workspace, in bytes.
const largestPooled = 512 << 10

func (w *workspace) size() int64 {
	return w.kernel.Size() + int64(16*cap(w.row)+16*cap(w.reader.T)+4*cap(w.handles)+4*cap(w.picks)+4*cap(w.ahead))
}

func (w *workspace) recycle() {
	if w.size() <= largestPooled {
		workspaces.Put(w)
	}
}

// fuse is the source that runs pipelines. For any other program, it returns errUnfit.
func (s *scan) fuse(ctx context.Context, shards []Shard) error {
	p := compile(s.source, s.Lookback)
	if p == nil || s.fragment.Grid.Len == 0 {
		return errUnfit
	}
	f := &fused{scan: s, pipeline: p, workspace: workspaces.Get().(*workspace)}
	defer func() {
		s.Account.Release(f.reserved)
		f.recycle()
	}()
	if err := f.prepare(); err != nil {
		return err
	}
	for _, shard := range shards {
		if err := f.runShard(ctx, shard); err != nil {
			return err
		}
	}
	if !f.matched || len(p.stages[p.join].node.Rewrites()) == 0 {
		return nil
	}
	// No series had a label that the join sets, but one on another shard may.
	return s.evidence.SetUnsetLabels(p.stages[p.join].node)
}

func (f *fused) prepare() error {
	var names []string
	m := f.matching()
	if f.fragment.Output == plan.SendState {
		e, _ := f.fragment.Root.Expr.(*parser.AggregateExpr) // nil for scalar()
		ranks := f.fragment.Root.Ranks()
		if ranks && m != nil {
			return errUnfit // a series that matches two rows in turn must be one row
		}
		// Where there are partitions, classes would be nearly as many as series.
		f.grouped = f.fragment.Partition.Count == 0 && !ranks && (e == nil || !e.Without) && (m == nil || m.On)
		if f.grouped && e != nil {
			f.grouping, names = e.Grouping, slices.Clone(e.Grouping)
		}
	}
	if f.grouped && m != nil {
		names, f.joinedGroups = append(append(names, m.MatchingLabels...), m.Include...), map[string]partial.Handle{}
	}
	f.selector = newSelector(f.leaf.Selector.LabelMatchers, names, f.fragment.Partition.Key)

	n := f.fragment.Grid.Len
	if err := f.reserve(64 * int64(n)); err != nil {
		return err
	}
	f.row, f.joined = slices.Grow(f.row[:0], n)[:n], slices.Grow(f.joined[:0], n)[:n]
	return nil
}

// reserve raises what is reserved for the workspace to at least size.
func (f *fused) reserve(size int64) error {
	if size <= f.reserved {
		return nil
	}
	if err := f.Account.Reserve(size - f.reserved); err != nil {
		return err
	}
	f.reserved = size
	return nil
}

func (f *fused) runShard(ctx context.Context, shard Shard) error {
	view := shard.Samples.View()
	defer view.Close()
	scope := f.Account.Scope()
	defer scope.Close()
	sel, err := shard.Selections.find(ctx, view, f.selector, scope)
	if err != nil || len(sel.ids) == 0 {
		return err
	}
	if sel.mixed && f.dropsName {
		return errUnfit
	}
	if err := f.allow(len(sel.ids), f.fragment.Grid.Len); err != nil {
		return err
	}
	if err := scope.Reserve(int64(8 * len(sel.ids))); err != nil { // picks and ahead, as they grow
		return err
	}
	g := f.fragment.Grid
	g.Start -= f.offset
	f.reader.Reset(view, g.Start-f.width+1, g.End())
	f.reader.ReserveFrom(scope)
	if shard.Memo != nil && f.mayRecur(view, g) {
		f.recall.open(shard.Memo, view, f.pipeline, g)
		defer f.recall.close()
		if f.grouped && len(f.fragment.Brackets) == 0 && len(sel.ids) >= shard.Memo.MinSettled {
			return f.runUnsettled(ctx, shard.Memo, view, sel, g)
		}
	}
	f.picks = f.picks[:0]
	for i := range sel.visible(view) {
		if sel.holds(i, &f.fragment.Partition) {
			f.picks = append(f.picks, int32(i))
		}
	}
	return f.runSeries(ctx, view, sel, g, f.picks)
}

// runSeries adds the series at some places of a selection.
func (f *fused) runSeries(ctx context.Context, view *samples.View, sel *selection, g steps.Grid, places []int32) error {
	f.handles = slices.Grow(f.handles[:0], len(sel.classes))[:len(sel.classes)]
	for class := range f.handles {
		f.handles[class] = -1
	}
	f.remark = f.remarkOn(sel.metadata.Name, f.fragment.Grid)

	points := pointsBetweenChecks
	for _, i := range places {
		if points += g.Len + pointsToFind; points > pointsBetweenChecks {
			points = 0
			if err := cpu.Yield(ctx, f.shards*int64(len(places))*int64(g.Len+pointsToFind)); err != nil {
				return err
			}
		}
		first, row, err := f.readRow(sel.ids[i], g)
		if err == nil && len(row) > 0 {
			err = f.deliver(origin{view, sel, int(i)}, first, row)
		}
		if err != nil {
			return err
		}
	}
	if f.remark != nil && slices.Contains(f.remark.Steps, true) {
		f.out.Annotations.Add(*f.remark)
	}
	return nil
}

// remarkOn returns the annotation that a rate of this metric raises, if any, with no steps yet.
func (p *pipeline) remarkOn(name string, g steps.Grid) *steps.Annotation {
	counts := func(suffix string) bool { return strings.HasSuffix(name, suffix) }
	if !p.wantsCounter || name == "" || slices.ContainsFunc([]string{"_total", "_sum", "_count", "_bucket"}, counts) {
		return nil
	}
	var raised annotations.Annotations
	var annos steps.Annotations
	raised.Add(annotations.NewPossibleNonCounterInfo(name, posrange.PositionRange{Start: 1})) // the first operand
	operator.Raise(&annos, p.leaf, raised, 0, g.Len)
	annos[0].Steps[0] = false
	return &annos[0]
}

// readRow returns one series' values up to any join, from step first on. If
// they would all be absent, it returns none.
func (f *fused) readRow(id samples.ID, g steps.Grid) (first int, row []float64, err error) {
	end := g.Len
	if f.recall.memo == nil {
		first, end, err = f.compute(id, g, 0, end)
	} else {
		end, err = f.recallOrCompute(id, g)
	}
	if err != nil || first >= end {
		return 0, nil, err
	}
	f.out.Series++
	row = f.row[first:end]
	if f.remark != nil {
		for i, v := range row {
			f.remark.Steps[first+i] = f.remark.Steps[first+i] || !steps.IsAbsent(v)
		}
	}
	if f.join < 0 {
		f.runStages(f.stages, first, row)
	} else {
		f.runStages(f.stages[:f.join], first, row)
	}
	if allAbsent(row) {
		row = nil
	}
	return first, row, nil
}

// compute runs the kernel for those of the steps from first up to end that may have a value, and
// returns which those are.
func (f *fused) compute(id samples.ID, g steps.Grid, first, end int) (_, _ int, err error) {
	r := &f.reader
	if err := r.Read(id); err != nil {
		return 0, 0, err
	}
	if r.Histograms {
		return 0, 0, errUnfit
	}
	f.windows = kernel.Windows{Grid: g, Width: f.width}
	from, to := f.windows.Span(&r.Series)
	if first, end = max(first, from), min(end, to); first >= end {
		return first, first, nil
	}
	f.windows.Grid = g.Slice(first, end)
	f.read(&f.kernel, &r.Series, &f.windows, f.row[first:end])
	return first, end, f.reserve(f.size())
}

// recallOrCompute fills the whole row and returns its length, or returns 0 if it would be empty.
func (f *fused) recallOrCompute(id samples.ID, g steps.Grid) (int, error) {
	revision, ok := f.recall.view.Revision(id, f.reader.MinT)
	if !ok {
		return 0, nil
	}
	if first, end := f.recall.fill(f.row, id, revision); first < end {
		steps.Clear(f.row[first:end])
		if _, _, err := f.compute(id, g, first, end); err != nil {
			return 0, err
		}
		f.recall.keep(f.row, first, end, id, revision)
	}
	return g.Len, nil
}

func allAbsent(row []float64) bool {
	return !slices.ContainsFunc(row, func(v float64) bool { return !steps.IsAbsent(v) })
}

// runStages runs stages that are not joins.
func (f *fused) runStages(stages []stage, first int, row []float64) {
	for i := range stages {
		if st := &stages[i]; st.input < 0 {
			st.Apply(row, st.number)
		} else {
			st.ApplyEach(row, f.fragment.Inputs[st.input].Scalar[first:])
		}
	}
}

// An origin is the series that a row came from.
type origin struct {
	view      *samples.View
	selection *selection
	index     int
}

// labelsOf returns those of a row's labels that are needed, before any join.
func (f *fused) labelsOf(from origin) labels.Labels {
	if f.grouped {
		return from.selection.classes[from.selection.classOf[from.index]]
	}
	return from.view.Labels(from.selection.ids[from.index])
}

// finalLabels leaves the builder with a row's labels as they are after every stage.
func (f *fused) finalLabels(series labels.Labels) *labels.Builder {
	if f.builder.Reset(series); f.dropsName {
		schema.Metadata{}.SetToLabels(f.builder)
	}
	return f.builder
}

// deliver takes a row through any join and into the partial.
func (f *fused) deliver(from origin, first int, row []float64) (err error) {
	switch {
	case f.join >= 0:
		return f.deliverMatches(from, first, row)
	case !f.grouped:
		return f.addWhole(f.finalLabels(f.labelsOf(from)).Labels(), f.row, first, first+len(row))
	}
	handle := &f.handles[from.selection.classOf[from.index]]
	if *handle < 0 {
		if *handle, err = f.groupOf(f.finalLabels(f.labelsOf(from))); err != nil {
			return err
		}
	}
	return f.out.AddFloats(*handle, first, row)
}

func (f *fused) groupOf(series *labels.Builder) (partial.Handle, error) {
	return f.out.Group(f.fragment.Root.Group(series.Labels(), f.builder))
}

// addWhole adds a row whose steps outside [first, end) are left over from another.
func (f *fused) addWhole(series labels.Labels, row []float64, first, end int) error {
	steps.Clear(row[:first])
	steps.Clear(row[end:])
	return f.add(&steps.Table{Rows: []steps.Row{{Labels: series, Floats: row}}})
}

package scan

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"
	"github.com/prometheus/prometheus/storage"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/promql/kernel"
	"github.com/fanoutdb/fanout/internal/promql/operator"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/cpu"
)

// engineCost is how many points a kernel does while the engine does one.
const engineCost = 100

const batchSeries = 4096

// A selected series is one that a Scan node reads.
type selected struct {
	hash   topology.Hash
	node   *plan.Node
	series storage.Series
	view   *samples.View
	id     samples.ID
}

// batches is the source that runs any program. It cuts the store's series by the
// hash that placed them, so that a batch is a smaller shard: whatever is right
// on a shard is right on a batch.
func (s *scan) batches(ctx context.Context, shards []Shard) error {
	var views []*samples.View
	for _, shard := range shards {
		views = append(views, shard.Samples.View())
		defer views[len(views)-1].Close()
	}
	var all []selected
	var reserved int64
	defer func() { s.Account.Release(reserved) }()
	var err error
	widest := 1
	s.source.Walk(s.fragment.Grid, func(n *plan.Node, g steps.Grid) {
		if widest = max(widest, g.Len); n.Kind != plan.Scan || g.Len == 0 {
			return
		}
		for i := 0; i < len(views) && err == nil; i++ {
			all, err = s.selectSeries(ctx, all, shards[i].Selections, views[i], n, g, &reserved)
		}
	})
	if err != nil {
		return err
	}
	s.out.Series += int64(len(all))
	slices.SortFunc(all, func(a, b selected) int {
		if a.hash != b.hash {
			return cmp.Compare(a.hash, b.hash)
		}
		return labels.Compare(a.series.Labels(), b.series.Labels())
	})

	// Even with no series there is a batch, as some warnings need no data.
	work := engineCost * int64(len(all)) * int64(widest)
	for first := true; first || len(all) > 0; first = false {
		if err := cpu.Yield(ctx, work); err != nil {
			return err
		}
		size := min(max(s.Account.Limits().BatchPoints/widest, 1), batchSeries, len(all))
		for size < len(all) && all[size].hash == all[size-1].hash {
			size++
		}
		t, err := s.eval(ctx, s.source, s.fragment.Grid, all[:size])
		if err == nil {
			err = s.add(t)
			s.Release(operator.Input{Table: t})
		}
		if all = all[size:]; err != nil {
			return err
		}
	}
	return nil
}

// selectSeries appends what a Scan node reads on one shard, and adds to reserved.
func (s *scan) selectSeries(ctx context.Context, all []selected, selections *Selections, view *samples.View, n *plan.Node, g steps.Grid, reserved *int64) ([]selected, error) {
	scope := s.Account.Scope()
	defer scope.Close()
	sel, err := selections.find(ctx, view, newSelector(n.Selector.LabelMatchers, nil, s.fragment.Partition.Key), scope)
	if err != nil {
		return nil, err
	}
	var ids []samples.ID
	mint, maxt := n.Window(g, s.Lookback)
	for i := range sel.visible(view) {
		if sel.holds(i, &s.fragment.Partition) {
			if ids, err = budget.Grow(scope, ids, 1); err != nil {
				return nil, err
			}
			ids = view.Within(ids, sel.ids[i:i+1], mint, maxt)
		}
	}
	if err := s.allow(len(ids), g.Len); err != nil {
		return nil, err
	}
	for _, id := range ids {
		one := selected{node: n, series: view.Series(id, mint, maxt), view: view, id: id}
		one.series.Labels().Range(func(l labels.Label) { one.hash.Add(l.Name, l.Value) })
		size := int64(128 + one.series.Labels().ByteSize())
		if err := s.Account.Reserve(size); err != nil {
			return nil, err
		}
		all, *reserved = append(all, one), *reserved+size
	}
	return all, nil
}

// eval returns n's value on g for one batch, and reserves it.
func (s *scan) eval(ctx context.Context, n *plan.Node, g steps.Grid, batch []selected) (*steps.Table, error) {
	return s.OnGrid(n, g, func(g steps.Grid) (*steps.Table, error) {
		inputs := make([]operator.Input, len(n.Inputs))
		for i, in := range n.Inputs {
			if in.Kind == plan.Broadcast {
				sent := s.fragment.Inputs[in.InputIndex]
				inputs[i] = operator.Input{BuildSide: sent.BuildSide, Table: &steps.Table{Grid: g, Rows: []steps.Row{{Floats: sent.Scalar}}}}
				continue
			}
			t, err := s.eval(ctx, in, n.InputGrid(i, g), batch)
			if err != nil {
				return nil, err
			}
			inputs[i].Table = t
			defer s.Release(inputs[i])
		}
		if err := s.evidence.Inspect(ctx, n, inputs); err != nil {
			return nil, err
		}
		if n.Kind == plan.Scan && !s.engineOnly {
			if t, err := s.readRows(n, g, batch); !errors.Is(err, errUnfit) {
				return t, err
			}
		}
		var scanned []storage.Series
		for _, one := range batch {
			if one.node == n {
				scanned = append(scanned, one.series)
			}
		}
		scope := s.Account.Scope()
		defer scope.Close()
		if n.Kind == plan.Scan {
			if err := s.reserveSamples(n, g, batch, scope); err != nil {
				return nil, err
			}
		}
		return s.Apply(ctx, n, g, operator.Operands{Inputs: inputs, Series: scanned})
	})
}

// reserveSamples reserves what the engine makes of a Scan's samples: the window
// of one series at a time, and each histogram of the result.
func (s *scan) reserveSamples(n *plan.Node, g steps.Grid, batch []selected, account *budget.Account) error {
	mint, maxt := n.Window(g, s.Lookback)
	from, to := n.Window(g.Slice(0, 1), s.Lookback)
	stepsEach := float64(to-from)/float64(max(g.Step, 1)) + 1 // that see one sample
	var reader samples.Reader
	reader.ReserveFrom(account)
	var window, result float64
	for _, one := range batch {
		if one.node != n {
			continue
		}
		reader.Reset(one.view, mint, maxt)
		if err := reader.Read(one.id); err != nil {
			return err
		}
		size := reader.Measure(to - from)
		window = max(window, float64(size.Window))
		if !n.Selector.SkipHistogramBuckets {
			result += float64(size.Largest) * min(float64(g.Len), float64(size.Histograms)*stepsEach)
		}
	}
	return account.Reserve(budget.Bound(2*window + result)) // the engine keeps a window in two buffers
}

// readRows is a Scan by a kernel, for the programs that the kernels cannot run whole.
func (s *scan) readRows(n *plan.Node, g steps.Grid, batch []selected) (*steps.Table, error) {
	p := compileScan(n, s.Lookback)
	if p == nil {
		return nil, errUnfit
	}
	w := workspaces.Get().(*workspace)
	defer w.recycle()
	if err := s.Afford(len(batch)+8, g); err != nil { // the workspace is like a few rows
		return nil, err
	}

	scope := s.Account.Scope()
	defer scope.Close()
	w.reader.ReserveFrom(scope)

	t, read := &steps.Table{Grid: g}, g
	read.Start -= p.offset
	for _, one := range batch {
		if one.node != n {
			continue
		}
		w.reader.Reset(one.view, read.Start-p.width+1, read.End())
		if err := w.reader.Read(one.id); err != nil {
			return nil, err
		}
		if w.reader.Histograms {
			return nil, errUnfit
		}
		row := steps.Row{Labels: one.series.Labels(), Floats: steps.Blank(g.Len)}
		at := kernel.Windows{Grid: read, Width: p.width}
		if from, to := at.Span(&w.reader.Series); from < to {
			at = at.Slice(from, to)
			p.read(&w.kernel, &w.reader.Series, &at, row.Floats[from:to])
		}
		if row.Empty() {
			continue
		}
		if remark := p.remarkOn(row.Labels.Get(model.MetricNameLabel), g); remark != nil {
			for step := range remark.Steps {
				remark.Steps[step] = row.Has(step)
			}
			t.Annotations.Add(*remark)
		}
		if p.dropsName {
			row.Labels = row.Labels.DropReserved(schema.IsMetadataLabel)
		}
		t.Rows = append(t.Rows, row)
	}
	if !steps.Distinct(t.Rows) {
		return nil, errUnfit
	}
	return t, nil
}

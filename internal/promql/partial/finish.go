package partial

import (
	"cmp"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// Finish returns the aggregation's result, which the caller reserves if it keeps
// it. Rows are sorted by labels; but on a grid of one step, TopK and BottomK give
// theirs group by group, best first. Nothing may be added afterwards: the result may share memory with p.
func (p *Partial) Finish() (*steps.Table, error) {
	out := &result{spec: &p.spec, meter: meter{account: p.meter.account, err: p.meter.err}}
	defer out.release()
	for _, g := range p.byLabels() {
		if out.err != nil {
			break
		}
		first := len(out.rows)
		p.state.finish(out, p.groups[g], p.cell(g, 0), p.cell(g+1, 0))
		for i := first; p.spec.Tiered && i < len(out.rows); i++ {
			out.rows[i].Tier = p.tiers[g]
		}
		if last := len(out.rows) - 1; last >= 0 && out.rows[last].Empty() {
			out.spare, out.rows = out.rows[last].Floats, out.rows[:last]
		}
	}
	if out.err != nil {
		return nil, out.err
	}
	if r, ok := p.state.(*ranking); ok && (p.spec.Grid.Len > 1 || r.sign == 0) {
		slices.SortFunc(out.rows, func(a, b steps.Row) int { return labels.Compare(a.Labels, b.Labels) })
	}
	made := p.meter.account.Scope()
	defer made.Close()
	if err := out.annos.Add(made, p.Annotations...); err != nil {
		return nil, err
	}
	slices.SortFunc(out.annos, func(a, b steps.Annotation) int {
		return cmp.Or(a.Site.Operator-b.Site.Operator, a.Site.Operand-b.Site.Operand, cmp.Compare(a.Text, b.Text))
	})
	return &steps.Table{Grid: p.spec.Grid, Rows: out.rows, Annotations: out.annos}, nil
}

// A result is a table in the making. Its first error sticks.
type result struct {
	meter
	spec  *Spec
	rows  []steps.Row
	spare []float64 // all absent, left by a row that stayed empty
	annos steps.Annotations
}

const rowSize = 64

// row adds a row without samples, or returns nil after an error. The pointer is
// valid until the next call.
func (r *result) row(l labels.Labels) *steps.Row {
	floats := r.spare
	if r.spare = nil; floats == nil && r.take(rowSize+int64(l.ByteSize())+8*int64(r.spec.Grid.Len)) {
		floats = steps.Blank(r.spec.Grid.Len)
	}
	if r.err != nil {
		return nil
	}
	r.rows = append(r.rows, steps.Row{Labels: l, Floats: floats})
	return &r.rows[len(r.rows)-1]
}

// fill adds a row of floats.
func (r *result) fill(l labels.Labels, at func(step int) float64) {
	if row := r.row(l); row != nil {
		for step := 0; step < len(row.Floats) && r.goesOnAt(step); step++ {
			row.Floats[step] = at(step)
		}
	}
}

func (r *result) setHistogram(row *steps.Row, step int, h *histogram.FloatHistogram) {
	if h == nil || !r.take(int64(steps.HistogramSize(h))) {
		return
	}
	if r.err = steps.CheckSpans(h); r.err != nil {
		return
	}
	if row.Histograms == nil {
		if !r.take(8 * int64(len(row.Floats))) {
			return
		}
		row.Histograms = make([]*histogram.FloatHistogram, len(row.Floats))
	}
	row.Histograms[step] = h
}

// raise records one of Prometheus's annotations at a step.
func (r *result) raise(step int, annotation error) {
	r.annos.Raise(r.spec.annotationOf(annotation), step, r.spec.Grid.Len)
}

// nowhere is the position of every annotation here: an annotation has a Site instead.
var nowhere posrange.PositionRange

func (s *Spec) annotationOf(annotation error) steps.Annotation {
	site := steps.Site{Operator: s.Operator, Operand: 1}
	if s.Op == TopK || s.Op == BottomK {
		site.Operand = 0
	}
	return steps.Annotation{Text: annotation.Error(), Warning: errors.Is(annotation, annotations.PromQLWarning), Site: site}
}

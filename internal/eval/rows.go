package eval

import (
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/fanoutdb/fanout/internal/steps"
)

// The engine knows series and samples, and everything else here knows dense rows.
// This file turns each into the other.

func rowsOf(value parser.Value, g steps.Grid) []steps.Row {
	var rows []steps.Row
	switch v := value.(type) {
	case promql.Scalar:
		rows = append(rows, steps.Row{Floats: []float64{v.V}})
	case promql.Vector:
		for _, s := range v {
			row := steps.Row{Labels: s.Metric, Floats: []float64{s.F}}
			if s.H != nil {
				row.Floats[0], row.Histograms = steps.Absent, []*histogram.FloatHistogram{s.H}
			}
			rows = append(rows, row)
		}
	case promql.Matrix:
		for _, s := range v {
			row := steps.Row{Labels: s.Metric, Floats: steps.Blank(g.Len)}
			for _, p := range s.Floats {
				row.Floats[g.Index(p.T)] = p.F
			}
			for _, p := range s.Histograms {
				setHistogram(&row, g.Index(p.T), p.H)
			}
			rows = append(rows, row)
		}
	}
	return rows
}

func setHistogram(row *steps.Row, step int, h *histogram.FloatHistogram) {
	if row.Histograms == nil {
		row.Histograms = make([]*histogram.FloatHistogram, len(row.Floats))
	}
	row.Histograms[step] = h
}

func storageSeries(t *steps.Table) []storage.Series {
	rows, series := make([]rowSeries, len(t.Rows)), make([]storage.Series, len(t.Rows))
	for i := range rows {
		rows[i] = rowSeries{&t.Rows[i], &t.Grid}
		series[i] = &rows[i]
	}
	return series
}

// A rowSeries shows a row to the engine as a series with a sample at every step.
// An absent step is a stale marker, so no value leaks into it by lookback.
type rowSeries struct {
	row  *steps.Row
	grid *steps.Grid
}

func (s *rowSeries) Labels() labels.Labels { return s.row.Labels }

func (s *rowSeries) Iterator(old chunkenc.Iterator) chunkenc.Iterator {
	it, ok := old.(*rowIterator)
	if !ok {
		it = new(rowIterator)
	}
	*it = rowIterator{*s, -1}
	return it
}

type rowIterator struct {
	rowSeries
	step int
}

func (it *rowIterator) Next() chunkenc.ValueType {
	it.step++
	return it.valueType()
}

// millis keeps vet from taking Seek for a botched io.Seeker.
type millis = int64

func (it *rowIterator) Seek(t millis) chunkenc.ValueType {
	switch g := it.grid; {
	case t > g.End():
		it.step = g.Len
	case t > g.Start:
		it.step = max(it.step, g.Index(t+g.Step-1))
	default:
		it.step = max(it.step, 0)
	}
	return it.valueType()
}

func (it *rowIterator) valueType() chunkenc.ValueType {
	switch {
	case it.step >= it.grid.Len:
		return chunkenc.ValNone
	case it.row.Histograms != nil && it.row.Histograms[it.step] != nil:
		return chunkenc.ValFloatHistogram
	}
	return chunkenc.ValFloat
}

func (it *rowIterator) At() (int64, float64) { return it.AtT(), it.row.Floats[it.step] }
func (it *rowIterator) AtT() int64           { return it.grid.At(it.step) }
func (*rowIterator) AtST() int64             { return 0 }
func (*rowIterator) Err() error              { return nil }

func (*rowIterator) AtHistogram(*histogram.Histogram) (int64, *histogram.Histogram) {
	panic("eval: rows hold no integer histograms")
}

// AtFloatHistogram always copies, as rows are shared and the engine reuses what it gets.
func (it *rowIterator) AtFloatHistogram(h *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	return it.AtT(), steps.CopyHistogram(h, it.row.Histograms[it.step])
}

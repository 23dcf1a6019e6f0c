package upstream

import (
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// The engine knows series and samples, and everything else here knows dense rows.
// This file turns each into the other.

// Rows returns a value of the engine's as rows on g.
func Rows(value parser.Value, g steps.Grid) []steps.Row {
	var rows []steps.Row
	switch v := value.(type) {
	case promql.Scalar:
		rows = append(rows, steps.Row{Floats: []float64{steps.Present(v.V)}})
	case promql.Vector:
		for _, s := range v {
			row := steps.Row{Labels: s.Metric, Floats: []float64{steps.Present(s.F)}}
			if s.H != nil {
				row.Floats[0], row.Histograms = steps.Absent, []*histogram.FloatHistogram{s.H}
			}
			rows = append(rows, row)
		}
	case promql.Matrix:
		for _, s := range v {
			row := steps.Row{Labels: s.Metric, Floats: steps.Blank(g.Len)}
			for _, p := range s.Floats {
				row.Floats[g.Index(p.T)] = steps.Present(p.F)
			}
			for _, p := range s.Histograms {
				row.SetHistogram(g.Index(p.T), p.H)
			}
			rows = append(rows, row)
		}
	}
	return rows
}

// Vector returns the only step of t.
func Vector(t *steps.Table) promql.Vector {
	vector := make(promql.Vector, 0, len(t.Rows))
	for _, row := range t.Rows {
		if v := row.Floats[0]; !steps.IsAbsent(v) {
			vector = append(vector, promql.Sample{Metric: row.Labels, T: t.Grid.Start, F: v})
		} else if row.Has(0) {
			vector = append(vector, promql.Sample{Metric: row.Labels, T: t.Grid.Start, H: row.Histograms[0]})
		}
	}
	return vector
}

// Matrix returns the rows of t that have samples.
func Matrix(t *steps.Table) promql.Matrix {
	matrix := promql.Matrix{}
	for _, row := range t.Rows {
		if !row.Empty() {
			matrix = append(matrix, seriesOf(row, t.Grid))
		}
	}
	return matrix
}

func seriesOf(row steps.Row, g steps.Grid) promql.Series {
	s := promql.Series{Metric: row.Labels}
	for i, v := range row.Floats {
		if !steps.IsAbsent(v) {
			s.Floats = append(s.Floats, promql.FPoint{T: g.At(i), F: v})
		} else if row.Has(i) {
			s.Histograms = append(s.Histograms, promql.HPoint{T: g.At(i), H: row.Histograms[i]})
		}
	}
	return s
}

// Iterator returns a row's samples, with a stale marker at each step that has none.
func Iterator(row steps.Row, g steps.Grid) chunkenc.Iterator { return &rowIterator{row, g, -1} }

type rowIterator struct {
	row  steps.Row
	grid steps.Grid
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
	panic("upstream: rows hold no integer histograms")
}

// AtFloatHistogram always copies, as rows are shared and the engine reuses what it gets.
func (it *rowIterator) AtFloatHistogram(h *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	return it.AtT(), steps.CopyHistogram(h, it.row.Histograms[it.step])
}

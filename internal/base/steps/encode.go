package steps

import (
	"github.com/prometheus/prometheus/model/histogram"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

func (t *Table) Encode(e *wire.Encoder) {
	t.Grid.Encode(e)
	e.Count(len(t.Rows))
	for _, r := range t.Rows {
		e.Labels(r.Labels)
		e.Floats(r.Floats)
		e.Bool(r.Histograms != nil)
		for _, h := range r.Histograms {
			if e.Bool(h != nil); h != nil {
				e.Histogram(h)
			}
		}
	}
	t.Annotations.Encode(e)
}

// DecodeTable reads what Encode wrote.
func DecodeTable(d *wire.Decoder) *Table {
	t := &Table{Grid: DecodeGrid(d)}
	for n := d.Count(); n > 0 && d.Err() == nil; n-- {
		r := Row{Labels: d.Labels(), Floats: d.Floats()}
		if len(r.Floats) != t.Grid.Len {
			d.Fail(wire.ErrMalformed)
		}
		if d.Bool() {
			r.Histograms = make([]*histogram.FloatHistogram, t.Grid.Len)
		}
		for i := range r.Histograms {
			if d.Bool() {
				r.Histograms[i] = d.Histogram()
			}
		}
		t.Rows = append(t.Rows, r)
	}
	t.Annotations = DecodeAnnotations(d, t.Grid.Len)
	return t
}

package partial

import (
	"fmt"
	"sort"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// Look-ups travel as partials too: raw samples as Records, and all else as a sortedSet.

// AppendSamples appends the record of one series, or nothing if it has no samples. record's capacity is reserved from account.
func AppendSamples(record []byte, l labels.Labels, it chunkenc.Iterator, account *budget.Account) (_ []byte, err error) {
	const framing = 64
	start := len(record)
	if record, err = budget.Grow(account, record, int(l.ByteSize())+framing); err != nil {
		return nil, err
	}
	head := wire.Encoder{B: record}
	head.Labels(l)
	record = head.B
	var e wire.Encoder // one sample
	var h *histogram.FloatHistogram
	for kind, last := it.Next(), int64(0); kind != chunkenc.ValNone; kind = it.Next() {
		e.Varint(it.AtT() - last)
		last = it.AtT()
		if e.Bool(kind == chunkenc.ValFloat); kind == chunkenc.ValFloat {
			_, v := it.At()
			e.Float(v)
		} else {
			_, h = it.AtFloatHistogram(h)
			e.Histogram(h)
		}
		if record, err = budget.Grow(account, record, len(e.B)); err != nil {
			return nil, err
		}
		record, e.B = append(record, e.B...), e.B[:0]
	}
	if len(record) == len(head.B) { // It has no samples.
		record = record[:start]
	}
	return record, it.Err()
}

// Samples decodes the records that AppendSamples made, sorted by labels.
func (p *Partial) Samples() (_ promql.Matrix, err error) {
	matrix := make(promql.Matrix, len(p.records))
	for i, record := range p.records {
		if matrix[i], err = decodeSamples(record); err != nil {
			return nil, fmt.Errorf("decoding raw samples: %w", err)
		}
	}
	sort.Sort(matrix)
	return matrix, nil
}

func decodeSamples(record []byte) (promql.Series, error) {
	d := wire.NewDecoder(record)
	s := promql.Series{Metric: d.Labels()}
	for t := int64(0); len(d.B) > 0; {
		if t += d.Varint(); d.Bool() {
			s.Floats = append(s.Floats, promql.FPoint{T: t, F: d.Float()})
		} else {
			s.Histograms = append(s.Histograms, promql.HPoint{T: t, H: d.Histogram()})
		}
	}
	return s, d.Finish()
}

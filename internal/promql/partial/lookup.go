package partial

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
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
	var e wire.Encoder // one histogram
	var h *histogram.FloatHistogram
	for kind, last := it.Next(), int64(0); kind != chunkenc.ValNone; kind = it.Next() {
		if kind == chunkenc.ValFloat {
			if cap(record)-len(record) < mostFloatBytes {
				if record, err = budget.Grow(account, record, mostFloatBytes); err != nil {
					return nil, err
				}
			}
			t, v := it.At()
			record, last = appendFloat(record, t-last, v), t
			continue
		}
		e.Varint(it.AtT() - last)
		e.Bool(false)
		last, h = it.AtFloatHistogram(h)
		e.Histogram(h)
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

// A sample is the time since the one before, whether it is a float, and its value.
const (
	afterFloatTime = 1 + 8
	mostFloatBytes = binary.MaxVarintLen64 + afterFloatTime
)

func appendFloat(b []byte, since int64, v float64) []byte {
	return binary.LittleEndian.AppendUint64(append(binary.AppendVarint(b, since), 1), math.Float64bits(v))
}

// countFloats returns how many whole floats b begins with.
func countFloats(b []byte) (n int) {
	for at := 0; at+afterFloatTime < len(b); at++ {
		if b[at] >= 0x80 { // the time goes on
			continue
		}
		if b[at+1] == 0 {
			break
		}
		at += afterFloatTime
		n++
	}
	return n
}

// decodeFloats appends the floats that d begins with. It takes the time of the sample before them, and returns that of the last.
func decodeFloats(floats []promql.FPoint, d *wire.Decoder, t int64) ([]promql.FPoint, int64) {
	b, count := d.B, countFloats(d.B)
	floats = slices.Grow(floats, count)
	for range count {
		since, n := binary.Uvarint(b)
		if n <= 0 {
			d.Fail(wire.ErrMalformed)
			return floats, t
		}
		t += int64(since>>1) ^ -int64(since&1)
		floats = append(floats, promql.FPoint{T: t, F: math.Float64frombits(binary.LittleEndian.Uint64(b[n+1:]))})
		b = b[n+afterFloatTime:]
	}
	d.B = b
	return floats, t
}

// Samples decodes the records that AppendSamples made, sorted by labels.
//
// Two records have the same labels if one is an HA sender's copy, and the other was stored with
// that replica label before it named a sender. They are one series.
func (p *Partial) Samples() (_ promql.Matrix, err error) {
	matrix := make(promql.Matrix, len(p.records))
	for i, record := range p.records {
		if matrix[i], err = decodeSamples(record); err != nil {
			return nil, fmt.Errorf("decoding raw samples: %w", err)
		}
	}
	sort.Sort(matrix)
	joined := matrix[:0]
	for _, s := range matrix {
		if last := len(joined) - 1; last >= 0 && labels.Equal(joined[last].Metric, s.Metric) {
			joined[last] = union(joined[last], s)
		} else {
			joined = append(joined, s)
		}
	}
	return joined, nil
}

// union returns the samples of two series. Which of two at one time it keeps depends only on their values.
func union(a, b promql.Series) promql.Series {
	floats, histograms := slices.Concat(a.Floats, b.Floats), slices.Concat(a.Histograms, b.Histograms)
	slices.SortFunc(floats, func(x, y promql.FPoint) int {
		return cmp.Or(cmp.Compare(x.T, y.T), cmp.Compare(math.Float64bits(x.F), math.Float64bits(y.F)))
	})
	slices.SortFunc(histograms, func(x, y promql.HPoint) int {
		if x.T != y.T {
			return cmp.Compare(x.T, y.T)
		}
		return cmp.Compare(x.H.String(), y.H.String())
	})
	a.Histograms = slices.CompactFunc(histograms, func(x, y promql.HPoint) bool { return x.T == y.T })
	a.Floats = slices.DeleteFunc(slices.CompactFunc(floats, func(x, y promql.FPoint) bool { return x.T == y.T }), func(x promql.FPoint) bool {
		_, found := slices.BinarySearchFunc(a.Histograms, x.T, func(h promql.HPoint, t int64) int { return cmp.Compare(h.T, t) })
		return found
	})
	return a
}

func decodeSamples(record []byte) (promql.Series, error) {
	d := wire.NewDecoder(record)
	s := promql.Series{Metric: d.Labels()}
	for t := int64(0); len(d.B) > 0; {
		if s.Floats, t = decodeFloats(s.Floats, d, t); len(d.B) == 0 {
			break
		}
		if t += d.Varint(); d.Bool() { // a float that is cut short
			d.Fail(wire.ErrMalformed)
		}
		s.Histograms = append(s.Histograms, promql.HPoint{T: t, H: d.Histogram()})
	}
	return s, d.Finish()
}

package shard

import (
	"math"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// A Record is one sample in a batch or a log entry. It names its series by
// Labels, by ID, or not at all if the record before it has the same series.
// Its slices belong to whoever holds the encoded bytes.
type Record struct {
	Labels []byte // as samples.AppendKey writes them
	ID     uint64 // 1 + a samples.ID, or 0; only in the log

	T         int64
	F         float64
	Histogram []byte // if not nil, F is unused; see ParseHistogram
}

// The low bits of a record's tag say how its value is written, and the others
// how its series is.
const (
	valueFloat = iota
	valueInteger
	valueHistogram
	valueBits = 2

	seriesSame   = 0
	seriesLabels = 1 // and above it, 1 + Record.ID
)

// A RecordWriter appends records to B. A run of records that starts with
// labels does not depend on what precedes it, so runs can be joined in any order.
type RecordWriter struct {
	wire.Encoder
	lastT int64
}

func (w *RecordWriter) Write(r *Record) {
	series := uint64(seriesSame)
	switch {
	case r.Labels != nil:
		series, w.lastT = seriesLabels, 0
	case r.ID != 0:
		series = seriesLabels + r.ID
	}
	value := uint64(valueFloat)
	switch {
	case r.Histogram != nil:
		value = valueHistogram
	case r.F >= 0 && r.F < 1<<48 && math.Float64bits(float64(int64(r.F))) == math.Float64bits(r.F):
		value = valueInteger
	}
	w.Uvarint(series<<valueBits | value)
	if series == seriesLabels {
		w.Bytes(r.Labels)
	}
	w.Varint(r.T - w.lastT)
	w.lastT = r.T
	switch value {
	case valueFloat:
		w.Float(r.F)
	case valueInteger:
		w.Uvarint(uint64(r.F))
	case valueHistogram:
		w.Bytes(r.Histogram)
	}
}

// A RecordReader reads what a RecordWriter wrote.
type RecordReader struct {
	Record
	in wire.Decoder
}

// NewRecordReader reads in place: a Record's slices point into records.
func NewRecordReader(records []byte) *RecordReader {
	return &RecordReader{in: wire.Decoder{B: records}}
}

// Next reads a record. It returns false at the end, or on an error.
func (r *RecordReader) Next() bool {
	if len(r.in.B) == 0 {
		return false
	}
	tag := r.in.Uvarint()
	r.Labels, r.ID, r.Histogram = nil, 0, nil
	switch series := tag >> valueBits; series {
	case seriesSame:
	case seriesLabels:
		r.Labels, r.T = r.in.Bytes(), 0
	default:
		r.ID = series - seriesLabels
	}
	r.T += r.in.Varint()
	switch tag & (1<<valueBits - 1) {
	case valueFloat:
		r.F = r.in.Float()
	case valueInteger:
		r.F = float64(r.in.Uvarint())
	case valueHistogram:
		r.Histogram = r.in.Bytes()
	default:
		r.in.Fail(wire.ErrMalformed)
	}
	return r.in.Err() == nil
}

func (r *RecordReader) Err() error { return r.in.Err() }

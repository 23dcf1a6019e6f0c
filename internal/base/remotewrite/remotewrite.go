// Package remotewrite encodes samples as a message of remote write 1.0.
//
// A float keeps all its bits. Prometheus's generated code leaves out a value
// that equals zero, and so turns -0 into 0.
package remotewrite

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"google.golang.org/protobuf/encoding/protowire"
)

// These are the numbers of fields in Prometheus's prompb.
const (
	requestSeries = 1

	seriesLabels, seriesSamples, seriesHistograms = 1, 2, 4
	sampleValue, sampleTime                       = 1, 2
	histogramSum                                  = 3
)

// A Request collects series and their samples. The zero value is empty.
type Request struct {
	message []byte // the series that are finished
	series  []byte // the current one
	keeps   bool   // the current one
}

// Series begins a series. One that gets no sample is left out.
func (r *Request) Series(l labels.Labels) {
	r.endSeries()
	l.Range(func(l labels.Label) {
		label := prompb.Label{Name: l.Name, Value: l.Value}
		_, _ = label.MarshalToSizedBuffer(r.field(seriesLabels, label.Size())) // It cannot fail.
	})
}

// Keep has the current series sent even if it gets no sample.
func (r *Request) Keep() { r.keeps = true }

// Float adds a sample to the current series.
func (r *Request) Float(t int64, value float64) {
	const mostBytes = 2 + doubleBytes + 1 + binary.MaxVarintLen64
	start := len(r.series)
	b := (*[mostBytes]byte)(r.room(mostBytes))
	b[0], b[2], b[11] = seriesSamples<<3|byte(protowire.BytesType), sampleValue<<3|byte(protowire.Fixed64Type), sampleTime<<3|byte(protowire.VarintType)
	binary.LittleEndian.PutUint64(b[3:], math.Float64bits(value))
	size := 12 + binary.PutUvarint(b[12:], uint64(t))
	b[1], r.series = byte(size-2), r.series[:start+size]
	r.keeps = true
}

// Histogram adds a histogram with whole counts to the current series.
func (r *Request) Histogram(t int64, h *histogram.Histogram) {
	r.histogram(prompb.FromIntHistogram(t, h))
}

// FloatHistogram adds a histogram to the current series.
func (r *Request) FloatHistogram(t int64, h *histogram.FloatHistogram) {
	r.histogram(prompb.FromFloatHistogram(t, h))
}

func (r *Request) histogram(h prompb.Histogram) {
	sum := h.Sum
	h.Sum = 0
	b := r.field(seriesHistograms, doubleBytes+h.Size())
	appendDouble(b[:0], histogramSum, sum)
	_, _ = h.MarshalToSizedBuffer(b[doubleBytes:]) // It cannot fail.
	r.keeps = true
}

// Size is about the length of Bytes.
func (r *Request) Size() int { return len(r.message) + len(r.series) }

// Bytes ends the current series, and returns the message, which is not compressed. It is
// valid until Reset. A QueryResult of remote read has the same bytes.
func (r *Request) Bytes() []byte {
	r.endSeries()
	return r.message
}

// Reset empties the request, and keeps its memory.
func (r *Request) Reset() { *r = Request{message: r.message[:0], series: r.series[:0]} }

func (r *Request) endSeries() {
	if r.keeps {
		r.message = protowire.AppendBytes(protowire.AppendTag(r.message, requestSeries, protowire.BytesType), r.series)
	}
	r.series, r.keeps = r.series[:0], false
}

// field adds a field to the current series, and returns its bytes for the caller to fill.
func (r *Request) field(number protowire.Number, size int) []byte {
	b := protowire.AppendVarint(protowire.AppendTag(r.series, number, protowire.BytesType), uint64(size))
	r.series = slices.Grow(b, size)[:len(b)+size]
	return r.series[len(b):]
}

// room returns so many bytes past the end of the current series.
func (r *Request) room(size int) []byte {
	if cap(r.series)-len(r.series) < size {
		r.series = slices.Grow(r.series, size)
	}
	return r.series[len(r.series):][:size]
}

const doubleBytes = 1 + 8

func appendDouble(b []byte, number protowire.Number, value float64) []byte {
	return protowire.AppendFixed64(protowire.AppendTag(b, number, protowire.Fixed64Type), math.Float64bits(value))
}

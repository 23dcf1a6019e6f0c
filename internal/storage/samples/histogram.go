package samples

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/histogram"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// runHistograms is how many histograms a block compresses together.
const runHistograms = 120

// A histogramSample is a native histogram in the form in which it is stored
// and compared. Only a query decodes it.
type histogramSample struct {
	t    int64
	data []byte // immutable
}

// size is the memory that h takes in a list.
func (h histogramSample) size() int { return 48 + len(h.data) }

// decodedSize is the memory that h takes as a FloatHistogram.
func (h histogramSample) decodedSize() int64 {
	d := &wire.Decoder{B: h.data}
	d.Bool()
	custom := histogram.IsCustomBucketsSchema(int32(d.Varint()))
	for range 4 {
		decodeNumber(d)
	}
	var words int64
	for range 2 { // the positive spans, and the negative
		for range d.Count() {
			d.Varint()
			words += 1 + int64(d.Uvarint())
		}
	}
	if custom { // its bounds, each of which is a byte or more
		words += int64(len(d.B))
	}
	return int64(unsafe.Sizeof(histogram.FloatHistogram{})) + 8*words
}

func searchHistograms(hs []histogramSample, t int64) (int, bool) {
	return slices.BinarySearchFunc(hs, t, func(h histogramSample, t int64) int { return cmp.Compare(h.t, t) })
}

func clipHistograms(hs []histogramSample, mint, maxt int64) []histogramSample {
	lo, _ := searchHistograms(hs, mint)
	hi, found := searchHistograms(hs, maxt)
	if found {
		hi++
	}
	return hs[lo:hi]
}

// encodeHistogram keeps of the counter reset hint only whether h is a gauge.
// The other hints speak of the sample before, which a late write can change;
// the iterator works them out when it reads.
func encodeHistogram(dst []byte, h *histogram.FloatHistogram) []byte {
	e := &wire.Encoder{B: dst}
	e.Bool(h.CounterResetHint == histogram.GaugeType)
	e.Varint(int64(h.Schema))
	encodeNumbers(e, h.ZeroThreshold, h.ZeroCount, h.Count, h.Sum)
	encodeSpans(e, h.PositiveSpans)
	encodeSpans(e, h.NegativeSpans)
	for _, vs := range [][]float64{h.PositiveBuckets, h.NegativeBuckets, h.CustomValues} {
		e.Count(len(vs))
		encodeNumbers(e, vs...)
	}
	return e.B
}

// decodeHistogram overwrites h, reusing its slices. CustomValues is the
// exception: Prometheus shares that between copies of a histogram.
func decodeHistogram(data []byte, h *histogram.FloatHistogram) {
	d := &wire.Decoder{B: data}
	h.CounterResetHint = histogram.UnknownCounterReset
	if d.Bool() {
		h.CounterResetHint = histogram.GaugeType
	}
	h.Schema = int32(d.Varint())
	h.ZeroThreshold, h.ZeroCount, h.Count, h.Sum = decodeNumber(d), decodeNumber(d), decodeNumber(d), decodeNumber(d)
	h.PositiveSpans = decodeSpans(d, h.PositiveSpans[:0])
	h.NegativeSpans = decodeSpans(d, h.NegativeSpans[:0])
	h.PositiveBuckets = decodeNumbers(d, h.PositiveBuckets[:0])
	h.NegativeBuckets = decodeNumbers(d, h.NegativeBuckets[:0])
	h.CustomValues = decodeNumbers(d, nil)
}

// encodeNumbers writes a whole number as itself plus one, and any other as 0 and its bits.
func encodeNumbers(e *wire.Encoder, vs ...float64) {
	for _, v := range vs {
		if !math.Signbit(v) && v < 1<<53 && v == math.Trunc(v) {
			e.Uvarint(uint64(v) + 1)
		} else {
			e.Uvarint(0)
			e.Float(v)
		}
	}
}

func decodeNumber(d *wire.Decoder) float64 {
	if n := d.Uvarint(); n > 0 {
		return float64(n - 1)
	}
	return d.Float()
}

func decodeNumbers(d *wire.Decoder, dst []float64) []float64 {
	for range d.Count() {
		dst = append(dst, decodeNumber(d))
	}
	return dst
}

func encodeSpans(e *wire.Encoder, spans []histogram.Span) {
	e.Count(len(spans))
	for _, s := range spans {
		e.Varint(int64(s.Offset))
		e.Uvarint(uint64(s.Length))
	}
}

func decodeSpans(d *wire.Decoder, dst []histogram.Span) []histogram.Span {
	for range d.Count() {
		dst = append(dst, histogram.Span{Offset: int32(d.Varint()), Length: uint32(d.Uvarint())})
	}
	return dst
}

func encodeRun(hs []histogramSample) []byte {
	var e wire.Encoder
	var previous int64
	for _, h := range hs {
		e.Varint(h.t - previous)
		e.Bytes(h.data)
		previous = h.t
	}
	return s2.EncodeBetter(nil, e.B)
}

// decodeRun appends the samples in [mint, maxt] of a run that has passed its checksum.
func decodeRun(dst []histogramSample, run []byte, mint, maxt int64) []histogramSample {
	b, err := s2.Decode(nil, run)
	if err != nil {
		panic(err)
	}
	d := wire.Decoder{B: b}
	for t := int64(0); len(d.B) > 0; {
		t += d.Varint()
		if data := d.Bytes(); mint <= t && t <= maxt {
			dst = append(dst, histogramSample{t, data})
		}
	}
	return dst
}

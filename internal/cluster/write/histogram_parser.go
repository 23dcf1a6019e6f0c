package write

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"google.golang.org/protobuf/encoding/protowire"
)

// The fields of prompb.Histogram that one with whole counts and exponential buckets has.
const (
	countField          = 1<<3 | uint64(protowire.VarintType)
	sumField            = 3<<3 | uint64(protowire.Fixed64Type)
	schemaField         = 4<<3 | uint64(protowire.VarintType)
	thresholdField      = 5<<3 | uint64(protowire.Fixed64Type)
	zeroCountField      = 6<<3 | uint64(protowire.VarintType)
	negativeSpansField  = 8<<3 | uint64(protowire.BytesType)
	negativeDeltasField = 9<<3 | uint64(protowire.BytesType)
	positiveSpansField  = 11<<3 | uint64(protowire.BytesType)
	positiveDeltasField = 12<<3 | uint64(protowire.BytesType)
	resetHintField      = 14<<3 | uint64(protowire.VarintType)
	timestampField      = 15<<3 | uint64(protowire.VarintType)

	spanOffsetField = 1<<3 | uint64(protowire.VarintType)
	spanLengthField = 2<<3 | uint64(protowire.VarintType)
)

// A HistogramParser is ParseHistogram for many. For the usual kind it allocates nothing. The zero value is ready to use.
type HistogramParser struct {
	whole histogram.Histogram
	float histogram.FloatHistogram
}

// Parse returns a histogram that is valid until the next call.
func (p *HistogramParser) Parse(encoded []byte) (*histogram.FloatHistogram, int64, error) {
	const largest = 4 << 10 // bounds the memory that p keeps
	if h := &p.whole; len(encoded) <= largest {
		t, ok := p.readUsual(encoded)
		if ok && histogram.IsExponentialSchema(h.Schema) && !value.IsStaleNaN(h.Sum) && h.Validate() == nil {
			return h.ToFloat(&p.float), t, nil
		}
	}
	return ParseHistogram(encoded)
}

// readUsual fills in p.whole, unless the message has any other field, or is malformed.
func (p *HistogramParser) readUsual(encoded []byte) (t int64, ok bool) {
	h := &p.whole
	*h = histogram.Histogram{NegativeSpans: h.NegativeSpans[:0], NegativeBuckets: h.NegativeBuckets[:0], PositiveSpans: h.PositiveSpans[:0], PositiveBuckets: h.PositiveBuckets[:0]}
	for ok = true; ok && len(encoded) > 0; {
		var tag, number uint64
		var bytes []byte
		switch tag, number, bytes, encoded = cutField(encoded); tag {
		case countField:
			h.Count = number
		case sumField:
			h.Sum = math.Float64frombits(number)
		case schemaField:
			h.Schema = sint32(number)
		case thresholdField:
			h.ZeroThreshold = math.Float64frombits(number)
		case zeroCountField:
			h.ZeroCount = number
		case negativeSpansField:
			h.NegativeSpans, ok = appendSpan(h.NegativeSpans, bytes)
		case negativeDeltasField:
			h.NegativeBuckets, ok = appendDeltas(h.NegativeBuckets, bytes)
		case positiveSpansField:
			h.PositiveSpans, ok = appendSpan(h.PositiveSpans, bytes)
		case positiveDeltasField:
			h.PositiveBuckets, ok = appendDeltas(h.PositiveBuckets, bytes)
		case resetHintField:
			h.CounterResetHint, ok = histogram.CounterResetHint(number), number <= uint64(histogram.GaugeType)
		case timestampField:
			t = int64(number)
		default:
			ok = false
		}
	}
	return t, ok
}

// cutField splits the first field off a message. The tag is 0 if that is malformed, or of an unusual form.
func cutField(b []byte) (tag, number uint64, bytes, rest []byte) {
	n := -1
	switch protowire.Type(b[0] & 0x87) {
	case protowire.VarintType:
		number, n = protowire.ConsumeVarint(b[1:])
	case protowire.Fixed64Type:
		number, n = protowire.ConsumeFixed64(b[1:])
	case protowire.BytesType:
		bytes, n = protowire.ConsumeBytes(b[1:])
	}
	if n < 0 {
		return 0, 0, nil, nil
	}
	return uint64(b[0]), number, bytes, b[1+n:]
}

func sint32(number uint64) int32 { return int32(protowire.DecodeZigZag(number & math.MaxUint32)) }

func appendSpan(spans []histogram.Span, encoded []byte) (_ []histogram.Span, ok bool) {
	var span histogram.Span
	for len(encoded) > 0 {
		var tag, number uint64
		switch tag, number, _, encoded = cutField(encoded); tag {
		case spanOffsetField:
			span.Offset = sint32(number)
		case spanLengthField:
			span.Length = uint32(number)
		default:
			return spans, false
		}
	}
	return append(spans, span), true
}

func appendDeltas(deltas []int64, packed []byte) (_ []int64, ok bool) {
	for len(packed) > 0 {
		number, n := uint64(packed[0]), 1
		if number >= 0x80 {
			if number, n = protowire.ConsumeVarint(packed); n < 0 {
				return deltas, false
			}
		}
		deltas, packed = append(deltas, protowire.DecodeZigZag(number)), packed[n:]
	}
	return deltas, true
}

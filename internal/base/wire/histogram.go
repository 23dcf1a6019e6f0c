package wire

import "github.com/prometheus/prometheus/model/histogram"

// Histogram keeps every field, the counter-reset hint included.
func (e *Encoder) Histogram(h *histogram.FloatHistogram) {
	e.Byte(byte(h.CounterResetHint))
	e.Varint(int64(h.Schema))
	for _, v := range [...]float64{h.ZeroThreshold, h.ZeroCount, h.Count, h.Sum} {
		e.Float(v)
	}
	e.buckets(h.PositiveSpans, h.PositiveBuckets)
	e.buckets(h.NegativeSpans, h.NegativeBuckets)
	e.Floats(h.CustomValues)
}

func (e *Encoder) buckets(spans []histogram.Span, counts []float64) {
	e.Count(len(spans))
	for _, s := range spans {
		e.Varint(int64(s.Offset))
		e.Int(int(s.Length))
	}
	e.Floats(counts)
}

// Histogram checks only that each bucket has bounds: PromQL's arithmetic makes
// histograms that would not be valid as samples.
func (d *Decoder) Histogram() *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{CounterResetHint: histogram.CounterResetHint(d.Byte()), Schema: int32(d.Varint())}
	h.ZeroThreshold, h.ZeroCount, h.Count, h.Sum = d.Float(), d.Float(), d.Float(), d.Float()
	h.PositiveSpans, h.PositiveBuckets = d.buckets()
	h.NegativeSpans, h.NegativeBuckets = d.buckets()
	h.CustomValues = d.Floats()
	if !hasBounds(h) {
		d.Fail(ErrMalformed)
		return &histogram.FloatHistogram{}
	}
	return h
}

func hasBounds(h *histogram.FloatHistogram) bool {
	if !h.UsesCustomBuckets() {
		return histogram.IsExponentialSchema(h.Schema)
	}
	end := 0
	for _, s := range h.PositiveSpans {
		if end += int(s.Offset) + int(s.Length); s.Offset < 0 {
			return false
		}
	}
	return end <= len(h.CustomValues)+1 && len(h.NegativeBuckets) == 0
}

func (d *Decoder) buckets() (spans []histogram.Span, counts []float64) {
	total := 0
	for range d.Count() {
		s := histogram.Span{Offset: int32(d.Varint()), Length: uint32(d.Int())}
		if len(spans) > 0 && s.Offset < 0 {
			d.Fail(ErrMalformed)
		}
		if d.err != nil {
			return nil, nil
		}
		spans, total = append(spans, s), total+int(s.Length)
	}
	if counts = d.Floats(); len(counts) != total {
		d.Fail(ErrMalformed)
		return nil, nil
	}
	return spans, counts
}

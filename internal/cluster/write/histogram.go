package write

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"github.com/fanoutdb/fanout/internal/storage/native"
)

// ParseHistogram decodes and checks a native histogram in remote write's own
// encoding, which versions 1.0 and 2.0 share and the log keeps. It also returns
// the histogram's timestamp.
func ParseHistogram(encoded []byte) (*histogram.FloatHistogram, int64, error) {
	var message prompb.Histogram
	if err := message.Unmarshal(encoded); err != nil {
		return nil, 0, err
	}
	if value.IsStaleNaN(message.Sum) {
		return &histogram.FloatHistogram{Sum: math.Float64frombits(value.StaleNaN)}, message.Timestamp, nil
	}
	if message.ResetHint < 0 || message.ResetHint > prompb.Histogram_GAUGE {
		message.ResetHint = prompb.Histogram_UNKNOWN
	}
	h, err := validHistogram(&message)
	if err == nil && message.IsFloatHistogram() && message.ResetHint != prompb.Histogram_GAUGE {
		h.CounterResetHint |= native.FloatCounts
	}
	return h, message.Timestamp, err
}

// validHistogram does what Prometheus does on receipt: it coarsens a schema that
// is reserved for later versions, and holds integer counts to the stricter rules.
func validHistogram(message *prompb.Histogram) (*histogram.FloatHistogram, error) {
	tooFine := histogram.IsExponentialSchemaReserved(message.Schema) && message.Schema > histogram.ExponentialSchemaMax
	if message.IsFloatHistogram() {
		h := message.ToFloatHistogram()
		if tooFine {
			if err := h.ReduceResolution(histogram.ExponentialSchemaMax); err != nil {
				return nil, err
			}
		}
		// The bits of a stale marker mean "no value" in a row of floats, and buckets are added as such rows.
		for _, counts := range [...][]float64{h.NegativeBuckets, h.PositiveBuckets} {
			for i, count := range counts {
				if value.IsStaleNaN(count) {
					counts[i] = math.NaN()
				}
			}
		}
		return h, h.Validate()
	}
	h := message.ToIntHistogram()
	if tooFine {
		if err := h.ReduceResolution(histogram.ExponentialSchemaMax); err != nil {
			return nil, err
		}
	}
	if err := h.Validate(); err != nil {
		return nil, err
	}
	return h.ToFloat(nil), nil
}

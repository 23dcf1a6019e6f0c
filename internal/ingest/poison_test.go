package ingest

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

// OTLP, backfills and rules all write through these two decoders.
func TestHistogramsThatNoQueryCanTakeAreRefusedAlone(t *testing.T) {
	with := func(threshold float64, spans ...histogram.Span) *histogram.Histogram {
		return &histogram.Histogram{Count: uint64(len(spans)), ZeroThreshold: threshold, NegativeSpans: spans, NegativeBuckets: []int64{1, 0}[:len(spans)]}
	}
	at := func(offset int32) histogram.Span { return histogram.Span{Offset: offset, Length: 1} }
	finest := with(math.Inf(1), at(-1074<<8), at(2098<<8))
	finest.Schema = histogram.ExponentialSchemaMax
	for name, bad := range map[string]*histogram.Histogram{
		"a threshold of NaN":      with(math.NaN()),
		"a negative threshold":    with(-1),
		"a bucket far above":      with(0, at(math.MaxInt32)),
		"a bucket far below":      with(0, at(math.MinInt32)),
		"offsets that wrap round": with(0, at(10), at(math.MaxInt32)),
	} {
		v1 := &prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
			Labels:     []prompb.Label{{Name: "__name__", Value: "h"}},
			Histograms: []prompb.Histogram{prompb.FromIntHistogram(1, bad), prompb.FromFloatHistogram(2, bad.ToFloat(nil)), prompb.FromIntHistogram(3, finest)},
		}}}
		v2 := &writev2.Request{Symbols: []string{"", "__name__", "h"}, Timeseries: []writev2.TimeSeries{{
			LabelsRefs: []uint32{1, 2},
			Histograms: []writev2.Histogram{writev2.FromIntHistogram(0, 1, bad), writev2.FromIntHistogram(0, 3, finest)},
		}}}
		kept, err := decoded(t, (*decode.Decoder).Version1, marshal(t, v1))
		require.NoError(t, err)
		require.Len(t, kept, 1, name)
		keptToo, err := decoded(t, (*decode.Decoder).Version2, marshal(t, v2))
		require.NoError(t, err)
		require.Equal(t, kept, keptToo, name)
	}
}

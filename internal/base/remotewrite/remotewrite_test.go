package remotewrite

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"
)

func TestPrometheusDecodesEveryBit(t *testing.T) {
	name := labels.FromStrings("__name__", "x", "a", "b")
	var r Request
	for i, bits := range []uint64{0, 1 << 63, value.StaleNaN, math.Float64bits(1.5)} {
		at := int64(i-1) << 40
		whole, custom := tsdbutil.GenerateTestHistogram(3), tsdbutil.GenerateTestCustomBucketsFloatHistogram(3)
		whole.Sum, custom.Sum = math.Float64frombits(bits), math.Float64frombits(bits)
		r.Reset()
		r.Series(labels.FromStrings("__name__", "without_samples"))
		r.Series(name)
		r.Histogram(at+1, whole)
		r.Float(at, math.Float64frombits(bits))
		r.FloatHistogram(at+2, custom)

		var got prompb.WriteRequest
		require.NoError(t, got.Unmarshal(r.Bytes()))
		require.Len(t, got.Timeseries, 1)
		s := got.Timeseries[0]
		require.Equal(t, name, s.ToLabels(new(labels.ScratchBuilder), nil))
		require.Equal(t, []int64{at, at + 1, at + 2}, []int64{s.Samples[0].Timestamp, s.Histograms[0].Timestamp, s.Histograms[1].Timestamp})
		require.Equal(t, bits, math.Float64bits(s.Samples[0].Value))
		require.True(t, whole.Equals(s.Histograms[0].ToIntHistogram()))
		require.True(t, custom.Equals(s.Histograms[1].ToFloatHistogram()))
	}
}

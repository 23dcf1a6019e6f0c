package partial

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

func TestRawSamplesKeepTheirEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 200 {
		s := promql.Series{Metric: labels.FromStrings("job", "a")}
		var want wire.Encoder
		want.Labels(s.Metric)
		whole := map[int]bool{len(want.B): true}
		for at, last := -random.Int64N(math.MaxInt64), int64(0); len(whole) < 20; at, last = at+1+random.Int64N(1<<random.IntN(40)), at {
			want.Varint(at - last)
			v, isFloat := random.NormFloat64(), random.IntN(4) > 0
			if want.Bool(isFloat); isFloat {
				want.Float(v)
				s.Floats = append(s.Floats, promql.FPoint{T: at, F: v})
			} else {
				h := &histogram.FloatHistogram{Sum: v}
				want.Histogram(h)
				s.Histograms = append(s.Histograms, promql.HPoint{T: at, H: h})
			}
			whole[len(want.B)] = true
		}
		record, err := AppendSamples(nil, s.Metric, promql.NewStorageSeries(s).Iterator(nil), nil)
		require.NoError(t, err)
		require.Equal(t, want.B, record)
		got, err := decodeSamples(record)
		require.NoError(t, err)
		require.Equal(t, s.String(), got.String())
		for end := range record {
			_, err := decodeSamples(record[:end])
			require.Equal(t, whole[end], err == nil, "cut at %d", end)
		}
	}
}

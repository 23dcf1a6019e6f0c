package shard

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
)

func TestRecordsKeepEveryBit(t *testing.T) {
	var records []Record
	values := []float64{0, math.Copysign(0, -1), 1, -1, 0.1, 1<<48 - 1, 1 << 48, 1e300, math.Inf(1), math.NaN(), math.Float64frombits(value.StaleNaN)}
	for i, v := range values {
		records = append(records,
			Record{Labels: []byte("key"), T: epoch, F: v},
			Record{T: math.MinInt64, F: v},
			Record{ID: uint64(i + 1), T: math.MaxInt64, F: v},
			Record{T: -1, Histogram: []byte("buckets")})
	}
	var w RecordWriter
	for i := range records {
		w.Write(&records[i])
	}

	r := NewRecordReader(w.B)
	for _, want := range records {
		require.True(t, r.Next())
		got := r.Record
		if want.Histogram == nil {
			require.Equal(t, math.Float64bits(want.F), math.Float64bits(got.F))
		}
		want.F, got.F = 0, 0
		require.Equal(t, want, got)
	}
	require.False(t, r.Next())
	require.NoError(t, r.Err())
}

package write

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/samples"
)

func TestRecordsKeepEveryBit(t *testing.T) {
	var records []Record
	values := []float64{0, math.Copysign(0, -1), 1, -1, 0.1, 127, 128, 1<<48 - 1, 1 << 48, 1e300, math.Inf(1), math.NaN(), math.Float64frombits(value.StaleNaN)}
	for i, v := range values {
		records = append(records,
			Record{Labels: []byte("key"), T: 1_800_000_000_000, F: v},
			Record{Digest: &samples.Digest{byte(i), 19: 1}, T: 7, F: v},
			Record{T: math.MinInt64, F: v},
			Record{ID: uint64(i + 1), T: math.MaxInt64, F: v},
			Record{ID: uint64(i + 2), T: math.MaxInt64, F: v}, // these three are short
			Record{ID: 1 << 32, T: math.MaxInt64, F: v},
			Record{ID: 1, T: math.MaxInt64, F: v, Sender: 5},
			Record{ID: 2, T: math.MaxInt64, Histogram: []byte("buckets")},
			Record{T: -1, Histogram: []byte("buckets")})
	}
	var w RecordWriter
	for i := range records {
		w.Write(&records[i])
	}

	var read []Record
	r := NewRecordReader(w.B)
	for some := r.Next(); len(some) > 0; some = r.Next() {
		read = append(read, some...)
	}
	require.Len(t, read, len(records))
	for i, want := range records {
		got := read[i]
		if want.Histogram == nil {
			require.Equal(t, math.Float64bits(want.F), math.Float64bits(got.F))
		}
		want.F, got.F = 0, 0
		require.Equal(t, want, got)
	}
	require.NoError(t, r.Err())
}

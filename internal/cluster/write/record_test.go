package write

import (
	"math"
	"math/rand/v2"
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

func TestTheQuickReadAgreesWithThePlainOne(t *testing.T) {
	random, quick := rand.New(rand.NewPCG(1, 2)), 0
	for round := range 400 {
		var w RecordWriter
		for i := range 50 {
			r := Record{T: int64(i / 9), F: float64(random.Uint64() >> random.IntN(64)), ID: uint64(100 + random.IntN(12)), Sender: Sender(i / 20)}
			if random.IntN(2) == 0 {
				r.ID, r.Digest = 0, &samples.Digest{byte(i)}
			}
			w.Write(&r)
		}
		for range round % 4 { // and so must they on bytes that no writer made
			w.B[random.IntN(len(w.B))] = byte(random.Uint32())
		}
		fast, plain := NewRecordReader(w.B), NewRecordReader(w.B)
		for more := true; more; {
			var got, want Record
			more = len(plain.in.B) > 0 && plain.read(&want)
			if fast.readUsual(&got) {
				quick++
				require.True(t, more)
			} else if len(fast.in.B) > 0 {
				fast.read(&got)
			}
			require.Equal(t, math.Float64bits(want.F), math.Float64bits(got.F))
			got.F, want.F = 0, 0
			require.Equal(t, want, got)
		}
	}
	require.Greater(t, quick, 5000)
}

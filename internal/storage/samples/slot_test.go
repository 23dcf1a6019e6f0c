package samples

import (
	"math"
	"testing"

	promvalue "github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
)

// What each kind of series takes in a head is what a store's memory comes to.
func TestSlotsOfEachKindOfSeries(t *testing.T) {
	for _, c := range []struct {
		name         string
		gap          int64
		count, slots int
		value        func(n float64) float64
	}{
		{"a counter", 15_000, cutFill, 1, func(n float64) float64 { return 1e15 + 900_001*n }},
		{"a gauge in pages", 60_000, cutFill, 1, func(n float64) float64 { return 4096 * (1e9 - 99_999*n) }},
		{"a constant", 15_000, cutFill, 1, func(float64) float64 { return 0.1 }},
		{"a counter that is scraped more often", 5000, 3 * cutFill, 3, func(n float64) float64 { return n }},
		{"a counter that is scraped rarely", 300_000, cutFill, 2, func(n float64) float64 { return n }},
		{"a counter that outgrows a float32", 15_000, cutFill, 2, func(n float64) float64 { return n * (1<<24 + 1) }},
		{"real numbers", 15_000, cutFill, 2, math.Log},
		{"real numbers that each come twice", 15_000, cutFill, 3, func(n float64) float64 { return math.Sqrt(2 + math.Floor(n/2)) }},
		{"both zeros", 15_000, cutFill, 3, func(n float64) float64 { return math.Copysign(0, math.Mod(n, 2)-0.5) }},
		{"stale markers", 15_000, cutFill, 2, func(float64) float64 { return math.Float64frombits(promvalue.StaleNaN) }},
	} {
		db := openTest(t, t.TempDir(), Options{})
		id, err := db.Create(AppendKey(nil, numbered(0)))
		require.NoError(t, err)
		var want []sample
		for n := range c.count {
			at, v := start+int64(n)*c.gap, c.value(float64(n))
			_, err := db.Append(id, at, v)
			require.NoError(t, err)
			want = append(want, sample{at, floatText(v)})
		}
		require.EqualValues(t, c.slots*slotSize, db.Stats().HeadBytes, c.name)
		require.Equal(t, 1, db.writer.head.filled, c.name)

		var r Reader
		v := db.View()
		r.Reset(v, math.MinInt64, math.MaxInt64)
		require.NoError(t, r.Read(id))
		require.Equal(t, want, readFloats(&r), c.name)
		v.Close()
	}
}

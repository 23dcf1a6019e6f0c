package samples

import (
	"math"
	"testing"

	promvalue "github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"
)

var staleMarker = math.Float64frombits(promvalue.StaleNaN)

// What each kind of series takes in a head is what a store's memory comes to.
func TestBytesOfEachKindOfSeries(t *testing.T) {
	every := func(gap int64) func(int64) int64 { return func(n int64) int64 { return n * gap } }
	count := func(n float64) float64 { return n }
	for _, c := range []struct {
		name         string
		count, bytes int // of ten series
		time         func(n int64) int64
		value        func(n float64) float64
	}{
		{"a constant", 64, 10 * 32, every(15_000), func(float64) float64 { return 0.1 }},
		{"a quiet counter", 64, 10 * (32 + 64), every(15_000), func(n float64) float64 { return 1e15 + 80*n }},
		{"a busy counter", 64, 10 * (32 + 128), every(15_000), func(n float64) float64 { return 9001 * n }},
		{"a counter that speeds up", 64, 10 * (32 + 64 + 128), every(15_000), func(n float64) float64 { return n * n * n }},
		{"a gauge in pages", 64, 10 * (32 + 256), every(60_000), func(n float64) float64 { return 4096 * (1e9 - 99_999*n) }},
		{"a counter that is scraped more often", 3 * 64, 10 * 3 * (32 + 64), every(5000), count},
		{"a counter that is scraped rarely", 64, 10 * (32 + 64), every(hourMillis), count},
		{"scrapes that are a little late", 64, 10*(32+64) + 64, func(n int64) int64 { return n*15_000 + n*n%50 }, count},
		{"pushes", 64, 10*(32+64) + 128, func(n int64) int64 { return n*15_000 + n*n%7*500 }, count},
		{"real numbers", 64, 10 * (32 + 512), every(15_000), math.Log},
		{"both zeros", 64, 10 * (32 + 512), every(15_000), func(n float64) float64 { return math.Copysign(0, math.Mod(n, 2)-0.5) }},
		{"stale markers", 64, 10 * 32, every(15_000), func(float64) float64 { return staleMarker }},
		{"a counter that ends", 31, 10 * (32 + 64 + 32), every(15_000), func(n float64) float64 { return map[bool]float64{false: n, true: staleMarker}[n == 30] }},
	} {
		db := openTest(t, t.TempDir(), Options{})
		db.writer.head.capacity = mostCapacity
		var want []sample
		for n := range c.count {
			at, v := start+c.time(int64(n)), c.value(float64(n))
			for i := range 10 {
				id, err := db.Create(AppendKey(nil, numbered(i)))
				require.NoError(t, err)
				_, err = db.Append(id, at, v)
				require.NoError(t, err)
			}
			want = append(want, sample{at, floatText(v)})
		}
		require.EqualValues(t, c.bytes, db.Stats().HeadBytes, c.name)

		var r Reader
		v := db.View()
		r.Reset(v, math.MinInt64, math.MaxInt64)
		require.NoError(t, r.Read(9))
		require.Equal(t, want, readFloats(&r), c.name)
		v.Close()
	}
}

func TestAHeadIsAsLongAsItsMemoryAllows(t *testing.T) {
	const series = 100
	for _, c := range []struct {
		name           string
		reals          int // among the series; the others are quiet counters
		limit, samples int // for each series
	}{
		{"counters", 0, 0, 64},
		{"some real numbers", 15, 0, 64},
		{"many real numbers", 40, 0, 32},
		{"only real numbers", series, 0, leastCapacity},
		{"little memory", 0, 100, 32},
	} {
		db := openTest(t, t.TempDir(), Options{HeadBytes: func() int64 { return int64(c.limit * series) }})
		scrape(t, db, 0, series, 0)
		for id := range ID(series) {
			_, err := db.Append(id, start+interval, map[bool]float64{false: 1, true: 0.1}[int(id) < c.reals])
			require.NoError(t, err)
		}
		checkpoint(t, db, 1)
		require.Equal(t, c.samples, db.writer.head.capacity, c.name)
	}
}

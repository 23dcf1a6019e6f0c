package samples

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"
)

// The twin is a map.
func TestResendsAreComparedAheadAndGetTheRightOutcomes(t *testing.T) {
	t.Run("floats", func(t *testing.T) { testResends(t, 2) })
	t.Run("and histograms", func(t *testing.T) { testResends(t, 4) })
}

// testResends draws from so many values, of which all but the first two stand for histograms.
func testResends(t *testing.T, values int) {
	db, random := openTest(t, t.TempDir(), Options{}), rand.New(rand.NewPCG(2, 2))
	twin, stretches, compared := map[[2]int64]float64{}, map[int64]bool{}, 0
	for run := range 100 {
		id, err := db.Create(AppendKey(nil, numbered(random.IntN(2))))
		require.NoError(t, err)
		at := start + random.Int64N(5000)*1000
		for range random.IntN(2000) {
			at += (1 + random.Int64N(3)) * 1000
			key, v, want := [2]int64{int64(id), at}, float64(random.IntN(values)), Conflict
			if old, has := twin[key]; !has {
				twin[key], want = v, Stored
			} else if compared++; old == v {
				want = Duplicate
			}
			sample := value{float: v}
			if v >= 2 {
				sample = value{histogram: &histogram.FloatHistogram{Count: v, ZeroCount: v}}
			}
			got, err := db.append(id, at, sample)
			require.NoError(t, err)
			require.Equal(t, want, got, "run %d", run)
			stretches[db.writer.reader.MaxT] = true
		}
		if run%20 == 19 {
			checkpoint(t, db, run)
		}
	}
	require.Less(t, len(stretches), compared/50, "the windows that were read")
}

func TestComparisonsInAnyOrderReadFewSamplesEach(t *testing.T) {
	const n = 4000
	for _, kinds := range []string{"f", "h"} {
		db := openTest(t, t.TempDir(), Options{})
		forward := inOrder(n, func(i int) int { return i })
		writeDense(t, db, forward, kinds, n, Stored)
		compare := func(order []int) (reads, samples int64) {
			var last timeRange
			for _, i := range order {
				v := float64(n - i)
				sample := value{float: v}
				if kinds == "h" {
					sample = value{histogram: &histogram.FloatHistogram{Count: v, ZeroCount: v}}
				}
				outcome, err := db.append(0, start+int64(i), sample)
				require.NoError(t, err)
				require.Equal(t, Duplicate, outcome)
				if window := (timeRange{db.writer.reader.MinT, db.writer.reader.MaxT}); window != last {
					last, reads, samples = window, reads+1, samples+window.to-window.from+1
				}
			}
			return reads, samples
		}
		reads, _ := compare(forward)
		require.Less(t, reads, int64(n/100), kinds)
		for _, order := range [][]int{rand.New(rand.NewPCG(1, 1)).Perm(n), inOrder(n/50, func(i int) int { return 50 * i })} {
			_, samples := compare(order)
			require.Less(t, samples, int64(10*len(order)), kinds)
		}
	}
}

func BenchmarkResend(b *testing.B) {
	const n = 20_000
	for _, kind := range []string{"floats", "histograms"} {
		b.Run(kind, func(b *testing.B) {
			db := openTest(b, b.TempDir(), Options{})
			id, err := db.Create(AppendKey(nil, numbered(0)))
			require.NoError(b, err)
			send := func(want Outcome) {
				for i := range int64(n) {
					v := float64(i)
					sample := value{float: v}
					if kind == "histograms" {
						sample = value{histogram: &histogram.FloatHistogram{Count: 20 * v, Sum: v, PositiveSpans: []histogram.Span{{Length: 20}}, PositiveBuckets: slices.Repeat([]float64{v}, 20)}}
					}
					if outcome, err := db.append(id, start+15_000*i, sample); err != nil || outcome != want {
						b.Fatal(outcome, err)
					}
				}
			}
			send(Stored)
			checkpoint(b, db, 1)
			for b.Loop() {
				send(Duplicate)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*n), "ns/sample")
		})
	}
}

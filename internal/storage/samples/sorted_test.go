package samples

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"
)

// orders each give the numbers below n.
var orders = map[string]func(n int) []int{
	"ascending":  func(n int) []int { return inOrder(n, func(i int) int { return i }) },
	"descending": func(n int) []int { return inOrder(n, func(i int) int { return n - 1 - i }) },
	"inward":     func(n int) []int { return inOrder(n, func(i int) int { return []int{i / 2, n - 1 - i/2}[i%2] }) },
	"random":     func(n int) []int { return rand.New(rand.NewPCG(1, 2)).Perm(n) },
}

func inOrder(n int, nth func(int) int) []int {
	all := make([]int, n)
	for i := range all {
		all[i] = nth(i)
	}
	return all
}

func TestSortedSamplesAreAListWhoseInsertionsMoveLittle(t *testing.T) {
	const n = 10 * leafSamples
	random := rand.New(rand.NewPCG(3, 4))
	for name, order := range orders {
		var l sortedSamples[int64]
		var twin []int64
		for _, i := range order(n) {
			at := 2 * int64(i)
			l.insert(at, -at)
			place, _ := slices.BinarySearch(twin, at)
			twin = slices.Insert(twin, place, at)

			mint := random.Int64N(2*n+4) - 2
			maxt := mint + random.Int64N(1<<random.IntN(13))
			from, _ := slices.BinarySearch(twin, mint)
			to, _ := slices.BinarySearch(twin, maxt+1)
			var got, back []int64
			for ts, vs := range l.between(mint, maxt) {
				require.Equal(t, -ts[0], vs[0])
				got = append(got, ts...)
			}
			for at := range l.backFrom(maxt) {
				back = append(back, at)
			}
			slices.Reverse(back)
			require.True(t, slices.Equal(twin[from:to], got) && slices.Equal(twin[:to], back), "%s: [%d, %d]", name, mint, maxt)
		}
		require.Equal(t, n, l.count(math.MinInt64, math.MaxInt64))
		require.LessOrEqual(t, len(l.leaves), 2*n/leafSamples, name)
		for _, f := range l.leaves {
			require.LessOrEqual(t, len(f.ts), leafSamples, name)
		}
	}
}

// writeDense writes a series in some order, with a checkpoint after every so many samples. Each kind
// in kinds takes its turn: f is a float, and h a histogram that resets the one before.
func writeDense(t testing.TB, db *DB, order []int, kinds string, flushEvery int, want Outcome) {
	id, err := db.Create(AppendKey(nil, numbered(0)))
	require.NoError(t, err)
	for done, i := range order {
		var outcome Outcome
		if v := float64(len(order) - i); kinds[i%len(kinds)] == 'f' {
			outcome, err = db.Append(id, start+int64(i), v)
		} else {
			outcome, err = db.AppendHistogram(id, start+int64(i), &histogram.FloatHistogram{Count: v, ZeroCount: v})
		}
		if err != nil || outcome != want {
			t.Fatalf("sample %d: outcome %d, %v", i, outcome, err)
		}
		if (done+1)%flushEvery == 0 {
			checkpoint(t, db, done)
		}
	}
}

// The series has enough entries in a block to be searched. BenchmarkDenseSeries has the cost of each order.
func TestOneSeriesInAnyOrderIsStoredAndKnownAgain(t *testing.T) {
	const n = 100_000
	for name, order := range orders {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			db := openTest(t, t.TempDir(), Options{})
			writeDense(t, db, order(n), "hhhf", n/2, Stored)
			writeDense(t, db, order(n), "hhhf", n+1, Duplicate)
		})
	}
}

func BenchmarkDenseSeries(b *testing.B) {
	const n = 600_000
	for name, order := range orders {
		for _, kinds := range []string{"f", "h"} {
			b.Run(name+"/"+kinds, func(b *testing.B) {
				for b.Loop() {
					writeDense(b, openTest(b, b.TempDir(), Options{}), order(n), kinds, n/2, Stored)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*n), "ns/sample")
			})
		}
	}
}

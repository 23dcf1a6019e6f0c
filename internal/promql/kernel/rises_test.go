package kernel

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/chunk/chunktest"
)

// drawSeams returns a counter of small whole numbers, and the same cut into many short pieces. It often
// changes its pace, or is reset, just where it is cut, and half of the cuts are at boundaries.
func drawSeams(rng *rand.Rand) (plain, cut *chunk.Series, at Windows) {
	ts, vs := chunktest.Counter(rng, chunktest.Pick[int64](rng, -1e7, 1.7e12)+rng.Int64N(1e6), 2+rng.IntN(chunktest.Pick(rng, 12, 60, 200)))
	at.Grid, at.Width = chunktest.CellWindows(rng, ts[0], ts[len(ts)-1])
	plain, cut = &chunk.Series{T: ts, V: vs, Floor: math.MinInt64}, &chunk.Series{Floor: math.MinInt64}
	level, pace, longest := 0.0, 1.0, chunktest.Pick(rng, 100, 400, 2000)
	for len(ts) > 0 {
		n := min(len(ts), 1+rng.IntN(longest))
		if rng.IntN(2) == 0 {
			n, _ = slices.BinarySearch(ts, ts[n-1]-ts[n-1]%chunk.CellMillis+chunk.CellMillis+1)
		}
		for i := range vs[:n] {
			odds := chunktest.Pick(rng, 20, 20, 5*n)
			if i > 1 && i < n-2 {
				odds = 2 * n
			}
			if rng.IntN(odds) == 0 {
				level = chunktest.Pick(rng, 0.0, 0, 1, 7)
			}
			if rng.IntN(odds) < 4 {
				pace = chunktest.Pick(rng, 0, 0.3, 0.3, 3, 1000, 1e6)
			}
			if level += math.Floor(pace * rng.ExpFloat64()); !steps.IsAbsent(vs[i]) {
				vs[i] = level
			}
		}
		switch table, reach := tableOf(ts[:n], vs[:n]); {
		case n == len(ts) && rng.IntN(3) == 0:
			cut.T, cut.V = ts, vs
		case reach >= chunk.WholeCells+chunk.Reach(at.Width%chunk.CellMillis) && rng.IntN(chunktest.Pick(rng, 30, 1+len(ts)/longest)) > 0:
			cut.Tables = append(cut.Tables, table)
		default:
			cut.Chunks = append(cut.Chunks, chunk.Chunk{MinT: ts[0], MaxT: ts[n-1], Data: chunk.Encode(nil, ts[:n], vs[:n])})
		}
		ts, vs = ts[n:], vs[n:]
	}
	return plain, cut, at
}

// checkSeams holds the rates of such a counter to those of its plain samples. It reports whether a chunk.Rises read several tables.
func checkSeams(t *testing.T, w *Scratch, seed uint64) bool {
	plain, cut, at := drawSeams(rand.New(rand.NewPCG(seed, 0)))
	for _, name := range []string{"rate", "delta"} {
		want := make([]float64, at.Len)
		Lookup(name)(w, plain, &at, want)
		requireRepeats(t, name, Lookup(name), w, cut, &at, want)
	}
	r := &w.rises
	return len(cut.Tables) > 1 && r.Find(cut, at.Grid, at.Width, true) && slices.ContainsFunc(cut.Tables[1:], func(c chunk.Chunk) bool {
		return at.At(r.From) < c.MinT && c.MinT <= at.At(r.To-1)
	})
}

func TestWindowsSpanTables(t *testing.T) {
	const counters = 10_000
	var w Scratch
	spanned := 0
	for seed := range uint64(counters) {
		if checkSeams(t, &w, seed) {
			spanned++
		}
	}
	require.Greater(t, spanned, counters/10)
}

func FuzzSeams(f *testing.F) {
	f.Add(uint64(0))
	f.Fuzz(func(t *testing.T, seed uint64) {
		var w Scratch
		for i := range uint64(50) {
			checkSeams(t, &w, seed*0x9e3779b97f4a7c15+i)
		}
	})
}

func TestWindowsThatHaveAllOfASeries(t *testing.T) {
	var w Scratch
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		ts, vs := chunktest.Counter(rng, now+rng.Int64N(1e6), 1+rng.IntN(8))
		if n := min(1+rng.IntN(4), len(ts)); seed%4 == 0 {
			ts, vs = ts[:n], vs[:n]
		}
		at := Windows{Grid: steps.Range(now-60*minute, now+day, 5*minute), Width: 12 * 60 * minute}
		s := tabulate(rng, ts, vs, chunk.WholeCells)
		if length := ts[len(ts)-1] - ts[0]; seed%2 == 0 { // many edges are within a gap of the samples
			at = Windows{Grid: steps.Range(ts[0]+length-minute, ts[0]+length+6*minute, 1700), Width: length + chunktest.Pick[int64](rng, minute, 5*minute)}
			s = chunktest.Series(rng, ts, vs)
		}
		for _, name := range []string{"rate", "delta"} {
			row := make([]float64, at.Len)
			Lookup(name)(&w, s, &at, row)
			fixture{}.add("x", ts, vs).requireSame(t, fmt.Sprintf("%s(x[%dms])", name, at.Width), at.Grid, at.Width, row)
		}
	}
}

// One cell has twice the usual scrapes, two of them within a lead of its end. If it is cut, neither table knows that.
func TestTwoTablesShareACrowdedCell(t *testing.T) {
	var ts []int64
	var vs []float64
	for at := int64(now - 1000); at < now+40*minute; at += 30_000 {
		if now+15*minute < at && at < now+20*minute {
			ts, vs = append(ts, at-10_000), append(vs, float64(1000+len(vs)))
		}
		ts, vs = append(ts, at), append(vs, float64(1000+len(vs)))
	}
	data, checked := fixture{}.add("x", ts, vs), map[int64]int{}
	for cut := 1; cut < len(ts); cut++ {
		first, firstReach := tableOf(ts[:cut], vs[:cut])
		second, secondReach := tableOf(ts[cut:], vs[cut:])
		for _, lead := range []int64{0, 15_000} {
			if min(firstReach, secondReach) < chunk.WholeCells+chunk.Reach(lead) {
				continue
			}
			at := Windows{Grid: steps.Range(now, now+45*minute, 5*minute), Width: 5*minute + lead}
			row := make([]float64, at.Len)
			Lookup("rate")(new(Scratch), &chunk.Series{Tables: []chunk.Chunk{first, second}}, &at, row)
			data.requireSame(t, fmt.Sprintf("rate(x[%dms])", at.Width), at.Grid, 1, row)
			checked[lead]++
		}
	}
	require.Len(t, checked, 2)
}

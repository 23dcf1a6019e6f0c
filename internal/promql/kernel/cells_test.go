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

// tableOf returns the table of some samples, which it adds in two parts.
func tableOf(ts []int64, vs []float64) (chunk.Chunk, chunk.Reach) {
	var e chunk.TableEncoder
	e.Add(ts[:len(ts)/2], vs[:len(ts)/2])
	e.Add(ts[len(ts)/2:], vs[len(ts)/2:])
	data, reach := e.Finish(nil)
	if reach == chunk.NoTable {
		return chunk.Chunk{}, reach
	}
	return chunk.TableOf(slices.Grow(data, chunk.Slack)), reach
}

// tabulate cuts samples at random into tables that have a reach, chunks, and perhaps some that are left as they are.
func tabulate(rng *rand.Rand, ts []int64, vs []float64, need chunk.Reach) *chunk.Series {
	n := max(len(ts)-rng.IntN(chunktest.Pick(rng, 1, 30, 300)), 0)
	s := &chunk.Series{T: ts[n:], V: vs[n:], Floor: math.MinInt64}
	for ts, vs = ts[:n], vs[:n]; len(ts) > 0; ts, vs = ts[n:], vs[n:] {
		n = min(len(ts), 1+rng.IntN(chunktest.Pick(rng, 30, 2*len(ts))))
		if table, reach := tableOf(ts[:n], vs[:n]); reach >= need && rng.IntN(8) > 0 {
			s.Tables = append(s.Tables, table)
		} else {
			s.Chunks = append(s.Chunks, chunk.Chunk{MinT: ts[0], MaxT: ts[n-1], Data: chunk.Encode(nil, ts[:n], vs[:n])})
		}
	}
	return s
}

// checkCells holds the functions of a random series to Prometheus's bits, and reports whether its rates were read from tables.
func checkCells(t *testing.T, seed uint64) bool {
	rng := rand.New(rand.NewPCG(seed, 0))
	ts, vs := chunktest.Counter(rng, chunktest.Pick[int64](rng, -1e7, 1.7e12)+rng.Int64N(1e6), 1+rng.IntN(chunktest.Pick(rng, 4, 40, 150)))
	if seed%4 == 3 {
		ts, vs = chunktest.Samples(rng, len(ts), chunktest.Pick[int64](rng, 15_000, 60_000))
	}
	data := fixture{}.add("x", ts, vs)
	var at Windows
	at.Grid, at.Width = chunktest.CellWindows(rng, ts[0], ts[len(ts)-1])
	check := func(text string, f Func, s *chunk.Series) {
		row := slices.Repeat([]float64{math.Pi}, at.Len)
		f(new(Scratch), s, &at, row)
		data.requireSame(t, text, at.Grid, at.Width, row)

		from := rng.IntN(at.Len)
		part := at.Slice(from, from+1+rng.IntN(at.Len-from))
		requireRepeats(t, text, f, new(Scratch), s, &part, row[from:from+part.Len])
	}
	s := tabulate(rng, ts, vs, chunk.WholeCells+chunk.Reach(at.Width%chunk.CellMillis))
	other := chunktest.Pick(rng, "resets", "count_over_time", "first_over_time", "last_over_time", "ts_of_first_over_time", "ts_of_last_over_time")
	for i := 0; i < 4 && len(s.Tables) > 0; i++ {
		name := [...]string{"rate", "increase", "delta", other}[i]
		check(fmt.Sprintf("%s(x[%dms])", name, at.Width), Lookup(name), s)
	}
	at.Width = chunktest.Pick[int64](rng, 5*minute, 5*minute, 10_000, 17*minute)
	if latest := tabulate(rng, ts, vs, chunk.OnlyLatest); seed%8 < 6 {
		check("x", Select, latest)
	} else {
		check("timestamp(x)", Timestamp, latest)
	}
	return len(s.Tables) > 0
}

func TestCellsGiveTheEnginesBits(t *testing.T) {
	const counters = 4000
	tabled := 0
	for seed := range uint64(counters) {
		if checkCells(t, seed) {
			tabled++
		}
	}
	require.Greater(t, tabled, counters/2)
}

func FuzzCells(f *testing.F) {
	f.Add(uint64(0))
	f.Fuzz(func(t *testing.T, seed uint64) { checkCells(t, seed) })
}

func TestOnlyWindowsOfWholeCellsUseThem(t *testing.T) {
	aligned := steps.Range(now, now+day, 15*minute)
	require.Equal(t, chunk.WholeCells+15_000, ReachOf("rate", aligned, 15*minute+15_000))
	require.Equal(t, chunk.WholeCells, ReachOf("increase", aligned, day))
	require.Equal(t, chunk.OnlyLatest, ReachOf("", aligned, minute))
	require.Equal(t, chunk.NoTable, ReachOf("irate", aligned, 5*minute))
	require.Equal(t, chunk.NoTable, ReachOf("rate", aligned, 4*minute))
	require.Equal(t, chunk.NoTable, ReachOf("rate", aligned, 7*minute))
	require.Equal(t, chunk.NoTable, ReachOf("rate", steps.Range(now+1, now+day, 15*minute), 5*minute))
	require.Equal(t, chunk.NoTable, ReachOf("rate", steps.Range(now, now+day, 6*minute), 5*minute))
}

// One scrape falls on the other side of a window's start than the rest do, and the only rise comes just after it.
func TestAWindowStartsAtAnotherSampleThanUsual(t *testing.T) {
	for _, usual := range []int64{-5000, -20_000} {
		var ts []int64
		var vs []float64
		for at := now + usual; at < now+120*minute; at += 30_000 {
			odd := at
			if at == now+60*minute+usual {
				odd = now + 60*minute - 25_000 - usual
			}
			ts, vs = append(ts, odd), append(vs, 1000+float64(min(max(at-(now+60*minute+usual), 0), 1)))
		}
		table, reach := tableOf(ts, vs)
		require.GreaterOrEqual(t, reach, chunk.WholeCells+15_000)
		at := Windows{Grid: steps.Range(now, now+120*minute, 10*minute), Width: 10*minute + 15_000}
		row := make([]float64, at.Len)
		Lookup("rate")(new(Scratch), &chunk.Series{Tables: []chunk.Chunk{table}}, &at, row)
		fixture{}.add("x", ts, vs).requireSame(t, "rate(x[10m15s])", at.Grid, 1, row)
	}
}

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

// tabulate cuts samples into chunks at random, and returns the tables of the first ones and the rest.
func tabulate(rng *rand.Rand, ts []int64, vs []float64, lead int64) (all []chunk.Cells, rest *chunk.Series) {
	for keep := rng.IntN(chunktest.Pick(rng, 1, 30, 300)); len(ts) > keep; {
		n := min(len(ts)-keep, 1+rng.IntN(chunktest.Pick(rng, 30, 2*len(ts))))
		var tables chunk.Tables
		if tables.Encode(ts[:n], vs[:n]); !tables.Suit(lead) {
			break
		}
		tables.Data = slices.Grow(tables.Data, chunk.Slack)
		all, ts, vs = tables.Open(all, ts[0]), ts[n:], vs[n:]
	}
	return all, chunktest.Series(rng, ts, vs)
}

// checkCells holds the rates of a random counter to Prometheus's bits, and reports whether it had tables.
func checkCells(t *testing.T, seed uint64) bool {
	rng := rand.New(rand.NewPCG(seed, 0))
	ts, vs := chunktest.Counter(rng, chunktest.Pick[int64](rng, -1e7, 1.7e12)+rng.Int64N(1e6), 1+rng.IntN(chunktest.Pick(rng, 4, 40, 150)))
	data := fixture{}.add("x", ts, vs)
	var at Windows
	at.Grid, at.Width = chunktest.CellWindows(rng, ts[0], ts[len(ts)-1])
	tables, rest := tabulate(rng, ts, vs, at.Width%chunk.CellMillis)
	if len(tables) == 0 {
		return false
	}
	for name, kind := range cellKinds {
		x, row := newCellRate(kind, at.Grid, at.Width), slices.Repeat([]float64{math.Pi}, at.Len)
		x.Fill(new(Scratch), tables, rest, &at, row)
		data.requireSame(t, fmt.Sprintf("%s(x[%dms])", name, at.Width), at.Grid, 1, row)

		from := rng.IntN(at.Len)
		part := at.Slice(from, from+1+rng.IntN(at.Len-from))
		fill := func(w *Scratch, s *chunk.Series, at *Windows, out []float64) { x.Fill(w, tables, s, at, out) }
		requireRepeats(t, name, fill, new(Scratch), rest, &part, row[from:from+part.Len])
	}
	return true
}

func TestCellsGiveTheEnginesBits(t *testing.T) {
	const counters = 3000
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
	require.EqualValues(t, 15_000, LookupCells("rate", aligned, 15*minute+15_000).Lead)
	require.NotNil(t, LookupCells("increase", steps.Range(now, now+30*day, day), day))
	require.Nil(t, LookupCells("increase", aligned, day), "every window has a midnight")
	require.Nil(t, LookupCells("irate", aligned, 5*minute))
	require.Nil(t, LookupCells("rate", aligned, 4*minute))
	require.Nil(t, LookupCells("rate", aligned, 7*minute))
	require.Nil(t, LookupCells("rate", steps.Range(now+1, now+day, 15*minute), 5*minute))
	require.Nil(t, LookupCells("rate", steps.Range(now, now+day, 6*minute), 5*minute))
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
		var tables chunk.Tables
		tables.Encode(ts, vs)
		tables.Data = slices.Grow(tables.Data, chunk.Slack)
		at := Windows{Grid: steps.Range(now, now+120*minute, 10*minute), Width: 10*minute + 15_000}
		row := make([]float64, at.Len)
		LookupCells("rate", at.Grid, at.Width).Fill(new(Scratch), tables.Open(nil, ts[0]), new(chunk.Series), &at, row)
		fixture{}.add("x", ts, vs).requireSame(t, "rate(x[10m15s])", at.Grid, 1, row)
	}
}

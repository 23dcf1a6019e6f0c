// Package chunktest draws awkward series for tests of what stores and reads them.
package chunktest

import (
	"bytes"
	"math"
	"math/rand/v2"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// Pick returns one of its arguments.
func Pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

// Samples returns n samples about interval apart. The series changes its habits now and then.
func Samples(rng *rand.Rand, n int, interval int64) (ts []int64, vs []float64) {
	t := Pick[int64](rng, 0, -1e6, 1_700_000_000_000) + rng.Int64N(interval)
	for len(ts) < n {
		next, value := clock(rng, t, interval), values(rng)
		stale := Pick(rng, 0, 0, 0.002, 0.05, 0.7)
		for range min(n-len(ts), 1+rng.IntN(3*n)) {
			t = max(t+1, next())
			v := value()
			if rng.Float64() < stale {
				v = steps.Absent
			}
			ts, vs = append(ts, t), append(vs, v)
		}
	}
	return ts, vs
}

func clock(rng *rand.Rand, due, interval int64) func() int64 {
	late, skip := Pick(rng, 0, 0, 0.04, 0.4, 1), Pick(rng, 0, 0, 0.002, 0.1)
	jitter := 1 + Pick(rng, 1, interval/30, interval/3, interval, 5*interval)
	drift := Pick[int64](rng, 0, 0, 0, 1, 2)
	return func() int64 {
		due += interval + rng.Int64N(drift+1)
		if rng.Float64() < skip {
			due += interval * Pick[int64](rng, 1, 1, 2, 15, 16, 100)
		}
		if rng.Float64() < late {
			return due + rng.Int64N(jitter)
		}
		return due
	}
}

var oddities = []float64{
	0, math.Copysign(0, -1), 1, -1, math.NaN(), math.Inf(1), math.Inf(-1), math.MaxFloat64, -math.MaxFloat64,
	math.SmallestNonzeroFloat64, 1 << 53, 1<<53 + 2, 1 << 62, -1 << 62, 1 << 63, -1 << 63, 1e100, 0.1,
}

func values(rng *rand.Rand) func() float64 {
	unit := Pick(rng, 1, 1, 1, 4096, 1.0/3)
	divisor := Pick(rng, 1, 1, 1, 100, 1e9)
	spread := Pick[int64](rng, 1, 2, 10, 1000, 1<<30, 1<<50)
	odd, reset, busy := Pick(rng, 0, 0, 0, 0.003, 0.5), Pick(rng, 0, 0.003, 0.2), Pick(rng, 0.02, 0.5, 1)
	level, shape := Pick[int64](rng, 0, 0, 5, -500, 1<<40), rng.IntN(8)
	return func() float64 {
		switch {
		case rng.Float64() < odd:
			return Pick(rng, oddities...)
		case shape == 0:
			return math.Float64frombits(rng.Uint64())
		case shape == 1:
			level = rng.Int64N(spread) - spread/4
		case shape == 2:
			level += spread
		case rng.Float64() < reset:
			level = rng.Int64N(spread)
		case rng.Float64() < busy:
			level += rng.Int64N(spread)
		}
		return float64(level) * unit / divisor
	}
}

// Hold makes most values repeat the one before, as those of `up` do. Stale markers stay.
func Hold(rng *rand.Rand, vs []float64) {
	held, changes := Pick(rng, 0, 1, 0.25, 0.1), Pick(rng, 0, 0.001, 0.01, 0.03)
	for i, v := range vs {
		if steps.IsAbsent(v) {
			continue
		}
		if rng.Float64() < changes {
			held = Pick(rng, 0, 1, v)
		}
		vs[i] = held
	}
}

// Series cuts samples into chunks at random, and may leave the newest as they are.
func Series(rng *rand.Rand, ts []int64, vs []float64) *chunk.Series {
	n := len(ts) - rng.IntN(1+min(len(ts), Pick(rng, 0, 20, 1000)))
	s := &chunk.Series{T: ts[n:], V: vs[n:], Floor: math.MinInt64}
	for longest := Pick(rng, 3, 40, 4*len(ts), 4*len(ts)); n > 0; {
		k := min(n, 1+rng.IntN(longest))
		data := chunk.Encode(nil, ts[:k], vs[:k])
		// On any processor, a chunk without slack is read by the portable code, and one with half by AVX2 at best.
		data = append(data, bytes.Repeat([]byte{0xff}, chunk.Slack)...)[: len(data) : len(data)+Pick(rng, 0, chunk.Slack/2, chunk.Slack)]
		s.Chunks = append(s.Chunks, chunk.Chunk{MinT: ts[0], MaxT: ts[k-1], Data: data})
		ts, vs, n = ts[k:], vs[k:], n-k
	}
	return s
}

// Windows returns a grid and a width that overlap ts, with edges that often fall on a sample.
func Windows(rng *rand.Rand, ts []int64, interval int64) (g steps.Grid, width int64) {
	multiple := func() int64 {
		return max(1, interval*Pick[int64](rng, 0, 1, 2, 4, 20, 41, 240)+Pick(rng, 0, 0, 0, 1, -1, rng.Int64N(interval)))
	}
	g = steps.Grid{Step: multiple(), Len: 1 + rng.IntN(Pick(rng, 1, 3, 20, 200))}
	g.Start = Pick(rng, ts...) + Pick(rng, 0, 0, 1, -1, rng.Int64N(interval)) - g.Step*rng.Int64N(int64(g.Len))
	if g.Len == 1 {
		g.Step = 0
	}
	return g, multiple()
}

// Counter returns a counter's samples over some cells from about start on, with the faults that real
// ones have. Scrapes often fall on a cell's boundary, or close to one.
func Counter(rng *rand.Rand, start int64, cells int) (ts []int64, vs []float64) {
	interval := Pick[int64](rng, 5000, 10_000, 15_000, 15_000, 15_000, 30_000, 45_000, 60_000, 70_000)
	late, jitter, drift := Pick(rng, 0, 0, 0.04, 1), Pick(rng, 2, 50, 1000, interval), Pick[int64](rng, 0, 0, 0, 80)
	often := Pick(rng, 0, 0.001, 0.03)
	seldom := Pick(rng, 0.0, 1, 2) * float64(interval) / float64(cells*chunk.CellMillis) // so often in all
	unit, divisor := Pick(rng, 1, 1, 1, 1, 4096, 1.0/3), Pick(rng, 1, 1, 1, 1, 1e9)
	spread, busy := Pick[int64](rng, 2, 10, 1000, 1<<17, 1<<22, 1<<44), Pick(rng, 0, 0.002, 0.1, 1, 1)
	level := Pick[int64](rng, 0, 0, 5, 1<<40)
	due := start - start%interval + Pick(rng, 0, 1, -1, -30, rng.Int64N(interval), rng.Int64N(interval))
	for end := due + int64(cells)*chunk.CellMillis; due < end; due += interval + rng.Int64N(drift+1) {
		t := due
		if rng.Float64() < late {
			t += rng.Int64N(jitter)
		}
		if rng.Float64() < busy {
			level += rng.Int64N(spread)
		}
		if rng.Float64() < seldom {
			level = Pick(rng, 0, rng.Int64N(spread), level/2)
		}
		v := float64(level) * unit / divisor
		switch {
		case rng.Float64() < often:
			v = steps.Absent
		case rng.Float64() < often:
			due += interval
		case rng.Float64() < seldom:
			due += interval * Pick[int64](rng, 2, 4, 20, 100)
		case rng.Float64() < seldom:
			due -= interval * 2 / 3 // a scrape too many
		case rng.Float64() < seldom/8:
			v = Pick(rng, oddities...)
		}
		if len(ts) == 0 || t > ts[len(ts)-1] {
			ts, vs = append(ts, t), append(vs, v)
		}
	}
	return ts, vs
}

// CellWindows returns a grid and a width that are made of cells, and cover most of [mint, maxt].
func CellWindows(rng *rand.Rand, mint, maxt int64) (g steps.Grid, width int64) {
	const cell = chunk.CellMillis
	start := mint - mint%cell + cell*Pick(rng, -3, rng.Int64N(9))
	end := max(start, maxt+cell*Pick(rng, 5, -rng.Int64N(9)))
	lead := Pick[int64](rng, 0, 0, 0, 1, 10_000, 15_000, 15_000, 15_000, 30_000, 60_000, chunk.MaxLead)
	return steps.Range(start, end, cell*Pick[int64](rng, 1, 1, 1, 2, 2, 2, 3, 4, 12, 48)), cell*Pick[int64](rng, 1, 1, 2, 3, 4, 12, 100) + lead
}

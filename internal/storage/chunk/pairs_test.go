package chunk_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/chunk/chunktest"
)

// scrapes draws a series on a grid, whose frames have any number of planes.
func scrapes(rng *rand.Rand, interval int64) (ts []int64, vs []float64) {
	late, jitter := chunktest.Pick(rng, 0, 0.04, 0.2, 1), chunktest.Pick[int64](rng, 2, 50, 1000)
	divisor, mayDrop := chunktest.Pick(rng, 1.0, 1, 100), rng.IntN(4) == 0
	level, widest, spread, due := chunktest.Pick[int64](rng, 0, 1<<40), 1+rng.IntN(26), int64(1), rng.Int64N(interval)
	for range 200 + rng.IntN(3000) {
		if rng.IntN(100) == 0 {
			spread = 1 << rng.IntN(widest+1)
		}
		if level, due = level+rng.Int64N(spread), due+interval; mayDrop {
			level -= spread / 2
		}
		if t := due; rng.IntN(500) > 0 {
			if rng.Float64() < late {
				t += rng.Int64N(jitter)
			}
			ts, vs = append(ts, t), append(vs, float64(level)/divisor)
		}
	}
	return ts, vs
}

func TestPairsAreWhatASearchFinds(t *testing.T) {
	const interval = 15_000
	rng, found := rand.New(rand.NewPCG(1, 0)), 0
	var p chunk.Pairs
	for try := range 3000 {
		ts, vs := scrapes(rng, interval)
		step := interval*chunktest.Pick(rng, 1+rng.Int64N(18), 1+rng.Int64N(18), 63+rng.Int64N(4)) + chunktest.Pick(rng, 0, 0, rng.Int64N(interval))
		g, width := steps.Range(rng.Int64N(20*interval), ts[len(ts)-1]+step, step), chunktest.Pick(rng, 4*interval, 20*interval, step+interval)
		choice := chunktest.Pick(rng, chunk.FirstAndLast, chunk.LastTwo, chunk.Newest)
		if !p.Find(chunktest.Series(rng, ts, vs), g, width, choice) {
			continue
		}
		found++
		check := func(side *chunk.Side, window, sample int, edge int64) {
			i := window - p.From
			if v := side.V[i]; v != vs[sample] {
				t.Fatalf("try %d, window %d: the value is %v, not %v", try, window, v, vs[sample])
			}
			if p.Even {
				i = 0
			}
			if age := int64(side.Ages[i]); age != edge-ts[sample] {
				t.Fatalf("try %d, window %d: the age is %d, not %d", try, window, age, edge-ts[sample])
			}
		}
		for w := p.From; w < p.To; w++ {
			if slices.ContainsFunc(p.Odd, func(r chunk.Range) bool { return r.From <= w && w < r.To }) {
				continue
			}
			end := g.At(w)
			first, _ := slices.BinarySearch(ts, end-width+1)
			after, _ := slices.BinarySearch(ts, end+1)
			switch check(&p.Last, w, after-1, end); choice {
			case chunk.LastTwo:
				check(&p.First, w, after-2, end)
			case chunk.FirstAndLast:
				check(&p.First, w, first, end-width)
			}
		}
	}
	require.Greater(t, found, 500)
}

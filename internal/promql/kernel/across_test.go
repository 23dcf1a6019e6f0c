package kernel

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/chunk/chunktest"
)

// Which of the two forms computed a step must not show, or a cache would change an answer.
func FuzzAcross(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		interval := chunktest.Pick[int64](rng, 3, 1000, 15_000)
		all := make([]*chunk.Series, 1+rng.IntN(20))
		var ts []int64
		for i := range all {
			var vs []float64
			ts, vs = chunktest.Samples(rng, 1+rng.IntN(chunktest.Pick(rng, 5, 300, 3000)), interval)
			for j := range slices.Backward(ts) {
				ts[j] += int64(i) - ts[0]
			}
			all[i] = chunktest.Series(rng, ts, vs)
		}
		var w Scratch
		var e chunk.Ends
		for range 10 {
			g, width := chunktest.Windows(rng, ts, interval)
			from := rng.IntN(g.Len)
			g = g.Slice(from, min(g.Len, from+chunktest.Pick(rng, 1, 2, 9)))
			for name, a := range across {
				e.Reset(len(all), g, width, math.MinInt64, a.Need)
				for i, s := range all {
					for _, c := range s.Chunks {
						e.AddChunk(i, c.Data)
					}
					e.AddSamples(i, slices.Clone(s.T), slices.Clone(s.V))
				}
				along := map[string]Func{"": Select, "timestamp": Timestamp}[name]
				if along == nil {
					along = Lookup(name)
				}
				eachVersion(func() {
					got, want, e := make([]float64, len(all)*g.Len), make([]float64, g.Len), e
					e.First.T, e.Last.T = slices.Clone(e.First.T), slices.Clone(e.Last.T)
					a.Fill(&e, got)
					for i, s := range all {
						along(&w, s, &Windows{Grid: g, Width: width}, want)
						for step, v := range got[i*g.Len:][:g.Len] {
							if !e.Skipped[i] && !near(v, want[step], 0) {
								t.Fatalf("%q of series %d in the %d ms up to %d: %v across, but %v along", name, i, width, g.At(step), v, want[step])
							}
						}
					}
				})
			}
		}
	})
}

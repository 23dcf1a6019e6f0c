package kernel

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/chunk/chunktest"
)

// FuzzSliding holds long windows to the folds, which FuzzFuncs holds to the engine. Its series have
// a level, a trend and a noise of any sizes, so that many are about as ill-conditioned as a sliding
// result can vouch for.
func FuzzSliding(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		size := func() float64 { return chunktest.Pick[float64](rng, 0, 1, 1, -1) * math.Pow(10, 9*rng.Float64()) }
		level, trend, noise, spike := size(), size()/1e4, size()/1e3, size()*size()
		var s chunk.Series
		s.T, _ = chunktest.Samples(rng, 3000, 15_000)
		for j := range s.T {
			v := level + trend*float64(j) + noise*rng.NormFloat64()
			if rng.IntN(700) == 0 {
				v, spike = v+spike, -spike
			}
			s.V = append(s.V, v)
		}
		at := Windows{Grid: steps.Grid{Start: s.T[200], Step: 1 + rng.Int64N(1e6), Len: 60}, Width: 15_000 * (fewSamples + rng.Int64N(2000))}
		at.Offset, at.Params[0] = chunktest.Pick[int64](rng, 0, 0, 1e9), []float64{size()}
		for name, fold := range map[string]func(ts []int64, vs []float64, end int64) float64{
			"sum_over_time":    func(_ []int64, vs []float64, _ int64) float64 { return foldSum(vs) },
			"avg_over_time":    func(_ []int64, vs []float64, _ int64) float64 { return foldMean(vs) },
			"stdvar_over_time": func(_ []int64, vs []float64, _ int64) float64 { return foldVariance(vs) },
			"deriv": func(ts []int64, vs []float64, _ int64) float64 {
				slope, _ := foldLine(ts, vs, ts[0])
				return slope
			},
			"predict_linear": func(ts []int64, vs []float64, end int64) float64 {
				slope, intercept := foldLine(ts, vs, end+at.Offset)
				return slope*at.Params[0][0] + intercept
			},
		} {
			exact, row := make([]float64, at.Len), make([]float64, at.Len)
			at.Approximate = false
			Lookup(name)(new(Scratch), &s, &at, exact)
			at.Approximate = true
			Lookup(name)(new(Scratch), &s, &at, row)
			for i, got := range row {
				if ts, vs := s.Decode(at.At(i)-at.Width+1, at.At(i), nil, nil); len(ts) >= 2 {
					if want := fold(ts, vs, at.At(i)); !near(got, want, tolerance) || !near(exact[i], want, 0) {
						t.Fatalf("%s, step %d: got %v, and %v if exact; want %v", name, i, got, exact[i], want)
					}
				}
			}
		}
	})
}

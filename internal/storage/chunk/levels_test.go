package chunk_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/chunk/chunktest"
)

// FuzzLevels spells out the levels of a series that seldom changes, and holds them to its samples.
func FuzzLevels(f *testing.F) {
	for seed := range uint64(1000) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		ts, vs := chunktest.Samples(rng, 1+rng.IntN(chunktest.Pick(rng, 40, 2000, 20_000)), 15_000)
		chunktest.Hold(rng, vs)
		series := chunktest.Series(rng, ts, vs)
		if len(series.Chunks) > 0 && rng.IntN(4) == 0 {
			series.Floor = ts[rng.IntN(len(ts)-len(series.T))]
		}
		for range 5 {
			mint, maxt := chunktest.Pick(rng, ts...)-rng.Int64N(2), chunktest.Pick(rng, ts...)-rng.Int64N(2)
			mint, maxt = min(mint, maxt), max(mint, maxt)
			levels, few := series.Levels(mint, maxt, nil)
			if !few {
				continue
			}
			_, want := series.Decode(mint, maxt, nil, nil)
			require.Equal(t, len(want) == 0, len(levels) == 0)
			for i, v := range want {
				for len(levels) > 1 && levels[1].From <= int64(i) {
					levels = levels[1:]
				}
				if levels[0].From > int64(i) || math.Float64bits(levels[0].V) != math.Float64bits(v) {
					t.Fatalf("sample %d of [%d, %d] is %v, but in the level %+v", i, mint, maxt, v, levels[0])
				}
			}
			require.LessOrEqual(t, len(levels), 1)
		}
	})
}

package chunk_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/chunk/chunktest"
)

// A few edges are looked up one by one. From minUnpacked on, the columns are unpacked.
func TestATableGivesTheSameEdgesHoweverManyAreRead(t *testing.T) {
	const cell, mostEdges = chunk.CellMillis, 20
	tables := 0
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		ts, vs := chunktest.Counter(rng, 0, 3*mostEdges)
		var e chunk.TableEncoder
		e.Add(ts, vs)
		data, reach := e.Finish(nil)
		if reach < chunk.WholeCells {
			continue
		}
		tables++
		series := &chunk.Series{Tables: []chunk.Chunk{chunk.TableOf(slices.Grow(data, chunk.Slack))}, Floor: math.MinInt64}
		width := cell*(1+rng.Int64N(3)) + chunktest.Pick(rng, 0, int64(reach-chunk.WholeCells))
		g := steps.Grid{Start: cell * rng.Int64N(8), Step: cell * (1 + rng.Int64N(3))}
		var k chunk.Seeker
		for g.Len = 1; g.Len <= mostEdges; g.Len++ {
			requireWindows(t, &k, series, g, width, ts, vs)
			k.Latest(series, g, width)
			for i := range g.Len {
				if from, to := inside(ts, g.At(i), width); from < to {
					require.Equal(t, math.Float64bits(vs[to-1]), math.Float64bits(k.Last.V[i]), "seed %d, edge %d of %d", seed, i, g.Len)
				}
			}
		}
	}
	require.Greater(t, tables, 100)
}

func TestATableIsTheSameIfItsEndIsExpected(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		ts, vs := chunktest.Counter(rng, 0, 1+rng.IntN(100))
		for range rng.IntN(8) { // about as many drops as make a gauge
			vs[rng.IntN(len(vs))] = 0
		}
		var plain, e chunk.TableEncoder
		plain.Add(ts, vs)
		want, wantReach := plain.Finish(nil)
		e.Expect(ts[len(ts)-1])
		half := rng.IntN(len(ts))
		e.Add(ts[:half], vs[:half])
		e.Add(ts[half:], vs[half:])
		got, reach := e.Finish(nil)
		require.Equal(t, wantReach, reach, "seed %d", seed)
		require.Equal(t, want, got, "seed %d", seed)
	}
}

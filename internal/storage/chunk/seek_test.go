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

// An edge just after a late slot is in doubt between it and the slot before, and the first slot has none before it.
func TestAnEdgeJustAfterALateFirstSample(t *testing.T) {
	const n, interval = 400, 500
	var ts []int64
	var vs []float64
	for i := range int64(n) {
		ts, vs = append(ts, i*interval), append(vs, float64(i*i))
	}
	ts[0], ts[100] = ts[0]+2, ts[100]+30
	data := chunk.Encode(nil, ts, vs)
	for _, slack := range []int{0, chunk.Slack / 2, chunk.Slack} {
		for _, stride := range []int{1, 20} {
			padded := slices.Concat(data, make([]byte, slack))[: len(data) : len(data)+slack]
			series := &chunk.Series{Chunks: []chunk.Chunk{{MinT: ts[0], MaxT: ts[n-1], Data: padded}}, Floor: math.MinInt64}
			var k chunk.Seeker
			k.Windows(series, steps.Grid{Start: ts[0], Step: int64(stride) * interval, Len: 4}, interval, false)
			require.Equal(t, []float64{vs[0], vs[stride], vs[2*stride], vs[3*stride]}, k.Last.V)
		}
	}
}

// FuzzEdges holds a Seeker to a plain scan. Its intervals are a few milliseconds, so that a grid
// with a step of one puts an edge at every time, and other grids at most kinds of time.
func FuzzEdges(f *testing.F) {
	for seed := range uint64(1500) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		interval := 1 + rng.Int64N(12)
		ts, vs := chunktest.Samples(rng, 1+rng.IntN(chunktest.Pick(rng, 40, 200, 2000)), interval)
		series := chunktest.Series(rng, ts, vs)
		var k chunk.Seeker
		for _, step := range []int64{1, 1 + rng.Int64N(5*interval), 1 + rng.Int64N(100*interval)} {
			g := steps.Grid{Start: ts[0] - rng.Int64N(2*step+1), Step: step}
			g.Len = int(min((ts[len(ts)-1]-g.Start)/step+3, 3000))
			width := 1 + rng.Int64N(30*interval)
			k.Latest(series, g, width)
			for i := range g.Len {
				if from, to := inside(ts, g.At(i), width); from < to {
					requireSample(t, &k.Last, i, ts[to-1], vs[to-1])
				} else if k.Last.T[i] > g.At(i)-width {
					t.Fatalf("window %d is empty, but has a sample at %d", i, k.Last.T[i])
				}
			}
			requireWindows(t, &k, series, g, width, ts, vs)
		}
	})
}

func inside(ts []int64, end, width int64) (from, to int) {
	from, _ = slices.BinarySearch(ts, end-width+1)
	to, _ = slices.BinarySearch(ts, end+1)
	return from, to
}

func requireSample(t *testing.T, got *chunk.Samples, i int, at int64, v float64) {
	if got.T[i] != at || math.Float64bits(got.V[i]) != math.Float64bits(v) {
		t.Fatalf("window %d: got (%d, %v), want (%d, %v)", i, got.T[i], got.V[i], at, v)
	}
}

func requireWindows(t *testing.T, k *chunk.Seeker, s *chunk.Series, g steps.Grid, width int64, ts []int64, vs []float64) {
	ts, vs = (&chunk.Series{T: ts, V: vs}).Decode(math.MinInt64, math.MaxInt64, nil, nil)
	k.Windows(s, g, width, false)
	for i := range g.Len {
		from, to := inside(ts, g.At(i), width)
		if n := max(0, k.Last.Rank[i]-k.First.Rank[i]+1); n != int64(to-from) {
			t.Fatalf("window %d: got %d samples, want %d", i, n, to-from)
		}
		if from < to {
			requireSample(t, &k.First, i, ts[from], vs[from])
			requireSample(t, &k.Last, i, ts[to-1], vs[to-1])
		}
	}
}

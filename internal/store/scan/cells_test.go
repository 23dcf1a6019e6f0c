package scan_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/chunk/chunktest"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/test/suite"
)

// FuzzCells has counters that come and go around a midnight, in blocks that are long enough for tables
// of cells. Some samples come after those blocks were written, some are native histograms, and the oldest may have expired.
func FuzzCells(f *testing.F) {
	for seed := range uint64(12) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		const cells, rounds = 100, 4
		const start = 20_000*24*60*minute - cells/2*chunk.CellMillis
		rng, c := rand.New(rand.NewPCG(seed, 2)), newCluster(t, 1, seed)
		var arrivals [rounds][]promql.Sample
		var all []promql.Sample
		for i := range 16 {
			born := chunktest.Pick(rng, 0, 0, rng.IntN(cells))
			ts, vs := chunktest.Counter(rng, start+int64(born)*chunk.CellMillis, chunktest.Pick(rng, cells-born, 1+rng.IntN(cells-born)))
			lateFrom := rng.IntN(len(ts))
			lateTo, native := lateFrom+chunktest.Pick(rng, 0, 0, 1, 400), rng.IntN(8*len(ts))
			for j, at := range ts {
				s := promql.Sample{Metric: labels.FromStrings("__name__", "x_total", "n", fmt.Sprint(i)), T: at, F: vs[j]}
				if j == native {
					s.H = tsdbutil.GenerateTestFloatHistogram(1)
				}
				round := min(max(at-start, 0)/(32*chunk.CellMillis), rounds-1)
				if lateFrom <= j && j < lateTo {
					round = min(round+1, rounds-1)
				}
				arrivals[round], all = append(arrivals[round], s), append(all, s)
			}
		}
		for round, batch := range arrivals {
			if c.Load(batch); round < rounds-1 {
				c.Shards[0].Samples.Cut(samples.Checkpoint{})
				require.NoError(t, c.Shards[0].Samples.Flush())
			}
		}
		reference := suite.NewPrometheus(t)
		defer reference.Close()
		hidden := chunktest.Pick(rng, math.MinInt64, start+rng.Int64N(cells*chunk.CellMillis), start+rng.Int64N(cells)*chunk.CellMillis)
		c.Shards[0].Samples.Expire(hidden, math.MinInt64)
		reference.Load(slices.DeleteFunc(all, func(s promql.Sample) bool { return s.T < hidden }))
		for range 12 {
			g, width := chunktest.CellWindows(rng, start, start+cells*chunk.CellMillis)
			text := fmt.Sprintf("%s(x_total[%dms]%s)", chunktest.Pick(rng, "rate", "increase", "delta"), width, chunktest.Pick(rng, "", "", " offset 1h"))
			q := suite.Query{Text: text, Start: g.Start, End: g.End(), Step: g.Step}
			got, err := c.Query(q)
			require.NoError(t, err)
			want, err := reference.Query(q)
			require.NoError(t, err)
			require.Equal(t, linesOf(want), linesOf(got), q)
		}
	})
}

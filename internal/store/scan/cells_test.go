package scan_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/chunk/chunktest"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/test/suite"
)

// FuzzCells has counters and gauges that come and go around a midnight, in blocks that have tables of cells.
// Some samples come after those blocks were written, some are native histograms, and the oldest may have expired, of all series or of some.
func FuzzCells(f *testing.F) {
	for seed := range uint64(12) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		const cells, day = 100, 24 * 60 * minute
		rng, c := rand.New(rand.NewPCG(seed, 2)), newCluster(t, 1, seed)
		start := (20_000+rng.Int64N(3))*day - cells/2*chunk.CellMillis
		builtThrough := start + chunktest.Pick[int64](rng, cells*3/4, cells, cells)*chunk.CellMillis - rng.Int64N(chunk.CellMillis)
		dir := filepath.Join(t.TempDir(), "built")
		builder, err := samples.NewBuilder(dir)
		require.NoError(t, err)
		if rng.IntN(3) > 0 { // both days are then in the past
			require.NoError(t, builder.Add(labels.FromStrings("__name__", "later"), []int64{start + 2*day}, []float64{1}))
		}
		var all, later []promql.Sample
		for i := range 16 {
			born := chunktest.Pick(rng, 0, 0, rng.IntN(cells))
			ts, vs := chunktest.Counter(rng, start+int64(born)*chunk.CellMillis, chunktest.Pick(rng, cells-born, 1+rng.IntN(cells-born)))
			if i%4 == 0 {
				rng.Shuffle(len(vs), func(i, j int) { vs[i], vs[j] = vs[j], vs[i] })
			}
			metric, lateFrom := labels.FromStrings("__name__", "x_total", "n", fmt.Sprint(i)), rng.IntN(len(ts))
			lateTo, native, built := lateFrom+chunktest.Pick(rng, 0, 0, 0, 0, 1, 400), rng.IntN(8*len(ts)), 0
			for j, at := range ts {
				s := promql.Sample{Metric: metric, T: at, F: vs[j]}
				if j == native {
					s.H = tsdbutil.GenerateTestFloatHistogram(1)
				}
				all = append(all, s)
				if j == native || lateFrom <= j && j < lateTo || at > builtThrough {
					later = append(later, s)
				} else {
					ts[built], vs[built] = at, s.F
					built++
				}
			}
			require.NoError(t, builder.Add(metric, ts[:built], vs[:built]))
		}
		db := c.Shards[0].Samples
		require.NoError(t, builder.Finish(samples.Checkpoint{}))
		require.NoError(t, db.Restore(dir))
		c.LoadInBlocks(later)

		reference := suite.NewPrometheus(t)
		defer reference.Close()
		hidden := chunktest.Pick(rng, math.MinInt64, start+rng.Int64N(cells*chunk.CellMillis), start+rng.Int64N(cells)*chunk.CellMillis)
		db.Expire(hidden, math.MinInt64)
		oddHidden := int64(math.MinInt64)
		if seed%2 == 1 {
			oddHidden = start + int64(seed*7919%cells)*chunk.CellMillis + int64(seed%3)*minute
			c.Shards[0].Hidden = hidingOdd(t, oddHidden)
		}
		reference.Load(slices.DeleteFunc(all, func(s promql.Sample) bool {
			n := s.Metric.Get("n")
			return s.T < hidden || s.T < oddHidden && n[len(n)-1]%2 == 1
		}))
		for i := range 36 {
			g, width := chunktest.CellWindows(rng, start, start+cells*chunk.CellMillis)
			if i%3 == 0 { // a rule, or a panel's last steps, whose windows have whole blocks
				end := start + cells*chunk.CellMillis + rng.Int64N(60*minute)
				g, width = steps.Range(end, end+rng.Int64N(3)*minute, minute), (cells/2+rng.Int64N(cells))*chunk.CellMillis+rng.Int64N(minute)
			}
			offset := chunktest.Pick(rng, "", "", " offset 1h")
			name := chunktest.Pick(rng, "rate", "rate", "increase", "delta", "resets", "count_over_time", "last_over_time")
			text := fmt.Sprintf("%s(x_total[%dms]%s)", name, width, offset)
			text = chunktest.Pick(rng, text, text, text, text, text, text, "x_total"+offset, "timestamp(x_total)")
			q := suite.Query{Text: text, Start: g.Start, End: g.End(), Step: g.Step}
			got, err := c.Query(q)
			require.NoError(t, err)
			want, err := reference.Query(q)
			require.NoError(t, err)
			require.Equal(t, linesOf(want), linesOf(got), q)
		}
	})
}

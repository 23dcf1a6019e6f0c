package scan_test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/chunk/chunktest"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/scan"
	"github.com/fanoutdb/fanout/test/suite"
)

// scribble writes a few samples near now: mostly in order, some late, some before others.
// Old ones are hidden, shown again and deleted.
func (c cluster) scribble(rng *rand.Rand, now int64) error {
	for range 1 + rng.IntN(8) {
		series := rng.IntN(int(1 + now/minute))
		t := now - chunktest.Pick(rng, 0, 0, rng.Int64N(minute), rng.Int64N(10*minute))
		c.loadFloats(labels.FromStrings("__name__", "x_total", "n", fmt.Sprint(series)), []int64{t}, []float64{rng.Float64()})
	}
	db := c.Shards[0].Samples
	if db.Expire(now-chunktest.Pick[int64](rng, 5, 5, 8, 11)*minute, now-12*minute); rng.IntN(40) > 0 {
		return nil
	}
	db.Cut(samples.Checkpoint{})
	return db.Flush()
}

func newestSteps(rng *rand.Rand, now int64) suite.Query {
	text := chunktest.Pick(rng, "x_total", "rate(x_total[3m])", "sum(increase(x_total[3m]))", "count_over_time(x_total[2m] offset 1m) * 2")
	end := now - now%minute
	return suite.Query{Text: text, Start: end - rng.Int64N(scan.MemoSteps)*minute, End: end, Step: minute}
}

func TestMemoFollowsEveryWrite(t *testing.T) {
	rng, c := rand.New(rand.NewPCG(1, 2)), newCluster(t, 1, 1)
	for now := int64(40 * minute); now < 80*minute; now += 2500 {
		require.NoError(t, c.scribble(rng, now))
		require.Zero(t, c.unfit(t, newestSteps(rng, now)))
	}
	require.Positive(t, c.Shards[0].Memo.SheetBytes())
}

// Series live for five minutes each. The caches outlast their hiding, their return and their deletion.
func TestCachesOutlastExpiry(t *testing.T) {
	rng, c := rand.New(rand.NewPCG(7, 8)), newCluster(t, 1, 1)
	db, epochs := c.Shards[0].Samples, map[uint64]bool{}
	for now := int64(0); now < 120*minute; now += minute {
		for n := now / minute; n < now/minute+5; n++ {
			c.loadFloats(labels.FromStrings("__name__", "x", "n", fmt.Sprint(n), "odd", fmt.Sprint(n%2)), []int64{now}, []float64{rng.Float64()})
		}
		db.Expire(now-rng.Int64N(60*minute), now-60*minute)
		db.Cut(samples.Checkpoint{})
		require.NoError(t, db.Flush())
		view := db.View()
		epochs[view.Generation().Epoch] = true
		view.Close()

		end := (now - rng.Int64N(70*minute)) / (20 * minute) * (20 * minute)
		for _, text := range []string{"x", "sum by (odd) (rate(x[9m]))", "max by (n) (x)", "timestamp(x)"} {
			f := c.fragmentOf(t, suite.Query{Text: text, Start: end - minute, End: end, Step: minute})
			got, err := scan.Run(t.Context(), f, c.Shards, nil)
			require.NoError(t, err)
			want, err := scan.Run(t.Context(), f, []scan.Shard{{Samples: db, Selections: scan.NewSelections(0)}}, nil)
			require.NoError(t, err)
			require.ElementsMatch(t, describePartial(t, f, want), describePartial(t, f, got), "%s at %d", text, now)
		}
	}
	require.Less(t, len(epochs), 10, "a series was forgotten in each of 60 minutes")
}

// After `fanout recover`, a running replica can be set back to a copy that lacks samples. Other
// series may then get the lost ones' ids, and be written up to the same times.
func TestCachesEndWithARestore(t *testing.T) {
	c, dir := newCluster(t, 1, 1), filepath.Join(t.TempDir(), "snapshot")
	db := c.Shards[0].Samples
	db.Cut(samples.Checkpoint{})
	require.NoError(t, db.Flush())
	_, err := db.Snapshot(dir)
	require.NoError(t, err)
	for i, history := range []string{"lost", "new"} {
		for n := range 100 {
			c.loadFloats(labels.FromStrings("__name__", "x", "of", history, "n", fmt.Sprint(n)), []int64{minute, 2 * minute}, []float64{0, float64(i + n)})
		}
		for _, text := range []string{"sum(rate(x[5m]))", `sum by (of) (x)`, `x{of="lost"}`} {
			f := c.fragmentOf(t, suite.Query{Text: text, Start: minute, End: 2 * minute, Step: minute})
			got, err := scan.Run(t.Context(), f, c.Shards, nil)
			require.NoError(t, err)
			want, err := scan.Run(t.Context(), f, []scan.Shard{{Samples: db, Selections: scan.NewSelections(0)}}, nil)
			require.NoError(t, err)
			require.ElementsMatch(t, describePartial(t, f, want), describePartial(t, f, got), "%s of the %s history", text, history)
		}
		if i == 0 {
			require.NoError(t, db.Restore(dir))
		}
	}
}

func (c cluster) fragmentOf(t *testing.T, q suite.Query) *plan.Fragment {
	_, err := c.Query(q)
	require.NoError(t, err)
	return plan.NewFragment(c.Sent[0].Program, steps.Range(q.Start, q.End, q.Step), nil)
}

// The same few fragments come again and again, as a dashboard's do while a sender is late.
func TestSettledSeriesFollowEveryWrite(t *testing.T) {
	const end = 30 * minute
	rng, c := rand.New(rand.NewPCG(5, 6)), newCluster(t, 1, 1)
	newest := map[int]int64{}
	for round := range 600 {
		n := rng.IntN(2 + round/20)
		newest[n] = max(newest[n], end-4*minute) + 1 + rng.Int64N(minute)
		at := newest[n] - chunktest.Pick(rng, 0, 0, 0, 0, 0, 1+rng.Int64N(3*minute))
		c.loadFloats(labels.FromStrings("__name__", "x", "n", fmt.Sprint(n), "odd", fmt.Sprint(n%2)), []int64{at}, []float64{rng.Float64()})
		if round%7 == 0 { // the build side changes, for a series that may be settled or may have had no match
			c.loadFloats(labels.FromStrings("__name__", "y", "n", fmt.Sprint(rng.IntN(8+round/20))), []int64{end - 2*minute + int64(round)}, []float64{rng.Float64()})
		}
		for _, text := range []string{"sum by (odd) (rate(x[3m]))", "avg(x offset 1m)", "max(x * on (n) group_left () count by (n) (x))",
			"sum by (odd) (x * on (n) group_left () y)", "sum(x * scalar(sum(y)))"} {
			require.Zero(t, c.unfit(t, suite.Query{Text: text, Start: end - minute, End: end, Step: minute}))
			require.Zero(t, c.unfit(t, suite.Query{Text: text, Start: end - 5*minute, End: end, Step: minute / 4}))
		}
	}
	require.Positive(t, c.Shards[0].Memo.SettledBytes())
}

// Scans that race with writes and cuts must leave nothing wrong behind.
func TestMemoUnderRaces(t *testing.T) {
	const now = 30 * minute
	race(t, now, suite.Query{Text: "count_over_time(x_total[9m])", Start: now - 3*minute, End: now, Step: minute})
	race(t, now, suite.Query{Text: "sum(count_over_time(x_total[2m]))", Start: now - 2*minute, End: now - minute, Step: minute})
}

func race(t *testing.T, now int64, q suite.Query) {
	rng, c := rand.New(rand.NewPCG(3, 4)), newCluster(t, 1, 1)
	f := c.fragmentOf(t, q)
	for range 200 {
		var readers sync.WaitGroup
		for range 3 {
			readers.Go(func() {
				for range 5 {
					if _, err := scan.Run(t.Context(), f, c.Shards, nil); err != nil {
						t.Error(err)
					}
				}
			})
		}
		require.NoError(t, c.scribble(rng, now))
		readers.Wait()
		require.Zero(t, c.unfit(t, q))
	}
}

func TestMemoKeepsNothingFromAnOldView(t *testing.T) {
	c := newCluster(t, 1, 1)
	series, db := labels.FromStrings("__name__", "x"), c.Shards[0].Samples
	c.loadFloats(series, []int64{1}, []float64{1})
	view := db.View()
	defer view.Close()
	remembers := c.Shards[0].Memo.Remembers(view, minute)
	require.True(t, remembers())
	db.Cut(samples.Checkpoint{})
	c.loadFloats(series, []int64{2}, []float64{2}) // into a head that the view lacks
	require.False(t, remembers())
}

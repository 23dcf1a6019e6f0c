package cache

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/steps"
)

// search looks up the world's series. Each has the samples of five minutes.
func (w *world) search(_ context.Context, mint, maxt int64) (Value, error) {
	var names []string
	for _, c := range w.changes {
		if mint <= c.MinT && c.MinT <= maxt {
			names = append(names, fmt.Sprint(c.MinT/300_000))
		}
	}
	slices.Sort(names)
	t := &steps.Table{Grid: steps.Range(maxt, maxt, 0)}
	for _, name := range slices.Compact(names) {
		t.Rows = append(t.Rows, steps.Row{Labels: labels.FromStrings("name", name), Floats: []float64{1}})
	}
	w.computed.Add(1)
	return Value{t, VersionOfRead(w.stamp, time.Now(), 0, 0)}, nil
}

// searches checks a look-up's answer, and returns how many reads it cost.
func (w *world) searches(t *testing.T, mint, maxt int64) int {
	want, _ := w.search(t.Context(), mint, maxt)
	w.computed.Store(0)
	got, err := w.LookUp(t.Context(), w.reader(), "names", mint, maxt, w.search)
	require.NoError(t, err)
	require.Equal(t, want.Rows, got.Rows, "[%d, %d]", mint, maxt)
	return int(w.computed.Load())
}

func TestSlidingLookUpsGiveTheTruth(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for seed := range uint64(50) {
			random, w := rand.New(rand.NewPCG(seed, 0)), newWorld()
			for now := int64(0); now < 1_200_000; now += 5000 * random.Int64N(3) {
				if random.IntN(20) == 0 {
					w.write(now+60_000-5000*random.Int64N(400), false)
				}
				w.searches(t, now-[]int64{0, 30_000, 90_000, 900_000}[random.IntN(4)], now)
			}
		}
	})
}

func TestOnlyALookUpThatComesOftenIsRounded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const hour = 3_600_000
		w := newWorld()
		w.write(hour/2, false)
		require.Equal(t, 1, w.searches(t, 1000, hour+1000))
		require.Equal(t, 0, w.searches(t, 1000, hour+1000), "the same window")
		time.Sleep(oftenWithin)
		require.Equal(t, 1, w.searches(t, 2000, hour+2000), "it has slid, after a while")
		require.Equal(t, 2, w.searches(t, 3000, hour+3000), "and again, at once")
		require.Equal(t, 0, w.searches(t, 4000, hour+4000))
		w.write(hour+30_000, false)
		require.Equal(t, 2, w.searches(t, 5000, hour+5000), "a new series lies between the rounded windows")
		require.Equal(t, 1, w.searches(t, -1<<61, 1<<61), "all of time")
		require.Equal(t, 0, w.searches(t, -1<<61, 1<<61))
	})
}

package scatter

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/version"
)

// costly works for some time, and takes a while longer to stop. It adds what it has spent to total.
func costly(length time.Duration, total *atomic.Int64, then Scanner) Scanner {
	return func(ctx context.Context, job Job, shards []Shard, a *budget.Account) (Scan, error) {
		began := time.Now()
		finished := sleep.For(ctx, length)
		time.Sleep(20 * time.Millisecond)
		scan, err := then(ctx, job, shards, a)
		scan.CPU, scan.Price.CPU = time.Since(began), 1
		if total.Add(int64(scan.CPU)); !finished {
			err = ctx.Err()
		}
		return scan, err
	}
}

func TestAJobIsChargedWhatTheStoresSpentHoweverItEnds(t *testing.T) {
	const triples = (directShards + 3) / 3
	for name, c := range map[string]struct {
		first, others Scanner
		timeout       time.Duration
	}{
		"answered":                     {working, working, time.Minute},
		"given up":                     {working, working, 40 * time.Millisecond},
		"given up after a first reply": {working, working, 150 * time.Millisecond},
		"failed":                       {failing(failure.Execution), working, time.Minute},
	} {
		for _, merged := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", merged: ", merged), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					var spent atomic.Int64
					cluster := start(t, 3*triples, func(store int) Scanner {
						if store < 3 {
							return costly(50*time.Millisecond, &spent, c.first)
						}
						return costly(200*time.Millisecond, &spent, c.others)
					})
					ctx, stop := context.WithTimeout(t.Context(), c.timeout)
					defer stop()
					result, err := cluster.run(ctx, merged)
					require.Equal(t, name == "answered", err == nil, err)
					charged := result.CPU + result.Unreported.CPU()
					time.Sleep(time.Second)
					require.Positive(t, charged)
					require.Equal(t, time.Duration(spent.Load()), charged)
				})
			})
		}
	}
}

func TestBeforeVersion4AJobIsChargedItsPrice(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startAt(t, version.V3, 6, func(int) Scanner { return costly(50*time.Millisecond, new(atomic.Int64), working) })
		require.Equal(t, 2*time.Second, requireEachShardOnce(t, c, false).CPU)

		ctx, stop := context.WithTimeout(t.Context(), 40*time.Millisecond)
		defer stop()
		result, _ := c.run(ctx, false)
		require.Empty(t, result.Unreported, "the stores may not know the call")
		time.Sleep(time.Second)
	})
}

package scatter

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
)

const narrowedStores = 48

// runOn runs a job on some triples, and returns how long that takes.
func (c cluster) runOn(t *testing.T, triples ...int) time.Duration {
	job, began := c.job(false), time.Now()
	job.Linger = 50 * time.Millisecond
	for _, triple := range triples {
		job.Only.Union(topology.SetOf(3*triple, 3*triple+1, 3*triple+2))
	}
	result, err := c.root.Run(t.Context(), job, c.view, nil)
	if assert.NoError(t, err) {
		assert.True(t, result.Shards().Equal(job.Only))
	}
	return time.Since(began)
}

func TestANarrowJobWaitsForNoBatchAndForNoStoreThatLags(t *testing.T) {
	for _, triples := range [][]int{{0}, {0, 5}, {0, 5, 9}} {
		bubble.Test(t, func(t *testing.T) {
			var lags atomic.Bool
			c := start(t, narrowedStores, func(store int) Scanner {
				return func(ctx context.Context, job Job, shards []Shard, a *budget.Account) (Scan, error) {
					if sleep.For(ctx, time.Millisecond); store == 0 && lags.Load() {
						sleep.For(ctx, time.Second)
					}
					return working(ctx, job, shards, a)
				}
			})
			for range 10 {
				require.Equal(t, time.Millisecond, c.runOn(t, triples...))
			}
			lags.Store(true)
			require.Less(t, c.runOn(t, triples...), 10*time.Millisecond)
		})
	}
}

// Each store runs one call at a time. The crowd asks half as much again as one replica can do.
func TestACrowdedWindowGetsTheCoresOfAllItsReplicas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, narrowedStores, func(int) Scanner {
			core := make(chan struct{}, 1)
			return func(ctx context.Context, job Job, shards []Shard, a *budget.Account) (Scan, error) {
				core <- struct{}{}
				sleep.For(ctx, 3*time.Millisecond)
				<-core
				return working(ctx, job, shards, a)
			}
		})
		var all sync.WaitGroup
		var late atomic.Int64
		const jobs = 5000
		for i := range jobs {
			all.Go(func() {
				if c.runOn(t, 0, 1) > 30*time.Millisecond {
					late.Add(1)
				}
			})
			if time.Sleep(2 * time.Millisecond); i%3 == 0 {
				all.Go(func() { c.runOn(t, 2+i%13, 15-i%7) })
			}
		}
		all.Wait()
		require.Less(t, late.Load(), int64(jobs/200))
	})
}

func TestStoresAreToldThatAJobIsNarrowFromVersion4On(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var narrow atomic.Bool
		c := start(t, narrowedStores, func(int) Scanner {
			return func(ctx context.Context, job Job, shards []Shard, a *budget.Account) (Scan, error) {
				narrow.Store(job.Ticket.Narrow)
				assert.False(t, job.Ticket.Cold)
				return working(ctx, job, shards, a)
			}
		})
		c.root.peers.Version().Resume(version.V3, nil)
		c.runOn(t, 0)
		require.False(t, narrow.Load(), "0.3.0 would take the flag for a cold cache")
		require.NoError(t, c.root.peers.Version().Raise(version.V4))
		c.runOn(t, 0)
		require.True(t, narrow.Load())
		c.runOn(t, 0, 1, 2, 3, 4, 5, 6, 7, 8)
		require.False(t, narrow.Load())
	})
}

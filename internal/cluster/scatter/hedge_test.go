package scatter

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/test/known"
)

// taking returns a store that answers pings, and works for so long. It counts its calls.
func taking(d time.Duration, calls *atomic.Int32) Scanner {
	return func(ctx context.Context, job Job, shards []Shard, a *budget.Account) (Scan, error) {
		calls.Add(1)
		select {
		case <-time.After(d):
			return working(ctx, job, shards, a)
		case <-ctx.Done():
			return Scan{}, ctx.Err()
		}
	}
}

func (c cluster) timeOf(t *testing.T, class Class) time.Duration {
	job, began := c.job(false), time.Now()
	job.Ticket.Class = class
	_, err := c.root.Run(t.Context(), job, c.view, nil)
	require.NoError(t, err)
	return time.Since(began)
}

func TestAZoneWhoseReadsHangIsHedgedInEveryClass(t *testing.T) {
	for _, stores := range []int{3, 30} {
		for class := range Classes {
			bubble.Test(t, func(t *testing.T) {
				c := start(t, stores, unless(taking(time.Minute, new(atomic.Int32)), func(store int) bool { return store%3 == 0 }))
				require.Less(t, c.timeOf(t, class), class.overdueAfter()+time.Second)
			})
		}
	}
}

func timeBesideAHungStore(t *testing.T, class Class) (took time.Duration) {
	bubble.Test(t, func(t *testing.T) {
		took = start(t, 3, unless(taking(time.Minute, new(atomic.Int32)), func(store int) bool { return store == 0 })).timeOf(t, class)
	})
	return took
}

// K61.
func TestAStoreWhoseReadsHangUnnoticedStallsNoShortQuery(t *testing.T) {
	for _, class := range []Class{Rule, LargeRule, Light, Heavy} {
		require.Less(t, timeBesideAHungStore(t, class), time.Second)
	}
}

func TestKnownAStoreWhoseReadsHangUnnoticedStallsNoLongQuery(t *testing.T) {
	took := timeBesideAHungStore(t, Heaviest)
	known.Bug(t, "K61", func(t known.T) { require.Less(t, took, time.Second) })
}

func TestStoresThatAreAllSlowAreSoonNotHedgedEarly(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var calls atomic.Int32
		c := start(t, 3, func(int) Scanner { return taking(time.Second, &calls) })
		for range 50 {
			c.timeOf(t, Light)
		}
		require.LessOrEqual(t, calls.Load(), int32(50+5))
	})
}

func TestStoresThatHaveRefusedAreAskedAgainBesideOneThatHangsUnnoticed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		c := start(t, 3, func(store int) Scanner {
			if store == 0 {
				return taking(time.Minute, new(atomic.Int32))
			}
			return func(ctx context.Context, job Job, shards []Shard, a *budget.Account) (Scan, error) {
				if time.Since(began) < 3*time.Second {
					return Scan{Problem: "behind"}, nil
				}
				return working(ctx, job, shards, a)
			}
		})
		require.Less(t, c.timeOf(t, Light), 7*time.Second)
	})
}

func TestAStoreThatSaysItIsStuckIsHedgedAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var calls atomic.Int32
		c := start(t, 3, unless(taking(time.Minute, &calls), func(store int) bool { return store == 0 }))
		c.root.credit.owed = 2 * hedgeBurst
		time.AfterFunc(time.Second, func() { c.root.peers.Get("store-0").SetStuck(true) })
		require.Less(t, c.timeOf(t, Heaviest), 1200*time.Millisecond)
		time.Sleep(time.Minute)
		c.timeOf(t, Heaviest)
		require.EqualValues(t, 1, calls.Load(), "it is asked last")
	})
}

func TestStoresThatAreAllStuckAreNotHedgedForThat(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var calls atomic.Int32
		c := start(t, 3, func(int) Scanner { return taking(10*time.Second, &calls) })
		for _, h := range c.view.Shards[0] {
			c.root.peers.Get(h.Store).SetStuck(true)
		}
		c.timeOf(t, Heaviest)
		require.EqualValues(t, 1, calls.Load())
	})
}

// Followers refuse a strong read for as long as they lack the leader's last entry.
func TestStoresThatHaveRefusedAreAskedAgainBesideOneThatIsStuck(t *testing.T) {
	for _, stuckAfter := range []time.Duration{0, time.Second} { // so that it is asked last, or first
		for _, behindFor := range []time.Duration{time.Millisecond, 1500 * time.Millisecond} {
			bubble.Test(t, func(t *testing.T) {
				var calls, refusals atomic.Int32
				began := time.Now()
				c := start(t, 3, func(store int) Scanner {
					if store == 0 {
						return taking(time.Minute, &calls)
					}
					return func(ctx context.Context, job Job, shards []Shard, a *budget.Account) (Scan, error) {
						if time.Since(began) < behindFor {
							refusals.Add(1)
							return Scan{Problem: "behind"}, nil
						}
						return working(ctx, job, shards, a)
					}
				})
				time.AfterFunc(stuckAfter, func() { c.root.peers.Get("store-0").SetStuck(true) })
				synctest.Wait()
				require.Less(t, c.timeOf(t, Light), 4*time.Second)
				require.LessOrEqual(t, refusals.Load(), int32(10))
			})
		}
	}
}

// A flickering connection lets a store answer only twice a second.
type flickering struct{ net.Conn }

func (f flickering) Read(b []byte) (int, error) {
	n, err := f.Conn.Read(b)
	time.Sleep(500 * time.Millisecond)
	return n, err
}

func TestAStoreThatFlickersCannotCancelEveryHedge(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) }) // for the last read
		var calls atomic.Int32
		c := start(t, 3, func(store int) Scanner {
			return taking([]time.Duration{time.Minute, 2 * time.Second, 2 * time.Second}[store], &calls)
		})
		dial := c.root.peers.Dial
		c.root.peers.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := dial(ctx, address)
			if address == "store-0" {
				conn = flickering{conn}
			}
			return conn, err
		}
		require.Less(t, c.timeOf(t, Heaviest), 6*time.Second)
	})
}

func TestJobsThatTimeOutUseUpTheHedgesOfTheirClass(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var calls atomic.Int32
		c := start(t, 3, func(int) Scanner { return taking(time.Hour, &calls) })
		job := c.job(false)
		job.Ticket.Class = Heaviest
		for range 5 {
			ctx, stop := context.WithTimeout(t.Context(), 30*time.Second)
			_, err := c.root.Run(ctx, job, c.view, nil)
			stop()
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		require.EqualValues(t, 5+1, calls.Load())
	})
}

func TestAStoreThatHangsDoesNotUseUpTheHedges(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, 3, func(store int) Scanner {
			return func(ctx context.Context, job Job, shards []Shard, a *budget.Account) (Scan, error) {
				scan, err := taking([]time.Duration{time.Minute, 3 * time.Second, 3 * time.Second}[store], new(atomic.Int32))(ctx, job, shards, a)
				scan.Price.CPU = 3
				return scan, err
			}
		})
		for range 3 {
			require.Less(t, c.timeOf(t, Heaviest), 25*time.Second)
			time.Sleep(10 * time.Second) // until it is no longer shunned
		}
	})
}

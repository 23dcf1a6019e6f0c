package query

import (
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store"
	"github.com/fanoutdb/fanout/internal/store/shard"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

func leaderOf(t *testing.T, c *storetest.Cluster, id int) (leader *shard.Replica) {
	require.Eventually(t, func() bool {
		for _, s := range c.Stores {
			if leader = s.Shard(id); leader.Status().Leader {
				return true
			}
		}
		return false
	}, time.Minute, 10*time.Millisecond)
	return leader
}

func numbered(n int) labels.Labels { return labels.FromStrings("__name__", "m", "n", fmt.Sprint(n)) }

func shardOf(c *storetest.Cluster, n int) int {
	return topology.ShardOf(numbered(n), len(c.Layout.Shards))
}

// writeOne gives the series m{n} the value 1 at a time.
func writeOne(t *testing.T, c *storetest.Cluster, n int, at time.Time, origin write.Origin) {
	origin.After = time.Now().UnixMilli()
	var batch write.RecordWriter
	batch.Write(&write.Record{Labels: samples.AppendKey(nil, numbered(n)), T: at.UnixMilli(), F: 1})
	receipt, err := leaderOf(t, c, shardOf(c, n)).Write(t.Context(), batch.B, origin)
	require.NoError(t, err)
	require.Empty(t, receipt.Refusals)
	require.False(t, receipt.Again)
}

// valueAt returns the one value of an instant query, or 0 if it has none.
func valueAt(t *testing.T, n *Node, text string, at time.Time, o Options) float64 {
	result, err := n.Query(t.Context(), Request{Text: text, Start: at.UnixMilli(), End: at.UnixMilli(), Options: o}, nil)
	require.NoError(t, err)
	for _, s := range result.Value.(promql.Vector) {
		return s.F
	}
	return 0
}

func TestAllShardsOfAnAnswerGoByOneBoundOfRetention(t *testing.T) {
	const series = 30
	retain := func(t *testing.T, c *storetest.Cluster, n *Node, d time.Duration) {
		s := n.Settings()
		s.Version, s.Retention = s.Version+1, d
		_, err := leaderOf(t, c, 0).ProposeSettings(t.Context(), s)
		require.NoError(t, err)
	}
	// counts returns the answers of the next seconds, each that differs from the one before.
	counts := func(t *testing.T, n *Node, at time.Time, o Options) (seen []float64) {
		for range 200 {
			if count := valueAt(t, n, "count(m)", at, o); len(seen) == 0 || count != seen[len(seen)-1] {
				seen = append(seen, count)
			}
			time.Sleep(25 * time.Millisecond)
		}
		return seen
	}
	for name, o := range map[string]Options{"cached": {}, "uncached": {NoStore: true}, "caught up": {}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				begin := startBusy
				if name == "caught up" {
					begin = start
				}
				c, n := begin(t)
				at := time.Now().Add(-10*time.Hour - time.Minute)
				for i := range series {
					writeOne(t, c, i, at, write.Origin{Backfill: true})
				}
				require.Equal(t, float64(series), last(counts(t, n, at, o)))

				retain(t, c, n, 5*time.Hour)
				lowered := counts(t, n, at, o)
				require.Subset(t, []float64{0, series}, lowered)
				require.Zero(t, last(lowered))

				retain(t, c, n, 20*time.Hour)
				require.Equal(t, []float64{0, series}, counts(t, n, at, o))

				// Each shard takes the hourly step of expiry with an entry of its own. This brings it on in 3 s.
				retain(t, c, n, time.Since(at.Truncate(time.Hour).Add(time.Hour)).Truncate(time.Second)+3*time.Second)
				require.Equal(t, []float64{series, 0}, counts(t, n, at, o))
			})
		})
	}
}

func last(values []float64) float64 { return values[len(values)-1] }

func TestThePartsOfAnAnswerAreOfOneAge(t *testing.T) {
	// The feed has yet to report the write; it has; the sender has gone quiet.
	for _, after := range []time.Duration{10 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second} {
		bubble.Test(t, func(t *testing.T) {
			c, n := startBusy(t)
			at := time.Now().Add(-10 * time.Minute)
			writeOne(t, c, 1, at, write.Origin{})
			time.Sleep(5 * time.Second)
			require.Equal(t, 1.0, valueAt(t, n, "count(m)", at, Options{}))
			writeOne(t, c, 2, at, write.Origin{})
			time.Sleep(after)
			require.Equal(t, 1.0, valueAt(t, n, "sum(m) / count(m)", at, Options{}), "after %s", after)
		})
	}
}

func TestSoAreThoseInAndBesideASubquery(t *testing.T) {
	for _, text := range []string{"last_over_time((sum(m) / count(m))[2m:1m])", "sum(m) / last_over_time(count(m)[2m:1m])"} {
		bubble.Test(t, func(t *testing.T) {
			c, n := startBusy(t)
			at := time.Now().Add(-10 * time.Minute).Truncate(time.Minute)
			writeOne(t, c, 1, at, write.Origin{})
			time.Sleep(5 * time.Second)
			require.Equal(t, 1.0, valueAt(t, n, "max_over_time(count(m)[2m:1m])", at, Options{}))
			writeOne(t, c, 2, at, write.Origin{})
			time.Sleep(10 * time.Millisecond)
			require.Equal(t, 1.0, valueAt(t, n, text, at, Options{}), text)
		})
	}
}

// The store that is left has missed the last 15 s, and so has an earlier seal than was reported.
func TestNoSealOfTheOldHistoryIsReportedOnceARecoveryHasReturned(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, n := start(t)
		at := time.Now().Add(-10 * time.Hour).UnixMilli()
		c.Stores[0].Deaf.Store(true)
		time.Sleep(15 * time.Second)
		c.Restart(t, 1, t.TempDir())
		c.Restart(t, 2, t.TempDir())
		c.Heal()
		time.Sleep(5 * time.Second)
		ask := func() (*Result, error) {
			return n.Query(t.Context(), Request{Text: "count(m)", Start: at, End: at}, nil)
		}
		before, err := ask()
		require.NoError(t, err)
		require.Greater(t, before.SealedThrough, c.Stores[0].Shard(0).Status().Seal)

		require.NoError(t, store.Recover(t.Context(), c.Stores[0].Folder, 0))
		for range 20 {
			if after, err := ask(); err == nil {
				require.LessOrEqual(t, after.SealedThrough, c.Stores[0].Shard(0).Status().Seal)
			}
			time.Sleep(100 * time.Millisecond)
		}
		_, err = ask()
		require.NoError(t, err)
	})
}

// The copies have all that the node has heard of, so only its read can tell that they lack a write.
func TestOldCopiesTakeAWriteThatWasReadOutOfTheCache(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, n := startBusy(t)
		at := time.Now().Add(-10 * time.Minute)
		writeOne(t, c, 1, at, write.Origin{})
		time.Sleep(time.Until(time.Now().Truncate(2 * time.Second).Add(6010 * time.Millisecond))) // just after a poll
		synctest.Wait()
		var copies []string
		for i, s := range c.Stores {
			copies = append(copies, t.TempDir())
			require.NoError(t, os.CopyFS(copies[i], os.DirFS(s.Folder)))
		}
		writeOne(t, c, 2, at, write.Origin{})
		time.Sleep(200 * time.Millisecond)
		require.Equal(t, 2.0, valueAt(t, n, "count(m)", at, Options{Strong: true}))
		valueAt(t, n, "count(m)", at, Options{})
		for _, s := range c.Stores {
			s.Stop()
		}
		for i, dir := range copies {
			c.Restart(t, i, dir)
		}
		time.Sleep(20 * time.Second)
		require.ErrorContains(t, n.Loss(), "has gone on without writes")
		for _, o := range []Options{{NoStore: true}, {}} {
			_, err := n.Query(t.Context(), Request{Text: "count(m)", Start: at.UnixMilli(), Options: o}, nil)
			require.Error(t, err)
		}
	})
}

func TestALateSampleShowsOnceItsSenderIsQuiet(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, n := startBusy(t)
		at := time.Now().Add(-10 * time.Minute)
		writeOne(t, c, 1, at, write.Origin{})
		time.Sleep(5 * time.Second)
		require.Equal(t, 1.0, valueAt(t, n, "count(m)", at, Options{}))
		writeOne(t, c, 2, at, write.Origin{})
		time.Sleep(2 * time.Second)
		require.Equal(t, 2.0, valueAt(t, n, "count(m)", at, Options{}))
	})
}

// A busy node cannot afford to catch up, so until then only a strong read is sure to have it.
func TestABusyNodeShowsALateSampleByTheTimeItIsDue(t *testing.T) {
	var uncached, cached float64
	bubble.Test(t, func(t *testing.T) {
		c, n := startBusy(t)
		at := time.Now().Add(-10 * time.Minute)
		writeOne(t, c, 1, at, write.Origin{})
		time.Sleep(5 * time.Second)
		valueAt(t, n, "count(m)", at, Options{})
		writeOne(t, c, 2, at, write.Origin{})
		uncached = valueAt(t, n, "count(m)", at, Options{Strong: true})
		time.Sleep(25 * time.Second)
		cached = valueAt(t, n, "count(m)", at, Options{})
	})
	require.Equal(t, 2.0, uncached)
	require.Equal(t, uncached, cached)
}

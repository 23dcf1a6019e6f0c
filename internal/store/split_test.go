package store_test

import (
	"math"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store"
	"github.com/fanoutdb/fanout/internal/store/shard"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

const scrapedSeries = 200

// A scraped cluster has had a sample of each series in each scrape, whichever shard then owned it.
type scraped struct {
	*loaded
	scrapes int
	longest time.Duration // that a scrape has waited
}

func startScraped(t *testing.T, stores int) *scraped {
	c := &scraped{loaded: &loaded{Cluster: storetest.StartStores(t, stores), t: t}}
	c.scrapeFor(time.Second)
	c.longest = 0
	return c
}

func hashOfSeries(i int) topology.Hash { return topology.HashName("i").With(strconv.Itoa(i)) }

func (c *scraped) scrape() {
	began, stored := time.Now(), map[int]bool{}
	for ; len(stored) < scrapedSeries; time.Sleep(10 * time.Millisecond) {
		require.Less(c.t, time.Since(began), time.Minute)
		for _, s := range c.Stores {
			for _, r := range s.Shards() {
				c.offer(r, began, stored)
			}
		}
	}
	c.scrapes, c.longest = c.scrapes+1, max(c.longest, time.Since(began))
}

// offer has a replica store its part of a scrape, if it leads.
func (c *scraped) offer(r *shard.Replica, at time.Time, stored map[int]bool) {
	status := r.Status()
	var batch write.RecordWriter
	var series []int
	for i := range scrapedSeries {
		if status.Leader && !stored[i] && status.Range.Has(hashOfSeries(i)) {
			batch.Write(&write.Record{Labels: samples.AppendLabel(nil, "i", strconv.Itoa(i)), T: at.UnixMilli(), F: float64(i)})
			series = append(series, i)
		}
	}
	if len(series) == 0 {
		return
	}
	receipt, err := r.Write(c.t.Context(), batch.B, write.Origin{After: status.SafeTime, Range: status.Range})
	require.Empty(c.t, receipt.Refusals)
	if err == nil && !receipt.Again && !receipt.Moved {
		for _, i := range series {
			stored[i] = true
		}
	}
}

func (c *scraped) scrapeFor(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(90 * time.Millisecond) {
		c.scrape()
	}
}

func (c *scraped) planSplits(shards int) {
	next, err := c.Layout.SplitTo(shards)
	require.NoError(c.t, err)
	c.SetTopology(c.t, next)
}

// requireEachSampleThrice waits for the splits. Each series must then be on three replicas, of the shard that owns it, with so many samples.
func (c *scraped) requireEachSampleThrice(scrapes int) {
	c.AwaitSplits(c.t)
	time.Sleep(time.Second)
	copies := make([]int, scrapedSeries)
	for _, s := range c.Stores {
		for _, r := range s.Shards() {
			querier, err := r.Samples().Querier(math.MinInt64, math.MaxInt64)
			require.NoError(c.t, err)
			for set := querier.Select(c.t.Context(), false, nil, labels.MustNewMatcher(labels.MatchNotEqual, "i", "")); set.Next(); {
				i, _ := strconv.Atoi(set.At().Labels().Get("i"))
				require.True(c.t, r.Status().Range.Has(hashOfSeries(i)))
				var values []float64
				for it := set.At().Iterator(nil); it.Next() != chunkenc.ValNone; {
					_, v := it.At()
					values = append(values, v)
				}
				require.Equal(c.t, slices.Repeat([]float64{float64(i)}, scrapes), values)
				copies[i]++
			}
			require.NoError(c.t, querier.Close())
		}
	}
	require.Equal(c.t, slices.Repeat([]int{topology.Replicas}, scrapedSeries), copies)
}

func TestWritesWaitForNoElectionWhileShardsSplit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startScraped(t, 3)
		c.planSplits(12)
		c.scrapeFor(3 * time.Second)
		c.requireEachSampleThrice(c.scrapes)
		t.Log("the longest wait:", c.longest)
		require.Less(t, c.longest, 150*time.Millisecond)
	})
}

func TestSplitsOutlastRestartsAndALostDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startScraped(t, 3)
		for i := range c.Stores {
			c.planSplits(5 + 2*i)
			time.Sleep(time.Duration(i) * 10 * time.Millisecond)
			dir := c.Stores[i].Folder
			if i == 2 {
				dir = t.TempDir()
			}
			c.Restart(t, i, dir)
			c.scrapeFor(time.Second)
			c.requireEachSampleThrice(c.scrapes)
		}
	})
}

func TestASplitTakesNoMemoryFromOtherShards(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := storetest.Start(t)
		parent := c.SplitTo(t, 4).Splits[0].Parent
		for id, share := range map[int]float64{parent: 1. / 6, 3: 1. / 6, (parent + 1) % 3: 1. / 3} {
			require.InDelta(t, share, c.Stores[0].RelativeWidth(id)/4, 1e-9)
		}
	})
}

func TestASplitCannotBeTakenBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := storetest.Start(t)
		whole := c.Layout
		changed := *c.SplitTo(t, 4)
		changed.Splits = []topology.Split{{Parent: changed.Splits[0].Parent, From: changed.Splits[0].From + 1}}
		for _, next := range []*topology.Topology{whole, &changed} {
			require.ErrorContains(t, c.Stores[0].SetTopology(next), "cannot be changed or taken back")
		}
	})
}

// replaceDisks stops some stores, and starts them on other folders.
func (c *scraped) replaceDisks(folder func(i int) string, stores ...int) {
	for _, i := range stores {
		c.Stores[i].Stop()
	}
	for _, i := range stores {
		c.Restart(c.t, i, folder(i))
	}
}

func TestABackupRestoresUnderLaterSplits(t *testing.T) {
	for name, shards := range map[string]int{"before": 3, "between": 5, "after": 8} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startScraped(t, 3)
				c.SplitTo(t, shards)
				c.scrapeFor(time.Second)
				c.requireEachSampleThrice(c.scrapes)
				saved := c.scrapes
				bases, fill := c.Stores[0].BackUp(t)
				c.SplitTo(t, 8)
				c.scrapeFor(time.Second)

				c.replaceDisks((&watched{loaded: c.loaded}).restorer(bases, fill), 0, 1, 2)
				c.scrape()
				c.requireEachSampleThrice(saved + 1)
			})
		})
	}
}

func TestBothHalvesAreRecoveredFromOneDisk(t *testing.T) {
	for name, fromBefore := range map[string]bool{"of after the split": false, "of before the split": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startScraped(t, 3)
				kept, saved, shards := (&watched{loaded: c.loaded}).copyOf(0), c.scrapes, 3
				c.SplitTo(t, 6)
				c.scrapeFor(time.Second)
				if !fromBefore {
					kept, saved, shards = c.Stores[0].Folder, c.scrapes, 6
				}
				c.replaceDisks(func(i int) string { return []string{kept, t.TempDir(), t.TempDir()}[i] }, 0, 1, 2)
				time.Sleep(2 * time.Second)
				for id := range shards {
					require.NoError(t, store.Recover(t.Context(), kept, id))
				}
				c.scrape()
				c.requireEachSampleThrice(saved + 1)
			})
		})
	}
}

// The shards split again at once, and their children are of new histories.
func TestAQueryNodeFollowsARestoreFromBeforeSplits(t *testing.T) {
	for name, stopped := range map[string]bool{"running": false, "stopped meanwhile": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startWatched(t)
				restored := c.restorer(c.Stores[0].BackUp(t))
				c.feed.SetTopology(c.SplitTo(t, 9))
				c.settle()
				abandoned := c.feed.View().Histories
				if stopped {
					c.feed.Close()
				}
				c.replaceAll(restored)
				c.AwaitSplits(t)
				if stopped {
					c.restartFeed()
				}
				c.settle()
				require.NoError(t, c.cover())
				require.Equal(t, 9, c.feed.Layout().Len())
				require.NotEqual(t, abandoned, c.feed.View().Histories)
			})
		})
	}
}

func TestAQueryNodeRefusesOldDisksFromBeforeSplits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startWatched(t)
		old := c.replaceAll(func(i int) string {
			dir := t.TempDir()
			require.NoError(t, os.CopyFS(dir, os.DirFS(c.Stores[i].Dir())))
			return dir
		})
		c.feed.SetTopology(c.SplitTo(t, 6))
		c.settle()
		c.replaceAll(func(i int) string { return old[i] })
		c.AwaitSplits(t)
		for range 2 {
			c.settle()
			require.ErrorContains(t, c.cover(), "has gone on without writes")
			c.restartFeed()
		}
	})
}

// An empty store opens a child only once it has learnt that the parent has split.
func TestAnEmptyStoreIsReadyOnlyWithTheShardsThatHaveSplitOff(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startScraped(t, 3)
		c.planSplits(12)
		c.AwaitSplits(t)
		for round := range 12 {
			i := round % len(c.Stores)
			c.Restart(t, i, t.TempDir())
			require.Eventually(t, func() bool { return c.Stores[i].Ready() == nil }, time.Minute, time.Millisecond)
			require.Equal(t, 12, len(c.Stores[i].Shards()))
		}
	})
}

func TestAStoreIsReadyWhileItsSplitsWait(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startScraped(t, 3)
		c.Stores[2].Stop()
		c.scrapeFor(5 * time.Second)
		next, err := c.Layout.SplitTo(12)
		require.NoError(t, err)
		require.NoError(t, c.Stores[0].SetTopology(next))
		c.scrapeFor(time.Second)
		require.Len(t, c.Stores[0].Shards(), 3)
		require.NoError(t, c.Stores[0].Ready())
	})
}

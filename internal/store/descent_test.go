package store_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/store"
)

func (c *loaded) backUpSixStores(meanwhile func()) (restore func(i int) string) {
	low, fillLow := c.Stores[0].BackUp(c.t)
	meanwhile()
	high, fillHigh := c.Stores[3].BackUp(c.t)
	fills := []func(int, string) error{fillLow, fillHigh}
	return (&watched{loaded: c}).restorer(append(low, high[3:]...), func(shard int, dir string) error { return fills[shard/3](shard, dir) })
}

// Each triple of stores ends up with parents whose children are on the other, and with children and grandchildren of the other's shards.
func TestThreeLostStoresAreRestoredAcrossSplits(t *testing.T) {
	for _, lost := range [][]int{{0, 1, 2}, {3, 4, 5}} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startScraped(t, 6)
				time.Sleep(time.Second)
				restore := c.backUpSixStores(func() {})
				split := c.SplitTo(t, 15)
				moved := split.WithNodes(split.Nodes)
				for child := 6; child < len(moved.Shards); child++ {
					moved.Shards[child] = slices.Clone(split.Shards[child%2*3])
				}
				moved.Record(split)
				c.SetTopology(t, moved)
				c.AwaitSplits(t)
				time.Sleep(30 * time.Second)
				history := c.Stores[3-lost[0]].Shard(3 - lost[0]).Status().History

				c.replaceDisks(restore, lost...)
				c.scrape()
				c.requireEachSampleThrice(c.scrapes)
				require.Equal(t, history, c.Stores[3-lost[0]].Shard(3-lost[0]).Status().History, "the healthy shards run on")
			})
		})
	}
}

// planChildElsewhere plans one split of a shard of the first three stores, whose child is to be on the other three. Only stores that start hear of it.
func (c *loaded) planChildElsewhere() {
	split, err := c.Layout.SplitTo(len(c.Layout.Shards) + 1)
	require.NoError(c.t, err)
	next, child := split.WithNodes(split.Nodes), len(split.Shards)-1
	require.ElementsMatch(c.t, split.Shards[0], split.Shards[child])
	next.Shards[child] = slices.Clone(split.Shards[3])
	next.Record(split)
	c.Layout = next
}

func TestARestoreBeginsNoChildWhoseParentHasYetToSplit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startScraped(t, 6)
		time.Sleep(time.Second)
		restore := c.backUpSixStores(func() { // so that the backup lacks a write of the parent, and none of the other lost shards
			c.scrape()
			time.Sleep(time.Second)
		})
		c.planChildElsewhere()
		c.replaceDisks(restore, 3, 4, 5)
		time.Sleep(10 * time.Second)
		require.Contains(t, c.Stores[3].Shard(6).Status().Problem, "has split off")

		c.SetTopology(t, c.Layout)
		time.Sleep(30 * time.Second)
		c.requireEachSampleThrice(c.scrapes)
	})
}

// So many stores go by a roll call, which links no two that share no shard.
func TestARestoredChildFindsItsParentAmongManyStores(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startScraped(t, 9)
		time.Sleep(time.Second)
		var bases [][]byte
		var fills []func(int, string) error
		for i := 0; i < len(c.Stores); i += 3 {
			held, fill := c.Stores[i].BackUp(t)
			bases, fills = append(bases, held[i:i+3]...), append(fills, fill)
		}
		restore := (&watched{loaded: c.loaded}).restorer(bases, func(shard int, dir string) error { return fills[shard/3](shard, dir) })
		c.planChildElsewhere()
		c.replaceDisks(restore, 0, 1, 2, 3, 4, 5, 6, 7, 8)
		time.Sleep(30 * time.Second)
		require.Empty(t, c.Stores[3].Shard(9).Status().Problem)
		c.scrape()
		c.requireEachSampleThrice(c.scrapes)
	})
}

func TestARestoreFromBeforeSplitsCanBeUndone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startWatched(t)
		restored := c.restorer(c.Stores[0].BackUp(t))
		c.feed.SetTopology(c.SplitTo(t, 9))
		c.settle()
		kept := c.replaceAll(restored)
		require.NoError(t, c.cover())
		c.replaceAll(func(i int) string { return kept[i] })
		require.NoError(t, c.cover())
	})
}

func TestTwoFoldersDoNotUndoTheRestoreOfAChild(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, restore := splitAfterABackup(t)
		kept := []string{c.Stores[3].Dir(), c.Stores[4].Dir(), c.Stores[5].Dir()}
		replace := func(folder func(int) string) {
			(&scraped{loaded: c.loaded}).replaceDisks(folder, 3, 4, 5)
			time.Sleep(15 * time.Second)
		}
		c.Stores[5].Stop() // so that the other two are the only voters, and wait for nobody
		time.Sleep(40 * time.Second)
		replace(restore)
		require.NoError(t, c.cover())
		restored := c.Stores[5].Shard(6).Status().History

		replace(func(i int) string { return []string{kept[0], kept[1], c.Stores[5].Dir()}[i-3] })
		require.Equal(t, restored, c.Stores[5].Shard(6).Status().History)
		require.NotContains(t, c.feed.Holders(6), "store-3")

		replace(func(i int) string { return kept[i-3] })
		require.NoError(t, c.cover())
	})
}

// splitAfterABackup returns a cluster whose shard 6 is on other stores than its parent.
func splitAfterABackup(t *testing.T) (_ *watched, restore func(i int) string) {
	s := startScraped(t, 6)
	c := &watched{loaded: s.loaded, memory: filepath.Join(t.TempDir(), feed.MemoryFile)}
	time.Sleep(time.Second)
	restore = c.backUpSixStores(func() {})
	for range 100 {
		s.scrape()
	}
	c.planChildElsewhere()
	c.SetTopology(t, c.Layout)
	c.AwaitSplits(t)
	time.Sleep(30 * time.Second)
	c.restartFeed()
	c.settle()
	return c, restore
}

func TestABackfillAwaitsNoIndexThatARestoredParentHasLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, restore := splitAfterABackup(t)
		(&scraped{loaded: c.loaded}).replaceDisks(restore, 0, 1, 2)
		c.settle()
		b, _ := c.feed.Layout().BirthOf(6)
		parent := c.Stores[0].Shard(b.Parent).Status()
		require.Greater(t, b.Index, parent.Applied)
		require.LessOrEqual(t, c.feed.SplitBy(b), parent.Applied)
		require.GreaterOrEqual(t, c.feed.SplitBy(b), parent.Births[0].Index)
	})
}

// Release 0.2.0 restores as this one does with the topology from before the splits.
func TestStoresAgreeThoughSomeWereRestoredWithoutTheSplits(t *testing.T) {
	for unsplit := 1; unsplit <= 2; unsplit++ {
		bubble.Test(t, func(t *testing.T) {
			c := startScraped(t, 3)
			time.Sleep(time.Second)
			bases, fill := c.Stores[0].BackUp(t)
			layouts := slices.Repeat([]*topology.Topology{c.Layout}, unsplit)
			c.SplitTo(t, 9)
			layouts = append(layouts, c.Layout, c.Layout)
			c.replaceDisks(func(i int) string {
				dir := t.TempDir()
				require.NoError(t, store.Restore(dir, layouts[i], c.Layout.Nodes[i].Name, bases, fill))
				return dir
			}, 0, 1, 2)
			c.scrape()
			c.requireEachSampleThrice(c.scrapes)
		})
	}
}

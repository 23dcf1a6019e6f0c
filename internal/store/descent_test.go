package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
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

package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/test/known"
)

// Each triple of stores ends up with parents whose children are on the other, and with children and grandchildren of the other's shards.
func TestThreeLostStoresAreRestoredAcrossSplits(t *testing.T) {
	for _, lost := range [][]int{{0, 1, 2}, {3, 4, 5}} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startScraped(t, 6)
				time.Sleep(time.Second)
				low, fillLow := c.Stores[0].BackUp(t)
				high, fillHigh := c.Stores[3].BackUp(t)
				fills := []func(int, string) error{fillLow, fillHigh}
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

				restore := (&watched{loaded: c.loaded}).restorer(append(low, high[3:]...), func(shard int, dir string) error { return fills[shard/3](shard, dir) })
				c.replaceDisks(restore, lost...)
				c.scrape()
				c.requireEachSampleThrice(c.scrapes)
				require.Equal(t, history, c.Stores[3-lost[0]].Shard(3-lost[0]).Status().History, "the healthy shards run on")
			})
		})
	}
}

func TestKnownARestoreFromBeforeSplitsCanBeUndone(t *testing.T) {
	var refusal error
	bubble.Test(t, func(t *testing.T) {
		c := startWatched(t)
		restored := c.restorer(c.Stores[0].BackUp(t))
		c.feed.SetTopology(c.SplitTo(t, 9))
		c.settle()
		kept := c.replaceAll(restored)
		require.NoError(t, c.cover())
		c.replaceAll(func(i int) string { return kept[i] })
		refusal = c.cover()
	})
	known.Bug(t, "OP11", func(t known.T) { require.NoError(t, refusal) })
}

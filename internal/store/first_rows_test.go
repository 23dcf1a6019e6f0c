package store_test

import (
	"context"
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

// A hashed cluster is a placed one that has yet to have windows, with a query node's feed.
type hashed struct {
	*placed
	node *watched
}

func startHashed(t *testing.T) *hashed {
	c := &hashed{placed: &placed{&loaded{Cluster: storetest.StartPlacing(t, 6, placement.Hash), t: t}}}
	c.node = &watched{loaded: c.loaded, memory: filepath.Join(t.TempDir(), feed.MemoryFile)}
	c.node.restartFeed()
	c.node.settle()
	return c
}

// loadOn gives a shard some series whose plain hash it has.
func (c *hashed) loadOn(shard int) (key []byte) {
	for i := 0; key == nil || !first(shard).Has(samples.PlacedOf(key).Hash); i++ {
		key = pod("a", i)
	}
	var batch write.RecordWriter
	batch.Write(&write.Record{Labels: key, T: longAgo + 2, F: 2})
	to := c.owner(first(shard).First)
	receipt, err := to.Write(c.t.Context(), batch.B, write.Origin{Backfill: true, After: to.Status().SafeTime, Range: to.Range()})
	require.NoError(c.t, err)
	require.Empty(c.t, receipt.Refusals)
	return key
}

func (c *hashed) beginWindows() {
	s := c.node.feed.Settings()
	s.Version, s.Placement = s.Version+1, placement.Windows
	require.True(c.t, c.node.propose(s).HasRows)
}

// seriesRead returns the most series that a read could get now, or 0 if it would be refused.
func (c *hashed) seriesRead() (total int) {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Millisecond)
	defer cancel()
	view, _, err := c.node.feed.Cover(ctx, math.MinInt64, longAgo+10, longAgo+10)
	if err != nil {
		return 0
	}
	for id, holders := range view.All() {
		most := -1
		for i, s := range c.Stores {
			mayAsk := slices.ContainsFunc(holders, func(h feed.Holder) bool { return h.Store == c.Layout.Nodes[i].Name && !h.Foreign })
			if r := s.Shard(id); mayAsk && r != nil && answers(r) && r.Status().History == view.History(id) {
				most = max(most, r.Samples().Stats().Series)
			}
		}
		if most < 0 {
			return 0
		}
		total += most
	}
	return total
}

func TestABackupFromBeforeWindowsShowsNoSeriesTwice(t *testing.T) {
	for name, test := range map[string]struct {
		from, to int
		restored []int
		newNode  bool
	}{
		"an ordinary shard":    {4, 1, highStores, false},
		"the deciding shard":   {0, 4, lowStores, false},
		"one on its stores":    {2, 4, lowStores, false},
		"and a new query node": {4, 1, highStores, true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startHashed(t)
				key := c.loadOn(test.from)
				restore := c.backUp(func() {})
				c.beginWindows()
				c.node.settle()
				c.delete("a")
				c.moveTo(test.from)
				c.moveTo(test.to)
				c.load(key, 4)

				if test.newNode {
					c.node.feed.Close()
				}
				(&scraped{loaded: c.loaded}).replaceDisks(restore, test.restored...)
				if test.newNode {
					time.Sleep(5 * time.Second)
					c.node.restartFeed()
				}
				for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
					require.LessOrEqual(t, c.seriesRead(), 1)
				}
				require.Equal(t, 1, c.seriesRead())
				require.Equal(t, map[string][]int64{string(key): {2, 4}}, c.stored())
			})
		})
	}
}

func TestAClusterThatGoesBackToBeforeWindowsIsRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startHashed(t)
		c.loadOn(4)
		restore := c.backUp(func() {})
		c.beginWindows()
		c.node.settle()
		c.node.replaceAll(restore)
		require.False(t, c.node.feed.Settings().HasRows)
		require.Equal(t, 1, c.seriesRead())
	})
}

func TestAShardNoticesThatAllItsDisksLackAnExpiry(t *testing.T) {
	for name, test := range map[string]struct {
		from, to int
		stores   []int
	}{"an ordinary one": {4, 1, highStores}, "the deciding one": {0, 4, lowStores}, "one on its stores": {2, 4, lowStores}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, key := startHashed(t), pod("a", 1)
				now := func() int64 { return (time.Now().UnixMilli() - longAgo) &^ 1 }
				c.beginWindows()
				c.node.settle()
				c.moveTo(test.from)
				c.load(key, 2)
				c.moveTo(test.to)
				c.node.shortenRetention()
				old := c.copyFolders(test.stores...)
				c.node.feed.Close()
				for range 2 { // A longer gap would expire nothing.
					c.node.replaceAll(func(i int) string {
						if i == 0 {
							time.Sleep(13 * time.Hour)
						}
						return c.Stores[i].Folder
					})
				}
				c.node.restartFeed()
				c.node.settle()
				require.Zero(t, c.owner(first(test.from).First).Samples().Stats().Series)
				begun := now()
				c.load(key, begun)

				c.node.feed.Close()
				(&scraped{loaded: c.loaded}).replaceDisks(old, test.stores...)
				c.awaitReads()
				later := now()
				c.load(key, later)
				require.Equal(t, map[string][]int64{string(key): {begun, later}}, c.stored())
			})
		})
	}
}

package store_test

import (
	"fmt"
	"math"
	"os"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/store"
)

// This is TestRoutersAndShardsKeepKinTogether with stores that go back in time, while the query nodes run on.
func TestKinAreTogetherAgainAfterStoresGoBack(t *testing.T) {
	for seed := *windowFirstSeed; seed < *windowFirstSeed+(*windowSeeds+1)/2; seed++ {
		t.Run(fmt.Sprint("first-seed=", seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startRouted(t, seed, 3, []placement.Mode{placement.Windows, placement.Hash}[seed/2%2])
				during := []func(){c.addWindows, c.addWindows, c.split, c.changeMode}
				for round := range uint64(2) {
					c.race(during[c.IntN(len(during))])
					[]func(){c.restore, c.recoverOld}[(seed+round)%2]()
					c.check()
					c.race(c.addWindows)
					c.resumeNodes()
					c.check()
				}
			})
		})
	}
}

// contentsByShard returns what the shards have once all writes have ended.
func (c *routed) contentsByShard() map[int][]routedSample {
	c.resumeNodes()
	time.Sleep(2 * time.Second)
	all := map[int][]routedSample{}
	for _, r := range c.Stores[0].Shards() {
		querier, err := r.Samples().Querier(math.MinInt64, math.MaxInt64)
		require.NoError(c.t, err)
		for _, m := range []*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, "job", "pair"), labels.MustNewMatcher(labels.MatchRegexp, "__replica__", "a|b")} {
			for set := querier.Select(c.t.Context(), false, nil, m, labels.MustNewMatcher(labels.MatchNotEqual, "id", "")); set.Next(); {
				for it := set.At().Iterator(nil); it.Next() != chunkenc.ValNone; {
					all[r.ID] = append(all[r.ID], routedSample{set.At().Labels(), it.AtT()})
				}
			}
		}
		require.NoError(c.t, querier.Close())
	}
	return all
}

// rebirth has history deleted, which leaves no graves, and written again in other windows.
func (c *routed) rebirth() {
	c.deleteSome()
	c.pods -= 2
	c.importHistory()
}

// goBack starts the stores on other folders, in which the shards have some samples.
func (c *routed) goBack(folder func(i int) string, has map[int][]routedSample) {
	for _, s := range c.Stores {
		s.Stop()
	}
	for i := range c.Stores {
		c.Restart(c.t, i, folder(i))
	}
	clear(c.written)
	for _, some := range has {
		c.acknowledge(some, true)
	}
	c.sent, c.wentBackAt = nil, time.Now().UnixMilli()
}

// restore goes back to a backup whose shards are of two moments.
func (c *routed) restore() {
	c.t.Log("restore")
	c.importHistory()
	has := c.contentsByShard()
	bases, fillEarlier := c.Stores[0].BackUp(c.t)
	c.rebirth()
	hasLater, isLater := c.contentsByShard(), map[int]bool{}
	laterBases, fillLater := c.Stores[0].BackUp(c.t)
	for id := range bases {
		if isLater[id] = c.IntN(2) == 0; isLater[id] {
			has[id], bases[id] = hasLater[id], laterBases[id]
		}
	}
	c.goBack((&watched{loaded: &loaded{Cluster: c.Cluster, t: c.t}}).restorer(bases, func(id int, dir string) error {
		if isLater[id] {
			return fillLater(id, dir)
		}
		return fillEarlier(id, dir)
	}), has)
	c.awaitStores()
	time.Sleep(4 * time.Second)
}

// recoverOld has every shard go on from one old disk.
func (c *routed) recoverOld() {
	c.t.Log("recover")
	has, old := c.contentsByShard(), c.t.TempDir()
	c.Stores[0].Stop()
	require.NoError(c.t, os.CopyFS(old, os.DirFS(c.Stores[0].Folder)))
	c.Restart(c.t, 0, c.Stores[0].Folder)
	c.awaitStores()
	c.importHistory()
	c.rebirth()
	c.goBack(func(i int) string { return []string{old, c.t.TempDir(), c.t.TempDir()}[i] }, has)
	time.Sleep(2 * time.Second)
	for _, id := range c.Perm(len(c.Layout.Shards)) {
		require.NoError(c.t, store.Recover(c.t.Context(), old, id))
	}
	c.awaitStores()
	time.Sleep(4 * time.Second)
}

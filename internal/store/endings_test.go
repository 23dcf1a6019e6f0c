package store_test

import (
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

func (c *placed) stopStores(stores ...int) {
	for _, i := range stores {
		c.Stores[i].Stop()
	}
}

// startOn does not wait for the stores to answer reads. If folder is nil, they keep their own.
func (c *placed) startOn(folder func(int) string, stores ...int) {
	if folder == nil {
		folder = func(i int) string { return c.Stores[i].Folder }
	}
	(&scraped{loaded: c.loaded}).replaceDisks(folder, stores...)
}

func (c *placed) deleteOn(id int, name string) {
	d := shard.Deletion{Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", name)}}, MinT: math.MinInt64, MaxT: math.MaxInt64}
	owner := c.owner(first(id).First)
	reply, err := owner.Delete(c.t.Context(), owner.Range(), d, math.MaxUint32, nil)
	require.NoError(c.t, err)
	require.Positive(c.t, reply.Series)
}

func TestAShardPromisesToLackADeletedSeriesOnlyOnceOtherStoresHaveHeard(t *testing.T) {
	for name, test := range map[string]struct {
		from, to    int
		own, others []int
	}{"an ordinary one": {4, 1, highStores, lowStores}, "the deciding one": {0, 4, lowStores, highStores}, "one on its stores": {2, 4, lowStores, highStores}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, key := startPlaced(t), pod("a", 1)
				c.moveTo(test.from)
				c.load(key, 2)
				c.moveTo(test.to)
				old, table := c.copyFolders(test.own...), c.owner(0).Table()
				c.stopStores(test.others...)
				c.deleteOn(test.from, "a")
				time.Sleep(5 * time.Second)
				require.True(t, c.ask(first(test.from).First, table, samples.PlacedOf(key).Hash).Provisional)

				c.startOn(nil, test.others...)
				c.until("it promises", func() bool { return !c.ask(first(test.from).First, table, samples.PlacedOf(key).Hash).Provisional })
				c.stopStores(test.others...) // so that nothing more is told
				c.stopStores(test.own...)
				c.startOn(old, test.own...)
				c.startOn(nil, test.others...)
				c.awaitReads()
				require.NotZero(t, c.owner(0).Table().Epoch, "the shard has caught up")
			})
		})
	}
}

func TestADeletedSeriesBeginsElsewhereOnlyOnceShardZeroHasHeard(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startRouted(t, 1, 6, placement.Windows)
		rows, at := &placed{&loaded{Cluster: c.Cluster, t: t}}, time.Now().Add(-24*time.Hour).UnixMilli()
		series := labels.FromStrings("__name__", "a", "job", "api")
		rows.moveTo(4)
		require.Equal(t, http.StatusNoContent, c.node(0).post(t.Context(), bodyOf([]routedSample{{series, at}}), true).Code)
		rows.moveTo(5)
		time.Sleep(10 * time.Second)
		rows.stopStores(lowStores[1:]...)
		rows.deleteOn(4, "a")
		time.Sleep(5 * time.Second)

		body := bodyOf([]routedSample{{series, time.Now().UnixMilli()}})
		reply := c.node(0).post(t.Context(), body, false)
		require.Equal(t, http.StatusServiceUnavailable, reply.Code)
		require.Contains(t, reply.Body.String(), "series have been deleted or have expired")
		require.Zero(t, rows.owner(first(5).First).Samples().Stats().Series)
		rows.startOn(nil, lowStores[1:]...)
		require.Equal(t, http.StatusNoContent, c.node(0).post(t.Context(), body, false).Code)
	})
}

// beginAgain deletes a series, and writes it to shard 1.
func (c *placed) beginAgain(key []byte) {
	c.delete("a")
	c.moveTo(1)
	c.load(key, 4)
}

func TestAShardThatHasGoneBackCannotHideThatByAnotherDeletion(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startPlaced(t)
		c.moveTo(4)
		c.load(pod("a", 1), 2)
		c.load(pod("b", 2), 2)
		old := c.copyFolders(highStores...)
		c.beginAgain(pod("a", 1))

		c.stopStores(lowStores...)
		c.startOn(old, highStores...)
		time.Sleep(10 * time.Second)
		c.deleteOn(4, "b")
		c.startOn(nil, lowStores...)
		require.Equal(t, map[string][]int64{string(pod("a", 1)): {2, 4}}, c.stored())
	})
}

// The restore takes away shard 0's note of the deletion.
func TestAShardNoticesThatItHasGoneBackThoughShardZeroWasRestored(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startPlaced(t)
		c.moveTo(4)
		c.load(pod("a", 1), 2)
		restore, old := c.backUp(func() {}), c.copyFolders(highStores...)
		c.delete("a")
		c.replace(restore, lowStores...)
		c.moveTo(1)
		c.load(pod("a", 1), 4)

		c.replace(old, highStores...)
		require.Equal(t, map[string][]int64{string(pod("a", 1)): {2, 4}}, c.stored())
	})
}

func TestAShardNoticesThatItsDisksAreFromBeforeASplitAndItsChildsDeletion(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, want := startPlaced(t), map[string][]int64{}
		c.moveTo(3, 4, 5)
		var upper []byte
		for i := 0; upper == nil || first(4).Last-c.placeOf(upper) > 1<<58; i++ {
			upper = pod("a", i)
		}
		c.load(upper, 2)
		old := c.copyFolders(highStores...)
		c.SplitTo(t, 12)
		c.awaitReads()
		c.beginAgain(upper)
		want[string(upper)] = []int64{2, 4}

		c.startOn(old, highStores...)
		require.Equal(t, want, c.stored())
	})
}

func (c *placed) placeOf(key []byte) topology.Hash {
	row, _ := c.owner(0).Table().Row(apiKey)
	return row.Newest().Place(samples.PlacedOf(key).Hash)
}

func TestReadsWaitWhileReadyStoresAskWhetherTheyHaveGoneBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startHashed(t)
		c.beginWindows()
		c.node.settle()
		for _, stores := range [][]int{lowStores, highStores, {0, 1, 2, 3, 4, 5}} {
			c.stopStores(stores...)
			time.Sleep(3 * time.Second)
			c.startOn(nil, stores...)
			for slices.ContainsFunc(c.Stores, func(s *storetest.Store) bool { return s.Ready() != nil }) {
				time.Sleep(time.Millisecond)
			}
			_, _, err := c.node.feed.Cover(t.Context(), math.MinInt64, longAgo, longAgo)
			require.NoError(t, err)
		}
	})
}

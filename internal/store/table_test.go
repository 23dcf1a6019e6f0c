package store_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/table"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

func (c *watched) setPlacement(mode placement.Mode) {
	s := c.feed.Settings()
	s.Version, s.Placement = s.Version+1, mode
	require.Equal(c.t, mode, c.propose(s).Placement)
	c.settle()
}

func (c *watched) tableClient() *table.Client {
	leaders := leader.New(c.t.Context(), leader.Config{Peers: c.peers, Holders: c.feed.Holders, Splits: c.feed, Histories: c.feed})
	return table.NewClient(c.t.Context(), leaders, nil, c.feed.Settings)
}

func startPlacing(t *testing.T, mode placement.Mode) *watched {
	c := &watched{loaded: &loaded{Cluster: storetest.StartPlacing(t, 3, mode), t: t}, memory: filepath.Join(t.TempDir(), feed.MemoryFile)}
	c.restartFeed()
	c.settle()
	return c
}

func startWithWindows(t *testing.T) (*watched, *table.Client) {
	c := startPlacing(t, placement.Windows)
	return c, c.tableClient()
}

func newKeys(prefix string, n int) (needs []placement.Need) {
	for i := range n {
		needs = append(needs, placement.Need{ID: placement.Key{Job: fmt.Sprint(prefix, i)}.ID(), Waiting: 10})
	}
	return needs
}

func rowOf(t *testing.T, client *table.Client, need placement.Need) *placement.Row {
	row, _ := client.Table().Row(need.ID)
	require.NotNil(t, row)
	return row
}

func TestQueryNodesThatOpenTheSameKeysAtOnceGetTheSameRows(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, first := startWithWindows(t)
		clients, needs := []*table.Client{first, c.tableClient(), c.tableClient()}, newKeys("job", table.MostNeeds+500)
		began := time.Now()
		var all sync.WaitGroup
		for _, client := range clients {
			for some := range slices.Chunk(needs, 100) {
				all.Go(func() { assert.NoError(t, client.Ask(t.Context(), some)) })
			}
		}
		all.Wait()
		require.Less(t, time.Since(began), time.Second)
		for _, client := range clients {
			require.NoError(t, client.Ask(t.Context(), nil))
			require.Equal(t, len(needs), client.Table().Len())
			require.Equal(t, first.Table().Sum(), client.Table().Sum())
		}
		require.True(t, rowOf(t, first, needs[0]).Narrow())
	})
}

func TestARowBeginsWithTheWholeRingAfterPlainWritesAndEndsWithItUnderHash(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startPlacing(t, placement.Hash)
		client, needs := c.tableClient(), newKeys("job", 2)
		require.NoError(t, client.Ask(t.Context(), needs))
		require.Same(t, placement.Plain, client.Table())

		c.setPlacement(placement.Windows)
		require.NoError(t, client.Ask(t.Context(), needs[:1]))
		row := rowOf(t, client, needs[0])
		require.Equal(t, []placement.Window{nil, row.Newest()}, row.Windows)
		require.True(t, row.Narrow())

		c.setPlacement(placement.Hash)
		_, known := client.Table().Row(needs[1].ID)
		require.False(t, known, "another node may have given it a row")
		require.NoError(t, client.Ask(t.Context(), needs))
		require.Equal(t, []placement.Window{nil, row.Newest(), nil}, rowOf(t, client, needs[0]).Windows)
		require.Equal(t, []placement.Window{nil}, rowOf(t, client, needs[1]).Windows)
	})
}

func TestARowOfAClusterThatWasBornWithWindowsHasOnlyItsWindow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startPlacing(t, placement.Windows)
		client, needs := c.tableClient(), newKeys("job", 1)
		require.NoError(t, client.Ask(t.Context(), needs))
		row := rowOf(t, client, needs[0])
		require.True(t, row.Generations() == 1 && row.Narrow())

		crowded := placement.Need{ID: row.ID, Waiting: 5000, Row: row, Owned: row.Newest()[0], Active: row.Quota}
		require.NoError(t, client.Ask(t.Context(), []placement.Need{crowded}))
		wider := rowOf(t, client, crowded)
		require.True(t, wider.Extends(row))
		require.False(t, wider.Narrow())
	})
}

func TestTheTableOutlastsASplitAMoveAndARestartOfAllStores(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, client := startWithWindows(t)
		require.NoError(t, client.Ask(t.Context(), newKeys("before", 50)))
		c.feed.SetTopology(c.SplitTo(t, 6))
		require.NoError(t, client.Ask(t.Context(), newKeys("after", 50)))
		require.Zero(t, c.Stores[0].Shard(3).Table().Len(), "the child of shard 0")
		want := client.Table()
		require.Equal(t, 100, want.Len())

		c.Restart(t, 0, t.TempDir()) // It is sent a checkpoint, as in a move.
		c.settle()
		for i, s := range c.Stores {
			c.Restart(t, i, s.Folder)
		}
		c.settle()
		for _, s := range c.Stores {
			require.Equal(t, want.Sum(), s.Shard(0).Table().Sum())
		}
	})
}

func TestANodeThatStartsWhileShardZeroHasNoLeaderFindsTheOldKeys(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, client := startWithWindows(t)
		old := newKeys("old", 5)
		require.NoError(t, client.Ask(t.Context(), old))
		c.settle()
		c.Stores[0].Stop()
		c.Stores[1].Stop()
		c.until("the last replica does not lead", func() bool { return !c.Stores[2].Shard(0).Status().Leader })
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		client = c.tableClient()
		require.NoError(t, client.Ask(ctx, old))
		require.ErrorContains(t, client.Ask(ctx, newKeys("new", 1)), "shard 0 has not said where new series go")
	})
}

func TestARunningNodeFindsTheLatestKeysWhileShardZeroHasNoLeader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, client := startWithWindows(t)
		require.NoError(t, client.Ask(t.Context(), newKeys("old", 1)))
		latest := newKeys("latest", 5)
		require.NoError(t, c.tableClient().Ask(t.Context(), latest))
		time.Sleep(time.Second)
		c.Stores[0].Stop()
		c.Stores[1].Stop()
		_, known := client.Table().Row(latest[0].ID)
		require.False(t, known)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		require.NoError(t, client.Ask(ctx, latest))
	})
}

func TestAClientShowsWhatShardsKnowUntilAnotherEpoch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, client := startWithWindows(t)
		needs := newKeys("job", 2)
		require.NoError(t, client.Ask(t.Context(), needs))
		var longer []*placement.Row
		for _, need := range needs {
			row := &placement.Row{ID: need.ID, Windows: append(slices.Clip(rowOf(t, client, need).Windows), placement.Window{{First: 5, Last: 9}})}
			client.Learn(row)
			longer = append(longer, row)
		}
		require.NoError(t, client.Ask(t.Context(), nil))
		require.Equal(t, longer[1], rowOf(t, client, needs[1]))

		leading := slices.IndexFunc(c.Stores, func(s *storetest.Store) bool { return s.Shard(0).Status().Leader })
		deciding := c.Stores[leading].Shard(0)
		require.NoError(t, deciding.ChangeTable(t.Context(), deciding.Table(), deciding.Table().With(longer[:1], placement.Terms{Epoch: 7})))
		require.NoError(t, client.Ask(t.Context(), nil))
		require.EqualValues(t, 7, client.Table().Epoch)
		require.Equal(t, longer[0].Windows, rowOf(t, client, needs[0]).Windows)
		require.Equal(t, longer[1].Generations()-1, rowOf(t, client, needs[1]).Generations())
	})
}

func TestAReviewHearsOfEachJobsSamplesAndGivesItAWindow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startRouted(t, 1, 3, placement.Windows)
		c.setMode(placement.Hash)
		const series, fast, slow = 30, 5 * time.Second, 30 * time.Second
		for passed := time.Duration(0); passed < 6*time.Minute; passed += fast {
			var scrape []routedSample
			for i := range series {
				scrape = append(scrape, routedSample{labels.FromStrings("__name__", "m", "job", "fast", "i", fmt.Sprint(i)), time.Now().UnixMilli()})
				if passed%slow == 0 {
					scrape = append(scrape, routedSample{labels.FromStrings("__name__", "m", "job", "slow", "i", fmt.Sprint(i)), time.Now().UnixMilli()})
				}
			}
			c.send(scrape, 0, false)
			time.Sleep(fast)
		}
		peers := c.Peers("query-0")
		defer peers.Close()
		c.Stores[0].Stop() // which would be asked first
		gotSeries, gotSamples := map[placement.ID]int64{}, map[placement.ID]int64{}
		_, err := table.Survey(t.Context(), peers, c.Layout, time.Second, &table.LoadQuestion{AllKeys: true}, func(key *table.KeyLoad) {
			gotSeries[placement.IDOf(key.Id)] += key.Series
			gotSamples[placement.IDOf(key.Id)] += key.Samples
		})
		require.NoError(t, err)
		fastID, slowID := placement.Key{Job: "fast"}.ID(), placement.Key{Job: "slow"}.ID()
		require.Equal(t, map[placement.ID]int64{fastID: series, slowID: series}, gotSeries)
		require.InEpsilon(t, float64(slow/fast), float64(gotSamples[fastID])/float64(gotSamples[slowID]), 0.25)

		isNarrow := func() bool {
			row, _ := c.Stores[1].Shard(0).Table().Row(slowID)
			return row.Narrow()
		}
		require.False(t, isNarrow())
		c.setMode(placement.Windows)
		require.Eventually(t, isNarrow, time.Minute, time.Second)
	})
}

package store_test

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/store"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

// A watched cluster has a query node's feed.
type watched struct {
	*loaded
	feed   *feed.Watcher
	peers  *transport.Peers
	memory string // the feed's file
}

func startEmptyWatched(t *testing.T) *watched {
	c := &watched{loaded: &loaded{Cluster: storetest.Start(t), t: t}, memory: filepath.Join(t.TempDir(), feed.MemoryFile)}
	c.restartFeed()
	return c
}

func startWatched(t *testing.T) *watched {
	c := startEmptyWatched(t)
	c.write(0, 10)
	c.settle()
	return c
}

func (c *watched) restartFeed() {
	if c.feed != nil {
		c.feed.Close()
	}
	peers := c.Peers("query-0")
	w := feed.Watch("query-0", c.memory, c.Layout, peers, time.Now)
	c.t.Cleanup(func() { w.Close(); peers.Close() })
	c.feed, c.peers = w, peers
}

// acceptTheLoss does to the query node what its refusal says.
func (c *watched) acceptTheLoss() {
	c.feed.Close()
	require.NoError(c.t, os.Remove(c.memory))
	c.restartFeed()
}

// settle waits until all stores are ready, and for a few polls.
func (c *watched) settle() {
	c.t.Helper()
	c.until("the stores are ready", func() bool {
		return !slices.ContainsFunc(c.Stores, func(s *storetest.Store) bool { return s.Ready() != nil })
	})
	time.Sleep(4 * time.Second)
}

// propose offers settings as a query node does, and returns those in force.
func (c *watched) propose(s settings.Settings) (decided settings.Settings) {
	peers := c.Peers("query-0")
	defer peers.Close()
	c.until("shard 0 decides", func() bool {
		return slices.ContainsFunc(c.Layout.Shards[0], func(name string) bool {
			var err error
			decided, err = write.ProposeSettings(c.t.Context(), peers.Get(name), s)
			return err == nil
		})
	})
	return decided
}

func (c *watched) shortenRetention() {
	s := c.feed.Settings()
	s.Version, s.Retention = s.Version+1, 3*time.Hour
	require.Equal(c.t, s, c.propose(s))
	c.settle()
	c.requireRetention(3 * time.Hour)
}

func (c *watched) requireRetention(want time.Duration) {
	c.t.Helper()
	require.Equal(c.t, want, c.feed.Settings().Retention)
	for _, s := range c.Stores {
		for _, r := range s.Shards() {
			require.Equal(c.t, c.feed.Settings(), r.Settings(), "shard %d", r.ID)
		}
	}
}

// replaceAll stops all stores, starts them on other folders, and returns those that they had.
func (c *watched) replaceAll(next func(i int) string) (dirs []string) {
	for _, s := range c.Stores {
		s.Stop()
		dirs = append(dirs, s.Dir())
	}
	for i := range c.Stores {
		c.Restart(c.t, i, next(i))
	}
	c.settle()
	return dirs
}

// restorer returns a maker of folders as `fanout restore` leaves them.
func (c *watched) restorer(bases [][]byte, fill func(int, string) error) func(i int) string {
	return func(i int) string {
		dir := c.t.TempDir()
		require.NoError(c.t, store.Restore(dir, c.Layout, c.Layout.Nodes[i].Name, bases, fill))
		return dir
	}
}

func (c *watched) cover() error {
	_, _, err := c.feed.Cover(c.t.Context(), 0, 0, 0)
	return err
}

func TestSettingsOfAnAbandonedHistoryNeverReturn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, usual := startWatched(t), settings.Defaults().Retention
		good := c.restorer(c.Stores[0].BackUp(t))
		c.shortenRetention()
		nightly := c.restorer(c.Stores[0].BackUp(t))

		abandoned := c.replaceAll(good) // and the query node keeps running
		c.requireRetention(usual)
		for _, dir := range []string{abandoned[2], nightly(2)} {
			c.Restart(t, 2, dir)
			c.settle()
			c.requireRetention(usual)
		}
	})
}

// Shard 0 is restored from an earlier backup than the others.
func TestEveryShardFollowsTheDecidingOneBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startWatched(t)
		early, fillEarly := c.Stores[0].BackUp(t)
		c.shortenRetention()
		late, fillLate := c.Stores[0].BackUp(t)
		c.replaceAll(c.restorer(append(early[:1], late[1:]...), func(shard int, dir string) error {
			if shard == settings.DecidingShard {
				return fillEarly(shard, dir)
			}
			return fillLate(shard, dir)
		}))
		c.requireRetention(settings.Defaults().Retention)
		c.shortenRetention()
	})
}

func TestAQueryNodeCanOnlyProposeTheNextSettings(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startWatched(t)
		current := c.feed.Settings()
		for _, version := range []uint64{current.Version + 1, current.Version + 2, math.MaxUint64} {
			forged := current
			forged.Version, forged.Retention = version, 3*time.Hour
			for _, s := range c.Stores {
				s.HearOfSettings(forged)
			}
			if version != current.Version+1 {
				require.Equal(t, current, c.propose(forged))
			}
			c.settle()
			c.requireRetention(current.Retention)
		}
		c.shortenRetention()
	})
}

// The steps are those of "Copies that were set aside" in the manual.
func TestTheManualsWayBackToACopy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startWatched(t)
		restore := c.restorer(c.Stores[0].BackUp(t))
		c.write(10, 20)
		c.Stores[2].BackUp(t) // so that the copy has samples both in its files and in its log
		c.write(20, 30)
		c.settle()
		dir := c.replaceAll(restore)[2]
		c.Restart(t, 2, dir)
		c.settle()
		copies := c.feed.Stores()[2].SetAside
		require.Len(t, copies, 3)
		i := slices.IndexFunc(copies, func(path string) bool { return filepath.Base(path)[len("20270101T000000Z"):] == "-shard-0" })
		require.NoError(t, os.RemoveAll(copies[(i+1)%3]))
		c.settle()
		require.Len(t, c.feed.Stores()[2].SetAside, 2)

		c.Stores[2].Stop()
		time.Sleep(time.Minute) // The steps are taken by hand, so it loses its vote.
		old := filepath.Join(t.TempDir(), "old")
		require.NoError(t, os.Rename(dir, old))
		require.NoError(t, os.Rename(filepath.Join(old, "set-aside", filepath.Base(copies[i])), dir))
		for i, s := range slices.Backward(c.Stores) {
			c.Restart(t, i, s.Dir())
			time.Sleep(10 * time.Second)
		}
		require.NoError(t, replica.Recover(t.Context(), store.RaftDir(dir), 0))
		c.restartFeed()
		c.settle()
		require.NoError(t, c.cover())
		for _, s := range c.Stores {
			require.NoError(t, c.read(s, true))
		}
		require.Len(t, c.feed.Stores()[0].SetAside, 1)
	})
}

func TestAQueryNodeRefusesAShardThatHasLostWrites(t *testing.T) {
	for problem, lose := range map[string]func(*watched){
		"a second `fanout init`": func(c *watched) { c.replaceAll(func(i int) string { return c.Found(c.t, i) }) },
		"old copies of two disks": func(c *watched) {
			var copies []string
			c.replaceAll(func(i int) string {
				copies = append(copies, c.t.TempDir())
				require.NoError(c.t, os.CopyFS(copies[i], os.DirFS(c.Stores[i].Dir())))
				return c.Stores[i].Dir()
			})
			c.replaceAll(func(i int) string { return copies[i] })
		},
	} {
		t.Run(problem, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startWatched(t)
				lose(c)
				require.ErrorContains(t, c.cover(), problem)
				require.Empty(t, c.feed.Holders(0), "nor does it write")
				for range 2 {
					c.restartFeed()
					c.settle()
					require.ErrorContains(t, c.cover(), problem, "a restart forgets nothing")
					require.ErrorContains(t, c.feed.Loss(), "delete `histories`")
					require.Empty(t, c.feed.Holders(0))
				}
				c.acceptTheLoss()
				c.settle()
				require.NoError(t, c.cover())
			})
		})
	}
}

// The topology is written by hand, has the cluster's name and version 1, and lists none of the old stores.
func TestInitOnStoresThatReplaceTheOldOnesIsRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startWatched(t)
		c.feed.Close()
		other := *c.Layout
		other.Nodes, other.Shards = slices.Clone(other.Nodes), slices.Repeat([][]string{{"x", "y", "z"}}, len(other.Shards))
		for i, name := range other.Shards[0] {
			other.Nodes[i].Name = name
		}
		c.Layout = &other
		c.replaceAll(func(i int) string { return c.Found(t, i) })
		c.restartFeed()
		c.settle()
		require.ErrorContains(t, c.cover(), "a second `fanout init`")
		require.Empty(t, c.feed.Holders(0))
	})
}

func TestAQueryNodeThatWasDownFollowsWhatAnOperatorHasDone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startWatched(t)
		whileDown := func(do func()) {
			c.feed.Close()
			do()
			c.restartFeed()
			c.settle()
			require.NoError(t, c.cover())
		}
		whileDown(func() { c.replaceAll(func(i int) string { return c.Stores[i].Dir() }) })
		var kept []string
		whileDown(func() { kept = c.replaceAll(c.restorer(c.Stores[0].BackUp(t))) })
		whileDown(func() { c.replaceAll(func(i int) string { return kept[i] }) })
		whileDown(func() { // a backup that has another root
			c.replaceAll(func(i int) string { return c.Found(t, i) })
			c.replaceAll(c.restorer(c.Stores[0].BackUp(t)))
		})
	})
}

// Two stores return with folders in which they were the only voters, and so they wait for nobody.
func TestTwoFoldersFromBeforeARecoveryDoNotUndoIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startWatched(t)
		old := c.copiesOfTwoVoters()
		c.recoverFromTheThird()
		c.write(10, 20)

		c.returnWith(old)
		for range 2 {
			require.ErrorContains(t, c.cover(), "is from before a `fanout recover`")
			require.Error(t, c.feed.Loss())
			require.NotContains(t, c.feed.Holders(0), "store-0", "nor does it write")
			c.restartFeed()
			time.Sleep(10 * time.Second)
		}

		for i, s := range slices.Backward(c.Stores) { // as the manual says
			c.Restart(t, i, s.Dir())
			time.Sleep(10 * time.Second)
			require.Error(t, c.cover())
		}
		c.recoverAll(2)
		c.requireWhole()
	})
}

// copiesOfTwoVoters returns copies of the first two stores' folders, from a time when the third had lost its vote.
func (c *watched) copiesOfTwoVoters() (dirs [2]string) {
	c.Stores[2].Stop()
	time.Sleep(40 * time.Second)
	for i := range dirs {
		c.Stores[i].Stop()
		dirs[i] = c.t.TempDir()
		require.NoError(c.t, os.CopyFS(dirs[i], os.DirFS(c.Stores[i].Dir())))
	}
	c.replaceAll(func(i int) string { return c.Stores[i].Dir() })
	return dirs
}

// recoverFromTheThird empties the first two stores. The third has been restarted, and so leads nothing.
func (c *watched) recoverFromTheThird() {
	c.returnWith([2]string{c.t.TempDir(), c.t.TempDir()})
	c.Restart(c.t, 2, c.Stores[2].Dir())
	time.Sleep(5 * time.Second)
	c.recoverAll(2)
	c.settle()
}

// returnWith stops all stores, and starts the first two on other folders.
func (c *watched) returnWith(dirs [2]string) {
	for _, s := range c.Stores {
		s.Stop()
	}
	for i, dir := range dirs {
		c.Restart(c.t, i, dir)
	}
	time.Sleep(10 * time.Second)
}

func TestAQueryNodeThatWasDownFollowsRecoveriesBesideADeadStore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startWatched(t)
		c.feed.Close()
		for range 2 {
			c.recoverFromTheThird()
		}
		c.Stores[0].Stop()
		c.restartFeed()
		time.Sleep(10 * time.Second)
		require.NoError(t, c.cover())
	})
}

// A rollback is undone, and later two stores return with folders of the history that it had begun.
func TestTwoFoldersOfAnUndoneRollbackAreRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startWatched(t)
		kept := c.replaceAll(c.restorer(c.Stores[0].BackUp(t)))
		abandoned := c.replaceAll(func(i int) string { return kept[i] })
		c.write(10, 20)
		c.replaceAll(func(i int) string { return []string{abandoned[0], abandoned[1], kept[2]}[i] })
		require.NotEmpty(t, c.feed.Stores()[2].SetAside)
		for range 2 {
			require.ErrorContains(t, c.cover(), "has seen the shard leave")
			require.Error(t, c.feed.Loss())
			require.Empty(t, c.feed.Holders(0), "nor does it write")
			c.restartFeed()
			c.settle()
		}
		c.acceptTheLoss()
		c.settle()
		require.NoError(t, c.cover())
	})
}

func TestAReadIsRefusedByAnotherHistoryThanItWasMeantFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startWatched(t)
		view := c.feed.View()
		c.replaceAll(c.restorer(c.Stores[0].BackUp(t)))
		result, err := c.Stores[0].Scan(t.Context(), scatter.Job{Demand: view.Demand(0, 0)}, scatter.Shard{History: uint32(view.History(0))})
		require.NoError(t, err)
		require.Contains(t, result.Problem, "another history")
	})
}

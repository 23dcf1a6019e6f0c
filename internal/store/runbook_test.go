package store_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/store"
)

// Each test follows a repair of docs/runbooks.md, or a paragraph of docs/backups.md.

// byHand is the time between an operator's steps: at once, or after a silent store has lost its vote.
var byHand = map[string]time.Duration{"quickly": time.Second, "slowly": 40 * time.Second}

// runbook runs a test at each pace. step passes the time between two steps.
func runbook(t *testing.T, test func(t *testing.T, c *watched, step func())) {
	for name, pause := range byHand {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startWatched(t)
				test(t, c, func() { time.Sleep(pause) })
				c.requireWhole()
			})
		})
	}
}

// requireWhole requires that the query node reads, that a write is taken, and that each store has all that was acknowledged.
func (c *watched) requireWhole() {
	c.t.Helper()
	c.settle()
	require.NoError(c.t, c.cover())
	c.write(0, 1)
	for _, s := range c.Stores {
		require.NoError(c.t, c.read(s, true))
	}
}

// edit gives every node the next topology, as `fanout rebalance` makes it from a changed list of nodes.
func (c *watched) edit(change func(nodes []topology.Node) []topology.Node) {
	edited := *c.Layout
	edited.Nodes = change(slices.Clone(edited.Nodes))
	next, err := edited.Rebalanced()
	require.NoError(c.t, err)
	c.SetTopology(c.t, next)
	c.peers.SetTopology(next)
	c.feed.SetTopology(next)
}

// awaitProblem waits until `fanout status` would show a text for shard 0 on some store, and returns all of it.
func (c *watched) awaitProblem(text string) (problem string) {
	c.t.Helper()
	c.until("a replica says: "+text, func() bool {
		return slices.ContainsFunc(c.feed.Stores(), func(s feed.StoreStatus) bool {
			if s.Reachable && len(s.Shards) > 0 {
				problem = s.Shards[0].Problem
			}
			return strings.Contains(problem, text)
		})
	})
	return problem
}

func (c *watched) recoverAll(i int) {
	c.t.Helper()
	for shard := range c.Layout.Shards {
		require.NoError(c.t, store.Recover(c.t.Context(), c.Stores[i].Dir(), shard))
	}
}

// copyOf stops a store for a moment, and returns a copy of its folder.
func (c *watched) copyOf(i int) string {
	dir := c.t.TempDir()
	c.Stores[i].Stop()
	require.NoError(c.t, os.CopyFS(dir, os.DirFS(c.Stores[i].Dir())))
	c.Restart(c.t, i, c.Stores[i].Dir())
	c.settle()
	return dir
}

func TestRunbookAMachineIsReplaced(t *testing.T) {
	runbook(t, func(t *testing.T, c *watched, step func()) {
		c.Stores[1].Stop()
		step()
		c.edit(func(nodes []topology.Node) []topology.Node { nodes[1].RPC = "elsewhere"; return nodes })
		step()
		c.Restart(t, 1, t.TempDir())
	})
}

// stopForTheThird leaves every shard waiting for store-2, which has died.
func (c *watched) stopForTheThird() {
	c.Stores[1].Stop()
	time.Sleep(40 * time.Second)
	c.write(10, 20)
	c.Stores[2].Stop()
	c.Restart(c.t, 1, c.Stores[1].Dir())
	c.awaitProblem("takes no writes without store-2")
}

func TestRunbookAStoreThatIsWaitedForStartsEmpty(t *testing.T) {
	runbook(t, func(t *testing.T, c *watched, step func()) {
		c.stopForTheThird()
		step()
		c.Restart(t, 2, t.TempDir())
	})
}

func TestRunbookAStoreThatIsWaitedForIsReplaced(t *testing.T) {
	runbook(t, func(t *testing.T, c *watched, step func()) {
		c.stopForTheThird()
		c.edit(func(nodes []topology.Node) []topology.Node {
			dead := nodes[2]
			dead.Retired, nodes[2].Name, nodes[2].RPC = true, "store-3", "store-3"
			return append(nodes, dead)
		})
		step()
		c.edit(func(nodes []topology.Node) []topology.Node { return nodes[:len(nodes)-1] })
		step()
		c.Restart(t, 2, t.TempDir())
		step()
		c.recoverAll(0)
	})
}

func TestRunbookTwoDisksAreLost(t *testing.T) {
	runbook(t, func(t *testing.T, c *watched, step func()) {
		c.Stores[0].Stop()
		c.Stores[1].Stop()
		step()
		c.Restart(t, 0, t.TempDir())
		c.Restart(t, 1, t.TempDir())
		c.awaitProblem("fanout recover")
		step()
		c.recoverAll(2)
	})
}

// withSecondHistory founds the shards again, and puts back store-2's own folder. It returns the others', and the samples that they have.
func (c *watched) withSecondHistory() (own []string, samples int) {
	own, samples = c.replaceAll(func(i int) string { return c.Found(c.t, i) }), c.samples
	c.samples = 0
	c.write(0, 3)
	c.Restart(c.t, 2, own[2])
	c.until("store-2 finds the second history", func() bool {
		err := c.Stores[2].Ready()
		return err != nil && strings.Contains(err.Error(), "has a second history")
	})
	return own, samples
}

func TestRunbookASecondHistoryThatIsNotWantedRuns(t *testing.T) {
	runbook(t, func(t *testing.T, c *watched, step func()) {
		_, c.samples = c.withSecondHistory()
		for i := range 2 {
			step()
			c.Restart(t, i, c.Stores[i].Dir())
		}
		step()
		c.recoverAll(2)
		c.settle()
		require.Len(t, c.feed.Stores()[0].SetAside, 3)
	})
}

func TestRunbookASecondHistoryThatIsWantedRuns(t *testing.T) {
	runbook(t, func(t *testing.T, c *watched, step func()) {
		c.withSecondHistory()
		step()
		c.Restart(t, 2, t.TempDir())
		c.settle()
		require.ErrorContains(t, c.cover(), "does not descend")
		c.acceptTheLoss()
	})
}

func TestRunbookTheLatestFoldersArePutBack(t *testing.T) {
	runbook(t, func(t *testing.T, c *watched, step func()) {
		old := []string{c.copyOf(0), c.copyOf(1), c.copyOf(2)}
		c.write(10, 20)
		c.settle()
		latest := c.replaceAll(func(i int) string { return old[i] })
		require.ErrorContains(t, c.cover(), "has gone on without writes")
		step()
		c.replaceAll(func(i int) string { return latest[i] })
	})
}

func TestRunbookOnlyOneLatestFolderIsLeft(t *testing.T) {
	runbook(t, func(t *testing.T, c *watched, step func()) {
		old := []string{c.copyOf(0), c.copyOf(1), c.copyOf(2)}
		c.write(10, 20)
		c.settle()
		latest := c.replaceAll(func(i int) string { return old[i] })[2]
		require.ErrorContains(t, c.cover(), "has gone on without writes")
		step()
		c.Restart(t, 2, latest)
		c.settle()
		copied := globOne(t, latest, "set-aside", "*-shard-0")
		c.Stores[2].Stop()
		step()
		c.Restart(t, 2, copied)
		c.until("store-2 finds the second history", func() bool {
			err := c.Stores[2].Ready()
			return err != nil && strings.Contains(err.Error(), "has a second history")
		})
		for i := range 2 {
			step()
			c.Restart(t, i, c.Stores[i].Dir())
		}
		step()
		require.NoError(t, store.Recover(t.Context(), copied, 0))
		c.acceptTheLoss() // of the other shards' entries
	})
}

func TestRunbookARollbackIsUndone(t *testing.T) {
	runbook(t, func(t *testing.T, c *watched, step func()) {
		restore := c.restorer(c.Stores[0].BackUp(t))
		c.write(10, 20)
		kept := c.replaceAll(restore)
		step()
		c.replaceAll(func(i int) string { return kept[i] })
	})
}

func TestRunbookOnlyTwoStoresWereRestored(t *testing.T) {
	runbook(t, func(t *testing.T, c *watched, step func()) {
		restore := c.restorer(c.Stores[0].BackUp(t))
		c.write(10, 20)
		c.settle()
		c.Stores[0].Stop()
		c.Stores[1].Stop()
		step()
		c.Restart(t, 0, restore(0))
		c.Restart(t, 1, restore(1))
		c.awaitProblem("waits for store-2")
		step()
		c.recoverAll(2)
	})
}

func TestRunbookEveryReplicaIsDamaged(t *testing.T) {
	runbook(t, func(t *testing.T, c *watched, step func()) {
		var blocks []string
		for _, s := range c.Stores {
			s.BackUp(t) // for a checkpoint that has a block
			blocks = append(blocks, filepath.Base(globOne(t, store.SamplesDir(s.Dir(), 0), "*.block")))
		}
		c.write(10, 20)
		var good []byte
		for i, s := range c.Stores {
			s.Stop()
			path := filepath.Join(store.SamplesDir(s.Dir(), 0), blocks[i])
			b, err := os.ReadFile(path)
			require.NoError(t, err)
			if i == 0 {
				good = b
			}
			require.NoError(t, os.WriteFile(path, b[:len(b)/2], 0o644))
		}
		for i, s := range c.Stores {
			c.Restart(t, i, s.Dir())
		}
		c.awaitProblem("put back a good copy")
		step()
		var named string
		for _, word := range strings.Fields(c.feed.Stores()[0].Shards[0].Problem) {
			if word = strings.Trim(word, "():,;"); strings.HasSuffix(word, blocks[0]) {
				named = word
			}
		}
		require.True(t, filepath.IsAbs(named), c.feed.Stores()[0].Shards[0].Problem)
		require.NoError(t, os.WriteFile(named, good, 0o644))
	})
}

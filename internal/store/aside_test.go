package store_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/store"
)

func globOne(t *testing.T, path ...string) string {
	paths, err := filepath.Glob(filepath.Join(path...))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	return paths[0]
}

// All three logs are misread at one start, and no checkpoint has the samples.
func TestALogThatFailsItsChecksumsIsKeptWhole(t *testing.T) {
	flip := func(path string, at int) {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data[at] ^= 1
		require.NoError(t, os.WriteFile(path, data, 0o644))
	}
	for name, at := range map[string]int{"in the preface": 20, "in a batch": 300} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startWatched(t)
				for _, s := range c.Stores {
					s.Stop()
				}
				for i, s := range c.Stores {
					flip(globOne(t, replica.LogDir(store.RaftDir(s.Dir())), "*.wal"), at)
					c.Restart(t, i, s.Dir())
				}
				c.replaceAll(func(i int) string {
					dir := c.Stores[i].Dir()
					log, kept := replica.LogDir(store.RaftDir(dir)), replica.LogDir(store.RaftDir(globOne(t, dir, "set-aside", "*-log")))
					flip(globOne(t, kept, "*.wal"), at)
					require.NoError(t, os.RemoveAll(log))
					require.NoError(t, os.Rename(kept, log))
					return dir
				})
				for _, s := range c.Stores {
					require.NoError(t, c.read(s, true))
				}
			})
		})
	}
}

func TestAReplicaThatHasLostAFileCanGiveWay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startWatched(t)
		restore, backedUp := c.restorer(c.Stores[0].BackUp(t)), c.samples
		c.write(10, 30)
		c.Stores[2].BackUp(t) // for a checkpoint that has blocks
		dir := c.replaceAll(restore)[2]
		c.samples = backedUp

		// The old disk comes back, and loses a file before it hears of the rollback.
		for _, s := range c.Stores {
			s.Stop()
		}
		c.Restart(t, 2, dir)
		lost := globOne(t, store.SamplesDir(dir, 0), "*.spans")
		require.NoError(t, os.Remove(lost))
		for i, s := range c.Stores[:2] {
			c.Restart(t, i, s.Dir())
		}
		c.settle()
		require.NoError(t, c.read(c.Stores[2], true))
		kept, err := os.ReadDir(store.SamplesDir(globOne(t, dir, "set-aside", "*-shard-0"), 0))
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(kept, func(e os.DirEntry) bool { return filepath.Ext(e.Name()) == ".block" }))
	})
}

func TestALastBatchIsKeptUnlessItWasCutShort(t *testing.T) {
	for name, c := range map[string]struct {
		spoil  func(log []byte) []byte
		copies int
	}{
		"a flipped bit": {func(b []byte) []byte { b[len(b)-1] ^= 1; return b }, 1},
		"cut short":     {func(b []byte) []byte { return b[:len(b)-1] }, 0},
		"never written": {func(b []byte) []byte { return append(b, make([]byte, 100)...) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				cluster := startLoaded(t)
				dir := cluster.Stores[0].Dir()
				cluster.Stores[0].Stop()
				path := globOne(t, replica.LogDir(store.RaftDir(dir)), "*.wal")
				log, err := os.ReadFile(path)
				require.NoError(t, err)
				log = c.spoil(log)
				require.NoError(t, os.WriteFile(path, log, 0o644))
				cluster.Restart(t, 0, dir)
				kept, err := filepath.Glob(filepath.Join(replica.LogDir(store.RaftDir(filepath.Join(dir, "set-aside", "*-log"))), "*.wal"))
				require.NoError(t, err)
				require.Len(t, kept, c.copies)
				for _, path := range kept {
					copied, err := os.ReadFile(path)
					require.NoError(t, err)
					require.Equal(t, log, copied)
				}
				cluster.until("it serves", func() bool { return cluster.read(cluster.Stores[0], true) == nil })
			})
		})
	}
}

package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/backup"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/storage/place"
	"github.com/fanoutdb/fanout/test/harness"
)

func TestBackupsFromBeforeDuringAndAfterSplitsRestore(t *testing.T) {
	t.Parallel()
	const shards = 8
	a, to := archived{harness.Up(t, "--stores", "4", "--queries", "1"), t, time.Now().Add(-48 * time.Hour).Truncate(time.Hour)}, t.TempDir()
	a.add("first", 2000)
	history, began := a.history(a.Client), time.Now()
	var acknowledged atomic.Int64
	var stop atomic.Bool
	var writer sync.WaitGroup
	writer.Go(func() {
		for i := int64(0); !stop.Load(); i = acknowledged.Load() {
			if a.Write(harness.Sample(began, 1, "live", "i", fmt.Sprint(i))).Err() == nil {
				acknowledged.Add(1)
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
	defer writer.Wait()
	defer stop.Store(true)

	type taken struct {
		name     string
		promised int64
	}
	byShards := map[int]taken{}
	take := func() int {
		promised := acknowledged.Load()
		c, err := backup.Load(t.Context(), place.Folder(to), a.backUp(to, "--parallel", "1"))
		require.NoError(t, err)
		born := len(slices.DeleteFunc(c.Shards, func(s backup.Shard) bool { return s.Base == nil }))
		if _, seen := byShards[born]; !seen {
			byShards[born] = taken{c.Name(), promised}
		}
		return born
	}
	a.Signal(syscall.SIGKILL, "store-0") // Only shard 3 can split without it, so shard 7 is born before shard 4.
	require.Equal(t, 4, take())
	path := filepath.Join(a.Dir, launch.TopologyFile)
	first, err := topology.Load(path)
	require.NoError(t, err)
	next, err := first.SplitTo(shards)
	require.NoError(t, err)
	require.NoError(t, next.Save(path))
	takeUntil := func(born int) {
		for since := time.Now(); take() != born; {
			require.Less(t, time.Since(since), harness.Patience)
		}
	}
	takeUntil(5)
	a.Restart("store-0")
	takeUntil(shards)
	stop.Store(true)
	require.Equal(t, history, a.history(a.Client))

	for born, b := range byShards {
		t.Run(fmt.Sprint(born, " shards"), func(t *testing.T) {
			c := restored(t, to, "--backup", b.name)
			require.Equal(t, history, a.history(c.Client))
			live := map[string]float64{}
			for _, s := range c.Query("sum by (i) (live)", began).OK().Vector() {
				live[string(s.Metric["i"])] = float64(s.Value)
			}
			for i := range b.promised {
				require.Equal(t, 1.0, live[fmt.Sprint(i)], "write %d was acknowledged before the backup began", i)
			}
			c.Write(harness.Sample(time.Now(), 7, "afterwards")).OK()
			awaitValue(t, c.Client, "afterwards", 7)
		})
	}
}

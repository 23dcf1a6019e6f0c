package e2e

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/test/harness"
)

// The store that survives has missed some writes, which every cache has seen.
func TestRecoverEmptiesTheCaches(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3")
	start := time.Now().Add(-time.Hour).Truncate(time.Minute)
	one := func(int) float64 { return 1 }
	for i := range 20 {
		c.Backfill(harness.Series(start, time.Minute, 30, one, "x", "kept", fmt.Sprint(i))).OK() // which reaches all three replicas
	}
	output, err := harness.Run(t, fanout("recover", "--data", c.Node("store-2").Data, "--shard", "0")...)
	require.Error(t, err)
	require.Contains(t, output, "shard 0 was not recovered: the shard has a leader")
	c.Signal(syscall.SIGKILL, "store-2")
	for i := range 20 {
		harness.Eventually(t, func() error {
			return c.Write(harness.Series(start, time.Minute, 30, one, "x", "lost", fmt.Sprint(i))).Err()
		})
	}
	// The long range has an owner among the query nodes, and the short one has none.
	ask := func(client harness.Client) []harness.Response {
		return []harness.Response{
			client.QueryRange("sum(x)", start, start.Add(29*time.Minute), 15*time.Second),
			client.QueryRange("sum(max_over_time(x[1m]))", start, start.Add(5*time.Minute), time.Minute),
		}
	}
	shows := func(r harness.Response, sum string) bool {
		return r.Err() == nil && strings.Count(r.Result(), `"`+sum+`"`) == len(r.Matrix()[0].Values)
	}
	for _, n := range c.Role("query") {
		harness.Eventually(t, func() error {
			for _, r := range ask(c.Via(n.Name)) {
				if !shows(r, "40") || r.Stats().CachedSteps == 0 {
					return errors.New("the writes are not cached yet: " + r.Body)
				}
			}
			return nil
		})
	}
	time.Sleep(4 * time.Second) // until the caches know that no later write has touched those steps
	for _, n := range c.Role("query") {
		ask(c.Via(n.Name))
	}

	// One query node sees the recovery, and the other comes back to it with its cache on disk.
	awaitCacheFiles(t, c, "query-1", 2)
	c.Signal(syscall.SIGKILL, "query-1", "store-0", "store-1")
	for _, name := range []string{"store-0", "store-1"} {
		lock, err := launch.Lock(c.Node(name).Data) // It waits for the old process to go, and with it its ports.
		require.NoError(t, err)
		require.NoError(t, lock.Close())
		harness.Eventually(t, func() error { return os.RemoveAll(c.Node(name).Data) })
	}
	for _, n := range c.Role("store") {
		harness.Start(t, n.Argv...)
	}
	harness.Eventually(t, func() error {
		if r := c.Write(harness.Sample(time.Now(), 1, "new")); !strings.Contains(r.Body, "fanout recover") {
			return errors.New("the shards do not ask to be recovered yet: " + r.Body)
		}
		return nil
	})
	output, err = harness.Run(t, fanout("recover", "--data", c.Node("store-2").Data, "--shard", "0", "--shard", "1", "--shard", "2")...)
	require.NoError(t, err, output)
	require.Contains(t, output, "empty its data folder before it returns")
	c.Restart("query-1")

	for _, n := range c.Role("query") {
		harness.Eventually(t, func() error { return ask(c.Via(n.Name).Uncached())[0].Err() })
		uncached := ask(c.Via(n.Name).Uncached())
		for i, r := range ask(c.Via(n.Name)) {
			require.True(t, shows(uncached[i], "20"), uncached[i].Body)
			require.Equal(t, uncached[i].Result(), r.Result(), n.Name)
		}
	}
	harness.Eventually(t, func() error {
		if r := ask(c.Client)[0]; !shows(r, "20") || r.Stats().CachedSteps == 0 {
			return errors.New("the cache has not filled again: " + r.Body)
		}
		return nil
	})
}

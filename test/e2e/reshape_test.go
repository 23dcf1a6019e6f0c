package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/test/harness"
)

// witness writes to every shard and reads it all back, through both query
// nodes, until the returned function is called. No request may fail.
func witness(t *testing.T, c *harness.Cluster) (stop func()) {
	const series = 60
	start, done := time.Now().Add(-time.Hour).Truncate(time.Second), make(chan struct{})
	round := func(n int) error {
		var batch []prompb.TimeSeries
		for i := range series {
			batch = append(batch, harness.Sample(start.Add(time.Duration(n)*time.Millisecond), 1, "witness", "i", fmt.Sprint(i)))
		}
		if err := c.Via(fmt.Sprint("query-", n%2)).Write(batch...).Err(); err != nil {
			return fmt.Errorf("write %d: %w", n, err)
		}
		reader := c.Via(fmt.Sprint("query-", n/2%2))
		const count = "sum(count_over_time(witness[2h]))"
		if err := reader.Uncached().Query(count, time.Now()).Err(); err != nil {
			return fmt.Errorf("read %d: %w", n, err)
		}
		r := reader.Strong().Query(count, time.Now())
		if r.Err() != nil || !strings.Contains(r.Body, fmt.Sprintf(`"%d"]`, n*series)) {
			return fmt.Errorf("strong read after %d samples: %s", n*series, r.Body)
		}
		return nil
	}
	var g errgroup.Group
	g.Go(func() error {
		for n, last := 1, false; !last; n++ {
			select {
			case <-done:
				last = true
			case <-t.Context().Done():
				return nil
			case <-time.After(10 * time.Millisecond):
			}
			if err := round(n); err != nil {
				return err
			}
		}
		return nil
	})
	return func() {
		close(done)
		require.NoError(t, g.Wait())
	}
}

// awaitPlacement waits until each store serves its shards, and has no others on disk.
func awaitPlacement(t *testing.T, c *harness.Cluster, layout *topology.Topology) {
	for _, n := range layout.WithRole(topology.Store) {
		harness.Eventually(t, func() error {
			var want []string
			for _, shard := range layout.ShardsOn(n.Name) {
				want = append(want, filepath.Join(c.Dir, n.Name, fmt.Sprint("shard-", shard)))
			}
			if got, _ := filepath.Glob(filepath.Join(c.Dir, n.Name, "shard-*")); !slices.Equal(want, got) {
				return fmt.Errorf("%s has %v, not %v", n.Name, got, want)
			}
			return harness.NewClient(t, "http://"+n.HTTP).Get("/-/ready").Err()
		})
	}
}

func TestGrowAndRetireUnderLoad(t *testing.T) {
	c := harness.Up(t)
	path := filepath.Join(c.Dir, launch.TopologyFile)
	rebalance := func(flags ...string) *topology.Topology {
		harness.MustRun(t, append([]string{harness.Program("fanout"), "rebalance", "--topology", path}, flags...)...)
		layout, err := topology.Load(path)
		require.NoError(t, err)
		return layout
	}
	stop := witness(t, c)

	var flags []string
	for i, zone := range []string{"a", "b", "c"} {
		flags = append(flags, "--add", fmt.Sprintf("store-%d,%s,%s,%s", 6+i, zone, harness.FreeAddress(t), harness.FreeAddress(t)))
	}
	grown := rebalance(flags...)
	for _, name := range []string{"store-6", "store-7", "store-8"} {
		require.Len(t, grown.ShardsOn(name), 2)
		harness.Start(t, harness.Program("fanout"), "store", "--name", name, "--topology", path, "--data", filepath.Join(c.Dir, name), "--memory-limit", "1GiB")
	}
	awaitPlacement(t, c, grown)

	_, err := harness.Run(t, harness.Program("fanout"), "rebalance", "--topology", path, "--remove", "store-1")
	require.Error(t, err, "it still holds shards")
	awaitPlacement(t, c, rebalance("--retire", "store-1"))
	rebalance("--remove", "store-1")
	c.Signal(syscall.SIGTERM, "store-1")
	stop()
	harness.Eventually(t, func() error {
		return c.Backfill(harness.Series(time.Now().Add(-24*time.Hour), time.Minute, 1, func(int) float64 { return 1 }, "old")).Err()
	})
}

// A paused store stands for one that is cut off: nobody can tell that it will not answer again.
func TestBackfillWaitsForADroppedStoreUntilItIsRemoved(t *testing.T) {
	c := harness.Up(t, "--stores", "3")
	path := filepath.Join(c.Dir, launch.TopologyFile)
	rebalance := []string{harness.Program("fanout"), "rebalance", "--topology", path}
	backfill := func() harness.Response { return c.Backfill(harness.Sample(time.Now().Add(-24*time.Hour), 1, "old")) }
	c.Signal(syscall.SIGSTOP, "store-2")
	harness.MustRun(t, append(rebalance, "--retire", "store-2", "--add", fmt.Sprintf("store-3,c,%s,%s", harness.FreeAddress(t), harness.FreeAddress(t)))...)
	harness.Start(t, harness.Program("fanout"), "store", "--name", "store-3", "--topology", path, "--data", filepath.Join(c.Dir, "store-3"), "--memory-limit", "1GiB")
	refused := func(why string) {
		harness.Eventually(t, func() error {
			r := backfill()
			require.Equal(t, 503, r.Code, r.Body)
			if !strings.Contains(r.Body, why) || !strings.Contains(r.Body, "fanout rebalance --remove store-2") {
				return errors.New("the error does not name the cause and the remedy: " + r.Body)
			}
			return nil
		})
	}
	refused("when store-2 can confirm it")
	// A query node that has never heard from store-2 leaves it to the other stores to object.
	c.Signal(syscall.SIGKILL, "query-0")
	c.Restart("query-0")
	refused("the shard is leaving store-2")
	refused("the shard is leaving store-2") // the first took seconds, so the move is over
	c.Signal(syscall.SIGKILL, "store-2")
	harness.MustRun(t, append(rebalance, "--remove", "store-2")...)
	harness.Eventually(t, func() error { return backfill().Err() })
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	c := harness.Up(t, "--stores", "3")
	stop := witness(t, c)
	for _, name := range c.Shards[0] {
		c.Signal(syscall.SIGTERM, name)
		c.Restart(name)
	}
	stop()
}

func TestRecoverFromOneDisk(t *testing.T) {
	c := harness.Up(t, "--stores", "3")
	now := time.Now()
	c.Backfill(harness.Sample(now, 7, "kept")).OK() // which reaches all three replicas
	c.Signal(syscall.SIGKILL, "store-0", "store-1")
	for _, name := range []string{"store-0", "store-1"} {
		node := c.Node(name)
		harness.Eventually(t, func() error { return os.RemoveAll(node.Data) })
		harness.Start(t, node.Argv...)
	}
	harness.Eventually(t, func() error {
		if r := c.Write(harness.Sample(now, 1, "new")); r.Code != 503 || !strings.Contains(r.Body, "fanout recover") {
			return errors.New("the error does not name the remedy: " + r.Body)
		}
		return nil
	})
	harness.MustRun(t, harness.Program("fanout"), "recover", "--data", filepath.Join(c.Dir, "store-2"), "--shard", "0", "--shard", "1", "--shard", "2")
	harness.Eventually(t, func() error { return c.Write(harness.Sample(now, 1, "new")).Err() })
	harness.Eventually(t, func() error { return c.Via("store-0").Get("/-/ready").Err() })
	require.Contains(t, c.Strong().Query("sum({__name__=~'kept|new'})", now.Add(time.Second)).Result(), `"8"`)
}

package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/lab/inject"
	"github.com/fanoutdb/fanout/test/harness"
)

// awaitUnready waits until a node's /-/ready fails, for a reason that matches.
func awaitUnready(t *testing.T, c *harness.Cluster, node, reason string) {
	t.Helper()
	began := time.Now()
	harness.Eventually(t, func() error {
		if r := c.Via(node).Get("/-/ready"); r.Code != http.StatusServiceUnavailable || !regexp.MustCompile(reason).MatchString(r.Body) {
			return fmt.Errorf("%s says %d: %s", node, r.Code, r.Body)
		}
		return nil
	})
	t.Logf("%s was unready after %s", node, time.Since(began))
}

// awaitUnsafe waits until `fanout status` fails, for a reason that matches.
func awaitUnsafe(t *testing.T, via harness.Client, reason string) {
	t.Helper()
	harness.Eventually(t, func() error {
		if out, err := harness.Run(t, fanout("status", "--url", via.URL)...); err == nil || !regexp.MustCompile(reason).MatchString(out) {
			return fmt.Errorf("fanout status ended with %v:\n%s", err, out)
		}
		return nil
	})
}

// awaitWhole waits until every node is ready, and `fanout status` succeeds.
func awaitWhole(t *testing.T, c *harness.Cluster) {
	t.Helper()
	skipAmid(t, "retired", "`fanout status` fails throughout a move")
	harness.Eventually(t, func() error {
		for _, n := range c.Nodes {
			if err := c.Via(n.Name).Get("/-/ready").Err(); err != nil {
				return fmt.Errorf("%s: %w", n.Name, err)
			}
		}
		if out, err := harness.Run(t, fanout("status", "--url", c.URL)...); err != nil {
			return errors.New(out)
		}
		return nil
	})
}

// requireReadyFor fails if any of the nodes is unready at any time in the period.
func requireReadyFor(t *testing.T, c *harness.Cluster, period time.Duration, nodes ...string) {
	t.Helper()
	for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		for _, node := range nodes {
			require.NoError(t, c.Via(node).Get("/-/ready").Err(), node)
		}
	}
}

// cut drops all RPC packets of the nodes until heal is called.
func cut(t *testing.T, c *harness.Cluster, names ...string) (heal func()) {
	var nodes []*launch.Node
	for _, name := range names {
		nodes = append(nodes, c.Node(name))
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := inject.Cut(ctx, c.Cluster, nodes...); err != nil {
			t.Error(err)
		}
	}()
	heal = func() {
		cancel()
		<-done
	}
	t.Cleanup(heal)
	return heal
}

func TestNodesThatAreCutOffAreNotReady(t *testing.T) {
	t.Parallel()
	if err := inject.CanCut(); err != nil {
		t.Skip(err)
	}
	c := harness.Up(t, "--stores", "3", "--queries", "2")
	heal := cut(t, c, "query-0", "store-0")
	awaitUnready(t, c, "query-0", "seems cut off")
	require.Equal(t, http.StatusServiceUnavailable, c.Via("query-0").Query("x", time.Now()).Code)
	awaitUnready(t, c, "store-0", "behind")
	c.Via("query-1").Query("x", time.Now()).OK()
	requireReadyFor(t, c, time.Second, "query-1")
	heal()
	awaitWhole(t, c)
}

// The query node reaches its peer and half of the stores, but its topology has wrong addresses for the rest.
func TestAQueryNodeThatAloneLacksAShardIsNotReady(t *testing.T) {
	t.Parallel()
	c := harness.Up(t)
	layout, err := topology.Load(filepath.Join(c.Dir, "topology.yaml"))
	require.NoError(t, err)
	own, node := file(t, ""), c.Node("query-1")
	require.NoError(t, layout.Save(own))
	node.Argv[slices.Index(node.Argv, "--topology")+1] = own
	c.Signal(syscall.SIGKILL, node.Name)
	c.Restart(node.Name)

	for i := range 3 {
		layout.Nodes[i].RPC = harness.FreeAddress(t)
	}
	layout.Version++
	require.NoError(t, layout.Save(own))
	harness.Eventually(t, func() error {
		if body := c.Via(node.Name).Get("/api/v1/status/cluster").Body; !strings.Contains(body, fmt.Sprintf(`"topologyVersion":%d`, layout.Version)) {
			return errors.New(body)
		}
		return nil
	})
	c.Signal(syscall.SIGKILL, c.Shards[0]...) // Open links would go on working.
	c.Restart(c.Shards[0]...)
	awaitUnready(t, c, node.Name, "vouch for shards.*while query-0 has no such trouble")
	c.Query("x", time.Now()).OK()
}

func TestQueryNodesStayReadyWhenAShardIsLostForAll(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3", "--queries", "2")
	c.Signal(syscall.SIGKILL, "store-1", "store-2")
	requireReadyFor(t, c, 7*time.Second, "query-0", "query-1")
	awaitUnready(t, c, "store-0", "behind")
	c.Signal(syscall.SIGSTOP, "store-0")
	requireReadyFor(t, c, 5*time.Second, "query-0", "query-1")
	require.Equal(t, http.StatusServiceUnavailable, c.Query("x", time.Now()).Code)
	c.Signal(syscall.SIGCONT, "store-0")
	awaitUnsafe(t, c.Client, "Shard 0 on store-0: .* behind")

	c.Signal(syscall.SIGKILL, "query-1")
	requireReadyFor(t, c, 3*time.Second, "query-0")
}

func TestAQueryNodeWithAWrongClockIsNotReady(t *testing.T) {
	t.Parallel()
	c := harness.UpShifted(t, "--stores", "3", "--queries", "2")
	c.Signal(syscall.SIGKILL, "query-1")
	c.ShiftClocks(time.Minute, "query-1")
	harness.Start(t, c.Node("query-1").Argv...)
	awaitUnready(t, c, "query-1", "the clock of query-1")
	awaitUnsafe(t, c.Via("query-1"), "query-1 is not ready")
	requireReadyFor(t, c, time.Second, "query-0")
}

func TestStatusFailsWhileTheSealIsAheadOfTheClock(t *testing.T) {
	t.Parallel()
	c := smallShifted(t, "--late-window", "30s")
	leap(t, c, 10*time.Minute) // No node is left that knows better, and a sender shares the wrong clock.
	requireService(t, c.Client, time.Now().Add(10*time.Minute))
	awaitSeal(t, c.Client, time.Now().Add(5*time.Minute))
	require.Equal(t, http.StatusBadRequest, c.Write(harness.Sample(time.Now(), 1, "x")).Code)
	c.ShiftClocks(0, smallCluster...)
	awaitUnsafe(t, c.Client, "The seal is .* ahead of query-0's clock")
}

// slowDown makes each sync of a store take 450 ms, as on a disk of 10 operations a second.
func slowDown(t *testing.T, c *harness.Cluster, store string) (mend func()) {
	p := harness.Start(t, harness.Need(t, "strace"), "-f", "-o", os.DevNull, "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_exit=450000",
		"-p", fmt.Sprint(c.Node(store).PID))
	return func() { p.Stop(20 * time.Second) }
}

func TestALeaderWithASlowDiskGivesWay(t *testing.T) {
	t.Parallel()
	c := small(t)
	awaitUnsafe := func(reason string) { t.Helper(); awaitUnsafe(t, c.Client, reason) }
	mend := slowDown(t, c, "store-0")
	awaitUnsafe(`(?s)store-0 +a +degraded[^*\n]*\n.*on store-0: its disk is slow`) // with no star, it leads nothing
	c.Write(harness.Sample(time.Now(), 1, "x")).OK()

	others := []func(){slowDown(t, c, "store-1"), slowDown(t, c, "store-2")}
	awaitUnsafe(`Writes to shards .* stall`)
	for _, mend := range append(others, mend) {
		mend()
	}
	awaitWhole(t, c)
}

func TestALeaderWhoseDiskHangsFailsNoRequest(t *testing.T) {
	t.Parallel()
	c := small(t)
	awaitWhole(t, c)
	harness.Start(t, harness.Need(t, "strace"), "-f", "-o", os.DevNull, "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=600s",
		"-p", fmt.Sprint(c.Node("store-0").PID))
	defer c.Signal(syscall.SIGKILL, "store-0")
	var reads sync.WaitGroup
	for range 20 { // Some come before the query node can know.
		reads.Go(func() {
			assert.NoError(t, c.Strong().Uncached().WithParam("timeout", "30s").Query("x", time.Now()).Err())
		})
		time.Sleep(100 * time.Millisecond)
	}
	reads.Wait()
	awaitUnsafe(t, c.Client, "on store-0: its log does not advance")
	c.Write(onEveryShard(time.Now())...).OK()
	changeSettings(t, c.Client, "--retention", "60d")
}

func TestStatusFailsWhileAQueryNodeIsDown(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3", "--queries", "2")
	c.Signal(syscall.SIGKILL, "query-1")
	awaitUnsafe(t, c.Client, "do not answer.*query-1")
}

func TestStatusFailsWhileAnotherQueryNodeIsNotReady(t *testing.T) {
	t.Parallel()
	c := harness.UpShifted(t, "--stores", "3", "--queries", "2")
	awaitWhole(t, c)
	c.ShiftClocks(time.Hour, "query-1")
	awaitUnsafe(t, c.Via("query-0"), "query-1 cannot stand in.*clock")
	c.ShiftClocks(0, "query-1")
	awaitWhole(t, c)
}

func TestAFullDiskClosesBothGates(t *testing.T) {
	t.Parallel()
	disk := t.TempDir()
	if out, err := harness.Run(t, "mount", "-t", "tmpfs", "-o", "size=16m", "fanout-test", disk); err != nil {
		t.Skipf("cannot mount a small disk: %v: %s", err, out)
	}
	t.Cleanup(func() { require.NoError(t, exec.Command("umount", "--lazy", disk).Run()) })
	c := small(t)
	node := c.Node("store-1")
	c.Signal(syscall.SIGKILL, node.Name)
	node.Argv[slices.Index(node.Argv, "--data")+1] = filepath.Join(disk, "data")
	c.Restart(node.Name)
	awaitWhole(t, c)

	ballast := filepath.Join(disk, "ballast")
	require.ErrorIs(t, os.WriteFile(ballast, make([]byte, 16<<20), 0o600), syscall.ENOSPC)
	require.Contains(t, c.Via(node.Name).Get("/-/ready").Body, "free some space")
	awaitUnsafe(t, c.Client, "on store-1: .*free some space")
	harness.Eventually(t, func() error {
		return c.Write(harness.Sample(time.Now(), 1, "x", "long", strings.Repeat("x", 1<<13))).Err()
	})
	awaitUnready(t, c, node.Name, "no space left on device")
	requireReadyFor(t, c, time.Second, "query-0")

	require.NoError(t, os.Remove(ballast))
	awaitWhole(t, c)
}

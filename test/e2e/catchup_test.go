package e2e

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

// seededTriple returns three stores that each have all of a small fleet's last hour, and how many bytes that is.
func seededTriple(t *testing.T, flags ...string) (*harness.Cluster, int) {
	dir := t.TempDir()
	harness.MustRun(t, lab("seed", "--dir", dir, "--stores", "3", "--dataset", "small", "--history", "1h")...)
	c := harness.UpIn(t, dir, flags...)
	return c, bytesIn(t, c.Node("store-2").Data+"/shard-*/*")
}

func bytesIn(t *testing.T, pattern string) (bytes int) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			bytes += int(info.Size())
		}
	}
	return bytes
}

func fetchedBy(t *testing.T, c *harness.Cluster, store string) int {
	return bytesMetric(t, c, store, "fanout_catch_up_fetched_bytes_total")
}

func bytesMetric(t *testing.T, c *harness.Cluster, store, name string) int {
	_, rest, found := strings.Cut(c.Via(store).Get("/metrics").Body, "\n"+name+" ")
	require.True(t, found, "%s has no %s", store, name)
	bytes, err := strconv.ParseFloat(strings.Fields(rest)[0], 64)
	require.NoError(t, err)
	return int(bytes)
}

// requireRightAlone checks a store's answers against the oracle, with its peers dead.
func requireRightAlone(t *testing.T, c *harness.Cluster, store string) {
	awaitWhole(t, c)
	kill(t, c, slices.DeleteFunc(slices.Clone(c.Shards[0]), func(name string) bool { return name == store })...)
	harness.MustRun(t, lab("check", "--dir", c.Dir, "--uncached", "--range", "1h", "--step", "1m", "--query", flagship)...)
}

func TestARefillResumesAfterEveryInterruption(t *testing.T) {
	t.Parallel()
	c, size := seededTriple(t)
	receiver := c.Node("store-2")
	receiver.Argv = append(receiver.Argv, "--catch-up-rate", strconv.Itoa(size/12))
	start := func(name string) {
		p, err := c.Node(name).Start()
		require.NoError(t, err)
		t.Cleanup(func() { p.Stop(0) })
	}
	awaitPercent := func(percent int) {
		harness.Eventually(t, func() error {
			if copied := bytesIn(t, receiver.Data+"/raft/downloads/*/*"); copied < size*percent/100 {
				return fmt.Errorf("only %d of %d bytes are copied", copied, size)
			}
			return nil
		})
	}
	pause := func(name string) {
		c.Signal(syscall.SIGSTOP, name)
		time.Sleep(7 * time.Second) // long enough for its links to be dropped
		c.Signal(syscall.SIGCONT, name)
	}

	kill(t, c, receiver.Name)
	require.NoError(t, os.RemoveAll(receiver.Data))
	start(receiver.Name)
	progress := regexp.MustCompile(`on store-2: .*copied .* of .* from (store-\d), at .*/s, about .* left`)
	var source string
	harness.Eventually(t, func() error {
		out, _ := harness.Run(t, fanout("status", "--url", c.Node("query-0").URL())...)
		if match := progress.FindStringSubmatch(out); match != nil {
			source = match[1]
			return nil
		}
		return fmt.Errorf("the status shows no progress:\n%s", out)
	})
	pause(receiver.Name)

	awaitPercent(35)
	fetched := fetchedBy(t, c, receiver.Name)
	kill(t, c, receiver.Name)
	start(receiver.Name)

	awaitPercent(50)
	pause(source)
	kill(t, c, source)
	start(source)

	awaitWhole(t, c)
	require.Less(t, fetched+fetchedBy(t, c, receiver.Name), size*115/100)
	harness.Eventually(t, func() error {
		if left := bytesIn(t, c.Dir+"/store-*/raft/transit/*/*") + bytesIn(t, receiver.Data+"/raft/downloads/*/*"); left > 0 {
			return fmt.Errorf("%d bytes are left in transit", left)
		}
		return nil
	})
	requireRightAlone(t, c, receiver.Name)
}

// The emptied store is one of only two voters, and all stores have restarted.
func TestNoQueryOrWriteWaitsForARefill(t *testing.T) {
	t.Parallel()
	c, size := seededTriple(t)
	kill(t, c, "store-2")
	harness.Eventually(t, func() error {
		if metrics := c.Via("store-0").Get("/metrics").Body; len(regexp.MustCompile(`(?m)^fanout_replica_voters\S* 2$`).FindAllString(metrics, -1)) < len(c.Shards) {
			return errors.New("store-2 still votes")
		}
		return nil
	})
	time.Sleep(time.Second) // for the change after that, which ends the demotion
	kill(t, c, "store-0", "store-1")
	emptied := c.Node("store-1")
	require.NoError(t, os.RemoveAll(emptied.Data))
	emptied.Argv = append(emptied.Argv, "--catch-up-rate", strconv.Itoa(size/300))
	for _, n := range c.Role("store") {
		harness.Start(t, n.Argv...)
	}
	harness.Eventually(t, func() error { return c.Write(harness.Sample(time.Now(), 1, "new")).Err() })
	harness.Eventually(t, func() error { return c.Strong().Query("count(new)", time.Now()).Err() })
	harness.MustRun(t, lab("check", "--dir", c.Dir, "--uncached", "--range", "1h", "--step", "1m", "--query", flagship)...)
	require.Error(t, c.Via(emptied.Name).Get("/-/ready").Err(), "the copy is over, so the test shows nothing")
}

func TestADamagedStoreFetchesOnlyTheFilesThatItLacks(t *testing.T) {
	t.Parallel()
	c, size := seededTriple(t)
	node := c.Node("store-2")
	kill(t, c, node.Name)
	indexes, err := filepath.Glob(node.Data + "/shard-*/*.index")
	require.NoError(t, err)
	lacked := bytesIn(t, node.Data+"/shard-*/*.index")
	require.Less(t, lacked, size/2)
	for _, path := range indexes {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.Remove(path)) // the seeder's replicas share their files
		require.NoError(t, os.WriteFile(path, flipBit(data)[:len(data)-1], 0o644))
	}
	c.Restart(node.Name)
	require.Less(t, fetchedBy(t, c, node.Name), lacked+size/10)
	requireRightAlone(t, c, node.Name)
}

// The replicas of a store share one log, which is normally cut at five sixteenths of the memory limit.
func TestAStoreCutsItsLogWhileOneReplicaWaitsForACopy(t *testing.T) {
	t.Parallel()
	const cutAt, memoryLimit = 128 << 20, "409MiB"
	c, _ := seededTriple(t)
	node := c.Node("store-2")
	kill(t, c, node.Name)
	require.NoError(t, os.RemoveAll(node.Data+"/shard-0"))
	node.Argv = append(node.Argv, "--catch-up-rate", "1KiB")
	limit := slices.Index(node.Argv, "--memory-limit")
	require.Positive(t, limit)
	node.Argv[limit+1] = memoryLimit
	p, err := node.Start()
	require.NoError(t, err)
	t.Cleanup(func() { p.Stop(0) })
	const written = "fanout_log_written_bytes_total"
	harness.Eventually(t, func() error { // A store is healthy before it has opened its log.
		if r := c.Via(node.Name).Get("/metrics"); !strings.Contains(r.Body, "\n"+written+" ") {
			return fmt.Errorf("the store has no %s: %.200s", written, r.Body)
		}
		return nil
	})

	for bytesMetric(t, c, node.Name, written) < cutAt+96<<20 {
		var series []prompb.TimeSeries
		for range 60 {
			var text strings.Builder // new each time, since only a series' first entry has its labels
			for text.Len() < 50_000 {
				text.WriteString(rand.Text())
			}
			series = append(series, harness.Sample(time.Now(), 1, "bulky", "text", text.String()))
		}
		harness.Eventually(t, func() error { return c.Write(series...).Err() })
	}
	harness.Eventually(t, func() error {
		if size := bytesIn(t, node.Data+"/raft/log/*"); size == 0 || size > cutAt+32<<20 {
			return fmt.Errorf("the log has %d bytes", size)
		}
		return nil
	})
	require.Contains(t, c.Via(node.Name).Get("/-/ready").Body, "shard 0", "the copy is still under way")
}

func TestARefillNeedsNoRoomForTwoCopies(t *testing.T) {
	t.Parallel()
	c, size := seededTriple(t)
	disk := t.TempDir()
	if out, err := harness.Run(t, "mount", "-t", "tmpfs", "-o", fmt.Sprint("size=", size*5/4+2<<20), "fanout-test", disk); err != nil {
		t.Skipf("cannot mount a small disk: %v: %s", err, out)
	}
	t.Cleanup(func() { require.NoError(t, exec.Command("umount", "--lazy", disk).Run()) })
	node := c.Node("store-2")
	kill(t, c, node.Name)
	require.NoError(t, os.CopyFS(disk, os.DirFS(node.Data)))
	node.Argv[slices.Index(node.Argv, "--data")+1] = disk
	spoil(t, disk+"/shard-*/*.block", func(data []byte) []byte { return data[:len(data)-1] })
	c.Restart(node.Name)
	requireRightAlone(t, c, node.Name)
}

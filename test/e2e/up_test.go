package e2e

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/test/harness"
)

func TestUpDescribesItsNodesAndStopsThemAll(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "4", "--queries", "3", "--memory-limit", "256MiB", "--query-memory-limit", "512MiB")
	require.Len(t, c.Role("store"), 4)
	require.Len(t, c.Role("query"), 3)
	require.Len(t, c.Shards, 4)
	for _, holders := range c.Shards {
		var zones []string
		for _, name := range holders {
			zones = append(zones, c.Node(name).Zone)
		}
		require.ElementsMatch(t, []string{"a", "b", "c"}, zones)
	}
	for _, n := range c.Nodes {
		require.True(t, filepath.IsAbs(n.Data) && filepath.IsAbs(n.Argv[0]), n)
		require.DirExists(t, n.Data)
		require.Contains(t, n.Argv, map[string]string{"store": "256MiB", "query": "512MiB"}[string(n.Role)])
		c.Via(n.Name).Get("/-/healthy").OK()
		c.Via(n.Name).Get("/-/ready").OK()
		require.Contains(t, c.Via(n.Name).Get("/metrics").OK().Body, "\nfanout_ready 1\n")
		require.Equal(t, http.StatusNotFound, c.Via(n.Name).Get("/debug/pprof/").Code)
	}

	// No waiting: cluster.json means that writes and queries work, on every query node.
	now := time.Now()
	c.Write(harness.Sample(now, 7, "x")).OK()
	for _, n := range c.Role("query") {
		require.EqualValues(t, 7, c.Via(n.Name).Strong().Query("x", now).Vector()[0].Value)
	}

	out, err := harness.Run(t, fanout("up", "--dir", c.Dir, "--listen", "127.0.0.1:0")...)
	require.Error(t, err)
	require.Contains(t, out, "in use by another Fanout process")
	require.FileExists(t, filepath.Join(c.Dir, "cluster.json"))

	c.Signal(syscall.SIGSTOP, "store-1")
	c.Stop()
	require.True(t, c.Launcher.Outcome().Success())
	require.NoFileExists(t, filepath.Join(c.Dir, "cluster.json"))
	for _, n := range c.Nodes {
		require.ErrorIs(t, n.Signal(0), syscall.ESRCH, n.Name)
	}
}

func TestArgvStartsANodeOnAnEmptyDisk(t *testing.T) {
	skipAmid(t, "retired", newQueryNodeWaits)
	t.Parallel()
	c := small(t)
	now := time.Now()
	c.Write(harness.Sample(now, 7, "x")).OK()
	c.Signal(syscall.SIGKILL, "store-0", "query-0")
	harness.Eventually(t, func() error { return os.RemoveAll(c.Node("store-0").Data) })
	require.NoError(t, os.RemoveAll(c.Node("query-0").Data))
	c.Restart("store-0", "query-0")

	c.Signal(syscall.SIGKILL, "store-1", "store-2")
	harness.Eventually(t, func() error { return c.Uncached().Query("x", now).Err() })
	require.EqualValues(t, 7, c.Uncached().Query("x", now).Vector()[0].Value)
}

func TestKillingEverythingInMidWriteLosesNothing(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux ends the nodes along with fanout up")
	}
	const writers, seriesEach = 4, 30
	c := harness.Up(t)
	start := time.Now().Add(-time.Hour).Truncate(time.Second)
	var acknowledged [writers]atomic.Int64 // rounds; round i is sample i of each series
	var wg sync.WaitGroup
	for w := range writers {
		wg.Go(func() {
			for round := 0; ; round++ {
				var batch []prompb.TimeSeries
				for s := range seriesEach {
					batch = append(batch, harness.Sample(start.Add(time.Duration(round)*time.Millisecond), float64(round), "x", "w", fmt.Sprint(w), "s", fmt.Sprint(s)))
				}
				if c.Write(batch...).Err() != nil {
					return
				}
				acknowledged[w].Add(1)
			}
		})
	}
	harness.Eventually(t, func() error {
		for w := range writers {
			if n := acknowledged[w].Load(); n < 50 {
				return fmt.Errorf("writer %d has had %d rounds", w, n)
			}
		}
		return nil
	})
	for _, n := range c.Role("store") {
		c.Signal(syscall.SIGKILL, n.Name)
	}
	c.Launcher.Stop(0) // The query nodes must go with it, and cluster.json stays behind.
	wg.Wait()

	c = harness.UpIn(t, c.Dir)
	for w := range writers {
		rounds := int(acknowledged[w].Load())
		stored := c.Query(fmt.Sprintf(`x{w="%d"}[2h]`, w), time.Now()).Matrix()
		require.Len(t, stored, seriesEach)
		for _, s := range stored {
			require.Contains(t, []int{rounds, rounds + 1}, len(s.Values), "%s: only the write in flight may go either way", s.Metric)
			for i, p := range s.Values {
				require.EqualValues(t, i, p.Value, s.Metric)
			}
		}
	}
}

func TestBadInputChangesNothing(t *testing.T) {
	t.Parallel()
	busy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer busy.Close()
	dir := filepath.Join(t.TempDir(), "cluster")
	for _, c := range [][3]string{
		{"--stores", "2", `--stores: "2" is not a whole number of 3 or more`},
		{"--queries", "0", "--queries"},
		{"--late-window", "5s", `--late-window: "5s" is not a duration of 30s or more`},
		{"--retention", "1h", "must be at least --late-window"},
		{"--memory-limit", "lots", "such as 256MiB"},
		{"--enable-feature", "teleport", "teleport"},
		{"--listen", "9090", "choose another host:port"},
		{"--listen", busy.Addr().String(), "address already in use"},
		{"--shards", "4", "unknown long flag '--shards'"},
	} {
		out, err := harness.Run(t, fanout("up", "--dir", dir, c[0], c[1])...)
		require.Error(t, err, c)
		require.Contains(t, out, c[2])
		require.NoDirExists(t, dir, c)
	}
}

func TestFoldersOfOtherClustersAreRefused(t *testing.T) {
	skipAmid(t, "retired", "the topology has the six stores that it expects to be refused")
	t.Parallel()
	ours, theirs := small(t), small(t)
	ours.Stop()
	theirs.Stop()

	out, err := harness.Run(t, fanout("up", "--dir", ours.Dir, "--stores", "6", "--listen", "127.0.0.1:0")...)
	require.Error(t, err)
	require.Contains(t, out, "a cluster of 3 stores, not 6")

	data := ours.Node("store-1").Data
	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, os.Rename(theirs.Node("store-1").Data, data))
	before := contents(t, data)
	out, err = harness.Run(t, fanout("up", "--dir", ours.Dir, "--listen", "127.0.0.1:0")...)
	require.Error(t, err)
	require.Contains(t, out, "store-1 did not start")
	require.Regexp(t, "fanout store: .*cluster", out)
	require.Equal(t, before, contents(t, data))
	require.NoFileExists(t, filepath.Join(ours.Dir, "cluster.json"))
}

func TestAQueryNodeDoesNotStartWhileItCannotReadItsHistories(t *testing.T) {
	t.Parallel()
	c := small(t)
	c.Stop()
	path := filepath.Join(c.Node("query-0").Data, "histories")
	require.NoError(t, os.RemoveAll(path))
	require.NoError(t, os.Symlink(path, path))
	out, err := harness.Run(t, fanout("up", "--dir", c.Dir, "--listen", "127.0.0.1:0")...)
	require.Error(t, err)
	require.Contains(t, out, "query-0 did not start")
	require.Contains(t, out, "move that file away")
}

func TestInitIsRefusedBesideAClusterThatRunsOnOtherStores(t *testing.T) {
	skipAmid(t, "behind", "no founder may be late after a split")
	t.Parallel()
	c := small(t)
	layout, err := topology.Load(filepath.Join(c.Dir, "topology.yaml"))
	require.NoError(t, err)
	layout.Version = 1
	initStore := func(name string) (string, error) {
		dir := t.TempDir()
		require.NoError(t, layout.Save(filepath.Join(dir, "topology.yaml")))
		return harness.Run(t, fanout("init", "--name", name, "--topology", filepath.Join(dir, "topology.yaml"), "--data", filepath.Join(dir, "data"))...)
	}
	out, err := initStore("store-0")
	require.NoError(t, err, "a founder may be late: %s", out)

	added := topology.Node{Name: "new", Role: topology.Store, Zone: layout.Nodes[0].Zone}
	layout.Nodes, layout.Shards[0][0] = append(layout.Nodes, added), "new"
	out, err = initStore("new")
	require.Error(t, err)
	require.Contains(t, out, "is running with the shards on other stores")
}

// contents describes every file under dir.
func contents(t *testing.T, dir string) (files []string) {
	require.NoError(t, filepath.Walk(dir, func(path string, info os.FileInfo, err error) error {
		if err == nil {
			files = append(files, fmt.Sprint(path, info.Size(), info.ModTime()))
		}
		return err
	}))
	return files
}

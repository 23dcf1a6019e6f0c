package harness

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/lab/inject"
)

// A Cluster is one run of `fanout up`. As a Client it talks to the first query node.
type Cluster struct {
	*launch.Cluster
	Client
	Dir string
	// Launcher is the `fanout up` process.
	Launcher *launch.Process

	mu      sync.Mutex
	started []*launch.Process // by Start, and so not by Launcher
}

// Up starts a new cluster, with flags for `fanout up`.
func Up(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	return UpIn(t, t.TempDir(), flags...)
}

// UpShifted is Up with nodes that heed ShiftClocks.
func UpShifted(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	return up(t, Program("fanout-shifted"), t.TempDir(), flags)
}

// UpIn starts the cluster in dir.
func UpIn(t testing.TB, dir string, flags ...string) *Cluster {
	t.Helper()
	return up(t, Program("fanout"), dir, flags)
}

// UpWith is UpIn with another of the builds that Program knows.
func UpWith(t testing.TB, program, dir string, flags ...string) *Cluster {
	t.Helper()
	return up(t, Program(program), dir, flags)
}

// UpInstalled is UpIn with the program at a path.
func UpInstalled(t testing.TB, path, dir string, flags ...string) *Cluster {
	t.Helper()
	return up(t, path, dir, flags)
}

func up(t testing.TB, program, dir string, flags []string) *Cluster {
	t.Helper()
	t.Cleanup(func() {
		logs, _ := filepath.Glob(filepath.Join(dir, "logs", "*.log"))
		for _, log := range logs {
			review(t, log)
		}
	})
	argv := append([]string{program, "up", "--dir", dir, "--listen", "127.0.0.1:0"}, flags...)
	stale := publishedAt(dir) // by a launcher that was killed
	launcher, err := launch.Start(filepath.Join(dir, "logs", "up.log"), argv...)
	require.NoError(t, err)
	c := &Cluster{Dir: dir, Launcher: launcher}
	t.Cleanup(c.Stop)
	Eventually(t, func() error {
		select {
		case <-launcher.Done():
			t.Fatalf("fanout up ended, %s:\n%s", launcher.Outcome(), launcher.Tail(10))
		default:
		}
		if at := publishedAt(dir); at.IsZero() || at.Equal(stale) {
			return errors.New("fanout up is not ready")
		}
		return nil
	})
	c.Cluster, err = launch.ReadCluster(dir)
	require.NoError(t, err)
	c.Client = NewClient(t, c.Role("query")[0].URL())
	return c
}

// publishedAt returns when dir's cluster.json was written, or zero if there is none.
func publishedAt(dir string) time.Time {
	info, err := os.Stat(filepath.Join(dir, "cluster.json"))
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

// Stop ends the cluster as SIGTERM does.
func (c *Cluster) Stop() {
	c.Launcher.Stop(time.Minute)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.started {
		p.Stop(time.Minute)
	}
}

// Via returns a client of the named node.
func (c *Cluster) Via(name string) Client { return NewClient(c.t, c.Node(name).URL()) }

// Zone names the stores of a zone.
func (c *Cluster) Zone(zone string) []string {
	var names []string
	for _, n := range inject.Zone(c.Cluster, zone) {
		names = append(names, n.Name)
	}
	return names
}

// Signal sends sig to the named nodes.
func (c *Cluster) Signal(sig syscall.Signal, names ...string) {
	c.t.Helper()
	for _, name := range names {
		require.NoError(c.t, c.Node(name).Signal(sig), name)
	}
}

// ShiftClocks sets the wall clocks of nodes so far ahead of the true time. It
// has an effect on those that run Program("fanout-shifted"), now or later.
func (c *Cluster) ShiftClocks(by time.Duration, names ...string) {
	c.t.Helper()
	for _, name := range names {
		require.NoError(c.t, os.WriteFile(c.Node(name).Data+".clock", []byte(by.String()), 0o600))
	}
}

// Start runs the argv of nodes that have been killed.
func (c *Cluster) Start(names ...string) {
	c.t.Helper()
	for _, name := range names {
		n := c.Node(name)
		lock, err := launch.Lock(n.Data) // It waits for the old process to go.
		if err == nil {
			lock.Close()
		}
		p, err := n.Start()
		require.NoError(c.t, err)
		c.t.Cleanup(func() { p.Stop(0) })
		c.mu.Lock()
		c.started = append(c.started, p)
		c.mu.Unlock()
	}
}

// Restart is Start, and waits until the nodes are ready.
func (c *Cluster) Restart(names ...string) {
	c.t.Helper()
	c.Start(names...)
	ctx, cancel := context.WithTimeout(c.t.Context(), Patience)
	defer cancel()
	for _, name := range names {
		require.NoError(c.t, c.Node(name).WaitReady(ctx))
	}
}

package launch

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

func makeFolder(dataDir string, _ *topology.Topology, _ string) error {
	return os.Mkdir(dataDir, 0o755)
}

func TestFolderHasOneOwner(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, err := openFolder(dir)
	require.ErrorIs(t, err, errNoCluster)

	f, err := Create(dir, 4, makeFolder)
	require.NoError(t, err)
	_, err = openFolder(dir)
	require.ErrorContains(t, err, "in use")
	require.NoError(t, f.Close())

	_, err = Create(dir, 4, makeFolder)
	require.ErrorContains(t, err, "already holds a cluster")
	again, err := openFolder(dir)
	require.NoError(t, err)
	defer again.Close()
	require.Equal(t, f.Topology, again.Topology)
}

func TestFailedCreateLeavesNothing(t *testing.T) {
	dir := t.TempDir()
	_, err := Create(dir, 6, func(dataDir string, t *topology.Topology, name string) error {
		if name == "store-4" {
			return errors.New("disk full")
		}
		return makeFolder(dataDir, t, name)
	})
	require.ErrorContains(t, err, "disk full")
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestCreateSparesDataWithoutTopology(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(dir, "store-1"), 0o755))
	_, err := Create(dir, 3, makeFolder)
	require.ErrorContains(t, err, "no topology.yaml")
	require.DirExists(t, filepath.Join(dir, "store-1"))
}

// The two clusters search from the same port, and no node is listening yet.
func TestClustersNeverSharePorts(t *testing.T) {
	a, b := NewPorts("same"), NewPorts("same")
	defer a.Release()
	defer b.Release()
	seen := map[string]bool{}
	for range 20 {
		for _, p := range []*Ports{a, b} {
			addr, err := p.Claim()
			require.NoError(t, err)
			require.False(t, seen[addr], addr)
			seen[addr] = true
		}
	}
}

func TestBusyPortIsPassedOver(t *testing.T) {
	first := NewPorts(t.Name())
	busy, err := first.Claim()
	require.NoError(t, err)
	l, err := net.Listen("tcp", busy)
	require.NoError(t, err)
	defer l.Close()
	first.Release()

	second := NewPorts(t.Name())
	defer second.Release()
	addr, err := second.Claim()
	require.NoError(t, err)
	require.NotEqual(t, busy, addr)
}

func TestPausedProcessEndsGracefully(t *testing.T) {
	n := Node{Name: "sleeper", Log: filepath.Join(t.TempDir(), "log"), Argv: []string{"sh", "-c", `trap "exit 0" TERM; kill -STOP $$; exit 1`}}
	p, err := n.Start()
	require.NoError(t, err)
	var status syscall.WaitStatus
	_, err = syscall.Wait4(n.PID, &status, syscall.WUNTRACED, nil)
	require.NoError(t, err)
	p.Stop(time.Minute)
	require.True(t, p.Outcome().Success(), p.Outcome())
}

func TestCrashesAreFoundInALog(t *testing.T) {
	log := filepath.Join(t.TempDir(), "log")
	for _, crash := range []string{"", "WARNING: DATA RACE\n", "panic: no\n", "panic serving 127.0.0.1\n", "fatal error: no\n"} {
		require.NoError(t, os.WriteFile(log, []byte("level=info msg=ready\n"+crash), 0o600))
		require.Equal(t, crash, Crash(log))
	}
}

func TestAQueryNodeThatOthersCanReachGetsAnAdminPortAndNoLocalFlags(t *testing.T) {
	for listen, exposed := range map[string]bool{"127.0.0.1:0": false, "localhost:9090": false, "[::1]:9090": false, "0.0.0.0:9090": true, ":9090": true, "[::]:0": true, "192.0.2.1:9090": true} {
		f, err := Create(t.TempDir(), 3, func(string, *topology.Topology, string) error { return nil })
		require.NoError(t, err)
		defer f.Close()
		ports := NewPorts(f.Path)
		defer ports.Release()
		c, err := f.prepare(Config{Listen: listen, LocalFlags: []string{"--local"}, ExposedFlags: []string{"--exposed"}}, ports)
		require.NoError(t, err)
		first, second := c.Node("query-0"), c.Node("query-1")
		require.Contains(t, second.Argv, "--local")
		require.Equal(t, []bool{!exposed, exposed}, []bool{slices.Contains(first.Argv, "--local"), slices.Contains(first.Argv, "--exposed")}, listen)
		if exposed {
			require.Equal(t, []string{"--admin-listen", first.AdminClient().URL.Host}, first.Argv[len(first.Argv)-2:])
			require.Regexp(t, `^127\.0\.0\.1:`, first.Admin)
		}
	}
}

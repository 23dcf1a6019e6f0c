package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/snapshot"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
)

const patience = 30 * time.Second

// seedData is what the shard holds before its log begins: several pieces of a snapshot.
var seedData = strings.Repeat("seed", snapshot.PieceBytes/4)

// A fileMachine is a list of strings. Its file has its index on the first line.
type fileMachine struct {
	path string

	mu               sync.Mutex
	applied, durable uint64
	lines            []string
}

func (m *fileMachine) load() {
	m.mu.Lock()
	defer m.mu.Unlock()
	b, _ := os.ReadFile(m.path)
	lines := strings.Split(string(b), "\n")
	m.durable, _ = strconv.ParseUint(lines[0], 10, 64)
	m.applied, m.lines = m.durable, lines[1:]
}

func (m *fileMachine) Apply(e Entry) (any, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.applied = e.Index; len(e.Data) > 0 {
		m.lines = append(m.lines, string(e.Data))
	}
	return len(m.lines), nil
}

func (m *fileMachine) Checkpoint() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.durable = m.applied
	text := fmt.Sprint(m.applied, "\n", strings.Join(m.lines, "\n"))
	return errors.Join(os.WriteFile(m.path+".new", []byte(text), 0o666), os.Rename(m.path+".new", m.path))
}

func (m *fileMachine) Durable() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.durable
}

func (m *fileMachine) Snapshot(dir string) (uint64, error) {
	return m.Durable(), os.Link(m.path, filepath.Join(dir, snapshot.ManifestFile))
}

func (m *fileMachine) Restore(dir string) error {
	defer m.load()
	return os.Rename(filepath.Join(dir, snapshot.ManifestFile), m.path)
}

// Bear and Shed keep every line, and add one that names the split.
func (m *fileMachine) Bear(s Split, child Machine) error {
	c := child.(*fileMachine)
	c.mu.Lock()
	c.applied, c.lines = s.Index, append(slices.Clone(m.lines), fmt.Sprint("born as ", s.Child))
	c.mu.Unlock()
	return c.Checkpoint()
}

func (m *fileMachine) Shed(s Split) error {
	_, err := m.Apply(Entry{Index: s.Index, Data: fmt.Append(nil, "shed ", s.Child)})
	return err
}

func (m *fileMachine) Reload() error                     { return ErrCorrupt }
func (m *fileMachine) Reuse(string, string) bool         { return false }
func (m *fileMachine) Clear() error                      { return m.Wipe() }
func (m *fileMachine) Tick() []byte                      { return nil }
func (*fileMachine) Preface(uint64) (int64, bool)        { return 0, false }
func (m *fileMachine) Trace() []byte                     { return nil }
func (m *fileMachine) LeadsTo([]byte) bool               { return true }
func (m *fileMachine) TraceOf(string) []byte             { return nil }
func (m *fileMachine) Shows([]byte, uint64, uint64) bool { return true }
func (m *fileMachine) Unloaded() bool                    { return false }
func (m *fileMachine) Wipe() error                       { return os.Remove(m.path) }
func (m *fileMachine) Close() error                      { return nil }

// A cluster is one shard on real files.
type cluster struct {
	testing.TB
	network  *transporttest.Network // nil for real sockets
	link     *slowLink              // may be nil
	logBytes int64
	dir      string
	topology *topology.Topology
	nodes    map[string]*Node
	stop     map[string]func()
	want     []string
}

// withCluster runs test in a bubble.
func withCluster(t *testing.T, test func(*testing.T, *cluster)) { withSlowLink(t, nil, test) }

func withSlowLink(t *testing.T, link *slowLink, test func(*testing.T, *cluster)) {
	bubble.Test(t, func(t *testing.T) { test(t, startCluster(t, new(transporttest.Network), link, 16<<10)) })
}

func startCluster(t testing.TB, network *transporttest.Network, link *slowLink, logBytes int64) *cluster {
	c := &cluster{TB: t, network: network, link: link, logBytes: logBytes, dir: t.TempDir(), nodes: map[string]*Node{}, stop: map[string]func(){}, want: []string{seedData}}
	c.topology = &topology.Topology{Shards: [][]string{{"a", "b", "c"}}}
	for _, name := range c.topology.Shards[0] {
		require.NoError(t, Found(c.folder(name), name, c.topology.Shards))
		m := &fileMachine{path: c.folder(name) + "/machine", applied: FoundingIndex, lines: c.want}
		require.NoError(t, m.Checkpoint())
		c.start(name)
	}
	t.Cleanup(func() {
		for _, stop := range c.stop {
			stop()
		}
	})
	return c
}

func (c *cluster) folder(name string) string { return filepath.Join(c.dir, name) }

func (c *cluster) listen(name string) (l net.Listener, address string) {
	if c.network != nil {
		return c.network.Listen(name), name
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c, err)
	return l, l.Addr().String()
}

func (c *cluster) start(name string) {
	l, address := c.listen(name)
	others := slices.DeleteFunc(slices.Clone(c.topology.Nodes), func(n topology.Node) bool { return n.Name == name })
	c.topology = &topology.Topology{Version: c.topology.Version, Shards: c.topology.Shards, Splits: c.topology.Splits, Nodes: append(others, topology.Node{Name: name, Role: topology.Store, RPC: address})}
	for _, n := range c.nodes {
		n.cfg.Peers.SetTopology(c.topology)
	}
	id := transport.Identity{Cluster: c.dir, Node: name}
	server, peers := transport.NewServer(id), transport.NewPeers(id, c.topology)
	if c.network != nil {
		peers.Dial = func(ctx context.Context, to string) (net.Conn, error) {
			conn, err := c.network.Dial(ctx, to)
			return c.link.wrap(conn, name, to), err
		}
	}
	n, err := Start(Config{
		Name: name, Dir: c.folder(name), Topology: c.topology, Peers: peers, Server: server, Now: time.Now, LogBytes: c.logBytes,
		Logger: slog.New(slog.NewTextHandler(c.Output(), nil)).With("node", name),
		SetAside: func(_ int, fill func(dir, machineDir string) error) (string, error) {
			return "", fill(c.TempDir(), c.TempDir())
		},
		Open: func(shard int) (Machine, error) {
			if os.Remove(c.folder(name)+".fails-once") == nil {
				return nil, os.ErrPermission
			}
			m := &fileMachine{path: c.folder(name) + "/machine" + strings.Repeat("+", shard)}
			m.load()
			return m, nil
		},
	})
	require.NoError(c, err)
	go server.Serve(l)
	c.nodes[name] = n
	c.stop[name] = func() {
		require.NoError(c, n.Close())
		server.Close()
		peers.Close()
		delete(c.nodes, name)
		delete(c.stop, name)
	}
}

func (c *cluster) eventually(what string, f func() bool) {
	c.Helper()
	for start := time.Now(); !f(); time.Sleep(5 * time.Millisecond) {
		require.Less(c, time.Since(start), patience, "waiting until %s", what)
	}
}

// write adds n lines. It tries again only after errors that promise no effect.
func (c *cluster) write(n int) {
	for range n {
		line := fmt.Sprintf("%01000d", len(c.want))
		c.want = append(c.want, line)
		c.eventually("a write succeeds", func() bool {
			for _, node := range c.nodes {
				_, result, err := node.Group(0).Propose(c.Context(), []byte(line))
				if _, refused := errors.AsType[*NotLeaderError](err); !refused {
					require.NoError(c, err)
					require.Equal(c, len(c.want), result)
					return true
				}
			}
			return false
		})
	}
}

func (c *cluster) requireAllWritten(names ...string) {
	c.Helper()
	for _, name := range names {
		c.eventually(name+" serves", func() bool {
			g := c.nodes[name].Group(0)
			if g == nil || c.nodes[name].Ready() != nil {
				return false
			}
			_, err := g.ReadIndex(c.Context())
			return err == nil
		})
		m := c.nodes[name].Group(0).Machine().(*fileMachine)
		m.mu.Lock()
		equal := slices.Equal(c.want, m.lines)
		m.mu.Unlock()
		require.True(c, equal, "%s differs from what was acknowledged", name)
	}
}

func TestWritesSurviveCompactionAndRestart(t *testing.T) {
	withCluster(t, func(t *testing.T, c *cluster) {
		c.write(60)
		c.eventually("the log is cut", func() bool {
			files, err := logIn(c.folder("a")).List()
			return err == nil && len(files) <= keptSegments
		})
		for _, stop := range c.stop {
			stop()
		}
		require.ErrorContains(t, Found(c.folder("a"), "a", c.topology.Shards), "already belongs")
		c.start("a")
		c.start("b")
		c.eventually("a waits for c", func() bool { return c.nodes["a"].Group(0).Status().Problem == "waiting to compare logs with c" })
		c.start("c")
		c.requireAllWritten("a", "b", "c")
	})
}

func TestAnEmptyDiskGetsWhatTheLogNeverHeld(t *testing.T) {
	withCluster(t, func(t *testing.T, c *cluster) {
		c.write(3)
		c.nodes["a"].HandOver(t.Context())
		require.False(t, c.nodes["a"].Group(0).Status().Leader)
		c.stop["a"]()
		require.NoError(t, os.RemoveAll(c.folder("a")))
		c.write(3)
		c.start("a")
		c.requireAllWritten("a")
	})
}

func TestACorruptMachineIsReplaced(t *testing.T) {
	withCluster(t, func(t *testing.T, c *cluster) {
		c.write(3)
		c.requireAllWritten("b")
		m := c.nodes["b"].Group(0).Machine().(*fileMachine)
		m.mu.Lock()
		m.lines[0] = "flipped"
		m.mu.Unlock()
		c.nodes["b"].Group(0).ReportCorrupt(errors.New("bad checksum"))
		c.eventually("it is restored", func() bool {
			m.mu.Lock()
			defer m.mu.Unlock()
			return m.lines[0] == seedData
		})
		c.requireAllWritten("b")
	})
}

func TestTwoLostDisksWaitForAnOperator(t *testing.T) {
	withCluster(t, func(t *testing.T, c *cluster) {
		c.write(3)
		c.requireAllWritten("c")
		for _, name := range []string{"a", "b"} {
			c.stop[name]()
			require.NoError(t, os.RemoveAll(c.folder(name)))
		}
		c.start("a")
		c.start("b")
		c.eventually("c asks for help", func() bool {
			return strings.Contains(c.nodes["c"].Group(0).Status().Problem, "fanout recover --shard 0")
		})
		require.Error(t, c.nodes["a"].Ready())
		require.NoError(t, Recover(t.Context(), c.folder("c"), 0))
		c.requireAllWritten("a", "b", "c")
	})
}

func TestAReplicaMoves(t *testing.T) {
	withCluster(t, func(t *testing.T, c *cluster) {
		c.write(3)
		c.topology = &topology.Topology{Nodes: c.topology.Nodes, Shards: [][]string{{"d", "b", "c"}}}
		c.start("d")
		for _, n := range c.nodes {
			n.Place(c.topology)
		}
		c.eventually("a lets go", func() bool { return c.nodes["a"].Group(0) == nil })
		require.NoFileExists(t, c.folder("a")+"/machine")
		c.stop["a"]()
		c.stop["b"]()
		c.write(3)
		c.requireAllWritten("c", "d")
	})
}

func TestAShardThatCouldNotBeOpenedIsTriedAgain(t *testing.T) {
	withCluster(t, func(t *testing.T, c *cluster) {
		c.write(3)
		c.start("d")
		require.NoError(t, os.WriteFile(c.folder("d")+".fails-once", nil, 0o644))
		c.topology = &topology.Topology{Nodes: c.topology.Nodes, Shards: [][]string{{"d", "b", "c"}}}
		for _, n := range c.nodes {
			n.Place(c.topology)
		}
		c.eventually("a lets go", func() bool { return c.nodes["a"].Group(0) == nil })
		c.requireAllWritten("d")
	})
}

func FuzzEnvelope(f *testing.F) {
	f.Add((&envelope{incarnation: 1, reports: map[int]*report{3: {configuration: configuration{index: 1, holders: []string{"a", "b"}, voters: []string{"a", "b"}}}}}).encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if v, err := decodeEnvelope(b); err == nil && len(v.reports) < 2 {
			again, err := decodeEnvelope(v.encode())
			require.NoError(t, err)
			require.True(t, bytes.Equal(v.encode(), again.encode()))
		}
	})
}

// BenchmarkPropose commits entries of 1 kB through three nodes with real sockets and syncs.
func BenchmarkPropose(b *testing.B) {
	for _, writers := range []int{1, 64} {
		b.Run(fmt.Sprint(writers, " writers"), func(b *testing.B) {
			c := startCluster(b, nil, nil, defaultLogBytes)
			g, data := c.nodes["a"].Group(0), make([]byte, 1000)
			c.eventually("a leads", func() bool { return g.Status().Leader })
			b.ResetTimer()
			var all errgroup.Group
			all.SetLimit(writers)
			for range b.N {
				all.Go(func() error {
					_, _, err := g.Propose(b.Context(), data)
					return err
				})
			}
			require.NoError(b, all.Wait())
		})
	}
}

func TestAShardSplitsIntoFour(t *testing.T) {
	withCluster(t, func(t *testing.T, c *cluster) {
		c.write(3)
		four, err := c.topology.SplitTo(4)
		require.NoError(t, err)
		for _, n := range c.nodes {
			n.Place(four)
		}
		requireSplit := func() {
			for shard, ends := range [][]string{{"shed 1", "shed 2"}, {"born as 1", "shed 3"}, {"shed 1", "born as 2"}, {"born as 1", "born as 3"}} {
				c.eventually(fmt.Sprint("three stores serve shard ", shard), func() bool {
					serving := 0
					for _, n := range c.nodes {
						if g := n.Group(shard); g != nil && g.Status().Serving {
							_ = g.Split(t.Context()) // which only the leader can
							m := g.Machine().(*fileMachine)
							m.mu.Lock()
							serving += int(oneIf(slices.Equal(m.lines, slices.Concat(c.want, ends))))
							m.mu.Unlock()
						}
					}
					return serving == 3
				})
			}
		}
		requireSplit()

		c.topology = four
		for _, name := range []string{"a", "b", "c"} {
			c.stop[name]()
		}
		require.NoError(t, os.RemoveAll(c.folder("b")))
		for _, name := range []string{"a", "b", "c"} {
			c.start(name)
		}
		requireSplit()
	})
}

package launch

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/fanoutdb/fanout/internal/base/shm"
	"github.com/fanoutdb/fanout/internal/base/timerslack"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// prepare gives every node its addresses, and saves them in the topology.
func (f *Folder) prepare(cfg Config, ports *Ports) (*Cluster, error) {
	t := f.Topology
	stores := t.WithRole(topology.Store)
	// Query nodes hold nothing, so each run may have as many as it likes.
	layout, err := topology.New(len(stores), cmp.Or(cfg.Queries, len(t.WithRole(topology.Query)), DefaultQueries))
	if err != nil {
		return nil, err
	}
	nodes := append(stores, layout.WithRole(topology.Query)...)
	c := &Cluster{Shards: t.Shards}
	for i := range nodes {
		n := &nodes[i]
		if err := checkIdle(f.Data(n.Name)); err != nil {
			return nil, fmt.Errorf("%s is still running: %w", n.Name, err)
		}
		// An operator may put back a copy of the whole folder. If only some stores have gone back, the query nodes in it refuse them.
		if cfg.MarksDir != "" {
			if err := shm.Forget(cfg.MarksDir, f.Data(n.Name)); err != nil {
				return nil, err
			}
		}
		if err := ports.claimFor(n); err != nil {
			return nil, err
		}
		listen := n.HTTP
		if i == len(stores) {
			listen, n.HTTP = frontDoor(cfg.Listen, n.HTTP)
		}
		node := f.describe(cfg, *n, listen)
		if n.Role == topology.Query {
			if err := node.allow(cfg, listen, ports); err != nil {
				return nil, err
			}
		}
		c.Nodes = append(c.Nodes, node)
	}
	if slices.Equal(nodes, t.Nodes) {
		return c, nil
	}
	f.Topology = t.WithNodes(nodes)
	return c, f.Topology.Save(f.topologyPath())
}

// allow gives a query node the flags that depend on who can reach it, since it has no passwords.
func (n *Node) allow(cfg Config, listen string, ports *Ports) (err error) {
	if at, err := net.ResolveTCPAddr("tcp", listen); err == nil && at.IP.IsLoopback() {
		n.Argv = append(n.Argv, cfg.LocalFlags...)
		return nil
	}
	n.Admin, err = ports.Claim()
	n.Argv = slices.Concat(n.Argv, cfg.ExposedFlags, []string{"--admin-listen", n.Admin})
	return err
}

// checkIdle finds a node that somebody started by hand, and left running.
func checkIdle(dataDir string) error {
	lock, err := Lock(dataDir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return lock.Close()
}

// frontDoor returns the address that the first query node listens on, and the address by which this
// machine reaches it. If the flag's port is 0, the port of spare is used.
func frontDoor(flag, spare string) (listen, dial string) {
	host, port, _ := net.SplitHostPort(flag)
	if port == "0" || port == "" {
		_, port, _ = net.SplitHostPort(spare)
	}
	listen = net.JoinHostPort(host, port)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	return listen, net.JoinHostPort(host, port)
}

func (f *Folder) describe(cfg Config, n topology.Node, listen string) Node {
	argv := []string{
		cfg.Program, string(n.Role), "--name", n.Name, "--topology", f.topologyPath(), "--data", f.Data(n.Name),
		"--listen", listen, "--rpc-listen", n.RPC,
	}
	var m manners
	if n.Role == topology.Store {
		cores, stores := runtime.GOMAXPROCS(0), len(f.Topology.WithRole(topology.Store))
		argv = append(argv, "--cpus", strconv.Itoa(storeCPUs(cores, stores)))
		m = storeManners(cores, stores)
	}
	m.timerSlack = max(m.timerSlack, timerslack.Usual) // or the node would start twice to get it
	return Node{
		Name: n.Name, Role: n.Role, Zone: n.Zone, HTTP: n.HTTP, RPC: n.RPC,
		Data: f.Data(n.Name), Log: filepath.Join(f.Path, logFolder, n.Name+".log"),
		Argv: append(argv, cfg.Flags[n.Role]...), manners: m,
	}
}

// storeManners returns how each store gives way if it has no core to itself.
func storeManners(cores, stores int) (m manners) {
	const (
		// While a Go program is awake, its runtime's monitor thread naps for 20 µs at a time. In hundreds of
		// processes those naps are over half of the machine's context switches.
		crowdedSlack = 2 * time.Millisecond
		// The kernel shares cores by threads. One wide scan wakes dozens of stores, and would leave the two query
		// nodes too little to serve even what they have cached. At this niceness, six stores weigh as much as one thread.
		manyStores, niceness = 30, 8
	)
	if storeCPUs(cores, stores) > 1 {
		return m
	}
	m.timerSlack = crowdedSlack
	if stores >= manyStores {
		m.niceness = niceness
	}
	return m
}

// storeCPUs returns the threads that each store may run at once. If hundreds of Go runtimes each used
// every core, they would spend the machine on idle spinning and garbage collection. A query runs on a
// third of the stores. If that third alone outnumbers the cores, each store gets one thread. Otherwise
// that third should fill the machine, and each store gets at least three threads, so that Raft and
// heartbeats go on beside a scan.
func storeCPUs(cores, stores int) int {
	if stores > topology.Replicas*cores {
		return 1
	}
	return max(3, min(cores, (4*cores+stores-1)/stores))
}

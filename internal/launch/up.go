package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/topology"
)

// stopGrace is how long a node may take to end by itself. A node that is
// killed instead loses nothing that it has acknowledged.
const stopGrace = 8 * time.Second

// Config describes the cluster that Up runs.
type Config struct {
	Program string // the fanout binary; absolute
	Dir     string
	// Stores and Queries are 0 for what the folder has, or else the default.
	Stores, Queries int
	Listen          string // the first query node's address; port 0 is any free port
	// Flags follow each node's own name, paths and addresses.
	Flags  map[topology.Role][]string
	Init   InitFunc
	Logger *slog.Logger
}

// Up runs the cluster in cfg.Dir, which it makes if need be, until ctx ends.
// It does not restart a node that dies once the cluster is ready.
func Up(ctx context.Context, cfg Config) error {
	if err := checkListen(cfg.Listen); err != nil {
		return err
	}
	f, err := openOrCreate(cfg)
	if err != nil {
		return err
	}
	defer f.Close()
	published := filepath.Join(f.Path, clusterFile)
	if err := os.Remove(published); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	ports := NewPorts(f.Path)
	defer ports.Release()
	ports.hold(cfg.Listen)
	c, err := f.prepare(cfg, ports)
	if err != nil {
		return err
	}

	r := &run{cluster: c, log: cfg.Logger}
	defer os.Remove(published) // Only after the last node is gone.
	defer r.stop()
	if err := r.start(ctx); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	if err := c.write(f.Path); err != nil {
		return err
	}
	r.log.Info("the cluster is ready", "url", c.Role(topology.Query)[0].URL(), "nodes", published)
	r.watch(ctx)
	return nil
}

func checkListen(addr string) error {
	if err := checkFree(addr); err != nil {
		return fmt.Errorf("cannot use --listen %s: %w; choose another host:port, or port 0 for any free one", addr, err)
	}
	return nil
}

func openOrCreate(cfg Config) (*Folder, error) {
	f, err := openFolder(cfg.Dir)
	if errors.Is(err, errNoCluster) {
		return Create(cfg.Dir, cmp.Or(cfg.Stores, defaultStores), cfg.Init)
	}
	if err != nil {
		return nil, err
	}
	if has := len(f.Topology.WithRole(topology.Store)); cfg.Stores != 0 && cfg.Stores != has {
		f.Close()
		return nil, fmt.Errorf("%s holds a cluster of %d stores, not %d: leave out --stores, or choose another folder", cfg.Dir, has, cfg.Stores)
	}
	return f, nil
}

// prepare gives every node its addresses, and saves them in the topology.
func (f *Folder) prepare(cfg Config, ports *Ports) (*Cluster, error) {
	t := f.Topology
	stores := t.WithRole(topology.Store)
	// Query nodes hold nothing, so each run may have as many as it likes.
	layout, err := topology.New(len(stores), cmp.Or(cfg.Queries, len(t.WithRole(topology.Query)), defaultQueries))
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
		if n.HTTP, err = ports.Claim(); err != nil {
			return nil, err
		}
		if n.RPC, err = ports.Claim(); err != nil {
			return nil, err
		}
		listen := n.HTTP
		if i == len(stores) {
			listen, n.HTTP = frontDoor(cfg.Listen, n.HTTP)
		}
		c.Nodes = append(c.Nodes, f.describe(cfg, *n, listen))
	}
	if slices.Equal(nodes, t.Nodes) {
		return c, nil
	}
	t.Nodes = nodes
	t.Version++
	return c, t.Save(f.topologyPath())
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

// frontDoor returns the address that the first query node listens on, and the
// one by which this machine reaches it. spare lends its port in place of 0.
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
	cores, stores := runtime.GOMAXPROCS(0), len(f.Topology.WithRole(topology.Store))
	if n.Role == topology.Store {
		argv = append(argv, "--cpus", strconv.Itoa(storeCPUs(cores, stores)))
	} else if stores > topology.Replicas*cores && !slices.Contains(cfg.Flags[n.Role], "--scan-width") {
		// More scans than cores would starve pings, Raft and light queries alike.
		argv = append(argv, "--scan-width", strconv.Itoa(cores))
	}
	return Node{
		Name: n.Name, Role: n.Role, Zone: n.Zone, HTTP: n.HTTP, RPC: n.RPC,
		Data: f.Data(n.Name), Log: filepath.Join(f.Path, logFolder, n.Name+".log"),
		Argv: append(argv, cfg.Flags[n.Role]...),
	}
}

// storeCPUs shares a machine among stores. Hundreds of runtimes that each took
// it for their own would spend it on idle spinning and garbage collectors. A
// query runs on a third of the stores: if those alone outnumber the cores, each
// gets one thread. Otherwise they should still fill the machine, and have three
// at least, so that Raft and heartbeats go on beside a scan.
func storeCPUs(cores, stores int) int {
	if stores > topology.Replicas*cores {
		return 1
	}
	return max(3, min(cores, (4*cores+stores-1)/stores))
}

// A run is the processes of one cluster, in the order of its nodes.
type run struct {
	cluster   *Cluster
	processes []*Process
	log       *slog.Logger
}

// start returns once every node is ready, or one has died.
func (r *run) start(ctx context.Context) error {
	r.log.Info("starting nodes", "stores", len(r.cluster.Role(topology.Store)), "queries", len(r.cluster.Role(topology.Query)))
	for i := range r.cluster.Nodes {
		p, err := r.cluster.Nodes[i].Start()
		if err != nil {
			return err
		}
		r.processes = append(r.processes, p)
	}

	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var g errgroup.Group
	for i, p := range r.processes {
		n := &r.cluster.Nodes[i]
		go func() {
			select {
			case <-p.Done():
				fail(fmt.Errorf("%s did not start (%s). %s ends with:\n%s", n.Name, p.Outcome(), n.Log, p.Tail(5)))
			case <-ctx.Done():
			}
		}()
		g.Go(func() error { return r.await(ctx, n) })
	}
	return g.Wait()
}

// await has no deadline, since a large store may need minutes, but it says what it waits for.
func (r *run) await(ctx context.Context, n *Node) error {
	for {
		round, cancel := context.WithTimeout(ctx, 30*time.Second)
		err := n.WaitReady(round)
		if err == nil && n.Role == topology.Query {
			err = n.waitFor(round, strongProbe)
		}
		cancel()
		if err == nil || ctx.Err() != nil {
			return context.Cause(ctx)
		}
		r.log.Warn("still waiting", "reason", err, "log", n.Log)
	}
}

// watch reports deaths until ctx ends.
func (r *run) watch(ctx context.Context) {
	for i, p := range r.processes {
		n := &r.cluster.Nodes[i]
		go func() {
			// Ctrl-C reaches the nodes too, and may reach them first.
			if outcome := p.Outcome(); ctx.Err() == nil && !outcome.Success() {
				r.log.Warn("a node has died; its argv in cluster.json starts it again", "node", n.Name, "outcome", outcome, "log", n.Log)
			}
		}()
	}
	<-ctx.Done()
}

func (r *run) stop() {
	r.log.Info("stopping nodes")
	var wg sync.WaitGroup
	for _, p := range r.processes {
		wg.Go(func() { p.Stop(stopGrace) })
	}
	wg.Wait()
}

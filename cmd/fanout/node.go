package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/alecthomas/kingpin/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/api/gate"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/load"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/cluster/spread"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/ingest/turnaway"
)

// identityFlags say which node of which cluster this is.
type identityFlags struct {
	name, topology, data string
}

func (f *identityFlags) add(cmd flagger) {
	cmd.Flag("name", "This node's name in the topology.").Required().StringVar(&f.name)
	cmd.Flag("data", "This node's data folder.").PlaceHolder("DIR").Required().SetValue(parsed(&f.data, typed.Path))
}

func (f *identityFlags) load(role topology.Role) (*topology.Topology, topology.Node, error) {
	t, err := topology.Load(f.topology)
	if err != nil {
		return nil, topology.Node{}, err
	}
	self, err := f.find(role, t)
	return t, self, err
}

func (f *identityFlags) find(role topology.Role, t *topology.Topology) (topology.Node, error) {
	self, ok := t.Node(f.name)
	if !ok || self.Role != role {
		return self, fmt.Errorf("version %d of the topology has no %s node named %q: check --name", t.Version, role, f.name)
	}
	return self, nil
}

func (f *identityFlags) lockData() (io.Closer, error) {
	if err := fsync.MkdirAll(f.data, 0o755); err != nil {
		return nil, fmt.Errorf("--data: %w", err)
	}
	return launch.Lock(f.data)
}

// nodeFlags are what both roles take.
type nodeFlags struct {
	identityFlags
	commonFlags
	credentialFlags
	join              []string
	enableTopology    bool // on a query node
	listen, rpcListen string
	usersPath         string
	adminListen       string // on a query node; may be empty
	webConfig         string
	externalPath      string // of a query node's --web.external-url
	users             api.Users
	memory            size
	cpus              int
}

func (f *nodeFlags) add(cmd *kingpin.CmdClause) {
	f.identityFlags.add(cmd)
	cmd.Flag("topology", "The cluster's topology. A running node follows it when its version rises, and ignores it once it has been handed a newer one.").PlaceHolder("FILE").SetValue(optional(&f.topology, typed.Path))
	cmd.Flag("join", "In place of --topology: the RPC address of a running node, which supplies it (port 9195 unless given). May be repeated.").PlaceHolder("HOST[:PORT]").SetValue(list(&f.join, typed.List(rpcAddress)))
	cmd.Flag("listen", "Where HTTP is served, if not at the topology's address.").PlaceHolder("HOST:PORT").SetValue(optional(&f.listen, typed.ListenAddress))
	cmd.Flag("rpc-listen", "Where other nodes are served, if not at the topology's address.").PlaceHolder("HOST:PORT").SetValue(optional(&f.rpcListen, typed.ListenAddress))
	cmd.Flag("memory-limit", "The most memory that this node uses, page cache aside. By default, half of the machine's or cgroup's.").PlaceHolder("SIZE").SetValue(&f.memory)
	cmd.Flag("cpus", "The cores that the node counts on; by default, the machine's or cgroup's. A store runs as many threads at once, and a query node a few more.").PlaceHolder("N").SetValue(count{&f.cpus, 1})
	cmd.Flag("web.config.file", "TLS and basic auth for HTTP, in Prometheus's format.").PlaceHolder("FILE").SetValue(optional(&f.webConfig, typed.Path))
	cmd.Flag("readers", "A user of --web.config.file who may query, and scrape /metrics. May be repeated.").PlaceHolder("USER").StringsVar(&f.users.Readers)
	cmd.Flag("writers", "A user who may write samples.").PlaceHolder("USER").StringsVar(&f.users.Writers)
	cmd.Flag("admins", "A user who may do everything. If none of these three flags is given, every user may.").PlaceHolder("USER").StringsVar(&f.users.Admins)
	cmd.Flag("tenant-users", "A user, and the only tenants that it may name; '*' for all. May be repeated. Users who are neither listed nor admins may then name none.").
		PlaceHolder("'USER=TENANT|...'").SetValue(each(f.users.Bind))
	cmd.Flag(api.UsersFlag, "Each user's roles, tenants and bearer tokens, in place of those four flags. It is followed as it changes.").PlaceHolder("FILE").SetValue(optional(&f.usersPath, typed.Path))
	f.credentialFlags.add(cmd)
	f.commonFlags.add(cmd)
}

// A node is the part of a process that both roles have.
type node struct {
	*nodeFlags
	current     atomic.Pointer[topology.Topology]
	keeper      *spread.Keeper // makes every change of current
	log         *slog.Logger
	registry    *prometheus.Registry
	pool        *budget.Pool
	connections *budget.Share // the memory of HTTP connections
	gate        *gate.Gate
	turnedAway  *turnaway.Log
	peers       *transport.Peers
	rpc         *transport.Server
	// service is nil while the node starts.
	service atomic.Pointer[service]
}

// A service is a role at work.
type service struct {
	mux         *http.ServeMux // the paths beyond every node's own; may be nil
	ready       func() error
	setTopology func(*topology.Topology) error
	close       func() error
	holdSeal    func() // for a sender that was refused before it reached mux; may be nil
}

// now is the wall clock of all the node's parts.
func (n *node) now() time.Time { return time.Now() }

// run serves a role until ctx ends.
func (f *nodeFlags) run(ctx context.Context, role topology.Role, open func(*node) (*service, error)) error {
	// Operators send SIGHUP to reload a program. A node follows its topology, web config and
	// certificates without that, and must not die of it.
	signal.Ignore(syscall.SIGHUP)
	log := f.logger().With("node", f.name)
	t, handed, err := f.firstTopology(ctx, role, log)
	if err != nil {
		return err
	}
	self, err := f.find(role, t)
	if err != nil {
		return err
	}
	webGate, err := gate.Open(f.webConfig, log)
	if err != nil {
		return fmt.Errorf("--web.config.file: %w", err)
	}
	if err := f.openUsers(role, webGate, log); err != nil {
		return err
	}
	rpcAddress := cmp.Or(f.rpcListen, self.RPC)
	id, err := f.identity(t.Cluster, self, rpcAddress)
	if err != nil {
		return err
	}
	web, err := listen("--listen", cmp.Or(f.listen, self.HTTP))
	if err != nil {
		return err
	}
	defer web.Close()
	rpc, err := listen("--rpc-listen", rpcAddress)
	if err != nil {
		return err
	}
	defer rpc.Close()
	var admin net.Listener
	if f.adminListen != "" {
		if admin, err = listen("--admin-listen", f.adminListen); err != nil {
			return err
		}
		defer admin.Close()
	}
	lock, err := f.lockData()
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := webGate.Resume(f.data); err != nil {
		return fmt.Errorf("--web.config.file: %w", err)
	}

	n := &node{nodeFlags: f, log: log, gate: webGate, turnedAway: turnaway.NewLog(log), peers: transport.NewPeers(id, t), rpc: transport.NewServer(id)}
	slog.SetDefault(n.log) // which gets the stack of a query that panics
	defer n.rpc.Close()
	defer n.peers.Close()
	n.current.Store(t)
	n.rpc.Topology = n.current.Load
	if err := n.limitResources(role); err != nil {
		return err
	}
	n.keeper = spread.New(spread.Config{
		Name: f.name, Dir: f.data, Credentials: id.Credentials, Topology: t, Handed: handed,
		Check: n.checkRoomFor, Adopt: n.adoptTopology, Peers: n.peers, Logger: log,
	})
	n.keeper.Serve(n.rpc)
	n.registry = n.newRegistry()
	n.log.Info("starting", "role", role, "cluster", t.Cluster, "http", web.Addr(), "rpc", rpc.Addr(), "memoryLimit", &n.memory, "cpus", load.Cores())
	if hiddenByOwnName(t, rpcAddress, rpc.Addr()) {
		n.log.Warn(ownNameIsLoopback, "address", rpcAddress, "rpc", rpc.Addr())
	}
	if f.insecure {
		n.log.Warn("--insecure: whoever reaches the RPC port can read, change and destroy all data")
	}
	return n.serve(ctx, web, admin, rpc, open)
}

// leastMemory leaves room for the program's fixed costs.
const leastMemory = 64 << 20

// leastPerReplica covers the goroutines, buffers and metrics of even an empty replica.
const leastPerReplica = 256 << 10

// checkRoomFor refuses a topology that gives the node more replicas than its memory can hold.
func (n *node) checkRoomFor(t *topology.Topology) error {
	if replicas := len(t.ShardsOn(n.name)); n.memory < size(replicas)*leastPerReplica {
		return fmt.Errorf("a store with %d replicas cannot stay within %s of memory: give --memory-limit %dMiB or more", replicas, &n.memory, (replicas*leastPerReplica-1)>>20+1)
	}
	return nil
}

func (n *node) limitResources(role topology.Role) error {
	if n.cpus > 0 {
		runtime.GOMAXPROCS(n.cpus)
	}
	if role == topology.Query {
		load.AddSpareThreads()
	}
	if n.memory == 0 {
		all, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
		if err != nil {
			return fmt.Errorf("cannot tell how much memory there is (%w): give --memory-limit", err)
		}
		n.memory = size(all / 2 >> 20 << 20)
	}
	if n.memory < leastMemory {
		return fmt.Errorf("a node cannot stay within %s of memory: give --memory-limit 64MiB or more", &n.memory)
	}
	if err := n.checkRoomFor(n.current.Load()); err != nil {
		return err
	}
	// On a query node, requests may hold half of the memory limit, the cache a quarter and connections
	// a sixteenth. A store needs a quarter for the newest samples and about 7/32 for its caches. The
	// rest is left for garbage. The collector's limit is soft, so it is set below the node's.
	requests, connections := int64(n.memory)/2, int64(n.memory)/16
	if role == topology.Store {
		requests, connections = int64(n.memory)/8*3, int64(n.memory)/64
	}
	n.pool = budget.NewPool(n.name, requests)
	n.connections = n.pool.Share(connections)
	n.peers.Memory, n.rpc.Memory = n.pool, n.pool
	const staticData = 8 << 20 // the program's own, which the collector does not count
	n.pool.Overshoot = int64(n.memory) / 16
	debug.SetMemoryLimit(max(int64(n.memory)/8*7-staticData, requests))
	return nil
}

// drainTimeout is how long running requests may go on after SIGTERM.
const drainTimeout = 20 * time.Second

// serve takes a nil admin if there is no --admin-listen.
func (n *node) serve(ctx context.Context, web, admin, rpc net.Listener, open func(*node) (*service, error)) error {
	// HTTP comes first, so that a node that is reading its disk counts as alive.
	broken := make(chan error, 3)
	servers := map[net.Listener]*http.Server{web: n.newHTTPServer()}
	if admin != nil {
		servers[admin] = n.newHTTPServer()
		servers[admin].BaseContext = func(net.Listener) context.Context { return api.AtAdminPort(context.Background()) }
	}
	for l, server := range servers {
		defer server.Close()
		l = n.gate.Listen(api.LimitConnections(server, l, n.connections))
		go func() { broken <- server.Serve(l) }()
	}
	s, err := open(n)
	if err != nil {
		return err
	}
	n.service.Store(s)
	go func() { broken <- n.rpc.Serve(rpc) }()
	keeping, stopKeeping := context.WithCancel(ctx)
	var keeper sync.WaitGroup
	keeper.Go(func() { n.keeper.Run(keeping) })

	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	var seen os.FileInfo
	for err == nil && ctx.Err() == nil {
		select {
		case <-ticker.C:
			seen = n.followTopology(ctx, seen)
		case err = <-broken:
		case <-ctx.Done():
		}
	}

	n.log.Info("stopping")
	stopKeeping()
	keeper.Wait()
	drain, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	var drains sync.WaitGroup
	for _, server := range servers {
		drains.Go(func() {
			if server.Shutdown(drain) != nil {
				n.log.Warn("cutting off the requests that are still running")
				server.Close()
			}
		})
	}
	drains.Wait()
	return errors.Join(err, s.close())
}

package faults

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

const (
	stores, queries = 6, 2
	// healing is how long a cluster has to become whole once a fault is lifted.
	healing = time.Minute
)

// A cluster is processes on this machine, set up as docs/first-cluster.md says.
type cluster struct {
	Config
	*topology.Topology
	needs     need
	memory    *memoryWatch
	ports     *launch.Ports
	processes map[string]*launch.Process
	grouped   []string       // the nodes that have a Unix group, in its order
	undo      []func() error // mounts and packet filters

	programs   map[string]string // of the nodes that do not start with Program
	queryFlags []string          // for every later start of a query node
}

func newCluster(config Config, f Fault) (*cluster, error) {
	t, err := topology.New(cmp.Or(f.stores, config.Stores, stores), queries)
	if err != nil {
		return nil, err
	}
	c := &cluster{Config: config, Topology: t, needs: f.needs, ports: launch.NewPorts(config.Dir), processes: map[string]*launch.Process{}, programs: map[string]string{}}
	c.memory = newMemoryWatch(c.Program, cmp.Or(c.Memory, f.memory, defaultMemory))
	if f.memory > 0 {
		if why := c.memory.useCgroups(c.Dir); why != nil {
			c.say("memory is only sampled, without cgroups: %v", why)
		}
	}
	if err := c.found(); err != nil {
		return nil, errors.Join(err, c.close())
	}
	return c, nil
}

func (c *cluster) found() (err error) {
	for i := range c.Nodes {
		if c.Nodes[i].HTTP, c.Nodes[i].RPC, err = c.claim(); err != nil {
			return err
		}
	}
	if err := errors.Join(c.Save(c.topologyPath()), c.shareTopology(c.everyone())); err != nil {
		return err
	}
	for _, name := range c.names(topology.Store) {
		if c.needs == mounts {
			if err := mount(c.data(name)); err != nil {
				return err
			}
			c.undo = append(c.undo, func() error { return run("umount", c.data(name)) })
		}
		if err := run(c.Program, "init", "--name", name, "--topology", c.topologyPath(), "--data", c.data(name)); err != nil {
			return err
		}
	}
	if c.needs == filters {
		unmark, err := c.markConnections()
		if err != nil {
			return err
		}
		c.undo = append(c.undo, unmark)
	}
	return c.start(c.everyone())
}

func (c *cluster) claim() (http, rpc string, err error) {
	if http, err = c.ports.Claim(); err == nil {
		rpc, err = c.ports.Claim()
	}
	return http, rpc, err
}

func (c *cluster) data(name string) string { return filepath.Join(c.Dir, name) }
func (c *cluster) log(name string) string  { return filepath.Join(c.Dir, "logs", name+".log") }

func (c *cluster) program(name string) string { return cmp.Or(c.programs[name], c.Program) }

func (c *cluster) names(role topology.Role) (names []string) {
	for _, n := range c.WithRole(role) {
		names = append(names, n.Name)
	}
	return names
}

func (c *cluster) everyone() []string {
	return slices.Concat(c.names(topology.Store), c.names(topology.Query))
}

// zone returns one replica of every shard.
func (c *cluster) zone(i int) (names []string) {
	for _, n := range c.WithRole(topology.Store) {
		if n.Zone == string(rune('a'+i)) {
			names = append(names, n.Name)
		}
	}
	return names
}

func without(all []string, some ...string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(name string) bool { return slices.Contains(some, name) })
}

func (c *cluster) start(names []string, flags ...string) error {
	for _, name := range names {
		n, _ := c.Node(name)
		argv := []string{c.program(name), string(n.Role), "--name", name, "--topology", c.topologyOf(name), "--data", c.data(name), fmt.Sprintf("--memory-limit=%dB", c.memory.limit), "--cpus=3"}
		if n.Role == topology.Store {
			argv = append(argv, fmt.Sprintf("--late-window=%dms", c.LateWindow.Milliseconds()))
			if c.Jobs {
				argv = append(argv, "--placement=windows")
			}
		} else {
			argv = append(append(argv, "--enable-backfill", "--web.enable-admin-api"), c.queryFlags...)
		}
		var group uint32
		if c.needs == filters {
			group = c.group(name)
		}
		p, err := launch.StartInGroup(group, c.log(name), append(argv, flags...)...)
		if err != nil {
			return err
		}
		c.processes[name] = p
		if err := c.memory.add(n.Role, p); err != nil {
			return err
		}
	}
	return nil
}

// stop ends processes: by SIGTERM if they have some grace, or else by SIGKILL.
func (c *cluster) stop(names []string, grace time.Duration) (err error) {
	err = c.checkAlive()
	if grace == 0 {
		c.signal(names, os.Kill) // all at once
	}
	for _, name := range names {
		c.processes[name].Stop(grace)
		delete(c.processes, name)
	}
	return err
}

func (c *cluster) signal(names []string, sig os.Signal) {
	for _, name := range names {
		c.processes[name].Signal(sig)
	}
}

func (c *cluster) checkAlive() error {
	for name, p := range c.processes {
		select {
		case <-p.Done():
			return fmt.Errorf("%s died by itself (%s):\n%s", name, p.Outcome(), p.Tail(5))
		default:
		}
	}
	return nil
}

// close ends every process, and reports any crash or disagreement between replicas in their logs, or any that passed its memory limit.
func (c *cluster) close() (err error) {
	for _, p := range c.processes {
		p.Stop(0)
	}
	peaks, err := c.memory.close()
	c.say("%s", peaks)
	for _, undo := range c.undo {
		err = errors.Join(err, undo())
	}
	c.ports.Release()
	return errors.Join(err, CheckLogs(c.log("*")))
}

// CheckLogs reports any crash, or disagreement between replicas, in the logs that match a pattern.
func CheckLogs(pattern string) (err error) {
	logs, _ := filepath.Glob(pattern)
	for _, log := range logs {
		if crash := launch.Crash(log); crash != "" {
			err = errors.Join(err, fmt.Errorf("%s: %s", log, crash))
		}
		if text, _ := os.ReadFile(log); bytes.Contains(text, []byte(shard.Disagreement)) {
			err = errors.Join(err, fmt.Errorf("%s: %s", log, shard.Disagreement))
		}
	}
	return err
}

// await calls check until it succeeds, for as long as a cluster has to heal.
func await(ctx context.Context, check func(context.Context) error) error {
	for deadline := time.Now().Add(healing); ; time.Sleep(100 * time.Millisecond) {
		attempt, cancel := context.WithTimeout(ctx, 5*time.Second)
		err := check(attempt)
		cancel()
		if err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("still, after %s: %w", healing, err)
		}
	}
}

// AwaitWhole waits, for as long as a cluster has to heal, until it is whole by the topology in a file.
func AwaitWhole(ctx context.Context, topologyPath string) error {
	return await(ctx, func(ctx context.Context) error {
		t, err := topology.Load(topologyPath)
		if err != nil {
			return err
		}
		return whole(ctx, t)
	})
}

// whole succeeds if every node is ready, and every query node sees each shard
// led, fresh, and served by the stores that the topology names and by no other.
func whole(ctx context.Context, t *topology.Topology) error {
	for _, n := range t.Nodes {
		if _, err := get(ctx, n, "/-/ready"); err != nil {
			return err
		}
	}
	for _, n := range t.WithRole(topology.Query) {
		status, err := statusOf(ctx, n)
		if err != nil {
			return err
		}
		if health := status.Health(); len(health.Whole) != len(t.Shards) || status.TopologyVersion != t.Version {
			return fmt.Errorf("%s sees topology %d, and %+v", n.Name, status.TopologyVersion, health)
		}
		for _, s := range status.Stores {
			for _, r := range s.Replicas {
				if !r.Serving || r.LagSeconds == nil || *r.LagSeconds > 2 || r.Problem != "" || !slices.Contains(t.Shards[r.Shard], s.Name) {
					return fmt.Errorf("%s sees on %s: %+v", n.Name, s.Name, r)
				}
			}
		}
	}
	return nil
}

func statusOf(ctx context.Context, n topology.Node) (api.ClusterStatus, error) {
	var envelope struct{ Data api.ClusterStatus }
	body, err := get(ctx, n, "/api/v1/status/cluster")
	if err == nil {
		err = json.Unmarshal(body, &envelope)
	}
	return envelope.Data, err
}

func get(ctx context.Context, n topology.Node, path string) ([]byte, error) {
	c := client.New("http://" + n.HTTP)
	defer c.Close()
	reply, err := c.Get(ctx, path)
	if err == nil {
		err = reply.Err()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", n.Name, err)
	}
	return reply.Body()
}

func run(argv ...string) error {
	if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", argv[0], err, strings.TrimSpace(string(out)))
	}
	return nil
}

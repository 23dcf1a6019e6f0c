// Package launch runs a whole cluster on one machine, each node a process with
// its own sockets and data folder.
//
// One process at a time owns a cluster's folder, and no node outlives the
// process that started it. So cluster.json is true for as long as its writer
// lives, and a new owner may throw away whatever it finds there.
//
//	DIR/topology.yaml   the cluster's identity and layout
//	DIR/cluster.json    the running processes
//	DIR/resize/         what `fanout resize` asks of the owner, and how far that has got
//	DIR/NAME/           a node's data
//	DIR/logs/NAME.log   a node's output
package launch

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/client"
)

const clusterFile = "cluster.json"

// Cluster describes the processes of a running cluster, for scripts and tests.
type Cluster struct {
	Nodes []Node `json:"nodes"`
	// Shards lists the nodes that hold each shard, one in each zone.
	Shards [][]string `json:"shards"`
}

// Node is one process of a Cluster. Its paths are absolute.
type Node struct {
	Name  string        `json:"name"`
	Role  topology.Role `json:"role"`
	Zone  string        `json:"zone"`
	PID   int           `json:"pid"`
	HTTP  string        `json:"http"`
	RPC   string        `json:"rpc"`
	Admin string        `json:"admin,omitempty"` // its --admin-listen
	Data  string        `json:"data"`
	Log   string        `json:"log"`
	// Argv starts the node again, whatever is or is not in its data folder.
	Argv []string `json:"argv"`

	manners manners
}

// ReadCluster describes the cluster that is running in dir.
func ReadCluster(dir string) (*Cluster, error) {
	c := new(Cluster)
	if err := readJSON(filepath.Join(dir, clusterFile), c); errors.Is(err, fs.ErrNotExist) {
		return nil, errNotRunning(dir)
	} else if err != nil {
		return nil, err
	}
	return c, nil
}

func errNotRunning(dir string) error {
	return fmt.Errorf("no cluster is running in %s: start one with `fanout up --dir %[1]s`", dir)
}

func readJSON(path string, value any) error {
	b, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(b, value); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

func (c *Cluster) write(dir string) error { return writeJSON(filepath.Join(dir, clusterFile), c) }

// writeJSON renames a file into place, since others poll for it.
func writeJSON(path string, value any) error {
	b, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", append(b, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// Node returns the node with the given name, or nil.
func (c *Cluster) Node(name string) *Node {
	for i := range c.Nodes {
		if c.Nodes[i].Name == name {
			return &c.Nodes[i]
		}
	}
	return nil
}

// Role returns the nodes that have the given role.
func (c *Cluster) Role(role topology.Role) []*Node {
	var nodes []*Node
	for i := range c.Nodes {
		if c.Nodes[i].Role == role {
			nodes = append(nodes, &c.Nodes[i])
		}
	}
	return nodes
}

// URL is the root of the node's HTTP server.
func (n *Node) URL() string { return "http://" + n.HTTP }

// Client calls a query node.
func (n *Node) Client() *client.Client {
	return &client.Client{URL: &url.URL{Scheme: "http", Host: n.HTTP}, HTTP: &http.Client{Transport: probes.Transport}}
}

// AdminClient calls a query node at an address that may change the settings.
func (n *Node) AdminClient() *client.Client {
	c := n.Client()
	c.URL.Host = cmp.Or(n.Admin, n.HTTP)
	return c
}

// Signal sends sig to the node's process.
func (n *Node) Signal(sig syscall.Signal) error {
	if n.PID <= 0 { // The kernel would take it for a whole group.
		return fmt.Errorf("%s has no process", n.Name)
	}
	return syscall.Kill(n.PID, sig)
}

// WaitReady returns once the node says that it is ready. If ctx ends first,
// the error has the last reason that the node gave.
func (n *Node) WaitReady(ctx context.Context) error { return n.waitFor(ctx, "/-/ready") }

// strongProbe succeeds once every shard has a leader and a replica that answers.
const strongProbe = "/api/v1/query?query=count(fanout_launch_probe)&timeout=4s"

func (n *Node) waitFor(ctx context.Context, path string) error {
	var problem error
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, 250*time.Millisecond) {
		err := n.probe(ctx, path)
		if err == nil {
			return nil
		}
		if problem == nil || ctx.Err() == nil {
			problem = err
		}
		if !sleep.For(ctx, pause) {
			return fmt.Errorf("%s is not ready: %w", n.Name, problem)
		}
	}
}

// probes keeps no connection open and asks no proxy.
var probes = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

func (n *Node) probe(ctx context.Context, path string) error { return n.probeAs(ctx, "", path) }

// probeAs names a tenant only if the node asks for one.
func (n *Node) probeAs(ctx context.Context, name, path string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL()+path, nil)
	if err != nil {
		return err
	}
	req.Header.Set("X-Read-Consistency", "strong")
	req.Header.Set("Cache-Control", "no-store")
	req.Header.Set(tenant.Header, name)
	resp, err := probes.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusUnauthorized && name == "" {
		return n.probeAs(ctx, tenant.Anonymous, path)
	}
	if resp.StatusCode == http.StatusOK {
		return nil
	}
	reason, _ := io.ReadAll(io.LimitReader(resp.Body, 1024))
	return errors.New(strings.TrimSpace(string(reason)))
}

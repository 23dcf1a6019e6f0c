// Package topology says which shard a series belongs to, and which nodes
// should hold that shard.
//
// The hash is fixed for a cluster's life. The topology says only which shards there should be, and where; the
// configuration of a shard's Raft group says where it is, and whether it has split.
package topology

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/typed"
)

// Replicas is the number of copies of each shard, and the number of zones.
const Replicas = 3

// MaxShards bounds the shards of a cluster, and so the lists of them in messages.
const MaxShards = 1 << 14

// A Role says whether a node holds replicas or serves the API.
type Role string

const (
	Store Role = "store"
	Query Role = "query"
)

// A Node is one process of the cluster.
type Node struct {
	Name string `yaml:"name"`
	Role Role   `yaml:"role"`
	Zone string `yaml:"zone"`
	HTTP string `yaml:"http"` // host:port
	RPC  string `yaml:"rpc"`  // host:port
	// A retired store is given no shards. It stays listed, so that its peers can
	// reach it, until its replicas have moved.
	Retired bool `yaml:"retired,omitempty"`
}

// A Topology is not changed once it is shared: a new version replaces it.
type Topology struct {
	Cluster string     `yaml:"cluster"` // nodes and data folders of other clusters are refused
	Version int        `yaml:"version"` // raised by every edit
	Nodes   []Node     `yaml:"nodes"`
	Shards  [][]string `yaml:"shards,flow"` // for each shard, its stores
	// Splits make the last of the Shards, in order (ranges.go).
	Splits []Split `yaml:"splits,flow,omitempty"`
	Past   Past    `yaml:"past,omitempty"`
}

// New lays out a cluster with one shard for each store. The caller fills in
// the addresses.
//
// Stores form triples, one from each zone, and a triple holds three shards. A
// query can so reach every shard through a third of the stores.
func New(stores, queries int) (*Topology, error) {
	if stores < Replicas || queries < 1 {
		return nil, fmt.Errorf("a cluster needs at least %d stores and 1 query node, not %d and %d", Replicas, stores, queries)
	}
	t := &Topology{Cluster: strings.ToLower(rand.Text()[:12]), Version: 1}
	var zones [Replicas][]string
	for i := range stores {
		zones[i%Replicas] = append(zones[i%Replicas], t.add(Store, i))
	}
	for i := range queries {
		t.add(Query, i)
	}
	for shard := range stores {
		var holders []string
		for _, zone := range zones {
			holders = append(holders, zone[shard/Replicas%len(zone)])
		}
		t.Shards = append(t.Shards, holders)
	}
	t.Record(nil)
	return t, nil
}

// next returns a copy of t with the next version, for the caller to change and Record.
func (t *Topology) next() *Topology {
	next := &Topology{Cluster: t.Cluster, Version: t.Version + 1, Nodes: slices.Clone(t.Nodes), Splits: slices.Clone(t.Splits)}
	for _, holders := range t.Shards {
		next.Shards = append(next.Shards, slices.Clone(holders))
	}
	return next
}

// WithNodes returns the next version of t, which lists other nodes.
func (t *Topology) WithNodes(nodes []Node) *Topology {
	next := t.next()
	next.Nodes = nodes
	next.Record(t)
	return next
}

// Placement digests which stores should hold each shard.
func (t *Topology) Placement() string {
	return fmt.Sprintf("%08x", uint32(xxhash.Sum64(fmt.Appendf(nil, "%q", t.Shards))))
}

func (t *Topology) add(role Role, i int) string {
	name := fmt.Sprintf("%s-%d", role, i)
	t.Nodes = append(t.Nodes, Node{Name: name, Role: role, Zone: string(rune('a' + i%Replicas))})
	return name
}

// Load reads and checks a topology file.
func Load(path string) (*Topology, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	t, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("topology file %s: %w", path, err)
	}
	return t, nil
}

// Parse is Load for the text of a file.
func Parse(text []byte) (*Topology, error) {
	if typed.HasLaterDocuments(text) {
		return nil, errors.New(`it has more than one YAML document: keep only the newest topology, with no "---" inside it`)
	}
	var t Topology
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(&t); err == io.EOF {
		return nil, errors.New("it is empty")
	} else if err != nil {
		return nil, err
	}
	return &t, cmp.Or(t.Validate(), t.readAddresses())
}

// Text returns the topology as its file has it.
func (t *Topology) Text() []byte {
	text, err := yaml.Marshal(t)
	if err != nil {
		panic(err) // It has only strings and numbers.
	}
	return text
}

// readAddresses checks the addresses of a file, which people edit. A node may have none yet.
func (t *Topology) readAddresses() (err error) {
	for i := range t.Nodes {
		n := &t.Nodes[i]
		for _, addr := range []*string{&n.HTTP, &n.RPC} {
			if *addr == "" {
				continue
			}
			if *addr, err = typed.ListenAddress(*addr); err != nil {
				return fmt.Errorf("node %s: %w", n.Name, err)
			}
		}
	}
	return nil
}

// Save replaces the file at path, whole or not at all.
func (t *Topology) Save(path string) error {
	if err := renameio.WriteFile(path, t.Text(), 0o644); err != nil {
		return err
	}
	return fsync.Path(filepath.Dir(path))
}

// Validate checks that every shard has one store in each of three zones.
func (t *Topology) Validate() error {
	if t.Cluster == "" || len(t.Shards) == 0 {
		return errors.New("it must name the cluster and list its shards")
	}
	if len(t.Shards) > MaxShards {
		return fmt.Errorf("it has %d shards, and a cluster may have at most %d", len(t.Shards), MaxShards)
	}
	if _, err := t.Ranges(); err != nil {
		return err
	}
	nodes := make(map[string]Node, len(t.Nodes))
	for _, n := range t.Nodes {
		if _, twice := nodes[n.Name]; twice || n.Name == "" {
			return fmt.Errorf("node %q needs a name of its own", n.Name)
		}
		if n.Role != Store && n.Role != Query {
			return fmt.Errorf("node %s has role %q: use %s or %s", n.Name, n.Role, Store, Query)
		}
		nodes[n.Name] = n
	}
	for shard, holders := range t.Shards {
		zones := map[string]bool{}
		for _, name := range holders {
			if nodes[name].Role != Store {
				return fmt.Errorf("shard %d names %q, which is not a store in the list of nodes", shard, name)
			}
			if nodes[name].Retired {
				return fmt.Errorf("shard %d is on %s, which is retired: move it with `fanout rebalance`", shard, name)
			}
			zones[nodes[name].Zone] = true
		}
		if len(holders) != Replicas || len(zones) != Replicas {
			return fmt.Errorf("shard %d is on %v: it needs %d stores, each in another zone", shard, holders, Replicas)
		}
	}
	return nil
}

// Node finds a node by its name.
func (t *Topology) Node(name string) (Node, bool) {
	i := slices.IndexFunc(t.Nodes, func(n Node) bool { return n.Name == name })
	if i < 0 {
		return Node{}, false
	}
	return t.Nodes[i], true
}

// WithRole returns the nodes of one role, in the file's order.
func (t *Topology) WithRole(role Role) []Node {
	return slices.DeleteFunc(slices.Clone(t.Nodes), func(n Node) bool { return n.Role != role })
}

// Stores returns the names of the stores, in the file's order.
func (t *Topology) Stores() (names []string) {
	for _, n := range t.Nodes {
		if n.Role == Store {
			names = append(names, n.Name)
		}
	}
	return names
}

// ShardsOn returns the shards that a store should hold.
func (t *Topology) ShardsOn(store string) []int {
	var shards []int
	for shard, holders := range t.Shards {
		if slices.Contains(holders, store) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// Package tamper stands between the nodes of a cluster, and hands them messages
// that no node would write.
//
// It knows no format. It learns each node's methods by asking, records the messages
// that a workload causes, and changes those. So a new method or field is covered
// as soon as the workload reaches it.
package tamper

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/store"
	"github.com/fanoutdb/fanout/test/harness"
)

// MemoryLimit is that of each node, in bytes.
const MemoryLimit = 128 << 20

// queryTimeout ends a query that a false message has left waiting. It does not apply while the workload is
// recorded: no message is false then, and the largest step needs more than this under the race detector.
const queryTimeout = 2 * time.Second

// A Message is a request, a one-way message or a reply, and where it was seen.
type Message struct {
	From, To, Method string // of the request, for a reply too
	Reply            bool
	Body             []byte
	Step             int // of the workload
	Earlier          int // messages of the same method and direction in that step
}

// A Cluster has three stores and two query nodes, each behind a proxy.
type Cluster struct {
	// Methods lists what each node serves.
	Methods map[string][]string

	t         testing.TB
	layout    *topology.Topology          // with the nodes' own addresses
	peers     map[string]*transport.Peers // to call as each node, past the proxies
	edit      atomic.Pointer[func(Message) []byte]
	panics    chan error    // that a handler has recovered from
	patience  time.Duration // of clients
	recording bool
}

// Start has run start each node, given the arguments of `fanout`, and writes some series.
func Start(t testing.TB, run func(args ...string)) *Cluster {
	layout, err := topology.New(3, 2)
	require.NoError(t, err)
	c := &Cluster{Methods: map[string][]string{}, t: t, layout: layout, peers: map[string]*transport.Peers{}, panics: make(chan error, 1), patience: harness.Patience}
	public, dir := *layout, t.TempDir()
	public.Nodes = slices.Clone(layout.Nodes)
	for i := range layout.Nodes {
		layout.Nodes[i].HTTP, layout.Nodes[i].RPC, public.Nodes[i].RPC = harness.FreeAddress(t), harness.FreeAddress(t), harness.FreeAddress(t)
	}
	path := filepath.Join(dir, "topology.yaml")
	require.NoError(t, public.Save(path))
	for _, n := range layout.Nodes {
		data, own := filepath.Join(dir, n.Name), []string{"--enable-backfill", "--enable-settings", "--query-timeout", harness.Patience.String()}
		if n.Role == topology.Store {
			require.NoError(t, store.Init(data, layout, n.Name))
			own = nil
		}
		run(append([]string{string(n.Role), "--name", n.Name, "--topology", path, "--data", data, "--listen", n.HTTP, "--rpc-listen", n.RPC,
			"--memory-limit", fmt.Sprint(MemoryLimit>>20, "MiB"), "--log-level", "error"}, own...)...)
		c.peers[n.Name] = transport.NewPeers(c.identity(n), layout)
		t.Cleanup(c.peers[n.Name].Close)
	}
	for i, n := range layout.Nodes {
		c.proxy(n, public.Nodes[i].RPC)
	}
	c.populate()
	return c
}

func (c *Cluster) identity(n topology.Node) transport.Identity {
	return transport.Identity{Cluster: c.layout.Cluster, Role: n.Role, Node: n.Name}
}

// Client returns a client of a node's HTTP API.
func (c *Cluster) Client(name string) harness.Client {
	n, _ := c.layout.Node(name)
	client := harness.NewClient(c.t, "http://"+n.HTTP)
	if client.HTTP.Timeout = c.patience; !c.recording {
		return client.WithParam("timeout", queryTimeout.String())
	}
	return client
}

func (c *Cluster) proxy(n topology.Node, address string) {
	harness.Eventually(c.t, func() error {
		_, err := c.peers[n.Name].Get(n.Name).Call(c.t.Context(), "?", nil)
		if _, list, found := strings.Cut(err.Error(), "; it has "); found {
			c.Methods[n.Name], err = strings.Split(list, ", "), nil
		}
		return err
	})
	server := transport.NewServer(c.identity(n))
	server.Share(c.Methods[n.Name]...)
	for _, method := range c.Methods[n.Name] {
		server.Receive(method, func(from string, body []byte) {
			c.peers[from].Get(n.Name).Send(method, c.pass(Message{From: from, To: n.Name, Method: method, Body: body}))
		})
		server.HandleNamed(method, func(ctx context.Context, from string, body []byte) ([]byte, error) {
			m := Message{From: from, To: n.Name, Method: method, Body: body}
			m.Body = c.pass(m)
			reply, err := c.call(ctx, m)
			if m.Reply, m.Body = true, reply; err != nil {
				return nil, err
			}
			return c.pass(m), nil
		})
	}
	l, err := net.Listen("tcp", address)
	require.NoError(c.t, err)
	go func() { _ = server.Serve(l) }() // until it is closed
	c.t.Cleanup(server.Close)
}

func (c *Cluster) pass(m Message) []byte {
	if edit := c.edit.Load(); edit != nil {
		return (*edit)(m)
	}
	return m.Body
}

func (c *Cluster) call(ctx context.Context, m Message) ([]byte, error) {
	reply, err := c.peers[m.From].Get(m.To).Call(ctx, m.Method, m.Body)
	if err != nil && strings.Contains(err.Error(), "panicked") {
		select {
		case c.panics <- err:
		default:
		}
	}
	return reply, err
}

func (c *Cluster) recovered() error {
	select {
	case err := <-c.panics:
		return err
	default:
		return nil
	}
}

// threeShards matches the hex of a call for three shards, and finds its head and its first two shards.
// Each has its number, four varints for its history, its children and its pin, and an empty list of stores.
var threeShards = regexp.MustCompile(strings.ReplaceAll(`^(.*)03(00V)00(01V)0002V00$`, "V", `(?:(?:[89a-f].)*[0-7].){4}`))

// Record runs the workload, and returns the first few requests and replies of each method in each of its steps.
func (c *Cluster) Record() []Message {
	var seen []Message // A message under way may add to it after the return.
	var mu sync.Mutex
	c.recording = true
	defer func() { c.recording = false }()
	defer c.edit.Store(nil)
	for step, run := range workload {
		c.edit.Store(new(func(m Message) []byte {
			mu.Lock()
			defer mu.Unlock()
			for _, old := range seen {
				if old.Step == step && old.Method == m.Method && old.Reply == m.Reply {
					m.Earlier++
				}
			}
			if m.Step = step; m.Earlier < 3 {
				seen = append(seen, m)
			}
			return m.Body
		}))
		harness.Eventually(c.t, func() error {
			if r := run(c); r.Code != http.StatusUnprocessableEntity { // as some steps are meant to be
				return r.Err()
			}
			return nil
		})
	}
	mu.Lock()
	defer mu.Unlock()
	// So few stores never merge for each other, but the two calls have one format.
	m := seen[slices.IndexFunc(seen, func(m Message) bool { return m.Method == "scan" })]
	parts := threeShards.FindStringSubmatch(hex.EncodeToString(m.Body))
	require.NotNil(c.t, parts)
	body, err := hex.DecodeString(fmt.Sprintf("%s02%s%x%s%x", parts[1], parts[2], "\x01\x07store-1", parts[3], "\x02\x07store-2\x07store-0"))
	require.NoError(c.t, err)
	m.Method, m.Body = "merge", body
	return append(slices.Clone(seen), m)
}

// Deliver hands m to a node, and returns an error if it has led to a panic. A request
// is sent by itself, as a call and as a one-way message. A reply takes the place
// of the real one, while its step of the workload is run again.
func (c *Cluster) Deliver(m Message) error {
	if !m.Reply {
		ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
		defer cancel()
		c.peers[m.From].Get(m.To).Send(m.Method, m.Body)
		_, _ = c.call(ctx, m) // Any error is a good answer.
		return c.recovered()
	}
	var replies atomic.Int32
	c.edit.Store(new(func(real Message) []byte {
		if real.Reply && real.Method == m.Method && int(replies.Add(1)) == m.Earlier+1 {
			return m.Body
		}
		return real.Body
	}))
	defer c.edit.Store(nil)
	// A reply that is well formed but false may have a node wait for what never comes.
	c.patience = time.Second
	defer func() { c.patience = harness.Patience }()
	if r := workload[m.Step](c); r.Code == 0 && !strings.Contains(r.Body, "Client.Timeout") || strings.Contains(r.Body, "panicked") {
		return errors.Join(r.Err(), c.recovered())
	}
	return c.recovered()
}

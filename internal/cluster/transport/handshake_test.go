package transport

import (
	"encoding/pem"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/certs"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
)

// A secured is a cluster with credentials, of which only store-0 runs.
type secured struct {
	t       *testing.T
	layout  *topology.Topology
	dir     string
	network transporttest.Network
	senders chan string // of the one-way messages that store-0 has taken
}

func secure(t *testing.T) *secured {
	layout, err := topology.New(3, 1)
	require.NoError(t, err)
	c := &secured{t: t, layout: layout, senders: make(chan string, 8)}
	c.dir = c.issue()
	s := NewServer(c.identity("store-0"))
	s.Handle("private", echo)
	s.Handle("shared", echo)
	s.Share("shared")
	s.Receive("message", func(from string, _ []byte) { c.senders <- from })
	go s.Serve(c.network.Listen("")) // the address of every node
	t.Cleanup(s.Close)
	return c
}

func (c *secured) issue() string {
	dir := c.t.TempDir()
	_, err := certs.Issue(dir, c.layout)
	require.NoError(c.t, err)
	return dir
}

func (c *secured) identity(name string) Identity {
	node, _ := c.layout.Node(name)
	return Identity{Cluster: c.layout.Cluster, Role: node.Role, Node: name, Credentials: certs.FileIn(c.dir, name)}
}

// call sends a one-way message, and then makes a call behind it on the same link.
func (c *secured) call(from Identity, to, method string) error {
	peers := NewPeers(from, c.layout)
	peers.Dial = c.network.Dial
	defer peers.Close()
	peers.Get(to).Send("message", nil)
	_, err := peers.Get(to).Call(c.t.Context(), method, nil)
	return err
}

func TestACertificateBindsNameAndRole(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := secure(t)
		query, store := c.identity("query-0"), c.identity("store-1")
		require.NoError(t, c.call(query, "store-0", "shared"))
		require.ErrorContains(t, c.call(query, "store-0", "private"), "only from store nodes")
		require.ErrorContains(t, c.call(query, "store-2", "shared"), "that of store-0")
		store.Credentials = query.Credentials
		require.ErrorContains(t, c.call(store, "store-0", "private"), "has shown the certificate of")
		store.Credentials = ""
		require.Error(t, c.call(store, "store-0", "shared"))
		require.Empty(t, c.senders)

		require.NoError(t, c.call(c.identity("store-1"), "store-0", "private"))
		require.Equal(t, "store-1", <-c.senders)
	})
}

func TestTheAuthorityIsReplacedWithoutARestart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := secure(t)
		old, next := c.issue(), c.issue()
		// install gives a node its credentials from one folder, and has it trust the authority of another too.
		install := func(node, from, trusted string) {
			own, err := os.ReadFile(string(certs.FileIn(from, node)))
			require.NoError(t, err)
			authority, err := os.ReadFile(certs.AuthorityIn(trusted))
			require.NoError(t, err)
			_, certificate := pem.Decode(authority) // what follows the key
			require.NoError(t, os.WriteFile(string(c.identity(node).Credentials), append(own, certificate...), 0o600))
		}
		call := func() error { return c.call(c.identity("store-1"), "store-0", "private") }
		install("store-0", old, old)
		install("store-1", old, old)
		for _, step := range [][2]string{{old, next}, {next, old}, {next, next}} {
			for _, node := range []string{"store-0", "store-1"} {
				install(node, step[0], step[1])
				require.NoError(t, call())
			}
		}
		install("store-1", old, next)
		require.Error(t, call(), "the server no longer trusts the client")
		install("store-1", next, next)
		install("store-0", old, next)
		require.ErrorContains(t, call(), "is not valid", "nor does the client trust the server")
	})
}

func TestOnlyListedNodesAreAdmitted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := secure(t)
		for want, listed := range map[string][]topology.Node{
			"<nil>":                 {{Name: "query-0", Role: topology.Query}},
			"does not list query-0": {{Name: "query-1", Role: topology.Query}},
			"does not list":         {{Name: "query-0", Role: topology.Store}},
		} {
			n, s := new(transporttest.Network), NewServer(c.identity("store-0"))
			s.Topology = func() *topology.Topology { return &topology.Topology{Nodes: listed} }
			go s.Serve(n.Listen("store"))
			defer s.Close()
			conn, err := n.Dial(t.Context(), "store")
			require.NoError(t, err)
			_, err = c.identity("query-0").introduce(conn, topology.Node{Name: "store-0", Role: topology.Store})
			require.Contains(t, fmt.Sprint(err), want)
		}
	})
}

func TestUnfinishedHandshakesGiveWay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := new(transporttest.Network)
		serve(t, n, echo)
		room := newLobby(nil).room
		var open atomic.Int64
		for range 3 * room {
			conn, err := n.Dial(t.Context(), "callee")
			require.NoError(t, err)
			open.Add(1)
			go func() {
				_, _ = conn.Read(make([]byte, 1))
				open.Add(-1)
			}()
		}
		_, err := peerAt(t, "c", n).Call(t.Context(), "m", nil)
		require.NoError(t, err)
		time.Sleep(handshakeGrace)
		require.LessOrEqual(t, open.Load(), int64(room))
	})
}

func TestANodeThatRoundsDifferentlyIsRefused(t *testing.T) {
	id := Identity{Cluster: "c", Node: "callee"}
	oldest, newest := id.versions()
	for digest, welcome := range map[uint64]bool{arithmetic: true, arithmetic + 1: false, 0: true} {
		h := hello{oldest: oldest, newest: newest + 1, to: "callee", arithmetic: digest}
		h.from.Cluster = "c"
		h, err := decodeHello(h.encode())
		require.NoError(t, err)
		if _, err = id.admit(h, h.from); welcome {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "round some results differently")
		}
	}
}

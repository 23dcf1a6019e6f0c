package query

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

// AV2 and AV3.
func TestAQueryDoesNotWaitForAnOwnerWhoseLinksAreClogged(t *testing.T) {
	for name, slow := range map[string]map[string][]string{
		"to this node":  {"query-0": {"query-1"}},
		"to the stores": {"query-1": {"store-0", "store-1", "store-2"}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := storetest.Start(t)
				layout := *c.Layout
				layout.Nodes = slices.Clone(layout.Nodes[:len(c.Stores)])
				for _, name := range []string{"query-0", "query-1"} {
					layout.Nodes = append(layout.Nodes, topology.Node{Name: name, Role: topology.Query, Zone: "a", RPC: name})
				}
				var throttle transporttest.Throttle
				var nodes []*Node
				for _, node := range layout.WithRole(topology.Query) {
					id := transport.Identity{Cluster: layout.Cluster, Role: topology.Query, Node: node.Name}
					peers, server := transport.NewPeers(id, &layout), transport.NewServer(id)
					peers.Dial = throttle.Dial(&c.Network, slow[node.Name]...)
					n := New(Config{Name: node.Name, Topology: &layout, Peers: peers, Server: server, CacheBytes: 1 << 24, Now: time.Now})
					go server.Serve(c.Network.Listen(node.RPC))
					t.Cleanup(func() { server.Close(); n.Close(); peers.Close(); time.Sleep(time.Minute) })
					nodes = append(nodes, n)
				}
				require.Eventually(t, func() bool { return nodes[0].Ready() && nodes[1].Ready() }, time.Minute, 10*time.Millisecond)
				for n := range 50 {
					writeOne(t, c, n, time.Now(), write.Origin{})
				}
				time.Sleep(2 * time.Minute)
				end := time.Now().Truncate(time.Second).UnixMilli()

				throttle.Set(true)
				defer throttle.Set(false)
				for i := range 16 { // each is a subject of its own, and so either node owns some
					began := time.Now()
					_, err := nodes[0].Query(t.Context(), Request{Text: fmt.Sprintf(`m{n!="x%d"}`, i), Start: end - 100_000, End: end, Step: 1000}, nil)
					require.NoError(t, err)
					require.Less(t, time.Since(began), 2*time.Second)
				}
			})
		})
	}
}

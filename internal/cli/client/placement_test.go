package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

const backAt = 4

// besideRetired serves a cluster whose retired store has a replica until the first poll, is down from then on, and is empty from poll backAt.
func besideRetired(t *testing.T) (*topology.Topology, *Client, *atomic.Int32) {
	layout, err := topology.New(3, 1)
	require.NoError(t, err)
	var polls atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		poll := polls.Add(1)
		status := api.ClusterStatus{TopologyVersion: layout.Version, Shards: 3, Stores: []api.StoreStatus{{Name: "retired", Reachable: poll >= backAt}}}
		if poll <= 0 {
			status.Stores[0].Reachable, status.Stores[0].Replicas = true, []api.ReplicaStatus{{Serving: true}}
		}
		for i, name := range layout.Stores() {
			store := api.StoreStatus{Name: name, Reachable: true}
			for shard := range layout.Shards {
				store.Replicas = append(store.Replicas, api.ReplicaStatus{Shard: shard, Serving: true, Leader: shard == i})
			}
			status.Stores = append(status.Stores, store)
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"status": "success", "data": status})
	}))
	t.Cleanup(server.Close)
	u, _ := url.Parse(server.URL)
	return layout, &Client{URL: u, HTTP: server.Client()}, &polls
}

func TestAPlacementWaitsForARetiredStoreThatWillReturn(t *testing.T) {
	layout, node, polls := besideRetired(t)
	require.NoError(t, AwaitPlacement(t.Context(), layout, func(string) {}, node))
	require.EqualValues(t, backAt, polls.Load())
}

func TestADepartureWaitsForARetiredStoreThatIsDown(t *testing.T) {
	layout, node, polls := besideRetired(t)
	show := func(string) {}
	require.ErrorContains(t, await(t.Context(), layout, 0, show, []*Client{node}), "retired does not answer", "the wait for a dead store ends")
	require.NoError(t, AwaitDeparture(t.Context(), layout, show, node))
	require.EqualValues(t, backAt, polls.Load())

	polls.Store(-1)
	require.NoError(t, await(t.Context(), layout, 0, show, []*Client{node}))
	require.EqualValues(t, backAt, polls.Load(), "it went down after it was retired")
}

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

func TestADepartureWaitsForARetiredStoreThatIsDown(t *testing.T) {
	const backAt = 4
	layout, err := topology.New(3, 1)
	require.NoError(t, err)
	var polls atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		status := api.ClusterStatus{TopologyVersion: layout.Version, Shards: 3, Stores: []api.StoreStatus{{Name: "retired", Reachable: polls.Add(1) >= backAt}}}
		for i, name := range layout.Stores() {
			store := api.StoreStatus{Name: name, Reachable: true}
			for shard := range layout.Shards {
				store.Replicas = append(store.Replicas, api.ReplicaStatus{Shard: shard, Serving: true, Leader: shard == i})
			}
			status.Stores = append(status.Stores, store)
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"status": "success", "data": status})
	}))
	defer server.Close()
	u, _ := url.Parse(server.URL)
	node := &Client{URL: u, HTTP: server.Client()}

	var shown string
	show := func(progress string) { shown = progress }
	require.NoError(t, AwaitPlacement(t.Context(), layout, show, node), "a dead store can be retired")
	require.Contains(t, shown, "retired does not answer")
	require.NoError(t, AwaitDeparture(t.Context(), layout, show, node))
	require.EqualValues(t, backAt, polls.Load())
}

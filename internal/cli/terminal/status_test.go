package terminal

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api"
)

func TestAClusterIsNotWholeWhileAShardHasYetToSplit(t *testing.T) {
	status := api.ClusterStatus{Shards: 1}
	for _, name := range []string{"a", "b", "c"} {
		status.Stores = append(status.Stores, api.StoreStatus{Name: name, Reachable: true, Replicas: []api.ReplicaStatus{{Serving: true, Leader: name == "a"}}})
	}
	require.True(t, PrintStatus(io.Discard, status))
	status.UnbornShards = []int{1}
	require.False(t, PrintStatus(io.Discard, status))
}

package terminal

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api"
)

func TestMatrixKeepsGapsAndSurvivesExtremes(t *testing.T) {
	var a Answer
	require.NoError(t, json.Unmarshal([]byte(`{"resultType": "matrix", "result": [
		{"metric": {"a": "rising"}, "values": [[1, "0"], [2, "3"], [3, "5"], [4, "7"]]},
		{"metric": {"a": "flat"}, "values": [[1, "2"], [3, "NaN"], [4, "2"]]},
		{"metric": {"a": "wild"}, "values": [[1, "-1.7e308"], [2, "+Inf"], [3, "1.7e308"]]}],
		"stats": {"timings": {"evalTotalTime": 0.012}, "fanout": {"shards": 6, "series": 8000, "networkBytes": 2048}}}`), &a))
	var out strings.Builder
	require.NoError(t, a.Print(&out))
	require.Equal(t, `{a="rising"}  ▁▄▆█  7
{a="flat"}    ▁  ▁  2
{a="wild"}    ▁ █   1.7e+308

8,000 series on 6 shards in 12 ms; 2.0 KiB between nodes, 0 hedges, 0 steps from the cache.
`, out.String())
}

func TestStatusSaysWhatIsAtRisk(t *testing.T) {
	var out strings.Builder
	require.False(t, PrintStatus(&out, api.ClusterStatus{Cluster: "x", TopologyVersion: 2, Node: "query-0", Shards: 3, Stores: []api.StoreStatus{
		{Name: "store-0", Zone: "a", Reachable: true, Replicas: []api.ReplicaStatus{
			{Shard: 0, Serving: true, Leader: true, LagSeconds: new(0.25)}, {Shard: 1, Serving: true, LagSeconds: new(9.0)},
		}},
		{Name: "store-1", Zone: "b", Reachable: true, Replicas: []api.ReplicaStatus{{Shard: 0, Serving: true}, {Shard: 2}}},
		{Name: "store-2", Zone: "c", Replicas: []api.ReplicaStatus{{Shard: 2}}},
	}}))
	require.Equal(t, `Cluster x, topology 2, as query-0 sees it.

STORE    ZONE  STATE        LAG   SHARDS (* leads)
store-0  a     serving      9.0s  0* 1
store-1  b     catching up  -     0 2
store-2  c     unreachable  -     2

1 of 3 shards have no replica, so queries fail: [2]
1 of 3 shards have no leader, so writes wait: [1]
1 of 3 shards lack a replica, but take writes and answer queries: [0]
`, out.String())
}

func TestStatusFailsUnlessARestartIsSafe(t *testing.T) {
	for want, harm := range map[string]func(*api.ClusterStatus){
		"All 1 shards have a leader":     nil,
		"Shard 0 on store-1: it is full": func(c *api.ClusterStatus) { c.Stores[1].Replicas[0].Problem = "it is full" },
		"Writes to shards [0] stall":     func(c *api.ClusterStatus) { c.Stores[0].Replicas[0].Stalled = true },
		"The seal is 9m30s ahead":        func(c *api.ClusterStatus) { c.SealAheadSeconds = 570 },
		"query-0 is not ready":           func(c *api.ClusterStatus) { c.NodeProblem = "its clock" },
		"1 of 1 shards are moving": func(c *api.ClusterStatus) {
			c.Stores = append(c.Stores, api.StoreStatus{Name: "store-3", Reachable: true, Replicas: []api.ReplicaStatus{{}}})
		},
	} {
		c := api.ClusterStatus{Node: "query-0", Shards: 1}
		for i, name := range []string{"store-0", "store-1", "store-2"} {
			c.Stores = append(c.Stores, api.StoreStatus{Name: name, Reachable: true, Replicas: []api.ReplicaStatus{{Serving: true, Leader: i == 0}}})
		}
		if harm != nil {
			harm(&c)
		}
		var out strings.Builder
		require.Equal(t, harm == nil, PrintStatus(&out, c), want)
		require.Contains(t, out.String(), want)
	}
}

func TestTheStatusOfALargeClusterIsShort(t *testing.T) {
	c := api.ClusterStatus{Cluster: "x", TopologyVersion: 1, Node: "query-0", Shards: 1200}
	for i := range c.Shards {
		s := api.StoreStatus{Name: fmt.Sprint("store-", i), Zone: string(rune('a' + i%3)), Reachable: true}
		for shard := range 3 {
			s.Replicas = append(s.Replicas, api.ReplicaStatus{Shard: i/3*3 + shard, Serving: true, Leader: i%3 == 0, LagSeconds: new(0.2)})
		}
		c.Stores = append(c.Stores, s)
	}
	var out strings.Builder
	require.True(t, PrintShortStatus(&out, c))
	require.Equal(t, `Cluster x, topology 1, as query-0 sees it.

STORE       ZONE  STATE    LAG   SHARDS (* leads)
400 in all  a     serving  0.2s  1200 in all
400 in all  b     serving  0.2s  1200 in all
400 in all  c     serving  0.2s  1200 in all

All 1200 shards have a leader and 3 replicas.
`, out.String())

	for i := 2; i < len(c.Stores); i += 3 {
		c.Stores[i].Reachable = false
		for j := range 3 {
			c.Stores[i].Replicas[j].Serving = false
		}
	}
	c.Stores[1000].Replicas[0].Problem = "cannot write the log"
	out.Reset()
	require.False(t, PrintShortStatus(&out, c))
	require.Less(t, out.Len(), 3000)
	for _, want := range []string{`400 in all +c +unreachable`, `1 in all +b +degraded`, `store-2 +c +unreachable`, `and 371 more`, `Shard 999 on store-1000: cannot`, `1200 of 1200 shards lack a replica`} {
		require.Regexp(t, want, out.String())
	}
}

func TestAShardWhoseLeaderIsOnlyOutOfReachIsNotLeaderless(t *testing.T) {
	for lag, want := range map[float64]api.Health{0.4: {Short: []int{0}}, 10: {Leaderless: []int{0}}} {
		follower := api.StoreStatus{Reachable: true, Replicas: []api.ReplicaStatus{{Serving: true, LagSeconds: &lag}}}
		status := api.ClusterStatus{Shards: 1, Stores: []api.StoreStatus{follower, follower, {Replicas: []api.ReplicaStatus{{}}}}}
		require.Equal(t, want, status.Health())
	}
}

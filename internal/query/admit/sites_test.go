package admit

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

func TestACrowdOnOneWindowNeitherDelaysNorRefusesTheOthers(t *testing.T) {
	hot, calm := SiteOf(topology.SetOf(3, 4, 5, 90, 91, 92), 402), SiteOf(topology.SetOf(30, 31, 32, 60, 61, 62), 402)
	require.Equal(t, Everywhere, SiteOf(topology.AllShards(200), 402))
	require.Equal(t, Everywhere, SiteOf(topology.SetOf(1), 21))
	for _, class := range []scatter.Class{scatter.Refresh, scatter.Light, scatter.Heavy} {
		onNode(t, func(t *testing.T, n *node) {
			n.reportsDelay = true
			var crowd, others []*read
			for i := range 6000 { // five times what the window can do
				r := from(fmt.Sprint("client ", i), 10*ms).in(class)
				r.site = hot
				crowd = append(crowd, n.send(r))
				if time.Sleep(2 * ms); i%20 == 0 {
					r := from("another", ms).in(scatter.Light + scatter.Class(i/20%2))
					r.site = []Site{calm, Everywhere}[i/40%2]
					others = append(others, n.send(r))
				}
			}
			require.Greater(t, len(n.refused(crowd...)), len(crowd)/2)
			require.Empty(t, n.refused(others...))
			for _, r := range others {
				require.Zero(t, r.waited)
			}
		})
	}
}

func TestACrowdOverSharedRowsHasNoOtherReplyRefused(t *testing.T) {
	onNode(t, func(t *testing.T, n *node) {
		n.lanes[replyLane].size, n.lanes[rowsLane].size = 2, 2
		var crowd, replies []*read
		for i := range 5000 {
			r := from(fmt.Sprint("client ", i), 10*ms)
			r.overRows = true
			crowd = append(crowd, n.send(r))
			if time.Sleep(2 * ms); i%10 == 0 {
				replies = append(replies, n.send(reply(fmt.Sprint("another ", i), ms)))
			}
		}
		require.Greater(t, len(n.refused(crowd...)), len(crowd)/2)
		require.Empty(t, n.refused(replies...))
		for _, r := range replies {
			require.Less(t, r.waited, 50*ms)
		}
	})
}

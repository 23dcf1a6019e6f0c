package admit

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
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

func TestAnOverloadOfAllSitesIsRefusedInTime(t *testing.T) {
	for _, class := range []scatter.Class{scatter.Rule, scatter.Refresh, scatter.Light} {
		onNode(t, func(t *testing.T, n *node) {
			n.reportsDelay, n.oneMachine = true, true
			random := rand.New(rand.NewPCG(1, uint64(class)))
			var reads []*read
			var late atomic.Int64
			send := func(length, gap time.Duration) {
				for i := range length / gap {
					r := from(fmt.Sprint("client ", int(i)), 6*ms).in(class)
					r.site = Site(1 + random.IntN(100))
					reads = append(reads, n.send(r))
					time.AfterFunc(15*time.Second, func() {
						select {
						case <-r.done:
						default:
							late.Add(1)
						}
					})
					time.Sleep(gap)
				}
			}
			send(30*time.Second, 2*ms) // three times the capacity
			refused := n.refused(reads...)
			t.Log(class, len(reads), len(refused), late.Load())
			require.Less(t, int(late.Load()), len(reads)/100, "neither answered nor refused in 15 s")
			require.Greater(t, len(reads)-len(refused), len(reads)/3)
			for _, r := range refused {
				require.Less(t, r.waited, 2*time.Second)
			}

			reads = nil
			send(10*time.Second, 10*ms)
			require.Empty(t, n.refused(reads...))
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

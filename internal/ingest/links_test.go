package ingest

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/cluster/deletion"
	"github.com/fanoutdb/fanout/internal/cluster/rulestore"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

// A cutConn delivers what it is sent during a cut only afterwards, as TCP does.
type cutConn struct {
	net.Conn
	cut *atomic.Bool
}

func (c cutConn) Write(b []byte) (int, error) {
	for c.cut.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return c.Conn.Write(b)
}

func TestCallsForALeaderGoRoundACutLink(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, cut := startCluster(t), new(atomic.Bool)
		defer cut.Store(false)
		time.Sleep(5 * time.Second) // Each shard goes to the leader that it prefers.
		leader := c.leaderOf(settings.DecidingShard).Shard(settings.DecidingShard).Status().LeaderName
		node, _ := c.Layout.Node(leader)
		c.router.leaders.Peers.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := c.Network.Dial(ctx, address)
			if err == nil && address == node.RPC {
				conn = cutConn{conn, cut}
			}
			return conn, err
		}
		requireStatus(t, http.StatusNoContent, c.write(point("a", time.Now().UnixMilli(), 1)))
		edit := func(text string) {
			_, err := c.router.admin.CallRuleStore(t.Context(), &rulestore.Request{Edit: &rulestore.Edit{Group: rulestore.NewGroup("", "n", "g", []byte(text)), MostBytes: 100}})
			require.NoError(t, err)
		}
		edit("first")

		// The network takes no time, so an idle leader's answer would seem no later than its followers' doubt.
		busy, stop := context.WithCancel(t.Context())
		defer stop()
		go func(r *shard.Replica) {
			for sleep.For(busy, 30*time.Millisecond) {
				_, _ = r.ReadIndex(busy)
			}
		}(c.leaderOf(settings.DecidingShard).Shard(settings.DecidingShard))
		cut.Store(true)
		edit("")
		edit("last")
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		way := c.router.leaders.To(settings.DecidingShard).At(leader)
		_, err := deletion.Recent(ctx, way, settings.DecidingShard, 0, 0)
		require.NoError(t, err)
		_, err = write.AskDueCut(ctx, way)
		require.NoError(t, err)
		proposed := c.leaderOf(settings.DecidingShard).Shard(settings.DecidingShard).Settings()
		proposed.Version++
		_, err = write.ProposeSettings(ctx, way, proposed)
		require.NoError(t, err)

		edit("")
		stale := c.router
		c = c.withRouter()
		edit("after")
		cut.Store(false)
		time.Sleep(time.Second)
		reply, err := stale.admin.CallRuleStore(t.Context(), &rulestore.Request{WantsGroups: true})
		require.NoError(t, err)
		require.Len(t, reply.Groups, 1)
		require.Equal(t, "after", string(reply.Groups[0].Text))
	})
}

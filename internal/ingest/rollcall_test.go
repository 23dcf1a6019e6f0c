package ingest

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanoutdb/fanout/internal/base/bubble"
)

// A backedOffConn delivers nothing more once a cut has begun, like one whose TCP waits long after the cut has healed.
type backedOffConn struct {
	net.Conn
	cuts   *atomic.Int32
	before int32
}

func (c backedOffConn) Write(b []byte) (int, error) {
	if c.cuts.Load() > c.before {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func TestABackfillOutlivesALinkThatAnEarlierCutHasKilled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, past := startCluster(t), time.Now().UnixMilli()-day
		var cuts atomic.Int32
		c.router.leaders.Peers.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := c.Network.Dial(ctx, address)
			return backedOffConn{conn, &cuts, cuts.Load()}, err
		}
		requireStatus(t, http.StatusNoContent, c.backfill(point("a", past, 1)))
		cuts.Add(1)
		time.Sleep(6 * time.Second) // The links are given up 5 s after their next ping.
		requireStatus(t, http.StatusNoContent, c.backfill(point("a", past+1, 2)))
	})
}

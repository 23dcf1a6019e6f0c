package scatter

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
)

type countedConn struct {
	net.Conn
	writes *atomic.Int64
}

func (c countedConn) Write(b []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(b)
}

func TestStoresThatAllTakeTheirUsualTimeAreNotPinged(t *testing.T) {
	const triples, jobs = 8, 20
	bubble.Test(t, func(t *testing.T) {
		c := start(t, 3*triples, func(int) Scanner {
			return func(ctx context.Context, _ Job, shards []Shard, _ *budget.Account) (Scan, error) {
				return answerAfter(ctx, 60*time.Millisecond, shards)
			}
		})
		var writes atomic.Int64
		dial := c.root.peers.Dial
		c.root.peers.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := dial(ctx, address)
			return countedConn{conn, &writes}, err
		}
		for range 2 { // The first jobs show what is usual.
			writes.Store(0)
			for range jobs {
				_, err := c.root.Run(t.Context(), Job{Fragment: []byte{0}}, c.view, nil)
				require.NoError(t, err)
			}
		}
		require.EqualValues(t, triples*jobs, writes.Load())
	})
}

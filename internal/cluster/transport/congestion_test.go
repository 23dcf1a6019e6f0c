package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
)

// A pacedConn takes a time for each byte that it reads.
type pacedConn struct {
	net.Conn
	perByte time.Duration
}

func (c pacedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b[:min(len(b), 1000)])
	time.Sleep(time.Duration(n) * c.perByte)
	return n, err
}

func TestOnlyASlowLinkWithABacklogIsCongested(t *testing.T) {
	for name, c := range map[string]struct {
		perByte, work time.Duration
		reply         int
		congested     bool
	}{
		"a slow link":   {perByte: 10 * time.Microsecond, reply: 300_000, congested: true},
		"a large reply": {perByte: 150 * time.Nanosecond, reply: 10 << 20},
		"a slow call":   {perByte: 10 * time.Microsecond, work: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				network := new(transporttest.Network)
				serve(t, network, func(context.Context, []byte) ([]byte, error) { time.Sleep(c.work); return make([]byte, c.reply), nil })
				p := peerAt(t, "c", network)
				p.peers.Dial = func(ctx context.Context, address string) (net.Conn, error) {
					conn, err := network.Dial(ctx, address)
					return pacedConn{conn, c.perByte}, err
				}
				done, congested := make(chan error, 1), false
				go func() { _, err := p.Call(t.Context(), "m", nil); done <- err }()
				for len(done) == 0 {
					time.Sleep(echoEvery)
					p.Echo()
					require.Equal(t, Prompt, p.Probe())
					congested = congested || p.Flow() == Congested
				}
				require.NoError(t, <-done)
				require.Equal(t, c.congested, congested)
				time.Sleep(echoEvery)
				require.NotEqual(t, Congested, p.Flow())
				require.Equal(t, c.congested, p.Flow() == Slow)
				time.Sleep(slowFor)
				require.Equal(t, Clear, p.Flow())
			})
		})
	}
}

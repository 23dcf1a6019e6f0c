package query

import (
	"context"
	"time"

	"github.com/fanoutdb/fanout/internal/topology"
	"github.com/fanoutdb/fanout/internal/transport"
	"github.com/fanoutdb/fanout/internal/wire"
)

// peerSilence is how long another query node may be silent before the work
// that was asked of it is done here instead.
const peerSilence = 500 * time.Millisecond

// SetTopology follows a new topology.
func (n *Node) SetTopology(t *topology.Topology) {
	n.topology.Store(t)
	n.Watcher.SetTopology(t)
}

// others returns the other query nodes, but for those known to be silent.
func (n *Node) others() (peers []*transport.Peer) {
	for _, other := range n.topology.Load().Nodes {
		if other.Role != topology.Query || other.Name == n.config.Name {
			continue
		}
		if peer := n.config.Peers.Get(other.Name); peer.Silence() < peerSilence {
			peers = append(peers, peer)
		}
	}
	return peers
}

func callUntilSilent(ctx context.Context, peer *transport.Peer, method string, request []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		checks := time.NewTicker(peerSilence / 5)
		defer checks.Stop()
		for peer.Silence() < peerSilence {
			select {
			case <-checks.C:
			case <-ctx.Done():
				return
			}
		}
	}()
	return peer.Call(ctx, method, request)
}

// encode leaves out the Options: what another node may reuse depends on the call.
func (r Request) encode(e *wire.Encoder) {
	e.String(r.Text)
	for _, v := range [...]int64{r.Start, r.End, r.Step, int64(r.Lookback)} {
		e.Varint(v)
	}
}

func decodeRequest(d *wire.Decoder) Request {
	return Request{Text: d.String(), Start: d.Varint(), End: d.Varint(), Step: d.Varint(), Lookback: time.Duration(d.Varint())}
}

func (w Work) encode(e *wire.Encoder) {
	for _, v := range [...]int64{w.Fragments, w.Hedges, w.Series, w.NetworkBytes} {
		e.Varint(v)
	}
}

func decodeWork(d *wire.Decoder) Work {
	return Work{Fragments: d.Varint(), Hedges: d.Varint(), Series: d.Varint(), NetworkBytes: d.Varint()}
}

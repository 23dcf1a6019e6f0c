package query

import (
	"context"
	"math"
	"time"

	"github.com/fanoutdb/fanout/internal/cache"
	"github.com/fanoutdb/fanout/internal/eval"
	"github.com/fanoutdb/fanout/internal/failure"
	"github.com/fanoutdb/fanout/internal/feed"
	"github.com/fanoutdb/fanout/internal/partial"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/topology"
	"github.com/fanoutdb/fanout/internal/transport"
	"github.com/fanoutdb/fanout/internal/wire"
)

const (
	// methodPiece asks another query node to run a piece of a large stage.
	methodPiece = "piece"
	// helperSilence is how long such a node may be silent before its piece is
	// run here instead.
	helperSilence = 500 * time.Millisecond
)

// SetTopology follows a new topology.
func (n *Node) SetTopology(t *topology.Topology) {
	n.topology.Store(t)
	n.Watcher.SetTopology(t)
}

// Helpers returns the other query nodes. They hold to this read's demand, so a
// piece is as fresh wherever it runs.
func (r *Read) Helpers() []eval.Helper {
	var helpers []eval.Helper
	for _, other := range r.node.topology.Load().WithRole(topology.Query) {
		if peer := r.node.config.Peers.Get(other.Name); other.Name != r.node.config.Name && peer.Silence() < helperSilence {
			helpers = append(helpers, func(ctx context.Context, piece eval.Piece) (*partial.Partial, error) {
				return r.askHelp(ctx, peer, piece)
			})
		}
	}
	return helpers
}

func (r *Read) askHelp(ctx context.Context, peer *transport.Peer, piece eval.Piece) (*partial.Partial, error) {
	var e wire.Encoder
	e.String(r.request.Text)
	for _, v := range [...]int64{r.request.Start, r.request.End, r.request.Step, int64(r.node.planOptions(r.request).Lookback)} {
		e.Varint(v)
	}
	r.Demand.Encode(&e)
	piece.Encode(&e)

	started := time.Now()
	reply, err := callUntilSilent(ctx, peer, e.B)
	if err != nil {
		r.record(Stage{Fragment: "a piece that another node did not finish", Work: Work{Hedges: 1}})
		return nil, err
	}
	d := wire.NewDecoder(reply)
	asOf, work := d.Varint(), Work{Fragments: d.Varint(), Hedges: d.Varint(), Series: d.Varint(), NetworkBytes: d.Varint()}
	out, err := partial.Decode(d.B, r.account)
	if err != nil {
		return nil, err
	}
	cache.Witness(ctx, asOf, started)
	work.NetworkBytes += int64(len(e.B) + len(reply))
	r.record(Stage{Fragment: "a piece, on another query node", Steps: piece.Grid.Len, Seconds: time.Since(started).Seconds(), Work: work})
	return out, nil
}

func callUntilSilent(ctx context.Context, peer *transport.Peer, request []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		checks := time.NewTicker(helperSilence / 5)
		defer checks.Stop()
		for peer.Silence() < helperSilence {
			select {
			case <-checks.C:
			case <-ctx.Done():
				return
			}
		}
	}()
	return peer.Call(ctx, methodPiece, request)
}

// servePiece is the other end of askHelp. It goes round the cache, whose tables
// could not say how fresh they are to the node that asks.
func (n *Node) servePiece(ctx context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	text, start, end, step := d.String(), d.Varint(), d.Varint(), d.Varint()
	options := n.config.Plan
	options.Lookback = time.Duration(d.Varint())
	demand, piece := feed.DecodeDemand(d), eval.DecodePiece(d)
	if err := d.Finish(); err != nil {
		return nil, err
	}
	if !n.Ready() {
		return nil, failure.New(failure.Unavailable, "%s has not heard from every shard yet", n.config.Name)
	}
	p, err := plan.New(text, start, end, step, options)
	if err != nil {
		return nil, err
	}
	account := n.config.Pool.Open(0)
	defer account.Close()
	r := &Read{
		Reader: cache.Reader{View: n.View(), Demand: demand},
		node:   n, options: Options{NoStore: true}, account: account, asOf: math.MaxInt64,
	}
	out, err := eval.Help(ctx, p, piece, r, account)
	if err != nil {
		return nil, err
	}
	var e wire.Encoder
	for _, v := range [...]int64{r.asOf, r.stats.Fragments, r.stats.Hedges, r.stats.Series, r.stats.NetworkBytes} {
		e.Varint(v)
	}
	return out.Encode(e.B), nil
}

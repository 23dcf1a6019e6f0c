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
	"github.com/fanoutdb/fanout/internal/scatter"
	"github.com/fanoutdb/fanout/internal/transport"
	"github.com/fanoutdb/fanout/internal/wire"
)

// methodPiece asks another query node to run a piece of a large stage.
const methodPiece = "piece"

// Helpers returns the other query nodes. They hold to this read's demand and marks, so a
// piece is as fresh wherever it runs.
func (r *Read) Helpers() []eval.Helper {
	var helpers []eval.Helper
	for _, peer := range r.node.others() {
		helpers = append(helpers, func(ctx context.Context, piece eval.Piece) (*partial.Partial, error) {
			return r.askHelp(ctx, peer, piece)
		})
	}
	return helpers
}

func (r *Read) askHelp(ctx context.Context, peer *transport.Peer, piece eval.Piece) (*partial.Partial, error) {
	var e wire.Encoder
	r.request.encode(&e)
	r.Demand.Encode(&e)
	r.marks.Encode(&e)
	piece.Encode(&e)

	started := time.Now()
	reply, err := callUntilSilent(ctx, peer, methodPiece, e.B)
	if err != nil {
		r.record(Stage{Fragment: "a piece that another node did not finish", Work: Work{Hedges: 1}})
		return nil, err
	}
	if err := r.account.Reserve(int64(len(reply))); err != nil {
		return nil, err
	}
	defer r.account.Release(int64(len(reply)))
	d := wire.NewDecoder(reply)
	asOf, theirs := d.Varint(), decodeStats(d)
	out, err := partial.Decode(d.B, r.account)
	if err != nil {
		return nil, err
	}
	cache.RestOn(ctx, asOf, started)
	r.recordFrom(peer.Name(), theirs)
	r.record(Stage{Fragment: "a piece, on another query node", Steps: piece.Grid.Len, Seconds: time.Since(started).Seconds(), Work: Work{NetworkBytes: int64(len(e.B) + len(reply))}})
	return out, nil
}

// servePiece is the other end of askHelp. It goes round the cache, whose tables
// could not say how fresh they are to the node that asks.
func (n *Node) servePiece(ctx context.Context, body []byte) ([]byte, error) {
	d := wire.NewDecoder(body)
	request, demand, marks, piece := decodeRequest(d), feed.DecodeDemand(d), scatter.DecodeMarks(d), eval.DecodePiece(d)
	if err := d.Finish(); err != nil {
		return nil, err
	}
	if !n.Ready() {
		return nil, failure.New(failure.Unavailable, "%s has not heard from every shard yet", n.config.Name)
	}
	account := n.config.Pool.Open()
	defer account.Close()
	p, err := n.planForPeer(request, account)
	if err != nil {
		return nil, err
	}
	r := &Read{
		Reader: cache.Reader{View: n.View(), Demand: demand},
		node:   n, options: Options{NoStore: true}, account: account, marks: marks, asOf: math.MaxInt64,
	}
	out, err := eval.Help(ctx, p, piece, r, account)
	if err == nil {
		err = n.config.Pool.Hold(ctx, out.Size())
	}
	if err != nil {
		return nil, err
	}
	var e wire.Encoder
	e.Varint(r.asOf)
	r.Stats().encode(&e)
	return out.Encode(e.B), nil
}

package query

import (
	"context"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
)

// Every query node has a cache of its own, but a long range is computed, and kept up
// to date, by one node only: the query's owner, chosen by rendezvous hashing. The
// others fill their caches from it. An owner that lacks the range first looks in the
// cache of the next node in that order, and so warms up fast after a restart.
const (
	methodFill = "fill"
	// fillSteps is the shortest range that is worth the round trip.
	fillSteps = 64
)

// fillFromPeer tries to fill the cache from another node's. It fails only if the query does.
func (q *prepared) fillFromPeer(ctx context.Context) error {
	key, g, read := q.plan.Root.Key, q.plan.Grid, q.read
	if key == nil || !read.Cached || g.Len < fillSteps || g.Start%g.Step != 0 {
		return nil
	}
	mostly, wholly := q.node.cache.Holds(q.reader, *key, g)
	if wholly {
		return nil
	}
	peer, peerOwns := q.node.fillPeer(q.plan)
	if peer == nil || mostly && !peerOwns {
		return nil
	}
	var e wire.Encoder
	q.request.encode(&e)
	e.String(key.Text)
	e.Bool(peerOwns)
	asked := time.Now()
	reply, err := callUntilSilent(ctx, peer, methodFill, e.B)
	if kind := failure.KindOf(err); kind == failure.Execution || kind == failure.Shed {
		return err
	}
	if len(reply) == 0 || read.Account.Reserve(int64(2*len(reply))) != nil {
		return nil
	}
	defer read.Account.Release(int64(2 * len(reply)))
	d := wire.NewDecoder(reply)
	theirs := dispatch.DecodeStats(d)
	if err := q.node.cache.Import(d, *key, g, asked); err != nil {
		return err
	}
	read.RecordFrom(peer.Name(), theirs)
	read.Record(dispatch.Stage{
		Fragment: "the result, from " + peer.Name(), Steps: g.Len, Seconds: time.Since(asked).Seconds(),
		Work: dispatch.Work{NetworkBytes: int64(len(e.B) + len(reply))},
	})
	q.filled = int64(g.Len) - min(theirs.CachedSteps, int64(g.Len))
	return nil
}

// fillPeer returns the other query node that ranks highest for a plan, and whether it
// ranks above this one. Queries that start from the same series rank the nodes
// alike, since they may share subexpressions.
func (n *Node) fillPeer(p *plan.Plan) (peer *transport.Peer, peerOwns bool) {
	subject := p.FirstScan()
	rank := func(node string) uint64 { return xxhash.Sum64String(node + subject) }
	var best uint64
	for _, other := range n.others() {
		if r := rank(other.Name()); r >= best {
			peer, best = other, r
		}
	}
	return peer, best > rank(n.config.Name)
}

// serveFill is the other end of fillFromPeer. It never asks a peer in turn, so no two
// nodes wait for each other.
func (n *Node) serveFill(ctx context.Context, body []byte) ([]byte, error) {
	d := wire.NewDecoder(body)
	request, key, owner := decodeRequest(d), plan.Key{Text: d.String()}, d.Bool()
	if err := d.Finish(); err != nil {
		return nil, err
	}
	account := n.config.Pool.Open()
	defer account.Close()
	p, err := n.planForPeer(request, account)
	if err != nil {
		return nil, err
	}
	stats := Stats{CachedSteps: int64(p.Grid.Len)}
	if owner {
		q, err := n.prepare(ctx, request, p, account)
		if err != nil {
			return nil, err
		}
		result, err := q.run(ctx)
		if err != nil {
			return nil, err
		}
		stats = result.Stats
	}
	var e wire.Encoder
	stats.Encode(&e)
	if !n.cache.Export(&e, key, p.Grid, func(size int64) error { return n.config.Pool.Hold(ctx, size) }) {
		return nil, nil
	}
	return e.B, nil
}

package query

import (
	"context"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/eval"
	"github.com/fanoutdb/fanout/internal/failure"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/transport"
	"github.com/fanoutdb/fanout/internal/wire"
)

// Every query node has a cache of its own, but a long range is computed, and
// kept up, only by the query's owner, from which the others borrow it. An owner
// that lacks it first looks in the next node's cache, and so warms up fast
// after a restart.
const (
	methodLend = "lend"
	// borrowSteps is the shortest range that is worth the round trip.
	borrowSteps = 64
)

// borrow tries to fill the cache for a plan. It fails only if the query does.
func (r *Read) borrow(ctx context.Context, p *plan.Plan) error {
	key, g := p.Root.Key, p.Grid
	if key == nil || !r.cached() || g.Len < borrowSteps || g.Start%g.Step != 0 {
		return nil
	}
	mostly, wholly := r.node.cache.Holds(r.Reader, *key, g)
	if wholly {
		return nil
	}
	lender, owns := r.node.lender(p)
	if lender == nil || mostly && !owns {
		return nil
	}
	var e wire.Encoder
	r.request.encode(&e)
	e.String(key.Text)
	e.Bool(owns)
	asked := time.Now()
	reply, err := callUntilSilent(ctx, lender, methodLend, e.B)
	if failure.KindOf(err) == failure.Execution {
		return err
	}
	if len(reply) == 0 || r.account.Reserve(int64(2*len(reply))) != nil {
		return nil
	}
	defer r.account.Release(int64(2 * len(reply)))
	d := wire.NewDecoder(reply)
	theirs := decodeStats(d)
	if err := r.node.cache.Import(d, *key, asked); err != nil {
		return err
	}
	r.recordFrom(lender.Name(), theirs)
	r.record(Stage{Fragment: "the result, from " + lender.Name(), Steps: g.Len, Seconds: time.Since(asked).Seconds(), Work: Work{NetworkBytes: int64(len(e.B) + len(reply))}})
	r.borrowed = int64(g.Len) - min(theirs.CachedSteps, int64(g.Len))
	return nil
}

// lender returns the first of the other query nodes in a plan's order, and
// whether it comes before this one. Queries that start from the same series
// have the same order, since they may share more than that.
func (n *Node) lender(p *plan.Plan) (lender *transport.Peer, owns bool) {
	subject := p.FirstScan()
	rank := func(node string) uint64 { return xxhash.Sum64String(node + subject) }
	var best uint64
	for _, peer := range n.others() {
		if r := rank(peer.Name()); r >= best {
			lender, best = peer, r
		}
	}
	return lender, best > rank(n.config.Name)
}

// serveLend is the other end of borrow. It never borrows in turn, so no two
// nodes wait for each other.
func (n *Node) serveLend(ctx context.Context, body []byte) ([]byte, error) {
	d := wire.NewDecoder(body)
	request, key, owns := decodeRequest(d), plan.Key{Text: d.String()}, d.Bool()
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
	if owns {
		read, err := n.beginQuery(ctx, request, p, account)
		if err == nil {
			_, err = eval.Query(ctx, p, read, account)
		}
		if err != nil {
			return nil, err
		}
		stats = read.Stats()
	}
	var e wire.Encoder
	stats.encode(&e)
	if !n.cache.Export(&e, key, p.Grid, func(size int64) error { return n.config.Pool.Hold(ctx, size) }) {
		return nil, nil
	}
	return e.B, nil
}

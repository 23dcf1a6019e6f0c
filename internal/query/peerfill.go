package query

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/query/admit"
	"github.com/fanoutdb/fanout/internal/query/cache"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
	"github.com/fanoutdb/fanout/internal/query/querypb"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/internal/query/running"
)

// Every query node has a cache of its own, but the stores should compute a step once, however many
// query nodes there are. So each query has an owner, chosen by rendezvous hashing, and
// the others ask it for the steps that they lack. It answers as it would a client, by way of its
// own cache. It never asks a peer in turn, and a node asks only one that outranks it, so no
// two nodes wait for each other.
const (
	methodFill = "fill"
	// fillSteps is the shortest range that has an owner. It is a quarter of an hour at the usual scrape interval.
	fillSteps = 61
)

// owner returns the node that should compute q's steps, or nil if that is this one. Queries that read the
// same rows have the same owner, so they wait in one queue, and leave together for that node's zone.
func (q *prepared) owner() (owner *transport.Peer) {
	if g := q.plan.Grid; g.Len < fillSteps || !g.Aligned() {
		return nil
	}
	subject := q.plan.Subject()
	rank := func(node string) uint64 { return xxhash.Sum64String(node + subject) }
	best := rank(q.node.config.Name)
	for _, other := range q.node.others() {
		if r := rank(other.Name()); r > best {
			owner, best = other, r
		}
	}
	return owner
}

// oldestShown returns the first time in q's window that is inside retention.
func (q *prepared) oldestShown() int64 {
	mint, _ := q.plan.Window()
	return max(mint, q.read.Demand.HiddenBefore)
}

// basis stands for the shards' histories, and for what q hides of the series that are not kept longest.
func (q *prepared) basis() uint64 {
	if hidden := q.read.Demand.Retention.From(q.oldestShown()); hidden != "" {
		return q.read.View.Histories ^ xxhash.Sum64String(string(hidden))
	}
	return q.read.View.Histories
}

// errLeftToOwner has no kind, so a reader that has joined the flight just then begins another.
var errLeftToOwner = errors.New("nobody here waited for the steps, so their owner computes them for its own cache")

// whileWanted ends a call to the owner once nobody waits for q. That tells the owner, where the computation goes on.
func (q *prepared) whileWanted(ctx context.Context) (_ context.Context, stop func()) {
	return CancelWhen(ctx, 250*time.Millisecond, func() error {
		if q.read.Request.Unwanted() {
			return errLeftToOwner
		}
		return nil
	})
}

// askOwner is a root.Owner.
func (q *prepared) askOwner(ctx context.Context, g steps.Grid) (root.Part, error) {
	owner := q.owner()
	if owner == nil {
		return root.Part{}, nil
	}
	var e wire.Encoder
	q.request.encode(&e)
	g.Encode(&e)
	e.Varint(q.oldestShown())
	e.Uint64(q.basis())
	e.Varint(int64(max(time.Until(q.read.Request.Deadline), 0)))
	e.Int(q.node.queue.CoreWaiters())
	q.read.View.Frontier.Ask(&e, owner.Name())
	asked := monotonic.Now()
	wait := q.waitsForOwner(ctx)
	ctx, stop := q.whileWanted(ctx)
	defer stop()
	defer q.node.askWhyBefore(q.read.Request.Deadline, owner)()
	reply, err := q.sendErrand(ctx, wait, owner, methodFill, &e)
	switch kind := failure.KindOf(err); {
	case kind == failure.Shed && q.node.hasRoomThatOwnerLacks(owner):
		return root.Part{}, nil
	case kind == failure.Shed:
		if q.node.queue.PeerRefused(); q.node.queue.HasRoom() && q.node.hasClearLinks(owner) {
			q.read.Request.Refused.Store(true)
			return root.Part{}, nil
		}
		return root.Part{}, err
	case kind == failure.Execution, err == running.ErrCancelled:
		return root.Part{}, err // this node would fare no better
	case err != nil && context.Cause(ctx) == errLeftToOwner:
		return root.Part{}, errLeftToOwner
	}
	if len(reply) == 0 {
		return root.Part{}, nil
	}
	if err := q.read.Account.Reserve(int64(2 * len(reply))); err != nil {
		return root.Part{}, err
	}
	defer q.read.Account.Release(int64(2 * len(reply)))
	d := wire.NewDecoder(reply)
	theirs := dispatch.DecodeStats(d)
	q.read.View.Frontier.Hear(d, owner.Name())
	value := cache.Value{Version: cache.DecodeVersion(d, asked), Table: steps.DecodeTable(d)}
	if value.Grid != g {
		d.Fail(wire.ErrMalformed)
	}
	if err := d.Finish(); err != nil {
		return root.Part{}, err
	}
	if theirs.CaughtUp { // later than this node did
		value.Version = value.Version.With(q.read.Mark.Watermark)
	} else {
		q.read.FellBehind()
	}
	q.read.RecordFrom(owner.Name(), theirs)
	q.read.Record(dispatch.Stage{
		Fragment: "the result, from " + owner.Name(), Steps: g.Len, Seconds: monotonic.Since(asked).Seconds(),
		Work: dispatch.Work{NetworkBytes: int64(len(e.B) + len(reply))},
	})
	return root.Part{Value: value, CachedSteps: theirs.CachedSteps}, nil
}

// hasRoomThatOwnerLacks reports whether an owner's refusal is down to its slow links. Any other may be the
// stores', so its work does not queue here. Nor does any while this node's own queues are long, whatever the links are like.
func (n *Node) hasRoomThatOwnerLacks(owner *transport.Peer) bool {
	owner.Echo() // for the next refusal, since one may come before any echo is sent
	return owner.Onward() != transport.Clear && n.hasClearLinks(owner) && !n.queue.PressedWithin(admit.OverloadMemory)
}

// errLeftToAsker has no kind, as errLeftToOwner has none.
var errLeftToAsker = errors.New("the node that asked has more cores to spare for these shared rows")

// unlessBusierThan returns an owner's root.Sources.AwaitCore, given how many wait for the cores of the node that asks.
// All queries of a crowd have one owner, so that the stores send their rows once. But each is then evaluated over those rows,
// which can take more cores than one node has. So an owner gives back what the other node would begin sooner.
func (n *Node) unlessBusierThan(coreWaiters int, await func(context.Context) (func(), error)) func(context.Context) (func(), error) {
	const margin = 8 // Fewer come and go with one dashboard's panels.
	var begun atomic.Bool
	return func(ctx context.Context) (func(), error) {
		if !begun.Load() && n.queue.CoreWaiters() >= coreWaiters+margin {
			return nil, errLeftToAsker
		}
		begun.Store(true)
		return await(ctx)
	}
}

// serveFill is the other end of askOwner. An empty reply leaves the steps to the node that asked.
func (n *Node) serveFill(call context.Context, asker string, body []byte) (reply []byte, err error) {
	d := wire.NewDecoder(body)
	request, g, oldestShown, basis := decodeRequest(d), steps.DecodeGrid(d), d.Varint(), d.Uint64()
	timeLeft := time.Duration(d.Varint()) // of the client that asked first; 0 for no limit
	coreWaiters, frontier, message := d.Int(), feed.DecodeFrontierRequest(d), new(querypb.Errand)
	d.Message(message)
	if err := d.Finish(); err != nil {
		return nil, err
	}
	ctx, errand := n.beginErrand(call, asker, &request, message)
	defer errand.end(&reply, &err)
	account := n.config.Pool.OpenAs(request.class())
	defer account.Close()
	p, err := n.planForPeer(request, account)
	if err != nil {
		return nil, err
	}
	if p.Root.Key == nil || g.Len == 0 || p.Grid.Slice(0, p.Grid.Len+1).Within(g) != g { // a cache may compute one step ahead
		return nil, wire.ErrMalformed
	}
	q, err := n.prepare(ctx, request, p, pinning{}, account)
	if err != nil {
		return nil, err
	}
	if q.oldestShown() != oldestShown || q.basis() != basis { // one of the two nodes has yet to hear of a change
		return nil, nil
	}
	if timeLeft > 0 {
		q.read.Request.Deadline = time.Now().Add(timeLeft)
	}
	from := q.sources()
	from.Reader.Refreshing, from.AwaitCore = true, n.unlessBusierThan(coreWaiters, from.AwaitCore)
	part, err := root.QueryPart(ctx, q.plan, g, from, account)
	q.read.Request.Gone.Store(err != nil)
	if err != nil || part.Table == nil {
		return nil, err
	}
	stats := q.read.Stats()
	q.noteAsk(g, part.CachedSteps+stats.JoinedSteps)
	if err := n.config.Pool.Hold(call, part.Size()); err != nil {
		return nil, err
	}
	e := wire.Encoder{B: make([]byte, 0, part.Size())}
	e.Message(errand.takeBill())
	stats.CachedSteps = part.CachedSteps
	stats.Encode(&e)
	q.read.View.Frontier.Tell(&e, frontier)
	part.Version.Encode(&e, n.View())
	part.Table.Encode(&e)
	return e.B, nil
}

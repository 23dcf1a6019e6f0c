package query

import (
	"context"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/cache"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
	"github.com/fanoutdb/fanout/internal/query/root"
)

// Begin starts a read of the samples in [mint, maxt] that is not a query: a
// look-up of series or labels, or a remote read.
func (n *Node) Begin(ctx context.Context, mint, maxt int64, o Options, account *budget.Account) (*dispatch.Read, error) {
	read, err := n.begin(ctx, nil, mint, maxt, maxt, o, pinning{}, account)
	if err == nil {
		read.Unrelated = true
	}
	return read, err
}

// begin takes the plan of a query, or nil.
func (n *Node) begin(ctx context.Context, p *plan.Plan, mint, maxt, end int64, o Options, how pinning, account *budget.Account) (*dispatch.Read, error) {
	if n.config.HasTenants && o.Tenants.IsZero() {
		return nil, failure.New(failure.Internal, "a read does not say whose series it is for")
	}
	var mark feed.Mark
	switch {
	case o.Strong:
	case how.pollsFirst():
		mark = n.CatchUp(ctx)
	case how.tried == 0 && !o.Rule && !o.Renewal:
		mark = n.catchUpIfAffordable(ctx, p, o.Tenants)
	}
	view, demand, err := n.Cover(ctx, mint, maxt, end)
	if failure.KindOf(err) == failure.Unavailable {
		n.noteFailedRead()
	}
	if err != nil {
		return nil, err
	}
	demand.Retention = view.Retention.For(o.Tenants)
	if n.config.Budgets != nil && (o.Payer != nil || o.Renewal) && !o.Rule {
		limits := n.config.Budgets(o.Tenants, n.config.Pool.Limits)
		if o.CountsSeries {
			limits.Series = max(limits.Series, n.config.Pool.Limits.Series)
		}
		account.SetLimits(limits)
	}
	read := &dispatch.Read{Dispatcher: n.dispatcher, Tenants: o.Tenants, View: view, Demand: demand, Cached: !o.NoStore && !o.Strong, Request: o.admission(ctx), Linger: o.Linger, Account: account, Payer: o.Payer}
	read.AnyBuild = p == nil || !read.Cached && p.IsForEngine()
	read.Request.Begun.Store(how.tried > 0)
	if 0 < how.tried && how.tried < mostPins { // It keeps its place in the queues, or its new pin would grow as old there as the last.
		read.Request.Arrived = how.arrived
	}
	if o.Renewal {
		read.Linger = renewalLinger
	} else if read.Cached && !o.Rule {
		read.Spend = func(price time.Duration) { n.spent.add(price) }
	}
	switch {
	case o.Strong && (o.Rule || n.isLarge()):
		err = n.shareReadIndexes(ctx, read)
	case o.Strong:
		err = read.GetReadIndexes(ctx, n.ReadFollows)
	case how.lowest:
		read.Pin = view.LowestPin(demand)
	default:
		read.Pin = view.Pin(demand)
	}
	if err != nil {
		return nil, err
	}
	if read.Pin.Watermark >= mark.Watermark {
		read.Mark = mark
	}
	n.Hold(read.Pin, account.Closed)
	return read, nil
}

// Sources returns the stores as a read sees them, and the cache if it may use that.
func (n *Node) Sources(read *dispatch.Read) root.Sources {
	if !read.Cached {
		return root.Sources{Stores: read}
	}
	awaitCore := func(ctx context.Context) (func(), error) {
		return n.queue.AwaitCoreForRows(ctx, read.Tenants, read.Request.Client)
	}
	return root.Sources{Stores: read, Cache: n.cache, AwaitCore: awaitCore, Sharer: n.sharer, Skipper: n.skipper, Reader: cache.Reader{
		Tenants: read.Tenants, Rule: read.Request.Rule, Arrived: monotonic.Now(), View: read.View, Demand: read.Demand, Account: read.Account,
		Pin: *read.Pin, Newest: n.View, Watermark: read.Mark.Watermark, Follow: read.Request.Follow, Pressed: n.queue.MayServeStale(pressedMemory),
		Payer: read.Payer, Trace: read,
	}}
}

package store

import (
	"context"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/exemplars"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

func (n *Node) serveExemplars() {
	n.config.Server.Handle(scatter.MethodExemplars, n.handleExemplars)
	n.config.Server.Share(scatter.MethodExemplars)
}

func (n *Node) handleExemplars(ctx context.Context, request []byte) ([]byte, error) {
	search, err := scatter.DecodeExemplarSearch(request)
	if err != nil {
		return nil, err
	}
	account := n.config.Pool.OpenAs(budget.Bulk).Until(ctx)
	defer account.Close()
	f, err := plan.DecodeWithin(search.Lookup, account)
	if err != nil {
		return nil, err
	}
	r, err := n.serving(search.Shard.ID)
	if err != nil {
		return nil, err
	}
	if err := r.WaitApplied(ctx, search.Shard.Pin.Index); err != nil {
		return nil, err
	}
	before, _, err := n.vouch(search.Shard, search.Demand)
	if err != nil {
		return nil, failure.New(failure.Unavailable, "%w", err)
	}
	hidden, retired := samples.FloorOfKey(before.hidden), samples.FloorOfKey(r.Samples().Retired())
	found, err := r.Exemplars().Find(exemplars.Query{
		Tenants: f.Tenants, Selectors: f.Lookup.Matchers, MinT: max(f.Lookup.MinT, search.Demand.HiddenBefore), MaxT: f.Lookup.MaxT,
		ExpiredBefore: func(key []byte) int64 { return max(hidden(key), retired(key)) },
	}, search.MostBytes, account)
	if err != nil {
		return nil, err
	}
	if before.children != search.Shard.Children || r.Samples().Contents() != before.contents {
		return nil, failure.New(failure.Unavailable, "%s has other hashes of shard %d than the query node has heard of", n.config.Name, r.ID)
	}
	reply := wire.Marshal(found.Proto())
	return reply, n.config.Pool.Hold(ctx, int64(cap(reply)))
}

package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
	"github.com/fanoutdb/fanout/internal/storage/exemplars"
)

const (
	// allExemplarBytes is shared among the shards' answers.
	allExemplarBytes = 8 << 20
	// exemplarPatience is how long each replica has to answer, before the next is asked.
	exemplarPatience = 2 * time.Second
	// So many shards are asked at once, and all are asked so many times if some fail, as they do in a split.
	exemplarCalls, exemplarTries = 64, 3
)

// Exemplars returns each shard's answer to l, which lookup encodes. It fails unless every shard that can have its series answers.
func (n *Node) Exemplars(ctx context.Context, l plan.Lookup, lookup []byte, o Options, account *budget.Account) ([]exemplars.Found, error) {
	for tries := 1; ; tries++ {
		read, err := n.Begin(ctx, l.MinT, l.MaxT, o, account)
		if err != nil {
			return nil, err
		}
		all, err := n.exemplarsAt(ctx, read, l, lookup)
		if failure.KindOf(err) != failure.Unavailable || tries == exemplarTries || n.AwaitLayout(ctx, read.Demand) != nil {
			return all, err
		}
	}
}

func (n *Node) exemplarsAt(ctx context.Context, read *dispatch.Read, l plan.Lookup, lookup []byte) ([]exemplars.Found, error) {
	view, asked := read.View, read.View.Layout.Set()
	if read.Pin.Layout == view.Layout && len(l.Matchers) > 0 {
		asked = read.MatchingEver(l.Matchers) // An exemplar's time need not be a sample's.
	}
	all, most := make([]exemplars.Found, view.Layout.Span()), min(int64(allExemplarBytes/max(asked.Len(), 1)), exemplars.MostFoundBytes)
	inFlight := read.Account.Scope()
	defer inFlight.Close()
	if err := inFlight.Reserve(most * int64(asked.Len())); err != nil {
		return nil, err
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(exemplarCalls)
	for id := range asked.All() {
		shard := scatter.Shard{ID: id, History: uint32(view.History(id)), Children: view.Layout.Children(id)}
		if id < len(read.Pin.Shards) {
			shard.Pin = read.Pin.Shards[id]
		}
		calls.Go(func() (err error) {
			all[id], err = n.askForExemplars(ctx, scatter.ExemplarSearch{Shard: shard, Demand: read.Demand, MostBytes: most, Lookup: lookup}, view.Shards[id])
			return err
		})
	}
	return all, calls.Wait()
}

// askForExemplars asks one replica after another, and first those that are known to have reached the pin.
func (n *Node) askForExemplars(ctx context.Context, search scatter.ExemplarSearch, holders []feed.Holder) (exemplars.Found, error) {
	holders = slices.DeleteFunc(slices.Clone(holders), func(h feed.Holder) bool { return h.Foreign })
	reached := func(h feed.Holder) uint64 {
		if !h.Fit {
			return 0
		}
		return min(h.Applied, search.Shard.Pin.Index)
	}
	slices.SortStableFunc(holders, func(a, b feed.Holder) int { return cmp.Compare(reached(b), reached(a)) })
	var reasons []string
	for _, h := range holders {
		asking, cancel := context.WithTimeout(ctx, exemplarPatience)
		found, err := search.Ask(asking, n.config.Peers.Get(h.Store))
		cancel()
		if err == nil || ctx.Err() != nil || failure.KindOf(err) == failure.Execution {
			return found, err
		}
		reasons = append(reasons, fmt.Sprintf("%s: %v", h.Store, err))
	}
	return exemplars.Found{}, feed.Lost(topology.SetOf(search.Shard.ID), reasons)
}

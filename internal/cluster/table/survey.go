package table

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

const largeCallsAtOnce = 8

// Survey asks one replica of each shard for its load, and gives each so long before it asks another. It returns the
// loads that it has got, by rising shard. It fails unless they are those of all the topology's shards, with the topology's hashes.
//
// The question, which may be nil, says which keys to ask about. addKey is called for each key of each load, one at a time.
// The loads do not keep those, since there may be millions.
func Survey(ctx context.Context, peers *transport.Peers, t *topology.Topology, patience time.Duration, about *LoadQuestion, addKey func(*KeyLoad)) ([]*Load, error) {
	var mu sync.Mutex
	loads, asked := map[uint32]*Load{}, map[string]bool{}
	for range topology.Replicas {
		questions := map[string]*LoadQuestion{}
		for shard, stores := range t.Shards {
			stores = slices.DeleteFunc(slices.Clone(stores), func(name string) bool { return asked[name] })
			if loads[uint32(shard)] == nil && len(stores) > 0 {
				store := stores[max(slices.IndexFunc(stores, func(name string) bool { return !peers.Apart(name).Doubtful() }), 0)]
				questions[store] = &LoadQuestion{Shards: append(questions[store].GetShards(), uint32(shard)), AllKeys: about.GetAllKeys(), Keys: about.GetKeys()}
			}
		}
		var calls errgroup.Group
		if about.GetAllKeys() {
			calls.SetLimit(largeCallsAtOnce)
		}
		for store, question := range questions {
			asked[store] = true
			calls.Go(func() error {
				answered := askLoads(ctx, peers.Apart(store), question, patience)
				mu.Lock()
				defer mu.Unlock()
				for _, l := range answered {
					for _, key := range l.Keys {
						addKey(key)
					}
					loads[l.Shard], l.Keys = l, nil
				}
				return nil
			})
		}
		_ = calls.Wait() // None fails.
	}
	list := slices.SortedFunc(maps.Values(loads), func(a, b *Load) int { return cmp.Compare(a.Shard, b.Shard) })
	ranges, err := t.Ranges()
	for shard, owned := range ranges {
		if l := loads[uint32(shard)]; l == nil || l.Owned() != owned {
			return list, failure.New(failure.Unavailable, "shard %d is out of reach, or has yet to split or to move", shard)
		}
	}
	return list, err
}

// askLoads returns none if the call fails.
func askLoads(ctx context.Context, store *transport.Peer, question *LoadQuestion, patience time.Duration) []*Load {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var answer LoadAnswer
	if body, err := store.Call(ctx, MethodLoads, wire.Marshal(question)); cmp.Or(err, wire.Unmarshal(body, &answer)) != nil {
		return nil
	}
	return slices.DeleteFunc(answer.Loads, func(l *Load) bool {
		return !slices.Contains(question.Shards, l.Shard)
	})
}

package table

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// Survey asks one replica of each shard for its load, and gives each so long before it asks another. It returns the
// loads that it has got, by rising shard. It fails unless they are those of all the topology's shards, with the topology's hashes.
func Survey(ctx context.Context, peers *transport.Peers, t *topology.Topology, byKey bool, patience time.Duration) ([]*Load, error) {
	var mu sync.Mutex
	loads, asked := map[uint32]*Load{}, map[string]bool{}
	for range topology.Replicas {
		questions := map[string]*LoadQuestion{}
		for shard, stores := range t.Shards {
			stores = slices.DeleteFunc(slices.Clone(stores), func(name string) bool { return asked[name] })
			if loads[uint32(shard)] == nil && len(stores) > 0 {
				store := stores[max(slices.IndexFunc(stores, func(name string) bool { return !peers.Apart(name).Doubtful() }), 0)]
				questions[store] = &LoadQuestion{Shards: append(questions[store].GetShards(), uint32(shard)), ByKey: byKey}
			}
		}
		var calls sync.WaitGroup
		for store, question := range questions {
			asked[store] = true
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, patience)
				defer cancel()
				var answer LoadAnswer
				if body, err := peers.Apart(store).Call(ctx, MethodLoads, wire.Marshal(question)); cmp.Or(err, wire.Unmarshal(body, &answer)) != nil {
					return
				}
				mu.Lock()
				defer mu.Unlock()
				for _, l := range answer.Loads {
					if slices.Contains(question.Shards, l.Shard) {
						loads[l.Shard] = l
					}
				}
			})
		}
		calls.Wait()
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

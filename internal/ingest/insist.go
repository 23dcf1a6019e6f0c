package ingest

import (
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// movePatience leaves a backfill time to be stored before most senders give up, after 30 s.
const movePatience = 20 * time.Second

// outwaitMoves insists on a step of a backfill, unless a store is simply down. Those that wait hold at most an eighth of the memory.
func (r *Router) outwaitMoves(samples *request, until time.Time, step func() error) error {
	fits := r.parked.Add(samples.reserved) <= r.pool.Size()/8
	defer r.parked.Add(-samples.reserved)
	down := func(name string) bool {
		peer := r.leaders.Peers.Apart(name)
		return peer.Refused() || peer.Health() == transport.Lost
	}
	return r.leaders.Insist(leader.Insistence{Ctx: r.ctx, Until: until, While: func() bool {
		for shard := range samples.lastEntries(r.leaders.Splits) {
			holders := r.leaders.Holders(shard)
			if r.leaders.Histories.Outvoted(shard) != "" || len(holders) <= topology.Replicas && slices.ContainsFunc(holders, down) {
				return false
			}
		}
		return fits && samples.account.Err() == nil
	}}, step)
}

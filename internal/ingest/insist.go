package ingest

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// Work that needs every replica waits for one that restarts, or that is still copying its shard.

const (
	insistEvery = 200 * time.Millisecond
	// movePatience leaves a backfill time to be stored before most senders give up, after 30 s.
	movePatience = 20 * time.Second
)

var errRestoredMeanwhile = errors.New("a shard has been restored or recovered meanwhile, so send it again")

// An insistence says how long a step is tried again.
type insistence struct {
	ctx   context.Context
	until time.Time
	while func() bool // may be nil
}

// insist repeats a step until it succeeds or the insistence ends, and returns its last error.
func (r *Router) insist(p insistence, step func() error) error {
	generation := r.histories.Generation()
	err := step()
	for err != nil && time.Until(p.until) > insistEvery && (p.while == nil || p.while()) {
		if sleep(p.ctx, insistEvery); p.ctx.Err() != nil || r.ctx.Err() != nil {
			break
		}
		if err = step(); r.histories.Generation() != generation { // An index may now stand for another entry.
			return errRestoredMeanwhile
		}
	}
	return err
}

// outwaitMoves insists on a step of a backfill, unless a store is simply down. Those that wait hold at most an eighth of the memory.
func (r *Router) outwaitMoves(samples *request, until time.Time, step func() error) error {
	fits := r.parked.Add(samples.reserved) <= r.pool.Size()/8
	defer r.parked.Add(-samples.reserved)
	down := func(name string) bool {
		peer := r.peers.Apart(name)
		return peer.Refused() || peer.Health() == transport.Lost
	}
	return r.insist(insistence{r.ctx, until, func() bool {
		for shard := range samples.lastEntries(r.splits) {
			holders := r.holders(shard)
			if r.histories.Outvoted(shard) != "" || len(holders) <= topology.Replicas && slices.ContainsFunc(holders, down) {
				return false
			}
		}
		return fits && samples.account.Err() == nil
	}}, step)
}

package leader

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// Backfills, deletions and purges need every replica. This node only guesses who those are, so the
// stores that confirm also name the shard's committed holders, and each of those must be among them.

const (
	// RollCallTimeout is how long a replica may take to answer a plain question.
	RollCallTimeout = 3 * time.Second
	// ReplicasTimeout is how long all replicas may take to apply an entry.
	ReplicasTimeout = 12 * time.Second
)

// RollCall fails unless all replicas of some shards are in reach. what names the work that needs them.
func (c *Client) RollCall(what string, shards []int) error {
	return c.EveryReplica(what, shards, RollCallTimeout, func(ctx context.Context, holder *transport.Peer, id int) (topology.Committed, error) {
		_, err := write.Leader(ctx, holder, id)
		if err != nil && ctx.Err() == nil { // A link may be given up only after its cut has healed, so a new one has the last word.
			_, err = write.Leader(ctx, holder, id)
		}
		if err != nil {
			return topology.Committed{}, fmt.Errorf("%w (if it has stopped for good, retire it and run `fanout rebalance --remove %s`)", err, holder.Name())
		}
		return topology.Committed{}, nil
	})
}

// AwaitShown returns once every query on every node sees some entry of each of some shards.
func (c *Client) AwaitShown(what string, entries map[int]uint64) error {
	return c.EveryReplica(what, slices.Sorted(maps.Keys(entries)), ReplicasTimeout, func(ctx context.Context, holder *transport.Peer, id int) (topology.Committed, error) {
		return write.Applied(ctx, holder, id, entries[id])
	})
}

// A Confirmer asks one store about one shard. It returns the holders that the store names, if it names any.
type Confirmer func(ctx context.Context, holder *transport.Peer, shard int) (topology.Committed, error)

// EveryReplica fails unless all replicas of some shards confirm.
func (c *Client) EveryReplica(what string, shards []int, timeout time.Duration, confirm Confirmer) error {
	confirmed := map[int]confirmations{}
	for _, id := range shards {
		if name := c.Histories.Outvoted(id); name != "" { // it can confirm nothing, and another query node may still read it
			return failure.New(failure.Unavailable, "%s needs all three replicas of shard %d, and %s has another history of it: see `fanout status`", what, id, name)
		}
		confirmed[id] = confirmations{}
	}
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	var mu sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	for _, id := range shards {
		for _, name := range c.Holders(id) {
			calls.Go(func() error {
				holders, err := confirm(ctx, c.Peers.Apart(name), id)
				if err != nil {
					return fmt.Errorf("%s needs all three replicas of shard %d, so send it again when %s can confirm it: %w", what, id, name, err)
				}
				mu.Lock()
				defer mu.Unlock()
				confirmed[id][name] = holders
				return nil
			})
		}
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	for _, id := range shards {
		if missing := confirmed[id].missing(); missing != "" {
			return failure.New(failure.Unavailable, "%s needs all three replicas of shard %d, and this node has yet to hear from %s: "+
				"send it again, and see that the node has the current topology", what, id, missing)
		}
	}
	return nil
}

// confirmations has the stores that have confirmed for one shard, each with the holders that it has named.
type confirmations map[string]topology.Committed

// missing describes a replica that has not confirmed, or is empty. Where nobody is named, only the count shows that.
func (c confirmations) missing() string {
	for _, holders := range c {
		for _, name := range holders.Stores() {
			if _, ok := c[name]; !ok {
				return name
			}
		}
	}
	if len(c) < topology.Replicas {
		return fmt.Sprint(topology.Replicas-len(c), " of them")
	}
	return ""
}

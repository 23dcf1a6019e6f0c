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
// Any other store answers no query until it has applied an entry that makes it a holder, so only a purge waits for it too.

const (
	// RollCallTimeout is how long a replica may take to answer a plain question.
	RollCallTimeout = 3 * time.Second
	// ReplicasTimeout is how long all replicas may take to apply an entry.
	ReplicasTimeout = 12 * time.Second
)

// RollCall fails unless all replicas of some shards are in reach. what names the work that needs them.
func (c *Client) RollCall(what string, shards []int) error {
	return c.gather(what, shards, ReplicasTimeout, onlyHolders, func(ctx context.Context, holder *transport.Peer, id int) (topology.Committed, error) {
		brief, cancel := context.WithTimeout(ctx, RollCallTimeout)
		defer cancel()
		_, err := write.Leader(brief, holder, id)
		if err != nil && brief.Err() == nil { // A link may be given up only after its cut has healed, so a new one has the last word.
			_, err = write.Leader(brief, holder, id)
		}
		if err != nil {
			return topology.Committed{}, fmt.Errorf("%w (if it has stopped for good, retire it and run `fanout rebalance --remove %s`)", err, holder.Name())
		}
		if len(c.Holders(id)) > topology.Replicas { // The shard is moving, and only its stores know which of them count.
			return write.Applied(ctx, holder, id, 0)
		}
		return topology.Committed{}, nil
	})
}

// AwaitShown returns once every query on every node sees some entry of each of some shards.
func (c *Client) AwaitShown(what string, entries map[int]uint64) error {
	return c.gather(what, slices.Sorted(maps.Keys(entries)), ReplicasTimeout, onlyHolders, func(ctx context.Context, holder *transport.Peer, id int) (topology.Committed, error) {
		return write.Applied(ctx, holder, id, entries[id])
	})
}

// A Confirmer asks one store about one shard. It returns the holders that the store names, if it names any.
type Confirmer func(ctx context.Context, holder *transport.Peer, shard int) (topology.Committed, error)

// EveryReplica fails unless all stores confirm that have some shards, or should have them.
func (c *Client) EveryReplica(what string, shards []int, timeout time.Duration, confirm Confirmer) error {
	return c.gather(what, shards, timeout, allStores, confirm)
}

// A need says who must confirm.
type need uint8

const (
	allStores need = iota
	onlyHolders
)

type answer struct {
	store   string
	holders topology.Committed
	err     error
}

func (c *Client) gather(what string, shards []int, timeout time.Duration, n need, confirm Confirmer) error {
	for _, id := range shards {
		if name := c.Histories.Outvoted(id); name != "" { // it can confirm nothing, and another query node may still read it
			return failure.New(failure.Unavailable, "%s needs all three replicas of shard %d, and %s has another history of it: see `fanout status`", what, id, name)
		}
	}
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	all, ctx := errgroup.WithContext(ctx)
	for _, id := range shards {
		all.Go(func() error {
			ctx, cancel := context.WithCancel(ctx)
			var calls sync.WaitGroup
			defer calls.Wait()
			defer cancel()
			stores := c.Holders(id)
			answers := make(chan answer, len(stores))
			for _, name := range stores {
				calls.Go(func() {
					holders, err := confirm(ctx, c.Peers.Apart(name), id)
					answers <- answer{name, holders, err}
				})
			}
			return n.judge(fmt.Sprintf("%s needs all three replicas of shard %d", what, id), answers, len(stores))
		})
	}
	return all.Wait()
}

// judge takes the answers of the stores that were asked about one shard, until they settle the matter.
func (n need) judge(needs string, answers <-chan answer, asked int) error {
	confirmed, failed := confirmations{}, []answer(nil)
	refusal := func(a answer) error {
		return fmt.Errorf("%s, so send it again when %s can confirm it: %w", needs, a.store, a.err)
	}
	for range asked {
		switch a := <-answers; {
		case a.err == nil:
			confirmed[a.store] = a.holders
		case n == allStores || len(failed) == 0 && asked <= topology.Replicas:
			return refusal(a)
		case asked-len(failed) <= topology.Replicas: // Either may be the one that counts.
			return fmt.Errorf("%w; and %s: %v", refusal(failed[0]), a.store, a.err)
		default:
			failed = append(failed, a)
		}
		named := confirmed.named()
		if i := slices.IndexFunc(failed, func(a answer) bool { return slices.Contains(named, a.store) }); i >= 0 {
			return refusal(failed[i])
		}
		if n == onlyHolders && len(named) > 0 && confirmed.missing() == "" {
			return nil
		}
	}
	if len(failed) > 0 {
		return refusal(failed[0])
	}
	if missing := confirmed.missing(); missing != "" {
		return failure.New(failure.Unavailable, "%s, and this node has yet to hear from %s: send it again, and see that the node has the current topology", needs, missing)
	}
	return nil
}

// confirmations has the stores that have confirmed for one shard, each with the holders that it has named.
type confirmations map[string]topology.Committed

func (c confirmations) named() (stores []string) {
	for _, holders := range c {
		stores = append(stores, holders.Stores()...)
	}
	return stores
}

// missing describes a replica that has not confirmed, or is empty. Where nobody is named, only the count shows that.
func (c confirmations) missing() string {
	for _, name := range c.named() {
		if _, ok := c[name]; !ok {
			return name
		}
	}
	if len(c) < topology.Replicas {
		return fmt.Sprint(topology.Replicas-len(c), " of them")
	}
	return ""
}

package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/store/shard"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// In a cluster with rows of placement, a shard that has gone back catches up with the others: see shard.Replica.CatchUp.

const (
	// methodCatchUp carries a shardpb.Call. Only stores may make it.
	methodCatchUp = "catch-up"
	// catchUpCallTimeout bounds one call, which may read the labels of all of a shard's series.
	catchUpCallTimeout = 30 * time.Second
	// The pause between two attempts grows from the first of these to the second.
	catchUpRetry, longestCatchUpRetry = 50 * time.Millisecond, time.Second
	// catchUpPatience is how long attempts may keep failing before the store logs why, and again.
	catchUpPatience = 10 * time.Second
)

// catchers are the goroutines that have the store's replicas catch up, one for each that must.
type catchers struct {
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu     sync.Mutex
	shards map[int]bool // that have one
}

func (c *catchers) close() {
	c.mu.Lock()
	c.stop()
	c.mu.Unlock()
	c.running.Wait()
}

// catchUpIfLeading starts a shard's catcher, unless it has one. That ends when the replica need not catch up, or does not lead.
func (n *Node) catchUpIfLeading(id int) {
	select {
	case <-n.started:
	default:
		return // The next entry tries again.
	}
	c := &n.catchers
	mustCatchUp := func() *shard.Replica {
		if r := n.Shard(id); r != nil && r.MustCatchUp() && r.Status().LeaderName == n.config.Name {
			return r
		}
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.shards[id] || c.ctx.Err() != nil || n.raft == nil {
		return
	}
	c.shards[id] = true
	c.running.Go(func() {
		defer func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			delete(c.shards, id)
		}()
		warnAt := time.Now().Add(catchUpPatience)
		for pause := time.Millisecond; sleep.For(c.ctx, pause); pause = min(max(2*pause, catchUpRetry), longestCatchUpRetry) {
			r := mustCatchUp() // after a pause, since the group shows the entry that has led here only then
			if r == nil {
				return
			}
			switch err := r.CatchUp(c.ctx, otherShards{n}); {
			case err == nil: // There may be more to tell by now, for which new series wait.
				pause, warnAt = 0, time.Now().Add(catchUpPatience)
			case c.ctx.Err() == nil && time.Now().After(warnAt):
				n.config.Logger.Warn("a shard waits for others before it serves", "shard", id, "err", err)
				warnAt = time.Now().Add(6 * catchUpPatience)
			}
		}
	})
}

// isCatchingUp reports whether a replica would serve, had its shard not gone back.
func (n *Node) isCatchingUp(id int) bool {
	r := n.Shard(id)
	return r != nil && r.Status().CatchingUp
}

func (n *Node) handleCatchUp(ctx context.Context, request []byte) ([]byte, error) {
	var call shardpb.Call
	if err := wire.Unmarshal(request, &call); err != nil {
		return nil, err
	}
	answer, err := n.answerCatchUp(ctx, &call)
	if err != nil {
		return nil, err
	}
	return wire.Marshal(answer), nil
}

func (n *Node) answerCatchUp(ctx context.Context, call *shardpb.Call) (*shardpb.Answer, error) {
	r, err := n.running(int(call.Shard))
	if err != nil {
		return nil, err
	}
	if !r.Settings().HasRows { // It may be of an earlier cluster version, and no query node need be there to tell it.
		n.settings.check()
	}
	if call.GetRejoin() != nil {
		select {
		case n.placer.turn <- struct{}{}:
			defer func() { <-n.placer.turn }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return r.Answer(ctx, call)
}

// otherShards implements shard.Cluster.
type otherShards struct{ *Node }

func (o otherShards) FirstShards() int { return o.config.Topology.FirstShards() }

// Call asks the stores that should have the shard, and if none of those answers, the others that may.
func (o otherShards) Call(ctx context.Context, call *shardpb.Call) (*shardpb.Answer, error) {
	t, id := o.topology.Load(), int(call.Shard)
	if id >= len(t.Shards) {
		return nil, errors.New("this store's topology lacks that shard")
	}
	answer, err := o.firstAnswer(ctx, t.Shards[id], call)
	if err == nil {
		return answer, nil
	}
	others := slices.DeleteFunc(slices.Clone(t.Candidates(id)), func(name string) bool { return slices.Contains(t.Shards[id], name) })
	if answer, otherErr := o.firstAnswer(ctx, others, call); otherErr == nil {
		return answer, nil
	}
	return nil, err
}

// firstAnswer asks some stores at once. Once the others have refused, it does not wait for one that is silent.
func (o otherShards) firstAnswer(ctx context.Context, stores []string, call *shardpb.Call) (*shardpb.Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpCallTimeout)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	type result struct {
		store  string
		answer *shardpb.Answer
		err    error
	}
	results, request, waiting := make(chan result, len(stores)), wire.Marshal(call), slices.Clone(stores)
	for _, store := range stores {
		calls.Go(func() {
			if store == o.config.Name {
				answer, err := o.answerCatchUp(ctx, call)
				results <- result{store, answer, err}
				return
			}
			peer, answer := o.config.Peers.Apart(store), new(shardpb.Answer)
			defer peer.HangUp() // or else the two stores would ping each other for ever
			reply, err := peer.Call(ctx, methodCatchUp, request)
			results <- result{store, answer, cmp.Or(err, wire.Unmarshal(reply, answer))}
		})
	}
	problem := errors.New("none of its stores answers")
	isHeard := func(store string) bool { return store == o.config.Name || !o.config.Peers.Apart(store).Doubtful() }
	for len(waiting) > 0 {
		select {
		case r := <-results:
			if r.err == nil {
				return r.answer, nil
			}
			problem, waiting = errors.Join(problem, r.err), slices.DeleteFunc(waiting, func(store string) bool { return store == r.store })
		case <-time.After(longestCatchUpRetry):
			if !slices.ContainsFunc(waiting, isHeard) {
				return nil, problem
			}
		}
	}
	return nil, problem
}

// AwaitApplied asks the stores that should have the shard, which must be just those that do.
// It asks those of its ancestors too, since a store that one of them has dropped may still answer for its series.
func (o otherShards) AwaitApplied(ctx context.Context, id int, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpCallTimeout)
	defer cancel()
	t := o.topology.Load()
	stores := t.Shards[id]
	var calls errgroup.Group
	if split := t.SplitOf(id); split != nil {
		calls.Go(func() error { return o.AwaitApplied(ctx, split.Parent, 0) })
	}
	for _, store := range stores {
		calls.Go(func() (err error) {
			var holders topology.Committed
			if store == o.config.Name {
				holders, err = o.applied(ctx, id, index)
			} else {
				peer := o.config.Peers.Apart(store)
				defer peer.HangUp()
				holders, err = write.Applied(ctx, peer, id, index)
			}
			if err == nil && !slices.Equal(slices.Sorted(slices.Values(holders.Stores())), slices.Sorted(slices.Values(stores))) {
				return errors.New("the shard is moving")
			}
			return err
		})
	}
	return calls.Wait()
}

func (o otherShards) AdoptSettings(ctx context.Context, r *shard.Replica) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	return o.adoptDecided(ctx, r)
}

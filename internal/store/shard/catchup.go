package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/placement/placementpb"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// A shard that has gone back serves nobody until its leader has taken these steps. Each may be repeated, by any leader.
//
//  1. It has the deciding shard raise the epoch, and takes the table's rows of its keys. The deciding shard itself
//     raises the epoch on every shard, and gathers their rows. Whatever a query node had been told before is then void.
//  2. It asks the other candidates of each of its series for kin, and each first adopts the epoch. Where there are
//     some, it hands its own series over to that shard, and then drops them: see handover.go.
//
// One whose folders are all replaced by older ones learns of that from other shards: see endings.go.

// A Cluster is how a leader reaches the other shards.
type Cluster interface {
	// Call has a replica of a shard Answer.
	Call(context.Context, *shardpb.Call) (*shardpb.Answer, error)
	// AwaitApplied returns once every replica of a shard shows an entry.
	AwaitApplied(ctx context.Context, shard int, index uint64) error
	// AdoptSettings has a replica that leads commit the cluster's settings.
	AdoptSettings(context.Context, *Replica) error
	FirstShards() int
}

const (
	// claimsAtOnce keeps a message, and a log entry, of the longest rows within bounds.
	claimsAtOnce = 1024
	callsAtOnce  = 32
)

// MustCatchUp reports whether CatchUp has anything to do, once the replica leads.
func (r *Replica) MustCatchUp() bool { return r.machine.mustCatchUp() }

func (m *Machine) mustCatchUp() bool {
	shown := m.shown.Load()
	endedAt, _, told := m.lastEndings()
	return shown.closed || shown.usesRows && (!m.confirmed.Load() || told < endedAt)
}

// CatchingUp returns nil unless the shard has gone back, and has yet to catch up.
func (r *Replica) CatchingUp() error {
	if r.machine.shown.Load().closed {
		return errCatchingUp
	}
	return nil
}

// CatchUp takes the steps that are left, on a replica that leads.
func (r *Replica) CatchUp(ctx context.Context, cluster Cluster) error {
	if !r.group.Status().Leader { // It may have yet to apply the entry that says that it has gone back.
		return errors.New("the replica does not lead yet")
	}
	c := &catcher{Replica: r, Cluster: cluster, began: r.machine.shown.Load(), layout: topology.FirstLayout(cluster.FirstShards())}
	c.own = r.machine.progress()
	if c.began.stage == Settled && !r.machine.confirmed.Load() {
		if err := c.check(ctx); err != nil {
			return err
		}
	}
	if r.machine.shown.Load().stage == Behind {
		takeRows := c.rejoin
		if r.ID == settings.DecidingShard {
			takeRows = c.gather
		}
		if err := takeRows(ctx); err != nil {
			return err
		}
	}
	if !r.machine.confirmed.Swap(true) { // before the next step, which may wait for shards that wait for this
		if _, err := r.propose(ctx, r.machine.Tick()); err != nil { // which tells the followers
			return err
		}
	}
	if err := c.tell(ctx); err != nil { // likewise
		return err
	}
	if r.machine.shown.Load().stage == Unchecked {
		if err := c.mergeDoubles(ctx); err != nil {
			return err
		}
		if err := c.step(ctx, &shardpb.Step{Checked: true}); err != nil {
			return err
		}
		r.machine.config.Logger.Info("the shard has caught up with the placement of series", "seriesHandedOver", c.handedOver)
	}
	return nil
}

// A catcher makes one attempt.
type catcher struct {
	*Replica
	Cluster
	began      *shownEntry
	own        progress
	handedOver int

	mu     sync.Mutex
	layout *topology.Layout // with the splits that answers have told of
}

func (c *catcher) step(ctx context.Context, step *shardpb.Step) error {
	step.Recovery = c.began.recovery
	return c.commitStep(ctx, c.began.owned.Range, step)
}

// call also learns of the shard's splits.
func (c *catcher) call(ctx context.Context, shard int, call *shardpb.Call) (*shardpb.Answer, error) {
	call.Shard, call.From = uint32(shard), c.own.proto(c.ID)
	answer, err := c.Call(ctx, call)
	if err != nil {
		return nil, fmt.Errorf("asking shard %d: %w", shard, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.layout = c.layout.With(birthsOf(answer.Births)...)
	return answer, nil
}

// everyOther does some work for each other shard, also for those that its calls tell of.
func (c *catcher) everyOther(do func(shard int) error) error {
	c.layout = c.layout.With(c.began.owned.Births...)
	for done := map[int]bool{c.ID: true}; len(done) < c.layout.Len(); {
		var calls errgroup.Group
		calls.SetLimit(callsAtOnce)
		for _, shard := range slices.Collect(c.layout.All()) {
			if !done[shard] {
				done[shard] = true
				calls.Go(func() error { return do(shard) })
			}
		}
		if err := calls.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// everyKeeper does some work for the deciding shard. That shard's own keepers are all the others.
func (c *catcher) everyKeeper(do func(shard int) error) error {
	if c.ID == settings.DecidingShard {
		return c.everyOther(do)
	}
	return do(settings.DecidingShard)
}

// check has the shard catch up if a keeper has heard of a history or an ending that the shard knows nothing of.
func (c *catcher) check(ctx context.Context) error {
	errGoneBack := errors.New("the shard has gone back")
	err := c.everyKeeper(func(shard int) error {
		answer, err := c.call(ctx, shard, &shardpb.Call{Question: &shardpb.Call_Check{}})
		switch heard := progressOf(answer.GetHeard()); {
		case err != nil:
			return err
		case answer.Heard != nil && (heard.recovery != c.own.recovery || heard.telling > c.own.telling), c.ID == settings.DecidingShard && c.hasForgotten(answer):
			return errGoneBack
		}
		return nil
	})
	if err == errGoneBack {
		return c.step(ctx, &shardpb.Step{Doubt: true})
	}
	return err
}

// hasForgotten reports whether another shard has a row or an epoch that the deciding one lacks, as after all its disks have gone back.
func (c *catcher) hasForgotten(answer *shardpb.Answer) bool {
	rows, err := rowsOf(answer.Claims.GetRows())
	forgotten, t := err != nil || answer.Epoch > c.machine.fence.latestEpoch(), c.Table()
	for key, row := range rows {
		own, _ := t.Row(key)
		forgotten = forgotten || !own.Extends(row)
	}
	return forgotten && Stage(answer.Stage) != Behind // which may have anything, and is about to say so
}

// rejoin is the first step of any shard but the deciding one.
func (c *catcher) rejoin(ctx context.Context) error {
	if err := c.AdoptSettings(ctx, c.Replica); err != nil { // An old retention would have it drop samples that it is handed.
		return err
	}
	return c.takeRows(ctx, func(claims *shardpb.Claims) (uint64, []*placementpb.Row, error) {
		answer, err := c.call(ctx, settings.DecidingShard, &shardpb.Call{Epoch: c.machine.fence.latestEpoch(), Question: &shardpb.Call_Rejoin{Rejoin: claims}})
		return answer.GetEpoch(), answer.GetClaims().GetRows(), err
	})
}

// takeRows commits what the table has for each page of the shard's claims.
func (c *catcher) takeRows(ctx context.Context, lookUp func(*shardpb.Claims) (epoch uint64, rows []*placementpb.Row, err error)) error {
	readAt := c.machine.shown.Load().index
	for after, more := (*placementpb.ID)(nil), true; more; more = after != nil {
		claims, next, err := c.machine.claimsAfter(after)
		if err != nil {
			return err
		}
		epoch, rows, err := lookUp(claims)
		if err != nil {
			return err
		}
		if err := c.step(ctx, &shardpb.Step{Epoch: epoch, Rows: rows, HasRows: next == nil, ReadAt: readAt}); err != nil {
			return err
		}
		after = next
	}
	return nil
}

// gather is the first step of the deciding shard. A settled shard only adds to its rows, so the table's must begin with those.
func (c *catcher) gather(ctx context.Context) error {
	f, epoch := &c.machine.fence, c.nextEpoch(0)
	f.mu.RLock()
	doubt := f.hasRowsIn == doubted
	f.mu.RUnlock()
	if err := c.step(ctx, &shardpb.Step{Epoch: epoch}); err != nil { // so that no later attempt has the same
		return err
	}
	var settled, others []*shardpb.Claims
	latest := epoch
	err := c.everyOther(func(shard int) error {
		for after, more := (*placementpb.ID)(nil), true; more; more = after != nil {
			answer, err := c.call(ctx, shard, &shardpb.Call{Epoch: epoch, Question: &shardpb.Call_Gather{Gather: &shardpb.Gather{After: after, Doubt: doubt}}})
			if err != nil {
				return err
			}
			c.mu.Lock()
			if Stage(answer.Stage) == Behind {
				others = append(others, answer.Claims)
			} else {
				settled = append(settled, answer.Claims)
			}
			latest, after = max(latest, answer.Epoch), answer.MoreAfter
			c.mu.Unlock()
			if after == nil && Stage(answer.Stage) != Behind { // or else it is about to leave a note itself
				return c.step(ctx, &shardpb.Step{Epoch: epoch, Heard: answer.Heard})
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if latest > epoch {
		return cmp.Or(c.step(ctx, &shardpb.Step{Epoch: latest}), errors.New("another shard had a later epoch"))
	}
	if err := c.takeIn(ctx, epoch, settled, others); err != nil {
		return err
	}
	return c.takeRows(ctx, func(own *shardpb.Claims) (uint64, []*placementpb.Row, error) {
		err := c.takeIn(ctx, epoch, nil, []*shardpb.Claims{own})
		return epoch, rowsFor(c.Table(), own), err
	})
}

// nextEpoch goes by the clock where it can, since a query node may have an epoch that no shard remembers.
func (r *Replica) nextEpoch(after uint64) uint64 {
	return max(after+1, r.machine.fence.latestEpoch()+1, r.Table().Epoch+1, uint64(r.group.Now()))
}

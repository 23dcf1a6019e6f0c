package client

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
)

// sweepPoll is how often a deciding shard is asked for sweeps while it has any pending.
const sweepPoll = time.Second

// startSweeping calls sweepFor in the background, unless that is under way. If the shard splits, it goes on for both halves.
func (r *Client) startSweeping(deciding leader.Owner) {
	if _, already := r.sweeping.LoadOrStore(deciding.Shard, true); already {
		return
	}
	go func() {
		after := r.sweepFor(deciding)
		r.sweeping.Delete(deciding.Shard)
		if after != nil {
			_ = leader.EveryOwner(after, deciding.Hashes, func(half leader.Owner) error { r.startSweeping(half); return nil })
		}
	}()
}

// resumeSweeping sees to the orders of groups whose senders have gone silent, since no write reminds this node of those.
func (r *Client) resumeSweeping(pending func() []int) {
	for sleep.For(r.ctx, 2*sweepPoll); r.ctx.Err() == nil; sleep.For(r.ctx, 2*sweepPoll) {
		if shards := pending(); len(shards) > 0 {
			_ = leader.EveryOwner(r.leaders.Splits.Layout(), topology.Range{Last: math.MaxUint64}, func(to leader.Owner) error {
				if slices.Contains(shards, to.Shard) {
					r.startSweeping(to)
				}
				return nil
			})
		}
	}
}

// sweepFor carries out the sweeps of a deciding shard until it has none pending. They stay in that shard's
// log until all shards have done them, so if this node dies, another goes on.
// If the shard splits first, it returns the layout after that.
func (r *Client) sweepFor(deciding leader.Owner) *topology.Layout {
	var orders, swept []*ha.Order
	for r.ctx.Err() == nil {
		if len(orders) == 0 {
			sleep.For(r.ctx, sweepPoll)
		}
		ctx, cancel := context.WithTimeout(r.ctx, leader.ReplicasTimeout)
		reply, err := r.callLeader(ctx, deciding, ha.MethodRule, &ha.Request{WantsSweeps: true, Swept: swept, Finished: len(orders) > 0})
		if orders, swept = reply.GetOrders(), nil; len(orders) > 0 {
			swept, err = r.carryOut(ctx, orders)
		}
		cancel()
		if split, ok := errors.AsType[leader.SplitError](err); ok {
			return split.Layout
		}
		if err != nil {
			orders = nil
			r.complain.Do(func() {
				r.logger.Warn("series of an HA group cannot be swept after a takeover, so they may count twice until they are", "err", err)
			})
		} else if !reply.SweepsPending {
			break
		}
	}
	return nil
}

// carryOut carries out some orders, and returns what the deciding shard needs to hear of those that are done.
func (r *Client) carryOut(ctx context.Context, orders []*ha.Order) (swept []*ha.Order, err error) {
	var sweeps, parcels []*ha.Order
	for _, order := range orders {
		if order.Parcel == nil {
			sweeps = append(sweeps, order)
		} else {
			parcels = append(parcels, order)
		}
	}
	if len(sweeps) > 0 {
		if err := r.sweep(ctx, sweeps); err != nil {
			return nil, err
		}
	}
	stored, err := r.storeParcels(ctx, parcels)
	return append(sweeps, stored...), err
}

// sweep has every shard carry out some orders.
func (r *Client) sweep(ctx context.Context, orders []*ha.Order) error {
	return leader.EveryOwner(r.leaders.Splits.Layout(), topology.Range{Last: math.MaxUint64}, func(to leader.Owner) error {
		_, err := r.callLeader(ctx, to, ha.MethodSweep, &ha.Orders{Orders: orders})
		return err
	})
}

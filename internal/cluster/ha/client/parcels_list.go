package client

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
)

// listParcels passes on one deciding shard's parcels, a few at a time, and reports whether that shard can erase any.
func listParcels(ask func(*ha.Request) (*ha.Reply, error), take func(*ha.Reply) error) (erasable bool, err error) {
	for from := uint64(1); ; {
		reply, err := ask(&ha.Request{ListFrom: from})
		if len(reply.GetOrders()) == 0 {
			return reply.GetErasable(), err
		}
		from = reply.Orders[len(reply.Orders)-1].Parcel.Id + 1
		if err := take(reply); err != nil {
			return false, err
		}
	}
}

// SetAside names all parcels, in order. One that it leaves out is later than the call, or its samples have been stored or dropped.
func (r *Client) SetAside(ctx context.Context) (names []uint64, err error) {
	var mu sync.Mutex
	err = leader.EveryOwner(r.leaders.Splits.Layout(), topology.Range{Last: math.MaxUint64}, func(to leader.Owner) error {
		ask := func(request *ha.Request) (*ha.Reply, error) { return r.callLeader(ctx, to, ha.MethodRule, request) }
		_, err := listParcels(ask, func(reply *ha.Reply) error {
			mu.Lock()
			defer mu.Unlock()
			for _, order := range reply.Orders {
				names = append(names, parcelName(order))
			}
			return nil
		})
		return err
	})
	if err != nil {
		return nil, failure.New(failure.Unavailable, "a shard cannot list the samples of HA senders that it has set aside: %v", err)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// parcelName outlasts splits and erasures. An id alone is unique only in its shard.
func parcelName(order *ha.Order) uint64 {
	return xxhash.Sum64(wire.Marshal(&ha.Order{FamilyHash: order.FamilyHash, Parcel: &ha.Parcel{Id: order.Parcel.Id, Times: order.Parcel.Times}}))
}

package client

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

var errSetAside = errors.New("an HA sender's samples of them are set aside, and until `fanout upgrade --finish` they must be stored or dropped first")

// Erase takes the series of a deletion's look-up out of all parcels, and has their targets forgotten.
// Those that a query node was just storing are stored by the time that it returns.
// It asks allowed before each step, and tells it whether that step erases samples. It may fail with a Straddler.
func (r *Client) Erase(ctx context.Context, lookup []byte, allowed func(samples bool) error) error {
	f, err := plan.DecodeFragment(lookup)
	if err != nil {
		return err
	}
	if err := r.checkSetAside(ctx, f); err != nil {
		return err
	}
	return leader.EveryOwner(r.leaders.Splits.Layout(), topology.Range{Last: math.MaxUint64}, func(to leader.Owner) error {
		return r.eraseParcels(lookup, f, func(request *ha.Request) (*ha.Reply, error) {
			if len(request.Erased) > 0 {
				if err := allowed(request.Deletion == nil); err != nil {
					return nil, err
				}
			}
			ctx, cancel := context.WithTimeout(ctx, leader.ReplicasTimeout)
			defer cancel()
			return r.callLeader(ctx, to, ha.MethodRule, request)
		})
	})
}

// eraseParcels is Erase for one deciding shard.
func (r *Client) eraseParcels(lookup []byte, f *plan.Fragment, ask func(*ha.Request) (*ha.Reply, error)) error {
	fences := ha.FencesOf(f.Tenants, f.Lookup.Matchers)
	erasable, err := listParcels(ask, func(reply *ha.Reply) (err error) {
		erasure := ha.Request{Fences: fences}
		for _, order := range reply.Orders {
			if order.Parcel, err = r.erasureOf(order, f); err != nil {
				return err
			} else if len(order.Parcel.Series) > 0 {
				erasure.Erased = append(erasure.Erased, order)
			}
		}
		if len(erasure.Erased) == 0 {
			return nil
		} else if !reply.Erasable {
			return errSetAside
		}
		_, err = ask(&erasure)
		return err
	})
	if erasable { // Parcels that are done with are still in the log.
		_, err = ask(&ha.Request{Erased: []*ha.Order{{}}, Deletion: lookup, Fences: fences})
	}
	return err
}

// keysOf returns a test, for one goroutine, of whether a deletion's selectors match a stored key.
func keysOf(deletion *plan.Fragment) func(key []byte) bool {
	selects := pattern.AnyOf(deletion.Lookup.Matchers)
	return func(key []byte) bool { return selects(deletion.Tenants.Show(samples.KeyLabels(key))) }
}

// erasureOf returns the series of an order's parcel that a deletion covers, with the samples of the others.
func (r *Client) erasureOf(order *ha.Order, deletion *plan.Fragment) (*ha.Parcel, error) {
	erasure := &ha.Parcel{Id: order.Parcel.Id}
	if !deletion.Tenants.Sees(ownerOf(order)) {
		return erasure, nil
	}
	account := r.pool.Open()
	defer account.Close()
	all, err := r.unpack(order, account)
	if err != nil {
		return nil, err
	}
	stays, selects := map[uint64]bool{}, keysOf(deletion)
	for _, s := range all.Samples {
		key := all.Series[s.Series].Key
		if !selects(key) || s.T < deletion.Lookup.MinT || s.T > deletion.Lookup.MaxT {
			stays[ha.SeriesHash(key)] = true
		}
	}
	for i, s := range all.Samples {
		key := all.Series[s.Series].Key
		if hash := ha.SeriesHash(key); stays[hash] {
			erasure.Samples = all.appendSample(erasure.Samples, &all.Samples[i])
		} else {
			erasure.Series = append(erasure.Series, hash)
		}
	}
	slices.Sort(erasure.Series)
	return erasure, nil
}

package ingest

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

var errSetAside = errors.New("an HA sender's samples of them are set aside, and until `fanout upgrade --finish` they must be stored or dropped first")

// eraseSetAside takes the series of a deletion's look-up out of all parcels, and has their targets forgotten.
// Those that a query node was just storing are stored by the time that it returns.
func (r *Router) eraseSetAside(ctx context.Context, lookup []byte) error {
	f, err := plan.DecodeFragment(lookup)
	if err != nil {
		return err
	}
	return everyOwner(r.splits.Layout(), topology.Range{Last: math.MaxUint64}, func(to owner) error {
		return r.eraseParcels(lookup, f, func(request *ha.Request) (*ha.Reply, error) { return r.callLeader(ctx, to, ha.MethodRule, request) })
	})
}

// eraseParcels is eraseSetAside for one deciding shard.
func (r *Router) eraseParcels(lookup []byte, f *plan.Fragment, ask func(*ha.Request) (*ha.Reply, error)) error {
	for from := uint64(1); ; {
		reply, err := ask(&ha.Request{ListFrom: from})
		if !reply.GetErasable() && len(reply.GetOrders()) == 0 {
			return err
		}
		if len(reply.Orders) == 0 { // Parcels that are done with are still in the log.
			_, err := ask(&ha.Request{Erased: []*ha.Order{{}}, Deletion: lookup})
			return err
		}
		var erasure ha.Request
		for _, order := range reply.Orders {
			from = order.Parcel.Id + 1
			if order.Parcel, err = r.erasureOf(order, f); err != nil {
				return err
			} else if len(order.Parcel.Series) > 0 {
				erasure.Erased = append(erasure.Erased, order)
			}
		}
		if len(erasure.Erased) > 0 {
			if !reply.Erasable {
				return errSetAside
			}
			if _, err := ask(&erasure); err != nil {
				return err
			}
		}
	}
}

// erasureOf returns the series of an order's parcel that a deletion covers, with the samples of the others.
func (r *Router) erasureOf(order *ha.Order, deletion *plan.Fragment) (*ha.Parcel, error) {
	erasure := &ha.Parcel{Id: order.Parcel.Id}
	if !deletion.Tenants.Sees(ownerOf(order)) {
		return erasure, nil
	}
	account := r.pool.Open()
	defer account.Close()
	all := newRequest(r.splits.Layout(), account)
	defer all.release()
	if _, err := all.unpack(order, nil); err != nil {
		return nil, err
	}
	stays := map[uint64]bool{}
	for _, s := range all.samples {
		key := all.at(all.series[s.series].key)
		shown := deletion.Tenants.Show(samples.KeyLabels(key))
		selected := slices.ContainsFunc(deletion.Lookup.Matchers, func(selector []*labels.Matcher) bool { return labels.Selector(selector).Matches(shown) })
		if !selected || s.t < deletion.Lookup.MinT || s.t > deletion.Lookup.MaxT {
			stays[ha.SeriesHash(key)] = true
		}
	}
	for i, s := range all.samples {
		key := all.at(all.series[s.series].key)
		if hash := ha.SeriesHash(key); stays[hash] {
			erasure.Samples = appendBytesField(erasure.Samples, v1Series, encodeSeries(key, &all.samples[i], all.at(s.histogram)))
		} else {
			erasure.Series = append(erasure.Series, hash)
		}
	}
	slices.Sort(erasure.Series)
	return erasure, nil
}

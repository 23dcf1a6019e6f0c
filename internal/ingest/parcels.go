package ingest

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// This file packs the samples that a deciding shard sets aside, and stores those that it releases. See ha.Parcel.

// A packing is how far a piece has come with the samples that its claims must carry.
type packing uint8

const (
	unasked packing = iota
	toPack
	packed
)

// pack gives each piece that was asked for them its samples that no other target has taken. If those are too many, the piece is to be divided.
func (r *request) pack(pieces []*piece) error {
	if !slices.ContainsFunc(pieces, func(p *piece) bool { return p.packing == toPack }) {
		return nil
	}
	for i := range r.samples {
		s := &r.samples[i]
		p, key := r.pieceOf[s.series], r.at(r.series[s.series].key)
		if p == nil || p.packing != toPack || p.taken[ha.SeriesHash(key)].Has(s.t) {
			continue
		}
		if r.account.Spare() < r.account.Held() { // or the copies could make the request too large for this node
			p.samples, p.packing = nil, packed
			continue
		}
		series := r.appendSample(nil, s)
		if err := r.account.Reserve(2 * int64(len(series))); err != nil { // with the slack of a growing slice
			return err
		}
		if p.samples = append(p.samples, series...); len(p.samples) > ha.MostParcelBytes {
			p.samples, p.packing = nil, packed
			if len(p.hashes) > 1 {
				p.split, p.mostInPart = [][]byte{}, (len(p.hashes)+3)/4
			}
		}
	}
	for _, p := range pieces {
		if p.packing == toPack {
			p.packing = packed
		}
	}
	return nil
}

// appendSample appends one of a request's samples to a message of remote write 1.0. Its tenant comes back with the order.
func (r *request) appendSample(message []byte, s *sample) []byte {
	var histogram []byte
	if s.histogram != (span{}) {
		histogram = r.at(s.histogram)
	}
	return decode.AppendSample(message, samples.KeyPairs(r.at(r.series[s.series].key)), s.t, s.f, histogram)
}

func ownerOf(order *ha.Order) string { return samples.KeyValue(order.Labels, tenant.StoredLabel) }

// unpack fills an empty request with what is to be stored of an order's parcel, and reports whether the rest may be forgotten.
func (r *request) unpack(order *ha.Order, call leaderCall) (done bool, err error) {
	d, parcel := decode.New(r, decode.Source{Owner: ownerOf(order)}), order.Parcel
	r.ruler = true
	if err := r.Fill(func() error { return d.Version1(parcel.Samples) }); err != nil {
		return false, err
	}
	r.samples = slices.DeleteFunc(r.samples, func(s sample) bool { return !parcel.Keeps(r.at(r.series[s.series].key), s.t) })
	if order.Terms == nil {
		return true, nil
	}
	return r.appeal(order, call)
}

// appeal leaves those of a parcel's samples that are to be stored by now, and reports whether all are decided.
func (r *request) appeal(order *ha.Order, call leaderCall) (decided bool, err error) {
	if err := r.account.Reserve(int64(len(r.samples)) * scrapeBytes); err != nil {
		return false, err
	}
	r.verdicts = make([]ha.Verdict, len(r.samples))
	doubts := make([]doubt, len(r.samples))
	for i, s := range r.samples {
		doubts[i] = doubt{terms: order.Terms, group: topology.Hash(order.Group), hash: ha.SeriesHash(r.at(r.series[s.series].key)), sample: int32(i)}
	}
	if err := r.try(doubts, order.Parcel.Id, call); err != nil {
		return false, err
	}
	kept := r.samples[:0]
	for i, s := range r.samples {
		if r.verdicts[i] == ha.Verdict_KEEP {
			kept = append(kept, s)
		}
	}
	r.samples = kept
	return !slices.Contains(r.verdicts, ha.Verdict_PUT_OFF), nil
}

// storeParcels stores what is due of some parcels, and returns what the deciding shard needs to hear of those that are done with.
// It probes for all before it stores any, or one would pass for another sender's sample near the next.
func (r *Router) storeParcels(ctx context.Context, orders []*ha.Order) (swept []*ha.Order, err error) {
	call := func(to leader.Owner, method string, request proto.Message) (*ha.Reply, error) {
		return r.callLeader(ctx, to, method, request)
	}
	requests, done := make([]*request, len(orders)), make([]bool, len(orders))
	problems := make([]error, len(orders))
	each := func(step func(i int) error) {
		var steps errgroup.Group
		steps.SetLimit(leader.CallsAtOnce)
		for i := range orders {
			if problems[i] == nil {
				steps.Go(func() error { problems[i] = step(i); return problems[i] })
			}
		}
		err = cmp.Or(steps.Wait(), err)
	}
	for i := range orders {
		requests[i] = newRequest(r.leaders.Splits.Layout(), r.pool.Open())
	}
	each(func(i int) (err error) {
		done[i], err = requests[i].unpack(orders[i], call)
		return err
	})
	each(func(i int) error { return r.storeFor(ownerOf(orders[i]), requests[i]) })
	for i, order := range orders {
		requests[i].account.Close()
		requests[i].release()
		if done[i] && problems[i] == nil {
			swept = append(swept, &ha.Order{FamilyHash: order.FamilyHash, Target: order.Target, Parcel: &ha.Parcel{Id: order.Parcel.Id}})
		}
	}
	return swept, err
}

// storeFor stores what has been unpacked. Samples that their shards refuse are counted, as any others are, and not tried again.
func (r *Router) storeFor(tenant string, samples *request) error {
	if len(samples.samples) == 0 {
		return nil
	}
	owner, err := r.tenants.OwnerOf(tenant)
	if err != nil {
		return err
	}
	samples.tenant, samples.needsGrants = owner, r.tenants.LimitsSeries(owner)
	samples.onBehalf = write.ForGroup(r.version())
	if err := r.write(samples); err != nil {
		return err
	}
	r.report(http.Header{}, samples)
	if err := samples.refusals.err(); err != nil {
		r.logger.Warn("some samples of an HA sender that had been set aside were refused", "err", err)
	}
	return nil
}

// storeParcelsBefore returns once a shorter late window would seal no sample that is set aside.
// It leaves out a shard that does not answer: the seal stands still for that, and afterwards moves up gradually.
func (r *Router) storeParcelsBefore(ctx context.Context, lateWindow time.Duration) error {
	const patience = 3 * time.Second
	return leader.EveryOwner(r.leaders.Splits.Layout(), topology.Range{Last: math.MaxUint64}, func(to leader.Owner) error {
		for ; ; sleep.For(ctx, leader.ProbeInterval) {
			try, cancel := context.WithTimeout(ctx, patience)
			reply, err := r.callLeader(try, to, ha.MethodRule, &ha.Request{LateWindow: lateWindow.Milliseconds()})
			cancel()
			switch _, split := errors.AsType[leader.SplitError](err); {
			case split:
				return err
			case ctx.Err() != nil:
				return failure.New(failure.Unavailable, "shard %d may have set aside HA samples that this late window would seal, so nothing was changed: try again", to.Shard)
			case !reply.GetSealsParcels():
				return nil
			}
		}
	})
}

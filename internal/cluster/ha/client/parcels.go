package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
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
func (r *Batch) pack(pieces []*piece) error {
	if !slices.ContainsFunc(pieces, func(p *piece) bool { return p.packing == toPack }) {
		return nil
	}
	for i := range r.Samples {
		s := &r.Samples[i]
		p, key := r.pieceOf[s.Series], r.Series[s.Series].Key
		if p == nil || p.packing != toPack || p.taken[ha.SeriesHash(key)].Has(s.T) {
			continue
		}
		if r.Account.Spare() < r.Account.Held() { // or the copies could make the request too large for this node
			p.samples, p.packing = nil, packed
			continue
		}
		series := r.appendSample(nil, s)
		if err := r.Account.Reserve(2 * int64(len(series))); err != nil { // with the slack of a growing slice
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
func (r *Batch) appendSample(message []byte, s *Sample) []byte {
	return r.host.AppendSample(message, samples.KeyPairs(r.Series[s.Series].Key), s.T, s.F, s.Histogram)
}

func ownerOf(order *ha.Order) string { return samples.KeyValue(order.Labels, tenant.StoredLabel) }

// unpack returns what is kept of an order's parcel.
func (r *Client) unpack(order *ha.Order, account *budget.Account) (*Batch, error) {
	b, err := r.host.Decode(ownerOf(order), order.Parcel.Samples, account)
	if err != nil {
		return nil, err
	}
	b.host = r.host
	b.Samples = slices.DeleteFunc(b.Samples, func(s Sample) bool { return !order.Parcel.Keeps(b.Series[s.Series].Key, s.T) })
	return b, nil
}

// appeal leaves those of a parcel's samples that are to be stored by now, and reports whether all are decided.
func (r *Batch) appeal(order *ha.Order, call leaderCall) (decided bool, err error) {
	if order.Terms == nil {
		return true, nil
	}
	if err := r.Account.Reserve(int64(len(r.Samples)) * scrapeBytes); err != nil {
		return false, err
	}
	r.verdicts = make([]ha.Verdict, len(r.Samples))
	doubts := make([]doubt, len(r.Samples))
	for i, s := range r.Samples {
		doubts[i] = doubt{terms: order.Terms, group: topology.Hash(order.Group), hash: ha.SeriesHash(r.Series[s.Series].Key), sample: int32(i)}
	}
	if err := r.try(doubts, order.Parcel.Id, call); err != nil {
		return false, err
	}
	kept := r.Samples[:0]
	for i, s := range r.Samples {
		if r.verdicts[i] == ha.Verdict_KEEP {
			kept = append(kept, s)
		}
	}
	r.Samples = kept
	return !slices.Contains(r.verdicts, ha.Verdict_PUT_OFF), nil
}

// storeParcels stores what is due of some parcels, and returns what the deciding shard needs to hear of those that are done with.
// It probes for all before it stores any, or one would pass for another sender's sample near the next.
func (r *Client) storeParcels(ctx context.Context, orders []*ha.Order) (swept []*ha.Order, err error) {
	call := func(to leader.Owner, method string, request proto.Message) (*ha.Reply, error) {
		return r.callLeader(ctx, to, method, request)
	}
	batches, accounts, done := make([]*Batch, len(orders)), make([]*budget.Account, len(orders)), make([]bool, len(orders))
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
		accounts[i] = r.pool.Open()
		defer accounts[i].Close()
	}
	each(func(i int) (err error) {
		if batches[i], err = r.unpack(orders[i], accounts[i]); err == nil {
			done[i], err = batches[i].appeal(orders[i], call)
		}
		return err
	})
	each(func(i int) error { return r.store(ownerOf(orders[i]), batches[i]) })
	for i, order := range orders {
		if done[i] && problems[i] == nil {
			swept = append(swept, &ha.Order{FamilyHash: order.FamilyHash, Target: order.Target, Parcel: &ha.Parcel{Id: order.Parcel.Id}})
		}
	}
	return swept, err
}

// store stores what has been unpacked.
func (r *Client) store(owner string, b *Batch) error {
	var message []byte
	for i := range b.Samples {
		message = b.appendSample(message, &b.Samples[i])
	}
	if err := b.Account.Reserve(int64(cap(message))); err != nil || len(message) == 0 {
		return err
	}
	return r.host.Store(owner, message)
}

// StoreBefore returns once a shorter late window would seal no sample that is set aside.
// It leaves out a shard that does not answer: the seal stands still for that, and afterwards moves up gradually.
func (r *Client) StoreBefore(ctx context.Context, lateWindow time.Duration) error {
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

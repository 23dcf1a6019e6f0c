package ingest

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/cluster/ha/client"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

// Before cluster version 4, only the samples of an HA sender that a deciding shard keeps are stored. This file joins package ha to the router.

var errTakeoverWaits = errors.New("another sender of this HA group may be about to deliver the same targets, since one of the two has just started or come back: send these samples again")

// A ruling is what package ha has made of a request.
type ruling struct {
	batch    *client.Batch                    // nil unless it has been asked
	onBehalf write.Sender                     // of the series that name no sender
	standby  struct{ floats, histograms int } // dropped, since their targets have another sender
	resend   error                            // why some samples must be sent again, if any must
}

// SetAside names all parcels, in order. One that it leaves out is later than the call, or its samples have been stored or dropped.
func (r *Router) SetAside(ctx context.Context) ([]uint64, error) { return r.rulings.SetAside(ctx) }

// rule gets a verdict on each sample of a request's HA senders, if it has any.
func (r *Router) rule(req *request) error {
	if len(req.senders) == 0 {
		return nil
	}
	b, err := req.asBatch()
	if err != nil {
		return err
	}
	r.waiting.Add(req.reserved)
	defer r.waiting.Add(-req.reserved)
	if !req.sent.arrived.IsZero() {
		b.SentAfter = func(now int64) int64 { return clockReading{now, monotonic.Now()}.at(req.sent.earliest()) }
	}
	if req.needsGrants {
		b.TenantIsFull = func(suspected bool) bool { return r.isFull(req, suspected) }
	}
	if err := r.rulings.Rule(b, req.reserve); err != nil {
		err = fmt.Errorf("no ruling could be had on the scrapes of an HA group, so send them again: %w", err)
		r.complain.Do(func() { r.logger.Warn("writes are failing", "err", err) })
		return err
	}
	req.batch = b
	if forTakeover, _ := b.Waits(); forTakeover && req.needsGrants {
		r.maybeFull.Store(req.tenant.Stored(), true)
	}
	return nil
}

func (r *request) asBatch() (*client.Batch, error) {
	if err := r.reserve(client.SeriesBytes*int64(len(r.series)) + client.SampleBytes*int64(len(r.samples))); err != nil {
		return nil, err
	}
	b := &client.Batch{
		Series: make([]client.Series, len(r.series)), Samples: make([]client.Sample, len(r.samples)),
		Owner: r.tenant.Stored(), Backfill: r.backfill, Account: r.account, Layout: r.layout, Timeout: writeTimeout,
	}
	for _, s := range r.senders {
		b.Senders = append(b.Senders, client.Sender{GroupLabel: s.GroupLabel, Group: s.GroupName, Name: s.Name, FormerName: s.FormerName})
	}
	for i, s := range r.series {
		b.Series[i] = client.Series{Key: r.at(s.key), Hash: s.hash, Sender: int32(s.sender)}
	}
	for i, s := range r.samples {
		b.Samples[i] = client.Sample{T: s.t, F: s.f, Series: s.series}
		if s.histogram != (span{}) {
			b.Samples[i].Histogram = r.at(s.histogram)
		}
	}
	return b, nil
}

// isFull reports whether a request's tenant would be refused a new series. Asking takes room for one for a moment, so it needs a reason.
func (r *Router) isFull(samples *request, suspected bool) bool {
	if _, refused := r.maybeFull.Load(samples.tenant.Stored()); !refused && !suspected {
		return false
	}
	ctx, cancel := context.WithTimeout(r.ctx, leader.RollCallTimeout)
	defer cancel()
	t := samples.samples[0].t
	grant, err := r.tenants.GrantSeries(ctx, samples.tenant, []Life{{t, t}})
	if err != nil {
		return false
	}
	if grant.Settle(); !grant.Denied[0] {
		r.maybeFull.Delete(samples.tenant.Stored())
	}
	return grant.Denied[0]
}

// leftOutByRuling leaves out an HA sender's sample that is not to be stored, and reports whether it is one.
func (r *request) leftOutByRuling(i int) bool {
	reason := r.batch.RuledOut(i)
	if reason != write.Accepted {
		r.leaveOut(&r.samples[i], reason, &part{})
	}
	return reason != write.Accepted
}

// senderOfRecord returns the sender that the records of a series name.
func (r *request) senderOfRecord(series *requestSeries) write.Sender {
	if r.batch == nil || series.sender == 0 {
		return r.onBehalf
	}
	return r.batch.Senders[series.sender-1].ID
}

// yields takes a sample that is not stored. It returns its true reason, and whether that is no refusal, since another sender has its place.
func (r *request) yields(s *sample, reason write.Reason) (_ write.Reason, yielded bool) {
	n := r.series[s.series].sender
	if r.batch == nil || n == 0 {
		return reason, false
	}
	if reason == write.Conflict && r.batch.Contested(s.series) {
		reason = write.Standby
	}
	if reason == write.Standby || reason == write.TakeoverWaits {
		r.senders[n-1].dropped = true
	}
	switch {
	case reason == write.TakeoverWaits && r.resend == nil:
		r.resend = errOvertaken // No takeover waits, so neither the seal nor rules do.
		if forTakeover, fenced := r.batch.Waits(); forTakeover || !fenced {
			r.resend = errTakeoverWaits
		}
	case reason == write.TakeoverWaits:
	case reason != write.Standby || r.backfill: // A backfill's success means that all of it is stored.
		return reason, false
	case s.histogram == span{}:
		r.standby.floats++
	default:
		r.standby.histograms++
	}
	return reason, true
}

// A rulingHost is a client.Host.
type rulingHost struct{ *Router }

func (h rulingHost) Crowded() bool { return h.crowded() }

func (rulingHost) AppendSample(message []byte, labels iter.Seq2[string, string], t int64, f float64, histogram []byte) []byte {
	return decode.AppendSample(message, labels, t, f, histogram)
}

func (h rulingHost) Decode(owner string, message []byte, account *budget.Account) (*client.Batch, error) {
	req, err := h.decodeOwn(message, decode.Source{Owner: owner}, account) // The batch keeps its bytes, so it is not released.
	if err != nil {
		return nil, err
	}
	return req.asBatch()
}

func (h rulingHost) Store(owner string, message []byte) error {
	account := h.pool.Open()
	defer account.Close()
	req, err := h.decodeOwn(message, decode.Source{Owner: owner}, account)
	defer req.release()
	if err != nil {
		return err
	}
	if req.tenant, err = h.tenants.OwnerOf(owner); err != nil {
		return err
	}
	req.needsGrants, req.onBehalf = h.tenants.LimitsSeries(req.tenant), write.SomeSender
	if err := h.write(req); err != nil {
		return err
	}
	h.report(http.Header{}, req)
	if err := req.refusals.err(); err != nil {
		h.logger.Warn("some samples of an HA sender that had been set aside were refused", "err", err)
	}
	return nil
}

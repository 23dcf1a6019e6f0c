package ingest

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// Tenants tells a Router whose samples it is sent, and how many each tenant may send.
type Tenants interface {
	// SenderOf returns the one tenant that a request names.
	SenderOf(*http.Request) (tenant.Scope, error)
	// OwnerOf returns the tenant of the series that have some value of tenant.StoredLabel.
	OwnerOf(stored string) (tenant.Scope, error)
	// AdmitSamples takes samples from a tenant's rate, or says why not, and when to try again. RefundSamples undoes that.
	// Some of the samples may be copies.
	AdmitSamples(_ tenant.Scope, samples int, _ ...Copies) (retryAfter time.Duration, _ error)
	RefundSamples(_ tenant.Scope, samples int, _ ...Copies)
	// NoteDropped counts samples that a tenant's relabelling has dropped.
	NoteDropped(_ tenant.Scope, samples int)
	// NearsRate reports whether AdmitSamples may soon refuse a tenant.
	NearsRate(tenant.Scope) bool
	// LimitsSeries reports whether a tenant's new series need GrantSeries.
	LimitsSeries(tenant.Scope) bool
	GrantSeries(_ context.Context, _ tenant.Scope, _ []Life) (Grant, error)
}

// Copies are the samples that a request has from one sender of an HA group. Both are named by hashes.
type Copies struct {
	Group, Sender uint64
	Samples       int64
}

// A Life has the times of the first and the last sample that a request has of a series.
type Life struct{ First, Last int64 }

// A Grant says which new series a request may begin.
type Grant struct {
	Denied  []bool // for each
	Refusal string // why, if any is
	Settle  func() // to be called once their shards have answered
}

type noTenants struct{ Tenants }

func (noTenants) SenderOf(*http.Request) (tenant.Scope, error)                     { return tenant.Scope{}, nil }
func (noTenants) OwnerOf(string) (tenant.Scope, error)                             { return tenant.Scope{}, nil }
func (noTenants) AdmitSamples(tenant.Scope, int, ...Copies) (time.Duration, error) { return 0, nil }
func (noTenants) RefundSamples(tenant.Scope, int, ...Copies)                       {}
func (noTenants) NoteDropped(tenant.Scope, int)                                    {}
func (noTenants) NearsRate(tenant.Scope) bool                                      { return false }
func (noTenants) LimitsSeries(tenant.Scope) bool                                   { return false }

// sinkOf returns where a request is decoded to: the request itself, unless its tenant's series are relabelled. A backfill's never are.
func (r *Router) sinkOf(req *request, backfill bool) decode.Sink {
	if r.relabeller == nil || backfill {
		return req
	}
	return r.relabeller(req.tenant).Before(req, &req.dropped)
}

// admitRate returns the cause of a 503 if a tenant is over its rate.
func (r *Router) admitRate(header http.Header, sender tenant.Scope, samples int, copies ...Copies) error {
	wait, err := r.tenants.AdmitSamples(sender, samples, copies...)
	if err == nil {
		return nil
	}
	r.seal.HeldBack(sender.String())
	header.Set("Retry-After", strconv.Itoa(int(math.Ceil(wait.Seconds()))))
	return sendersFault{err}
}

// deliverWithinLimits is deliver, under the limits of the request's tenant.
func (r *Router) deliverWithinLimits(header http.Header, req *request) error {
	copies := req.copiesBySender()
	if err := r.admitRate(header, req.tenant, req.sentSamples(), copies...); err != nil {
		return err
	}
	req.needsGrants = r.tenants.LimitsSeries(req.tenant)
	err := r.deliver(req)
	if err != nil {
		r.tenants.RefundSamples(req.tenant, req.sentSamples(), copies...)
	}
	return err
}

// Only its shard knows that a series is new, and says so before it commits anything. A part that has new series of a
// tenant with a limit then leaves the queue. Its request gets a grant, and deals the samples again without those that
// are refused. So no queue waits for a grant, and what is refused never reaches a log.

// handBackHeld finishes the batch's parts that need a grant or a search.
func (l *shardQueue) handBackHeld() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.batch = slices.DeleteFunc(l.batch, func(p *part) bool {
		held := p.held || p.strayed
		if held {
			l.finish(p, write.Receipt{}, nil)
		}
		return held
	})
}

// grantSeries decides on the new series of a request's held parts, or else fails those parts. The caller must call settle.
func (r *Router) grantSeries(req *request) (settle func()) {
	if !slices.ContainsFunc(req.parts, func(p part) bool { return p.held }) {
		return func() {}
	}
	ctx, cancel := context.WithDeadline(r.ctx, req.deadline)
	defer cancel()
	grant, err := r.decideGrants(ctx, req)
	if err != nil {
		err = fmt.Errorf("the tenant's series could not be counted: %w", err)
	} else if req.sent.isGivenUp() { // Its resend may have been refused before there was room.
		err = errOvertaken
	}
	if err != nil {
		grant.Settle()
		for i := range req.parts {
			if p := &req.parts[i]; p.held {
				p.held, p.strayed, p.err = false, false, err
			}
		}
		return func() {}
	}
	if grant.Refusal != "" {
		req.overLimit = grant.Refusal
		if req.batch != nil {
			r.maybeFull.Store(req.tenant.Stored(), true)
		}
	}
	return grant.Settle
}

// decideGrants grants or denies each series that wants a grant. The result needs settling even after an error.
func (r *Router) decideGrants(ctx context.Context, req *request) (Grant, error) {
	none := Grant{Settle: func() {}}
	if req.handedOff != nil {
		if slices.ContainsFunc(req.parts, func(p part) bool { return p.err != nil }) { // which may yet be stored
			return none, errHelperLost
		}
		return none, errGivenBack
	}
	if err := r.grantKnownCopies(ctx, req, wanted); err != nil {
		return none, err
	}
	var lives []Life
	places := map[samples.Digest]int{} // A message may name a series many times.
	for _, s := range req.samples[:req.sentSamples()] {
		if series := &req.series[s.series]; series.grant == wanted {
			digest := req.countedAs(series)
			if place, seen := places[digest]; seen {
				lives[place] = Life{min(lives[place].First, s.t), max(lives[place].Last, s.t)}
			} else {
				places[digest], lives = len(lives), append(lives, Life{s.t, s.t})
			}
		}
	}
	grant, err := none, error(nil)
	if len(lives) > 0 {
		if grant, err = r.tenants.GrantSeries(ctx, req.tenant, lives); err != nil {
			return none, err
		}
	}
	var refused []int32
	for i := range req.series {
		if series := &req.series[i]; series.grant == wanted && !series.standIn {
			if place, hasSamples := places[req.countedAs(series)]; hasSamples && !grant.Denied[place] {
				series.grant, series.unknown = granted, true
			} else {
				series.grant, refused = denied, append(refused, int32(i))
			}
		}
	}
	if err := r.grantExisting(ctx, req, refused); err != nil {
		return grant, err
	}
	err = r.grantKnownCopies(ctx, req, denied) // Another sender may just have taken the last room for the same series.
	req.grantStandIns()
	return grant, err
}

// grantExisting grants those of some denied series that are not new after all. The count that has left them no room may have had them.
func (r *Router) grantExisting(ctx context.Context, req *request, refused []int32) error {
	if len(refused) == 0 || r.version() < version.V4 { // whose stores may not know the call
		return nil
	}
	existing, err := r.vouch(ctx, req, refused)
	for _, i := range existing {
		req.series[i].grant, req.series[i].unknown = granted, true
	}
	return err
}

// A grantState is how far a series of a tenant with a limit has got.
type grantState uint8

const (
	_      grantState = iota // it is not known to be new
	wanted                   // its shard lacks it
	granted
	denied
)

package admit

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// A Request is the query that some work is for.
type Request struct {
	Tenants  tenant.Scope
	Client   string
	Rule     bool // the cluster's own ruler asks: the work goes first, and is never refused
	Arrived  time.Time
	Deadline time.Time     // zero for none
	Asks     *atomic.Int64 // how often its query has been asked; nil if each asking needs work of its own
	Begun    atomic.Bool   // the stores have worked for it, so it waits for as long as it takes
	Gone     atomic.Bool   // its client has no answer and waits no more, though its computations may go on
	// Refused says that another query node has refused it. It then takes only room that is free here, and does not queue.
	Refused atomic.Bool

	sent      time.Time    // see Start
	onStores  atomic.Int32 // its fragments that have left and not ended
	heldUpIn  *lane        // the last that kept one for longer than its short bound. Queue.mu guards it
	followers atomic.Int32
	revived   atomic.Pointer[time.Time] // when a follower last found it unwanted
}

// A party takes turns with others. It is a tenant, or one of a tenant's clients.
type party struct {
	tenants tenant.Scope
	client  string
}

func (r *Request) tenant() party { return party{tenants: r.Tenants} }
func (r *Request) client() party { return party{r.Tenants, r.Client} }

// culprit names who is blamed if r is refused. That is its tenant if it has one, since a tenant can invent clients.
func (r *Request) culprit() string { return cmp.Or(r.Tenants.Key(), r.Client) }

func (r *Request) asks() int64 {
	if r.Asks == nil {
		return 1
	}
	return max(r.Asks.Load(), 1)
}

// Follow says that another request waits for one of r's computations, until it calls leave.
func (r *Request) Follow() (leave func()) {
	if r.Unwanted() {
		r.revived.Store(new(time.Now()))
	}
	r.followers.Add(1)
	return func() { r.followers.Add(-1) }
}

// Unwanted reports whether nobody waits for r's work, which then only fills the cache.
func (r *Request) Unwanted() bool {
	return !r.Rule && r.Gone.Load() && r.followers.Load() <= 0
}

// wantedSince returns when the wait for r's work began.
func (r *Request) wantedSince() time.Time {
	if at := r.revived.Load(); at != nil {
		return *at
	}
	return r.Arrived
}

// OutwaitsStores reports whether r should go on asking stores that have no memory for it. It is too
// late for a timely refusal, or r is a rule, and it has not waited for too long.
func (r *Request) OutwaitsStores() bool {
	waited := time.Since(r.wantedSince())
	return waited < GiveUpAfter && (r.Rule || waited >= decideWithin)
}

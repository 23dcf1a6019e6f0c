package ingest

import (
	"net/http"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

// Record stores the result of a tenant's rule, given as a remote write 1.0 message that is not compressed.
// A conflict is no error: another node evaluated the rule for the same time, and its samples stay. Nor is a time that was deleted.
// The result undoes no deletion since the work on it began, which is a time by package monotonic.
func (r *Router) Record(owner tenant.Scope, message []byte, began time.Time) (conflict bool, _ error) {
	if r.overfull() {
		return false, failure.New(failure.Unavailable, "%w", errFull)
	}
	account := r.pool.Open()
	defer account.Close()
	arrived := earlier(began, r.pulse.beat())
	samples, err := r.decodeOwn(message, decode.Source{Owner: owner.Stored(), Ruler: true}, account)
	defer samples.release()
	if err != nil {
		return false, err
	}
	samples.tenant, samples.sent.arrived = owner, arrived
	if err := r.write(samples); err != nil {
		return false, failure.New(failure.Unavailable, "%w", err)
	}
	r.report(http.Header{}, samples)
	return samples.conflict, samples.refusals.err()
}

// decodeOwn reads a message that the cluster has made itself. It returns a request even after an error.
func (r *Router) decodeOwn(message []byte, from decode.Source, account *budget.Account) (*request, error) {
	samples := newRequest(r.leaders.Splits.Layout(), account)
	samples.ruler = true
	d := decode.New(samples, from)
	return samples, d.Fill(func() error { return d.Version1(message) })
}

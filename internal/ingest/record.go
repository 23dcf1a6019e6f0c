package ingest

import (
	"net/http"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// Record stores the result of a tenant's rule, given as a remote write 1.0 message that is not compressed.
// A conflict is no error: another node evaluated the rule for the same time, and its samples stay.
func (r *Router) Record(owner tenant.Scope, message []byte) (conflict bool, _ error) {
	if r.overfull() {
		return false, failure.New(failure.Unavailable, "%w", errFull)
	}
	account := r.pool.Open()
	defer account.Close()
	samples := newRequest(r.splits.Layout(), account)
	defer samples.release()
	samples.tenant = owner
	d := &decoder{out: samples, series: series{owner: owner.Stored()}}
	d.series.ruler, samples.ruler = true, true
	if err := samples.fill(func() error { return d.version1(message) }); err != nil {
		return false, err
	}
	if err := r.write(samples); err != nil {
		return false, failure.New(failure.Unavailable, "%w", err)
	}
	r.report(http.Header{}, samples)
	return samples.conflict, samples.refusals.err()
}

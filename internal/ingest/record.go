package ingest

import (
	"net/http"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

// Record stores the result of a rule, given as a remote write 1.0 message that is not compressed.
// A conflict is no error: another node evaluated the rule for the same time, and its samples stay.
func (r *Router) Record(message []byte) (conflict bool, _ error) {
	if r.overfull() {
		return false, failure.New(failure.Unavailable, "%w", errFull)
	}
	account := r.pool.Open()
	defer account.Close()
	samples := newRequest(r.splits.Layout(), account)
	defer samples.release()
	d := &decoder{out: samples}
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

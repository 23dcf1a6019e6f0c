package ingest

import (
	"net/http"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// Record stores the result of a rule, given as a remote write 1.0 message that is not compressed.
// A conflict is no error: another node evaluated the rule for the same time, and its samples stay.
func (r *Router) Record(message []byte) error {
	if r.full() {
		return failure.New(failure.Unavailable, "%w", errFull)
	}
	account := r.pool.Open()
	defer account.Close()
	samples := newRequest(len(r.writeQueues), account)
	defer samples.release()
	d := &decoder{out: samples}
	if err := samples.fill(func() error { return d.version1(message) }); err != nil {
		return err
	}
	samples.split()
	if err := r.write(samples); err != nil {
		return failure.New(failure.Unavailable, "%w", err)
	}
	r.report(http.Header{}, samples)
	samples.counts[write.Conflict] = 0
	return samples.refusals.err()
}

package ingest

import (
	"errors"
	"net/http"
)

// Seal is told how senders fare, so that it passes none that could not write. Backfills and the results of rules are no senders.
type Seal interface {
	// TurnedAway notes that a sender got a 503 for a cause of the cluster's.
	TurnedAway()
	// Delivered notes the newest sample time of a request that the shards have taken.
	Delivered(newest int64)
	// Reached notes how far a sender's queue has got with such a request: see Delivery.
	Reached(tenant string, queue uint64, newest int64)
	// HeldBack notes that a sender got a 503 for its tenant's rate.
	HeldBack(tenant string)
}

type noSeal struct{}

func (noSeal) TurnedAway()                   {}
func (noSeal) Delivered(int64)               {}
func (noSeal) Reached(string, uint64, int64) {}
func (noSeal) HeldBack(string)               {}

// A sendersFault is the cause of a 503 that the sender has brought on itself. That alone does not hold the seal,
// or else one sender could hold up everybody's. Any other cause is the cluster's.
type sendersFault struct{ error }

func (f sendersFault) Unwrap() error { return f.error }

// tellSeal is given the outcome of a sender's request. One that was overtaken keeps nobody from writing, since its resend is taken at once.
func (r *Router) tellSeal(status int, cause error) {
	if _, own := errors.AsType[sendersFault](cause); status == http.StatusServiceUnavailable && !errors.Is(cause, errOvertaken) && !own {
		r.seal.TurnedAway()
	}
}

package admin

import (
	"context"
	"errors"
	"time"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/cluster/deletion"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
)

// While a deletion is held up, its client may leave unnoticed, have the series deleted through another node, and
// write them anew. So it then takes nothing that may be newer than its request, and fails if it finds any such thing.

var (
	errBegunSince    = errors.New("it was held up, and some of its series have begun since it was sent")
	errSetAsideSince = errors.New("it was held up, and an HA sender's samples of them may have been set aside since it was sent")
)

// heldAfter is how long a deletion of which a step has failed may take, and still not count as held up.
const heldAfter = time.Second

// A holdUp knows whether a deletion has been held up.
type holdUp struct {
	client   *Client
	patience leader.Insistence
	began    time.Time
	failed   bool      // some step has had to wait
	vetted   time.Time // when no series was known to be newer than the request
}

// newHoldUp leaves a quarter of ctx's time for the work.
func newHoldUp(ctx context.Context, c *Client) *holdUp {
	now := monotonic.Now()
	h := &holdUp{client: c, patience: leader.Insistence{Ctx: ctx}, began: now, vetted: now}
	if end, limited := ctx.Deadline(); limited {
		h.patience.Until = end.Add(-time.Until(end) / 4)
	}
	return h
}

func (h *holdUp) insist(step func() error) error {
	return h.client.leaders.Insist(h.patience, func() error {
		err := step()
		h.failed = h.failed || err != nil
		return err
	})
}

func (h *holdUp) isLong() bool {
	took := monotonic.Since(h.began)
	return took >= electionPatience || h.failed && took >= heldAfter
}

// vet fails if the deletion has been held up, and selects a series that its first survey did not see.
func (h *holdUp) vet(ctx context.Context, lookup []byte, atFirst *round) error {
	if !h.isLong() {
		return nil
	}
	all, err := h.client.survey(ctx, lookup)
	if err != nil {
		return err
	}
	older, err := h.client.ask(ctx, deletion.MethodSurvey, atFirst.among(lookup, atFirst))
	if h.vetted = monotonic.Now(); err == nil && older.series < all.series {
		return errBegunSince
	}
	return err
}

// mayErase fails unless samples that are set aside may still be erased or, if there are none, their targets forgotten.
func (h *holdUp) mayErase(samples bool) error {
	if samples && h.isLong() || monotonic.Since(h.vetted) >= leader.ReplicasTimeout {
		return errSetAsideSince
	}
	return nil
}

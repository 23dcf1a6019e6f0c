package leader

import (
	"context"
	"errors"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
)

// Work that needs every replica waits for one that restarts, or that is still copying its shard.

const insistEvery = 200 * time.Millisecond

var errRestoredMeanwhile = errors.New("a shard has been restored or recovered meanwhile, so send it again")

// An Insistence says how long a step is tried again.
type Insistence struct {
	Ctx   context.Context
	Until time.Time
	While func() bool // may be nil
}

// Insist repeats a step until it succeeds or the insistence ends, and returns its last error.
func (c *Client) Insist(p Insistence, step func() error) error {
	generation := c.Histories.Generation()
	err := step()
	for err != nil && time.Until(p.Until) > insistEvery && (p.While == nil || p.While()) {
		if sleep.For(p.Ctx, insistEvery); p.Ctx.Err() != nil || c.ctx.Err() != nil {
			break
		}
		if err = step(); c.Histories.Generation() != generation { // An index may now stand for another entry.
			return errRestoredMeanwhile
		}
	}
	return err
}

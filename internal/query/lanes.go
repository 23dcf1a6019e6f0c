package query

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/fanoutdb/fanout/internal/failure"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/scatter"
)

// Under overload, fragments queue here, where one costs a goroutine, and not
// on every store, where it would slow the pings that tell a busy store from a
// lost one. Long ranges have a lane of their own, so that a cold cache does not
// hold up the rules. A heavy stage has waited at the pool's gate before it gets here.
type lanes struct{ short, long *lane }

func newLanes() lanes { return lanes{short: newLane(128, 8192), long: newLane(24, 4096)} }

// A lane runs so many fragments at once, queues so many more, and refuses the rest.
type lane struct {
	running *semaphore.Weighted
	room    atomic.Int64 // for more that run or wait
}

func newLane(running, waiting int64) *lane {
	l := &lane{running: semaphore.NewWeighted(running)}
	l.room.Store(running + waiting)
	return l
}

// enter waits for f's turn. The caller must call leave.
func (ls lanes) enter(ctx context.Context, f *plan.Fragment) (leave func(), err error) {
	l := ls.short
	if f.Grid.Len >= scatter.WideSteps && !f.Estimate {
		l = ls.long
	}
	if l.room.Add(-1) < 0 {
		err = failure.New(failure.Busy, "the stores are too far behind with queries like this one: try again, or add stores")
	} else {
		err = l.running.Acquire(ctx, 1)
	}
	if err != nil {
		l.room.Add(1)
		return nil, err
	}
	return func() {
		l.running.Release(1)
		l.room.Add(1)
	}, nil
}

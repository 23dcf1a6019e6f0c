package dispatch

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// Under overload, fragments queue here, where one costs a goroutine, and not
// on every store, where it would slow the pings that tell a busy store from a
// lost one. Instants, short ranges, light long ones and wide ones each have a
// lane, so that neither a step's rollover nor a cold cache holds up the rules,
// and an incident's new filters do not wait behind scans of the fleet.
type lanes struct {
	instant, short, light, wide *lane
	readIndex                   *lane // roomy, since asking for one is little work but may be a long wait
}

func newLanes() lanes {
	return lanes{
		instant: newLane(96, 4096, 5*time.Second), short: newLane(96, 4096, 5*time.Second),
		light: newLane(96, 4096, 10*time.Second), wide: newLane(24, 4096, 10*time.Second),
		readIndex: newLane(4096, 0, 0),
	}
}

// A lane runs so many fragments at once, queues so many more for so long, and
// refuses the rest. Without a limit on the wait, an overload would run only
// fragments whose clients are about to give up.
type lane struct {
	running  *semaphore.Weighted
	room     atomic.Int64 // for more that run or wait
	patience time.Duration
}

func newLane(running, waiting int64, patience time.Duration) *lane {
	l := &lane{running: semaphore.NewWeighted(running), patience: patience}
	l.room.Store(running + waiting)
	return l
}

// enter waits for f's turn. The caller must call leave.
func (ls lanes) enter(ctx context.Context, f *plan.Fragment) (leave func(), err error) {
	l := ls.short
	switch {
	case f.Grid.Step == 0:
		l = ls.instant
	case f.Light:
		l = ls.light
	case f.Wide():
		l = ls.wide
	}
	return l.enter(ctx)
}

func (l *lane) enter(ctx context.Context) (leave func(), err error) {
	if l.room.Add(-1) < 0 || !l.acquire(ctx) {
		l.room.Add(1)
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		return nil, failure.New(failure.Busy, "the stores are too far behind with queries like this one: try again, or add stores")
	}
	return func() {
		l.running.Release(1)
		l.room.Add(1)
	}, nil
}

func (l *lane) acquire(ctx context.Context) bool {
	if l.running.TryAcquire(1) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, l.patience)
	defer cancel()
	return l.running.Acquire(ctx, 1) == nil
}

package query

import (
	"cmp"
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/fanoutdb/fanout/internal/failure"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/scatter"
	"github.com/fanoutdb/fanout/internal/topology"
)

// Under overload, fragments queue here, where one costs a goroutine, and not
// on every store, where it would slow the pings that tell a busy store from a
// lost one. Long ranges have a lane of their own, so that a cold cache does not
// hold up the rules.
type lanes struct{ short, long *lane }

func newLanes() lanes { return lanes{short: newLane(128, 8192), long: newLane(24, 4096)} }

// Every light fragment waits for its slowest store. So on a busy node a heavy
// scan takes only one in so many of the stores that it may, unless others queue.
const busyShare = 3

// wave returns how many shards run f at once, or 0 for all.
func (n *Node) wave(f *plan.Fragment, shards int) int {
	if n.config.ScanWidth == 0 || !f.Heavy {
		return f.Wave
	}
	// Each store scans a triple's shards, and equal waves end soonest.
	triples := (shards + topology.Replicas - 1) / topology.Replicas
	width := n.config.ScanWidth
	if waiting, _ := n.config.Pool.Queue(); waiting == 0 && n.scatterer.Busy() {
		width = (width + busyShare - 1) / busyShare
	}
	waves := (triples + width - 1) / width
	return min(cmp.Or(f.Wave, shards), (triples+waves-1)/waves*topology.Replicas)
}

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

package rules

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
	"github.com/fanoutdb/fanout/internal/rules/rulespb"
)

// Groups that record from each other's results are a *circle*. If two of them had the same sample time, whichever ran first
// would miss a result that its query finds later. So their sample times are staggered by a millisecond each, and they
// take turns in that order. Each then reads exactly the results that precede it, as in a Prometheus whose groups never overlap.
const (
	// A circle takes turns if its shortest interval has turnTime for each group, and it has at most largestCircle.
	// Any other could not keep up, or would make alerts late. Its groups may each be deadAfter ahead of the others.
	turnTime, largestCircle = 250 * time.Millisecond, 64
	// quickestLook is how soon a group first looks again whether its turn has come.
	quickestLook = 20 * time.Millisecond
)

// circleOf returns the groups among which a group takes turns, or nil.
func (r *Ruler) circleOf(id uint64) []*rulefile.Group {
	circle := r.ruleSet().CircleOf(id)
	tooQuick := func(s *rulefile.Group) bool { return r.intervalOf(s) < time.Duration(len(circle))*turnTime }
	if len(circle) < 2 || len(circle) > largestCircle || slices.ContainsFunc(circle, tooQuick) {
		return nil
	}
	return circle
}

// stagger returns what a group's place in its circle adds to its query offset.
func (r *Ruler) stagger(id uint64) time.Duration {
	place := slices.IndexFunc(r.circleOf(id), func(s *rulefile.Group) bool { return s.ID == id })
	return time.Duration(max(place, 0)) * time.Millisecond
}

// followCircle is for a group that waits for a source, and returns how long to wait. A circle cannot
// spend a hello on each turn, so it asks the other nodes how far its groups have got.
func (g *group) followCircle(ctx context.Context, s situation) (wait time.Duration) {
	circle := g.ruler.circleOf(g.spec.ID)
	if circle == nil {
		return holdPeriod
	}
	g.ruler.askProgress(ctx, circle)
	if horizon, _ := g.horizon(s.now); !g.due.After(horizon) {
		return 0
	}
	return min(max(s.idle()/8, quickestLook), holdPeriod)
}

// askProgress brings reached up to date for those of some groups that other nodes evaluate.
func (r *Ruler) askProgress(ctx context.Context, groups []*rulefile.Group) {
	ctx, cancel := context.WithTimeout(ctx, holdPeriod)
	defer cancel()
	r.mu.Lock()
	live := r.live()
	r.mu.Unlock()
	var calls sync.WaitGroup
	defer calls.Wait()
	for name, m := range live {
		var request, reply rulespb.Hello
		for _, s := range groups {
			if m.GetProgress()[s.ID] != nil {
				request.Ids = append(request.Ids, s.ID)
			}
		}
		if len(request.Ids) == 0 {
			continue
		}
		calls.Go(func() {
			if b, err := r.cluster.call(ctx, name, methodHello, wire.Marshal(&request)); err != nil || wire.Unmarshal(b, &reply) != nil {
				return // The next hello will tell.
			}
			r.mu.Lock()
			defer r.mu.Unlock()
			for id, p := range reply.Progress {
				if known := r.reached[id]; !known.due.IsZero() { // as in standingOf
					r.reached[id] = known.with(p)
				}
			}
		})
	}
}

// progressOf answers askProgress.
func (r *Ruler) progressOf(ids []uint64) *rulespb.Hello {
	reply := &rulespb.Hello{Progress: map[uint64]*rulespb.Progress{}}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range ids {
		if a := r.groups[id]; a != nil {
			reply.Progress[id] = a.group.shown.Load().progress
		}
	}
	return reply
}

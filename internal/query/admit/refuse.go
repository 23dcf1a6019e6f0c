package admit

import (
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

// There is one rule: a new read is refused if it is expected to wait for longer than its bound. That is
//
//	longBound     if the backlog will end by itself: it is no more than a dashboard, or the cache is cold
//	usualBound    otherwise
//	lane.short    once the lane is overloaded, since a long queue then only makes every answer late
//
// and never more than the read's own timeout.
const (
	longBound, usualBound = 20 * time.Second, 8 * time.Second
	dashboardPanels       = 20

	// A read is new for decideWithin. One that was kept on too hopeful an estimate is refused after GiveUpAfter,
	// which is under Grafana's timeout.
	decideWithin, GiveUpAfter = 1500 * time.Millisecond, 25 * time.Second
	// OverloadMemory is how long after its last sign an overload explains a slow request. A lane's
	// bound stays short for half of that.
	OverloadMemory = 10 * time.Second
)

// bound returns how long a client's read may be expected to wait behind so many others.
func (l *lane) bound(client string, ahead int, cold bool, now time.Time) time.Duration {
	overloaded := l.overload.affects(client, now)
	switch {
	case overloaded && !cold:
		return l.short
	case !overloaded && (cold || ahead+l.waitingBeside < dashboardPanels):
		return longBound
	}
	return usualBound
}

// A backlog has, by class, how long the new work for a cold cache would take at its present pace. It is nil for a warm one.
type backlog map[scatter.Class]time.Duration

// isCold takes more than one crowd, since one slow panel draws a crowd too.
func (q *Queue) isCold() bool { return q.crowd() > 1 }

func (q *Queue) backlog(site []lane, now time.Time) backlog {
	if !q.isCold() {
		return nil
	}
	b := backlog{}
	for class := scatter.Light; class < scatter.Classes; class++ {
		if l := &site[class]; len(l.waiting) > 0 {
			b[class] = l.wait(len(l.waiting), l.rate(now))
		}
	}
	return b
}

// hasten corrects a wait in one of those classes. Unlike a surge, each one's work comes to an end, and the others then get its share of the stores.
func (b backlog) hasten(wait time.Duration) time.Duration {
	if len(b) < 2 {
		return wait
	}
	var work, shares float64
	for class, left := range b {
		work += class.Share() * float64(min(left, wait))
		shares += class.Share()
	}
	return time.Duration(work / shares)
}

// An overload is a client's own if only its reads are refused, and otherwise everybody's.
type overload struct {
	client                    string // the last that was refused
	clientUntil, generalUntil time.Time
}

func (o *overload) affects(client string, now time.Time) bool {
	return now.Before(o.generalUntil) || client == o.client && now.Before(o.clientUntil)
}

func (o *overload) extend(until time.Time) {
	if until.After(o.generalUntil) {
		o.generalUntil = until
	}
}

func (o *overload) extendFor(client string, until time.Time) {
	if client != o.client {
		o.extend(o.clientUntil)
	}
	o.client, o.clientUntil = client, until
}

// overloadEnd returns until when a sign of overload counts. A slow lane gives few, so a chance lull would pass for the end.
func (l *lane) overloadEnd(now time.Time) time.Time {
	return now.Add(max(OverloadMemory/2, 3*(l.pace.took[0]+l.pace.took[1])))
}

// refuse applies the rule to the groups of a lane, in their order, and reports whether it has refused any.
func (l *lane) refuse(now time.Time, cold backlog) bool {
	rate, kept := l.rate(now), l.waiting[:0]
	var refused []*group
	for _, g := range l.waiting {
		client, wait := g.members[0].Client, cold.hasten(l.wait(len(kept), rate))
		bound := min(l.bound(g.members[0].culprit(), len(kept), cold != nil, now), g.timeLeft(now))
		tooLong := wait > bound
		if g.isExempt() || !(g.isNew(now) && tooLong || g.isOverdue(now)) {
			kept = append(kept, g)
			continue
		}
		refused = append(refused, g)
		g.decide(failure.New(failure.Shed, "the cluster is too busy for this query of client %q: %d others in the %s queue go first, which takes about %s: try again, or ask for less at once",
			client, len(kept), l.name, wait.Round(100*time.Millisecond)))
	}
	clear(l.waiting[len(kept):])
	l.waiting = kept
	for _, g := range refused {
		l.noteRefusal(g, now)
	}
	return len(refused) > 0
}

// turnAway refuses again what another node has refused, once it has had to wait. That says nothing of this lane's load.
func (l *lane) turnAway(now time.Time) {
	const moment = 200 * time.Millisecond
	l.waiting = slices.DeleteFunc(l.waiting, func(g *group) bool {
		if g.has(func(r *Request) bool { return !r.Refused.Load() }) || now.Sub(g.entered) < moment || g.isExempt() || g.hasBegun() {
			return false
		}
		g.decide(l.errNoRoom(g.members[0]))
		return true
	})
}

func (l *lane) errNoRoom(r *Request) error {
	return failure.New(failure.Shed, "the cluster is too busy for this query of client %q: the %s queue is full: try again, or ask for less at once", r.Client, l.name)
}

// noteRefusal also blames a late refusal on the lane that made it late. A fragment of a new shape waits among
// the light ones until a store has priced it, and its refusal is due no later for that.
func (l *lane) noteRefusal(g *group, now time.Time) {
	l.overload.extendFor(g.members[0].culprit(), l.overloadEnd(now))
	l.refused.Add(float64(len(g.members)))
	for _, r := range g.members {
		if r.heldUpIn != nil && r.heldUpIn.isNewWork() {
			r.heldUpIn.overload.extend(r.heldUpIn.overloadEnd(now))
		}
	}
}

func (g *group) has(is func(*Request) bool) bool { return slices.ContainsFunc(g.members, is) }

func (g *group) hasRule() bool { return g.has(func(r *Request) bool { return r.Rule }) }

func (g *group) hasBegun() bool { return g.has(func(r *Request) bool { return r.Begun.Load() }) }

// isUnderWay reports whether the stores have another fragment of one of g's requests, which would be wasted without g.
func (g *group) isUnderWay() bool {
	return g.has(func(r *Request) bool { return r.onStores.Load() > 0 })
}

func (g *group) isExempt() bool { return g.hasRule() || g.isUnderWay() }

// isNew reports whether a refusal would be timely, or g has only just come from another lane and has cost nothing yet.
func (g *group) isNew(now time.Time) bool {
	return now.Sub(g.members[0].wantedSince()) < decideWithin || now.Sub(g.entered) < decideWithin && !g.hasBegun()
}

func (g *group) isOverdue(now time.Time) bool {
	return now.Sub(g.members[0].wantedSince()) > GiveUpAfter && !g.hasBegun()
}

// timeLeft returns how long anybody will wait for g. Nothing is known of the deadlines of those who ask the same later.
func (g *group) timeLeft(now time.Time) (left time.Duration) {
	for _, r := range g.members {
		if r.Deadline.IsZero() || r.followers.Load() > 0 || r.asks() > 1 {
			return GiveUpAfter
		}
		left = max(left, r.Deadline.Sub(now))
	}
	return left
}

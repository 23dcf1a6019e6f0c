package rules

import (
	"cmp"
	"context"
	"errors"
	"time"
)

// observe returns the group's situation.
func (g *group) observe() situation {
	if !g.ruler.awake() {
		return situation{}
	}
	s := situation{
		awake: true, due: g.due, interval: g.interval, reread: g.wouldReadAgain(),
		placed: g.placed(), resumed: g.resumed(), outdated: g.outdated,
	}
	s.now, s.later = g.ruler.cluster.Clocks()
	s.horizon, s.why = g.horizon(s.now)
	s.standby, s.sincePlaced, s.sinceWork = g.standby.Load(), time.Since(g.placedAt), time.Since(g.workedAt)
	return s
}

// step does what the group's phase calls for, and returns how long to wait for the next step. No wait is
// longer than the group can make up for, since a clock may be corrected meanwhile.
func (g *group) step(ctx context.Context) (wait time.Duration) {
	ctx = dated(ctx)
	g.setOffset(g.ruler.offsetOf(g.spec))
	g.version = g.ruler.cluster.Settings().ClusterVersion
	if now, _ := g.ruler.cluster.Clocks(); !now.Before(g.due) && g.ruler.confirms(g.spec) {
		if horizon, _ := g.ruler.horizonOf(g.spec.Tenant, g.offset); !g.due.After(horizon) {
			g.ruler.askSince(ctx, time.Now().Add(g.due.Sub(now)))
		}
	}
	s := g.observe()
	g.followHistory()
	g.outdated = !s.awake || s.isOutdated()
	return g.enter(ctx, s.phase(), s)
}

func (g *group) enter(ctx context.Context, p phase, s situation) (wait time.Duration) {
	g.phase = p
	if p != clockBehind {
		g.jump = jump{}
	}
	switch p {
	case paused, standingBy:
	case restored:
		g.setBack(s.now.Add(-handover))
		return 0
	case clockBehind:
		return g.waitForClock(ctx, s.now, s.horizon, cmp.Or(g.ruler.clockProblem(), s.why))
	case resuming:
		return g.tryToResume(ctx, s)
	case current:
		return g.useSpareTime(ctx, s)
	case waiting:
		g.wait(ctx, s)
		if errors.Is(s.why, errTurn) || errors.Is(s.why, errSources) {
			return g.followCircle(ctx, s)
		}
	case passing:
		g.due = g.due.Add(g.interval)
		g.hold(ctx, nil)
		return 0
	case evaluating, catchingUp:
		if g.skip(ctx, s.now) {
			return 0
		}
		if wait, owed := g.finishMeanwhile(ctx); owed {
			return wait
		}
		return g.attempt(ctx)
	}
	return holdPeriod
}

// tryToResume reads the state, and goes straight on if that leaves the same evaluation due. A group
// whose state stays out of reach in part goes on too, so that one rule cannot hold up the others.
func (g *group) tryToResume(ctx context.Context, s situation) (wait time.Duration) {
	err := g.ruler.lanes.resuming.do(ctx, func() error { return g.resume(ctx) })
	if err == nil || !s.mayEvaluate() {
		g.resumeBy = time.Time{}
	} else if g.resumeBy.IsZero() {
		g.resumeBy = time.Now().Add(slack)
	}
	if err != nil && (!s.mayEvaluate() || !g.placed() || time.Now().Before(g.resumeBy)) {
		return g.repeat(ctx, err)
	}
	if !g.standby.Load() {
		g.announce(ctx, g.rules, g.due)
	}
	if !g.due.Equal(s.due) {
		g.allowCatchUp()
		return 0
	}
	s.reread = g.wouldReadAgain()
	return g.enter(ctx, s.phaseWithState(), s)
}

func (g *group) useSpareTime(ctx context.Context, s situation) (wait time.Duration) {
	if !g.placed() {
		g.hold(ctx, nil)
	} else if !s.now.After(s.horizon) && g.fill(ctx, s.now) {
		return 0
	}
	now, _ := g.ruler.cluster.Clocks()
	return min(g.due.Sub(now), g.interval, handover)
}

func (g *group) wait(ctx context.Context, s situation) {
	if errors.Is(s.why, errTurn) || errors.Is(s.why, errUnconfirmed) && time.Since(*g.ruler.follower.sureAt.Load()) < 2*deadAfter {
		g.pace.excuse()
		return
	}
	g.allowCatchUp()
	if errors.Is(s.why, errSources) {
		g.pace.waitedAt = time.Now()
	}
	g.repeats, g.resumeBy = 0, time.Time{}
	if s.now.Sub(g.due) > deadAfter { // An election is over sooner.
		g.hold(ctx, s.why)
	}
}

// attempt makes the evaluation that is due, and moves on unless that must be repeated.
func (g *group) attempt(ctx context.Context) (wait time.Duration) {
	now, _ := g.ruler.cluster.Clocks()
	began := time.Now()
	e := &evaluation{group: g, at: g.due, insist: g.repeats < maxRepeats, hurry: g.phase == catchingUp}
	err := e.inTurn(ctx, func() error {
		defer func(began time.Time) { g.work = max(time.Since(began), time.Millisecond) }(time.Now())
		return e.run(ctx)
	})
	g.last, g.workedAt = cost{now, time.Since(began), e.release()}, time.Now()
	g.ruler.metrics.cpu.Add(g.last.cpuSeconds)
	if now.Sub(g.due) > longAgo {
		g.pace.farWork += g.last.took
	} else if !e.hurry {
		g.pace.farWork, g.pace.makesUp = 0, false
	}
	if err == errReplaced {
		return 0
	}
	if err != nil && e.insist {
		g.repeats++
		return g.repeat(ctx, err)
	}
	if err == nil {
		g.repeats, g.heldAt = 0, time.Time{}
	}
	g.ruler.metrics.durations.Observe((now.Sub(g.due) + g.last.took).Seconds())
	g.due = g.due.Add(g.interval)
	if !g.resumed() {
		g.hold(ctx, nil)
	}
	return 0
}

// inTurn runs an evaluation's work. If that is late, it waits its turn among the groups that are catching up.
func (e *evaluation) inTurn(ctx context.Context, work func() error) error {
	if e.hurry {
		return e.group.ruler.lanes.of(e.group.work).do(ctx, work)
	}
	return work()
}

// repeat has the group try again what it could not do.
func (g *group) repeat(ctx context.Context, why error) (wait time.Duration) {
	g.pace.excuse()
	g.hold(ctx, why)
	return holdPeriod
}

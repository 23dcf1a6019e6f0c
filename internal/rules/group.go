package rules

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"reflect"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// handover is how far back a group begins if no node has told how far it had got.
	handover = 3 * deadAfter
	// slack is how late a group may be before it leaves evaluations out, unless it is catching up.
	slack = 2 * handover
	// A group that has waited, or has been taken over, makes up for the evaluations of the last
	// longestCatchUp. It has catchUpTime to do so, since its alerts are late meanwhile.
	longestCatchUp, catchUpTime = 2 * time.Hour, 5 * time.Minute
	// holdPeriod is how often a group that waits looks whether it may go on.
	holdPeriod = 250 * time.Millisecond
	// maxRepeats is how often in a row an evaluation is repeated because the cluster was out of reach. After
	// that the trouble is taken to be one rule's own, which must not hold up the others.
	maxRepeats = 3
	// An interval has leastTicks times at which groups are due, if it has as many seconds. With
	// longer ticks more rules are fused, but they keep the stores busy for longer at a time.
	leastTicks, longestTick = 15, 4 * time.Second
	// resendDelay is how often Alertmanager is told that an alert still fires, as in Prometheus.
	resendDelay = time.Minute
)

// A group is one that this node evaluates. Its goroutine owns all but the first block of fields.
type group struct {
	ruler     *Ruler
	changes   chan *spec // holds at most the latest
	shown     atomic.Pointer[snapshot]
	relieving atomic.Bool // an earlier owner still evaluates it too
	standby   atomic.Bool // another node has its alerts, and repeats them while both wait

	spec     *spec
	interval time.Duration
	offset   time.Duration // how long before its time an evaluation reads and writes
	rules    []*rule
	batches  [][]*rule
	orphans  seriesSet // of rules that are gone, until they are marked as stale
	memory   memory
	logger   *slog.Logger

	sources   []uint64 // the groups that it reads
	sourcesIn *ruleSet // where they were looked up, if they have been

	due       time.Time // the time of the next evaluation
	told      time.Time // Alertmanager may have heard of an evaluation this late; zero if that must be looked up
	catchUpBy time.Time // until then it may be later than slack
	retracing bool      // it is behind what has been stored and told
	outdated  bool      // another evaluation than its own last may be the last that was told
	repeats   int       // of the evaluation at due
	startedAt time.Time // on this node
	hurriedAt time.Time // when it last made an evaluation that was late
	heldAt    time.Time // when hold last repeated its alerts
	last      cost      // of the last evaluation
}

// A cost is when an evaluation began, and what it took.
type cost struct {
	began      time.Time
	took       time.Duration
	cpuSeconds float64 // the stores' price
}

func newGroup(r *Ruler, s *spec, reached time.Time) *group {
	g := &group{ruler: r, changes: make(chan *spec, 1), orphans: seriesSet{}, logger: r.config.Logger.With("file", s.file, "group", s.Name)}
	g.memory.ruler, g.memory.account = r, r.kept.Scope()
	g.install(s)

	now, _ := r.cluster.Clocks()
	from := now.Add(-handover)
	if v := r.cluster.View(); !reached.IsZero() {
		from = earliest(now, reached.Add(-time.Millisecond))
	} else {
		from = earliest(from, timeOf(v.Uptime.Through).Add(-handover))
		if v.Uptime.Aftermath(v.Uptime.Through) {
			from = earliest(from, timeOf(v.Uptime.Since).Add(-handover))
		}
	}
	g.startedAt, g.catchUpBy = time.Now(), time.Now().Add(catchUpTime)
	g.moveTo(g.dueAfter(latest(from, g.oldestUseful(now))))
	g.show()
	return g
}

// install gives the group the rules of a spec. A rule inherits the state of the one that had its identity,
// and rules that share one are matched in order, as in Prometheus. It returns those that nothing inherits from.
func (g *group) install(s *spec) (gone []*rule) {
	config := &g.ruler.config
	g.spec, g.interval = s, cmp.Or(time.Duration(s.Interval), config.Interval)
	g.offset = *cmp.Or((*time.Duration)(s.QueryOffset), &config.QueryOffset)
	gone, g.rules = g.rules, nil
	for _, text := range s.Rules {
		r := newRule(config, s, text)
		if i := slices.IndexFunc(gone, func(old *rule) bool { return old.identity == r.identity }); i >= 0 {
			r.inherit(gone[i])
			gone = slices.Delete(gone, i, i+1)
		}
		g.rules = append(g.rules, r)
	}
	g.batches, g.sourcesIn = batchesOf(g.rules), nil
	return gone
}

// dueAfter returns the first time after t at which the group is due. Groups are spread over their
// interval in ticks of whole seconds, so that many are due together, share their messages, and are fused.
func (g *group) dueAfter(t time.Time) time.Time {
	interval := g.interval.Milliseconds()
	tick := min(max((g.interval/leastTicks).Truncate(time.Second), time.Second), longestTick).Milliseconds()
	phase := int64(g.spec.id%uint64(interval)) / tick * tick
	return time.UnixMilli((t.UnixMilli()-phase)/interval*interval + phase + interval).UTC()
}

func (g *group) run(ctx context.Context) {
	defer g.memory.account.Close()
	defer func() { g.ruler.metrics.failures.DeleteLabelValues(g.spec.file, g.spec.Name) }()
	for ctx.Err() == nil {
		wait := g.step(ctx)
		g.memory.settle(g.rules)
		g.show()
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		case s := <-g.changes:
			if s == nil {
				g.retirement(g.rules).run(ctx)
				return
			}
			g.change(ctx, s)
		}
	}
}

// change carries the state over to a new spec.
func (g *group) change(ctx context.Context, s *spec) {
	if reflect.DeepEqual(s, g.spec) {
		return
	}
	previous := g.due.Add(-g.interval)
	var moved []*rule
	for _, r := range g.install(s) {
		if g.ruler.ruleSet().rules[r.identity] {
			moved = append(moved, r)
		} else {
			g.orphans.add(r.series)
		}
	}
	if len(moved) > 0 {
		leaving := g.retirement(moved)
		g.ruler.running.Go(func() { leaving.run(ctx) })
	}
	g.due = g.dueAfter(previous)
}

// step evaluates the group if it is due and may, and returns how long to wait for the next step. No wait is
// longer than the group can make up for, since a clock may be corrected meanwhile.
func (g *group) step(ctx context.Context) (wait time.Duration) {
	now, later := g.ruler.cluster.Clocks()
	wentBack := func(clock time.Time) bool { return g.due.Sub(clock) > g.interval+clockTolerance }
	if wentBack(later) { // Both clocks say so: the stores have restarted with theirs set back.
		g.moveTo(g.dueAfter(now.Add(-handover)))
	}
	if reached := earliest(g.ruler.reachedBy(g.spec.id), now); reached.After(g.due) && now.Sub(g.due) > deadAfter {
		g.moveTo(g.dueAfter(reached.Add(-time.Millisecond))) // Another node has stood in.
	}
	g.outdated = g.outdated || g.standby.Load()
	horizon, why := g.horizon(now)
	switch {
	case wentBack(now):
		g.hold(ctx, cmp.Or(g.ruler.clockProblem(), why))
		return holdPeriod
	case now.Before(g.due):
		// A group that was taken over shows and repeats its alerts without waiting to be due.
		if !g.resumed() && g.ruler.catchingUp.do(ctx, func() error { return g.resume(ctx, earliest(g.due, horizon)) }) != nil {
			g.hold(ctx, nil)
		}
		now, _ = g.ruler.cluster.Clocks()
		return min(g.due.Sub(now), g.interval, handover)
	case g.due.After(horizon) || !g.resumed() && g.waitsAtAnEarlierOutage():
		g.catchUpBy, g.repeats = time.Now().Add(catchUpTime), 0
		if now.Sub(g.due) > deadAfter { // An election is over sooner.
			g.told = time.Time{}
			g.hold(ctx, why)
		}
		return holdPeriod
	}
	if oldest := g.oldestUseful(now); g.due.Before(oldest) {
		next := g.dueAfter(oldest)
		g.ruler.metrics.missed.Add(float64(next.Sub(g.due)/g.interval) * float64(len(g.rules)))
		g.moveTo(next)
		return 0
	}
	return g.attempt(ctx, now)
}

// horizon returns the latest time for which the group may be evaluated, and why not for a later one.
//
// After an outage, what other groups have yet to record is a backlog too. A group may be a little ahead of
// those that it reads, or else two that read each other would make one evaluation for each hello.
func (g *group) horizon(now time.Time) (time.Time, error) {
	horizon, why := g.ruler.horizon()
	if v := g.ruler.cluster.View(); g.ruler.backlog.recovering(v) {
		if set := g.ruler.ruleSet(); set != g.sourcesIn {
			g.sources, g.sourcesIn = set.sourcesOf(g.rules), set
		}
		floor := urgent(v, g.ruler.cluster.Settings().LateWindow)
		for _, id := range g.sources {
			reached := g.ruler.reachedBy(id) // Zero, for one that has only just started, is behind.
			behind := id != g.spec.id && now.Sub(reached) > deadAfter
			if limit := latest(reached.Add(deadAfter), floor); behind && limit.Before(horizon) {
				horizon, why = limit, errSources
			}
		}
	}
	return horizon.Add(g.offset), why
}

// waitsAtAnEarlierOutage reports whether the backlog begins before the last outage did. The alerts of that time
// may since have ended. So a group had better repeat those that were stored last, and be resumed after the wait.
func (g *group) waitsAtAnEarlierOutage() bool {
	horizon, why := g.ruler.horizon()
	return errors.Is(why, errBacklog) && horizon.Add(slack).Before(timeOf(g.ruler.cluster.View().Uptime.Began))
}

// oldestUseful returns the time before which evaluations are left out.
func (g *group) oldestUseful(now time.Time) time.Time {
	oldest := now.Add(-max(slack, g.interval))
	if time.Now().After(g.catchUpBy) {
		return oldest
	}
	unsealed := timeOf(g.ruler.cluster.View().Seal).Add(g.offset)
	return earliest(oldest, latest(unsealed, now.Add(-longestCatchUp)))
}

// moveTo makes the group go on at another time. Others may have evaluated it until then, so it must be resumed.
func (g *group) moveTo(due time.Time) {
	g.due, g.told, g.repeats, g.outdated = due, time.Time{}, 0, true
	for _, r := range g.rules {
		r.phase = unknown
	}
}

// attempt makes the evaluation that is due, and moves on unless that must be repeated.
func (g *group) attempt(ctx context.Context, now time.Time) (wait time.Duration) {
	began := time.Now()
	e := &evaluation{group: g, at: g.due, insist: g.repeats < maxRepeats, hurry: now.Sub(g.due) > max(g.interval, deadAfter)}
	if e.hurry {
		g.hurriedAt = began
	}
	// Two nodes that catch up side by side are minutes apart, and would undo each other's notifications.
	// The earlier owner goes on until it has heard that this one is done.
	beside := g.relieving.Load() && began.Sub(g.hurriedAt) < deadAfter
	switch {
	case beside:
		g.told = time.Time{}
	case g.told.IsZero():
		g.told = g.lastTold(ctx, now)
	}
	g.retracing = g.due.Before(g.told)
	e.quiet = beside || g.retracing
	g.outdated = g.outdated || e.quiet
	// Another node may have taken the group over in the same moment, and be an evaluation ahead.
	e.terse = began.Sub(g.startedAt) < deadAfter && now.Sub(g.due) >= g.interval
	var err error
	if e.hurry || !g.resumed() {
		err = g.ruler.catchingUp.do(ctx, func() error { return e.run(ctx) })
	} else {
		err = e.run(ctx)
	}
	g.last = cost{now, time.Since(began), e.release()}
	g.ruler.metrics.cpu.Add(g.last.cpuSeconds)
	if err != nil && e.insist {
		g.repeats++
		g.catchUpBy = latest(g.catchUpBy, time.Now().Add(slack))
		g.hold(ctx, err)
		return holdPeriod
	}
	if err == nil {
		g.repeats, g.outdated = 0, e.quiet
	}
	g.ruler.metrics.durations.Observe((now.Sub(g.due) + g.last.took).Seconds())
	g.due = g.due.Add(g.interval)
	if g.retracing && now.Sub(g.due) > resendDelay {
		g.hold(ctx, nil)
	} else {
		g.heldAt = time.Time{}
	}
	return 0
}

// hold tells Alertmanager that the group's alerts still fire, since it resolves one that is not repeated.
// why, if not nil, is shown as every rule's error.
func (g *group) hold(ctx context.Context, why error) {
	period := min(g.interval, resendDelay)
	if g.retracing {
		period = resendDelay
	}
	if ctx.Err() != nil || time.Since(g.heldAt) < period {
		return
	}
	g.heldAt = time.Now()
	g.recall(ctx)
	for _, r := range g.rules {
		if why != nil {
			g.judge(r, why)
		}
		if !g.standby.Load() {
			g.notify(ctx, r, r.firing)
		}
	}
}

package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// handover is how far back a new group begins.
	handover = 3 * deadAfter
	// slack is how late a group may be before it leaves evaluations out, unless it is catching up.
	slack = 2 * handover
	// A group that has waited, or has been taken over, makes up for the evaluations that it owes. Its alerts are late meanwhile, so
	// every catchUpTime it must show that it is gaining, and those that are longAgo get no more than that in all.
	longAgo, catchUpTime = 2 * time.Hour, 5 * time.Minute
	// longestOutage is the longest that is made up for. After a longer one the cluster is taken to have been shut down.
	longestOutage = 24 * time.Hour
	// holdPeriod is how often a group that waits looks whether it may go on.
	holdPeriod = 250 * time.Millisecond
	// maxRepeats is how often in a row an evaluation is repeated because the cluster was out of reach. After
	// that the trouble is taken to be one rule's own, which must not hold up the others.
	maxRepeats = 3
	// An interval has leastTicks times at which groups are due, if it has as many seconds. With
	// longer ticks more rules are fused, but they keep the stores busy for longer at a time.
	leastTicks, longestTick = 15, 4 * time.Second
	// secondLook is how soon a group that has found another node's evaluation looks whether that node has made more.
	secondLook = 2 * time.Second
)

// A group is one that this node evaluates. Its goroutine owns all but the first block of fields.
type group struct {
	ruler   *Ruler
	changes chan *spec // holds at most the latest
	shown   atomic.Pointer[snapshot]
	standby atomic.Bool            // another node has its state, and speaks for it
	heir    atomic.Pointer[string] // the node that would take it over, or ""

	spec     *spec
	interval time.Duration
	offset   time.Duration // how long before its time an evaluation reads and writes
	rules    []*rule
	batches  [][]*rule
	orphans  seriesSet // of rules that are gone, until they are marked as stale
	memory   memory
	logger   *slog.Logger
	writer   uint32 // tells its marks from those of other nodes

	// These are times of evaluations.
	due         time.Time // the next
	stored      time.Time // the group's last mark that is known
	assignedAt  time.Time // when this node was given the group; but see keepBeginning
	oldestState time.Time // what was stored before then does not count
	first       time.Time // see findFirst
	paceFrom    time.Time // due, when catchUpBy was set

	outdated    bool          // another node may have evaluated it since this one did, so it must be resumed
	repeats     int           // of the evaluation at due
	failedFills int           // in a row, though the cluster was in reach
	farWork     time.Duration // spent on evaluations that were due longAgo, since it was last on time
	catchUpBy   time.Time     // until then it may be later than slack
	resumeBy    time.Time     // after that, a failure to resume is taken to be some rule's own; zero unless it fails
	placedAt    time.Time     // when it was first resumed
	workedAt    time.Time     // when it was last resumed or evaluated
	waitedAt    time.Time     // when it last waited for a group that it reads
	heldAt      time.Time     // when hold last repeated its alerts
	backSince   time.Time     // when it found the wall clock set far back, or zero
	backTo      time.Time     // the wall clock, as it last found it set back
	doubtedAt   time.Time     // when the senders were last not known to follow it there
	last        cost          // of the last evaluation
}

// A cost is when an evaluation began, and what it took.
type cost struct {
	began      time.Time
	took       time.Duration
	cpuSeconds float64 // the stores' price
}

func newGroup(r *Ruler, s *spec, reached time.Time) *group {
	g := &group{
		ruler: r, changes: make(chan *spec, 1), orphans: seriesSet{}, logger: r.config.Logger.With("file", s.file, "group", s.Name),
		writer: rand.Uint32N(1 << writerBits), outdated: true,
	}
	g.memory.ruler, g.memory.account = r, r.kept.Scope()
	g.install(s)

	// Until the group has been resumed, it is taken to be as far behind as the last outages would have left it.
	var lead time.Duration
	g.assignedAt, lead = r.present()
	v := r.cluster.View()
	from := g.assignedAt
	if v.Uptime.Through > 0 { // It is not known while some shard has yet to be heard.
		from = earliest(from, timeOf(v.Uptime.Through).Add(-lead))
	}
	if v.Uptime.Aftermath(v.Uptime.Through) {
		from = earliest(from, timeOf(v.Uptime.Since).Add(-lead))
	}
	if !reached.IsZero() {
		from = earliest(from, reached)
	}
	g.oldestState = from.Add(-max(outageTolerance, 2*g.interval))
	g.due = g.dueAfter(from.Add(-handover))
	g.allowCatchUp()
	g.show()
	return g
}

// firstDue returns the first evaluation of a group that is new.
func (g *group) firstDue() time.Time { return g.dueAfter(g.assignedAt.Add(-handover)) }

func (g *group) allowCatchUp() { g.catchUpBy, g.paceFrom = time.Now().Add(catchUpTime), g.due }

// install gives the group the rules of a spec. A rule inherits the state of the one that had its identity,
// and rules that share one are matched in order, as in Prometheus. It returns those that nothing inherits from.
func (g *group) install(s *spec) (gone []*rule) {
	config := &g.ruler.config
	g.spec, g.interval = s, s.interval(config)
	g.offset = g.ruler.offsetOf(s)
	gone, g.rules = slices.Clone(g.rules), nil
	earlier := map[string]int{}
	for _, text := range s.Rules {
		r := g.ruler.parseRule(s, text)
		r.key, r.resumed = fmt.Sprintf("%x-%d", xxhash.Sum64String(r.identity), earlier[r.identity]), g.placed()
		earlier[r.identity]++
		if i := slices.IndexFunc(gone, func(old *rule) bool { return old.identity == r.identity }); i >= 0 {
			r.inherit(gone[i])
			gone = slices.Delete(gone, i, i+1)
		}
		g.rules = append(g.rules, r)
	}
	g.batches = batchesOf(g.rules)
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

// run evaluates the group until ctx ends. It works within owned, which ends sooner if another node takes the group.
func (g *group) run(ctx, owned context.Context) {
	defer g.memory.account.Close()
	defer func() { g.ruler.metrics.failures.DeleteLabelValues(g.spec.file, g.spec.Name) }()
	for owned.Err() == nil {
		wait := g.step(owned)
		g.memory.settle(g.rules)
		g.show()
		var next <-chan time.Time
		if len(g.changes) == 0 { // A change goes first, or a group that is late might put it off again and again.
			next = time.After(wait)
		}
		select {
		case <-next:
		case <-owned.Done():
		case s := <-g.changes:
			if s == nil {
				g.retireAll(owned)
				return
			}
			g.change(ctx, s)
		}
	}
	if ctx.Err() == nil {
		g.takeBack(ctx)
	}
}

// change carries the state over to a new spec.
func (g *group) change(ctx context.Context, s *spec) {
	if reflect.DeepEqual(s, g.spec) {
		return
	}
	previous := g.due.Add(-g.interval)
	for _, r := range g.install(s) {
		if moved := g.ruler.ruleSet().rules[r.identity]; moved {
			g.retire(ctx, r.series)
		} else {
			g.orphans.add(r.series)
		}
		g.orphans.add(r.lastMark())
	}
	for _, r := range g.rules {
		maps.DeleteFunc(g.orphans, func(_ string, s series) bool { return s.labels.Get(ruleLabel) == r.key })
	}
	g.due = g.dueAfter(previous)
}

// step evaluates the group if it is due and may, and returns how long to wait for the next step. No wait is
// longer than the group can make up for, since a clock may be corrected meanwhile.
func (g *group) step(ctx context.Context) (wait time.Duration) {
	if !g.ruler.awake() {
		g.outdated, g.backSince = true, time.Time{}
		return holdPeriod
	}
	g.offset = g.ruler.offsetOf(g.spec)
	now, later := g.ruler.cluster.Clocks()
	wentBack := func(clock time.Time) bool { return g.due.Sub(clock) > g.interval+clockTolerance }
	if wentBack(later) { // Both clocks say so: the stores have been restored, with theirs set back.
		g.setBack(now.Add(-handover))
	}
	horizon, why := g.horizon(now)
	if wentBack(now) {
		g.waitForClock(ctx, now, horizon, cmp.Or(g.ruler.clockProblem(), why))
		return holdPeriod
	}
	g.backSince = time.Time{}
	// The earlier owner stops once it hears that this node has the state. If it does not, both go on, and marks say which counts.
	standby := g.standby.Load()
	g.outdated = g.outdated || standby
	if standby && g.resumed() && time.Since(g.placedAt) < 2*deadAfter {
		return holdPeriod
	}
	may := !now.Before(g.due) && !g.due.After(horizon)
	if idle := min(now.Sub(g.due), time.Since(g.workedAt)); may && (idle > deadAfter/2 || !g.resumed()) {
		g.outdated = true
	}
	stalled := errors.Is(why, errStalled) && horizon.Before(now)
	if g.outdated && (may || !stalled && (!standby || !g.placed())) {
		due := g.due
		err := g.ruler.catchingUp.do(ctx, func() error { return g.resume(ctx) })
		if err == nil || !may {
			g.resumeBy = time.Time{}
		} else if g.resumeBy.IsZero() {
			g.resumeBy = time.Now().Add(slack)
		}
		if err != nil && (!may || !g.placed() || time.Now().Before(g.resumeBy)) {
			return g.repeat(ctx, err)
		}
		g.announce(ctx)
		if !g.due.Equal(due) {
			g.allowCatchUp()
			return 0
		}
		now, _ = g.ruler.cluster.Clocks()
	}
	switch {
	case now.Before(g.due):
		if !g.placed() {
			g.hold(ctx, nil)
		} else if !now.After(horizon) && g.fill(ctx, now) {
			return 0
		}
		return min(g.due.Sub(now), g.interval, handover)
	case g.due.After(horizon):
		g.allowCatchUp()
		if errors.Is(why, errSources) {
			g.waitedAt = time.Now()
		}
		g.repeats, g.resumeBy = 0, time.Time{}
		if now.Sub(g.due) > deadAfter { // An election is over sooner.
			g.hold(ctx, why)
		}
		return holdPeriod
	case !may:
		return 0
	case g.wouldReadAgain():
		g.due = g.due.Add(g.interval)
		g.hold(ctx, nil)
		return 0
	}
	if oldest := g.oldestUseful(now); g.due.Before(oldest) {
		next := g.dueAfter(oldest)
		g.skipTo(next, g.bridges(next.Sub(g.due)))
		return 0
	}
	if now.Sub(g.due) > handover {
		g.noteNewSources()
	}
	if past := g.pastSourcesHoles(g.due, now); g.due.Before(past) {
		g.skipTo(g.dueAfter(earliest(past.Add(-time.Millisecond), now)), false)
		g.hold(ctx, nil)
		return 0
	}
	return g.attempt(ctx, now)
}

// announce tells Alertmanager what the last owner may have stored and not told. If an evaluation
// is due it leaves that to whichever node makes it, since another may already have, and ended the alerts.
func (g *group) announce(ctx context.Context) {
	now, _ := g.ruler.cluster.Clocks()
	for _, r := range g.rules {
		if !g.standby.Load() && r.resumed && now.Before(g.due) {
			g.tell(ctx, r, r.isDue)
		}
	}
}

// setBack makes the group go on from an earlier time, with the alerts that it has.
func (g *group) setBack(to time.Time) {
	g.due, g.assignedAt, g.oldestState = g.dueAfter(to), to, earliest(g.oldestState, to.Add(-outageTolerance))
	g.stored = earliest(g.stored, to)
	for _, r := range g.rules {
		r.at, r.stored = earliest(r.at, to), earliest(r.stored, to)
		r.setAlertsBack(to)
		for key, s := range r.series {
			r.series[key] = series{s.labels, min(s.last, to.Add(-g.offset).UnixMilli())}
		}
	}
}

// horizon returns the latest time for which the group may be evaluated, and why not for a later one.
//
// After an outage, what other groups have yet to record is a backlog too. A group may be a little ahead of
// one that reads it in turn, or else the two would make one evaluation for each hello.
func (g *group) horizon(now time.Time) (time.Time, error) {
	horizon, why := g.ruler.horizon(g.offset)
	recovering, floor := g.recovering(now), urgent(g.ruler.cluster.View(), g.ruler.cluster.Settings().LateWindow)
	for _, s := range g.ruler.ruleSet().sourcesOf(g.spec.id) {
		reached := g.ruler.reachedBy(s.id) // Zero, for one that has only just started, is behind.
		limit := reached.Add(-g.ruler.offsetOf(s.spec) - time.Millisecond)
		if s.mutual {
			limit = limit.Add(deadAfter)
		}
		h, awaited := g.ruler.awaitedHole(s, now)
		awaited = awaited && !reached.After(timeOf(h.To)) || recovering && now.Sub(reached) > deadAfter
		if limit = latest(limit, floor).Add(g.offset); awaited && limit.Before(horizon) {
			horizon, why = limit, errSources
		}
	}
	return horizon, why
}

// recovering reports whether groups may still be catching up after an outage. If all nodes have restarted since, only its own lateness shows that.
func (g *group) recovering(now time.Time) bool {
	return g.ruler.backlog.recovering(g.ruler.cluster.View()) || now.Sub(g.due) > leastHole
}

// oldestUseful returns the time before which evaluations are left out.
func (g *group) oldestUseful(now time.Time) time.Time {
	oldest := now.Add(-max(slack, g.interval))
	if !g.ruler.awake() || g.catchUpBy.Sub(*g.ruler.wokeAt.Load()) < catchUpTime { // It is late because its node has stood still.
		g.allowCatchUp()
	}
	if time.Now().After(g.catchUpBy) {
		// A group with alerts must gain a second each second, so that they are late for no longer than the outage lasted.
		least := time.Since(g.catchUpBy) + catchUpTime
		if slices.ContainsFunc(g.rules, func(r *rule) bool { return r.alerting != nil }) {
			least *= 2
		}
		if !g.due.Before(oldest) || g.paceFrom.IsZero() || g.due.Sub(g.paceFrom) <= least {
			g.paceFrom = time.Time{}
			return oldest
		}
		g.allowCatchUp()
	}
	v := g.ruler.cluster.View()
	// If it is late because of another group, that one says so, or is merely slow. Then the wait for it must end.
	if g.due.Before(oldest) && g.recovering(now) && (time.Since(g.waitedAt) > time.Minute || g.mutual()) {
		g.ruler.backlog.prolong(v)
	}
	useful := timeOf(v.Seal).Add(g.offset)
	if g.farWork > catchUpTime || now.Sub(g.due) > longestOutage || g.due.Before(useful) { // It would only trail the seal.
		useful = latest(useful, now.Add(-longAgo))
	}
	return earliest(oldest, useful)
}

// attempt makes the evaluation that is due, and moves on unless that must be repeated.
func (g *group) attempt(ctx context.Context, now time.Time) (wait time.Duration) {
	began := time.Now()
	e := &evaluation{group: g, at: g.due, insist: g.repeats < maxRepeats, hurry: now.Sub(g.due) > max(g.interval, deadAfter)}
	var err error
	if e.hurry {
		err = g.ruler.catchingUp.do(ctx, func() error { return e.run(ctx) })
	} else {
		err = e.run(ctx)
	}
	g.last, g.workedAt = cost{now, time.Since(began), e.release()}, time.Now()
	g.ruler.metrics.cpu.Add(g.last.cpuSeconds)
	if now.Sub(g.due) > longAgo {
		g.farWork += g.last.took
	} else if !e.hurry {
		g.farWork = 0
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

// repeat has the group try again what it could not do.
func (g *group) repeat(ctx context.Context, why error) (wait time.Duration) {
	g.catchUpBy = latest(g.catchUpBy, time.Now().Add(slack))
	g.hold(ctx, why)
	return holdPeriod
}

// hold tells Alertmanager that the group's alerts still fire, since it resolves one that is not repeated.
// why, if not nil, is shown as every rule's error.
func (g *group) hold(ctx context.Context, why error) { g.holdBut(ctx, why, nil) }

// holdBut is hold, but shows no error for some rules.
func (g *group) holdBut(ctx context.Context, why error, running []*rule) {
	period := min(g.interval, resendDelay)
	if ctx.Err() != nil || time.Since(g.heldAt) < period || !g.ruler.awake() {
		return
	}
	g.heldAt = time.Now()
	for _, r := range g.rules {
		if why != nil && !slices.Contains(running, r) {
			g.judge(r, why)
		}
	}
	if g.recall(ctx) { // A node that is still evaluating the group speaks for it.
		g.heldAt = time.Now().Add(secondLook - period)
		return
	}
	for _, r := range g.rules {
		if !g.standby.Load() {
			g.tell(ctx, r, r.isDueOrFiring)
		}
	}
}

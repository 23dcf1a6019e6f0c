package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/rules/rulespb"
)

// After the wall clock has been set back, a group waits for it to pass the last evaluation, since results are stored for the times
// until then. If the jump was a fault, those times are the past, and alerts must not go by them. If it was a correction, they are the
// present, and alerts must not wait. The senders tell which: the present is where they write.
//
// So once they write at the wall clock's time, and none writes ahead of it, alerting rules are evaluated *meanwhile*. That records no
// samples. The state is stored as ever, but in the milliseconds after the last evaluation, so that it is the latest. It says
// which evaluation it is of, so that whoever has the group after an outage makes those that are owed, in order.
//
// A rule whose own series have samples ahead of the wall clock waits in any case. Either those are the present, or their sender was ahead
// too, and then its new samples lie among old ones.
const (
	// leastCorrection is the least jump that the senders' own lateness cannot hide. A shorter one is waited out.
	leastCorrection = 2 * patience
	// aheadCountsFor is how long a sender is taken to be ahead after it has been seen so.
	aheadCountsFor = 30 * time.Second
)

// A jump is what a group knows of the wall clock's step back.
type jump struct {
	foundAt   time.Time // when the group found the clock set far back, or zero
	to        time.Time // the wall clock at its last step
	doubtedAt time.Time // when the senders were last not known to follow the clock
	idleAt    time.Time // when the group last had no evaluation that it could make
}

// sightings are when senders were last seen to write at the time of some query node's wall clock, and ahead of it.
type sightings struct {
	mu             sync.Mutex
	present, ahead time.Time
}

func (s *sightings) note(d ingest.Delivery, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if lead := timeOf(d.Newest).Sub(now); lead > patience {
		s.ahead = time.Now()
	} else if lead > -leastCorrection {
		s.present = time.Now()
	}
}

func (s *sightings) news() *rulespb.Sightings {
	s.mu.Lock()
	defer s.mu.Unlock()
	age := func(t time.Time) int64 {
		if t.IsZero() {
			return 0
		}
		return max(time.Since(t).Nanoseconds(), 1)
	}
	return &rulespb.Sightings{PresentAge: age(s.present), AheadAge: age(s.ahead)}
}

// sendersFollow reports whether some sender has written at the wall clock's time since a moment, through any node, and none is ahead.
func (r *Ruler) sendersFollow(since time.Time) bool {
	var present, ahead bool
	consider := func(news *rulespb.Sightings, heard time.Time) {
		presentAge, aheadAge := time.Duration(news.GetPresentAge()), time.Duration(news.GetAheadAge())
		present = present || presentAge != 0 && heard.Add(-presentAge).Sub(since) > helloPeriod
		ahead = ahead || aheadAge != 0 && time.Since(heard)+aheadAge < aheadCountsFor
	}
	consider(r.sightings.news(), time.Now())
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range r.members {
		consider(m.GetSightings(), m.heard)
	}
	return present && !ahead
}

// waitForClock is the step of a group whose last evaluation lies ahead of the wall clock.
func (g *group) waitForClock(ctx context.Context, now, horizon time.Time, why error) (wait time.Duration) {
	if g.jump.to.Sub(now) > clockTolerance { // What the senders have shown of one jump says nothing of the next.
		g.jump.foundAt = time.Time{}
	}
	g.jump.to = now
	if g.jump.foundAt.IsZero() && g.due.Sub(now) > g.interval+leastCorrection {
		g.jump.foundAt = time.Now()
	}
	if g.jump.foundAt.IsZero() || !g.ruler.sendersFollow(g.jump.foundAt) {
		g.jump.doubtedAt = time.Now()
	}
	var rules []*rule
	trusted := time.Since(g.jump.doubtedAt) - patience // Each sender has had time to be seen, and to deliver.
	if !g.standby.Load() && !horizon.IsZero() && trusted > 0 {
		rules = g.withNothingAhead(ctx, g.alertsOnSenders())
	}
	present := g.dueAfter(now.Add(-g.interval))
	if present.After(horizon) {
		g.hold(ctx, why)
	} else {
		g.holdBut(ctx, why, rules)
	}
	if len(rules) > 0 && (g.outdated || !g.resumed()) && g.ruler.lanes.resuming.do(ctx, func() error { return g.resume(ctx) }) != nil {
		rules = nil
	}
	g.beginMeanwhile(ctx, rules, latest(now.Add(g.offset-trusted), now.Add(-g.interval)))
	at, owing := g.owedMeanwhile(rules)
	if len(owing) == 0 || g.outdated || at.After(earliest(now, horizon)) {
		g.jump.idleAt, g.repeats = time.Now(), 0
		return holdPeriod
	}
	if time.Since(g.jump.idleAt) > catchUpTime && !present.After(horizon) { // It gains too slowly, and the present matters more.
		g.ruler.metrics.missed.Add(float64(present.Sub(at)/g.interval) * float64(len(owing)))
		at = present
	}
	return g.attemptMeanwhile(ctx, owing, at)
}

// finishMeanwhile makes an evaluation that is still owed though the wait for the clock is over, and reports whether there was one.
func (g *group) finishMeanwhile(ctx context.Context) (wait time.Duration, owed bool) {
	if !slices.ContainsFunc(g.rules, func(r *rule) bool { return !r.meanwhileAt.IsZero() }) {
		return 0, false
	}
	skipped := func(r *rule) bool { return g.due.After(g.dueAfter(g.lastState(r))) }
	at, owing := g.owedMeanwhile(slices.DeleteFunc(g.alertsOnSenders(), skipped))
	if len(owing) == 0 {
		return 0, false
	}
	return g.attemptMeanwhile(ctx, owing, at), true
}

// alertsOnSenders returns the alerting rules that read no rule's results. What is recorded for these times is not what the rules would give now.
func (g *group) alertsOnSenders() []*rule {
	g.ruler.parsing.Lock() // It compiles their selectors.
	defer g.ruler.parsing.Unlock()
	return slices.DeleteFunc(slices.Clone(g.rules), func(r *rule) bool { return r.alerting == nil || g.ruler.ruleSet().ReadsResults(r.text) })
}

// beginMeanwhile stores that some rules owe the evaluations after a time, unless they have begun since the clock's last jump.
func (g *group) beginMeanwhile(ctx context.Context, rules []*rule, after time.Time) {
	rules = slices.DeleteFunc(slices.Clone(rules), func(r *rule) bool {
		return !r.resumed || g.statesLeft(r) < 1 || !r.meanwhileAt.IsZero() && r.meanwhileAt.Sub(after) < leastCorrection
	})
	e := &evaluation{group: g, at: timeOf(after.UnixMilli())}
	errs := g.each(rules, func(r *rule) error {
		_, err := e.storeMeanwhile(ctx, r, maps.Clone(r.alerts()), nil)
		return err
	})
	g.outdated = g.outdated || e.second.Load() || slices.ContainsFunc(errs, outOfReach)
}

// owedMeanwhile returns the earliest evaluation before the group's next that any of some rules owes, and the rules that owe it.
func (g *group) owedMeanwhile(rules []*rule) (at time.Time, owing []*rule) {
	at = g.due
	for _, r := range rules {
		left := g.statesLeft(r)
		if !r.resumed || r.meanwhileAt.IsZero() || left < 1 {
			continue
		}
		spacing := max(g.due.Sub(r.meanwhileAt), 0) / time.Duration(left) // so that the states last
		switch next := g.dueAfter(r.meanwhileAt.Add(spacing)); {
		case next.Before(at):
			at, owing = next, []*rule{r}
		case next.Equal(at) && at.Before(g.due):
			owing = append(owing, r)
		}
	}
	return at, owing
}

// attemptMeanwhile is attempt for some alerting rules whose state lies ahead of the evaluation.
func (g *group) attemptMeanwhile(ctx context.Context, rules []*rule, at time.Time) (wait time.Duration) {
	now, _ := g.ruler.cluster.Clocks()
	e := &evaluation{group: g, at: at, insist: g.repeats < maxRepeats, hurry: now.Sub(at) > max(g.interval, deadAfter)}
	var errs []error
	_ = e.inTurn(ctx, func() error { // That fails only if the group stops.
		errs = g.each(rules, func(r *rule) error { return e.meanwhile(ctx, r) }) // Each shows its own error.
		return nil
	})
	g.ruler.metrics.cpu.Add(e.release())
	g.outdated, g.workedAt = g.outdated || e.second.Load(), time.Now()
	for i, err := range errs {
		if err != nil && !e.stopsAt(err) { // It leaves the rule's alerts as they are, and is not made again.
			rules[i].meanwhileAt = at
		}
	}
	if slices.ContainsFunc(errs, outOfReach) {
		g.repeats++
		return holdPeriod
	}
	g.repeats = 0
	return 0
}

// withNothingAhead returns those of some rules whose series have no samples between now and the group's next evaluation. Each looks once after a jump.
func (g *group) withNothingAhead(ctx context.Context, rules []*rule) []*rule {
	look := func(r *rule) error {
		for margin := clockTolerance; ; {
			began := time.Now()
			now, _ := g.ruler.cluster.Clocks()
			found, err := g.hasSamplesAfter(ctx, r, now.Add(margin))
			if err != nil {
				return err
			}
			if took := time.Since(began); found && took > margin/2 { // They may have been written during the look.
				margin += 2 * took
				continue
			}
			r.lookedAt, r.samplesAhead = time.Now(), found
			return nil
		}
	}
	looked := func(r *rule) bool { return r.lookedAt.After(g.jump.foundAt) }
	if others := slices.DeleteFunc(slices.Clone(rules), looked); len(others) > 0 {
		_ = g.ruler.lanes.of(g.work).do(ctx, func() error { return errors.Join(g.each(others, look)...) }) // They look again at the next step.
	}
	return slices.DeleteFunc(rules, func(r *rule) bool { return !looked(r) || r.samplesAhead })
}

// hasSamplesAfter reports whether a rule's series have samples between a time and the group's next evaluation. If the query fails, they may have.
func (g *group) hasSamplesAfter(ctx context.Context, r *rule, from time.Time) (found bool, unreachable error) {
	ahead := model.Duration(g.due.Sub(from).Truncate(time.Millisecond))
	e := &evaluation{group: g}
	for _, selector := range r.text.Selectors {
		vector, account, err := e.query(ctx, r.text.TreeBytes, fmt.Sprintf("count(last_over_time(%s[%s]))", &parser.VectorSelector{LabelMatchers: selector}, ahead), g.due, 0)
		if outOfReach(err) {
			return false, err
		} else if err != nil {
			return true, nil
		}
		account.Close()
		if len(vector) > 0 {
			return true, nil
		}
	}
	return false, nil
}

// lastState returns the time after which a rule's next state must be stored.
func (g *group) lastState(r *rule) time.Time { return latest(r.at, g.stored) }

// statesLeft returns how many states of a rule fit before its next ordinary evaluation. Each takes a millisecond.
func (g *group) statesLeft(r *rule) int64 {
	return g.dueAfter(g.lastState(r)).Sub(g.lastState(r)).Milliseconds() - 1
}

// meanwhile is evaluate for an alerting rule whose state lies ahead of the evaluation.
func (e *evaluation) meanwhile(ctx context.Context, r *rule) (err error) {
	g, began := e.group, time.Now()
	defer func() { g.conclude(ctx, r, began, err) }()
	r.setAlertsBack(e.at)
	r.inForce = g.inForceAt(r, e.at)
	result, next, err := e.computeOrCarry(ctx, r)
	if err != nil {
		return err
	}
	ended := maps.Clone(r.series)
	for _, s := range result {
		delete(ended, string(s.Metric.Bytes(nil)))
	}
	brief := r.unheard(next)
	stored, err := e.storeMeanwhile(ctx, r, next, ended)
	if stored {
		g.notify(ctx, r, brief)
		g.tell(ctx, r, r.isDue)
	}
	return err
}

// storeMeanwhile stores a rule's alerts as those of this evaluation, and ends some of its series. It reports whether that state counts, and then the rule has it.
func (e *evaluation) storeMeanwhile(ctx context.Context, r *rule, next alerts, ended seriesSet) (stored bool, err error) {
	g := e.group
	stateAt := g.lastState(r).Add(time.Millisecond)
	ending, err := g.withoutDeleted(ctx, ended)
	if err = cmp.Or(err, g.noteDeleted(ctx, r, next)); err != nil {
		return false, err
	}
	samples := append(ending.staleMarkers(e.at.Add(-g.offset)), promql.Sample{Metric: g.stateSeries(r.key, meanwhilePart), T: stateAt.UnixMilli(), F: float64(e.at.UnixMilli())})
	samples = append(samples, g.definitionSamples(stateAt, r)...)
	err = store(ctx, g, samples, next.toStore(), func(a *alert) promql.Sample { return g.member(r, a, stateAt) })
	if outOfReach(err) {
		return false, err
	}
	r.series.remove(ended)
	m := g.markOf(r, stateAt, len(next.toStore()))
	second, marking := g.ruler.record(ctx, g.spec.Tenant, promql.Vector{m})
	if second || outOfReach(marking) {
		e.second.Store(true)
		return false, marking
	}
	r.at, r.stored, r.marked, r.meanwhileAt = stateAt, stateAt, m.Metric, e.at
	r.shown.Store(&next)
	return true, err
}

// setAlertsBack moves back those alerts that have a time later than to. Each keeps what it has served of its `for`.
func (r *rule) setAlertsBack(to time.Time) {
	moved := maps.Clone(r.alerts())
	for hash, a := range moved {
		last := *slices.MaxFunc(a.times(), func(x, y *time.Time) int { return x.Compare(*y) })
		if !last.After(to) {
			continue
		}
		moved[hash] = new(*a)
		for _, t := range moved[hash].times() {
			if t.After(to.Add(-r.alerting.HoldDuration())) {
				*t = t.Add(to.Sub(last))
			}
		}
	}
	r.shown.Store(&moved)
}

package rules

import (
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
// samples. The state is stored as ever, but in the milliseconds after the last evaluation, so that it is the latest.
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
func (g *group) waitForClock(ctx context.Context, now, horizon time.Time, why error) {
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
	at := g.dueAfter(now.Add(-g.interval))
	var rules []*rule
	if !g.standby.Load() && !at.After(horizon) && time.Since(g.jump.doubtedAt) > patience+g.offset+now.Sub(at) { // Each sender has had time to be seen, and to deliver.
		// What is recorded for these times is not what the rules would give now.
		rules = slices.DeleteFunc(slices.Clone(g.rules), func(r *rule) bool { return r.alerting == nil || g.ruler.ruleSet().ReadsResults(r.text) })
		rules = g.withNothingAhead(ctx, rules, now)
	}
	g.holdBut(ctx, why, rules)
	rules = slices.DeleteFunc(rules, func(r *rule) bool {
		// There is a millisecond for each evaluation, and those must last.
		left := g.dueAfter(g.lastState(r)).Sub(g.lastState(r)).Milliseconds() - 1
		since := at.Sub(r.meanwhileAt)
		return left < 1 || since > -leastCorrection && since < max(g.due.Sub(now)/time.Duration(left), g.interval)
	})
	if len(rules) == 0 {
		return
	}
	if (g.outdated || !g.resumed()) && g.ruler.catchingUp.do(ctx, func() error { return g.resume(ctx) }) != nil {
		return
	}
	e := &evaluation{group: g, at: at}
	g.each(rules, func(r *rule) error { return e.meanwhile(ctx, r) }) // Each shows its own error.
	g.ruler.metrics.cpu.Add(e.release())
	g.outdated = g.outdated || e.second.Load()
}

// withNothingAhead returns those of some rules whose series have no samples between now and the group's next evaluation. Each looks once after a jump.
func (g *group) withNothingAhead(ctx context.Context, rules []*rule, now time.Time) []*rule {
	ahead := model.Duration((g.due.Sub(now) - clockTolerance).Truncate(time.Millisecond))
	look := func(r *rule) error {
		e := &evaluation{group: g}
		var found bool
		for _, selector := range r.text.Selectors {
			vector, account, err := e.query(ctx, fmt.Sprintf("count(last_over_time(%s[%s]))", &parser.VectorSelector{LabelMatchers: selector}, ahead), g.due, 0)
			if outOfReach(err) {
				return err
			}
			if found = found || err != nil || len(vector) > 0; err == nil {
				account.Close()
			}
		}
		r.lookedAt, r.samplesAhead = time.Now(), found
		return nil
	}
	looked := func(r *rule) bool { return r.lookedAt.After(g.jump.foundAt) }
	if others := slices.DeleteFunc(slices.Clone(rules), looked); len(others) > 0 {
		_ = g.ruler.catchingUp.do(ctx, func() error { return errors.Join(g.each(others, look)...) }) // They look again at the next step.
	}
	return slices.DeleteFunc(rules, func(r *rule) bool { return !looked(r) || r.samplesAhead })
}

// lastState returns the time after which a rule's next state must be stored.
func (g *group) lastState(r *rule) time.Time { return latest(r.at, g.stored) }

// meanwhile is evaluate for an alerting rule whose state lies ahead of the evaluation.
func (e *evaluation) meanwhile(ctx context.Context, r *rule) (err error) {
	g, began := e.group, time.Now()
	if r.meanwhileAt = e.at; !r.resumed {
		return nil
	}
	defer func() { g.conclude(ctx, r, began, err) }()
	r.setAlertsBack(e.at)
	result, next, err := e.compute(ctx, r)
	if err != nil {
		return err
	}
	ended, stateAt := maps.Clone(r.series), g.lastState(r).Add(time.Millisecond)
	for _, s := range result {
		delete(ended, string(s.Metric.Bytes(nil)))
	}
	err = store(ctx, g.ruler, ended.staleMarkers(e.at.Add(-g.offset)), slices.Collect(maps.Values(next)), func(a *alert) promql.Sample { return g.member(r, a, stateAt) })
	if outOfReach(err) {
		return err
	}
	r.series.remove(ended)
	m := g.markOf(r, stateAt, len(next))
	second, marking := g.ruler.record(ctx, promql.Vector{m})
	if second || outOfReach(marking) {
		e.second.Store(true)
		return marking
	}
	r.at, r.stored, r.marked = stateAt, stateAt, m.Metric
	r.shown.Store(&next)
	g.tell(ctx, r, r.isDue)
	return err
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

package rules

import (
	"context"
	"maps"
	"time"

	"github.com/prometheus/prometheus/promql"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/cache"
	"github.com/fanoutdb/fanout/internal/rules/record"
)

// A group that is late makes its evaluations with the rules that it has now. But no alert may begin, fire or end by a *definition* for a
// time before the record has that in force. For such times a rule's alerts stay as they are, as they would in a Prometheus that was stopped.
//
// A rule that has left its group and is back may find its old state there. It owes nothing for the gap, and its alerts
// may have ended meanwhile. So they are *dormant*: they are not shown, sent or stored, and go on only if its next result has them.

// followHistory gives the group and its rules what the record says of them, unless that is of another revision.
func (g *group) followHistory() {
	h := g.ruler.historyOf(g.spec)
	if h == g.history || h.GetRevision() != g.spec.Revision || h.Ended != 0 {
		return
	}
	g.history = h
	byPlace := record.ByPlace(h.Rules)
	for _, r := range g.rules {
		old := r.history
		r.history = byPlace[r.inRecord]
		if old != nil && old.Joined != r.history.GetJoined() && r.alerting != nil && g.hasLeftSince(r, r.at) { // The node has missed the epoch without it.
			g.noteAbsence(r)
		}
	}
}

// hasLeftSince reports whether a rule has been out of its group after some evaluation.
func (g *group) hasLeftSince(r *rule, at time.Time) bool {
	return r.history.GetReturned() && !at.IsZero() && at.Before(g.ruler.timeOfStamp(r.history.Joined))
}

// inForceAt reports whether a rule may be evaluated for the time that is due. A recording rule always may.
func (g *group) inForceAt(r *rule, at time.Time) bool {
	if r.alerting == nil || r.inForce && !r.wasAbsent {
		return true
	}
	since := r.history.GetDefined()
	if r.wasAbsent { // Until then another group had it, or none.
		since = max(since, r.history.GetJoined())
	}
	return !at.Before(g.ruler.timeOfStamp(since))
}

// definitionsHash stands for the definitions of some alerting rules in the group's mark.
func (g *group) definitionsHash(chosen func(*rule) bool) int {
	var sum uint64
	for _, r := range g.rules {
		if r.alerting != nil && chosen(r) {
			sum += r.text.Definition
		}
	}
	return int(sum % (1 << (53 - writerBits)))
}

// trustMark is for a group that ran before the record began, as under cluster version 3. Its alerting
// rules were in force by then if its last mark has just those that it has now.
func (g *group) trustMark() {
	m := g.lastRead
	if m.count == 0 || m.left || m.count != g.definitionsHash(func(*rule) bool { return true }) {
		return
	}
	for _, r := range g.rules {
		r.inForce = r.inForce || !r.wasAbsent && !r.at.Before(m.at) && r.history.GetDefined() == g.history.GetBegan()
	}
}

// errReplaced ends an evaluation, which is then made again with the rules that the group has now.
var errReplaced = failure.New(failure.Canceled, "the rule has been removed or changed")

// whileWanted runs a rule's queries and templates. A group takes a change only between two evaluations,
// so they are stopped if a change is waiting and the rule is no longer in force.
func (g *group) whileWanted(ctx context.Context, r *rule, work func(context.Context) error) error {
	ctx, stop := query.CancelWhen(ctx, helloPeriod, func() error {
		if len(g.changes) > 0 && !g.ruler.ruleSet().Has(r.text.Edition) {
			return cache.ErrUnwanted // With any other cause, the cache would go on with a subquery.
		}
		return nil
	})
	defer stop()
	err := g.safely(func() error { return work(ctx) })
	if context.Cause(ctx) == cache.ErrUnwanted {
		return errReplaced
	}
	return err
}

func (e *evaluation) computeOrCarry(ctx context.Context, r *rule) (promql.Vector, alerts, error) {
	if r.inForce {
		return e.compute(ctx, r)
	}
	return e.carry(r)
}

// carry is compute for a rule that is not in force. Its alerts get their samples, since other rules may read those.
func (e *evaluation) carry(r *rule) (promql.Vector, alerts, error) {
	next := alerts{}
	for hash, a := range r.alerts() {
		if a.State != prom.StatePending {
			next[hash] = a
		} else if e.continues(r) {
			next[hash] = new(*a)
			next[hash].postpone(e.at.Sub(a.seenAt))
		}
	}
	return next.samples(r.Labels(), e.at.Add(-e.group.offset)), next, nil
}

// noteAbsence makes the alerts of a rule dormant. Pending ones are dropped if it has missed an evaluation.
func (g *group) noteAbsence(r *rule) {
	old := maps.Clone(r.alerts())
	maps.Copy(old, r.dormant)
	r.wasAbsent = true
	missed := r.at.Before(g.stored) || !g.inForceAt(r, g.dueAfter(r.at))
	r.dormant = old.without(func(a *alert) bool { return !a.active() || missed && a.State == prom.StatePending })
	r.shown.Store(&alerts{})
}

// takeLeftBehind takes the firing alerts out of a state that is from the public series, if the rule left those behind in some group.
func (g *group) takeLeftBehind(r *rule, s state) (taken alerts) {
	taken = s.alerts.without(func(a *alert) bool { return a.State != prom.StateFiring || !g.hasLeftSince(r, a.seenAt) })
	maps.DeleteFunc(s.alerts, func(hash uint64, _ *alert) bool { return taken[hash] != nil })
	return taken
}

// wake is for a rule's first evaluation after its return. If it was gone only briefly, and no other group
// has had it meanwhile, its alerts are as good as those of any rule that is a little late.
func (g *group) wake(r *rule, at time.Time) {
	if !r.wasAbsent || len(r.dormant) == 0 || at.Sub(r.at) > g.interval+slack || r.history.GetMoved() {
		return
	}
	woken := alerts{}
	for hash, a := range r.dormant {
		woken[hash] = new(*a)
		woken[hash].LastSentAt = time.Now().Add(-resendDelay) // It is due, but if it ends now, its beginning is no news.
	}
	r.shown.Store(&woken)
	r.wasAbsent, r.dormant = false, nil
}

package rules

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/version"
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
		if g.placed() && !r.wasAbsent && old.GetDefinition() == r.text.Former.Definition {
			r.inForce = g.inForceAt(r, g.due) // The cluster's record may begin later than the node's own.
		}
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

// wasBegunBeforeAnEdit reports whether the group's earlier rules have stored a part of an evaluation, as on a node that then stopped.
// The rules that have replaced them leave that one out, or a sum would count both.
func (g *group) wasBegunBeforeAnEdit(at time.Time) bool {
	if g.history.GetRevised() == g.history.GetBegan() || !at.Before(g.ruler.timeOfStamp(g.history.Revised)) {
		return false
	}
	if !at.After(g.madeBefore.until) {
		return true
	}
	hasResult := func(set seriesSet) bool { return len(set.before(at.Add(-g.offset))) < len(set) }
	return hasResult(g.orphans.public()) || slices.ContainsFunc(g.rules, func(r *rule) bool { return r.at.Before(at) && hasResult(r.series) })
}

// A madeBefore says until which evaluation a group's rules from before some revision have left results or marks.
type madeBefore struct {
	revised int64
	until   time.Time
}

// findMadeBefore is for a late group that owes evaluations from before its last edit. Its marks may have gone back with
// a shard that was restored, while other shards have what its earlier rules recorded for those times.
func (g *group) findMadeBefore(ctx context.Context) (unreachable error) {
	revised := g.ruler.timeOfStamp(g.history.GetRevised())
	if g.madeBefore.revised == g.history.GetRevised() || g.history.GetRevised() == g.history.GetBegan() || !g.due.Before(revised) {
		return nil
	}
	var until time.Time
	replaced, keys := g.orphans.public(), map[string]bool{wholeGroup: true}
	for _, r := range g.rules {
		if keys[r.key], keys[r.formerKey] = true, true; r.alerting == nil && g.due.Before(g.ruler.timeOfStamp(r.history.GetDefined())) {
			replaced.add(r.series)
		}
	}
	note := func(s promql.Series, offset time.Duration) {
		if points := withoutStale(s.Floats); len(points) > 0 {
			until = latest(until, timeOf(points[len(points)-1].T).Add(offset))
		}
		if len(s.Histograms) > 0 {
			until = latest(until, timeOf(s.Histograms[len(s.Histograms)-1].T).Add(offset))
		}
	}
	err := g.ruler.read(ctx, g.spec.Tenant, g.due, revised, true, g.stateSelector(markParts), func(s promql.Series) {
		if !keys[s.Metric.Get(ruleLabel)] {
			note(s, 0)
		}
	})
	if err == nil && len(replaced) > 0 {
		err = g.ruler.read(ctx, g.spec.Tenant, g.due.Add(-g.offset), revised.Add(-g.offset), true, replaced.selector(), func(s promql.Series) {
			if replaced.has(string(s.Metric.Bytes(nil))) {
				note(s, g.offset)
			}
		})
	}
	if outOfReach(err) {
		return err
	}
	g.madeBefore = madeBefore{g.history.Revised, until}
	return nil
}

// definitionSamples say which alerting rules are in force at an evaluation that the cluster's record does not cover, as under cluster version 3.
func (g *group) definitionSamples(at time.Time, rules ...*rule) (samples promql.Vector) {
	if g.version >= version.V4 && !at.Before(g.ruler.timeOfStamp(g.history.GetBegan())) {
		return nil
	}
	for _, r := range rules {
		if r.inForce && r.alerting != nil {
			samples = append(samples, promql.Sample{Metric: g.stateSeries(r.key, definitionPart), T: at.UnixMilli(), F: float64(r.text.Definition)})
		}
	}
	return samples
}

// readDefinitions is for a group that ran before the record had it. It finds the rules that were in force at its last evaluation.
func (g *group) readDefinitions(ctx context.Context, until time.Time) (unreachable error) {
	unknown := slices.DeleteFunc(slices.Clone(g.rules), func(r *rule) bool {
		return r.wasAbsent || r.history.GetDefined() != g.history.GetBegan() || g.inForceAt(r, cmp.Or(r.meanwhileAt, g.due))
	})
	if len(unknown) == 0 || g.stored.IsZero() {
		return nil
	}
	found := map[uint64]bool{}
	err := g.ruler.read(ctx, g.spec.Tenant, g.stored, until, true, g.stateSelector(definitionPart), func(s promql.Series) {
		if last := len(s.Floats) - 1; last >= 0 && !value.IsStaleNaN(s.Floats[last].F) {
			found[uint64(s.Floats[last].F)] = true
		}
	})
	for _, r := range unknown {
		r.inForce = found[r.text.Definition] || found[r.text.Former.Definition]
	}
	return ifOutOfReach(err)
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

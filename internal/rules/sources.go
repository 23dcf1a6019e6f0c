package rules

import (
	"errors"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/rules/rulespb"
)

// A group's *sources* are the other groups whose results it may read. It does not overtake them, or it would
// record what the same query no longer gives a moment later. It waits for a source that is on time for up to
// slack, and for one that is catching up after an outage for as long as that may take.
//
// Groups that read each other cannot all wait for the same sample time. If only an alerting rule leads back, that
// one may be up to deadAfter ahead. Groups that record from each other take turns; see circle.go.

var (
	errTurn    = errors.New("the rule waits for another group, whose results it reads, to make its evaluation")
	errSources = errors.New("the rule waits for other groups, whose results it reads, to catch up after an outage")
)

// A standing is how far a group has got, on the node that has got furthest with it. It is zero if that is not known.
type standing struct {
	due  time.Time     // its next evaluation
	slow bool          // its last took longer than readers wait
	work time.Duration // see group
}

// horizon returns the latest evaluation that the group may make, and why it may not make a later one.
func (g *group) horizon(now time.Time) (time.Time, error) {
	r := g.ruler
	horizon, why := r.horizonOf(g.spec.Tenant, g.offset)
	if !horizon.IsZero() && r.mayBeOutdated(g.spec, now.Sub(g.due)) {
		return time.Time{}, errUnconfirmed
	}
	v, awaitedUntil := r.cluster.View(), g.awaitedUntil(now)
	circle := r.circleOf(g.spec.ID)
	for s := range r.ruleSet().SourcesOf(g.spec.ID) {
		source, takesTurns := r.standingOf(s.ID), slices.Contains(circle, s.Group)
		recorded := source.due.Add(-r.offsetOf(s.Group) - time.Millisecond) // the sample time up to which its results are whole
		if takesTurns && s.ID < g.spec.ID {                                 // Offsets or intervals in milliseconds may undo the stagger, and then one must go first.
			recorded = recorded.Add(time.Millisecond)
		}
		var limit time.Time
		var cause error
		switch h, awaited := r.awaitedHole(s, now); {
		case awaited && !source.due.After(timeOf(h.To)), source.due.Before(awaitedUntil):
			if s.Mutual && !takesTurns {
				recorded = recorded.Add(deadAfter)
			}
			limit, cause = latest(recorded, urgent(v, r.cluster.Settings().LateWindow)).Add(g.offset), errSources
		case g.awaitsTurn(source, now):
			if !s.GoesFirst && !takesTurns {
				recorded = recorded.Add(deadAfter)
			}
			limit, cause = latest(recorded, timeOf(v.Seal).Add(sealMargin)).Add(g.offset), errTurn
		}
		// A wait for an outage has its own allowances, so it goes before a wait for a turn.
		if cause != nil && limit.Before(horizon) && (cause != errTurn || !g.due.After(horizon)) {
			horizon, why = limit, cause
		}
	}
	return horizon, why
}

// awaitsTurn reports whether the evaluation that is due should wait for a source's next one. It never waits for
// one that is due after itself, as that of a source with a greater query offset may be.
func (g *group) awaitsTurn(source standing, now time.Time) bool {
	if source.due.IsZero() { // It has only just started.
		source.due = g.due
	}
	return !source.slow && !now.Before(g.due) && !source.due.After(g.due) && now.Sub(source.due) < slack
}

// standingOf returns how far a group has got. One that runs on this node is known sooner than the next hello.
func (r *Ruler) standingOf(id uint64) standing {
	r.mu.Lock()
	defer r.mu.Unlock()
	if a := r.groups[id]; a != nil && !r.reached[id].due.IsZero() {
		return r.reached[id].with(a.group.shown.Load().progress)
	}
	return r.reached[id]
}

// with returns the standing after one more node has told of its progress.
func (s standing) with(p *rulespb.Progress) standing {
	if p.Guess || timeOf(p.Due).Before(s.due) {
		return s
	}
	return standing{timeOf(p.Due), p.Slow, time.Duration(p.WorkMillis) * time.Millisecond}
}

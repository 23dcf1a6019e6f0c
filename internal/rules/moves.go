package rules

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fanoutdb/fanout/internal/rules/rulefile"
)

// update gives a group its rules as the files have them now. Files reach the nodes one after another, so it
// keeps a rule that has moved until the node which runs the rule's new group has it. The caller holds mu.
func (r *Ruler) update(a *assignment, s *rulefile.Group, live map[string]member) {
	if s == a.spec {
		a.since = time.Now()
		return
	}
	lags := func(to *rulefile.Group) bool {
		theirs := live[r.owner(to.ID, live, true)].GetProgress()[to.ID].GetContents()
		return theirs != 0 && theirs != to.Contents
	}
	stay := map[string]int{}
	for _, text := range s.Rules {
		stay[text.Identity]++
	}
	var leaving []*rulefile.Rule
	for _, text := range a.spec.Rules {
		stay[text.Identity]--
		if stay[text.Identity] < 0 && slices.ContainsFunc(r.ruleSet().MovedTo(text.Key(), text.Definition, s.ID, a.since.Add(-deadAfter)), lags) {
			leaving = append(leaving, text)
		}
	}
	if s != a.loaded || !slices.Equal(leaving, a.spec.Leaving) {
		a.loaded = s
		a.give(s.Keeping(a.spec, leaving))
	}
}

// hasMoved reports whether a rule that has just left the group goes on in another. Their files may have been loaded a moment apart.
func (g *group) hasMoved(r *rule) bool {
	return len(g.ruler.ruleSet().MovedTo(r.text.Key(), r.text.Definition, g.spec.ID, latest(r.joinedAt, time.Now().Add(-handover)))) > 0
}

// hadMoved is hasMoved for a rule of which only the last mark is known.
func (g *group) hadMoved(key string, m mark) bool {
	return len(g.ruler.ruleSet().MovedTo(identityOf(key), 0, g.spec.ID, g.ruler.justBefore(m.at))) > 0
}

// identityOf returns the hash of the identity in a rule's key.
func identityOf(key string) uint64 {
	identity, _, _ := strings.Cut(key, "-")
	hash, _ := strconv.ParseUint(identity, 16, 64) // Only install makes keys.
	return hash
}

// justBefore returns a moment before an evaluation, on the node's monotonic clock.
func (r *Ruler) justBefore(at time.Time) time.Time {
	now, _ := r.cluster.Clocks()
	return time.Now().Add(at.Sub(now) - deadAfter)
}

// dismiss ends the series and the mark of a rule that has left the group: with the next evaluation or, if it has moved, unless its successor writes them.
func (g *group) dismiss(ctx context.Context, key string, series seriesSet, moved bool) {
	if !moved {
		g.orphans.add(series)
		return
	}
	t := g.retirement(series, key)
	t.since = earliest(t.since, g.ruler.justBefore(g.due.Add(-g.interval)))
	g.ruler.running.Go(func() { t.run(ctx) })
}

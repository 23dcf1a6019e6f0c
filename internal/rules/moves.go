package rules

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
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
	lags := func(to *rulefile.Group) bool { return r.lags(to, live) }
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

// lags reports whether the node that runs a group has other rules in it than this one.
func (r *Ruler) lags(s *rulefile.Group, live map[string]member) bool {
	theirs := live[r.owner(s.ID, live, true)].GetProgress()[s.ID].GetContents()
	return theirs != 0 && theirs != s.Contents
}

// keepLeaving is update for a group that has just come to this node, and knows only by its marks which rules it has lost.
func (g *group) keepLeaving(marks map[string]mark) {
	r, s := g.ruler, g.spec
	r.mu.Lock()
	if a, live := r.groups[s.ID], r.live(); a != nil && a.group == g && a.spec == s {
		var leaving []*rulefile.Rule
		for key := range g.ofDeparted(marks) {
			for _, c := range r.ruleSet().Candidates(identityOf(key), s.ID, likenessOf(s.ID, 0, nil)) {
				if r.lags(c.Group, live) && !slices.Contains(leaving, c.Rule) {
					// They keep the order of their new group, since one may read another.
					place, _ := slices.BinarySearchFunc(leaving, c.Rule, func(x, y *rulefile.Rule) int { return slices.Index(c.Group.Rules, x) - slices.Index(c.Group.Rules, y) })
					leaving = slices.Insert(leaving, place, c.Rule)
					break
				}
			}
		}
		s = s.Keeping(s, leaving)
		a.spec = s
	}
	r.mu.Unlock()
	if s != g.spec {
		g.install(s)
	}
}

// identityOf returns the hash of the identity in a rule's key.
func identityOf(key string) uint64 {
	identity, _, _ := strings.Cut(key, "-")
	hash, _ := strconv.ParseUint(identity, 16, 64) // Only install makes keys.
	return hash
}

// A departure is a rule that has left its group.
type departure struct {
	key        string
	definition uint64    // 0 if that is not known
	series     seriesSet // with its mark
	last       reading
}

// ofDeparted returns those marks whose rules have left the group while this node did not have it.
func (g *group) ofDeparted(marks map[string]mark) map[string]mark {
	left := maps.Clone(marks)
	for _, r := range g.rules {
		delete(left, r.key)
	}
	maps.DeleteFunc(left, func(key string, m mark) bool { return key == wholeGroup || m.at.IsZero() || m.writer == g.writer })
	return left
}

// departures reads the series of such rules.
func (g *group) departures(ctx context.Context, marks map[string]mark) (found []departure) {
	for key, m := range g.ofDeparted(marks) {
		if left := (seriesSet{}); g.addSeriesOf(ctx, left, key, m) == nil {
			found = append(found, departure{key: key, series: left, last: reading{m.at, m.offset}})
		}
	}
	return found
}

// dismiss ends the series of such rules with the next evaluation. Those that a successor gives are retired instead.
func (g *group) dismiss(ctx context.Context, departures []departure) {
	set, passed := g.ruler.ruleSet(), make([]seriesSet, len(departures))
	var trials sync.WaitGroup
	for i, d := range departures {
		candidates := set.Candidates(identityOf(d.key), g.spec.ID, likenessOf(g.spec.ID, d.definition, d.series))
		passed[i] = seriesSet{}
		if slices.ContainsFunc(candidates, func(c rulefile.Placed) bool { return c.Rule.Definition == d.definition }) {
			passed[i].add(d.series)
			continue
		}
		trials.Go(func() {
			for _, s := range g.ruler.successors(ctx, candidates, d.series) {
				passed[i].add(s.series)
				passed[i].add(d.series.state())
			}
		})
	}
	trials.Wait()
	for i, d := range departures {
		g.noteDeparted(d.last)
		d.series.remove(passed[i])
		g.orphans.remove(passed[i])
		g.orphans.add(d.series)
		g.dismissed = append(slices.DeleteFunc(g.dismissed, func(old departure) bool { return old.key == d.key }), d)
		t := g.retirement(passed[i], d.key)
		t.definition = d.definition
		g.ruler.running.Go(func() { t.run(ctx) })
	}
}

// endingOrphans returns the orphans that get a stale marker. Another group may have got their rule, or gone on with some, since they were dismissed.
func (g *group) endingOrphans(ctx context.Context) (_ seriesSet, unreachable error) {
	again := g.dismissed
	for _, d := range again {
		maps.DeleteFunc(d.series, func(key string, _ series) bool { return !g.orphans.has(key) })
	}
	g.dismissed = nil
	g.dismiss(ctx, slices.DeleteFunc(again, func(d departure) bool { return len(d.series) == len(d.series.state()) }))
	if len(g.orphans) == 0 {
		return nil, nil
	}
	now, _ := g.ruler.cluster.Clocks()
	taken := seriesSet{}
	err := g.ruler.lastSamples(ctx, g.spec.Tenant, g.orphans, 0, now, func(key string, last int64) {
		if s := g.orphans[key]; last > s.last {
			taken[key] = s
		}
	})
	g.orphans.remove(taken)
	ending, unreachable := g.withoutDeleted(ctx, g.orphans)
	return ending, cmp.Or(ifOutOfReach(err), unreachable)
}

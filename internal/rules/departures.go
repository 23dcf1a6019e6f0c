package rules

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/rules/record"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
)

// When a rule leaves a group that goes on, its series end with the group's next evaluation, as in Prometheus.
// Those that another group goes on with are left to its retirement.

// mostExcluded bounds the rules that a selector leaves out by name.
const mostExcluded = 1000

// A departure is a rule that has left its group.
type departure struct {
	key        string
	definition uint64    // as in the record; 0 if that is not known
	left       time.Time // likewise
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

// addLeftMarks adds, to a group's last marks, the earlier ones of rules that have left it. Those had been failing, or were being retired.
func (g *group) addLeftMarks(ctx context.Context, marks map[string]mark, until time.Time) (unreachable error) {
	if marks[wholeGroup].at.IsZero() {
		return nil
	}
	keys := []string{wholeGroup}
	for _, r := range g.rules[:min(len(g.rules), mostExcluded)] {
		keys = append(keys, r.key)
	}
	others := labels.MustNewMatcher(labels.MatchNotRegexp, ruleLabel, strings.Join(keys, "|"))
	left, err := g.selectMarks(ctx, g.oldestState, until, true, append(g.stateSelector(markParts), others))
	maps.Copy(marks, g.ofDeparted(left))
	return ifOutOfReach(err)
}

// departures reads the series of such rules.
func (g *group) departures(ctx context.Context, marks map[string]mark) (found []departure) {
	gone := map[string]*record.Rule{}
	for _, r := range g.history.GetGone() {
		gone[keyOf(r.StoredAs, r.Nth)] = r
	}
	for key, m := range g.ofDeparted(marks) {
		if left := (seriesSet{}); g.addSeriesOf(ctx, left, m) == nil {
			found = append(found, departure{key, gone[key].GetDefinition(), g.ruler.timeOfStamp(gone[key].GetLeft()), left, reading{m.at, m.offset}})
		}
	}
	return found
}

// addSeriesOf adds a rule's mark to a set, with the series that are known to be the rule's.
func (g *group) addSeriesOf(ctx context.Context, set seriesSet, m mark) (unreachable error) {
	set.note(m.own, m.at)
	s, err := g.readState(ctx, m, true)
	if err == nil && (m.listing || s.count <= m.count) {
		set.add(s.series)
	}
	return ifOutOfReach(err)
}

// dismiss makes orphans of the series of such rules, but for those that a successor gives.
func (g *group) dismiss(ctx context.Context, departures []departure) {
	passed := make([]seriesSet, len(departures))
	var trials sync.WaitGroup
	for i, d := range departures {
		passed[i] = seriesSet{}
		trials.Go(func() {
			for _, s := range g.ruler.successors(ctx, d, func(s *rulefile.Group) bool { return s.ID != g.spec.ID }) {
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
	}
}

// endingOrphans returns the orphans that get a stale marker. Another group may have got their rule, or gone on with some, since they were dismissed.
func (g *group) endingOrphans(ctx context.Context) (_ seriesSet, unreachable error) {
	again := g.dismissed
	for _, d := range again {
		maps.DeleteFunc(d.series, func(key string, _ series) bool { return !g.orphans.has(key) })
	}
	g.dismissed = nil
	g.dismiss(ctx, slices.DeleteFunc(again, func(d departure) bool { return len(d.series.public()) == 0 }))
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

package rules

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/cache"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A group that is late makes its evaluations with the rules that it has now. But no alert may begin, fire or end by a
// *definition* for a time before that was *in force*: before this node loaded it, unless the stores show that it held by then.
// For such times a rule's alerts stay as they are, as they would in a Prometheus that was stopped.

// inForceAt reports whether a rule may be evaluated for the time that is due. A recording rule always may.
func (g *group) inForceAt(r *rule, at time.Time) bool {
	if r.alerting == nil || r.inForce && !r.wasAbsent {
		return true
	}
	now, _ := g.ruler.cluster.Clocks()
	loaded, has := g.ruler.ruleSet().Arrival(r.text.Edition)
	if joined, _ := g.ruler.ruleSet().Joined(r.text.Key(), g.spec.ID); r.wasAbsent { // Until then another group had it, or none.
		loaded = latest(loaded, joined)
	}
	return has && now.Sub(at) <= time.Since(loaded) // Ages outlast a jump of the clock.
}

// errReplaced ends an evaluation, which is then made again with the rules that the group has now.
var errReplaced = failure.New(failure.Canceled, "the rule has been removed or changed")

// whileWanted runs a rule's queries and templates. A group takes a change only between two evaluations,
// so they are stopped if a change is waiting and the rule is no longer in the files.
func (g *group) whileWanted(ctx context.Context, r *rule, work func(context.Context) error) error {
	ctx, stop := query.CancelWhen(ctx, helloPeriod, func() error {
		if len(g.changes) > 0 && !g.ruler.ruleSet().Has(r.text.Key(), r.text.Definition) {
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

// definitionSample says that an alerting rule was in force at an evaluation. It is written with the group's mark.
func (g *group) definitionSample(r *rule, at time.Time) promql.Sample {
	return promql.Sample{Metric: g.stateSeries(r.key, definitionPart), T: at.UnixMilli(), F: float64(r.text.Definition)}
}

// definitionsHash stands for the definitions of some alerting rules in the group's mark, in case their own series are refused or out of reach.
func (g *group) definitionsHash(chosen func(*rule) bool) int {
	var sum uint64
	for _, r := range g.rules {
		if r.alerting != nil && g.version >= version.V3 && chosen(r) {
			sum += r.text.Definition
		}
	}
	return int(sum % (1 << (53 - writerBits)))
}

// trustMark is for rules whose definitions have not been found. They were in force if the group's last mark has just the alerting rules that it has now.
func (g *group) trustMark() {
	m := g.lastRead
	if m.count == 0 || m.left || !g.dueAfter(m.at).Equal(g.due) || m.count != g.definitionsHash(func(*rule) bool { return true }) {
		return
	}
	for _, r := range g.rules {
		r.inForce = r.inForce || !r.wasAbsent && r.at.Equal(m.at)
	}
}

// readDefinitions finds the rules that were in force just before the evaluation that is due, though this node had yet to load them.
// They may have had other labels in this group, or have been in another.
func (g *group) readDefinitions(ctx context.Context, until time.Time) error {
	unknown := func() (keys []string) {
		for _, r := range g.rules {
			if !g.inForceAt(r, cmp.Or(r.meanwhileAt, g.due)) {
				keys = append(keys, r.key)
			}
		}
		return keys
	}
	until = earliest(g.due, until)
	from := until.Add(-2*g.interval - slack) // The last write may have been cut short.
	read := func(selector ...*labels.Matcher) error {
		byKey, ofGone := map[string]*rule{}, map[uint64]bool{}
		for _, r := range g.rules {
			byKey[r.key], byKey[r.formerKey] = r, r
		}
		err := g.ruler.read(ctx, g.spec.Tenant, from, until, true, selector, func(s promql.Series) {
			if len(s.Floats) == 0 {
				return
			}
			last, r := s.Floats[len(s.Floats)-1], byKey[s.Metric.Get(ruleLabel)]
			switch definition := uint64(last.F); {
			case r == nil:
				ofGone[definition] = true
			case value.IsStaleNaN(last.F):
				if timeOf(last.T).After(r.at) {
					g.noteAbsence(r)
				}
			case r.text.Definition == definition || r.text.Former().Definition == definition:
				r.inForce = true
			}
		})
		for _, r := range g.rules {
			r.inForce = r.inForce || ofGone[r.text.Definition]
		}
		return err
	}
	if len(unknown()) == 0 {
		return nil
	}
	if err := read(g.stateSelector(definitionPart)...); err != nil || len(unknown()) == 0 {
		return err
	}
	return g.readMovedDefinitions(ctx, unknown(), from, until)
}

// readMovedDefinitions looks for some rules in other groups. One may be much slower, so a definition
// from before the time in question holds too, if that group was not evaluated in between.
func (g *group) readMovedDefinitions(ctx context.Context, keys []string, from, until time.Time) error {
	type origin struct {
		group string
		at    int64
	}
	found := map[origin][]*rule{}
	selector := rulefile.SelectorOf(labels.FromStrings(model.MetricNameLabel, samples.RuleState, partLabel, definitionPart))
	selector = append(selector, labels.MustNewMatcher(labels.MatchRegexp, ruleLabel, strings.Join(keys, "|")))
	err := g.ruler.read(ctx, g.spec.Tenant, from.Add(-outageTolerance), until, true, selector, func(s promql.Series) {
		i := slices.IndexFunc(g.rules, func(r *rule) bool { return r.key == s.Metric.Get(ruleLabel) })
		if last := len(s.Floats) - 1; last >= 0 && uint64(s.Floats[last].F) == g.rules[i].text.Definition {
			o := origin{strings.Clone(s.Metric.Get(groupLabel)), s.Floats[last].T}
			found[o] = append(found[o], g.rules[i])
		}
	})
	for o, rules := range found {
		var evaluated bool
		if err == nil && o.at < from.UnixMilli() {
			marks := labels.NewBuilder(g.stateSeries(wholeGroup, markPart)).Set(groupLabel, o.group).Labels()
			err = g.ruler.read(ctx, g.spec.Tenant, timeOf(o.at+1), from, true, rulefile.SelectorOf(marks), func(s promql.Series) { evaluated = len(s.Floats) > 0 })
		}
		for _, r := range rules {
			r.inForce = r.inForce || err == nil && !evaluated
		}
	}
	return err
}

// endDefinitionsOf ends at once those of some rules that no group has any more. If one comes back, it is not evaluated for the time in which it was gone.
func (g *group) endDefinitionsOf(ctx context.Context, rules []*rule) error {
	ended := seriesSet{}
	for _, r := range rules {
		if r.alerting != nil && !r.at.IsZero() && !g.ruler.ruleSet().Has(r.text.Key(), r.text.Definition) &&
			!slices.ContainsFunc(g.rules, func(other *rule) bool { return other.text.Definition == r.text.Definition }) {
			ended.note(g.stateSeries(r.key, definitionPart), r.at)
		}
	}
	_, err := g.ruler.record(ctx, g.spec.Tenant, ended.staleMarkers(time.Time{}))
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

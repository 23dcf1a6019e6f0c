package rules

import (
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// Any sample creates its series. So what a group writes only from memory would bring deleted labels back: a stale
// marker, or the member of an alert that has ended. After a deletion it first looks whether those series still exist.

type dateKey struct{}

// dated returns the context for work that begins now. However long that is held up, its writes undo no later deletion.
func dated(ctx context.Context) context.Context {
	return context.WithValue(ctx, dateKey{}, monotonic.Now())
}

func dateOf(ctx context.Context) time.Time {
	if began, ok := ctx.Value(dateKey{}).(time.Time); ok {
		return began
	}
	return monotonic.Now()
}

func (s series) isState() bool { return s.labels.Get(model.MetricNameLabel) == samples.RuleState }

// state returns the series that no client can read.
func (set seriesSet) state() seriesSet {
	state := seriesSet{}
	for key, s := range set {
		if s.isState() {
			state[key] = s
		}
	}
	return state
}

// public returns the others.
func (set seriesSet) public() seriesSet {
	public := maps.Clone(set)
	public.remove(set.state())
	return public
}

// deletedSince reports whether any series may have been deleted after a sample with some time was written.
func (r *Ruler) deletedSince() func(time.Time) bool {
	at := r.cluster.View().DeletedAt
	return func(t time.Time) bool { return at != 0 && timeOf(at).Add(clockTolerance).After(t) }
}

// withoutDeleted returns those of some series that may get a stale marker. If they cannot be read, that is all.
func (g *group) withoutDeleted(ctx context.Context, set seriesSet) (_ seriesSet, unreachable error) {
	deletedSince, rest, doubted, until := g.ruler.deletedSince(), seriesSet{}, seriesSet{}, time.Time{}
	for key, s := range set {
		if s.isState() || !deletedSince(timeOf(s.last)) {
			rest[key] = s
		} else {
			doubted[key], until = s, latest(until, timeOf(s.last))
		}
	}
	// A series' last sample may have been refused.
	err := g.ruler.lastSamples(ctx, g.spec.Tenant, doubted, leastHole, until, func(key string, _ int64) { rest[key] = set[key] })
	if err != nil {
		return set, ifOutOfReach(err)
	}
	return rest, nil
}

// lastSamples visits those of some series that clients can read, each with the time of its last sample. It
// looks from some time before the last samples that are known.
func (r *Ruler) lastSamples(ctx context.Context, tenant string, set seriesSet, back time.Duration, until time.Time, visit func(key string, last int64)) error {
	from, anyPublic := until, false
	for _, s := range set {
		if !s.isState() {
			from, anyPublic = earliest(from, timeOf(s.last)), true
		}
	}
	if !anyPublic {
		return nil
	}
	return r.read(ctx, tenant, from.Add(-back), until, true, set.selector(), func(s promql.Series) {
		var last int64
		if n := len(s.Floats); n > 0 {
			last = s.Floats[n-1].T
		}
		if n := len(s.Histograms); n > 0 {
			last = max(last, s.Histograms[n-1].T)
		}
		if key := string(s.Metric.Bytes(nil)); last != 0 && set.has(key) {
			visit(key, last)
		}
	})
}

// selector selects the public series of the set, and maybe others.
func (set seriesSet) selector() []*labels.Matcher {
	names := map[string]bool{}
	for _, s := range set {
		if !s.isState() {
			names[regexp.QuoteMeta(s.labels.Get(model.MetricNameLabel))] = true
		}
	}
	selector := []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, strings.Join(slices.Sorted(maps.Keys(names)), "|"))}
	if name := set.sharedValue(labels.AlertName); name != "" {
		selector = append(selector, labels.MustNewMatcher(labels.MatchEqual, labels.AlertName, name))
	}
	return selector
}

// sharedValue returns the value that a label has in all the series, or "".
func (set seriesSet) sharedValue(name string) (shared string) {
	for _, s := range set {
		value := s.labels.Get(name)
		if value == "" || shared != "" && value != shared {
			return ""
		}
		shared = value
	}
	return shared
}

// noteDeleted finds those of a rule's next alerts that have ended, and whose members are gone. Alertmanager still hears of their end.
func (g *group) noteDeleted(ctx context.Context, r *rule, next alerts) (unreachable error) {
	deletedSince := g.ruler.deletedSince()
	gone := next.without(func(a *alert) bool { return a.active() || a.deleted || !deletedSince(a.seenAt) })
	if len(gone) == 0 {
		return nil
	}
	err := g.ruler.read(ctx, g.spec.Tenant, r.stored, r.stored, true, g.stateSelector(memberPart, r.key), func(s promql.Series) {
		for _, p := range s.Histograms {
			delete(gone, alertOf(s.Metric, p.H).Labels.Hash())
		}
	})
	if err != nil {
		return ifOutOfReach(err)
	}
	for hash, a := range gone {
		next[hash] = new(*a)
		next[hash].deleted = true
	}
	return nil
}

// toStore returns the alerts that get a member.
func (all alerts) toStore() []*alert {
	return slices.DeleteFunc(slices.Collect(maps.Values(all)), func(a *alert) bool { return a.deleted })
}

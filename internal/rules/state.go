package rules

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/rulestate"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A group's state is stored as series named samples.RuleState, which no client can read or write. Each sample
// has the time of its evaluation, whatever the query offset.
//
// A *mark* says that one rule's evaluation is stored, and is written only once all else of it is. The group has a mark
// of its own, for the whole evaluation. A mark's value has the number of the rule's members, and names the node that wrote
// it. A series keeps its first value at a time, so of two nodes that make one evaluation, the second learns that it is.
//
// A *member* is an alert or, if another rule may write the same metric, a recorded series. Other recorded series need none: they are
// those of the rule's metric and labels at the mark's sample time. A rule's state is its last mark, and the members of exactly that time.
const (
	groupLabel    = "__group__"
	ruleLabel     = "__rule__"
	partLabel     = rulestate.PartLabel
	seriesLabel   = rulestate.SeriesLabel // of a mark, what all of its rule's series have; of a member, its own
	offsetLabel   = "__offset__"          // of a mark, in milliseconds
	intervalLabel = "__interval__"        // of a group's own mark, likewise

	wholeGroup                  = "all" // as a rule
	markPart, memberPart        = "mark", rulestate.MemberPart
	listingPart                 = "listing"    // the mark of a rule that has members
	definitionPart              = "definition" // see edits.go
	meanwhilePart               = "meanwhile"  // see meanwhile.go
	markParts                   = markPart + "|" + listingPart
	writerBits, membersInAWrite = 24, 2000
)

// marksTogether is for how many evaluations a group that is catching up stores its own marks, and those of its recording rules, in one write.
// Whoever takes it over in between makes those evaluations again.
const marksTogether = 4

// A mark is the last of one rule.
type mark struct {
	at       time.Time
	offset   time.Duration
	own      labels.Labels // its series
	common   labels.Labels // the rule's labels, and its metric if it records
	listing  bool
	left     bool // the rule or the group has been gone since
	count    int  // of its members or series
	writer   uint32
	interval time.Duration   // of the group's own, if that is known
	all      []promql.FPoint // of the group's own, those that were read with it
}

func (m mark) alerting() bool { return !m.common.Has(model.MetricNameLabel) }

// selector selects another part of the state that the mark belongs to.
func (m mark) selector(part string) []*labels.Matcher {
	return rulefile.SelectorOf(labels.NewBuilder(m.own).Keep(model.MetricNameLabel, groupLabel, ruleLabel).Set(partLabel, part).Labels())
}

func (g *group) stateSeries(rule, part string, others ...string) labels.Labels {
	return labels.FromStrings(append(others, model.MetricNameLabel, samples.RuleState, groupLabel, strconv.FormatUint(g.spec.ID, 16), ruleLabel, rule, partLabel, part)...)
}

// stateSelector selects some parts of some rules. No rules means all.
// Those that a node without --tenants has written count too, so a group goes on from there when that is switched on.
func (g *group) stateSelector(parts string, rules ...string) []*labels.Matcher {
	ofGroup, keys := labels.MustNewMatcher(labels.MatchEqual, groupLabel, strconv.FormatUint(g.spec.ID, 16)), slices.Clone(rules)
	if g.spec.FormerID != 0 {
		ofGroup = labels.MustNewMatcher(labels.MatchRegexp, groupLabel, fmt.Sprintf("%x|%x", g.spec.ID, g.spec.FormerID))
	}
	for _, r := range g.rules {
		if r.formerKey != r.key && slices.Contains(rules, r.key) {
			keys = append(keys, r.formerKey)
		}
	}
	selector := []*labels.Matcher{
		labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, samples.RuleState),
		ofGroup,
		labels.MustNewMatcher(labels.MatchRegexp, partLabel, parts),
	}
	if len(rules) > 0 {
		selector = append(selector, labels.MustNewMatcher(labels.MatchRegexp, ruleLabel, strings.Join(keys, "|")))
	}
	return selector
}

func (g *group) groupMark(at time.Time) promql.Sample {
	own := g.stateSeries(wholeGroup, markPart)
	if g.version >= version.V4 { // Until then it must meet that of release 0.3.0.
		own = g.stateSeries(wholeGroup, markPart, intervalLabel, fmt.Sprint(g.interval.Milliseconds()))
	}
	return promql.Sample{Metric: own, T: at.UnixMilli(), F: float64(g.writer)}
}

func (g *group) markOf(r *rule, at time.Time, count int) promql.Sample {
	part := markPart
	if r.listing {
		part = listingPart
	}
	series := g.stateSeries(r.key, part, seriesLabel, rulestate.Encode(r.common().Map()), offsetLabel, fmt.Sprint(g.offset.Milliseconds()))
	return promql.Sample{Metric: series, T: at.UnixMilli(), F: float64(uint64(count)<<writerBits | uint64(g.writer))}
}

// readMarks returns the last mark in [from, to] of each of some rules, or of all. That of a rule which has been removed is zero.
func (g *group) readMarks(ctx context.Context, from, to time.Time, strong bool, rules ...string) (map[string]mark, error) {
	return g.selectMarks(ctx, from, to, strong, g.stateSelector(markParts, rules...))
}

func (g *group) selectMarks(ctx context.Context, from, to time.Time, strong bool, selector []*labels.Matcher) (map[string]mark, error) {
	marks, newest := map[string]mark{}, map[string]int64{}
	if to.Before(from) {
		return marks, nil
	}
	keys := map[string]string{}
	for _, r := range g.rules {
		keys[r.formerKey] = r.key
	}
	err := g.ruler.read(ctx, g.spec.Tenant, from, to, strong, selector, func(s promql.Series) {
		rule := cmp.Or(keys[s.Metric.Get(ruleLabel)], s.Metric.Get(ruleLabel))
		if len(s.Floats) == 0 || s.Floats[len(s.Floats)-1].T < newest[rule] {
			return
		}
		last := s.Floats[len(s.Floats)-1]
		if newest[rule], marks[rule] = last.T, (mark{}); !value.IsStaleNaN(last.F) {
			m := mark{
				own: s.Metric.Copy(), at: timeOf(last.T), offset: millisIn(s.Metric, offsetLabel), common: rulestate.Own(s.Metric),
				listing: s.Metric.Get(partLabel) == listingPart, count: int(uint64(last.F) >> writerBits), writer: uint32(uint64(last.F) % (1 << writerBits)),
			}
			if rule == wholeGroup {
				m.all, m.interval = slices.Clone(s.Floats), millisIn(s.Metric, intervalLabel)
				m.left = g.history.GetReturned() && m.at.Before(g.ruler.timeOfStamp(g.history.Began))
			}
			marks[rule] = m
		}
	})
	for _, r := range g.rules {
		if m := marks[r.key]; g.hasLeftSince(r, m.at) {
			m.left = true
			marks[r.key] = m
		}
	}
	return marks, err
}

// millisIn returns the duration in a label, or 0 if a series lacks that.
func millisIn(own labels.Labels, name string) time.Duration {
	millis, _ := strconv.ParseInt(own.Get(name), 10, 64)
	return time.Duration(millis) * time.Millisecond
}

// times returns those of an alert's times that are stored.
func (a *alert) times() []*time.Time {
	return []*time.Time{&a.ActiveAt, &a.FiredAt, &a.KeepFiringSince, &a.ResolvedAt, &a.seenAt, &a.delayedTo}
}

// member returns an alert as one sample, so that it is stored whole or not at all: a histogram, with its times for buckets.
func (g *group) member(r *rule, a *alert, at time.Time) promql.Sample {
	h := &histogram.FloatHistogram{CounterResetHint: histogram.GaugeType, Sum: a.Value}
	for _, t := range a.times() {
		millis := float64(max(t.UnixMilli(), 0))
		h.PositiveBuckets, h.Count = append(h.PositiveBuckets, millis), h.Count+millis
	}
	h.PositiveSpans = []histogram.Span{{Length: uint32(len(h.PositiveBuckets))}}
	return promql.Sample{Metric: g.memberSeries(r, a.Labels, rulestate.SourceLabel, rulestate.EncodeSource(a.Labels, a.source)), T: at.UnixMilli(), H: h}
}

// memberSeries returns that of an alert or a recorded series. Each rule's members are a job of their own,
// so the limits on series stop a storm before it takes the room of other rules' state.
func (g *group) memberSeries(r *rule, own labels.Labels, others ...string) labels.Labels {
	job := rulestate.JobLabel
	if g.version < version.V5 { // Then it takes a key of placement.
		job = model.JobLabel
	}
	others = append(others, job, fmt.Sprintf("rule %x/%s", g.spec.ID, r.key))
	return g.stateSeries(r.key, memberPart, append(others, seriesLabel, rulestate.Encode(own.Map()))...)
}

func alertOf(member labels.Labels, h *histogram.FloatHistogram) *alert {
	a := &alert{Alert: prom.Alert{State: prom.StatePending, Labels: rulestate.Own(member), Value: h.Sum}}
	a.source = rulestate.Source(member, a.Labels)
	times := a.times()
	for buckets := h.PositiveBucketIterator(); buckets.Next(); {
		if b := buckets.At(); b.Count > 0 && int(b.Index) < len(times) {
			*times[b.Index] = timeOf(int64(b.Count))
		}
	}
	switch {
	case !a.ResolvedAt.IsZero():
		a.State = prom.StateInactive
	case !a.FiredAt.IsZero():
		a.State = prom.StateFiring
	}
	return a
}

// store writes an evaluation's samples and its members, a few at a time. It goes on after a refusal, since the rest can be stored.
func store[T any](ctx context.Context, g *group, batch promql.Vector, all []T, member func(T) promql.Sample) (refused error) {
	for first := true; first || len(all) > 0; first, batch = false, nil {
		n := min(len(all), membersInAWrite)
		for _, one := range all[:n] {
			batch = append(batch, member(one))
		}
		all = all[n:]
		if _, err := g.ruler.record(ctx, g.spec.Tenant, batch); outOfReach(err) {
			return err
		} else if refused == nil {
			refused = err
		}
	}
	return refused
}

// A state is a rule's, as it was stored.
type state struct {
	mark
	alerts alerts
	series seriesSet // that have not ended, among them those of later evaluations which were stored only in part

	// These are as for a rule.
	meanwhileAt time.Time
	dormant     alerts
}

// readState returns the state that a mark stands for. The series of a rule that has no members may have others among them.
func (g *group) readState(ctx context.Context, m mark, strong bool) (state, error) {
	s := state{mark: m, alerts: alerts{}, series: seriesSet{}}
	from, selector := m.at, m.selector(memberPart)
	if !m.listing {
		from, selector = m.at.Add(-m.offset), rulefile.SelectorOf(m.common)
	}
	s.count = 0
	steps := []time.Duration{0, g.dueAfter(m.at).Sub(m.at)} // to the evaluations that may have stored something
	for !m.alerting() && len(steps) <= marksTogether {
		steps = append(steps, steps[len(steps)-1]+g.interval)
	}
	err := g.ruler.read(ctx, g.spec.Tenant, from, from.Add(steps[len(steps)-1]), strong, selector, func(stored promql.Series) {
		for _, after := range steps {
			t, sampleTime := from.Add(after).UnixMilli(), m.at.Add(after-m.offset)
			h := slices.IndexFunc(stored.Histograms, func(p promql.HPoint) bool { return p.T == t })
			if h < 0 && !slices.ContainsFunc(stored.Floats, func(p promql.FPoint) bool { return p.T == t && !value.IsStaleNaN(p.F) }) {
				continue
			}
			switch {
			case !m.listing:
				s.series.note(stored.Metric, sampleTime)
			case !m.alerting():
				s.series.note(rulestate.Own(stored.Metric), sampleTime)
			case h >= 0:
				a := alertOf(stored.Metric, stored.Histograms[h].H)
				s.series.noteAll(alerts{0: a}.samples(m.common, sampleTime))
				if after == 0 {
					s.alerts[a.Labels.Hash()] = a
				}
			}
			if after == 0 {
				s.count++
			}
		}
	})
	if ordinary := steps[1] == g.interval; err == nil && !ordinary && m.alerting() {
		err = g.ruler.read(ctx, g.spec.Tenant, m.at, m.at, strong, m.selector(meanwhilePart), func(stored promql.Series) {
			for _, p := range stored.Floats {
				s.meanwhileAt = timeOf(int64(p.F))
			}
		})
	}
	return s, err
}

// readALERTS is for an alerting rule that has no stored state: an earlier version has evaluated it, or its file has been
// renamed. As Prometheus does after a restart, it goes by the public series, but only by those that no other rule may have written.
func (g *group) readALERTS(ctx context.Context, r *rule, departures []departure, from, to time.Time, strong bool) (state, error) {
	s := state{mark: mark{offset: g.offset}, alerts: alerts{}, series: seriesSet{}}
	set, firing := g.ruler.ruleSet(), map[uint64]bool{}
	err := g.ruler.read(ctx, g.spec.Tenant, from.Add(-g.offset), to.Add(-g.offset), strong, []*labels.Matcher{
		labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, rulestate.AlertsMetric+"|"+rulestate.ActiveAtMetric),
		labels.MustNewMatcher(labels.MatchEqual, labels.AlertName, r.Name()),
	}, func(stored promql.Series) {
		if len(stored.Floats) == 0 || !r.text.Fits(stored.Metric) || set.FitsAnother(g.spec.ID, r.text, stored.Metric) {
			return
		}
		if key := string(stored.Metric.Bytes(nil)); slices.ContainsFunc(departures, func(d departure) bool { return d.series.has(key) }) {
			return
		}
		last := stored.Floats[len(stored.Floats)-1]
		at := timeOf(last.T).Add(g.offset)
		if value.IsStaleNaN(last.F) || !g.dueAfter(at.Add(-time.Millisecond)).Equal(at) {
			return
		}
		s.at = latest(s.at, at)
		s.series.note(stored.Metric, timeOf(last.T))
		b := labels.NewBuilder(stored.Metric).Del(model.MetricNameLabel)
		for _, t := range r.labelTemplates {
			if !t.Plain && b.Get(t.Name) == r.Labels().Get(t.Name) {
				b.Del(t.Name)
			}
		}
		// An alert on ALERTS has a label alertstate of its own. ALERTS overwrites it, so only the other series has it.
		if own := b.Labels(); stored.Metric.Get(model.MetricNameLabel) == rulestate.ActiveAtMetric {
			s.alerts[own.Hash()] = &alert{Alert: prom.Alert{State: prom.StatePending, Labels: own, ActiveAt: time.Unix(int64(last.F), 0).UTC()}, source: own, seenAt: at}
		} else if own.Get(rulestate.StateLabel) == prom.StateFiring.String() {
			firing[b.Del(rulestate.StateLabel).Labels().Hash()] = true
		}
	})
	for a := range maps.Values(s.alerts) {
		if firing[labels.NewBuilder(a.Labels).Del(rulestate.StateLabel).Labels().Hash()] {
			a.ActiveAt = earliest(a.ActiveAt, a.seenAt.Add(-r.alerting.HoldDuration()))
			a.State, a.FiredAt = prom.StateFiring, a.ActiveAt.Add(r.alerting.HoldDuration())
		} else { // The time in which nobody evaluated it does not count toward its `for`.
			a.postpone(max(g.due.Sub(a.seenAt)-g.interval, 0))
		}
	}
	return s, err
}

// read visits the series that have samples in [from, to].
func (r *Ruler) read(ctx context.Context, tenant string, from, to time.Time, strong bool, selector []*labels.Matcher, visit func(promql.Series)) error {
	return r.queries.do(ctx, func() error {
		account := r.config.Pool.Open()
		defer account.Close()
		matrix, err := r.cluster.of(tenant).samples(ctx, from, to, strong, account, selector...)
		for _, s := range matrix {
			visit(s)
		}
		return err
	})
}

package cache

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

const (
	// With fewer series on each shard than FewSeries, a read's cost is mostly fixed.
	FewSeries = 250
	// An OnTime is made for up to mostSteps, and has up to stepsAhead more, which its late sender has yet to reach.
	mostSteps, stepsAhead = 100, 24
)

// An OnTime is an aggregation's partial over the series that lack a late sender's label. That sender's writes
// do not touch it, so while they go on, only the series that have the label need to be read again.
type OnTime struct {
	Late    labels.Label
	Grid    steps.Grid
	Partial []byte // encoded; nil if it has yet to be computed
	Version Version
}

// Matcher selects the late series, or with labels.MatchNotEqual the others.
func (o OnTime) Matcher(is labels.MatchType) *labels.Matcher {
	return labels.MustNewMatcher(is, o.Late.Name, o.Late.Value)
}

func onTimeKey(key plan.Key, g steps.Grid) entryKey {
	return entryKey{text: "#on time " + key.Text, step: g.Step, phase: g.Phase()}
}

// FindOnTime returns an OnTime that has the steps of g. If none is kept, it proposes one where the aggregation
// reads many series, and lately only a late sender has touched g. separates says which labels can divide its series.
func (c *Cache) FindOnTime(r Reader, key plan.Key, g steps.Grid, separates func(label string) bool) (OnTime, bool) {
	key.Text = r.own(key.Text)
	r.Role = plan.Beside // The late series will be read at the reader's pin.
	c.mu.Lock()
	whole, kept := c.entries[entryKeyOf(key.Text, g)], c.entries[onTimeKey(key, g)]
	if kept != nil {
		kept.used, kept.uses = monotonic.Now(), kept.uses+1
	}
	c.mu.Unlock()
	if kept != nil && separates(kept.onTime.Late.Name) { // which may have become a replica label
		o, ok := kept.onTime, false
		if o.Version, ok = kept.answers(r.judging(), key.Narrow(o.Matcher(labels.MatchNotEqual)), g); ok {
			return o, true
		}
	}
	many := func(s extent) bool { return s.series >= FewSeries*s.asks(r) }
	if !g.Aligned() || g.Len > mostSteps || whole == nil || !slices.ContainsFunc(whole.extents, many) {
		return OnTime{}, false
	}

	var o OnTime
	lately := extent{g, Version{asOf: r.View.Heard - lateStaleness.Milliseconds()}}
	lately.sharedByChanges(r, key).Range(func(l labels.Label) {
		// A label that the query selects by is likely to leave no other series.
		selects := func(m *labels.Matcher) bool { return m.Name == l.Name && m.Type == labels.MatchEqual }
		if o.Late.Name == "" && !slices.ContainsFunc(slices.Concat(key.Selectors...), selects) && separates(l.Name) {
			o.Late = l
		}
	})
	// It stays inside the reader's window, and short of the steps that timely writes touch.
	quiet := g.Slice(0, g.Len+stepsAhead).Before(min(r.View.Heard-feed.Timely.Milliseconds(), r.Demand.MaxT+1) - key.Ahead)
	o.Grid = g.Slice(0, max(quiet, g.Len))
	return o, o.Late.Name != ""
}

// KeepOnTime keeps what FindOnTime has returned, once it is computed. It replaces the one before.
func (c *Cache) KeepOnTime(r Reader, key plan.Key, o OnTime) {
	key.Text = r.own(key.Text)
	// Each of these may be a small part of what it keeps alive.
	o.Partial, o.Late = slices.Clone(o.Partial), labels.Label{Name: strings.Clone(o.Late.Name), Value: strings.Clone(o.Late.Value)}
	c.update(onTimeKey(key, o.Grid), func(*entry) *entry {
		return &entry{table: &steps.Table{Grid: o.Grid}, extents: []extent{{o.Grid, o.Version}}, cost: o.Version.cost, onTime: o, basis: r.basis()}
	})
}

// sharedByChanges returns the labels that all series have whose samples the extent may lack.
func (s extent) sharedByChanges(r Reader, key plan.Key) (shared labels.Labels) {
	first := true
	for c := range s.touched(r, key) {
		if first {
			shared, first = c.Shared, false
		}
		shared = feed.Common(shared, c.Shared)
	}
	return shared
}

package ingest

import (
	"math"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/storage/samples"

	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

// This file answers an HA sender that reads its own series back.

// Selectors returns selectors that together find what a sender means by one. Prometheus adds its external labels
// to each remote read, and so asks for its replica label. That finds its own copies. The other selectors find the series of its group
// that have no sender, such as imported ones, but never a twin's copies.
func (h HALabels) Selectors(selector []*labels.Matcher) [][]*labels.Matcher {
	all := [][]*labels.Matcher{selector}
	for _, pair := range h {
		needsReplica := func(m *labels.Matcher) bool { return m.Name == pair.Replica && !m.Matches("") }
		for _, s := range all {
			if slices.ContainsFunc(s, needsReplica) {
				inGroup := labels.MustNewMatcher(labels.MatchNotEqual, pair.Cluster, "")
				dropped := labels.MustNewMatcher(labels.MatchEqual, pair.Replica, "")
				all = append(all, append(slices.DeleteFunc(slices.Clone(s), needsReplica), inGroup, dropped, samples.Senderless))
			}
		}
	}
	return all
}

// Rejoin returns what Selectors found, with one series for each of the sender's. A series that was stored with its replica
// label, before that named an HA sender, is joined to its successor. The sender drops the label, and would get it twice.
// It also needs them in order once the label is gone, so if only some series have the label, none keeps it.
func (h HALabels) Rejoin(selector []*labels.Matcher, found promql.Matrix) promql.Matrix {
	for _, pair := range h {
		hasReplica := func(s promql.Series) bool { return s.Metric.Has(pair.Replica) }
		lacksReplica := func(s promql.Series) bool { return !hasReplica(s) }
		if replicaIn(pair, selector) == "" || !slices.ContainsFunc(found, hasReplica) || !slices.ContainsFunc(found, lacksReplica) {
			continue
		}
		var joined promql.Matrix
		places := map[string]int{}
		for _, s := range found {
			isOwn := hasReplica(s)
			s.Metric = labels.NewBuilder(s.Metric).Del(pair.Replica).Labels()
			key := string(s.Metric.Bytes(nil))
			switch i, seen := places[key]; {
			case !seen:
				places[key], joined = len(joined), append(joined, s)
			case isOwn:
				joined[i] = splice(s, joined[i])
			default:
				joined[i] = splice(joined[i], s)
			}
		}
		sort.Sort(joined)
		found = joined
	}
	return found
}

// replicaIn returns the one sender that a selector names by the pair's label, or "".
func replicaIn(p decode.HALabelPair, selector []*labels.Matcher) string {
	for _, m := range selector {
		if m.Name == p.Replica && m.Type == labels.MatchEqual {
			return m.Value
		}
	}
	return ""
}

// splice returns a sender's own samples, and its group's from before and after those.
func splice(own, group promql.Series) promql.Series {
	first, last := int64(math.MaxInt64), int64(math.MinInt64)
	for _, p := range own.Floats {
		if !value.IsStaleNaN(p.F) {
			first, last = min(first, p.T), max(last, p.T)
		}
	}
	for _, p := range own.Histograms {
		if !value.IsStaleNaN(p.H.Sum) {
			first, last = min(first, p.T), max(last, p.T)
		}
	}
	return promql.Series{
		Metric:     own.Metric,
		Floats:     splicePoints(own.Floats, group.Floats, first, last, func(p promql.FPoint) int64 { return p.T }),
		Histograms: splicePoints(own.Histograms, group.Histograms, first, last, func(p promql.HPoint) int64 { return p.T }),
	}
}

// splicePoints returns the outer points before first and after last, and the inner points from first until those resume.
func splicePoints[P any](inner, outer []P, first, last int64, timeOf func(P) int64) []P {
	if first > last {
		return outer
	}
	from := func(points []P, t int64) int {
		return sort.Search(len(points), func(i int) bool { return timeOf(points[i]) >= t })
	}
	after := outer[from(outer, last+1):]
	if len(after) > 0 {
		inner = inner[:from(inner, timeOf(after[0]))]
	}
	return slices.Concat(outer[:from(outer, first)], inner[from(inner, first):], after)
}

package ingest

import (
	"cmp"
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

// Rejoin returns what Selectors found, in order, with one series for each of the sender's. There may be three: one that was
// stored with its replica label before that named an HA sender, one without a sender, and its copy. The sender would count each.
// It drops the label, and needs them in order once that is gone. So if only some series have the label, none keeps it.
func (h HALabels) Rejoin(selector []*labels.Matcher, found promql.Matrix) promql.Matrix {
	for _, pair := range h {
		hasReplica := func(s promql.Series) bool { return s.Metric.Has(pair.Replica) }
		if replicaIn(pair, selector) == "" || !slices.ContainsFunc(found, hasReplica) {
			continue
		}
		var all, own promql.Matrix
		for _, s := range found {
			if hasReplica(s) {
				own = append(own, s)
			} else {
				all = append(all, s)
			}
		}
		keepsLabel, places := len(all) == 0, map[labels.Labels]int{}
		for i, s := range all {
			places[s.Metric] = i
		}
		slices.SortFunc(own, func(a, b promql.Series) int { // Of two with the same labels, the newer goes over the older.
			if order := labels.Compare(a.Metric, b.Metric); order != 0 {
				return order
			}
			return cmp.Compare(lifetimeOf(a).first, lifetimeOf(b).first)
		})
		for _, s := range own {
			if !keepsLabel {
				s.Metric = labels.NewBuilder(s.Metric).Del(pair.Replica).Labels()
			}
			if i, seen := places[s.Metric]; seen {
				all[i] = splice(s, all[i])
			} else {
				places[s.Metric], all = len(all), append(all, s)
			}
		}
		sort.Sort(all)
		found = all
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

// A lifetime has the times of a series' first and last samples that are not stale markers.
type lifetime struct{ first, last int64 }

func lifetimeOf(s promql.Series) lifetime {
	all := lifetime{math.MaxInt64, math.MinInt64}
	include := func(t int64, v float64) {
		if !value.IsStaleNaN(v) {
			all = lifetime{min(all.first, t), max(all.last, t)}
		}
	}
	for _, p := range s.Floats {
		include(p.T, p.F)
	}
	for _, p := range s.Histograms {
		include(p.T, p.H.Sum)
	}
	return all
}

// splice returns a sender's own samples, and its group's from before and after those.
func splice(own, group promql.Series) promql.Series {
	inner := lifetimeOf(own)
	return promql.Series{
		Metric:     own.Metric,
		Floats:     splicePoints(own.Floats, group.Floats, inner.first, inner.last, func(p promql.FPoint) int64 { return p.T }),
		Histograms: splicePoints(own.Histograms, group.Histograms, inner.first, inner.last, func(p promql.HPoint) int64 { return p.T }),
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

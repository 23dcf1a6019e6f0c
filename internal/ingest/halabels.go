package ingest

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/base/typed"
)

// By default, HA groups are known by Mimir's labels, and by prometheus-operator's.
const DefaultReplicaLabels, DefaultClusterLabels = "__replica__,prometheus_replica", "cluster,prometheus"

// mostHALabels is the number of bits in a pairSet.
const mostHALabels = 8

// HALabels are the pairs of labels by which the senders of HA groups are known. Every query node must have the same.
// A series is in the group that the first pair names of which it has both labels.
type HALabels []HALabelPair

// An HALabelPair is one way for a sender to name itself and its group.
type HALabelPair struct {
	Replica string // names the sender, and is dropped from a series that has both
	Cluster string // names the group
}

// A pairSet has a bit for each pair of some HALabels.
type pairSet uint8

// ParseHALabels pairs two lists of label names by position. An empty list means that there are no HA groups.
func ParseHALabels(replicaLabels, clusterLabels string) (HALabels, error) {
	if strings.TrimSpace(replicaLabels) == "" || strings.TrimSpace(clusterLabels) == "" {
		return nil, nil
	}
	replicas, err := typed.List(typed.LabelName)(replicaLabels)
	if err != nil {
		return nil, fmt.Errorf("--ha-replica-label: %w", err)
	}
	clusters, err := typed.List(typed.LabelName)(clusterLabels)
	if err != nil {
		return nil, fmt.Errorf("--ha-cluster-label: %w", err)
	}
	if len(replicas) > mostHALabels {
		return nil, fmt.Errorf("--ha-replica-label has %d names, and may have %d", len(replicas), mostHALabels)
	}
	if len(replicas) > len(clusters) && replicaLabels != DefaultReplicaLabels {
		return nil, fmt.Errorf("--ha-cluster-label needs a name for each of the %d in --ha-replica-label, in the same order; a name may be repeated", len(replicas))
	}
	var pairs HALabels
	for i := range min(len(replicas), len(clusters)) {
		if slices.Contains(clusters[:min(len(replicas), len(clusters))], replicas[i]) {
			return nil, fmt.Errorf("the label %q is in both --ha-replica-label and --ha-cluster-label", replicas[i])
		}
		pairs = append(pairs, HALabelPair{replicas[i], clusters[i]})
	}
	return pairs, nil
}

// pairsOf returns the pairs in which a label names the sender, and those in which it names the group.
func (h HALabels) pairsOf(name string) (replicaOf, clusterOf pairSet) {
	for i, pair := range h {
		switch name {
		case pair.Replica:
			replicaOf |= 1 << i
		case pair.Cluster:
			clusterOf |= 1 << i
		}
	}
	return replicaOf, clusterOf
}

// Selectors returns selectors that together find what a sender means by one. Prometheus adds its external labels
// to each remote read, and so asks for a replica label that was dropped from its series.
func (h HALabels) Selectors(selector []*labels.Matcher) [][]*labels.Matcher {
	all := [][]*labels.Matcher{selector}
	for _, pair := range h {
		needsReplica := func(m *labels.Matcher) bool { return m.Name == pair.Replica && !m.Matches("") }
		for _, s := range all {
			if slices.ContainsFunc(s, needsReplica) {
				inGroup := labels.MustNewMatcher(labels.MatchNotEqual, pair.Cluster, "")
				dropped := labels.MustNewMatcher(labels.MatchEqual, pair.Replica, "")
				all = append(all, append(slices.DeleteFunc(slices.Clone(s), needsReplica), inGroup, dropped))
			}
		}
	}
	return all
}

// Rejoin returns what Selectors found, with one series for each of the sender's. A series that was stored with its replica
// label, before that named an HA sender, is joined to its successor. The sender drops the label, and would get it twice.
func (h HALabels) Rejoin(selector []*labels.Matcher, found promql.Matrix) promql.Matrix {
	for _, pair := range h {
		namesReplica := func(m *labels.Matcher) bool { return m.Name == pair.Replica && m.Type == labels.MatchEqual }
		hasReplica := func(s promql.Series) bool { return s.Metric.Has(pair.Replica) }
		if !slices.ContainsFunc(selector, namesReplica) || !slices.ContainsFunc(found, hasReplica) {
			continue
		}
		var joined promql.Matrix
		places := map[string]int{}
		for _, s := range found {
			key := string(s.Metric.BytesWithoutLabels(nil, pair.Replica))
			switch i, seen := places[key]; {
			case !seen:
				places[key], joined = len(joined), append(joined, s)
			case hasReplica(s):
				joined[i] = splice(s, joined[i], joined[i].Metric)
			default:
				joined[i] = splice(joined[i], s, joined[i].Metric)
			}
		}
		found = joined
	}
	return found
}

// splice returns a sender's own samples, and its group's from before and after those.
func splice(own, group promql.Series, metric labels.Labels) promql.Series {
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
		Metric:     metric,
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

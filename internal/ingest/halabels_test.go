package ingest

import (
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

var defaultHALabels = HALabels{{Replica: "__replica__", Cluster: "cluster"}, {Replica: "prometheus_replica", Cluster: "prometheus"}}

func TestHALabelsArePairedByPosition(t *testing.T) {
	for flags, want := range map[[2]string]HALabels{
		{DefaultReplicaLabels, DefaultClusterLabels}: defaultHALabels,
		{"replica", DefaultClusterLabels}:            {{Replica: "replica", Cluster: "cluster"}},
		{DefaultReplicaLabels, "site"}:               {{Replica: "__replica__", Cluster: "site"}},
		{" a, b ", "c c"}:                            {{Replica: "a", Cluster: "c"}, {Replica: "b", Cluster: "c"}},
		{"", DefaultClusterLabels}:                   nil,
	} {
		got, err := ParseHALabels(flags[0], flags[1])
		require.NoError(t, err, flags)
		require.Equal(t, want, got, flags)
	}
	for flags, want := range map[[2]string]string{{"a,b", "c"}: "needs a name for each", {"a", "a"}: "is in both"} {
		_, err := ParseHALabels(flags[0], flags[1])
		require.ErrorContains(t, err, want)
	}
}

func TestAReplicaLabelIsDroppedOnlyBesideItsGroupsLabel(t *testing.T) {
	for _, c := range []struct {
		sent, stored []string
		inGroup      bool
	}{
		{[]string{"prometheus", "prometheus_replica"}, []string{"prometheus"}, true},
		{[]string{"cluster", "prometheus", "prometheus_replica"}, []string{"cluster", "prometheus"}, true},
		{[]string{"__replica__", "cluster", "prometheus", "prometheus_replica"}, []string{"cluster", "prometheus"}, true},
		{[]string{"__replica__", "cluster", "prometheus_replica"}, []string{"cluster", "prometheus_replica"}, true},
		{[]string{"__replica__", "prometheus"}, []string{"__replica__", "prometheus"}, false},
	} {
		s, want := decode.Series{Source: decode.Source{HA: defaultHALabels, Version: version.Newest}}, labels.NewBuilder(labels.FromStrings("__name__", "x"))
		s.Add("__name__", "x")
		for _, name := range c.sent {
			s.Add(name, "v")
		}
		for _, name := range c.stored {
			want.Set(name, "v")
		}
		s.Finish()
		require.Equal(t, want.Labels().String(), pairs.Shown(samples.KeyLabels(s.Key)).String())
		require.Equal(t, topology.ShardOf(want.Labels(), 1000), s.Hash.Shard(1000))
		require.Equal(t, c.inGroup, s.From != nil)
	}
}

func TestASelectorOfAReplicaAlsoFindsItsGroup(t *testing.T) {
	selectors := func(m *labels.Matcher) string { return fmt.Sprint(defaultHALabels.Selectors([]*labels.Matcher{m})) }
	require.Equal(t, `[[__replica__="a"] [cluster!="" __replica__="" __fanout_copy__=""]]`, selectors(labels.MustNewMatcher(labels.MatchEqual, "__replica__", "a")))
	require.Equal(t, `[[__replica__!="a"]]`, selectors(labels.MustNewMatcher(labels.MatchNotEqual, "__replica__", "a")))
}

// Release 0.1.0 stored prometheus-operator's replica label.
func TestASenderReadsOneSeriesAcrossTheUpgrade(t *testing.T) {
	series := func(name, replica string, points ...promql.FPoint) promql.Series {
		own := labels.NewBuilder(labels.FromStrings("__name__", name, "prometheus", "k8s", "site", "east"))
		return promql.Series{Metric: own.Set("prometheus_replica", replica).Labels(), Floats: points}
	}
	at := func(t int64, f float64) promql.FPoint { return promql.FPoint{T: t, F: f} }
	found := promql.Matrix{
		series("both", "a", at(1, 1), at(3, 1), at(5, math.Float64frombits(value.StaleNaN))), series("both", "", at(2, 2), at(4, 2), at(6, 2)),
		series("new", "", at(4, 2)), series("old", "a", at(1, 1)),
	}
	want := promql.Matrix{series("both", "", at(1, 1), at(3, 1), at(4, 2), at(6, 2)), found[2], series("old", "", at(1, 1))}
	require.Equal(t, want, defaultHALabels.Rejoin([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "prometheus_replica", "a")}, found))
	require.Len(t, defaultHALabels.Rejoin([]*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "prometheus_replica", ".*")}, found), 4)

	// Later releases stored the series without a sender, and then its copy.
	ofA := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "prometheus_replica", "a")}
	copied, labelled, merged := series("x", "a", at(5, 3), at(7, 3)), series("x", "a", at(1, 1)), series("x", "", at(3, 2), at(6, 2))
	require.Equal(t, promql.Matrix{series("x", "", at(1, 1), at(3, 2), at(5, 3), at(7, 3))}, defaultHALabels.Rejoin(ofA, promql.Matrix{copied, labelled, merged}))
	require.Equal(t, promql.Matrix{series("x", "a", at(1, 1), at(5, 3), at(7, 3))}, defaultHALabels.Rejoin(ofA, promql.Matrix{copied, labelled}))
}

func TestASenderReadsItsSeriesInOrder(t *testing.T) {
	series := func(replica string, services ...string) (all promql.Matrix) {
		for _, service := range services {
			own := labels.NewBuilder(labels.FromStrings("__name__", "x", "prometheus", "k8s", "service", service))
			all = append(all, promql.Series{Metric: own.Set("prometheus_replica", replica).Labels()})
		}
		return all
	}
	selector := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "prometheus_replica", "a")}
	old, all := series("a", "billing", "gone", "search"), series("", "billing", "checkout", "gone", "search")
	require.Equal(t, all, defaultHALabels.Rejoin(selector, append(old, series("", "billing", "checkout", "search")...)))
	require.Equal(t, old, defaultHALabels.Rejoin(selector, old))
}

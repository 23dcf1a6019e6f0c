package root_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/querytest"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/test/known"
	"github.com/fanoutdb/fanout/test/suite"
)

// Without its matcher of the replica label, a selector has other series. And those with the label are not on the shard that they hash to.
func TestNoShortCutMistakesTheCopiesOfOneSender(t *testing.T) {
	const replica, end = "prometheus_replica", 60 * 60_000
	c := querytest.New(t, 12, 1)
	c.Options.ReplicaLabels = []string{replica}
	c.Sharer, c.Skipper = root.NewSharer(0, 1<<30, prometheus.NewRegistry()), root.NewSkipper(1)
	var all []promql.Sample
	for at := int64(0); at <= end; at += 15_000 {
		for i := range 4 {
			shown := labels.NewBuilder(labels.FromStrings("__name__", "x", "prometheus", "k8s", "instance", fmt.Sprint(i)))
			for sender, value := range map[string]float64{"a": 1, "b": 2} {
				source := pairs.SourceOf("", nil, []labels.Label{{Name: replica, Value: sender}})
				all = append(all, promql.Sample{Metric: shown.Set(pairs.StoredLabel, source.Value()).Labels(), T: at, F: value})
			}
			all = append(all, promql.Sample{Metric: shown.Del(pairs.StoredLabel).Set("__name__", "recorded").Set(replica, "b").Labels(), T: at, F: 10})
		}
	}
	for _, shard := range c.Shards {
		shard.Samples.SetTurns(&samples.Turns{ReplicaLabels: c.Options.ReplicaLabels})
	}
	bubble.Test(t, func(t *testing.T) {
		c.Load(all)
		for round := range int64(12) {
			for text, want := range map[string]float64{
				`sum(x)`:                         4,
				`sum(x{prometheus_replica="b"})`: 8,
				`sum(x{prometheus_replica="b",instance!="0"})`:  6,
				`sum(x{prometheus_replica!="a"})`:               4,
				`sum(x{prometheus_replica=~".+"})`:              12,
				`sum(x{prometheus_replica="b"}) / sum(x)`:       2,
				`sum(recorded / x{prometheus_replica="b"})`:     20,
				`count(x{prometheus_replica="b"} and recorded)`: 4,

				`count(sum without () ({__name__=~"x|recorded",prometheus_replica="b"}))`: 4,
			} {
				start := (10 + 2*round) * 60_000
				got, err := c.Ask(suite.Query{Text: text, Start: start, End: start + 60_000, Step: 60_000})
				require.NoError(t, err)
				require.Equal(t, promql.Matrix{{Floats: []promql.FPoint{{T: start, F: want}, {T: start + 60_000, F: want}}}}.String(), got.Value.String(), text)
			}
		}
	})
}

// splitSender returns a cluster that has stored a series with its replica label, and as a copy once that label named a sender.
func splitSender(t *testing.T) *querytest.Cluster {
	c := querytest.New(t, 5, 1)
	c.Options.ReplicaLabels = []string{"replica"}
	own := labels.Label{Name: "replica", Value: "a"}
	stored := labels.FromStrings("__name__", "x", "cluster", "c", own.Name, own.Value)
	for at := int64(0); at <= 20*60_000; at += 60_000 {
		if at == 10*60_000 {
			stored = labels.NewBuilder(stored).Del(own.Name).Set(pairs.StoredLabel, pairs.SourceOf("", nil, []labels.Label{own}).Value()).Labels()
		}
		c.Load([]promql.Sample{{Metric: stored, T: at, F: 1}})
	}
	for _, shard := range c.Shards {
		shard.Samples.SetTurns(&samples.Turns{ReplicaLabels: c.Options.ReplicaLabels})
	}
	return c
}

func TestASendersSeriesIsOneAcrossAChangeOfTheReplicaLabel(t *testing.T) {
	got, err := splitSender(t).Ask(suite.Query{Text: `count_over_time(x{replica="a"}[4m])`, Start: 11 * 60_000, End: 11 * 60_000})
	require.NoError(t, err)
	require.Equal(t, `{cluster="c", replica="a"} => 4 @[660000]`, got.Value.String())
}

// The series that was stored with its replica label gets no stale marker, and its copy is on another shard.
func TestKnownASendersSeriesCountsOnceAcrossAChangeOfTheReplicaLabel(t *testing.T) {
	got, err := splitSender(t).Ask(suite.Query{Text: `count(x{replica="a"})`, Start: 11 * 60_000, End: 11 * 60_000})
	require.NoError(t, err)
	known.Bug(t, "HR1", func(t known.T) { require.Equal(t, `{} => 1 @[660000]`, got.Value.String()) })
}

// A sender merges what it reads back with its own samples, so its twin's would give it false resets.
func TestAStandbyReadsBackItsOwnSamplesAfterThoseWithoutASender(t *testing.T) {
	c := querytest.New(t, 3, 1)
	shown := labels.FromStrings("__name__", "x", "cluster", "c")
	c.Load([]promql.Sample{{Metric: shown, T: 0, F: 1}})
	for sender, first := range map[string]int64{"a": 15_000, "b": 22_000} {
		source := pairs.SourceOf("", nil, []labels.Label{{Name: "replica", Value: sender}})
		stored := labels.NewBuilder(shown).Set(pairs.StoredLabel, source.Value()).Labels()
		c.Load([]promql.Sample{{Metric: stored, T: first, F: 2}, {Metric: stored, T: first + 15_000, F: 3}})
	}
	for _, shard := range c.Shards {
		shard.Samples.SetTurns(&samples.Turns{ReplicaLabels: []string{"replica"}})
	}
	ha, selector := ingest.HALabels{{Replica: "replica", Cluster: "cluster"}}, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "replica", "b")}
	found, err := root.Samples(t.Context(), plan.Lookup{Matchers: ha.Selectors(selector), MaxT: 60_000}, c.Stores(), nil)
	require.NoError(t, err)
	require.Equal(t, promql.Matrix{{Metric: shown, Floats: []promql.FPoint{{T: 0, F: 1}, {T: 22_000, F: 2}, {T: 37_000, F: 3}}}}, ha.Rejoin(selector, found))
}

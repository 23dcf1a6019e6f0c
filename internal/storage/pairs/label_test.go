package pairs

import (
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestASourceSurvivesItsLabel(t *testing.T) {
	replica := []labels.Label{{Name: "__replica__", Value: "a=b&c/d~ é"}, {Name: "prometheus_replica", Value: "0"}}
	source := SourceOf("shop", []labels.Label{{Name: "cluster", Value: "eu"}}, replica)
	require.Equal(t, labels.New(replica...), source.Sender.Labels())
	for _, s := range []Source{{}, source, {Group: 1, Sender: "a", StandIn: true}} {
		require.Equal(t, s, ParseSource(s.Value()))
	}
}

// Stored series have these values, so they can never change.
func TestGroupsAreToldApartByTenantLabelsAndTheOperatorsShard(t *testing.T) {
	of := func(tenant, name, value, pod string) Source {
		return SourceOf(tenant, []labels.Label{{Name: name, Value: value}}, []labels.Label{{Name: "prometheus_replica", Value: pod}})
	}
	first := of("", "prometheus", "k8s", "prometheus-k8s-0")
	require.Equal(t, "3b8cde06d568fddd/prometheus_replica=prometheus-k8s-0", first.Value())
	require.Equal(t, first.Group, of("", "prometheus", "k8s", "prometheus-k8s-1").Group)
	shard := of("", "prometheus", "k8s", "prometheus-k8s-shard-1-0")
	require.Equal(t, shard.Group, of("", "prometheus", "k8s", "prometheus-k8s-shard-1-1").Group)
	for _, other := range []Source{shard, of("t", "prometheus", "k8s", "0"), of("", "cluster", "k8s", "0"), of("", "prometheus", "k9s", "0")} {
		require.NotEqual(t, first.Group, other.Group)
	}
}

func TestOtherSpelling(t *testing.T) {
	for _, bare := range []string{"0", "1", "-5", "10", "100000"} {
		dotted, _ := OtherSpelling(bare)
		require.Equal(t, labels.FormatOpenMetricsFloat(mustParse(t, bare)), dotted)
		back, _ := OtherSpelling(dotted)
		require.Equal(t, bare, back)
	}
	for _, value := range []string{"", "0.5", "1.00", "01", "1e+06", "+Inf", "NaN", ".0", "1.5.0", "x"} {
		_, ok := OtherSpelling(value)
		require.False(t, ok, value)
	}
}

func mustParse(t *testing.T, text string) float64 {
	n, err := strconv.ParseFloat(text, 64)
	require.NoError(t, err)
	return n
}

func TestRivalsTakeEverySpellingOfABound(t *testing.T) {
	all := [][]string{
		{"1800000", "1.8e+06", "1800000.0", "1.8E6", "+01800000.", "1800000.000000"}, {"0.5", ".5", "0.50", "5e-1"}, {"0", "0.0", "-0", ".0", "0e0"},
		{"0.1", "0.10000000000000000555111512312578"}, {"+Inf", "Inf", "inf", "Infinity"}, {"-5", "-5.0"}, {"5", "5.0"}, {"0.00001", "1e-05", "1.0E-5"},
	}
	for _, spellings := range all {
		for _, le := range spellings {
			for _, other := range slices.Concat(all...) {
				isRival := other != le && slices.Contains(spellings, other)
				require.Equal(t, isRival || other == le, Bound(other) == Bound(le), "%s and %s", le, other)
				require.True(t, !isRival || labels.Selector(Rivals(le)).Matches(labels.FromStrings("le", other)), "%s and %s", le, other)
			}
		}
	}
	require.False(t, labels.Selector(Rivals("0.5")).Matches(labels.FromStrings("le", "5")))
	require.Nil(t, Rivals("NaN"))
}

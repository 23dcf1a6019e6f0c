package root_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
	"github.com/fanoutdb/fanout/test/suite"
)

// groupsOf returns a series for each value, whose labels are in the order of the values.
func groupsOf(groups ...[]float64) (samples []promql.Sample) {
	for g, values := range groups {
		for i, v := range slices.Sorted(slices.Values(values)) {
			samples = append(samples, promql.Sample{Metric: labels.FromStrings("__name__", "x", "g", fmt.Sprint(g), "i", fmt.Sprintf("%04d", i)), F: v})
		}
	}
	return samples
}

func TestAMeanOfAFewValuesHasPrometheussLastBit(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	groups := [][]float64{{0.06, 0.06, 0.07, 0.08, 0.08}, {0.01, 0.06}, {0.08, 0.08, 0.08, 0.08, 0.77}}
	for range 100 {
		var values []float64
		for range 1 + random.IntN(6) {
			values = append(values, slices.Repeat([]float64{float64(random.IntN(100)) / 100}, 1+random.IntN(2)*random.IntN(10))...)
		}
		groups = append(groups, values)
	}
	samples := groupsOf(groups...)
	j := newJudge(t, samples)
	for _, shards := range []int{1, 5} {
		c := loaded(t, shards, samples)
		for _, form := range []string{"%s by (g) (x)", "%s by (g) (x) - 0", "x > on (g) group_left %s by (g) (x)", "%s by (g) (x offset -0.0005) - 0"} {
			for _, op := range []string{"avg", "stddev", "stdvar"} {
				q := suite.Query{Text: fmt.Sprintf(form, op)}
				answer, err := c.Ask(q)
				require.NoError(t, err)
				if form == "%s by (g) (x)" { // whose exact value the cache must not give to the others
					continue
				}
				want, err := suite.Ask(j.ordered(nil), q, 0)
				require.NoError(t, err)
				slices.SortFunc(want.Value.(promql.Vector), func(a, b promql.Sample) int { return labels.Compare(a.Metric, b.Metric) })
				require.Equal(t, want.Value.String(), answer.Value.String(), q.Text)
			}
		}
	}
}

// means returns Prometheus's mean of some values, and Fanout's.
func means(t *testing.T, values []float64) (want, got string) {
	samples, q := groupsOf(values), suite.Query{Text: "avg(x) - 0"}
	theirs, err := suite.Ask(newJudge(t, samples).ordered(nil), q, 0)
	require.NoError(t, err)
	ours, err := loaded(t, 2, samples).Ask(q)
	require.NoError(t, err)
	return theirs.Value.String(), ours.Value.String()
}

// Prometheus has this mean wherever the odd value comes, and the exact one is a last bit less.
func TestAMeanOfManyEqualValuesHasPrometheussLastBit(t *testing.T) {
	want, got := means(t, append(slices.Repeat([]float64{0.05}, 1024), 0.04))
	require.Equal(t, want, got)
}

// The tiny values are lost in any order.
func TestKnownAMeanOfManyDistinctValuesHasPrometheussLastBit(t *testing.T) {
	want, got := means(t, append(slices.Repeat([]float64{0.05}, 9), 1e-50, 2e-50, 3e-50, 4e-50, 5e-50, 6e-50))
	known.Bug(t, "E5", func(t known.T) { require.Equal(t, want, got) })
}

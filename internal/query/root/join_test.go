package root_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
	"github.com/fanoutdb/fanout/internal/query/querytest"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/test/suite"
)

const (
	byTeam  = `sum by (team) (rate(requests[5m]) * on (instance) group_left (team) info)`
	targets = 3000
	teams   = 30
)

// pods returns a cluster of many targets, each with an info metric and one counter.
func pods(t *testing.T, shards int) *querytest.Cluster {
	var text strings.Builder
	r := rand.New(rand.NewPCG(1, 2))
	for _, address := range r.Perm(1 << 16)[:targets] {
		instance := fmt.Sprintf(`instance="10.1.%d.%d:8080"`, address>>8, address&255)
		fmt.Fprintf(&text, "info{%s,team=\"team-%d\"} 1x30\nrequests{%s} 0+60x30\n", instance, r.IntN(teams), instance)
	}
	c := loaded(t, shards, parseSamples(t, text.String(), 60_000))
	c.Uncached = true
	return c
}

func planOf(t *testing.T, q suite.Query) *plan.Plan {
	p, err := plan.New(q.Text, q.Start, q.End, q.Step, plan.Options{})
	require.NoError(t, err)
	return p
}

func TestAJoinMovesFewBytesAndExplainKnowsThem(t *testing.T) {
	c := pods(t, 30)
	for _, q := range []suite.Query{{Text: byTeam, Start: 600_000, End: 600_000}, halfHour(byTeam)} {
		var moved, estimated int64
		for range 20 { // The shards fall on a random number of stores.
			_, err := c.Query(q)
			require.NoError(t, err)
			estimate, err := root.EstimatePlan(t.Context(), planOf(t, q), c.Stores(), c.Pool().Open())
			require.NoError(t, err)
			moved, estimated = moved+int64(c.Bytes), estimated+estimate.Transfer
		}
		require.InEpsilon(t, moved, estimated, 0.5)
		require.Less(t, c.Sent[len(c.Sent)-1].Inputs[0].BuildSide.Size(), int64(5*targets))
	}
}

// priced keeps the price of a query's last stage.
type priced struct {
	root.Stores
	cpu float64
}

func (p *priced) Scatter(ctx context.Context, f *plan.Fragment) (dispatch.Result, error) {
	result, err := p.Stores.Scatter(ctx, f)
	p.cpu = result.Price.CPU
	return result, err
}

func TestAJoinIsPricedForItsLookUpsAndItsBuildSide(t *testing.T) {
	c := pods(t, 1)
	price := func(text string) float64 {
		stores, p := &priced{Stores: c.Stores()}, planOf(t, suite.Query{Text: text, Start: 600_000, End: 600_000})
		_, err := root.Query(t.Context(), p, root.Sources{Stores: stores}, c.Pool().Open())
		require.NoError(t, err)
		return stores.cpu
	}
	require.Greater(t, price(byTeam), 2*price(`sum(rate(requests[5m]))`))
	require.Greater(t, price(`sum(none unless on (instance) info)`), price(`sum(none unless on (instance) info{team="team-1"})`))
}

func TestASizeCoversTheShardsThatAnswered(t *testing.T) {
	// Only the first shard is over its cap.
	var text strings.Builder
	for i, left := 0, [4]int{400, 100, 100, 100}; left != [4]int{}; i++ {
		series := labels.FromStrings("i", fmt.Sprint(i))
		if shard := topology.ShardOf(series, len(left)); left[shard] > 0 {
			left[shard]--
			fmt.Fprintf(&text, "x%s 1x30\n", series)
		}
	}
	c := loaded(t, 4, parseSamples(t, text.String()+"one 1x30", 60_000))
	c.Uncached, c.Limits.TaskBytes, c.Limits.Transfer = true, 64<<10, 16<<10 // room for the small side of the join
	for _, text := range []string{"sum by (i) (x)", "sum by (i) (x * on () group_left one)"} {
		estimate, err := root.EstimatePlan(t.Context(), planOf(t, halfHour(text)), c.Stores(), c.Pool().Open())
		require.NoError(t, err)
		for range 20 { // The shards fall on stores at random.
			_, err := c.Query(halfHour(text))
			require.ErrorContains(t, err, "--max-query-transfer")
			var kib int64
			_, err = fmt.Sscanf(err.Error(), "query moves about %d KiB", &kib)
			require.NoError(t, err)
			require.InEpsilon(t, estimate.Transfer, kib<<10, 0.05, text)
		}
	}
}

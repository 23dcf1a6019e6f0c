package query

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// Between the query's two reads, both replicas that have reached its pin fall silent.
func TestAQueryThatBeginsAgainHasItsWholeBudget(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c, n := startBusy(t)
		at, pool := time.Now(), budget.NewPool("query-0", 1<<30)
		ask := func() *Result {
			account := pool.Open()
			defer account.Close()
			result, err := n.Query(t.Context(), Request{Text: inTwoStages, Start: at.UnixMilli(), Options: Options{NoStore: true, Linger: 100 * time.Millisecond}}, account)
			require.NoError(t, err)
			require.Len(t, result.Value, 1)
			assertOnes(t, result, inTwoStages)
			return result
		}
		writeOne(t, c, 0, at, write.Origin{})
		time.Sleep(5 * time.Second)
		pool.Limits.Transfer = ask().Stats.NetworkBytes * 5 / 4

		lagging := writeWithoutAFollower(t, c, at)
		meanwhile(t, 150*time.Millisecond, func() {
			for i, s := range c.Stores {
				s.Deaf.Store(i != lagging)
			}
		})
		ask()
		require.NotZero(t, testutil.ToFloat64(n.repinned))
	})
}

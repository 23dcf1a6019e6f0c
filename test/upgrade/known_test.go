package upgrade

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
	"github.com/fanoutdb/fanout/test/known"
	"github.com/fanoutdb/fanout/test/overlay"
)

func TestKnownQueryNodesOfTwoReleasesAgreeOnASealedWindow(t *testing.T) {
	t.Parallel()
	c, sealed := harness.Up(t, "--stores=3"), time.Now().Add(-24*time.Hour)
	c.Backfill(harness.Sample(sealed, 1, "m")).OK()
	replace(c, harness.Program("fanout-next"), "query-1")
	ask := func(node string) float64 {
		var reply harness.Response
		harness.Eventually(t, func() error {
			reply = c.Via(node).Query(overlay.ChangedInNext+"(m)", sealed.Add(time.Second))
			return reply.Err()
		})
		return float64(reply.Vector()[0].Value)
	}
	old, next := ask("query-0"), ask("query-1")
	known.Bug(t, "K43", func(t known.T) { require.Equal(t, old, next) })
}

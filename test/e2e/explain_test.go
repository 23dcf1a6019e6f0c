package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

func TestExplainRunsNothingAndNeedsNoShard(t *testing.T) {
	t.Parallel()
	c := small(t)
	now := time.Now()
	c.Backfill(harness.Sample(now.Add(-time.Minute), 1, "x")).OK()
	explain := func() (e struct {
		Text string
		Cost *struct{ Series int }
	}) {
		c.Get("/api/v1/explain", "query", "sum(x)", "start", harness.Seconds(now.Add(-time.Hour)), "end", harness.Seconds(now), "step", "15").Data(&e)
		return e
	}
	counters := func() []string {
		return regexp.MustCompile(`(?m)^fanout_(fragment_shards|cache_steps)_total.*`).FindAllString(c.Get("/metrics").OK().Body, -1)
	}
	c.Query("x", now).OK()
	before, healthy := counters(), explain()
	harness.Eventually(t, func() error { // A cost that takes over a second is left out.
		if healthy = explain(); healthy.Cost == nil {
			return errors.New("there is no cost")
		}
		return nil
	})
	require.NotEmpty(t, before)
	require.Contains(t, healthy.Text, "sum")
	require.Equal(t, 1, healthy.Cost.Series)
	require.Equal(t, before, counters())

	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		c.Signal(signal, c.Shards[0]...)
		// A signal takes effect a little after it is sent. This query may still get in before that.
		harness.Eventually(t, func() error {
			if r := c.Uncached().Query("x", now); r.Code != http.StatusServiceUnavailable {
				return fmt.Errorf("status %d", r.Code)
			}
			return nil
		})
		wounded := explain()
		require.Equal(t, healthy.Text, wounded.Text)
		require.Nil(t, wounded.Cost)
	}
}

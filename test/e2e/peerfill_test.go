package e2e

import (
	"fmt"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

func TestQueryNodesFillEachOthersCaches(t *testing.T) {
	c := harness.Up(t, "--stores", "3", "--queries", "2")
	// Which node owns a metric is a matter of hashes, so there are enough for both.
	const metrics, series, steps = 8, 10, 200
	start := time.Now().Add(-24 * time.Hour).Truncate(time.Hour)
	var batch []prompb.TimeSeries
	for i := range metrics * series {
		value := func(j int) float64 { return float64(j*(i+1)) / 7 }
		batch = append(batch, harness.Series(start, time.Minute, steps, value, fmt.Sprint("m", i/series), "i", fmt.Sprint(i)))
	}
	c.Backfill(batch...).OK()
	first, second := c.Via("query-0"), c.Via("query-1")
	settle(t, first, second)
	ask := func(node harness.Client, aggregation string, metric int) harness.Response {
		return node.QueryRange(fmt.Sprintf("%s(rate(m%d[5m]))", aggregation, metric), start, start.Add((steps-1)*time.Minute), time.Minute)
	}
	// The metrics are not named as counters are, so each answer has an info too.
	withoutStats := regexp.MustCompile(`,"stats":.*"execTotalTime":[^}]*}}`)
	requireExact := func(got harness.Response, aggregation string, metric int) {
		t.Helper()
		want := ask(first.Uncached(), aggregation, metric).OK()
		require.Contains(t, want.Body, `"infos"`)
		require.Equal(t, withoutStats.ReplaceAllString(want.Body, ""), withoutStats.ReplaceAllString(got.Body, ""))
	}

	for metric := range metrics {
		cold, warm := ask(first, "sum", metric), ask(second, "sum", metric)
		require.Equal(t, series, cold.Stats().Series, "the scan counts for who asked, wherever it ran")
		require.Zero(t, cold.Stats().CachedSteps)
		require.Zero(t, warm.Stats().Fragments, "one scan serves both nodes")
		require.Equal(t, steps, warm.Stats().CachedSteps)
		requireExact(cold, "sum", metric)
		requireExact(warm, "sum", metric)
	}

	// The owner's steps are now out of date, and the other node has never seen them.
	for metric := range metrics {
		ask(second, "max", metric).OK()
		late := harness.Series(start.Add(time.Hour), time.Minute, 3, func(j int) float64 { return float64(j) * 1e6 }, fmt.Sprint("m", metric), "i", "late")
		c.Backfill(late).OK()
		requireExact(ask(first, "max", metric), "max", metric)
	}

	for _, fault := range []struct {
		signal      syscall.Signal
		aggregation string
	}{{syscall.SIGSTOP, "min"}, {syscall.SIGKILL, "avg"}} {
		c.Signal(fault.signal, "query-1")
		for metric := range metrics {
			requireExact(ask(first, fault.aggregation, metric), fault.aggregation, metric)
		}
	}
}

// settle waits until every replica has got past the last write. Until then, a
// cache cannot tell whether what it read had that write.
func settle(t *testing.T, nodes ...harness.Client) {
	for _, node := range nodes {
		sealed := func() string { return node.Query("1", time.Now()).OK().Header.Get("Fanout-Sealed-Through") }
		for range 3 {
			before := sealed()
			harness.Eventually(t, func() error {
				if sealed() == before {
					return fmt.Errorf("the seal is still at %s", before)
				}
				return nil
			})
		}
	}
}

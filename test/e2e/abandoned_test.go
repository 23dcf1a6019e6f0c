package e2e

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/test/harness"
)

// storesCPU returns the seconds of CPU time that the stores have used.
func storesCPU(t *testing.T, c *harness.Cluster) (seconds float64) {
	for i := range 3 {
		seconds += numberAfter(t, `\nprocess_cpu_seconds_total `, c.Via(fmt.Sprint("store-", i)).Get("/metrics").OK().Body)
	}
	return seconds
}

// numberAfter returns the number that follows a pattern in a text, or 0.
func numberAfter(t *testing.T, pattern, text string) float64 {
	found := regexp.MustCompile(pattern + `(\S+)`).FindStringSubmatch(text)
	if found == nil {
		return 0
	}
	n, err := strconv.ParseFloat(found[1], 64)
	require.NoError(t, err)
	return n
}

func awaitRunning(t *testing.T, node harness.Client, n int) (running []api.RunningQuery) {
	t.Helper()
	harness.Eventually(t, func() error {
		running = nil
		if node.Get("/api/v1/queries").OK().Data(&running); len(running) != n {
			return fmt.Errorf("these are running: %v", running)
		}
		return nil
	})
	return running
}

// One of the two nodes owns the query, so the other's computation runs there.
func TestAQueryThatOutlastsItsClientIsListedLimitedCancelledAndCharged(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3", "--queries", "2", "--tenants", "--enable-cancel", "--slow-query", "100ms",
		"--max-query-cpu", "1000h", "--enable-feature", "promql-experimental-functions")
	changeSettings(t, c.Client, "--tenant", "a", "--max-running-queries", "1")
	const day, text = 24 * time.Hour, "sum(double_exponential_smoothing(last_over_time(x[1h])[10d:10s], 0.5, 0.5))" // minutes of work
	end := time.Now().Add(-day).Truncate(day)
	var history []prompb.TimeSeries
	for i := range 100 {
		history = append(history, harness.Series(end.Add(-20*day), time.Hour, 480, func(j int) float64 { return float64(j * (i + j) % 997) }, "x", "i", fmt.Sprint(i)))
	}
	nodes := []harness.Client{of(c.Via("query-0"), "a"), of(c.Via("query-1"), "a")}
	nodes[0].Backfill(history...).OK()

	var charged float64
	for i, turn := range []struct{ asked, cancels int }{{0, 0}, {1, 1}, {0, 1}, {1, 0}} {
		name, asked, before := fmt.Sprint("dashboard-", i), nodes[turn.asked], storesCPU(t, c)
		timedOut := asked.With("X-Dashboard-Uid", name).WithParam("timeout", "500ms").QueryRange(text, end.Add(-10*day), end, 90*time.Second)
		require.Contains(t, timedOut.Body, `"errorType":"timeout"`)
		harness.Eventually(t, func() error {
			if spent := storesCPU(t, c) - before; spent < 1.5 {
				return fmt.Errorf("the stores have spent only %.1f s", spent)
			}
			return nil
		})
		listed := awaitRunning(t, asked, 1)
		require.Equal(t, api.RunningQuery{
			ID: listed[0].ID, Path: "/api/v1/query_range", Query: text, Client: listed[0].Client, User: name, Tenant: "a", Seconds: listed[0].Seconds, Background: true,
		}, listed[0])
		requireRefusal(t, asked.Query("1", time.Now()), http.StatusTooManyRequests, "--max-running-queries=1")

		canceller, there := asked, []api.RunningQuery{}
		if nodes[turn.cancels].Get("/api/v1/queries").OK().Data(&there); len(there) > 0 {
			canceller, listed = nodes[turn.cancels], there
		}
		canceller.Do(http.MethodDelete, fmt.Sprint("/api/v1/queries/", listed[0].ID), nil).OK()
		awaitRunning(t, nodes[0], 0)
		awaitRunning(t, nodes[1], 0)
		asked.Query("1", time.Now()).OK()

		var logged float64
		harness.Eventually(t, func() error {
			log, err := os.ReadFile(c.Node(fmt.Sprint("query-", turn.asked)).Log)
			if logged = numberAfter(t, `slow query.*user=`+name+` .*cpuSeconds=`, string(log)); logged == 0 {
				return fmt.Errorf("%s has no cost in the log: %v", name, err)
			}
			return nil
		})
		spent := storesCPU(t, c) - before
		t.Logf("%s: the stores spent %.2f s, and %.2f s were charged", name, spent, logged)
		require.Greater(t, logged, spent/4) // They also keep their replicas going.
		require.Less(t, logged, spent*2)

		var costs api.Costs
		asked.Get("/api/v1/status/costs").OK().Data(&costs)
		require.Contains(t, costs.Dashboards, api.Cost{Name: name, Tenant: "a", Requests: 1, CPUSeconds: logged})
		charged += logged
	}
	var tenants []api.TenantStatus
	nodes[0].Get("/api/v1/status/tenants").OK().Data(&tenants)
	require.InEpsilon(t, charged, tenants[0].CPUSeconds, 1e-6)
	require.Zero(t, tenants[0].RunningQueries)
}

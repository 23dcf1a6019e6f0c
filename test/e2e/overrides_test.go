package e2e

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

func TestOverridesStopAnExplosionAndADashboardWithoutARestart(t *testing.T) {
	t.Parallel()
	path := file(t, "overrides: {ruby: {max_global_series_per_user: 20}}")
	c := harness.Up(t, "--stores", "3", "--tenants", "--runtime-config.file", path)
	ruby, jade := of(c.Client, "ruby"), of(c.Client, "jade")
	explode := func(c harness.Client, from int) harness.Response {
		series := []prompb.TimeSeries{harness.Sample(time.Now(), 1, "steady", "hash", "1")}
		for n := range 15 {
			series = append(series, harness.Sample(time.Now(), 1, "wild", "user", strconv.Itoa(from+n)))
		}
		return c.Write(series...)
	}
	explode(ruby, 0).OK()
	require.Contains(t, explode(ruby, 100).Body, "is at its limit")
	end := time.Now().Truncate(time.Minute).Add(time.Minute)
	panel := func(c harness.Client) harness.Response {
		return c.QueryRange("sum(wild)", end.Add(-2*time.Hour), end, time.Minute)
	}
	panel(ruby).OK()
	old := time.Now().Add(-20 * time.Hour)
	ruby.Backfill(harness.Sample(old, 1, "old")).OK()

	require.NoError(t, os.WriteFile(path, []byte(`
overrides:
  ruby:
    max_global_series_per_user: 30
    max_fetched_series_per_query: 5
    compactor_blocks_retention_period: 3h
    drop_labels: [hash]
    metric_relabel_configs: [{source_labels: [user], regex: .+, action: drop}]
    blocked_queries: [{pattern: "sum (wild)", reason: ask the platform team}, {dashboard: wall}]
`), 0o600))
	for _, node := range []string{"query-0", "query-1"} {
		ruby := of(c.Via(node), "ruby")
		harness.Eventually(t, func() error {
			if len(ruby.Query("old", old).Vector()) > 0 || !strings.Contains(c.Via(node).Get("/runtime_config").OK().Body, "drop_labels") {
				return errors.New("the new file is not in force")
			}
			return nil
		})
		refused := panel(ruby)
		require.Equal(t, http.StatusBadRequest, refused.Code)
		require.Contains(t, refused.Body, "ask the platform team")
		require.Equal(t, http.StatusBadRequest, ruby.With("X-Dashboard-Uid", "wall").Get("/api/v1/labels").Code)
		require.Contains(t, ruby.QueryRange("max(wild)", end.Add(-2*time.Hour), end, time.Minute).Body, "the tenant's budget")
		require.Contains(t, ruby.Get("/api/v1/cardinality/label_values", "label_names[]", "__name__").OK().Body, `"wild"`)
	}
	explode(ruby, 200).OK()
	awaitValue(t, ruby, `count(steady{hash=""})`, 1)
	require.Empty(t, ruby.Strong().Query(`wild{user="200"}`, time.Now()).Vector())
	merged := ruby.Write(harness.Sample(time.Now(), 1, "steady", "hash", "2"))
	require.Equal(t, http.StatusBadRequest, merged.Code)
	require.Contains(t, merged.Body, "would merge")
	for pod, want := range []int{http.StatusNoContent, http.StatusBadRequest} {
		sender := of(c.Via("query-"+strconv.Itoa(pod)), "ruby")
		require.Equal(t, want, sender.Write(harness.Sample(time.Now(), 1, "apart", "hash", strconv.Itoa(pod))).Code, "each reaches a node of its own")
	}
	require.Contains(t, c.Get("/metrics").Body, `fanout_tenant_dropped_samples_total{tenant="ruby"} 15`)

	explode(jade, 200).OK()
	awaitValue(t, jade.With("X-Dashboard-Uid", "wall"), "sum(wild)", 15)

	inForce := func() (limits map[string]any) {
		require.NoError(t, json.Unmarshal([]byte(ruby.Get("/api/v1/user_limits").OK().Body), &limits))
		return limits
	}
	require.EqualValues(t, 30, inForce()["max_global_series_per_user"])
	changeSettings(t, c.Client, "--tenant", "ruby", "--max-series", "40", "--retention", "2d")
	require.EqualValues(t, 40, inForce()["max_global_series_per_user"])
	require.Equal(t, "2d", inForce()["compactor_blocks_retention_period"])
	require.Len(t, ruby.Query("old", old).Vector(), 1)
}

func TestOverridesWithoutTenantsHoldThroughSplitsAndYieldToSettings(t *testing.T) {
	t.Parallel()
	path := file(t, "overrides: {anonymous: {compactor_blocks_retention_period: 90d, drop_labels: [pod]}}")
	c, now := harness.Up(t, "--stores", "3", "--runtime-config.file", path), time.Now()
	const series = 20
	send := func(pod string, value float64, n int) harness.Response {
		return c.Write(harness.Sample(now.Add(time.Duration(value)*time.Second), value, "m", "n", strconv.Itoa(n), "pod", pod))
	}
	for n := range series {
		send("first", 0, n).OK()
	}
	harness.MustRun(t, fanout("resize", "--dir", c.Dir, "--stores", "6")...)
	for n := range series {
		send("first", 1, n).OK()
		require.Contains(t, send("second", 2, n).Body, "would merge")
	}
	require.EqualValues(t, series, c.Strong().Query("sum(m)", now.Add(2*time.Second)).Vector()[0].Value)

	old := harness.Sample(now.Add(-40*24*time.Hour), 1, "old")
	harness.Eventually(t, func() error { return c.Backfill(old).Err() })
	require.Regexp(t, `retention of anonymous +5w`, changeSettings(t, c.Client, "--tenant", "anonymous", "--retention", "35d"))
	require.Empty(t, c.Query("old", now.Add(-40*24*time.Hour)).Vector())
}

func TestNamingTheTenantKeepsItsOverridesAndAShorteningIsShown(t *testing.T) {
	t.Parallel()
	const entry = "{compactor_blocks_retention_period: 400d}"
	path := file(t, "overrides: {anonymous: %s}", entry)
	c, long := harness.Up(t, "--stores", "3", "--single-tenant=team-a", "--runtime-config.file", path), time.Now().AddDate(0, -6, 0)
	harness.Eventually(t, func() error { return c.Backfill(harness.Sample(long, 1, "old")).Err() })
	failsWith(t, "first give team-a the keys of anonymous", fanout("settings", "--url", c.URL, "--single-tenant", "team-a")...)
	sender := of(c.Via("query-1"), "team-a")
	refused := sender.Write(harness.Sample(time.Now(), 1, "new"))
	require.Equal(t, http.StatusServiceUnavailable, refused.Code, refused.Body)

	require.NoError(t, os.WriteFile(path, []byte("overrides: {anonymous: "+entry+", team-a: "+entry+"}"), 0o600))
	harness.Eventually(t, func() error { return sender.Write(harness.Sample(time.Now(), 1, "new")).Err() })
	require.NoError(t, os.WriteFile(path, []byte("overrides: {}"), 0o600))
	changeSettings(t, c.Client, "--retention", "30d") // which has the nodes read their files
	require.Len(t, sender.Query("old", long).Vector(), 1)
	status := func() string {
		return harness.MustRun(t, fanout("status", "--url", c.Via("query-1").URL, "--wait", "1m")...)
	}
	require.Contains(t, status(), "The retention of team-a has left this node's overrides, so it stays at 400d")

	changeSettings(t, c.Client, "--tenant", "team-a", "--retention", "default")
	require.Empty(t, sender.Query("old", long).Vector())
	require.Contains(t, status(), "The retention of tenant team-a was cut from 400d to 30d")
	require.Contains(t, c.Via("query-1").Get("/metrics").Body, "fanout_retention_shortenings 1")
}

func TestOnlyAnEmptyClusterTakesANameThatTheOverridesKeepLessLong(t *testing.T) {
	t.Parallel()
	path := file(t, "overrides: {team-a: {compactor_blocks_retention_period: 7d}}")
	empty, c := small(t, "--runtime-config.file", path), small(t, "--runtime-config.file", path)
	changeSettings(t, empty.Client, "--single-tenant", "team-a")
	c.Write(harness.Sample(time.Now(), 1, "x")).OK()
	failsWith(t, "the overrides would cut their retention", fanout("settings", "--url", c.URL, "--single-tenant", "team-a")...)
}

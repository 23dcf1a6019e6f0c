package e2e

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

// flood returns a sample each of n series. A * in the job or the metric stands for the series' number.
func flood(at time.Time, n int, job, metric string) (series []prompb.TimeSeries) {
	for i := range n {
		id := strconv.Itoa(i)
		pairs := []string{"id", id}
		if job != "" {
			pairs = append(pairs, "job", strings.ReplaceAll(job, "*", id))
		}
		series = append(series, harness.Sample(at, 1, strings.ReplaceAll(metric, "*", id), pairs...))
	}
	return series
}

func TestAFloodOfSeriesIsRefused(t *testing.T) {
	t.Parallel()
	c, now := small(t, "--max-series", "100"), time.Now()
	c.Write(harness.Sample(now.Add(-time.Second), 1, "kept", "job", "good")).OK()
	for i, runaway := range []struct{ job, metric, blamed string }{
		{"", "flood", `metric "flood" from senders with no job label`},
		{"bad", "name_*", `job "bad"`},
		{"job_*", "everywhere", `metric "everywhere"`},
	} {
		r := c.Write(flood(now, 5000, runaway.job, runaway.metric)...)
		require.Equal(t, 400, r.Code)
		require.Contains(t, r.Body, "the active series of "+runaway.blamed+" are at their limit")
		require.Contains(t, r.Body, "--max-series=100")
		c.Write(harness.Sample(now, 1, "flood", "job", fmt.Sprint("innocent_", i))).OK()
	}
	c.Write(harness.Sample(now, 2, "kept", "job", "good")).OK()
	require.EqualValues(t, 3, c.Strong().Query("sum_over_time(kept[1m])", now.Add(time.Second)).Vector()[0].Value)
	require.EqualValues(t, len(c.Shards)*50, c.Strong().Query(`count(flood{job=""})`, now.Add(time.Second)).Vector()[0].Value)

	harness.MustRun(t, fanout("settings", "--url", c.URL, "--max-series", "10000", "--max-series-per-job", "200")...)
	harness.Eventually(t, func() error { return c.Write(flood(now, 400, "", "flood")...).Err() })
	require.Contains(t, c.Write(flood(now, 5000, "", "flood")...).Body, "--max-series-per-job=200")
}

// A real Prometheus evaluates the shipped alerts.
func TestAnAlertNamesTheCulpritBeforeAnyRefusal(t *testing.T) {
	t.Parallel()
	prometheus, addr := harness.Need(t, "prometheus"), harness.FreeAddress(t)
	c := small(t, "--max-series", "1000")
	alerts, err := filepath.Abs(filepath.Join(root, "deploy/alerts.yaml"))
	require.NoError(t, err)
	config := file(t, "%s\nrule_files: [%q]\n", strings.Replace(scrapeConfig(c), "global: {", "global: {evaluation_interval: 1s, ", 1), alerts)
	harness.Start(t, prometheus, "--config.file", config, "--storage.tsdb.path", t.TempDir(), "--web.listen-address", addr)
	c.Write(flood(time.Now(), 3*430, "bad", "requests_total")...).OK()
	harness.Eventually(t, func() error {
		if r := harness.NewClient(t, "http://"+addr).Get("/api/v1/alerts"); !strings.Contains(r.Body, `The active series of metric \"requests_total\" from job \"bad\" are at 8`) {
			return fmt.Errorf("no alert names the culprit: %s", r.Body)
		}
		return nil
	})
}

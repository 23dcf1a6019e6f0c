package e2e

import (
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

func TestAnImportSaysWhatAShorterRetentionHasRefused(t *testing.T) {
	t.Parallel()
	c, source := small(t, "--retention", "1d"), small(t)
	changeSettings(t, c.Client, "--retention-filter", `{__name__="slo"}:5d`)
	harness.MustRun(t, importInto(t, c, "--exact-labels", snapshot(t, counter(0, 600, 1, "slo")))...)

	orders := snapshot(t, counter(0, 600, 1, "orders"))
	requireImportRefused(t, c, "raise their retention", "--exact-labels", orders)
	harness.MustRun(t, importInto(t, source, orders)...)
	for _, args := range [][]string{{"--exact-labels", "--skip-refused", orders}, {"--from", source.URL}} {
		output := harness.MustRun(t, importInto(t, c, args...)...)
		require.Contains(t, output, "40 were refused and are not stored")
		require.NotContains(t, output, "finished")
	}
}

func TestAnImportGivesNoTenantAnothersSeriesUnasked(t *testing.T) {
	t.Parallel()
	c, dir := small(t, "--tenants"), t.TempDir()
	byFolder, byLabel := filepath.Join(dir, "team-a"), filepath.Join(dir, "download")
	uploaded(t, byFolder, nil, counter(0, 600, 1, "x"))
	uploaded(t, byLabel, map[string]string{"__org_id__": "team-a", "site": "eu"}, counter(0, 600, 1, "x"))
	for _, tenant := range []string{"team-a", "team-b"} {
		of(c.Client, tenant).Backfill(harness.Sample(origin, 1, "own")).OK()
	}
	for _, source := range [][]string{{byFolder}, {byLabel}, {"--label", "site=us", byFolder}, {"--from", c.URL, "--from.header", "X-Scope-OrgID: team-a"}} {
		requireImportRefused(t, c, `the series of "team-a" would go to the tenant "team-b"`, append(source, "--tenant", "team-b")...)
	}
	harness.MustRun(t, importInto(t, c, "--tenant", "alpha", "--rename-tenant", "team-a", byFolder)...)
	require.Len(t, valuesAt(of(c.Client, "alpha"), "x", 300), 1)
	require.Empty(t, valuesAt(of(c.Client, "team-b"), "x", 300))
}

func TestAnImportCountsARelabelledSeriesOnce(t *testing.T) {
	t.Parallel()
	const pods, liveFrom, end = 510, 900, 1500 // over what is compared at once
	c := small(t, "--runtime-config.file", file(t, `overrides: {anonymous: {drop_labels: [id], metric_relabel_configs: [
		{source_labels: [__name__], regex: "old_(.*)", target_label: __name__}, {source_labels: [site], target_label: zone}]}}`))
	// The live form of a series is backfilled, since a remote write would need a late window of days.
	live := func(name string, pairs ...string) prompb.TimeSeries {
		return harness.Series(origin.Add(liveFrom*time.Second), 15*time.Second, (end-liveFrom)/15, func(i int) float64 { return float64(1e6 + liveFrom + 15*i) }, name, pairs...)
	}
	// The rules would merge two of these, so neither stands for the other.
	source := []storage.Series{counter(0, end, 1, "old_load", "site", "eu"), counter(0, end, 1, "hits"), counter(0, end, 1, "hits", "id", "1")}
	sent := []prompb.TimeSeries{live("load", "site", "eu", "zone", "eu"), live("hits")}
	for pod := range pods {
		source, sent = append(source, counter(0, end, 1, "cpu", "pod", strconv.Itoa(pod), "id", "x")), append(sent, live("cpu", "pod", strconv.Itoa(pod)))
	}
	c.Backfill(sent...).OK()
	dir := snapshot(t, source...)
	for range 2 {
		require.Contains(t, harness.MustRun(t, importInto(t, c, "--exact-labels", dir)...), "20,440 samples were not needed")
		for second := 0; second < end; second += 100 {
			require.Equal(t, map[string]float64{"cpu": pods, "hits": 2}, answer(t, c, `count by (__name__) ({__name__=~"cpu|hits"})`, second), second)
			require.Len(t, answer(t, c, `{__name__=~".*load"}`, second), 1, second)
		}
	}
}

func TestAStandbyFillsARelabelledSeriesHoleWithoutAGap(t *testing.T) {
	t.Parallel()
	c, dir := small(t, "--runtime-config.file", file(t, "overrides: {anonymous: {drop_labels: [id]}}")), t.TempDir()
	for _, second := range []time.Duration{0, 1200} {
		for _, name := range []string{"up", "cpu"} {
			c.Backfill(harness.Series(origin.Add(second*time.Second), 15*time.Second, 20, func(int) float64 { return 1 }, name, "job", "j", "site", "eu")).OK()
		}
	}
	uploaded(t, dir, map[string]string{"site": "eu", "replica": "b"}, counter(7, 1500, 1, "up", "job", "j"), counter(7, 1500, 1, "cpu", "job", "j", "id", "1"))
	harness.MustRun(t, importInto(t, c, dir)...)
	for second := 10; second < 1500; second += 60 {
		require.Len(t, answer(t, c, "cpu", second), 1, second)
	}
}

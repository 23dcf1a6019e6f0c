package e2e

import (
	"math"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

// snapshot makes a folder with one block, as Prometheus itself writes it.
func snapshot(t *testing.T, series ...storage.Series) string {
	dir := t.TempDir()
	uploaded(t, dir, nil, series...).with(t, "thanos", "source", "")
	return dir
}

func requireImportRefused(t *testing.T, c *harness.Cluster, cause string, args ...string) {
	t.Helper()
	output, err := harness.Run(t, importInto(t, c, args...)...)
	require.Error(t, err, output)
	require.Contains(t, output, cause)
}

func TestImportBesideAnotherSendersSamples(t *testing.T) {
	t.Parallel()
	c := small(t)
	samples := func(t *testing.T, name string) int {
		return int(answer(t, c, "count_over_time("+name+"[2h])", 3600)["{}"])
	}
	live := func(name string, from, n int, rate float64) {
		c.Backfill(harness.Series(origin.Add(time.Duration(from)*time.Second), 15*time.Second, n, func(i int) float64 { return rate * float64(1e6+from+15*i) }, name)).OK()
	}
	t.Run("a pair without a replica label is never doubled", func(t *testing.T) {
		harness.MustRun(t, importInto(t, c, snapshot(t, counter(0, 900, 1, "pair")))...)
		other := snapshot(t, counter(7, 1200, 1, "pair"))
		requireImportRefused(t, c, "--overlap=fill", other)
		requireImportRefused(t, c, "--overlap=fill", "--skip-refused", other)
		require.Equal(t, 60, samples(t, "pair"))
		harness.MustRun(t, importInto(t, c, "--overlap=fill", other)...)
		require.Equal(t, 80, samples(t, "pair"))
	})
	t.Run("a replica adds no sample at midnight", func(t *testing.T) {
		live("midnight", -1, 81, 1)
		harness.MustRun(t, importInto(t, c, "--overlap=fill", snapshot(t, counter(0, 1200, 1, "midnight")))...)
		require.Equal(t, 81, samples(t, "midnight"))
	})
	t.Run("samples between the cluster's are stored on request", func(t *testing.T) {
		live("between", 0, 80, 1)
		dir := t.TempDir()
		uploaded(t, dir, nil, counter(7, 1200, 1, "between"))
		requireImportRefused(t, c, "--overlap=merge", dir)
		command := importInto(t, c, dir)
		harness.MustRun(t, append(command, "--overlap=fill")...)
		require.Equal(t, 80, samples(t, "between"))
		harness.MustRun(t, append(command, "--overlap=merge")...)
		require.Equal(t, 160, samples(t, "between"))
	})
	t.Run("the live sender's own history needs no flag", func(t *testing.T) {
		for name, rate := range map[string]float64{"same": 1, "negative_zero": math.Copysign(0, -1)} {
			live(name, 300, 10, rate)
			live(name, 480, 2, rate)
			live(name, 540, 64, rate)
			harness.MustRun(t, importInto(t, c, snapshot(t, counter(0, 1200, rate, name)))...)
			require.Equal(t, 100, samples(t, name))
		}
	})
	t.Run("other values at the same times stop it, or are counted", func(t *testing.T) {
		live("conflict", 0, 20, 1)
		other := snapshot(t, counter(0, 1200, 2, "conflict"))
		requireImportRefused(t, c, "in conflict with a stored sample", other)
		require.Equal(t, 20, samples(t, "conflict"))
		require.Contains(t, harness.MustRun(t, importInto(t, c, "--skip-refused", other)...), "20 samples are not stored")
		require.Equal(t, 80, samples(t, "conflict"))
	})
	t.Run("a lone sample just before the live ones is kept", func(t *testing.T) {
		c.Backfill(harness.Series(origin.Add(15*time.Second), 15*time.Second, 9, func(int) float64 { return 1 }, "lone", "site", "eu")).OK()
		dir := t.TempDir()
		uploaded(t, dir, map[string]string{"site": "eu"}, counter(0, 1, 1, "lone"))
		harness.MustRun(t, importInto(t, c, dir)...)
		require.Equal(t, map[string]float64{`{site="eu"}`: 10}, answer(t, c, "count_over_time(lone[1h])", 1200))
	})
}

func TestASnapshotNeedsTheLabelsOfItsLiveWrites(t *testing.T) {
	t.Parallel()
	c, live := small(t), t.TempDir()
	uploaded(t, live, map[string]string{"site": "eu"}, counter(900, 1500, 1, "scrape_duration_seconds", "job", "a"))
	harness.MustRun(t, importInto(t, c, live)...)
	own := snapshot(t, counter(0, 1200, 1, "a_first"), counter(0, 1200, 1, "scrape_duration_seconds", "job", "a"))
	requireImportRefused(t, c, `external labels {site="eu"}`, own)
	requireImportRefused(t, c, `external labels {site="eu"}`, "--label", "site=EU", own)
	require.Empty(t, answer(t, c, "count_over_time(a_first[1h])", 1500))

	harness.MustRun(t, importInto(t, c, "--label", `{site="eu"}`, own)...)
	harness.MustRun(t, importInto(t, c, "--label", "site=us", snapshot(t, counter(0, 1200, 2, "scrape_duration_seconds", "job", "a")))...)
	harness.MustRun(t, importInto(t, c, "--label", "site=copy", "--overlap=merge", own)...)
	require.Equal(t, map[string]float64{`{site="eu"}`: 100, `{site="us"}`: 80, `{site="copy"}`: 80}, answer(t, c, "sum by (site) (count_over_time(scrape_duration_seconds[1h]))", 1500))
}

func TestAForgottenLabelImportsNothing(t *testing.T) {
	t.Parallel()
	const scrapes = "scrape_duration_seconds"
	c, live := small(t), t.TempDir()
	uploaded(t, live, map[string]string{"site": "eu", "env": "prod"}, counter(900, 1500, 1, scrapes, "job", "a"), counter(900, 1500, 1, "kept", "job", "b"))
	intoEmpty := importInto(t, c, snapshot(t, counter(0, 600, 1, "start"), counter(900, 1500, 1, scrapes, "job", "plain")))
	harness.MustRun(t, append(intoEmpty, "--until", origin.Add(10*time.Minute).Format(time.RFC3339))...)
	harness.MustRun(t, intoEmpty...) // What it has sent itself is no other server's.
	harness.MustRun(t, importInto(t, c, live)...)
	of := func(series ...storage.Series) string {
		return snapshot(t, append(series, counter(0, 600, 1, "a_first"))...)
	}
	early := of(counter(0, 600, 1, scrapes, "job", "a"))
	for name, dir := range map[string]string{
		"it predates remote write":             early,
		"it is the standby's":                  of(counter(7, 1200, 1, scrapes, "job", "a")),
		"the sender drops the witness":         of(counter(0, 1200, 1, scrapes, "job", "b"), counter(0, 1200, 1, "kept", "job", "b")),
		"the sender renames a label":           of(counter(0, 1200, 1, scrapes, "service", "a")),
		"it has no scrapes":                    of(counter(0, 600, 1, "kept", "job", "c")),
		"another server has the same target":   of(counter(7, 1200, 2, scrapes, "job", "plain")),
		"an earlier server shares some target": of(counter(0, 600, 2, scrapes, "job", "plain"), counter(0, 600, 2, scrapes, "job", "other")),
	} {
		t.Run(name, func(t *testing.T) { requireImportRefused(t, c, "--exact-labels", dir) })
	}
	requireImportRefused(t, c, `{env="prod", site="eu"}`, "--label", "site=eu", early)
	require.Empty(t, answer(t, c, "count_over_time(a_first[1h])", 1500))

	sameTargets := snapshot(t, counter(0, 600, 1, scrapes, "job", "plain")) // and no time in common, as another server may have
	requireImportRefused(t, c, "cannot show whose they are", sameTargets)
	harness.MustRun(t, importInto(t, c, "--exact-labels", sameTargets)...)
	harness.MustRun(t, importInto(t, c, snapshot(t, counter(0, 600, 1, "a_metric_of_its_own")))...)
	harness.MustRun(t, importInto(t, c, "--label", "site=eu,env=prod", early)...)
	output := harness.MustRun(t, importInto(t, c, "--exact-labels", early)...)
	require.Equal(t, map[string]float64{`{env="prod", site="eu"}`: 40, "{}": 40}, answer(t, c, "count_over_time(a_first[1h])", 1500))
	require.Contains(t, output, "100%")
	require.NotContains(t, output, "\r", "a log is no terminal")
}

// The user says wrongly that the first import lacks no label. What follows it must neither join its series nor count it twice.
func TestALabelForgottenInAnEmptyClusterSpoilsNoLaterImport(t *testing.T) {
	t.Parallel()
	const hour, day = 3600, 24 * 3600
	server := func(from, to int, rate float64) []storage.Series {
		return []storage.Series{counter(from, to, rate, "a_first", "job", "a"), counter(from, to, rate, "scrape_duration_seconds", "job", "a")}
	}
	c, running, bucket := small(t), small(t), t.TempDir()
	first := snapshot(t, server(-4*hour, -3*hour, 1)...)
	requireImportRefused(t, c, "cannot show whose they are", first)
	harness.MustRun(t, importInto(t, c, "--exact-labels", first)...)
	uploaded(t, bucket, map[string]string{"site": "eu"}, server(-4*hour, 0, 1)...)
	harness.MustRun(t, importInto(t, running, bucket)...)
	newer, another := snapshot(t, server(-4*hour, 0, 1)...), t.TempDir()
	for _, series := range server(-2*day+7, 0, 2) { // Only one series fits in the head that makes so long a block.
		uploaded(t, another, nil, series).with(t, "thanos", "source", "")
	}
	stored := func() map[string]float64 { return answer(t, c, "sum by (site) (count_over_time(a_first[3d]))", 0) }

	for name, args := range map[string][]string{
		"another server with the same targets and a longer history": {another},
		"a newer snapshot with the label":                           {"--label", "site=eu", newer},
		"the sidecar's blocks":                                      {bucket},
		"the running server":                                        {"--from", running.URL},
	} {
		t.Run(name, func(t *testing.T) {
			before := stored()
			output, err := harness.Run(t, importInto(t, c, args...)...)
			require.Error(t, err, output)
			require.Equal(t, before, stored())
			require.Contains(t, output, "--exact-labels")
		})
	}
	harness.MustRun(t, importInto(t, c, "--label", "site=us", another)...)
	harness.MustRun(t, importInto(t, c, "--label", "site=eu", "--since", origin.Add(-3*time.Hour).Format(time.RFC3339), newer)...)
	require.Equal(t, map[string]float64{"{}": hour / 15, `{site="eu"}`: 3 * hour / 15, `{site="us"}`: 2 * day / 15}, stored())
}

func TestSeparateImportsDoNotMixTenants(t *testing.T) {
	t.Parallel()
	c, dir := small(t), t.TempDir()
	a, b := filepath.Join(dir, "a"), filepath.Join(dir, "b")
	uploaded(t, a, nil, counter(0, 600, 1, "x", "job", "1"))
	uploaded(t, b, nil, counter(0, 600, 2, "x", "job", "2"))
	harness.MustRun(t, importInto(t, c, a)...)
	harness.MustRun(t, importInto(t, c, a)...)
	requireImportRefused(t, c, `would be mixed with those of "a"`, b)
	harness.MustRun(t, importInto(t, c, "--label", "team=b", b)...)
	require.Equal(t, map[string]float64{`{job="1"}`: 1, `{job="2", team="b"}`: 2}, answer(t, c, "rate(x[2m])", 400))
	require.Empty(t, c.Strong().Query(`count_over_time({__name__=~".+"}[1h])`, time.Now()).Vector(), "no query sees the records")
	for _, path := range []string{"labels", "label/__name__/values", "status/tsdb", "series?match[]={__name__=~%22..*%22}", "series?match[]={tenant=%22a%22}"} {
		require.NotContains(t, c.Strong().Do(http.MethodGet, "/api/v1/"+path, nil).OK().Body, "tenant", path)
	}
	require.Contains(t, c.Strong().Get("/api/v1/series", "match[]", "__fanout_imported_tenant__").OK().Body, `"tenant":"a"`)

	server := small(t, "--single-tenant=c")
	named := server.With("X-Scope-OrgID", "c")
	harness.Eventually(t, func() error { return named.Write(harness.Sample(time.Now(), 1, "y")).Err() })
	requireImportRefused(t, c, `would be mixed with those of "a"`, "--from", server.URL, "--from.header", "x-scope-orgid: c")
	require.Eventually(t, func() bool {
		return strings.Contains(harness.MustRun(t, fanout("settings", "--url", server.URL)...), "tenant")
	}, harness.Patience, 100*time.Millisecond)
	requireImportRefused(t, server, "the cluster's tenant", a)
}

package e2e

import (
	"flag"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/test/harness"
)

// everyKindOfSample has 20 minutes of history: floats and native histograms, with resets and stale markers.
func everyKindOfSample() (all []prompb.TimeSeries) {
	stale := math.Float64frombits(value.StaleNaN)
	for i := range 40 {
		all = append(all, harness.Series(origin, 15*time.Second, 80, func(n int) float64 {
			return []float64{float64(i*n) / 7, math.NaN(), math.Inf(1), stale, 0}[n%5]
		}, fmt.Sprint("float_", i%3), "instance", fmt.Sprint("ü ", i)))
	}
	for kind, generate := range map[string]func(int64) *histogram.Histogram{"counter": tsdbutil.GenerateTestHistogram, "gauge": tsdbutil.GenerateTestGaugeHistogram} {
		s := harness.Series(origin, 0, 0, nil, "native", "kind", kind)
		for n := range int64(80) {
			h := generate(n % 30)
			if n%25 == 24 {
				h = &histogram.Histogram{Sum: stale}
			}
			s.Histograms = append(s.Histograms, prompb.FromIntHistogram(origin.UnixMilli()+15_000*n, h))
		}
		all = append(all, s)
	}
	return all
}

func requireSameHistory(t *testing.T, source, copied harness.Client) {
	start := origin.Add(time.Second) // Prometheus 2 and 3 differ on a sample that is exactly as old as the lookback.
	for _, query := range []string{`{__name__=~".+"}`, `timestamp(float_0)`, `histogram_count(rate(native{kind="counter"}[5m])) > bool 0`} {
		want := source.QueryRange(query, start, origin.Add(30*time.Minute), 5*time.Second).Matrix()
		require.NotEmpty(t, want)
		got := copied.QueryRange(query, start, origin.Add(30*time.Minute), 5*time.Second).Matrix()
		for _, series := range got {
			delete(series.Metric, "site") // Prometheus adds its external labels to a remote read, and not to a query.
		}
		require.Equal(t, want.String(), got.String(), query)
	}
}

func TestImportFromPrometheus(t *testing.T) {
	t.Parallel()
	addr := harness.FreeAddress(t)
	harness.Start(t, harness.Need(t, "prometheus"), "--config.file", file(t, "global: {external_labels: {site: eu}}"), "--storage.tsdb.path", t.TempDir(),
		"--web.listen-address", addr, "--web.enable-remote-write-receiver", "--enable-feature", "native-histograms")
	c, prometheus := small(t), harness.NewClient(t, "http://"+addr)
	harness.Eventually(t, func() error { return prometheus.Get("/-/ready").Err() })
	prometheus.Write(everyKindOfSample()...).OK()
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, password, _ := r.BasicAuth(); password != "secret" || r.Header.Get("X-Scope-OrgID") != "a" {
			http.Error(w, "who are you?", http.StatusUnauthorized)
			return
		}
		httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: addr}).ServeHTTP(w, r)
	}))
	defer gateway.Close()

	for from, cause := range map[string]string{gateway.URL: "--from.http.config.file", prometheus.URL + "/wrong": "404", "http://" + harness.FreeAddress(t): "check --from"} {
		output, err := harness.Run(t, importInto(t, c, "--from", from)...)
		require.Error(t, err)
		require.Contains(t, output, cause)
	}
	output := harness.MustRun(t, importInto(t, c, "--from", gateway.URL, "--from.header", "X-Scope-OrgID: a",
		"--from.http.config.file", file(t, "basic_auth: {username: me, password: secret}"))...)
	require.Contains(t, output, "100%")
	require.Contains(t, output, "sent 3,360 samples")
	requireSameHistory(t, prometheus, c.Client)
	require.Equal(t, map[string]float64{`{site="eu"}`: 42}, answer(t, c, `count by (site) ({__name__=~".+"})`, 0))
}

var olderBuild = flag.String("older-build", "b2dd656", "the commit whose data TestImportFromAnOlderBuild brings forward")

// No later build opens the folders of one from before the first release.
func TestImportFromAnOlderBuild(t *testing.T) {
	t.Parallel()
	git, dir, addr := harness.Need(t, "git"), t.TempDir(), harness.FreeAddress(t)
	if output, err := harness.Run(t, git, "-C", "../..", "archive", "-o", dir+"/source.tar", *olderBuild); err != nil {
		t.Skip("this checkout has no history:", output)
	}
	harness.MustRun(t, harness.Need(t, "tar"), "-C", dir, "-xf", dir+"/source.tar")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-C", dir, "-buildvcs=false", "-o", "fanout", "./cmd/fanout").CombinedOutput()
	require.NoError(t, err, "%s", output)
	c, older := small(t), harness.NewClient(t, "http://"+addr)
	up := func(flags ...string) *launch.Process {
		p := harness.Start(t, append([]string{dir + "/fanout", "up", "--dir", dir + "/cluster", "--stores", "3", "--queries", "1", "--listen", addr}, flags...)...)
		harness.Eventually(t, func() error { return older.Strong().Query("ahead", time.Now()).Err() })
		return p
	}
	limited := up("--max-query-series", "8") // Its remote read serves only what fits a query's limits.

	mixed := harness.Series(origin, time.Minute, 20, func(i int) float64 { return float64(i) }, "mixed.kinds", "a.b", "c")
	for n := range int64(20) {
		mixed.Histograms = append(mixed.Histograms, prompb.FromFloatHistogram(origin.UnixMilli()+60_000*n+20_000, tsdbutil.GenerateTestCustomBucketsFloatHistogram(n)),
			prompb.FromFloatHistogram(origin.UnixMilli()+60_000*n+40_000, tsdbutil.GenerateTestFloatHistogram(n).Mul(0.3)))
	}
	harness.Eventually(t, func() error { return older.Backfill(append(everyKindOfSample(), mixed)...).Err() })
	older.Write(harness.Sample(time.Now().Add(5*time.Minute), 1, "ahead")).OK()
	require.Contains(t, harness.MustRun(t, importInto(t, c, "--from", older.URL)...), "sent 3,421 samples")
	limited.Stop(harness.Patience)
	up()
	requireSameHistory(t, older, c.Client)
	const raw = `{__name__=~".+"}[1h]`
	require.Equal(t, older.Query(raw, origin.Add(30*time.Minute)).Result(), c.Query(raw, origin.Add(30*time.Minute)).Result())
}

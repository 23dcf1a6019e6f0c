package e2e

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	promapi "github.com/prometheus/client_golang/api"
	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/config"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage/remote"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

// file writes a file for the length of the test, and returns its path.
func file(t *testing.T, format string, args ...any) string {
	path := filepath.Join(t.TempDir(), "file.yml")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, format, args...), 0o600))
	return path
}

// awaitValue waits until a query gives one series, with the value wanted.
func awaitValue(t *testing.T, c harness.Client, query string, want float64) {
	t.Helper()
	harness.Eventually(t, func() error {
		r := c.Query(query, time.Now())
		if r.Err() != nil {
			return r.Err()
		}
		if v := r.Vector(); len(v) != 1 || float64(v[0].Value) != want {
			return fmt.Errorf("%s is %v, not %v", query, v, want)
		}
		return nil
	})
}

// scrapeConfig scrapes every node of c.
func scrapeConfig(c *harness.Cluster) string {
	var targets []string
	for _, n := range c.Nodes {
		targets = append(targets, n.HTTP)
	}
	return fmt.Sprintf(`
global: {scrape_interval: 1s, external_labels: {site: test}}
scrape_configs:
  - job_name: fanout
    static_configs: [{targets: [%s]}]
`, strings.Join(targets, ", "))
}

func TestPrometheusWritesAndPromtoolReads(t *testing.T) {
	t.Parallel()
	prometheus, promtool := harness.Need(t, "prometheus"), harness.Need(t, "promtool")
	c := small(t)
	addr := harness.FreeAddress(t)
	settings := file(t, `%s
remote_write: [{url: %[2]s/api/v1/write, queue_config: {batch_send_deadline: 100ms}, metadata_config: {send_interval: 1s}}]
remote_read: [{url: %[2]s/api/v1/read, read_recent: true}]
`, scrapeConfig(c), c.URL)
	harness.Start(t, prometheus, "--config.file", settings, "--storage.tsdb.path", t.TempDir(), "--web.listen-address", addr)
	awaitValue(t, c.Client, `sum(sum_over_time(up{site="test"}[1h]) >= bool 3)`, 4)

	// Every node has been up, but any one scrape may have timed out.
	require.Contains(t, harness.MustRun(t, promtool, "query", "instant", c.URL, "sum by (job) (max_over_time(up[1h]))"), `{job="fanout"} => 4 @`)
	require.Contains(t, harness.MustRun(t, promtool, "query", "range", "--step", "1s", c.URL, "max by (job) (up) > 0"), "{job=\"fanout\"} =>\n1 @")
	require.Contains(t, harness.MustRun(t, promtool, "query", "series", "--match", "up", c.URL), c.Node("store-2").HTTP)
	require.Contains(t, harness.MustRun(t, promtool, "query", "labels", c.URL, "__name__"), "fanout_build_info\n")

	// Both have the same raw samples, once Fanout has had time for the last of them.
	source, at := harness.NewClient(t, "http://"+addr), time.Now().Add(-time.Second)
	const raw = `sum by (instance) (sum_over_time(scrape_duration_seconds[1h]))`
	harness.Eventually(t, func() error {
		ours, theirs := c.Query(raw, at).Vector(), source.Query(raw, at).Vector()
		for _, a := range ours {
			if !slices.ContainsFunc(theirs, func(b *model.Sample) bool {
				return a.Metric.Equal(b.Metric) && math.Abs(float64(a.Value/b.Value)-1) < 1e-9
			}) {
				return fmt.Errorf("%v, but Prometheus has %v", ours, theirs)
			}
		}
		return nil
	})

	// Prometheus never saw this series, so it comes by remote read.
	c.Write(harness.Sample(time.Now(), 42, "only_in_fanout", "site", "test")).OK()
	awaitValue(t, source, "only_in_fanout", 42)
	require.NotRegexp(t, `(?m)^prometheus_remote_storage_\w+_(failed|dropped)_total\S* [^0]`, source.Get("/metrics").OK().Body)
}

func TestVmagentWrites(t *testing.T) {
	t.Parallel()
	vmagent := harness.Need(t, "vmagent")
	c := small(t)
	harness.Start(t, vmagent, "-promscrape.config", file(t, "%s", scrapeConfig(c)), "-remoteWrite.url", c.URL+"/api/v1/write",
		"-remoteWrite.tmpDataPath", t.TempDir(), "-remoteWrite.queues", "1", "-httpListenAddr", harness.FreeAddress(t))
	awaitValue(t, c.Client, `sum(fanout_ready{site="test"})`, 4)
}

func TestVmalertFiresAndRecords(t *testing.T) {
	t.Parallel()
	vmalert := harness.Need(t, "vmalert")
	c := small(t)
	c.Write(harness.Sample(time.Now().Add(-time.Minute), 3, "errors", "job", "a"), harness.Sample(time.Now().Add(-time.Minute), 4, "errors", "job", "b")).OK()
	var notified atomic.Value
	alertmanager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		notified.Store(string(body))
	}))
	t.Cleanup(alertmanager.Close)

	// The alert reads what the recording rule wrote back.
	rules := file(t, `
groups:
  - name: test
    rules:
      - {record: "all:errors", expr: sum(errors)}
      - {alert: ManyErrors, expr: "all:errors > 5", annotations: {summary: "{{ $value }} errors"}}
`)
	harness.Start(t, vmalert, "-rule", rules, "-evaluationInterval", "1s", "-datasource.url", c.URL, "-notifier.url", alertmanager.URL,
		"-remoteWrite.url", c.URL, "-remoteWrite.flushInterval", "200ms", "-httpListenAddr", harness.FreeAddress(t))
	awaitValue(t, c.Client, "all:errors", 7)
	awaitValue(t, c.Client, `ALERTS{alertname="ManyErrors", alertstate="firing"}`, 1)
	harness.Eventually(t, func() error {
		if body, _ := notified.Load().(string); !strings.Contains(body, "7 errors") {
			return fmt.Errorf("the last notification was %q", body)
		}
		return nil
	})
}

func TestClientGolang(t *testing.T) {
	t.Parallel()
	c := small(t)
	start, ctx := time.Now().Add(-time.Hour).Truncate(time.Minute), t.Context()
	latency := harness.Series(start, 0, 0, nil, "latency")
	latency.Histograms = []prompb.Histogram{prompb.FromIntHistogram(start.UnixMilli(), tsdbutil.GenerateTestHistogram(0))}
	c.Backfill(latency, harness.Series(start, time.Minute, 10, func(i int) float64 { return float64(i) }, "x", "job", "a")).OK()
	client, err := promapi.NewClient(promapi.Config{Address: c.URL})
	require.NoError(t, err)
	prom := v1.NewAPI(client)

	vector, _, _, err := prom.Query(ctx, "latency", start, v1.WithTimeout(time.Minute))
	require.NoError(t, err)
	require.EqualValues(t, 12, vector.(model.Vector)[0].Histogram.Count)
	matrix, _, _, err := prom.QueryRange(ctx, "x", v1.Range{Start: start, End: start.Add(9 * time.Minute), Step: time.Minute})
	require.NoError(t, err)
	require.Len(t, matrix.(model.Matrix)[0].Values, 10)
	series, _, _, err := prom.Series(ctx, []string{"x"}, start, time.Now())
	require.NoError(t, err)
	require.Equal(t, []model.LabelSet{{"__name__": "x", "job": "a"}}, series)
	names, _, _, err := prom.LabelNames(ctx, nil, time.Time{}, time.Time{})
	require.NoError(t, err)
	require.Len(t, names, 2)
	values, _, _, err := prom.LabelValues(ctx, "job", []string{"x"}, start, time.Now())
	require.NoError(t, err)
	require.Equal(t, model.LabelValues{"a"}, values)

	_, _, _, err = prom.Query(ctx, "sum(", start)
	var refusal *v1.Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, v1.ErrBadData, refusal.Type)

	succeeds := func(_ any, err error) { t.Helper(); require.NoError(t, err) }
	succeeds(prom.Buildinfo(ctx))
	succeeds(prom.Runtimeinfo(ctx))
	succeeds(prom.Flags(ctx))
	succeeds(prom.Metadata(ctx, "", ""))
	succeeds(prom.QueryExemplars(ctx, "x", start, time.Now()))
	succeeds(prom.Targets(ctx))
	succeeds(prom.Alerts(ctx))
}

func TestRemoteReadReturnsRawSamples(t *testing.T) {
	t.Parallel()
	c := small(t)
	start := time.Now().Add(-time.Hour)
	x := harness.Series(start, time.Second, 300, func(i int) float64 { return float64(i) / 3 }, "x", "job", "a")
	x.Samples[100].Value = math.Float64frombits(value.StaleNaN)
	x.Histograms = []prompb.Histogram{prompb.FromIntHistogram(start.UnixMilli()+150_500, tsdbutil.GenerateTestHistogram(0))}
	c.Backfill(x, harness.Sample(start.Add(time.Minute), 1, "x", "job", "b")).OK()
	endpoint, err := url.Parse(c.URL + "/api/v1/read")
	require.NoError(t, err)

	for _, kind := range []prompb.ReadRequest_ResponseType{prompb.ReadRequest_SAMPLES, prompb.ReadRequest_STREAMED_XOR_CHUNKS} {
		reader, err := remote.NewReadClient(kind.String(), &remote.ClientConfig{
			URL: &config.URL{URL: endpoint}, Timeout: model.Duration(harness.Patience), ChunkedReadLimit: 1 << 20,
			AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{kind},
		})
		require.NoError(t, err)
		want := x.Samples[10:291] // Both bounds are inclusive.
		q, err := remote.ToQuery(want[0].Timestamp, want[len(want)-1].Timestamp, []*labels.Matcher{labels.MustNewMatcher(labels.MatchNotRegexp, "job", "b|c")}, nil)
		require.NoError(t, err)
		set, err := reader.Read(t.Context(), q, true)
		require.NoError(t, err)
		require.True(t, set.Next(), set.Err())
		histograms := 0
		for it := set.At().Iterator(nil); len(want) > 0; {
			switch next := it.Next(); next {
			case chunkenc.ValFloat:
				at, v := it.At()
				require.Equal(t, want[0].Timestamp, at, kind)
				require.Equal(t, math.Float64bits(want[0].Value), math.Float64bits(v), kind)
				want = want[1:]
			default:
				require.NotEqual(t, chunkenc.ValNone, next, kind)
				histograms++
			}
		}
		require.Equal(t, 1, histograms, kind)
		require.False(t, set.Next(), kind)

		// Prometheus asks so for its own /api/v1/series.
		labelsOnly, err := remote.ToQuery(start.UnixMilli(), time.Now().UnixMilli(), []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "x")}, nil)
		require.NoError(t, err)
		labelsOnly.Hints = &prompb.ReadHints{Func: "series"}
		listed, err := reader.Read(t.Context(), labelsOnly, true)
		require.NoError(t, err)
		for _, job := range []string{"a", "b"} {
			require.True(t, listed.Next(), listed.Err())
			require.Equal(t, labels.FromStrings("__name__", "x", "job", job), listed.At().Labels(), kind)
			require.Equal(t, chunkenc.ValNone, listed.At().Iterator(nil).Next(), kind)
		}
		require.False(t, listed.Next(), kind)
		require.NoError(t, listed.Err())

		request, err := (&prompb.ReadRequest{Queries: []*prompb.Query{q, q}, AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{kind}}).Marshal()
		require.NoError(t, err)
		before := sealOf(t, c.Query("1", start))
		sealed := sealOf(t, c.Do(http.MethodPost, "/api/v1/read", snappy.Encode(nil, request)))
		require.WithinRange(t, sealed, before, sealOf(t, c.Query("1", start)), kind)
	}
}

func TestImportLoadsPromtoolsBlocks(t *testing.T) {
	t.Parallel()
	promtool := harness.Need(t, "promtool")
	c := small(t)
	start := time.Now().Add(-72 * time.Hour).Truncate(time.Hour)
	var text strings.Builder
	for series := range 20 {
		for minute := range 300 {
			fmt.Fprintf(&text, "old{i=\"%d\"} %d %d\n", series, minute, start.Unix()+int64(60*minute))
		}
	}
	blocks := t.TempDir()
	harness.MustRun(t, promtool, "tsdb", "create-blocks-from", "openmetrics", file(t, "%s# EOF\n", text.String()), blocks)

	command := importInto(t, c, "--label", "site=eu", blocks)
	out := harness.MustRun(t, command...)
	require.Contains(t, out, "100%")
	require.Contains(t, out, "sent 6,000 samples")
	awaitValue(t, c.Client, `sum(sum_over_time(old{site="eu"}[4d]))`, 20*299*300/2)
	require.Contains(t, harness.MustRun(t, command...), "sent 0 samples")
}

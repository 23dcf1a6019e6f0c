package e2e

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

const exemplarsWritten, noExemplars = "X-Prometheus-Remote-Write-Exemplars-Written", `{"status":"success","data":[]}`

func exemplarsOf(c harness.Client, query string, params ...string) string {
	return strings.TrimSpace(c.Get("/api/v1/query_exemplars", append(params, "query", query)...).OK().Body)
}

// traced returns a sample with an exemplar for each of some traces.
func traced(series prompb.TimeSeries, traces ...string) prompb.TimeSeries {
	for _, id := range traces {
		series.Exemplars = append(series.Exemplars, prompb.Exemplar{Labels: []prompb.Label{{Name: "trace_id", Value: id}}, Value: math.Inf(1), Timestamp: series.Samples[0].Timestamp})
	}
	return series
}

func TestExemplarsReadAsInThePrometheusThatSentThem(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3")
	var scrapes atomic.Int64
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/openmetrics-text; version=1.0.0")
		fmt.Fprintf(w, `# TYPE took histogram
took_bucket{le="1.5"} %[1]d # {trace_id="quick%[1]d",span_id="é"} 0.25
took_bucket{le="+Inf"} %[1]d # {trace_id="slow%[1]d"} 7
# EOF
`, scrapes.Add(1))
	}))
	t.Cleanup(target.Close)
	addr, start := harness.FreeAddress(t), time.Now()
	harness.Start(t, harness.Need(t, "prometheus"), "--enable-feature=exemplar-storage", "--storage.tsdb.path", t.TempDir(), "--web.listen-address", addr, "--config.file", file(t, `
scrape_configs: [{job_name: app, scrape_interval: 200ms, static_configs: [{targets: [%s]}]}]
remote_write: [{url: %s/api/v1/write, send_exemplars: true, queue_config: {batch_send_deadline: 100ms}}]
`, target.Listener.Addr(), c.URL))
	awaitValue(t, c.Client, "min(took_bucket) > bool 3", 1)
	window := []string{"start", harness.Seconds(start), "end", harness.Seconds(time.Now())}
	for _, query := range []string{`histogram_quantile(0.9, sum by (le) (rate(took_bucket{job="app"}[1m])))`, `took_bucket{le=~"1.5|2"} / {le="1.5"}`} {
		harness.Eventually(t, func() error {
			ours, theirs := exemplarsOf(c.Via("query-1"), query, window...), exemplarsOf(harness.NewClient(t, "http://"+addr), query, window...)
			if ours != theirs || !strings.Contains(ours, "quick3") {
				return fmt.Errorf("%s has %s, but in Prometheus %s", query, ours, theirs)
			}
			return nil
		})
	}
	require.Equal(t, noExemplars, exemplarsOf(c.Client, "took_bucket", "end", harness.Seconds(start)))
	require.Equal(t, noExemplars, exemplarsOf(c.Client, "1"))
	requireRefusal(t, c.Get("/api/v1/query_exemplars", "query", "sum("), http.StatusBadRequest, "unclosed")
	requireRefusal(t, c.Get("/api/v1/query_exemplars", "query", "x", "start", "2", "end", "1"), http.StatusBadRequest, "must not be before")
}

func TestExemplarsOfEveryProtocolBelongToTheirSeries(t *testing.T) {
	t.Parallel()
	c, now := harness.Up(t, "--stores", "3", "--tenants", "--web.enable-admin-api"), time.Now().Truncate(time.Second)
	a, b, reader := of(c.Via("query-1"), "a"), of(c.Via("query-1"), "b"), of(c.Client, "a")

	sent := traced(harness.Sample(now, 1, "one"), "of-a", strings.Repeat("long", 40), "\xff")
	for _, via := range []harness.Client{a, a, reader} {
		require.Equal(t, "1", via.Write(sent).OK().Header.Get(exemplarsWritten))
	}
	b.Write(traced(harness.Sample(now, 1, "one"), "of-b")).OK()
	require.Equal(t, fmt.Sprintf(`{"status":"success","data":[{"seriesLabels":{"__name__":"one"},"exemplars":[{"labels":{"trace_id":"of-a"},"value":"+Inf","timestamp":%d}]}]}`, now.Unix()), exemplarsOf(reader, "one"))
	require.Regexp(t, `"__tenant_id__":"a".*of-a.*"__tenant_id__":"b".*of-b`, exemplarsOf(of(c.Client, "a|b"), "one"))
	require.Equal(t, noExemplars, exemplarsOf(of(c.Client, "anonymous"), `one or {__fanout_tenant__="a"}`))

	body, err := (&writev2.Request{Symbols: []string{"", "__name__", "two", "trace_id", "second"}, Timeseries: []writev2.TimeSeries{{
		LabelsRefs: []uint32{1, 2}, Samples: []writev2.Sample{{Timestamp: now.UnixMilli()}},
		Exemplars: []writev2.Exemplar{{LabelsRefs: []uint32{3, 4}, Value: 2, Timestamp: now.UnixMilli()}, {LabelsRefs: []uint32{3, 99}}, {LabelsRefs: []uint32{3, 4, 3, 4}}},
	}}}).Marshal()
	require.NoError(t, err)
	reply := a.With("Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request").Do(http.MethodPost, "/api/v1/write", snappy.Encode(nil, body))
	require.Equal(t, "1", reply.OK().Header.Get(exemplarsWritten))
	require.Contains(t, exemplarsOf(reader, "two"), `[{"labels":{"trace_id":"second"},"value":"2",`)

	a.With("Content-Type", "application/json").Do(http.MethodPost, "/otlp/v1/metrics", fmt.Appendf(nil, `{"resourceMetrics": [{"scopeMetrics": [{"metrics": [
		{"name": "three", "histogram": {"aggregationTemporality": 2, "dataPoints": [{"timeUnixNano": "%d", "count": 1, "bucketCounts": [1, 0], "explicitBounds": [5],
		"exemplars": [{}, {"asDouble": 3, "traceId": "0102030405060708090a0b0c0d0e0f10"}]}]}}]}]}]}`, now.UnixNano())).OK()
	require.Contains(t, exemplarsOf(reader, "three_bucket"), fmt.Sprintf(`"le":"5"},"exemplars":[{"labels":{"trace_id":"0102030405060708090a0b0c0d0e0f10"},"value":"3","timestamp":%d}]`, now.Unix()))

	for i, replica := range []string{"elected", "standby"} {
		up := harness.Sample(now.Add(time.Duration(i)*time.Millisecond), 1, "up", "cluster", "c", "__replica__", replica, "job", "j", "instance", "i")
		require.Equal(t, "1", a.Write(traced(up, replica)).OK().Header.Get(exemplarsWritten))
	}
	require.Regexp(t, "elected.*standby", exemplarsOf(reader, "up"))
	require.NotRegexp(t, "__replica__|__fanout", exemplarsOf(reader, "up"))
	require.Error(t, a.Write(traced(harness.Sample(now.Add(-9*time.Hour), 1, "sealed"), "x")).Err())
	require.Equal(t, noExemplars, exemplarsOf(reader, "sealed"))

	deleteSeries(t, reader, "match[]", "one")
	a.Backfill(harness.Sample(now, 2, "one")).OK()
	require.Equal(t, noExemplars, exemplarsOf(reader, "one"))
	require.Contains(t, exemplarsOf(b, "one"), "of-b")

	orphan := traced(harness.Sample(now, 1, "orphan"), "x")
	orphan.Samples = nil
	a.Write(orphan).OK()
	require.Equal(t, exemplarsOf(reader, "two"), exemplarsOf(reader, "two or orphan"))
	require.Contains(t, exemplarsOf(reader, "two or up or three_bucket"), "second")
}

func TestExemplarsShareTheFateOfTheirOwnSeries(t *testing.T) {
	t.Parallel()
	c, now := small(t, "--web.enable-admin-api"), time.Now().Truncate(time.Second)
	c.Write(harness.Sample(now, 1, "gauge", "job", "j")).OK()
	sent := traced(harness.Sample(now, 1, "latency_bucket", "job", "j", "le", "1"), "old")
	sent.Exemplars[0].Timestamp -= 5000
	require.Equal(t, http.StatusBadRequest, c.Write(harness.Sample(now, 2, "gauge", "job", "j"), sent).Code)
	require.Contains(t, exemplarsOf(c.Client, "latency_bucket"), "old")

	deleteSeries(t, c.Client, "match[]", "latency_bucket", "start", harness.Seconds(now))
	c.Backfill(harness.Sample(now, 2, "latency_bucket", "job", "j", "le", "1")).OK()
	require.Equal(t, noExemplars, exemplarsOf(c.Strong(), "latency_bucket"))
}

func TestDeletedExemplarsDoNotComeBackFromANodeThatWasAway(t *testing.T) {
	t.Parallel()
	c, now := harness.Up(t, "--stores", "3", "--web.enable-admin-api"), time.Now()
	c.Via("query-1").Write(traced(harness.Sample(now, 1, "m"), "deleted")).OK()
	c.Signal(syscall.SIGSTOP, "query-1")
	deleteSeries(t, c.Client, "match[]", "m", "end", harness.Seconds(now.Add(time.Second)))
	c.Backfill(harness.Sample(now.Add(2*time.Second), 2, "m")).OK()
	c.Signal(syscall.SIGCONT, "query-1")
	awaitValue(t, c.Via("query-1"), "m", 2)
	found := exemplarsOf(c.Via("query-1"), "m")
	require.NotContains(t, found, "deleted")
}

// The paused node delays the deletion until a store has died, for which it then waits.
func TestADeletionThatIsHeldUpLateKeepsNewerExemplars(t *testing.T) {
	t.Parallel()
	c, now := harness.Up(t, "--stores", "3", "--web.enable-admin-api"), time.Now()
	c.Write(traced(harness.Sample(now, 1, "m", "age", "old"), "deleted")).OK()
	c.Signal(syscall.SIGSTOP, "query-1")
	answered := make(chan harness.Response, 1)
	go func() { answered <- c.Post(deletePath, "match[]", "m") }()
	time.Sleep(time.Second)
	kill(t, c, "store-1")
	time.Sleep(14 * time.Second)
	c.Signal(syscall.SIGCONT, "query-1")
	c.Write(traced(harness.Sample(now, 2, "m", "age", "new"), "kept")).OK()
	c.Restart("store-1")
	<-answered
	require.Contains(t, exemplarsOf(c.Client, "m"), "kept")
	harness.Eventually(t, func() error { return c.Post(deletePath, "match[]", `m{age="old"}`).Err() })
	require.NotContains(t, exemplarsOf(c.Client, "m"), "deleted")
}

func TestExemplarsOutliveARestart(t *testing.T) {
	t.Parallel()
	c := small(t)
	c.Write(traced(harness.Sample(time.Now(), 1, "m"), "kept")).OK()
	kill(t, c, "query-0")
	c.Restart("query-0")
	found := exemplarsOf(c.Client, "m")
	require.Contains(t, found, "kept")
}

func TestExemplarsOutliveNodesDisksSplitsAndRestores(t *testing.T) {
	t.Parallel()
	a, backups := archived{Cluster: harness.Up(t, "--stores", "3"), t: t}, t.TempDir()
	series := flood(time.Now(), 100, "j", "m")
	for i := range series {
		series[i] = traced(series[i], fmt.Sprint("kept-", i))
	}
	a.Via("query-1").Write(series...).OK()
	want := exemplarsOf(a.Client, "m")
	require.Equal(t, len(series), strings.Count(want, "kept-"))
	kill(t, a.Cluster, "query-1")
	a.splitTo(5)
	require.Equal(t, want, exemplarsOf(a.Client, "m"))

	a.backUp(backups) // which makes checkpoints
	kill(t, a.Cluster, "store-0")
	require.NoError(t, os.RemoveAll(a.Node("store-0").Data))
	a.Restart("store-0")
	harness.Eventually(t, func() error { return a.Via("store-0").Get("/-/ready").Err() })
	a.Signal(syscall.SIGKILL, "store-1", "store-2")
	require.Equal(t, want, exemplarsOf(a.Client, "m"))
	a.Signal(syscall.SIGKILL, "store-0")
	requireRefusal(t, a.Get("/api/v1/query_exemplars", "query", "m"), http.StatusServiceUnavailable, "shard")

	c := restored(t, backups)
	require.Equal(t, want, exemplarsOf(c.Client, "m"))
	require.Contains(t, changeSettings(t, c.Client, "--exemplar-memory", "4KiB"), "4096")
	left := strings.Count(exemplarsOf(c.Client, "m"), "kept-")
	require.True(t, 0 < left && left < len(series), left)
}

func TestExemplarsGoThoughTheirSeriesStartAgainDuringTheDeletion(t *testing.T) {
	t.Parallel()
	c, then := small(t, "--web.enable-admin-api"), time.Now().Add(-time.Minute)
	old := flood(then, 100, "j", "m")
	for i := range old {
		old[i] = traced(old[i], "deleted")
	}
	c.Write(old...).OK()
	deleted := make(chan harness.Response, 1)
	go func() { deleted <- c.Post(deletePath, "match[]", "m") }()
	for len(deleted) == 0 {
		c.Write(flood(time.Now(), 100, "j", "m")...)
	}
	(<-deleted).OK()
	require.Equal(t, noExemplars, exemplarsOf(c.Client, "m"))
}

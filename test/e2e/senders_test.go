package e2e

import (
	"bufio"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/fanoutdb/fanout/internal/base/remotewrite"
	"github.com/fanoutdb/fanout/test/harness"
)

// writeTo sends one sample of x by remote write, to any path.
func writeTo(t *testing.T, c harness.Client, path string) harness.Response {
	message, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{harness.Sample(time.Now(), 1, "x", "path", path)}}).Marshal()
	require.NoError(t, err)
	return c.With("Content-Type", "application/x-protobuf").Do(http.MethodPost, path, snappy.Encode(nil, message))
}

// exportTo is writeTo for OTLP.
func exportTo(c harness.Client, path string) harness.Response {
	const request = `{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": "x", "gauge": {"dataPoints": [
		{"timeUnixNano": "%d", "asDouble": 1, "attributes": [{"key": "path", "value": {"stringValue": %q}}]}]}}]}]}]}`
	return c.With("Content-Type", "application/json").Do(http.MethodPost, path, fmt.Appendf(nil, request, time.Now().UnixNano(), path))
}

func requireTurnedAway(t *testing.T, c harness.Client, reason string, requests int) {
	t.Helper()
	require.Contains(t, c.Get("/metrics").OK().Body, fmt.Sprintf("fanout_ingest_requests_turned_away_total{reason=%q} %d\n", reason, requests))
}

func requireRefusal(t *testing.T, r harness.Response, code int, says string) {
	t.Helper()
	require.Equal(t, code, r.Code, r.Body)
	require.Contains(t, r.Body, says)
}

func TestThePathsOfOtherServersWork(t *testing.T) {
	t.Parallel()
	c := small(t, "--no-single-tenant", "--web.external-url", "https://example.com/metrics/")
	paths := []string{"/api/v1/push", "/api/prom/push", "/api/v1/receive", "/prometheus/api/v1/write", "//api/v1/write", "/api/v1/write/", "/metrics//api/v1/push"}
	for _, path := range paths {
		writeTo(t, c.Client, path).OK()
	}
	exportTo(c.Client, "/otlp/v1/metrics").OK()
	exportTo(c.Client, "/v1/metrics").OK()
	for _, prefix := range []string{"/prometheus", "/api/prom", "/metrics", "/metrics/prometheus", "/"} {
		awaitValue(t, harness.NewClient(t, c.URL+prefix), "count(x)", float64(len(paths)+2))
	}
	for _, path := range []string{"/ready", "/-/ready/", "/-/healthy/", "/metrics/", "/federate/", "/api/v1/label/a%2Fb/values/"} {
		c.Get(path).OK()
	}
	for _, path := range []string{"/ready", "/-/ready", "/-/healthy"} {
		c.Do(http.MethodOptions, path, nil).OK() // as HAProxy checks by default
	}
	require.Contains(t, c.Get("/metrics").OK().Body, "fanout_ready 1", "a prefix hides no path")
	require.Contains(t, c.Do(http.MethodGet, `/api/v1/query?query="a;b"&note=c;d`, nil).OK().Body, `"a;b"`)
	require.Contains(t, c.With("Content-Type", "application/x-www-form-urlencoded").Do(http.MethodPost, "/api/v1/query", []byte(`query="a;b"`)).OK().Body, `"a;b"`)

	// A proxy may have removed a prefix, so redirects are relative.
	direct := harness.NewClient(t, c.URL)
	direct.HTTP.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	for from, to := range map[string]string{"/prometheus?g0.expr=x": "./prometheus/?g0.expr=x", "/metrics/graph/?g0.expr=x": "../graph?g0.expr=x", "/metrics//alerts": ""} {
		r := direct.Do(http.MethodGet, from, nil)
		require.Less(t, r.Code, http.StatusBadRequest, from)
		require.Equal(t, to, r.Header.Get("Location"), from)
	}
}

func TestAMisconfiguredSenderIsCountedAndKeepsItsSamples(t *testing.T) {
	t.Parallel()
	c := small(t)
	requireRefusal(t, writeTo(t, c.Client, "/insert/7/prometheus"), http.StatusServiceUnavailable, "/api/v1/write")
	requireRefusal(t, writeTo(t, c.Client, "/"), http.StatusServiceUnavailable, "/api/v1/write")
	requireRefusal(t, exportTo(c.Client, otlpPath+"/v1/metrics"), http.StatusServiceUnavailable, `"message"`)
	require.Equal(t, http.StatusNotFound, c.Get("/api/v1/nothing").Code)
	require.Equal(t, http.StatusNotFound, writeTo(t, c.Client, "/elsewhere/read").Code)
	requireTurnedAway(t, c.Client, "path", 3)

	requireRefusal(t, writeTo(t, c.Via("store-0"), "/api/v1/write"), http.StatusServiceUnavailable, "This is a store")
	requireTurnedAway(t, c.Via("store-0"), "path", 1)

	requireRefusal(t, writeTo(t, c.With("Content-Encoding", "zstd"), "/api/v1/write"), http.StatusUnsupportedMediaType, "snappy")
	r := c.With("Content-Type", "application/x-protobuf").With("Content-Encoding", "br").Do(http.MethodPost, otlpPath, nil)
	var reason status.Status
	require.NoError(t, proto.Unmarshal([]byte(r.Body), &reason))
	require.Contains(t, reason.Message, "gzip")
	requireTurnedAway(t, c.Client, "content_type", 2)
}

func TestFiltersOfOtherServersAreRefused(t *testing.T) {
	t.Parallel()
	c := small(t)
	for _, path := range []string{"query", "query_range", "series", "labels", "label/job/values", "metadata", "status/tsdb", "rules", "alerts", "../../federate"} {
		for _, name := range []string{"extra_label", "extra_filters", "extra_filters[]", "storeMatch[]"} {
			requireRefusal(t, c.Get("/api/v1/"+path, "query", "x", "match[]", "x", name, "team=a"), http.StatusBadRequest, name)
		}
	}
	requireRefusal(t, c.Post("/api/v1/query", "query", "x", "extra_label", "", "extra_label", "team=a"), http.StatusBadRequest, "extra_label")
	requireRefusal(t, c.With("X-Prom-Label-Policy", "a:{}").Query("x", time.Now()), http.StatusBadRequest, "X-Prom-Label-Policy")
	requireRefusal(t, writeTo(t, c.Client, "/api/v1/read?extra_label=team=a"), http.StatusBadRequest, "extra_label")
	requireRefusal(t, writeTo(t, c.Client, "/api/v1/backfill?extra_label=team=a"), http.StatusBadRequest, "extra_label")
	requireRefusal(t, writeTo(t, c.Client, "/api/v1/write?extra_label=team=a;b"), http.StatusServiceUnavailable, "extra_label")
	requireRefusal(t, exportTo(c.Client, otlpPath+"?extra_label=team=a"), http.StatusServiceUnavailable, "extra_label")
	requireTurnedAway(t, c.Client, "parameter", 2)
	require.Empty(t, c.Strong().WithParam("extra_label", "").Query("x", time.Now()).OK().Vector())

	page := c.With("Origin", "https://elsewhere.example")
	for _, r := range []harness.Response{page.Query("x", time.Now()), page.Do(http.MethodOptions, "/api/v1/query", nil)} {
		require.Empty(t, r.Header.Get("Access-Control-Allow-Origin"), "by default no other origin may read")
	}
}

func TestNoChangeIgnoresWhatItIsGiven(t *testing.T) {
	t.Parallel()
	c := small(t)
	const jsonType, formType = "application/json", "application/x-www-form-urlencoded"
	patch := func(contentType, query, body string) harness.Response {
		return c.With("Content-Type", contentType).Do(http.MethodPatch, "/api/v1/settings"+query, []byte(body))
	}
	patch(jsonType, "?late-window=1h", `{"retention": "90d", "values": {"max-series": 3e6}}`).OK()
	patch(formType, "", "max-series-per-job=1M").OK()
	for says, r := range map[string]harness.Response{
		"no setting named":   patch(jsonType, "", `{"retension": "7d"}`),
		"duplicate":          patch(jsonType, "", `{"retention": "7d", "retention": "8d"}`),
		"more than once":     patch(jsonType, "?retention=8d", `{"retention": "7d"}`),
		"--retention":        patch(jsonType, "", `{"retention": null}`),
		"neither a form":     patch("text/plain", "", "retention: 7d"),
		jsonType:             patch(formType, "", `{"retention": "7d"}`),
		"name the settings":  patch(jsonType, "", ""),
		`parameter \"dry\"`:  writeTo(t, c.Client, "/api/v1/backfill?dry=true"),
		`parameter \"to\"`:   c.Do(http.MethodPost, "/api/v1/backup?to=s3://bucket", nil),
		`parameter \"node\"`: c.Do(http.MethodPost, "/api/v1/backup?node=a", []byte("{}")),
		"takes no body":      c.Post("/api/v1/backup", "to", "s3://bucket"),
	} {
		requireRefusal(t, r, http.StatusBadRequest, says)
	}
	require.Subset(t, settingsOf(c.Client).Values, map[string]string{"retention": "90d", "late-window": "1h", "max-series": "3000000", "max-series-per-job": "1000000"})
}

func TestTwoTenantsAreNeverMixed(t *testing.T) {
	t.Parallel()
	c, now := harness.Up(t, "--stores", "3", "--single-tenant", "--queries", "2"), time.Now()
	nodes := []string{"query-0", "query-1"}

	require.Empty(t, c.With("X-Scope-OrgID", "stray").Query("x", now).OK().Vector(), "a read claims nothing")

	// Two tenants arrive at once, each at a node of its own.
	var codes [2]int
	var senders sync.WaitGroup
	for i, node := range nodes {
		senders.Go(func() {
			codes[i] = c.Via(node).With("X-Scope-OrgID", node).Write(harness.Sample(now, 1, "x", "of", node)).Code
		})
	}
	senders.Wait()
	require.ElementsMatch(t, []int{http.StatusNoContent, http.StatusServiceUnavailable}, codes)
	winner, loser := nodes[0], nodes[1]
	if codes[0] != http.StatusNoContent {
		winner, loser = loser, winner
	}
	requireOnly := func(tenant, other string) {
		t.Helper()
		for _, node := range nodes {
			for _, header := range []string{"X-Scope-OrgID", "THANOS-TENANT", "AccountID"} {
				awaitValue(t, c.Via(node).With(header, tenant), "count(x)", 1)
				for _, wrong := range []string{other, tenant + "|" + other, strings.ToUpper(tenant)} {
					requireRefusal(t, c.Via(node).With(header, wrong).Query("x", now), http.StatusBadRequest, "--single-tenant")
				}
			}
			requireRefusal(t, c.Via(node).With("X-Scope-OrgID", tenant).With("THANOS-TENANT", other).Query("x", now), http.StatusBadRequest, "names both")
		}
	}
	requireOnly(winner, loser)
	c.Signal(syscall.SIGKILL, nodes...)
	c.Restart(nodes...)
	requireRefusal(t, c.With("X-Scope-OrgID", loser).Query("x", now), http.StatusBadRequest, "the series of another")

	require.Contains(t, changeSettings(t, c.Client, "--single-tenant", "renamed"), "renamed")
	requireOnly("renamed", winner)
}

// Release 0.1.0 recorded no tenant, and neither does a write that names none.
func TestNoTenantReadsSeriesWhoseOwnerIsUnknown(t *testing.T) {
	t.Parallel()
	c, now := small(t, "--single-tenant"), time.Now()
	c.Write(harness.Sample(now, 1, "x")).OK()
	a, b := c.With("X-Scope-OrgID", "a"), c.With("X-Scope-OrgID", "b")
	for _, tenant := range []harness.Client{a, b} {
		for _, r := range []harness.Response{tenant.Query("x", now), tenant.Get("/api/v1/labels"), tenant.Get("/api/v1/metadata"), tenant.Get("/federate", "match[]", "x")} {
			requireRefusal(t, r, http.StatusBadRequest, "fanout settings --single-tenant=")
		}
	}
	awaitValue(t, c.Client, "x", 1)
	changeSettings(t, c.Client, "--single-tenant=a")
	awaitValue(t, a, "x", 1)
	requireRefusal(t, b.Query("x", now), http.StatusBadRequest, "the series of another")
}

// The node asks for the body only once it has let the request in.
func TestAReadOfAnEmptyClusterSeesNoLaterTenant(t *testing.T) {
	t.Parallel()
	c := small(t, "--single-tenant")
	conn, err := net.Dial("tcp", c.Node("query-0").HTTP)
	require.NoError(t, err)
	defer conn.Close()
	replies := bufio.NewReader(conn)
	send := func(text string) *http.Response {
		_, err := io.WriteString(conn, text)
		require.NoError(t, err)
		r, err := http.ReadResponse(replies, nil)
		require.NoError(t, err)
		return r
	}
	require.Equal(t, http.StatusContinue, send("POST /api/v1/query HTTP/1.1\r\nHost: fanout\r\nX-Scope-OrgID: b\r\nX-Read-Consistency: strong\r\n"+
		"Content-Type: application/x-www-form-urlencoded\r\nContent-Length: 7\r\nExpect: 100-continue\r\n\r\n").StatusCode)
	c.With("X-Scope-OrgID", "a").Write(harness.Sample(time.Now(), 1, "x")).OK()
	body, err := io.ReadAll(send("query=x").Body)
	require.NoError(t, err)
	require.Contains(t, string(body), "the series of another")
}

func TestAnImportedTenantKeepsTheCluster(t *testing.T) {
	t.Parallel()
	c, dir := small(t, "--single-tenant"), filepath.Join(t.TempDir(), "a")
	uploaded(t, dir, nil, counter(0, 600, 1, "x"))
	harness.MustRun(t, importInto(t, c, dir)...)
	a, b := c.With("X-Scope-OrgID", "a"), c.With("X-Scope-OrgID", "b")
	requireRefusal(t, b.Write(harness.Sample(time.Now(), 1, "x")), http.StatusServiceUnavailable, "the series of another")
	requireRefusal(t, b.Query("x", origin), http.StatusBadRequest, "the series of another")
	require.Len(t, a.Query("x", origin).Vector(), 1)
	a.Write(harness.Sample(time.Now(), 1, "x")).OK()
}

func TestLargeInputsThatUsersSendAreTaken(t *testing.T) {
	t.Parallel()
	c, now := small(t), time.Now()
	var pairs, pods []string
	for i := range 4000 {
		pairs, pods = append(pairs, fmt.Sprintf("label_feature_%04d", i), "true"), append(pods, fmt.Sprintf("checkout-%015d", i))
	}
	c.Write(harness.Sample(now, 1, "wide", pairs...), harness.Sample(now, 1, "long", "sql", strings.Repeat("x", 250<<10))).OK()
	require.Len(t, c.Strong().Query(`wide{label_feature_3999="true"}`, now).OK().Vector()[0].Metric, 4001)
	require.Len(t, c.Strong().Query("long", now).OK().Vector()[0].Metric["sql"], 250<<10)
	requireRefusal(t, c.Write(harness.Sample(now, 1, "long", "sql", strings.Repeat("x", 256<<10))), http.StatusBadRequest, "at most")

	var zero remotewrite.Request
	zero.Series(labels.FromStrings("__name__", "drift", "pod", pods[7]))
	zero.Float(now.UnixMilli(), math.Copysign(0, -1))
	protobuf := c.Strong().With("Content-Type", "application/x-protobuf")
	protobuf.Do(http.MethodPost, "/api/v1/write", snappy.Encode(nil, zero.Bytes())).OK()
	read := func(pattern string) harness.Response {
		matchers := []*prompb.LabelMatcher{{Type: prompb.LabelMatcher_RE, Name: "pod", Value: pattern}}
		message, err := (&prompb.ReadRequest{Queries: []*prompb.Query{{EndTimestampMs: now.UnixMilli(), Matchers: matchers}}}).Marshal()
		require.NoError(t, err)
		return protobuf.Do(http.MethodPost, "/api/v1/read", snappy.Encode(nil, message))
	}
	message, err := snappy.Decode(nil, []byte(read(strings.Join(pods, "|")).OK().Body))
	require.NoError(t, err)
	var response prompb.ReadResponse
	require.NoError(t, response.Unmarshal(message))
	require.True(t, math.Signbit(response.Results[0].Timeseries[0].Samples[0].Value), "-0 keeps its sign")
	requireRefusal(t, read(strings.Repeat("x", 300<<10)), http.StatusBadRequest, "fewer or shorter matchers")
	requireRefusal(t, c.Post("/api/v1/query", "query", strings.Repeat("x", 1<<20)), http.StatusBadRequest, "over 1024 KiB")
}

func TestTheManualsSendersKeepNativeHistograms(t *testing.T) {
	pages, err := fs.Glob(os.DirFS(root), "docs/*.md")
	require.NoError(t, err)
	examples := 0
	for _, page := range append(pages, "README.md") {
		for _, block := range regexp.MustCompile("(?s)```yaml.*?```").FindAll(source(t, page), -1) {
			if regexp.MustCompile(`remote_write:|remoteWrite:`).Match(block) {
				require.Regexp(t, `(send_native_histograms|sendNativeHistograms): true`, string(block), page)
				examples++
			}
		}
	}
	require.Positive(t, examples)
}

func TestNoWriterIsGivenWhatIsStoredUnderNoName(t *testing.T) {
	t.Parallel()
	now := time.Now()
	for _, store := range []func(harness.Client) harness.Response{
		func(c harness.Client) harness.Response { return c.Write(harness.Sample(now, 1, "x")) },
		func(c harness.Client) harness.Response {
			return postGroup(c, "main", "{name: g, rules: [{record: r, expr: x}]}")
		},
	} {
		c := small(t, "--single-tenant", "--enable-rules-api")
		store(c.Client).OK()
		stray := c.With("X-Scope-OrgID", "stray")
		requireRefusal(t, stray.Write(harness.Sample(now, 2, "y")), http.StatusServiceUnavailable, "fanout settings --single-tenant=stray")
		requireRefusal(t, stray.Query("x", now), http.StatusBadRequest, "fanout settings --single-tenant=stray")
		changeSettings(t, c.Client, "--single-tenant=owner")
		c.With("X-Scope-OrgID", "owner").Write(harness.Sample(now, 2, "y")).OK()
		c.Stop()
	}
}

package e2e

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/textparse"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/bcrypt"

	"github.com/fanoutdb/fanout/test/harness"
)

func TestAUserDoesOnlyWhatItMay(t *testing.T) {
	skipAmid(t, "retired", newQueryNodeWaits)
	t.Parallel()
	c := small(t)
	hash, err := bcrypt.GenerateFromPassword([]byte("secret"), bcrypt.MinCost)
	require.NoError(t, err)
	web := file(t, "basic_auth_users: {grafana: %[1]q, prometheus: %[1]q, root: %[1]q, nobody: %[1]q}", hash)
	addr := harness.FreeAddress(t)
	argv := fanout("query", "--name", "query-0", "--topology", filepath.Join(c.Dir, "topology.yaml"), "--data", t.TempDir(),
		"--listen", addr, "--rpc-listen", harness.FreeAddress(t), "--enable-backfill", "--enable-settings", "--enable-cancel")
	roles := []string{"--enable-profiling", "--readers", "grafana", "--writers", "prometheus", "--admins", "root"}
	argv = append(argv, roles...)
	output, err := harness.Run(t, argv...)
	require.Error(t, err)
	require.Contains(t, output, "has a permission but no password")
	harness.Start(t, append(argv, "--web.config.file", web)...)
	storeAddr := harness.FreeAddress(t) // of a store that has no data and no peers, and so is never ready
	alone, layout := machines(t)
	harness.Start(t, append(fanout("store", "--name", alone.Nodes[0].Name, "--topology", layout, "--data", t.TempDir(), "--insecure",
		"--listen", storeAddr, "--web.config.file", web), roles...)...)
	at := func(addr, user string) harness.Client {
		return harness.NewClient(t, "http://"+addr).With("Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user+":secret")))
	}
	as := func(user string) harness.Client { return at(addr, user) }
	harness.Eventually(t, func() error { return harness.NewClient(t, "http://"+addr).Get("/-/ready").Err() })
	probe := harness.NewClient(t, "http://"+storeAddr)
	harness.Eventually(t, func() error { return probe.Get("/-/healthy").Err() })
	terse, full := probe.Get("/-/ready"), at(storeAddr, "nobody").Get("/-/ready")
	require.Equal(t, []int{503, 503}, []int{terse.Code, full.Code})
	require.Contains(t, terse.Body, "Ask with a password")
	require.NotContains(t, full.Body, "Ask with a password")
	require.Equal(t, http.StatusNotFound, probe.Get("/debug/pprof/-/ready").Code)

	now := time.Now()
	for user, want := range map[string][]string{
		"nobody":     nil,
		"grafana":    {"federate", "metrics", "mimir query", "query", "store metrics"},
		"prometheus": {"mimir otlp", "mimir write", "write"},
		"root":       {"backfill", "cancel", "federate", "metrics", "mimir otlp", "mimir query", "mimir write", "profile", "query", "settings", "store metrics", "store profile", "write"},
	} {
		var allowed []string
		for name, r := range map[string]harness.Response{
			"query":    as(user).Query("x", now),
			"federate": as(user).Get("/federate", "match[]", "x"),
			"write":    as(user).Write(harness.Sample(now, 1, "x", "by", user)),
			"backfill": as(user).Backfill(harness.Sample(now, 1, "y", "by", user)),
			"settings": as(user).Do(http.MethodPatch, "/api/v1/settings", nil),
			"cancel":   as(user).Do(http.MethodDelete, "/api/v1/queries/1", nil),

			"mimir query": as(user).Get("/prometheus/api/v1/labels"),
			"mimir write": as(user).Do(http.MethodPost, "/api/v1/push", nil),
			"mimir otlp":  as(user).Do(http.MethodPost, "/otlp/v1/metrics", nil),

			"metrics":       as(user).Get("/metrics"),
			"profile":       as(user).Get("/debug/pprof/heap"),
			"store metrics": at(storeAddr, user).Get("/metrics"),
			"store profile": at(storeAddr, user).Get("/debug/pprof/heap"),
		} {
			if r.Code != http.StatusForbidden {
				allowed = append(allowed, name)
			}
		}
		slices.Sort(allowed)
		require.Equal(t, want, allowed, user)
	}
	require.Len(t, c.Strong().Query("x", now).OK().Vector(), 2)
	stranger := harness.NewClient(t, "http://"+addr)
	stranger.Get("/ready").OK()
	requireRefusal(t, stranger.Write(harness.Sample(now, 1, "x")), http.StatusUnauthorized, "password")
	requireTurnedAway(t, as("root"), "credentials", 1)
	requireTurnedAway(t, as("root"), "permission", 6)
}

func TestARequestThatNamesATenantIsRefused(t *testing.T) {
	t.Parallel()
	c, now := small(t), time.Now()
	for _, header := range []string{"X-Scope-OrgID", "THANOS-TENANT"} {
		tenant := c.With(header, "payments")
		for _, r := range []harness.Response{tenant.Query("x", now), tenant.Get("/api/v1/labels")} {
			require.Equal(t, http.StatusBadRequest, r.Code)
			require.Contains(t, r.Body, "--single-tenant")
		}
		requireRefusal(t, tenant.Write(harness.Sample(now, 1, "x")), http.StatusServiceUnavailable, "--single-tenant=payments")
	}
	requireTurnedAway(t, c.Client, "tenant", 2)
	require.Empty(t, c.Strong().Query("x", now).OK().Vector())

	only := small(t, "--single-tenant", "payments").With("X-Scope-OrgID", "payments")
	requireRefusal(t, only.With("X-Scope-OrgID", "search").Write(harness.Sample(now, 2, "x")), http.StatusServiceUnavailable, "--single-tenant=payments")
	only.Write(harness.Sample(now, 1, "x")).OK()
	awaitValue(t, only, "x", 1)
}

func TestOtherOriginsAndAPrefix(t *testing.T) {
	t.Parallel()
	c := small(t, "--web.route-prefix", "/prometheus", "--web.cors.origin", `https://.*\.example`)
	prefixed := harness.NewClient(t, c.URL+"/prometheus")
	prefixed.Write(harness.Sample(time.Now(), 1, "x")).OK()
	awaitValue(t, prefixed, "x", 1)
	prefixed.Get("/-/ready").OK()
	require.Contains(t, prefixed.Get("").OK().Body, "<title>Fanout</title>")

	const allow, origin = "Access-Control-Allow-Origin", "https://perses.example"
	page := prefixed.With("Origin", origin)
	for _, r := range []harness.Response{page.Do(http.MethodOptions, "/api/v1/query", nil).OK(), page.Query("x", time.Now()).OK(), page.Query("(", time.Now())} {
		require.Equal(t, origin, r.Header.Get(allow))
	}
	require.NotContains(t, page.Do(http.MethodOptions, "/api/v1/settings", nil).Header.Get("Access-Control-Allow-Methods"), http.MethodPatch)
	require.Empty(t, page.Do(http.MethodOptions, "/api/v1/write", nil).Header.Get(allow))
	require.Empty(t, c.With("Origin", origin+".evil").Query("x", time.Now()).Header.Get(allow))

	// A page that may read can do nothing else. Nor can one that seems to be the node's own, as after DNS rebinding.
	for _, page := range []harness.Client{page, c.With("Origin", "null"), c.With("Origin", c.URL).With("Sec-Fetch-Site", "same-origin"), c.With("Sec-Fetch-Site", "cross-site")} {
		page.Post("/api/v1/query", "query", "x").OK()
		for _, route := range []string{"POST write", "POST otlp/v1/metrics", "POST backfill", "POST backup", "POST backup/snapshot/x", "PATCH settings", "DELETE queries/1"} {
			method, path, _ := strings.Cut(route, " ")
			r := page.Do(method, "/api/v1/"+path, nil)
			require.Equal(t, http.StatusForbidden, r.Code, route)
			require.Contains(t, r.Body, "a web page may only read", route)
		}
	}
}

func TestParseQuery(t *testing.T) {
	t.Parallel()
	c := small(t)
	require.JSONEq(t, `{"status": "success", "data": {
		"type": "binaryExpr", "op": ">", "bool": false, "matching": null, "rhs": {"type": "numberLiteral", "val": "0.5"},
		"lhs": {"type": "aggregation", "op": "sum", "grouping": ["job"], "without": false, "param": null,
			"expr": {"type": "call", "func": {"name": "rate", "argTypes": ["matrix"], "variadic": 0, "returnType": "vector"},
				"args": [{"type": "matrixSelector", "name": "x", "range": 300000, "rangeExpr": null, "offset": 60000, "offsetExpr": null,
					"timestamp": null, "startOrEnd": "end", "anchored": false, "smoothed": false,
					"matchers": [{"type": "=~", "name": "a", "value": "b"}, {"type": "=", "name": "__name__", "value": "x"}]}]}}}}`,
		c.Get("/api/v1/parse_query", "query", `sum by (job) (rate(x{a=~"b"}[5m] @ end() offset 1m)) > 0.5`).OK().Body)
	require.Equal(t, http.StatusBadRequest, c.Get("/api/v1/parse_query", "query", "sum(").Code)
}

// The answer is read by the parsers that a scraping Prometheus uses.
func TestFederate(t *testing.T) {
	t.Parallel()
	c, then := small(t), time.Now().Add(-time.Minute)
	native, custom := tsdbutil.GenerateTestFloatHistogram(1), tsdbutil.GenerateTestCustomBucketsFloatHistogram(1)
	of := func(name string, h *histogram.FloatHistogram) prompb.TimeSeries {
		s := harness.Sample(then, 0, name, "instance", "a")
		s.Samples, s.Histograms = nil, []prompb.Histogram{prompb.FromFloatHistogram(then.UnixMilli(), h)}
		return s
	}
	c.Write(
		harness.Series(then.Add(-2*time.Second), time.Second, 3, func(i int) float64 { return float64(i) }, "x", "instance", "a"),
		harness.Sample(then, 5, "x", "job", "rule"),
		harness.Series(then, time.Second, 2, func(i int) float64 { return []float64{1, math.Float64frombits(value.StaleNaN)}[i] }, "x", "instance", "stale"),
		harness.Sample(then.Add(-10*time.Minute), 1, "x", "instance", "old"),
		harness.Sample(then, 1, "other"), of("native", native), of("custom", custom),
	).OK()

	scrape := func(format expfmt.FormatType) (lines []string) {
		r := c.Strong().With("Accept", string(expfmt.NewFormat(format))).Get("/federate", "match[]", "x", "match[]", `{instance="a"}`).OK()
		p, err := textparse.New([]byte(r.Body), r.Header.Get("Content-Type"), labels.NewSymbolTable(), textparse.ParserOptions{})
		require.NoError(t, err)
		for {
			entry, err := p.Next()
			if errors.Is(err, io.EOF) {
				return lines
			}
			require.NoError(t, err)
			var series labels.Labels
			switch entry {
			case textparse.EntrySeries:
				_, at, v := p.Series()
				p.Labels(&series)
				require.Equal(t, then.UnixMilli(), *at)
				lines = append(lines, fmt.Sprint(series, " ", v))
			case textparse.EntryHistogram:
				_, _, _, h := p.Histogram()
				p.Labels(&series)
				lines = append(lines, fmt.Sprint(series, " ", h))
			}
		}
	}
	text, binary := scrape(expfmt.TypeTextPlain), scrape(expfmt.TypeProtoDelim)
	require.Subset(t, text, []string{
		`{__name__="x", instance="a"} 2`, `{__name__="x", instance="", job="rule"} 5`,
		fmt.Sprint(`{__name__="custom_bucket", instance="a", le="0.0"} `, custom.PositiveBuckets[0]),
		fmt.Sprint(`{__name__="custom_bucket", instance="a", le="+Inf"} `, custom.Count),
	})
	require.Len(t, slices.DeleteFunc(slices.Clone(text), func(line string) bool { return strings.Contains(line, "custom") }), 2)
	require.ElementsMatch(t, append(text, fmt.Sprint(`{__name__="native", instance="a"} `, native)), binary)
}

func TestAnEmptyPageOffersAQuery(t *testing.T) {
	t.Parallel()
	c := small(t, "--web.route-prefix", "/prometheus")
	c.Write(harness.Series(time.Now().Add(-10*time.Minute), 15*time.Second, 40, func(i int) float64 { return float64(i) }, "orders_total", "job", "shop")).OK()
	awaitValue(t, c.Client, "orders_total", 39)
	b := newBrowser(t, c.URL+"/prometheus")
	b.do(chromedp.Navigate(c.URL+"/prometheus/"), chromedp.Click(chromedp.CSS("#example a[href]")))
	b.sees(".legend", "shop")
}

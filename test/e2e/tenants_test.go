package e2e

import (
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/bcrypt"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/test/harness"
)

func of(c harness.Client, tenants string) harness.Client { return c.With("X-Scope-OrgID", tenants) }

// startTenant runs a Prometheus that writes as a tenant. Every tenant's has the same names and HA labels, but for a few
// that have the tenant's name in them. All its gauges have one value.
func startTenant(t *testing.T, c *harness.Cluster, tenant string, value int) harness.Client {
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		fmt.Fprintf(w, "# HELP common Help of %[1]s.\n# TYPE common gauge\ncommon %[2]d\nmarked{by=\"%[1]s\",label_of_%[1]s=\"x\"} %[2]d\nmetric_of_%[1]s %[2]d\n", tenant, value)
	}))
	t.Cleanup(target.Close)
	// Debian's Prometheus 2.42 accepts the option "headers" but does not send them, so a gateway names the tenant.
	gateway := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = "http", c.Node("query-0").HTTP
		r.Out.Header.Set("X-Scope-OrgID", tenant)
	}})
	t.Cleanup(gateway.Close)
	addr := harness.FreeAddress(t)
	harness.Start(t, harness.Need(t, "prometheus"), "--storage.tsdb.path", t.TempDir(), "--web.listen-address", addr, "--config.file", file(t, `
global: {scrape_interval: 1s, external_labels: {cluster: prod, __replica__: sender_of_%[1]s}}
scrape_configs: [{job_name: app, static_configs: [{targets: [%[2]s], labels: {instance: one}}]}]
remote_write: [{url: %[3]s/api/v1/push, queue_config: {batch_send_deadline: 100ms}, metadata_config: {send_interval: 1s}}]
`, tenant, target.Listener.Addr(), gateway.URL))
	return harness.NewClient(t, "http://"+addr)
}

// Each route that reads must be in one of these lists, so whoever adds one must say what it shows of a tenant.
var (
	// showsOwn has the routes whose reply to askRoute has the name of its tenant.
	showsOwn = []string{
		"query", "query_range", "series", "labels", "label/{name}/values", "metadata", "/federate", "read",
		"rules", "alerts", "status/tsdb", "status/bill", "status/costs", "status/ha", "status/tenants", "settings",
		"cardinality/label_names", "cardinality/label_values", "cardinality/active_series",
		"/config/v1/rules", "/config/v1/rules/{namespace}", "/config/v1/rules/{namespace}/{group}",
	}
	// showsNone has those that have no tenant's names. Explain and queries have tests of their own below.
	showsNone = []string{
		"explain", "queries", "format_query", "parse_query", "alertmanagers", "query_exemplars", "targets", "targets/metadata",
		"status/buildinfo", "status/runtimeinfo", "status/flags", "status/cluster", "status/placement", "status/routes", "upgrade", "user_limits",
	}
	// needsNoTenant has those that an operator may read without naming one.
	needsNoTenant = []string{"status/buildinfo", "status/runtimeinfo", "status/flags", "status/cluster", "status/routes", "status/tenants", "settings", "upgrade"}
)

// askRoute asks a route for all that it has. Every tenant asks the same, so that any cache is tempted.
func askRoute(t *testing.T, c harness.Client, method, path string, at time.Time) harness.Response {
	const everything = `{__name__=~".+"}`
	path = strings.NewReplacer("{name}", "__name__", "{id}", "1", "{call}", "open", "{namespace}", "same", "{group}", "same").Replace(path)
	params := []string{"query", everything, "time", harness.Seconds(at), "start", harness.Seconds(at.Add(-2 * time.Minute)), "end", harness.Seconds(at), "step", "1", "stats", "all"}
	if !strings.HasSuffix(path, "/rules") {
		params = append(params, "match[]", everything, "limit", "1000")
	}
	if strings.Contains(path, "/cardinality/") {
		params = []string{"selector", everything, "label_names[]", "__name__", "limit", "500"}
	}
	switch {
	case path == "/api/v1/read":
		request, err := (&prompb.ReadRequest{Queries: []*prompb.Query{{
			EndTimestampMs: at.UnixMilli(), Matchers: []*prompb.LabelMatcher{{Type: prompb.LabelMatcher_RE, Name: "__name__", Value: ".+"}},
		}}}).Marshal()
		require.NoError(t, err)
		r := c.Do(method, path, snappy.Encode(nil, request))
		if body, err := snappy.Decode(nil, []byte(r.Body)); err == nil {
			r.Body = string(body)
		}
		return r
	case method == http.MethodGet:
		return c.Get(path, params...)
	case method == http.MethodPost:
		return c.Post(path, params...)
	}
	return c.Do(method, path, nil)
}

func TestTwoPrometheusServersEachSeeOnlyTheirOwnOnEveryRoute(t *testing.T) {
	t.Parallel()
	values, other := map[string]int{"ruby": 3, "jade": 5}, map[string]string{"ruby": "jade", "jade": "ruby"}
	rulesDir := t.TempDir()
	for tenant := range values {
		require.NoError(t, os.Mkdir(filepath.Join(rulesDir, tenant), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(rulesDir, tenant, "broken.yml"), []byte("groups: 1"), 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(rulesDir, tenant, "rules.yml"), []byte(`
groups:
- name: same
  interval: 1s
  query_offset: 0s
  rules:
  - {record: doubled, expr: 2 * sum(common)}
  - {alert: High, expr: common > 0, annotations: {by: '{{ range query "marked" }}{{ .Labels.by }}{{ end }}'}}
`), 0o600))
	}
	var notified sync.Map // by header, the last body
	alertmanager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		notified.Store(r.Header.Get("X-Scope-OrgID"), string(body))
	}))
	t.Cleanup(alertmanager.Close)
	c := harness.Up(t, "--stores", "3", "--tenants", "--enable-rules-api", "--alertmanager-url", alertmanager.URL,
		"--rule-files", filepath.Join(rulesDir, "ruby/*.yml"), "--rule-files", filepath.Join(rulesDir, "jade/*.yml"))

	for tenant, mark := range map[string]string{"ruby": "ruby", "jade": "jade", "stranger": "none", "anonymous": "none"} {
		postGroup(of(c.Client, tenant), "same", "{name: same, rules: [{record: r, expr: absent_"+mark+"}]}").OK()
	}
	sources := map[string]harness.Client{}
	for tenant, value := range values {
		changeSettings(t, c.Client, "--tenant", tenant, "--max-series", "1000")
		sources[tenant] = startTenant(t, c, tenant, value)
	}
	for tenant, value := range values {
		own := of(c.Client, tenant).With("X-Grafana-User", "user of "+tenant)
		awaitValue(t, own, "doubled", float64(2*value))
		awaitValue(t, own, `count(ALERTS{alertstate="firing"})`, 1)
		awaitValue(t, own, "count_over_time(common[1h]) > bool 3", 1)
		harness.Eventually(t, func() error {
			if body, _ := notified.Load(tenant); body == nil {
				return fmt.Errorf("Alertmanager has no alert of %s", tenant)
			}
			return nil
		})
		body, _ := notified.Load(tenant)
		require.Contains(t, body, fmt.Sprintf(`"__tenant_id__":%q`, tenant))
		require.Contains(t, body, fmt.Sprintf(`"by":%q`, tenant))
		require.NotContains(t, body, other[tenant])
	}
	at := time.Now().Truncate(time.Second)

	t.Run("as Prometheus", func(t *testing.T) {
		for tenant, source := range sources {
			for _, query := range []string{`sum by (job, instance) (sum_over_time(common[1h]))`, `max by (__name__) ({job="app", alertname=""})`} {
				harness.Eventually(t, func() error {
					ours, theirs := of(c.Client, tenant).Query(query, at).Vector(), source.Query(query, at).Vector()
					sort.Sort(ours)
					sort.Sort(theirs)
					if len(ours) == 0 || !ours.Equal(theirs) {
						return fmt.Errorf("%s is %v, but Prometheus has %v", query, ours, theirs)
					}
					return nil
				})
			}
		}
	})

	var routes []api.Route
	c.Get("/api/v1/status/routes").Data(&routes)
	require.Greater(t, len(routes), len(showsOwn)+len(showsNone))
	for _, route := range routes {
		name := strings.TrimPrefix(route.Path, "/api/v1/")
		for _, method := range route.Methods {
			ask := func(c harness.Client) harness.Response { return askRoute(t, c, method, route.Path, at) }
			what := method + " " + route.Path
			switch {
			case route.Audience == api.Operators:
				require.Equal(t, "--admins", route.Needs, what)
				requireRefusal(t, ask(of(c.Client, "ruby")), http.StatusForbidden, "must name none")
				continue
			case method != http.MethodGet || !slices.Contains(needsNoTenant, name):
				require.Equal(t, http.StatusUnauthorized, ask(c.Client).Code, what)
			}
			requireRefusal(t, ask(of(c.Client, "../jade")), http.StatusBadRequest, "../jade")
			if route.Audience == api.OneTenant {
				requireRefusal(t, ask(of(c.Client, "ruby|jade")), http.StatusBadRequest, "one tenant")
			}
			if route.Needs != "--readers" {
				require.True(t, route.Audience == api.OneTenant || name == "queries/{id}", what)
				continue
			}
			require.Contains(t, slices.Concat(showsOwn, showsNone), name, "say what this route shows of a tenant")
			for _, via := range []harness.Client{c.Client, c.Client, c.Via("query-1"), c.Uncached(), c.Strong()} {
				for tenant := range values {
					harness.Eventually(t, func() error { // Metadata takes a moment to reach the other node.
						body := ask(of(via, tenant)).OK().Body
						require.NotContains(t, body, other[tenant], what)
						require.NotContains(t, body, "__fanout_tenant__", what)
						require.NotContains(t, body, "__tenant_id__", what)
						if slices.Contains(showsOwn, name) && !strings.Contains(body, tenant) {
							return fmt.Errorf("%s shows %s nothing of its own: %s", what, tenant, body)
						}
						return nil
					})
				}
				require.NotRegexp(t, "ruby|jade|common", ask(of(via, "stranger")).OK().Body, what)
				require.NotRegexp(t, "ruby|jade|common", ask(of(via, "anonymous")).OK().Body, what)
				if route.Audience == api.OneTenant {
					continue
				}
				if both := ask(of(via, "jade|ruby")).OK().Body; slices.Contains(showsOwn, name) {
					require.Contains(t, both, "ruby", what)
					require.Contains(t, both, "jade", what)
				}
			}
		}
	}

	var explained api.Explanation
	of(c.Client, "ruby").Get("/api/v1/explain", "query", "sum(common)").Data(&explained)
	require.EqualValues(t, 1, explained.Cost.Series)
	require.Equal(t, `{__tenant_id__="jade"} => 5`, strings.Split(of(c.Client, "ruby|jade").Query(`sum by (__tenant_id__) (common) > 4`, at).Vector().String(), " @")[0])
	requireRefusal(t, of(c.Client, "ruby").Get("/metrics"), http.StatusForbidden, "must name none")
	requireRefusal(t, of(c.Client, "ruby").Write(harness.Sample(time.Now(), 1, "forged", "__fanout_tenant__", "jade")), http.StatusBadRequest, "is reserved")
	of(c.Client, "ruby").Write(harness.Sample(time.Now(), 1, "forged", "__tenant_id__", "jade")).OK()
	exportTo(of(c.Client, "ruby"), "/otlp/v1/metrics").OK()
	of(c.Client, "ruby").Backfill(harness.Sample(time.Now(), 1, "filled")).OK()
	awaitValue(t, of(c.Strong(), "ruby"), `count({__name__=~"forged|x|filled"})`, 3)
	require.Empty(t, of(c.Strong(), "jade").Query(`{__name__=~"forged|x|filled"}`, time.Now()).Vector())
}

func TestATenantSeesAndCancelsOnlyItsOwnQueries(t *testing.T) {
	t.Parallel()
	c := small(t, "--tenants", "--enable-cancel")
	changeSettings(t, c.Client, "--tenant", "a", "--max-running-queries", "1")
	a, b := of(c.Client, "a"), of(c.Client, "b")
	a.Write(flood(time.Now(), 2000, "job", "m")...).OK()
	ended := make(chan harness.Response)
	go func() {
		ended <- a.Strong().Query(`sum(quantile_over_time(0.5, quantile_over_time(0.5, (m @ end() * time())[30d:5m])[30d:5m]))`, time.Now())
	}()
	var running []api.RunningQuery
	harness.Eventually(t, func() error {
		if a.Get("/api/v1/queries").Data(&running); len(running) == 0 {
			return fmt.Errorf("no query is running")
		}
		return nil
	})
	cancel := fmt.Sprint("/api/v1/queries/", running[0].ID)
	require.NotContains(t, b.Get("/api/v1/queries").OK().Body, "quantile")
	require.Equal(t, http.StatusNotFound, b.Do(http.MethodDelete, cancel, nil).Code)
	requireRefusal(t, a.Query("1", time.Now()), http.StatusTooManyRequests, "--max-running-queries=1")
	b.Query("1", time.Now()).OK()
	a.Do(http.MethodDelete, cancel, nil).OK()
	require.Error(t, (<-ended).Err())
	a.Query("1", time.Now()).OK()
}

func TestAPasswordIsBoundToItsTenants(t *testing.T) {
	skipAmid(t, "behind", "a query node that is a split behind takes no backup")
	skipAmid(t, "retired", newQueryNodeWaits)
	t.Parallel()
	c := small(t, "--tenants")
	hash, err := bcrypt.GenerateFromPassword([]byte("secret"), bcrypt.MinCost)
	require.NoError(t, err)
	addr := harness.FreeAddress(t)
	argv := fanout("query", "--name", "query-0", "--topology", filepath.Join(c.Dir, "topology.yaml"), "--data", t.TempDir(),
		"--listen", addr, "--rpc-listen", harness.FreeAddress(t), "--enable-backfill", "--enable-settings",
		"--web.config.file", file(t, "basic_auth_users: {alice: %[1]q, bob: %[1]q, proxy: %[1]q, root: %[1]q, forgotten: %[1]q}", hash),
		"--admins", "root", "--admins", "alice", "--readers", "bob", "--readers", "proxy", "--readers", "forgotten",
		"--tenant-users", "alice=a", "--tenant-users", "bob=a|b", "--tenant-users", "proxy=*")
	output, err := harness.Run(t, argv...)
	require.Error(t, err)
	require.Contains(t, output, "--tenant-users needs --tenants")
	harness.Start(t, append(argv, "--tenants")...)
	harness.Eventually(t, func() error { return harness.NewClient(t, "http://"+addr).Get("/-/ready").Err() })

	now := time.Now()
	for user, want := range map[string][]string{
		"forgotten": nil,
		"alice":     {"backfill a", "read a", "write a"},
		"bob":       {"read a", "read a|b", "read b"},
		"proxy":     {"flags", "metrics", "read a", "read a|b", "read b", "read c", "tenants"},
		"root":      {"backfill a", "backfill b", "backup", "flags", "limits", "metrics", "read a", "read a|b", "read b", "read c", "tenants", "write a", "write b"},
	} {
		as := harness.NewClient(t, "http://"+addr).With("Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user+":secret")))
		var allowed []string
		for name, r := range map[string]harness.Response{
			"read a":     of(as, "a").Query("x", now),
			"read b":     of(as, "b").Query("x", now),
			"read a|b":   of(as, "a|b").Query("x", now),
			"read c":     as.With("Thanos-Tenant", "c").Query("x", now),
			"write a":    of(as, "a").Write(harness.Sample(now, 1, "x")),
			"write b":    of(as, "b").Write(harness.Sample(now, 1, "x")),
			"backfill a": of(as, "a").Backfill(harness.Sample(now, 1, "y")),
			"backfill b": of(as, "b").Backfill(harness.Sample(now, 1, "y")),
			"limits":     as.Do(http.MethodPatch, "/api/v1/settings?tenant=a&max-series=10", nil),
			"backup":     as.With(api.BackupVersionHeader, fmt.Sprint(version.Newest)).Do(http.MethodPost, "/api/v1/backup", nil),
			"tenants":    as.Get("/api/v1/status/tenants"),
			"flags":      as.Get("/api/v1/status/flags"),
			"metrics":    as.Get("/metrics"),
		} {
			if r.Code != http.StatusForbidden && r.Code != http.StatusUnauthorized {
				require.NoError(t, r.Err(), "%s: %s", user, name)
				allowed = append(allowed, name)
			}
		}
		require.ElementsMatch(t, want, allowed, user)
	}
}

// These are the steps of docs/tenants.md, and those of docs/moving-in.md for Mimir.
func TestTenantsAreSwitchedOnLaterAndImported(t *testing.T) {
	t.Parallel()
	dir, at := t.TempDir(), time.Now().Add(-time.Minute)
	c := harness.UpIn(t, dir, "--stores", "3")
	c.Write(harness.Sample(at, 1, "x"), harness.Sample(at, 1, "y", "__tenant_id__", "new")).OK()

	// One node has the flag before the other.
	c.Signal(syscall.SIGKILL, "query-1")
	restartWith(c, []string{"query-1"}, "--tenants")
	switched := c.Via("query-1")
	awaitValue(t, of(switched, "anonymous"), "x", 1)
	of(switched, "new").Write(harness.Sample(at, 2, "x"), harness.Sample(at, 2, "z")).OK()
	awaitValue(t, of(switched.Strong(), "new"), `sum({__name__=~".+"})`, 4)
	awaitValue(t, c.Strong(), `sum({__name__=~".+"})`, 2)
	require.NotContains(t, c.Strong().Get("/api/v1/label/__name__/values").OK().Body, `"z"`)
	output, err := harness.Run(t, fanout("settings", "--url", c.URL, "--single-tenant", "new")...)
	require.Error(t, err)
	require.Contains(t, output, "has series of its own")
	changeSettings(t, c.Client, "--single-tenant", "first")
	kill(t, c, "query-1")
	c.Stop()

	c = harness.UpIn(t, dir, "--tenants")
	of(c.Client, "first").Write(harness.Sample(at.Add(time.Second), 1, "x")).OK()
	awaitValue(t, of(c.Client, "first"), "count_over_time(x[1h])", 2)
	awaitValue(t, of(c.Client, "first|new"), `sum(x{__tenant_id__="first"})`, 1)
	require.Empty(t, of(c.Client, "anonymous").Query("x", time.Now()).Vector())

	bucket := t.TempDir()
	for i, tenant := range []string{"team-a", "team-b"} {
		uploaded(t, filepath.Join(bucket, tenant), map[string]string{"__org_id__": tenant}, counter(0, 1200, float64(1+i), "requests_total", "job", "api"))
		harness.MustRun(t, importInto(t, c, "--tenant", tenant, filepath.Join(bucket, tenant))...)
	}
	harness.MustRun(t, importInto(t, c, "--tenant", "copy", "--from", c.URL, "--from.header", "X-Scope-OrgID: team-b")...)
	backup, elsewhere := t.TempDir(), t.TempDir()
	harness.MustRun(t, fanout("backup", "--url", c.URL, "--to", backup)...)
	harness.MustRun(t, fanout("restore", "--from", backup, "--dir", elsewhere)...)
	for _, url := range []string{c.URL, harness.UpIn(t, elsewhere, "--queries", "1", "--tenants").URL} {
		asked := harness.MustRun(t, fanout("ask", "--url", url, "--tenant", "team-a|team-b|copy|first", "--time", harness.Seconds(origin.Add(15*time.Minute)),
			`count_values by (__tenant_id__) ("rate", round(rate(requests_total[5m])))`)...)
		for tenant, rate := range map[string]int{"team-a": 1, "team-b": 2, "copy": 2} {
			require.Contains(t, asked, fmt.Sprintf(`{__tenant_id__=%q, rate="%d"}`, tenant, rate))
		}
		require.NotContains(t, asked, "first")
	}
}

func TestSwitchingTenantsOffGivesNoTenantAnothersSeries(t *testing.T) {
	t.Parallel()
	dir, at := t.TempDir(), time.Now()
	c := harness.UpIn(t, dir, "--stores", "3", "--queries", "1", "--tenants", "--enable-rules-api")
	of(c.Client, "anonymous").Write(harness.Sample(at, 1, "x")).OK()
	of(c.Client, "a").Write(harness.Sample(at, 2, "x")).OK()
	postGroup(of(c.Client, "b"), "main", "{name: g, rules: [{record: r, expr: x}]}").OK()
	c.Stop()

	for _, try := range []struct{ flag, tenant, has string }{
		{"--single-tenant=a", "a", "series of its own"},
		{"--single-tenant", "a", "series of its own"},
		{"--single-tenant", "b", "rule groups of its own"},
		{"--single-tenant", "newcomer", "has run with --tenants"},
	} {
		c = harness.UpIn(t, dir, try.flag)
		requireRefusal(t, of(c.Client, try.tenant).Query("x", at), http.StatusBadRequest, try.has)
		requireRefusal(t, of(c.Client, try.tenant).Write(harness.Sample(at, 3, "y")), http.StatusServiceUnavailable, try.has)
		c.Stop()
	}

	c = harness.UpIn(t, dir, "--tenants")
	awaitValue(t, of(c.Strong(), "anonymous"), `sum({__name__=~".+"})`, 1)
	awaitValue(t, of(c.Strong(), "a"), `sum({__name__=~".+"})`, 2)
}

func TestThePageAsksForATenant(t *testing.T) {
	t.Parallel()
	c := small(t, "--tenants")
	of(c.Client, "a").Write(harness.Sample(time.Now(), 4711, "x")).OK()
	awaitValue(t, of(c.Client, "a"), "x", 4711)
	b := newBrowser(t, c.URL)
	b.do(chromedp.Navigate(c.URL + "/?g0.expr=x&g0.tab=table"))
	b.sees("#error", "X-Scope-OrgID")
	b.do(chromedp.SendKeys(chromedp.CSS("#tenant input"), "a\r"))
	b.sees("#result", "4711")
}

func TestATenantsReadNamesTheLostShardsAfterARestart(t *testing.T) {
	t.Parallel()
	c := small(t, "--tenants")
	c.Signal(syscall.SIGKILL, "store-0", "store-1", "store-2", "query-0")
	c.Start("query-0")
	harness.Eventually(t, func() error {
		if r := of(c.Via("query-0"), "a").Query("up", time.Now()); !strings.Contains(r.Body, "can vouch for shard") {
			return fmt.Errorf("the answer is %d %s", r.Code, r.Body)
		}
		return nil
	})
}

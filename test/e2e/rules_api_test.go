package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fanoutdb/fanout/test/harness"
)

// rulesAt returns a path as mimirtool makes it.
func rulesAt(names ...string) string {
	path := "/prometheus/config/v1/rules"
	for _, name := range names {
		path += "/" + url.PathEscape(name)
	}
	return path
}

func postGroup(c harness.Client, namespace, group string) harness.Response {
	return c.With("Content-Type", "application/yaml").Do(http.MethodPost, rulesAt(namespace), []byte(group))
}

func fromYAML[T any](t *testing.T, text string) (value T) {
	t.Helper()
	require.NoError(t, yaml.Unmarshal([]byte(text), &value), text)
	return value
}

type namespaces = map[string][]rulefmt.RuleGroup

func TestRuleGroupsAreLoadedAsInMimir(t *testing.T) {
	t.Parallel()
	var notified atomic.Value
	notified.Store("")
	alertmanager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		notified.Store(string(body))
	}))
	t.Cleanup(alertmanager.Close)
	ofThanos := file(t, "namespace: n\ngroups: [{name: g, interval: 1s, partial_response_strategy: warn, evaluation_delay: 0s, rules: [{record: from_file, expr: vector(7)}]}]")
	c := harness.Up(t, "--stores", "3", "--enable-rules-api", "--rule-files", ofThanos, "--alertmanager-url", alertmanager.URL, "--external-label", "site=eu,severity=none")
	other := c.Via("query-1")
	require.Contains(t, c.Get("/api/v1/status/buildinfo").Body, `"features":{"ruler_config_api":"true"}`)
	require.Equal(t, "{}\n", c.Get(rulesAt()).OK().Body)
	requireRefusal(t, c.Get(rulesAt("test", "test")), http.StatusNotFound, "group does not exist")

	const namespace, name = "it's a/b: #1", "Disk / 90% ü"
	alerts := "# comment\nname: " + name + `
interval: 1s
source_tenants: [any]
rules:
- alert: Full
  expr: vector(1)
  labels: &common {severity: page}
  annotations:
    <<: *common
    where: |+
      in {{ $externalLabels.site }}

`
	records := func(value int) string {
		return fmt.Sprintf(`{"name": "records", "interval": "1s", "query_offset": "0s", "rules": [{"record": "r", "expr": "vector(%d)"}]}`, value)
	}
	require.Equal(t, http.StatusAccepted, postGroup(c.Client, namespace, alerts).OK().Code)
	c.With("Content-Type", "application/x-www-form-urlencoded").Do(http.MethodPost, rulesAt(namespace), []byte(records(1))).OK()
	postGroup(other, "z", "name: empty").OK()
	want := namespaces{namespace: {fromYAML[rulefmt.RuleGroup](t, alerts), fromYAML[rulefmt.RuleGroup](t, records(1))}, "z": {{Name: "empty"}}}

	for body, cause := range map[string]string{
		"":                            "not a rule group",
		"name: [":                     "not a rule group",
		"groups: []":                  "one rule group",
		"- name: records":             "one rule group",
		"name: a\n---\nname: b":       "more than one",
		"name: ..":                    "cannot be the name",
		"name: records\nrulez: []":    "rulez",
		"name: a\nintervall: 1m":      "intervall not found in type rulefile.",
		"name: a\ninterval: 1ms":      "at least 1s",
		strings.Repeat("#", 300_000):  "split it",
		"name: a\nrules: [{expr: x}]": "one of 'record' or 'alert'",
		"name: records\nrules: [{record: r, expr: 'sum('}]":                      "unclosed",
		"name: records\nrules: [{alert: a, expr: x, labels: {a: '{{ nope }}'}}]": "nope",
	} {
		requireRefusal(t, postGroup(c.Client, namespace, body), http.StatusBadRequest, cause)
	}
	require.Equal(t, want, fromYAML[namespaces](t, other.Get(rulesAt()).OK().Body))
	require.Equal(t, namespaces{"z": want["z"]}, fromYAML[namespaces](t, c.Get(rulesAt("z")).OK().Body))
	require.Equal(t, want[namespace][0], fromYAML[rulefmt.RuleGroup](t, other.Get(rulesAt(namespace, name)).OK().Body))

	awaitValue(t, c.Client, "r + from_file", 8)
	groups, err := ruleGroups(c.Client, "file[]", namespace, "rule_group[]", "records")
	require.NoError(t, err)
	require.Len(t, groups, 1)
	require.Eventually(t, func() bool { return notified.Load() != "" }, harness.Patience, 50*time.Millisecond)
	require.Contains(t, notified.Load(), `"labels":{"alertname":"Full","severity":"page","site":"eu"}`)
	require.Contains(t, notified.Load(), `in eu`)
	postGroup(other, namespace, records(2)).OK()
	awaitValue(t, c.Client, `r{site=""}`, 2)

	// Grafana's editor sends these parameters, and every field of its own type that is set.
	ofGrafana := func(names ...string) string {
		params := url.Values{"subtype": {"mimir"}}
		for i, name := range names {
			params.Set([]string{"namespace", "group"}[i], name)
		}
		return strings.TrimPrefix(rulesAt(names...), "/prometheus") + "?" + params.Encode()
	}
	const edited = "name: c\\d/e\ninterval: 1m\nrules:\n    - record: r2\n      expr: x\n      for: 0s\n      keep_firing_for: 0s\n" +
		"evaluation_delay: 1m\nquery_offset: 1m\nalign_evaluation_time_on_interval: true\nlimit: 5\n"
	saved := c.Do(http.MethodPost, ofGrafana("a/b"), []byte(edited))
	require.Equal(t, http.StatusAccepted, saved.Code, saved.Body)
	require.Contains(t, saved.Header.Get("Content-Type"), "json")
	require.Equal(t, fromYAML[any](t, edited), fromYAML[any](t, c.Get(ofGrafana("a/b", `c\d/e`)).OK().Body))
	require.Equal(t, http.StatusAccepted, c.Do(http.MethodDelete, ofGrafana("a/b", `c\d/e`), nil).Code)
	requireRefusal(t, c.Get(ofGrafana("a/b")), http.StatusNotFound, "no rule groups found")
	requireRefusal(t, c.Do(http.MethodDelete, rulesAt("z")+"?group=other", nil), http.StatusBadRequest, "only the path names one")

	for _, path := range []string{rulesAt(namespace, "records"), rulesAt(namespace), rulesAt("z")} {
		require.Equal(t, http.StatusAccepted, c.Do(http.MethodDelete, path, nil).Code)
		require.Equal(t, http.StatusNotFound, other.Do(http.MethodDelete, path, nil).Code)
	}
	require.Equal(t, "{}\n", other.Get(rulesAt()).OK().Body)
	awaitValue(t, c.Client, "absent(r)", 1)
}

func TestLoadedRuleGroupsOutliveEveryQueryNode(t *testing.T) {
	t.Parallel()
	dir, values := t.TempDir(), map[string]int{"a": 1, "anonymous": 2}
	c := harness.UpIn(t, dir, "--stores", "3", "--tenants", "--enable-rules-api")
	changeSettings(t, c.Client, "--all-tenants", "--max-rule-groups", "1")
	for tenant, value := range values {
		for _, expr := range []string{"0", fmt.Sprint(value)} {
			postGroup(of(c.Client, tenant), "n", "{name: g, interval: 1s, query_offset: 0s, rules: [{record: r, expr: '"+expr+"'}]}").OK()
		}
	}
	requireRefusal(t, postGroup(of(c.Client, "a"), "n", "name: second"), http.StatusBadRequest, "--max-rule-groups=1")
	requireRefusal(t, postGroup(of(c.Client, "b"), "n", "{name: g, source_tenants: [a]}"), http.StatusBadRequest, "source_tenants")
	require.Equal(t, http.StatusNotFound, of(c.Client, "b").Do(http.MethodDelete, rulesAt("n"), nil).Code)
	requireRunning := func(c harness.Client) {
		t.Helper()
		for tenant, value := range values {
			awaitValue(t, of(c, tenant), "r and timestamp(r) > "+harness.Seconds(time.Now()), float64(value))
			require.Equal(t, fmt.Sprint(value), fromYAML[rulefmt.RuleGroup](t, of(c, tenant).Get(rulesAt("n", "g")).OK().Body).Rules[0].Expr)
		}
		harness.Eventually(t, func() error {
			if groups, err := ruleGroups(of(c, "a|anonymous|b")); len(groups) != 2 {
				return fmt.Errorf("%d groups are listed: %v", len(groups), err)
			}
			return nil
		})
	}
	requireRunning(c.Client)

	for _, lost := range [][]string{{"store-0"}, {"store-1"}, {"store-2"}, {"query-0", "query-1"}} {
		kill(t, c, lost...)
		for _, name := range lost {
			require.NoError(t, os.RemoveAll(c.Node(name).Data))
		}
		c.Restart(lost...)
		awaitWhole(t, c)
	}
	requireRunning(c.Client)

	backup, elsewhere := t.TempDir(), t.TempDir()
	harness.MustRun(t, fanout("backup", "--url", c.URL, "--to", backup)...)
	harness.MustRun(t, fanout("restore", "--from", backup, "--dir", elsewhere)...)
	restored := harness.UpIn(t, elsewhere, "--queries", "1", "--tenants")
	requireRunning(restored.Client)
	requireRefusal(t, of(restored.Client, "a").Do(http.MethodDelete, rulesAt("n"), nil), http.StatusForbidden, "--enable-rules-api")
}

func TestAnEditOfRuleGroupsReachesOnlyWhatItNames(t *testing.T) {
	t.Parallel()
	c := small(t, "--single-tenant", "--enable-rules-api")
	a, b := c.With("X-Scope-OrgID", "a"), c.With("X-Scope-OrgID", "b")
	for _, name := range []string{"/", "/home"} {
		postGroup(a, "disks", "name: "+name).OK()
	}
	requireRefusal(t, b.Get(rulesAt()), http.StatusBadRequest, "--tenants")
	requireRefusal(t, postGroup(b, "disks", "name: /home"), http.StatusBadRequest, "--tenants")
	require.Equal(t, "/", fromYAML[rulefmt.RuleGroup](t, a.Get(rulesAt("disks", "/")).OK().Body).Name)
	require.Equal(t, http.StatusNotFound, a.Get(rulesAt("/")).Code)
	require.Equal(t, http.StatusBadRequest, a.Do(http.MethodDelete, rulesAt("disks", ""), nil).Code)
	require.Equal(t, http.StatusNotFound, a.Do(http.MethodDelete, rulesAt("disks", "/home", "/"), nil).Code)
	for _, code := range []int{http.StatusAccepted, http.StatusNotFound} {
		require.Equal(t, code, a.Do(http.MethodDelete, rulesAt("disks", "/"), nil).Code)
	}
	require.Equal(t, namespaces{"disks": {{Name: "/home"}}}, fromYAML[namespaces](t, a.Get(rulesAt()).OK().Body))
}

func TestPagesOfRulesReachEachTenantsNamesake(t *testing.T) {
	t.Parallel()
	c := small(t, "--tenants", "--enable-rules-api")
	for _, tenant := range []string{"a", "b"} {
		postGroup(c.With("X-Scope-OrgID", tenant), "n", "{name: g, rules: [{record: r, expr: '1'}]}").OK()
	}
	both := c.With("X-Scope-OrgID", "a|b")
	var token string
	require.Eventually(t, func() bool {
		_, rest, found := strings.Cut(both.Get("/api/v1/rules", "group_limit", "1").Body, `"groupNextToken":"`)
		token, _, _ = strings.Cut(rest, `"`)
		return found
	}, harness.Patience, 50*time.Millisecond)
	require.Contains(t, both.Get("/api/v1/rules", "group_limit", "1", "group_next_token", token).OK().Body, `"tenant":"b"`)
}

func TestEveryAcceptedGroupRunsAndLeavesOtherTenantsRoom(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3", "--tenants", "--enable-rules-api", "--query-memory-limit", "256MiB")
	group := func(name string) string {
		text := "{name: " + name + ", interval: 1h, rules: ["
		for i := range 500 {
			text += fmt.Sprintf("{record: '%s:%d', expr: a+b+c+d+e+f},", name, i)
		}
		return text + "]}"
	}
	var accepted atomic.Int64
	var clients sync.WaitGroup
	for node := range 2 {
		clients.Go(func() {
			for i := range 30 {
				if postGroup(of(c.Via(fmt.Sprint("query-", node)), "a"), "n", group(fmt.Sprintf("g%d_%d", node, i))).Code == http.StatusAccepted {
					accepted.Add(1)
				}
			}
		})
	}
	clients.Wait()
	require.Less(t, accepted.Load(), int64(60))
	postGroup(of(c.Client, "b"), "n", group("late")).OK()
	harness.Eventually(t, func() error {
		if groups, err := ruleGroups(of(c.Client, "a|b"), "rule_name[]", "late:0"); len(groups) != 1 {
			return fmt.Errorf("the last group does not run: %v", err)
		}
		return nil
	})
	require.NotContains(t, of(c.Client, "a").Get("/api/v1/rules", "type", "alert").OK().Body, "refused")
}

func TestALoneTenantMayStore24MiBOfGroupsAndLeavesOthersRoom(t *testing.T) {
	t.Parallel()
	c := harness.UpWith(t, "fanout-quick", t.TempDir(), "--stores", "3", "--queries", "1", "--tenants", "--enable-rules-api")
	post := func(tenant string, i int) harness.Response {
		return postGroup(of(c.Client, tenant), "n", fmt.Sprintf("name: g%d\n# %s\ninterval: 1h\nrules: [{record: r%[1]d, expr: up}]\n", i, strings.Repeat("x", 255<<10)))
	}
	const fit = 98
	for i := range fit {
		harness.Eventually(t, func() error { return post("a", i).Err() })
	}
	requireRefusal(t, post("a", fit), http.StatusBadRequest, "in all")
	harness.Eventually(t, func() error { return post("b", 0).Err() })
}

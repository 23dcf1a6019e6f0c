package e2e

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fanoutdb/fanout/test/harness"
)

// source returns a file of the repository.
func source(t *testing.T, path string) []byte {
	b, err := os.ReadFile(filepath.Join(root, path))
	require.NoError(t, err)
	return b
}

// A real Prometheus scrapes a cluster. Every panel and alert must find its
// metrics there, and the alerts on shards must follow what is done to the stores.
func TestDashboardAndAlerts(t *testing.T) {
	t.Parallel()
	prometheus, promtool := harness.Need(t, "prometheus"), harness.Need(t, "promtool")
	harness.MustRun(t, promtool, "check", "rules", filepath.Join(root, "deploy/alerts.yaml"))
	overrides := file(t, "overrides: {a: {max_global_series_per_user: 8, blocked_queries: [{pattern: costly}], metric_relabel_configs: [{source_labels: [__name__], regex: wild, action: drop}]}}")
	c, addr := small(t, "--alertmanager-url", newReceiver(t).URL, "--tenants", "--runtime-config.file", overrides), harness.FreeAddress(t)
	a := of(c.Client, "a")
	at := time.Now()
	member := func(metric, group, sender string) prompb.TimeSeries {
		return harness.Sample(at, 1, metric, "instance", "i", "cluster", group, "__replica__", sender)
	}
	a.Write(member("x", "pair", "a"), member("both", "pair", "a"), member("y", "pair", "b"), member("both", "pair", "b")).OK()
	a.Write(member("x", "crowd", "a"), member("y", "crowd", "b"), member("z", "crowd", "c"), member("x", "own", "c")).OK()
	a.Write(harness.Sample(at, 1, "wild")).OK()
	a.QueryRange("sum(x)", time.Now().Add(-time.Hour), time.Now(), time.Minute).OK()
	a.Strong().Query("sum(x)", time.Now()).OK()
	require.Error(t, a.Query("costly", at).Err())
	for _, n := range c.Nodes {
		harness.MustRun(t, "sh", "-c", promtool+" check metrics <"+file(t, "%s", c.Via(n.Name).Get("/metrics").OK().Body))
	}
	harness.Start(t, prometheus, "--config.file", file(t, "%s", scrapeConfig(c)), "--storage.tsdb.path", t.TempDir(), "--web.listen-address", addr)
	monitor := harness.NewClient(t, "http://"+addr)
	awaitValue(t, monitor, "sum(fanout_ready)", 4)
	awaitValue(t, monitor, "max(fanout_tenant_active_series)", 7)

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(source(t, "deploy/dashboard.json"), &dashboard))
	var rules struct {
		Groups []struct {
			Rules []struct{ Alert, Expr string }
		}
	}
	require.NoError(t, yaml.Unmarshal(source(t, "deploy/alerts.yaml"), &rules))
	var queries []string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.NewReplacer("$job", "fanout", "$__rate_interval", "1m").Replace(target.Expr))
		}
	}
	alerts := map[string]string{}
	for _, rule := range rules.Groups[0].Rules {
		alerts[rule.Alert], queries = rule.Expr, append(queries, rule.Expr)
	}
	for _, query := range queries {
		monitor.Query(query, time.Now()).OK()
		expr, err := parser.NewParser(parser.Options{}).ParseExpr(query)
		require.NoError(t, err)
		parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
			if selector, ok := node.(*parser.VectorSelector); ok {
				require.NotEmpty(t, monitor.Query(selector.Name+"[1h]", time.Now()).Matrix(), selector.Name) // the last scrape may have timed out
			}
			return nil
		})
	}

	awaitValue(t, monitor, "count("+alerts["FanoutTenantNearLimit"]+")", 1)
	for alert, want := range map[string][]string{
		"FanoutHAGroupCrowded":      {"a/crowd a", "a/crowd b", "a/crowd c"},
		"FanoutHASenderInTwoGroups": {"a/crowd c", "a/own c"},
	} {
		awaitValue(t, monitor, "count("+alerts[alert]+")", float64(len(want)))
		var named []string
		for _, s := range monitor.Query(alerts[alert], time.Now()).Vector() {
			named = append(named, string(s.Metric["group"]+" "+s.Metric["sender"]))
		}
		require.ElementsMatch(t, want, named)
	}

	awaitValue(t, monitor, `max(fanout_ingest_ha_sender_leads{group="a/pair",sender="a"}) - max(fanout_ingest_ha_sender_leads{group="a/pair",sender="b"})`, 1)

	for i, alert := range []string{"FanoutShardShort", "FanoutShardLeaderless", "FanoutShardLost"} {
		awaitValue(t, monitor, "absent("+alerts[alert]+")", 1)
		c.Signal(syscall.SIGKILL, fmt.Sprint("store-", i))
		awaitValue(t, monitor, alerts[alert], float64(len(c.Shards)))
	}
	awaitValue(t, monitor, "count("+alerts["FanoutNodeDown"]+")", 3)
}

func TestEveryCommandAndFlagIsDocumented(t *testing.T) {
	t.Parallel()
	manual, help := "", harness.MustRun(t, fanout("--help-long")...)
	pages, err := fs.Glob(os.DirFS(root), "docs/*.md")
	require.NoError(t, err)
	internals := regexp.MustCompile(`benchmarks|promises`)
	for _, page := range slices.DeleteFunc(pages, internals.MatchString) {
		manual += string(source(t, page))
	}
	for _, flag := range regexp.MustCompile(`(?m)^ {4}--(?:\[no-\])?([\w.-]+)`).FindAllStringSubmatch(help, -1) {
		require.True(t, strings.Contains(manual, "--"+flag[1]), "the manual lacks --%s", flag[1])
	}
	for _, command := range regexp.MustCompile(`(?m)^([a-z]+)( [-\[<].*)?$`).FindAllStringSubmatch(help, -1) {
		require.True(t, command[1] == "help" || strings.Contains(manual, "fanout "+command[1]), "the manual lacks fanout %s", command[1])
	}
}

package e2e

import (
	"fmt"
	"math"
	"net/url"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

// colourful counts the graph's pixels that are far from grey, which only lines are.
const colourful = `(c => c ? c.getContext("2d").getImageData(0, 0, c.width, c.height).data
	.filter((v, i, all) => i % 4 == 0 && all[i+3] > 128 && Math.abs(v - all[i+2]) > 80).length : 0)(document.querySelector("#result canvas"))`

// The node that owns a query computes its long ranges. So the page is asked on both nodes, for ranges that do not overlap.
func TestPageSaysWhoComputedAQuery(t *testing.T) {
	t.Parallel()
	harness.Need(t, "chromium")
	c := harness.Up(t, "--stores", "3", "--queries", "2")
	end := time.Now().Add(-time.Hour).Truncate(time.Hour)
	c.Backfill(harness.Series(end.Add(-2*time.Hour), time.Minute, 120, func(i int) float64 { return float64(i) }, "x")).OK()
	settle(t, c.Via("query-0"), c.Via("query-1"))
	var plans []string
	for node, end := range map[string]time.Time{"query-0": end, "query-1": end.Add(-65 * time.Minute)} {
		b := newBrowser(t, c.Via(node).URL)
		address := c.Via(node).URL + "/?" + url.Values{"g0.expr": {"max(x)"}, "g0.end_input": {end.UTC().Format(time.DateTime)}}.Encode()
		b.do(chromedp.Navigate(address))
		b.sees("#plan .exchange", "merge")
		plan := b.evaluate(`document.querySelector("#plan .exchange").textContent`)
		require.Contains(t, plan, "721 steps computed")
		plans = append(plans, plan)

		b.do(chromedp.Navigate(address))
		b.sees("#plan .exchange", "all from the cache")
	}
	require.Equal(t, 1, strings.Count(strings.Join(plans, ""), "computed on query-"), plans)
}

func TestPage(t *testing.T) {
	skipAmid(t, "retired", "it expects the page to show three stores, all healthy")
	t.Parallel()
	harness.Need(t, "chromium")
	c := small(t)
	var batch []prompb.TimeSeries
	for i, region := range []string{"eu", "us", "<img src=x>"} {
		counter := func(j int) float64 { return float64(100*(i+1)*j) + 500*math.Sin(float64(j)/9) }
		batch = append(batch, harness.Series(time.Now().Add(-80*time.Minute), 15*time.Second, 320, counter, "requests_total", "region", region))
	}
	c.Backfill(batch...).OK()
	b := newBrowser(t, c.URL)
	b.do(chromedp.Navigate(c.URL))
	b.sees("#health", fmt.Sprintf("3 stores, %d shards", len(c.Shards)))

	b.write("reque")
	b.sees(".cm-tooltip-autocomplete", "requests_total")

	const query = "sum by (region) (rate(requests_total[5m]))"
	b.write(query + kb.Enter)
	b.sees(".legend", `{region="<img src=x>"}{region="eu"}{region="us"}`)
	b.until(colourful+" > 1000", "true")
	b.sees("#plan .shards", "rate(requests_total[5m])")
	b.sees("#plan .exchange", "3 series")
	b.sees("#plan .exchange", "721 steps computed")
	b.sees("#cost", "between nodes")

	// The address alone brings the same view back.
	b.do(chromedp.Click(chromedp.CSS(".segments label:last-child")))
	b.sees("#result td", `{region="eu"}`)
	address := b.evaluate("location.href")
	b.do(chromedp.Navigate(c.URL+"/graph"), chromedp.Navigate(address))
	b.sees(".cm-content", query)
	b.sees("#result td", `{region="eu"}`)

	b.do(chromedp.Click(chromedp.CSS("#theme")))
	b.until("getComputedStyle(document.documentElement).colorScheme", "dark")

	b.write("requests_total offset banana" + kb.Enter)
	b.sees("#error", "parse error")
	b.sees(".cm-lintRange-error", "banana")
	b.until(`document.getElementById("answer").checkVisibility()`, "false")

	b.follow("#tabs", "Cluster")
	c.Signal(syscall.SIGSTOP, "store-1")
	b.sees(`.store.unreachable[data-name="store-1"]`, "unreachable")
	b.sees("#health", "1 of 3 stores down or behind; every shard answers")
	c.Signal(syscall.SIGCONT, "store-1")
	b.sees(`.store.serving[data-name="store-1"]`, "store-1")
}

func TestPageLeadsFromAnAlertToItsRuleAndQueryAndBack(t *testing.T) {
	t.Parallel()
	harness.Need(t, "chromium")
	c := small(t, noOffset, "--web.route-prefix", "/under", "--rule-files", file(t, `
groups:
- name: a&b <i>
  interval: 1s
  rules:
  - {alert: Slow, expr: vector(2), for: 1h}
  - {alert: "Hot #1", expr: vector(4711), annotations: {summary: "<img src=x>", trap: "javascript:alert(1)", runbook: "http://127.0.0.1/hot"}}
  - {record: clash, expr: 'label_replace(vector(1), "a", "1", "", "") or vector(2)', labels: {a: same}}
`))
	b := newBrowser(t, c.URL+"/under")
	b.do(chromedp.Navigate(c.URL + "/under/"))
	b.follow("#tabs", "Rules and alerts")
	b.sees("#view .badge", "firing,pending")
	b.sees("#view tr", "summary <img src=x>")
	b.counts("#view img", 0)
	require.Equal(t, "http://127.0.0.1/hot", b.evaluate(`[...document.querySelectorAll(".annotation a")]`))

	b.follow("#view", "Hot #1")
	b.sees("#view article", "a&b <i>")
	b.follow("#view article", "vector(4711)")
	b.sees(".legend", "{}")
	b.evaluate("history.back()")
	b.follow("#view article", "its alerts")
	b.sees("#view .states", "all 1")
	b.evaluate("history.back()")
	b.follow("#view article", "a&b <i>")
	b.sees("#view .badge", "failing,firing,pending")
	b.sees("#view .note", "same labelset")

	b.follow("#tabs", "Query") // A tab is as it was left.
	b.sees(".cm-content", "vector(4711)")
}

func TestPageNamesTheTenantDashboardAndPanelOfACost(t *testing.T) {
	t.Parallel()
	harness.Need(t, "chromium")
	c := small(t, "--tenants")
	for i, tenant := range []string{"ruby", "jade"} {
		of(c.Client, tenant).Write(harness.Sample(time.Now(), float64(4711+i), "x")).OK()
		grafana := of(c.Strong(), tenant).With("X-Dashboard-Uid", fmt.Sprint("uid", i)).With("X-Dashboard-Title", "<b>Shop").With("X-Panel-Id", "7")
		grafana.Query("sum(x)", time.Now()).OK()
	}
	b := newBrowser(t, c.URL)
	b.do(chromedp.Navigate(c.URL + "/alerts"))
	b.sees("#messages", "This cluster has tenants")
	b.follow("#tabs", "Usage")
	b.sees("#view td.wide", "jade")
	b.sees("#view td.wide", "ruby")
	b.follow("#views", "Panels")
	b.sees("#view tr", "ruby<b>Shopuid0panel 7sum(x)1")
	b.sees("#view tr", "jade<b>Shopuid1panel 7sum(x)1")

	b.follow("#view", "uid1")
	b.sees("#view .filters", "dashboard uid1")
	b.counts("#view tbody tr", 1)
	b.follow("#view", "sum(x)")
	b.do(chromedp.Click(chromedp.CSS(".segments label:last-child")))
	b.sees("#result td", "4712")

	b.evaluate("history.go(-3)") // to the operator's view
	b.sees("#view tr", "ruby<b>Shop")
}

func TestPageOfAnEmptyClusterSaysWhyEachListIsEmpty(t *testing.T) {
	t.Parallel()
	harness.Need(t, "chromium")
	c := small(t)
	b := newBrowser(t, c.URL)
	for address, text := range map[string]string{
		"alerts": "No alert", "rules": "--rule-files", "rules?view=groups": "--rule-files", "rules?rule=gone&page=-3": "no such rule",
		"usage?view=dashboards": "X-Dashboard-Uid", "usage?view=panels": "X-Panel-Id", "usage?view=running": "running no query",
		"usage?view=labels&sort=odd": "no labels", "cluster?view=odd&search=(": "Nothing matches", "cluster?view=replicas&shard=9": "no such replica",
	} {
		b.do(chromedp.Navigate(c.URL + "/" + address))
		b.sees("#view .empty", text)
	}
}

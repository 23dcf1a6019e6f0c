package e2e

// The page with more rules and stores than a test can afford to run. A mock serves the API's own types.

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/api/web"
	"github.com/fanoutdb/fanout/internal/rules"
)

// mockedPage opens a browser on the page, whose API has fixed data by path. While down is set, a proxy answers 502.
func mockedPage(t *testing.T, data map[string]any) (b browser, url string, down *atomic.Bool) {
	mux, down := http.NewServeMux(), new(atomic.Bool)
	web.Register(mux)
	mux.HandleFunc("GET /api/v1/{path...}", func(w http.ResponseWriter, r *http.Request) {
		reply, known := data[r.PathValue("path")]
		if down.Load() || !known {
			http.Error(w, "<h1>Bad Gateway</h1>", http.StatusBadGateway)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(map[string]any{"data": reply}) // The browser may have left.
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return newBrowser(t, server.URL), server.URL, down
}

// manyGroups returns groups of 100 rules. The last rule fires, and the one before it is pending.
func manyGroups(n int) []rules.GroupStatus {
	groups := make([]rules.GroupStatus, n)
	for g := range groups {
		groups[g] = rules.GroupStatus{Name: "EmbeddedExporter", File: fmt.Sprintf("/etc/fanout/rules/team-%d/embedded-exporter.yml", g), Node: "query-0", Phase: "current", Interval: 60}
		for i := range 100 {
			groups[g].Rules = append(groups[g].Rules, rules.RuleStatus{
				Name:           fmt.Sprintf("KubernetesStatefulsetUpdateNotRolledOutInReasonableTime%05d", 100*g+i),
				Query:          `sum by (namespace) (rate(prometheus_target_scrapes_sample_duplicate_timestamp_total{job="kube-state-metrics"}[5m])) > 0`,
				Labels:         labels.FromStrings("severity", "critical", "team", fmt.Sprintf("t%03d", g)),
				LastEvaluation: time.Now(), Alerting: &rules.Alerting{State: "inactive"},
			})
		}
	}
	groups[n-1].Rules[98].State, groups[n-1].Rules[99].State = "pending", "firing"
	return groups
}

func TestPageHas25000RulesWithinReach(t *testing.T) {
	t.Parallel()
	b, url, down := mockedPage(t, map[string]any{"rules": map[string]any{"groups": manyGroups(250)}})
	b.do(chromedp.Navigate(url + "/rules"))
	b.sees(".pager", "1–100 of 25,000")
	b.counts("#view tbody tr", 100)
	b.sees("#view .badge", "firing,pending,inactive")
	background := func(selector string) string {
		return b.evaluate(fmt.Sprintf("getComputedStyle(document.querySelector(%q)).backgroundColor", selector))
	}
	require.NotEqual(t, background(".badge.firing"), background(".badge.pending"))
	for _, width := range []int64{360, 800, 1024, 1300} {
		b.do(chromedp.EmulateViewport(width, 800))
		b.fits()
	}

	b.follow("#view th", "rule")
	b.follow(".pager", "Last")
	b.sees("#view tr:last-child", "Time24999")
	b.do(chromedp.Navigate(b.evaluate("location.href")))
	b.sees("#view tr:last-child", "Time24999")

	// By keyboard: search, go past Refresh and "all", and choose "firing".
	b.search("TEAM=t249 critical")
	b.sees(".states", "all 100firing 1pending 1inactive 98")
	b.do(chromedp.KeyEvent(kb.Tab + kb.Tab + kb.Tab + kb.Enter))
	b.counts("#view tbody tr", 1)
	require.Equal(t, "firing 1", b.evaluate("document.activeElement.textContent"))
	b.evaluate("history.go(-2)")
	b.sees(".pager", "24,901–25,000")
	require.Empty(t, b.evaluate(`document.getElementById("search").value`))

	// After a failure the old list stays, and is marked as old.
	b.follow("#views", "Groups")
	down.Store(true)
	b.do(chromedp.Click(chromedp.CSS("#refresh")))
	b.sees("#messages", "502: <h1>Bad Gateway</h1>")
	b.sees("#view.stale .pager", "of 250")
	down.Store(false)
	b.do(chromedp.Click(chromedp.CSS("#refresh")))
	b.counts("#messages p, .stale", 0)
}

func TestPageMaps402StoresOnOneScreen(t *testing.T) {
	t.Parallel()
	cluster := api.ClusterStatus{Cluster: "large", Node: "query-0", Shards: 402}
	for i := range 402 {
		store := api.StoreStatus{Name: fmt.Sprint("store-", i), Zone: string("abc"[i%3]), Reachable: i != 200}
		for j := range 3 {
			store.Replicas = append(store.Replicas, api.ReplicaStatus{Shard: i - i%3 + j, Serving: store.Reachable, Leader: store.Reachable && j == i%3, LagSeconds: new(0.3)})
		}
		cluster.Stores = append(cluster.Stores, store)
	}
	cluster.Stores[30].Replicas[1].Problem = "its disk is full"
	b, url, _ := mockedPage(t, map[string]any{"status/cluster": cluster})
	b.do(chromedp.EmulateViewport(360, 800), chromedp.Navigate(url+"/cluster"))
	b.counts(".cells a", 402)
	b.fits()
	b.do(chromedp.EmulateViewport(1300, 800))
	b.fits()
	require.Equal(t, "800", b.evaluate("document.documentElement.scrollHeight"))
	b.sees("#health", "1 shard without a leader")
	b.sees(".store > a", "store-30,store-200")

	b.follow("#view .note", "200")
	b.sees("#view .badge", "follows,follows,unreachable")
	b.evaluate("history.back()")
	b.follow(".store", "store-30")
	b.sees("#view tr", "behind31store-30a0.3 sits disk is full")
	b.evaluate("history.back()")
	b.counts(".cells a", 402)
	b.search("store-39 zone=a")
	b.sees(".store > a", "store-39,store-390,store-393,store-396,store-399")
}

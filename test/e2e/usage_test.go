package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	client "github.com/prometheus/client_golang/api"
	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/test/harness"
)

// withCulprit starts a cluster in which one job has grown from 10 series to 5,000 within the hour, and one client has queried it.
func withCulprit(t *testing.T) *harness.Cluster {
	c, now := harness.Up(t, "--stores", "3", "--queries", "2"), time.Now()
	var all []prompb.TimeSeries
	for i := range 5000 {
		all = append(all, harness.Sample(now.Add(-time.Minute), 1, "clicks", "job", "shop", "user", fmt.Sprint(i)))
	}
	for i := range 30 {
		all = append(all, harness.Series(now.Add(-70*time.Minute), time.Minute, 70, func(int) float64 { return 1 }, "up", "job", "node", "instance", fmt.Sprint(i)))
	}
	for i := range 10 {
		all = append(all, harness.Sample(now.Add(-65*time.Minute), 1, "clicks", "job", "shop", "user", fmt.Sprint(i)))
	}
	c.Backfill(append(all, harness.Sample(now.Add(-5*time.Hour), 1, "ended"))...).OK()
	c.Via("query-1").With("X-Grafana-User", "ann").Query("sum(clicks)", now).OK()
	c.Via("query-0").With("X-Grafana-User", "ann").Uncached().Query("sum(clicks)", now).OK()
	return c
}

func TestTheLargestAndTheCostliest(t *testing.T) {
	t.Parallel()
	c := withCulprit(t)
	client, err := client.NewClient(client.Config{Address: c.URL})
	require.NoError(t, err)
	status, err := v1.NewAPI(client).TSDB(t.Context(), v1.WithLimit(3))
	require.NoError(t, err)
	require.Equal(t, 5030, status.HeadStats.NumSeries)
	require.Equal(t, []v1.Stat{{Name: "clicks", Value: 5000}, {Name: "up", Value: 30}}, status.SeriesCountByMetricName)
	require.Equal(t, []v1.Stat{{Name: "__name__=clicks", Value: 5000}, {Name: "job=shop", Value: 5000}, {Name: "__name__=up", Value: 30}}, status.SeriesCountByLabelValuePair)
	require.Equal(t, v1.Stat{Name: "__name__", Value: 5000*14 + 30*10}, status.MemoryInBytesByLabelName[0])
	require.Equal(t, v1.Stat{Name: "user", Value: 5000}, status.LabelValueCountByLabelName[0])
	require.Equal(t, 5034, status.HeadStats.NumLabelPairs)
	require.NotContains(t, c.Get("/api/v1/status/tsdb").OK().Body, "warnings")
	require.Equal(t, v1.Stat{Name: "instance", Value: 30}, status.LabelValueCountByLabelName[1])

	costs := c.Get("/api/v1/status/costs").OK().Body
	require.Contains(t, costs, `{"name":"sum(clicks)","requests":2,`)
	require.Contains(t, costs, `{"name":"ann","requests":2,`)
}

func TestPageShowsTheCulprit(t *testing.T) {
	t.Parallel()
	harness.Need(t, "chromium")
	c := withCulprit(t)
	b := newBrowser(t, c.URL)
	b.do(chromedp.Navigate(c.URL + "/usage"))
	for view, row := range map[string]string{"Metrics": "clicks5,000+4,990+5,000", "Jobs": "node30+0+30", "Queries": "sum(clicks)2", "Clients": "ann2"} {
		b.follow("#views", view)
		b.sees("#view tr", row)
	}
	for _, step := range [][3]string{{"Metrics", "clicks", `{job="shop"}5000`}, {"Jobs", "node", "up30"}, {"Labels", "user", "clicks5000"}} {
		b.follow("#tabs", "Usage")
		b.follow("#views", step[0])
		b.follow("#view td", step[1])
		b.sees("#result tr", step[2])
	}
}

func TestCostsAddUpByDashboardAndPanelWhoeverAsks(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3", "--queries", "2")
	c.Write(harness.Sample(time.Now(), 1, "x")).OK()
	const panels = 25
	for panel := range panels {
		for _, node := range []string{"query-0", "query-1"} {
			grafana := c.Via(node).Strong().Uncached().With("X-Grafana-User", "user of "+node).With("X-Dashboard-Uid", "shop").With("X-Dashboard-Title", "Caf%C3%A9")
			grafana.With("X-Panel-Id", fmt.Sprint(panel)).With("X-Panel-Title", "5% "+strings.Repeat("é", 500)).Query(fmt.Sprint("sum(x) + ", panel), time.Now()).OK()
		}
	}
	var usual, all api.Costs
	c.Get("/api/v1/status/costs").OK().Data(&usual)
	require.Len(t, usual.Panels, 20)
	c.Get("/api/v1/status/costs", "limit", "200").OK().Data(&all)
	require.Len(t, all.Panels, panels)
	require.Len(t, all.Dashboards, 1)
	var seconds float64
	for _, p := range all.Panels {
		want := api.Cost{Name: "shop", Title: "Café", Panel: p.Panel, PanelTitle: "5% " + strings.Repeat("é", 48), Query: "sum(x) + " + p.Panel, Requests: 2, CPUSeconds: p.CPUSeconds}
		require.Equal(t, want, p)
		seconds += p.CPUSeconds
	}
	require.EqualValues(t, 2*panels, all.Dashboards[0].Requests)
	require.InEpsilon(t, seconds, all.Dashboards[0].CPUSeconds, 1e-9)
	require.ErrorContains(t, c.Get("/api/v1/status/costs", "limit", "-1").Err(), "limit must be non-negative")
}

func TestTheReportNamesARunawayLabelOnSmallStores(t *testing.T) {
	t.Parallel()
	c, now := small(t, "--memory-limit", "128MiB", "--query-memory-limit", "1GiB"), time.Now()
	for batch := range 30 { // Each shard's distinct values take more than half of its store's memory for queries.
		var series []prompb.TimeSeries
		for i := range 3000 {
			series = append(series, harness.Sample(now, 1, "requests", "job", "web", "url", fmt.Sprintf("%d/%01000d", batch, i)))
		}
		harness.Eventually(t, func() error { return c.Write(series...).Err() })
	}
	var status v1.TSDBResult
	reply := c.Strong().Get("/api/v1/status/tsdb").OK()
	reply.Data(&status)
	require.Regexp(t, `"warnings":\["the values of the labels \[.*url.* their number is an estimate`, reply.Body)
	require.Equal(t, []v1.Stat{{Name: "requests", Value: 90_000}}, status.SeriesCountByMetricName)
	require.Equal(t, "url", status.LabelValueCountByLabelName[0].Name)
}

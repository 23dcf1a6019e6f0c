package e2e

// Open bugs in what the API and the page count.

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/api/web"
	"github.com/fanoutdb/fanout/test/harness"
	"github.com/fanoutdb/fanout/test/known"
)

func TestKnownCountsOfManySeries(t *testing.T) {
	t.Parallel()
	const metrics = 1100
	c := harness.Up(t, "--max-query-series", "100")
	var batch []prompb.TimeSeries
	for i := range metrics {
		batch = append(batch, harness.Sample(time.Now().Add(-10*time.Second), 1, fmt.Sprint("m", i), "job", "app"))
	}
	c.Write(batch...).OK()

	// It comes first, since the other reads every metric.
	t.Run("the bill counts all unread series, or warns", func(t *testing.T) {
		var bill api.Bill
		reply := c.Strong().Get("/api/v1/status/bill").OK()
		reply.Data(&bill)
		require.EqualValues(t, metrics, bill.Series)
		known.Bug(t, "PW3", func(t known.T) {
			if bill.UnreadSeries != metrics {
				require.Contains(t, reply.Body, `"warnings"`, "%d of %d series are called unread", bill.UnreadSeries, metrics)
			}
		})
	})
	t.Run("federation keeps to the budget of series", func(t *testing.T) {
		require.Equal(t, http.StatusUnprocessableEntity, c.Strong().Query(`count({job="app"})`, time.Now()).Code)
		status := c.Strong().Get("/federate", "match[]", `{job="app"}`).Code
		known.Bug(t, "XZ6", func(t known.T) { require.Equal(t, http.StatusUnprocessableEntity, status) })
	})
}

// pageOfReply opens an address of a page whose node has one reply to every request of the API.
func pageOfReply(t *testing.T, address, reply string) browser {
	t.Parallel()
	harness.Need(t, "chromium")
	mux := http.NewServeMux()
	web.Register(mux)
	for _, pattern := range []string{"POST /api/v1/{path}", "GET /api/v1/status/tsdb"} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprint(w, reply)
		})
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	b := newBrowser(t, server.URL)
	b.do(chromedp.Navigate(server.URL + address))
	return b
}

// planOfTwins returns the text of the plan of a query with two like stages. Each has read 42 series, from one of six shards.
func planOfTwins(t *testing.T) string {
	const stage = `{"op": "gather", "where": "root", "detail": "x", "fragment": "x", "steps": 9, "inputs": [{"op": "scan", "where": "shards", "detail": "x", "steps": 9}]}`
	const run = `{"fragment": "x", "skippedShards": 5, "steps": 9, "seconds": 1, "series": 42, "fragments": 1, "hedges": 0, "networkBytes": 0}`
	b := pageOfReply(t, "/query?g0.expr=x", fmt.Sprintf(`{"data": {"plan": {"op": "binary", "where": "root", "detail": "/", "steps": 9, "inputs": [%s, %[1]s]},
		"stats": {"timings": {"evalTotalTime": 1}, "fanout": {"series": 84, "shards": 6, "skippedShards": 10, "fragments": 2, "networkBytes": 0, "cachedSteps": 0, "hedges": 0,
		"stages": [%s, %[2]s]}}, "resultType": "matrix", "result": []}}`, stage, run))
	b.sees("#plan .exchange", "computed")
	return b.evaluate(`document.querySelector("#plan").textContent`)
}

func TestKnownThePlanNamesTheShardsThatWereAsked(t *testing.T) {
	plan := planOfTwins(t)
	known.Bug(t, "PW1", func(t known.T) { require.NotContains(t, plan, "× 6") })
}

func TestKnownLikeStagesShowTheirOwnCosts(t *testing.T) {
	plan := planOfTwins(t)
	known.Bug(t, "PW2", func(t known.T) { require.Contains(t, plan, "42 series") })
}

func TestKnownThePageSaysThatACountIsAnEstimate(t *testing.T) {
	b := pageOfReply(t, "/usage?view=labels", `{"warnings": ["their number is an estimate"],
		"data": {"headStats": {"numSeries": 5}, "labelValueCountByLabelName": [{"name": "request_id", "value": 7}]}}`)
	b.sees("td", "request_id")
	messages := b.evaluate(`document.querySelector("#messages").textContent`)
	known.Bug(t, "PW4", func(t known.T) { require.Contains(t, messages, "estimate") })
}

package e2e

// What the page shows of odd answers, and of a node that hangs.

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api/web"
	"github.com/fanoutdb/fanout/test/harness"
)

// oddPage opens an address of a page whose node has one odd series. It hangs on the query `hangs`, and when it counts series.
func oddPage(t *testing.T, address string) browser {
	t.Parallel()
	harness.Need(t, "chromium")
	mux := http.NewServeMux()
	web.Register(mux)
	mux.HandleFunc("POST /api/v1/{path}", func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("query") == "hangs" {
			<-r.Context().Done()
		}
		stages := "[]"
		if r.FormValue("query") == "joins" {
			stages = `[{"fragment": "x", "joined": true, "steps": 9, "seconds": 1, "series": 42, "fragments": 1, "hedges": 0, "networkBytes": 0}]`
		}
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"data": {"plan": {"op": "gather", "where": "root", "detail": "x", "fragment": "x", "steps": 9}, "stats": {"timings": {"evalTotalTime": 0}, "fanout": {
			"series": 0, "shards": 0, "fragments": 0, "networkBytes": 0, "cachedSteps": 0, "hedges": 0, "stages": %s}}, "resultType": "matrix", "result": [
			{"metric": {"time": %q, "step": %q}, "values": [[1, "+Inf"], [3, "NaN"]], "histograms": [[2, {"count": "1", "sum": "1"}]]}]}}`,
			stages, r.FormValue("time"), r.FormValue("step"))
	})
	mux.HandleFunc("GET /api/v1/status/tsdb", func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	b := newBrowser(t, server.URL)
	b.do(chromedp.Navigate(server.URL + address))
	return b
}

func TestPageListsFloatsAndHistogramsInTheOrderOfTime(t *testing.T) {
	oddPage(t, "/query?g0.expr=x&g0.tab=table").sees("#result td", "+Inf @ 1\nhistogram: count 1, sum 1 @ 2\nNaN @ 3")
}

func TestPageSaysWhatItCannotDraw(t *testing.T) {
	oddPage(t, "/query?g0.expr=x").sees("#result", "not drawn: 2")
}

func TestPageGoesByTheTimeOfPrometheussLink(t *testing.T) {
	oddPage(t, "/query?g0.expr=x&g0.tab=table&g0.moment_input=1970-01-01+00:01:40").sees("#result td", `time="100"`)
}

func TestPageGoesByTheStepOfPrometheussLink(t *testing.T) {
	oddPage(t, "/query?g0.expr=x&g0.res_type=fixed&g0.res_step=300").sees(".legend", `step="300"`)
}

func TestPageShowsNoAnswerOfAnotherQuery(t *testing.T) {
	b := oddPage(t, "/query?g0.expr=x&g0.tab=table")
	b.sees("#result td", "+Inf")
	b.write("hangs" + kb.Enter)
	b.until(`document.getElementById("answer").checkVisibility()`, "false")
}

func TestPageAsksOnceForAChangedField(t *testing.T) {
	b := oddPage(t, "/query?g0.expr=x")
	b.sees(".legend", `step="5"`)
	b.evaluate(`(ask => { window.asked = []; window.fetch = (url, o) => (/query_range/.test(url) && asked.push(o.body.get("step")), ask(url, o)) })(window.fetch)`)
	step := chromedp.CSS("[name=step_input]")
	b.do(chromedp.Click(step), chromedp.KeyEvent("7"+kb.Enter))
	b.sees(".legend", `step="7"`)
	b.do(chromedp.Click(step), chromedp.KeyEvent(kb.End+"0"), chromedp.Click(chromedp.CSS("#ask button")))
	b.sees(".legend", `step="70"`)
	b.do(chromedp.Click(chromedp.CSS("#ask button")))
	require.Equal(t, "7,70,70", b.evaluate("asked"), "the last is a wish to ask again")
}

func TestPageSaysThatItsRequestJoinedAnother(t *testing.T) {
	b := oddPage(t, "/query?g0.expr=joins")
	b.sees("#plan small", "9 steps computed for another request")
	b.sees("#cost div", "series read42")
}

func TestPageSaysThatAListDoesNotLoad(t *testing.T) {
	oddPage(t, "/usage?view=metrics").sees("#messages", "has not answered for 30 s")
}

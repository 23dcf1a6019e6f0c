package e2e

// What the page shows of odd answers, and of a node that hangs.

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api/web"
	"github.com/fanoutdb/fanout/test/harness"
)

func reply(w http.ResponseWriter, stages, resultType, series string) {
	w.Header().Set("Content-Type", "application/json")
	fmt.Fprintf(w, `{"data": {"plan": {"op": "gather", "where": "root", "detail": "x", "fragment": "x", "steps": 9}, "stats": {"timings": {"evalTotalTime": 0}, "fanout": {
		"series": 0, "shards": 0, "fragments": 0, "networkBytes": 0, "cachedSteps": 0, "hedges": 0, "stages": %s}}, "resultType": %q, "result": [%s]}}`, stages, resultType, series)
}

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
		if low, high, ok := strings.Cut(r.FormValue("query"), " to "); ok {
			start, _ := strconv.Atoi(r.FormValue("start"))
			reply(w, "[]", "matrix", fmt.Sprintf(`{"values": [[%d, %q]]}, {"metric": {"a": "b"}, "values": [[%d, %q]]}`, start, low, start+600, high))
			return
		}
		switch r.FormValue("query") {
		case "buckets":
			reply(w, "[]", "vector", `{"histogram": [2, {"count": "3", "sum": "1", "buckets": [[3, "-1", "1", "1"], [0, "1", "2", "2"]]}]}`)
			return
		case "infinite":
			reply(w, "[]", "matrix", `{"histograms": [[2, {"count": "+Inf", "sum": "+Inf"}]]}`)
			return
		case `"äöü" + oops`:
			http.Error(w, "1:12: parse error", http.StatusBadRequest)
			return
		}
		stages := "[]"
		if r.FormValue("query") == "joins" {
			stages = `[{"fragment": "x", "joined": true, "steps": 9, "seconds": 1, "series": 42, "fragments": 1, "hedges": 0, "networkBytes": 0}]`
		}
		reply(w, stages, "matrix", fmt.Sprintf(`{"metric": {"time": %q, "step": %q}, "values": [[1, "+Inf"], [3, "NaN"]], "histograms": [[2, {"count": "1", "sum": "1"}]]}`,
			r.FormValue("time"), r.FormValue("step")))
	})
	mux.HandleFunc("GET /api/v1/status/tsdb", func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	b := newBrowser(t, server.URL)
	b.do(chromedp.Navigate(server.URL + address))
	return b
}

// ask shows a query as the back button would, without loading the page again.
func (b browser) ask(query, tab string) {
	b.evaluate(fmt.Sprintf(`(history.pushState(null, "", "?g0.tab=%s&g0.expr=%s"), dispatchEvent(new Event("popstate")))`, tab, url.QueryEscape(query)))
}

func TestPageListsFloatsAndHistogramsInTheOrderOfTime(t *testing.T) {
	oddPage(t, "/query?g0.expr=x&g0.tab=table").sees("#result td", "+Inf @ 1\nhistogram: count 1, sum 1 @ 2\nNaN @ 3")
}

func TestPageSaysWhatItCannotDraw(t *testing.T) {
	b := oddPage(t, "/query?g0.expr=x")
	b.sees("#result", "not drawn: 2")
	b.ask("infinite", "graph")
	b.sees("#result", "not drawn: 1")
	b.ask("buckets", "table")
	b.sees("#result td", "sum 1\n[-1, 1]: 1\n(1, 2]: 2")
}

func TestPageHasTicksThatDifferAndAreWhole(t *testing.T) {
	b := oddPage(t, "/query")
	b.evaluate(`(draw => CanvasRenderingContext2D.prototype.fillText = function (text, x, y) {
		if (this.textAlign === "right") ticks.set(y, x < this.measureText(text).width ? "cut" : text)
		draw.call(this, text, x, y)
	})(CanvasRenderingContext2D.prototype.fillText) && 1`)
	for query, want := range map[string]string{"7e10 to 8e10": "G", "1799000000 to 1799003600": "1.799", "0.999991 to 0.999999": "0.99999", "1.5e15 to 1.5000001e15": "e+15"} {
		b.evaluate(`(window.ticks = new Map()).size`)
		b.ask(query, "graph")
		b.until(`ticks.size > 1`, "true")
		ticks := strings.Split(b.evaluate(`[...ticks.values()].join()`), ",")
		require.Contains(t, ticks[len(ticks)/2], want)
		require.NotContains(t, ticks, "cut")
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(ticks))), len(ticks), ticks)
	}
}

func TestPageTakesOnlyClearTimes(t *testing.T) {
	b := oddPage(t, "/query")
	until := func(text string) {
		b.do(chromedp.Navigate(b.evaluate("location.origin") + "/query?g0.expr=x&g0.tab=table&g0.end_input=" + url.QueryEscape(text)))
	}
	for text, want := range map[string]string{" Now": `time=""`, "1970-01-02": `time="86400"`, "1970-01-01T02:00+01:00": `time="3600"`} {
		until(text)
		b.sees("#result td", want)
	}
	for _, text := range []string{"10/01/2027", "2027-02-31", "1", "2027-13-01"} {
		until(text)
		b.sees("#error", "is not a time")
	}
}

func TestPageShowsThatAQueryRunsAndStopsIt(t *testing.T) {
	b := oddPage(t, "/query?g0.expr=hangs")
	b.sees("#running", "Running for")
	b.do(chromedp.Click(chromedp.CSS("#stop")))
	b.sees("#notes", "Stopped")
	b.until(`document.getElementById("running").checkVisibility()`, "false")
}

func TestPageKeepsALinksQueriesAndAChosenSeries(t *testing.T) {
	b := oddPage(t, "/query?g0.expr=x&g1.expr=1+to+2")
	b.follow("#notes", "Show the next")
	b.sees(".legend", `a="b"`)
	b.do(chromedp.Click(chromedp.CSS(".legend button + button")))
	b.ask("3 to 4", "graph")
	b.until(`location.search.includes("3+to+4") && document.getElementById("answer").checkVisibility() && document.querySelector(".legend .off").textContent`, "{}")
	b.ask(`"äöü" + oops`, "graph")
	b.sees(".cm-lintRange", "oops")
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

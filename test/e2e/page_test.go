package e2e

import (
	"context"
	"fmt"
	"math"
	"net/url"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

// A browser is a tab of headless Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context
}

// newBrowser fails the test if a page throws, or asks for anything outside origin.
func newBrowser(t *testing.T, origin string) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(harness.Need(t, "chromium")), chromedp.NoSandbox,
		chromedp.WindowSize(1300, 1100), chromedp.StartTimeout(harness.Patience),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, end := chromedp.NewExecAllocator(context.Background(), options...)
	var mu sync.Mutex
	var offences []string
	ctx, _ = chromedp.NewContext(ctx, chromedp.WithListener(func(event any) {
		mu.Lock()
		defer mu.Unlock()
		switch e := event.(type) {
		case *runtime.EventExceptionThrown:
			offences = append(offences, e.ExceptionDetails.Exception.Description)
		case *network.EventRequestWillBeSent:
			if !strings.HasPrefix(e.Request.URL, origin+"/") && !strings.HasPrefix(e.Request.URL, "data:") {
				offences = append(offences, e.Request.URL)
			}
		}
	}))
	t.Cleanup(func() {
		end()
		mu.Lock()
		defer mu.Unlock()
		require.Empty(t, offences)
	})
	require.NoError(t, chromedp.Do(ctx))
	return browser{t, ctx}
}

func (b browser) do(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, harness.Patience)
	defer cancel()
	require.NoError(b.t, chromedp.Do(ctx, actions...))
}

// write replaces the editor's text, key by key.
func (b browser) write(keys string) {
	b.t.Helper()
	b.do(chromedp.Click(chromedp.CSS(".cm-content")), chromedp.KeyEvent("a", chromedp.KeyModifiers(kb.ModifierCtrl)), chromedp.KeyEvent(kb.Backspace+keys))
}

func (b browser) evaluate(expression string) string {
	b.t.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	require.NoError(b.t, err)
	return text
}

// until waits for a JavaScript expression, as text, to contain want.
func (b browser) until(expression, want string) {
	b.t.Helper()
	harness.Eventually(b.t, func() error {
		if got := b.evaluate(expression); !strings.Contains(got, want) {
			return fmt.Errorf("%s is %q, without %q", expression, got, want)
		}
		return nil
	})
}

// sees waits for visible elements that have the text wanted.
func (b browser) sees(selector, want string) {
	b.t.Helper()
	b.until(fmt.Sprintf("[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.textContent)", selector), want)
}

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
	b.sees("#health", "3 stores, 3 shards")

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

	c.Signal(syscall.SIGSTOP, "store-1")
	b.sees(`.store.lost[data-name="store-1"]`, "unreachable")
	b.sees("#health", "1 of 3 stores down or behind; every shard answers")
	c.Signal(syscall.SIGCONT, "store-1")
	b.sees(`.store.well[data-name="store-1"]`, "store-1")
}

package e2e

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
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
		got, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")")) // It fails while another page loads.
		if err == nil && !strings.Contains(got, want) {
			return fmt.Errorf("%s is %.2000q, without %q", expression, got, want)
		}
		return err
	})
}

// sees waits for visible elements that have the text wanted.
func (b browser) sees(selector, want string) {
	b.t.Helper()
	b.until(fmt.Sprintf("[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.textContent)", selector), want)
}

// follow clicks the first visible link under a selector that has the text.
func (b browser) follow(selector, text string) {
	b.t.Helper()
	b.until(fmt.Sprintf("(a => (a?.click(), !!a))([...document.querySelectorAll(%q)].find(a => a.checkVisibility() && a.textContent.includes(%q)))", selector+" a", text), "true")
}

// search presses the shortcut and types. The shortcut is not a KeyEvent, which types its character even if the page has prevented that.
func (b browser) search(words string) {
	b.t.Helper()
	b.evaluate(`dispatchEvent(new KeyboardEvent("keydown", {key: "/"}))`)
	b.do(chromedp.KeyEvent(words))
}

// counts waits until a selector has n elements.
func (b browser) counts(selector string, n int) {
	b.t.Helper()
	b.until(fmt.Sprintf("`<${document.querySelectorAll(%q).length}>`", selector), fmt.Sprintf("<%d>", n))
}

// fits fails if the page or a table needs sideways scrolling, or a word is split over two lines.
func (b browser) fits() {
	b.t.Helper()
	require.Empty(b.t, b.evaluate(`(() => {
		const faults = [...document.querySelectorAll("html, .sideways")].filter(e => e.scrollWidth > e.clientWidth).map(e => e.tagName + " overflows");
		const texts = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT), range = new Range();
		while (texts.nextNode()) for (const word of texts.currentNode.data.matchAll(/[A-Z]?[a-z]+|\d+/g)) {
			range.setStart(texts.currentNode, word.index);
			range.setEnd(texts.currentNode, word.index + word[0].length);
			if (new Set([...range.getClientRects()].filter(r => r.width).map(r => r.top)).size > 1) faults.push(word[0]);
		}
		return faults;
	})()`), b.evaluate("[location.href, innerWidth]"))
}

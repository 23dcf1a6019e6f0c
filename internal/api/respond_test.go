package api

import (
	"io"
	"net/http/httptest"
	"net/url"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// parseInCall parses a query as an endpoint would, and then calls parsed.
func parseInCall(t *testing.T, text string, parsed func(*call)) {
	request := httptest.NewRequest("GET", "/?query="+url.QueryEscape(text), nil)
	c := &call{Request: request, account: budget.NewPool("node", 1<<30).Open()}
	require.NoError(t, c.run(func(c *call) error {
		_, err := plan.AllFeatures.Parser().ParseExpr(text)
		parsed(c)
		return err
	}))
}

func memory() (heap, stacks int64) {
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int64(m.TotalAlloc), int64(m.StackInuse)
}

func TestNestingIsReservedBeforeItIsParsed(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for _, text := range []string{
		strings.Repeat("-", 3000) + "a",
		strings.Repeat("a+", 1000) + "a",
		strings.Repeat("a^", 1000) + "a",
		strings.Repeat("(", 2000) + "a" + strings.Repeat(")", 2000),
	} {
		runtime.GC()
		heapBefore, stacksBefore := memory()
		var taken, reserved int64
		parseInCall(t, text, func(c *call) {
			heap, stacks := memory()
			taken, reserved = heap-heapBefore+stacks-stacksBefore, c.account.Held()
		})
		require.Less(t, taken, reserved, text[:10])
	}
}

func TestADeepQueryLeavesNoStackBehind(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	runtime.GC()
	_, before := memory()
	parseInCall(t, strings.Repeat("-", 3000)+"a", func(*call) {})
	require.Eventually(t, func() bool {
		_, after := memory()
		return after-before < 512<<10
	}, 10*time.Second, time.Millisecond)
}

func TestTheTextOfALongRowIsReserved(t *testing.T) {
	grid := steps.Grid{Start: 1_700_000_000_123, Step: 1000, Len: 11_000}
	rows := []steps.Row{{Floats: slices.Repeat([]float64{1.0 / 3}, grid.Len)}}
	e := &encoder{out: io.Discard, account: budget.NewPool("node", 1<<30).Open()}
	e.table(grid, rows)
	require.NoError(t, e.err)
	require.InEpsilon(t, cap(e.b)+headBytes*cap(e.heads)+4*cap(e.bounds), e.account.Held(), 0.2)
}

func TestALongLabelIsEncodedInPieces(t *testing.T) {
	var out strings.Builder
	e := &encoder{out: &out}
	e.label(strings.Repeat("\x01a", 1<<18))
	require.Less(t, cap(e.b), 2*flushBytes)
	e.flush()
	require.True(t, out.String() == `"`+strings.Repeat(`\u0001a`, 1<<18)+`"`)
}

package api

import (
	"net/http/httptest"
	"net/url"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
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

func TestOnlyALargeReplyWaitsForACore(t *testing.T) {
	table := func(rows, points int) *steps.Table {
		return &steps.Table{Grid: steps.Grid{Len: points}, Rows: make([]steps.Row, rows)}
	}
	native := table(1, 1)
	native.Rows[0].Histograms = make([]*histogram.FloatHistogram, 1)
	require.True(t, isSmall(table(15, 1008)))
	for _, large := range []*steps.Table{nil, table(100, 1008), table(5000, 1), native} {
		require.False(t, isSmall(large))
	}
}

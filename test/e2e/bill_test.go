package e2e

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/test/harness"
)

func TestTheBillNamesTheMetricsThatNobodyReads(t *testing.T) {
	t.Parallel()
	harness.Need(t, "chromium")
	rules := file(t, `groups: [{name: g, interval: 1s, rules: [{alert: A, expr: by_rule > 1}]}]`)
	c, now := harness.Up(t, "--stores", "3", "--queries", "2", "--rule-files", rules), time.Now()
	for _, name := range []string{"by_query", "by_pattern", "by_rule", "by_federation", "by_engine", "only_listed"} {
		c.Write(harness.Sample(now, 1, name, "job", "j")).OK()
	}
	c.Write(harness.Sample(now, 1, "only_listed", "job", "k")).OK()
	other := c.Via("query-1").Strong()
	other.Query(`sum(by_query) + count({__name__=~"by_pat.*"}) + count({job="j"})`, now).OK()
	other.Query("by_engine[5m]", now).OK()
	other.Get("/federate", "match[]", "by_federation").OK()
	other.Get("/api/v1/series", "match[]", "only_listed").OK()

	var bill api.Bill
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		bill = api.Bill{}
		c.Strong().Get("/api/v1/status/bill").OK().Data(&bill)
		require.EqualValues(t, 2, bill.UnreadSeries, "%+v", bill)
		require.Positive(t, bill.CPUSeconds)
	}, harness.Patience, 200*time.Millisecond)
	require.EqualValues(t, 7, bill.Series)
	require.Equal(t, "only_listed", bill.Metrics[0].Name)
	require.Zero(t, bill.Metrics[0].LastRead)
	require.Positive(t, bill.LastUnnamedRead)
	require.LessOrEqual(t, bill.Since, now.Unix())

	b := newBrowser(t, c.URL)
	b.do(chromedp.Navigate(c.URL + "/usage?view=bill"))
	b.sees("#view", "2 series are of metrics that nobody has read")
	b.search("unread")
	b.counts("#view tbody tr", 1)
	b.sees("#view tbody tr", "only_listed")
}

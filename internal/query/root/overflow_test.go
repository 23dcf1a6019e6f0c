package root_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/querytest"
	"github.com/fanoutdb/fanout/test/suite"
)

func TestAggregationsAreCutToFitTheStores(t *testing.T) {
	var text strings.Builder
	for i := range 4000 {
		fmt.Fprintf(&text, "x{instance=\"host-%d:9100\",url=\"%d%s\"} %d+1x6\n", i, i, strings.Repeat("/items", 200), i)
	}
	samples := parseSamples(t, text.String(), 300_000)
	c, j := loaded(t, 3, samples), newJudge(t, samples)
	c.Uncached, c.StoreBytes = true, func(*plan.Fragment) int64 { return 2 << 20 }
	for _, query := range []string{
		`topk(10, sum by (url) (x))`,
		`count(sum without (instance) (x))`,
		`topk(10, quantile by (url) (0.5, x))`,
		`sum(x * on (url) group_left max by (url) (x))`,
		`topk(10, sum by (page) (label_replace(x, "page", "$1", "url", "(.*)/items")))`,
		`avg by (digit) (label_replace(x, "digit", "$1", "url", "(.).*"))`,
	} {
		ask(t, c, j, suite.Query{Text: query, Start: 600_000, End: 600_000})
		ask(t, c, j, suite.Query{Text: query, Start: 600_000, End: 900_000, Step: 100_000})
	}
}

func TestWhatNoCutCanFitIsRefusedByTheStore(t *testing.T) {
	c := loaded(t, 3, parseSamples(t, `x{i="1"} 1+1x30`+"\n", 60_000))
	c.Uncached, c.StoreBytes = true, func(*plan.Fragment) int64 { return 2 << 20 }
	_, err := c.Ask(halfHour(`sum by (i) (max_over_time(x[20m:1ms]))`))
	require.ErrorContains(t, err, "but a store allows")
}

// The stores here have room only for small partitions, and some of those differ in how small they must be.
func TestRunningOutOfMemoryChangesNoAnswer(t *testing.T) {
	var cut, bySeries int
	for seed := range uint64(4) {
		g := newGenerator(seed)
		samples, roomy, cramped := g.samples(), querytest.New(t, 2, seed), querytest.New(t, 3, seed)
		for _, c := range []*querytest.Cluster{roomy, cramped} {
			c.Load(samples)
			c.Uncached = true
		}
		cramped.StoreBytes = func(f *plan.Fragment) int64 {
			if p := f.Partition; f.Root != nil && !f.SizeOnly && (p.Count < 4 || p.Count == 4 && p.Index == 2) {
				return 64
			}
			return 1 << 30
		}
		for i := range queriesPerWorld {
			q := g.query()
			if i%2 == 0 {
				q.Text = fmt.Sprintf(`%s by (derived) (label_replace(%s, "derived", "$1", "instance", ".*(.)"))`, pick(g, "sum", "avg", "max", "count", "stddev"), q.Text)
			}
			want, wantErr := roomy.Ask(q)
			got, err := cramped.Ask(q)
			if budget.IsTooLarge(err) {
				continue
			}
			require.Equal(t, wantErr == nil, err == nil, "%+v: %v, %v", q, wantErr, err)
			require.Equal(t, fmt.Sprint(bytesOf(want), want.Warnings, want.Infos), fmt.Sprint(bytesOf(got), got.Warnings, got.Infos), "%+v", q)
			if sent := cramped.Sent; len(sent) > 0 && sent[0].Partition.Count > 0 {
				if cut++; !sent[0].Root.Keeps(sent[0].Partition.Key) {
					bySeries++
				}
			}
		}
	}
	require.Greater(t, bySeries, 20)
	require.Greater(t, cut-bySeries, 20)
}

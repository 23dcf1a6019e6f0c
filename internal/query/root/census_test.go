package root_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/querytest"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/test/suite"
)

// One job's series come only after the censuses were taken.
func TestSkippingShardsChangesNoByte(t *testing.T) {
	t.Run("by censuses", func(t *testing.T) { testSkipping(t, false) })
	t.Run("by censuses and summaries", func(t *testing.T) { testSkipping(t, true) })
}

func testSkipping(t *testing.T, summarized bool) {
	some, skipped := 1+*worlds/6, 0
	for seed := *firstWorld; seed < *firstWorld+some; seed++ {
		g := newGenerator(seed + 1)
		c := querytest.New(t, 16, seed)
		c.Skipper, c.Summarized = root.NewSkipper(1), summarized
		for shard := range 9 { // A census is used only if summaries leave over half of the shards.
			c.Unsummarized.Add(1 + shard)
		}
		skipped += askAsACrowd(t, g, c, g.views, func(s promql.Sample) bool { return s.Metric.Get("job") == "y" })
	}
	t.Log(skipped)
	require.Greater(t, skipped, 30*int(some), "too few shards are skipped")
}

func TestACensusServesOnlyItsOwnTenants(t *testing.T) {
	c := querytest.New(t, 16, 0)
	c.Skipper, c.Summarized = root.NewSkipper(1), false
	for i, owner := range []string{"a", "b", "b"} {
		c.Load([]promql.Sample{{Metric: labels.FromStrings("__name__", "up", "job", "j", "host", fmt.Sprint(i), tenant.StoredLabel, owner)}})
	}
	bubble.Test(t, func(t *testing.T) {
		for i, names := range []string{"a", "b", "a|b"} {
			c.Options.Tenants, _ = tenant.Parse(names, heir)
			for at := range int64(10) {
				answer, err := c.Ask(suite.Query{Text: `up{job="j"}`, Start: at, End: at})
				require.NoError(t, err)
				require.Len(t, answer.Value, i+1)
			}
			require.Positive(t, c.Sent[0].Skip.Len())
		}
	})
}

func TestAFragmentGoesOnlyToTheShardsThatHaveItsSeries(t *testing.T) {
	const shards, hour = 24, 3600_000
	c := querytest.New(t, shards, 0)
	c.Skipper, c.Summarized = root.NewSkipper(1), false
	load := func(name, job string, at int64, hosts int) {
		for i := range hosts {
			c.Load([]promql.Sample{{Metric: labels.FromStrings("__name__", name, "job", job, "host", fmt.Sprint(at, i)), T: at, F: 1}})
		}
	}
	bubble.Test(t, func(t *testing.T) {
		// ask asks at ever new times, and returns the shards that were asked the last time.
		at := int64(4 * hour)
		ask := func(text string, want float64) (asked int) {
			for range 20 {
				at++
				answer, err := c.Ask(suite.Query{Text: text, Start: at, End: at})
				require.NoError(t, err)
				require.Equal(t, want, answer.Value.(promql.Vector)[0].F, text)
			}
			return shards - c.Sent[slices.IndexFunc(c.Sent, func(f *plan.Fragment) bool { return f.Root != nil })].Skip.Len()
		}
		load("up", "a", at, 2)
		load("up", "b", at, 3)
		load("down", "c", at-1, 4)
		load("up", "a", -hour, 5)
		require.LessOrEqual(t, ask(`count(up{job="a"})`, 2), 3)
		require.LessOrEqual(t, ask(`count(up{job=~"(a|b)"})`, 5), 6)
		require.LessOrEqual(t, ask(`count(up{job="a"} or down{job="c"})`, 6), 7)
		require.LessOrEqual(t, ask(`count(last_over_time(up{job="a"}[6h]))`, 7), 8)
		require.Equal(t, 1, ask(`sum(up{job="none"} or vector(9))`, 9))
		require.Equal(t, shards, ask(`count(up{zone=~"|a"})`, 5))
		require.Equal(t, shards, ask(`count(up{job="a"}) + count(up{job="b"})`, 5), "two reads of a shard must see one state")
		load("up", "a", at, 6)
		require.LessOrEqual(t, ask(`count(up{job="a"})`, 8), 9)
	})
}

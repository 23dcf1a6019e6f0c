package ingest

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/upgrade"
	"github.com/fanoutdb/fanout/internal/store/shard"

	"github.com/prometheus/prometheus/model/value"
)

// The standby has a series of its own, which is set aside. It then takes over, so the other's own series is swept.
func TestAPairIsRuledOnUntilTheUpgradeIsFinished(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startClusterAt(t, version.V3)
		scrape := func(sender string, v float64, own ...string) int {
			series := []prompb.TimeSeries{point("i", time.Now().Truncate(time.Second).UnixMilli(), v)}
			for _, name := range own {
				series = append(series, point("i", series[0].Samples[0].Timestamp, v))
				series[len(series)-1].Labels[0].Value = name
			}
			return c.write(from("east", sender, series...)...).Code
		}
		untilNext := func(d time.Duration) { time.Sleep(time.Until(time.Now().Truncate(d).Add(d))) }
		for i := range 40 {
			untilNext(5 * time.Second)
			require.Equal(t, http.StatusNoContent, scrape("a", 1, "both", "only_a"))
			untilNext(time.Second)
			if i >= 20 {
				require.Equal(t, http.StatusAccepted, scrape("b", 2, "both", "only_b"))
			} else if i >= 15 {
				require.Equal(t, http.StatusAccepted, scrape("b", 2, "both"))
			}
		}
		c.requireStored(map[string][]float64{"i": slices.Repeat([]float64{1}, 40)})
		require.Equal(t, 2.0, c.lastValue("", "only_b"))
		for range 12 {
			untilNext(5 * time.Second)
			untilNext(time.Second)
			scrape("b", 2, "both", "only_b")
		}
		require.Equal(t, 2.0, c.lastValue("", "up"))
		require.True(t, value.IsStaleNaN(c.lastValue("", "only_a")))

		require.NoError(t, c.router.leaders.Peers.Version().Raise(version.V4))
		require.Equal(t, http.StatusNoContent, scrape("a", 1))
		require.Equal(t, http.StatusNoContent, scrape("b", 2))
		hasGroups := func() bool {
			var p upgrade.Pairs
			for _, r := range c.Stores[0].Shards() {
				require.NoError(t, r.CountPairs(&p))
			}
			return p.HasGroups
		}
		require.True(t, hasGroups())
		time.Sleep(12 * time.Minute)
		require.False(t, hasGroups(), "the rulings have the labels of targets, which no deletion would take for good")
	})
}

// Some target's state changes every 3 s, so the standby always has a sample that is set aside.
func TestSamplesThatAreSetAsideAreSoonDecidedAfterAnUpgrade(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, began := startClusterAt(t, version.V3), time.Now()
		states := map[string]string{}
		scrapeFor := func(d time.Duration) {
			for end := time.Now().Add(d); time.Now().Before(end); {
				for _, sender := range []string{"a", "b"} {
					time.Sleep(time.Until(time.Now().Truncate(7500 * time.Millisecond).Add(7500 * time.Millisecond)))
					var series []prompb.TimeSeries
					for i := range 20 {
						add := func(state string, v float64) {
							s := point(fmt.Sprint(i), time.Now().UnixMilli(), v)
							if s.Labels = append(s.Labels, prompb.Label{Name: "job", Value: "app"}); state != "" {
								s.Labels[0].Value, s.Labels = "state", append(s.Labels, prompb.Label{Name: "v", Value: state})
							}
							series = append(series, s)
						}
						state, key := fmt.Sprint((int(time.Since(began).Seconds())+3*i)/60), fmt.Sprint(sender, i)
						add("", 1)
						add(state, 1)
						if last := states[key]; last != "" && last != state {
							add(last, math.Float64frombits(value.StaleNaN))
						}
						states[key] = state
					}
					c.write(from("east", sender, series...)...)
				}
			}
		}
		pending := func() bool { return slices.ContainsFunc(c.Stores[0].Shards(), (*shard.Replica).HAPending) }
		scrapeFor(time.Minute)
		require.True(t, pending())
		require.NoError(t, c.router.admin.RaiseVersion(t.Context(), c.watch("query-1"), version.V5))
		require.NoError(t, c.router.leaders.Peers.Version().Raise(version.V5))
		scrapeFor(time.Minute)
		require.False(t, pending())
	})
}

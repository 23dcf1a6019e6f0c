package ingest

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// from gives series the external labels of a sender of an HA group.
func from(group, sender string, series ...prompb.TimeSeries) []prompb.TimeSeries {
	for i := range series {
		series[i].Labels = append(series[i].Labels, prompb.Label{Name: "cluster", Value: group}, prompb.Label{Name: "__replica__", Value: sender})
	}
	return series
}

func TestQueryNodesKeepTheSameSender(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startCluster(t)
		nodes, want := []*cluster{c, c.withRouter()}, map[string][]float64{}
		now := func() int64 { return time.Now().UnixMilli() }
		var last int64
		for i := range 20 {
			last = now()
			requireStatus(t, http.StatusNoContent, nodes[i%2].write(from("east", "a", spread(last, 1, want)...)...))
			requireStatus(t, http.StatusAccepted, nodes[i/2%2].write(from("east", "b", spread(last+1, 2, nil)...)...))
			time.Sleep(time.Second)
		}
		require.Equal(t, 10*30.0, testutil.ToFloat64(c.router.metrics.standby))

		leader := c.leaderOf(0)
		leader.Deaf.Store(true)
		for nodes[1].write(from("east", "b", spread(now(), 2, nil)...)...).Code == http.StatusAccepted {
			require.Less(t, now()-last, int64(30_000))
			time.Sleep(time.Second)
		}
		leader.Deaf.Store(false)

		// The first sender comes back, to the node that has not heard of the takeover. Only the start of its buffer is kept.
		requireStatus(t, http.StatusNoContent, c.write(from("east", "a", spread(last+1000, 3, want)...)...))
		requireStatus(t, http.StatusAccepted, c.write(from("east", "a", slices.Concat(spread(last+2000, 4, want), spread(last+12_000, 5, nil), spread(now(), 6, nil))...)...))
		spread(0, 2, want)
		c.requireStored(want)
	})
}

func TestPairAtAMinuteKeepsEveryTarget(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startCluster(t)
		for minute := range 3 {
			for i, pause := range []time.Duration{10, 20, 10, 20} {
				sender, target := []string{"a", "b"}[i/2], []string{"first", "second"}[i%2]
				c.write(from("east", sender, point(target, time.Now().UnixMilli(), float64(10*minute+i/2)))...)
				time.Sleep(pause * time.Second)
			}
		}
		c.requireStored(map[string][]float64{"first": {0, 10, 20}, "second": {0, 10, 20}})
	})
}

func TestBacklogFillsTheElectedSendersHole(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startCluster(t), time.Now().UnixMilli()
		var a, b []prompb.TimeSeries
		for i := range int64(20) { // The late window is short, so these lie ahead.
			if b = append(b, point("i", now+i*15_000+7000, 2)); i < 3 || i >= 17 {
				a = append(a, point("i", now+i*15_000, 1))
			}
		}
		requireStatus(t, http.StatusNoContent, c.write(from("east", "a", a...)...))
		requireStatus(t, http.StatusAccepted, c.write(from("east", "b", b...)...))
		c.requireStored(map[string][]float64{"i": slices.Concat([]float64{1, 1, 1}, slices.Repeat([]float64{2}, 12), []float64{1, 1, 1})})
	})
}

func TestSenderWhoseSamplesAreRefusedIsDeposed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startCluster(t)
		requireStatus(t, http.StatusNoContent, c.write(from("east", "a", point("i", time.Now().UnixMilli(), 1))...))
		for range 10 {
			time.Sleep(2 * time.Second)
			requireStatus(t, http.StatusBadRequest, c.write(from("east", "a", point("i", time.Now().UnixMilli()-day, 1))...))
			c.write(from("east", "b", point("i", time.Now().UnixMilli(), 2))...)
		}
		requireStatus(t, http.StatusNoContent, c.write(from("east", "b", point("i", time.Now().UnixMilli()+1, 2))...))
	})
}

func TestSeriesWithoutAClusterLabelKeepsItsReplicaLabel(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startCluster(t), time.Now().UnixMilli()
		requireStatus(t, http.StatusNoContent, c.write(slices.Concat(
			from("", "x", point("i", now, 1)), from("east", "x", point("i", now, 2)), from("", "y", point("i", now, 3)))...))
		c.requireStored(map[string][]float64{"ix": {1}, "i": {2}, "iy": {3}})
	})
}

func TestUnrelatedSendersInOneGroupAreBothStored(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startCluster(t), time.Now().UnixMilli()
		requireStatus(t, http.StatusNoContent, c.write(from("elasticsearch", "eu-0", point("eu", now, 1))...))
		requireStatus(t, http.StatusNoContent, c.write(from("elasticsearch", "us-0", point("us", now, 2))...))
		c.requireStored(map[string][]float64{"eu": {1}, "us": {2}})
	})
}

func TestBackfillNeverGets202(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startCluster(t), time.Now().UnixMilli()
		requireStatus(t, http.StatusNoContent, c.write(from("east", "a", point("i", now, 3))...))
		requireStatus(t, http.StatusNoContent, c.backfill(from("east", "b", point("i", now-day, 1))...))
		reply := c.backfill(from("east", "b", point("i", now-day/2, 2), point("i", now+1, 4))...)
		requireStatus(t, http.StatusBadRequest, reply)
		require.Regexp(t, `refused 1 .*another sender's samples`, reply.Body.String())
		c.requireStored(map[string][]float64{"i": {1, 2, 3}})
	})
}

func TestOneRequestFromSeveralSenders(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startCluster(t), time.Now().UnixMilli()
		requireStatus(t, http.StatusAccepted, c.write(slices.Concat(
			from("east", "a", point("east", now, 1)), from("east", "b", point("east", now+1, 2)),
			from("west", "b", point("west", now, 3)), from("east", "", point("no replica", now, 5)))...))

		reply := c.write(slices.Concat(
			from("east", "a", point("east", now+day, 6), point("east", now+20_000, 7)),
			from("east", strings.Repeat("x", 513), point("east", now, 8)))...)
		requireStatus(t, http.StatusBadRequest, reply)
		require.Regexp(t, `(?s)refused 2 .*at most 512 bytes.*too far in the future`, reply.Body.String())

		// The sample of tomorrow has not kept the standby out until then.
		time.Sleep(time.Minute)
		requireStatus(t, http.StatusNoContent, c.write(from("east", "c", point("east", now+60_000, 9))...))
		c.requireStored(map[string][]float64{"east": {1, 7, 9}, "west": {3}, "no replica": {5}})
	})
}

// Most of the new series are the first of their target on their shard, and other groups have the same targets.
func TestAStandbyStartsNoSeriesOnAnyShard(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, now := startCluster(t), time.Now().UnixMilli()
		requireStatus(t, http.StatusNoContent, c.write(from("west", "b", spread(now, 1, nil)...)...))
		requireStatus(t, http.StatusAccepted, c.write(from("west", "c", spread(now+1, 1, nil)...)...))
		for _, group := range []string{"north", "east", "south", "centre"} {
			requireStatus(t, http.StatusNoContent, c.write(from(group, "a", spread(now+500, 1, nil)...)...))
		}
		fresh := func() []prompb.TimeSeries {
			series := spread(now+1000, 1, nil)
			for i := range series {
				series[i].Labels = append(series[i].Labels, prompb.Label{Name: "version", Value: "2"})
			}
			return series
		}
		requireStatus(t, http.StatusAccepted, c.write(from("west", "c", fresh()...)...))
		requireStatus(t, http.StatusNoContent, c.write(from("west", "b", fresh()...)...))
	})
}

// decidingShard returns the shard of three that decides for a group.
func decidingShard(group string) int {
	return topology.ShardOf(labels.FromStrings("cluster", group), 3)
}

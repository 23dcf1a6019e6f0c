package store_test

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/storage/pairs/pairstest"
	"github.com/fanoutdb/fanout/test/known"
)

// steadily returns one value of some series of the group c, at an interval.
func steadily(v float64, from, to, interval int64, series ...string) (all []haSample) {
	for t := from; t < to; t += interval {
		for _, one := range series {
			all = append(all, haSample{Sent: pairstest.Sent{Sample: pairstest.Sample{T: t, V: v}, Labels: parseSeries(one + " cluster=c")}})
		}
	}
	return all
}

// ofPods returns the series of a metric that a sender has of 40 pods.
func ofPods(metric, sender string) (series []string) {
	for pod := range 40 {
		series = append(series, fmt.Sprintf("%s job=app pod=%d __replica__=%s", metric, pod, sender))
	}
	return series
}

func (c *haCluster) accept(serve func(*ingest.Router, http.ResponseWriter, *http.Request), samples ...[]haSample) {
	reply := c.post(serve, slices.Concat(samples...))
	require.Equal(c.t, http.StatusNoContent, reply.Code, reply.Body.String())
}

func (c *haCluster) writeAll(samples ...[]haSample) {
	c.accept((*ingest.Router).ServeWrite, samples...)
}

func freshAt(text string, at int64) query.Request {
	return query.Request{Text: text, Start: at, End: at, Options: query.Options{Strong: true, NoStore: true}}
}

// distinctAt returns the values that an instant query gives, once each and in order.
func (c *haCluster) distinctAt(text string, at int64) []float64 {
	return slices.Compact(slices.Sorted(maps.Values(pointsOf(c.ask(freshAt(text, at)).Value))))
}

// restoreFromEarlier restores shard 1 from an earlier backup, and the others as they are.
func (c *haCluster) restoreFromEarlier(earlier [][]byte, fillEarlier func(int, string) error, startNode func() *haNode) {
	time.Sleep(time.Second)
	bases, fillLater := c.Stores[0].BackUp(c.t)
	bases[1] = earlier[1]
	folder := (&watched{loaded: &loaded{Cluster: c.Cluster, t: c.t}}).restorer(bases, func(id int, dir string) error {
		if id == 1 {
			return fillEarlier(id, dir)
		}
		return fillLater(id, dir)
	})
	for _, n := range c.nodes {
		n.close()
	}
	for _, s := range c.Stores {
		s.Stop()
	}
	for i := range c.Stores {
		c.Restart(c.t, i, folder(i))
	}
	c.awaitStores()
	c.nodes[0] = startNode()
	c.nodes[1] = c.nodes[0]
}

// Both senders are punctual. The leader's scrapes of one target begin to fail, and the standby's do not.
func TestKnownWhatARuleReadsOfAPairStaysTrue(t *testing.T) {
	const interval, offset, text = 30 * second, 30 * second, "sum(sessions) or vector(0)"
	var read, later []float64
	bubble.Test(t, func(t *testing.T) {
		c, cut := startHACluster(t, 0), time.Now().UnixMilli()-4*interval
		scrape := func(from, to int64, leader ...[]haSample) {
			c.writeAll(slices.Concat(leader...), steadily(1, from, to, 2*second, "up job=quick __replica__=a", "up job=quick __replica__=b"),
				steadily(1, from+7*second, to, interval, "up job=web __replica__=b", "sessions job=web __replica__=b"))
		}
		failures := func(from, to int64) []haSample { return steadily(0, from, to, interval, "up job=web __replica__=a") }
		scrape(cut-10*interval, cut, steadily(1, cut-10*interval, cut, interval, "up job=web __replica__=a", "sessions job=web __replica__=a"))
		scrape(cut, cut+2*interval, failures(cut, cut+2*interval), steadily(pairstest.Marker(cut).V, cut, cut+1, interval, "sessions job=web __replica__=a"))
		at := cut + 2*interval - offset
		read = c.distinctAt(text, at)
		scrape(cut+2*interval, cut+4*interval, failures(cut+2*interval, cut+4*interval))
		later = c.distinctAt(text, at)
	})
	require.Equal(t, []float64{1}, later)
	known.Bug(t, "XT3", func(t known.T) { require.Equal(t, later, read) })
}

// Each backfilled sample shows in place of the leader's that comes 6 s later. The edge of retention falls between two such.
func TestKnownExpiryLeavesAPairsWindowInsideRetentionAlone(t *testing.T) {
	var before, after []float64
	bubble.Test(t, func(t *testing.T) {
		const hour, text = 60 * minute, "count_over_time(x[1h])"
		c, edge := startHACluster(t, 0), (time.Now().UnixMilli()/hour-1)*hour
		from, to := edge-30*minute, edge+hour
		c.writeAll(steadily(1, from+3*second, to, 15*second, "x __replica__=a"), steadily(1, from+8*second, to, 15*second, "x __replica__=b"))
		c.accept((*ingest.Router).ServeBackfill, steadily(1, from-3*second, to, 15*second, "x"))
		c.change("late-window", "30s")
		time.Sleep(20 * time.Second)
		before = c.distinctAt(text, to)
		c.change("retention", (time.Since(time.UnixMilli(edge)) - time.Minute).Truncate(time.Second).String())
		time.Sleep(5 * time.Second)
		require.Empty(t, c.distinctAt(text, edge-1), "the hour before has expired")
		after = c.distinctAt(text, to)
	})
	known.Bug(t, "XC4", func(t known.T) { require.Equal(t, before, after) })
}

// The sender a leads at the backup, and b has taken over since. Each sends its own value.
func TestKnownARestoredShardFollowsTheSameHALeader(t *testing.T) {
	var values []float64
	bubble.Test(t, func(t *testing.T) {
		c, start := startHACluster(t, 0), time.Now().UnixMilli()-20*minute
		ofA := func(from, to int64) []haSample {
			return steadily(1, start+from*minute, start+to*minute, 15*second, ofPods("x", "a")...)
		}
		ofB := func(from, to int64) []haSample {
			return steadily(2, start+from*minute+7*second, start+to*minute, 15*second, ofPods("x", "b")...)
		}
		c.writeAll(ofA(0, 5), ofB(0, 5))
		time.Sleep(time.Second)
		earlier, fill := c.Stores[0].BackUp(t)
		c.writeAll(ofB(5, 19), ofA(8, 19))
		require.Equal(t, []float64{2}, c.distinctAt("x", start+19*minute))
		c.restoreFromEarlier(earlier, fill, c.startNode)
		c.writeAll(ofA(19, 20), ofB(19, 20))
		values = c.distinctAt("x", start+20*minute)
	})
	require.Contains(t, values, 2.0)
	known.Bug(t, "XK7", func(t known.T) { require.Equal(t, []float64{2}, values) })
}

// The files of dropped writes have both senders' samples, with their replica labels.
func TestKnownABackfillOfAPairsStoredSamplesCountsOnce(t *testing.T) {
	var before, after []float64
	bubble.Test(t, func(t *testing.T) {
		const text = "count_over_time(x[15m])"
		c, now := startHACluster(t, 0), time.Now().UnixMilli()
		scrapes := func(from, to int64) []haSample {
			return append(steadily(1, from, to, 15*second, "x __replica__=a"), steadily(1, from+7*second, to, 15*second, "x __replica__=b")...)
		}
		c.writeAll(scrapes(now-10*minute, now))
		before = c.distinctAt(text, now)
		c.accept((*ingest.Router).ServeBackfill, scrapes(now-5*minute, now-4*minute))
		after = c.distinctAt(text, now)
	})
	require.Equal(t, []float64{40}, before)
	known.Bug(t, "SE6", func(t known.T) { require.Equal(t, before, after) })
}

// A series of a day that is now cold returns, and the standby scrapes it 3 s before the leader.
func TestKnownAPairsPresentIsReadWithoutTheBucket(t *testing.T) {
	var read error
	bubble.Test(t, func(t *testing.T) {
		cold := startChilled(t, 0)
		c := &haCluster{Cluster: cold.Cluster, haDrawing: drawHA(0, time.Now().UnixMilli()), t: t}
		useNode := func() {
			n := cold.node(0)
			c.nodes[0] = &haNode{n.Node, n.router, n.close}
			c.nodes[1] = c.nodes[0]
		}
		useNode()
		scrape := func(metric string, from, to, leadersLag int64) {
			c.writeAll(steadily(1, from+leadersLag, to, 15*second, metric+" __replica__=a"), steadily(1, from, to, 15*second, metric+" __replica__=b"))
		}
		then := time.Now().UnixMilli()
		scrape("up", then, then+3*minute, 0)
		scrape("errors", then+minute, then+3*minute, 0)
		cold.passDays(3)
		useNode()
		cold.set(settings.LocalRetentionName, 1)
		cold.awaitCold()
		cold.setFaults(func(bucketRequest) bucketFault { return refuses })
		now := time.Now().UnixMilli()
		scrape("up", now, now+9*minute, 0)
		for _, metric := range []string{"errors", "fresh"} {
			scrape(metric, now+9*minute-5*second, now+9*minute, 3*second)
		}
		require.Equal(t, []float64{1}, c.distinctAt("fresh", now+9*minute))
		if _, read = c.anyNode().Query(t.Context(), freshAt("errors", now+9*minute), nil); read != nil {
			require.ErrorContains(t, read, "bucket")
		}
		cold.setFaults(nil)
	})
	known.Bug(t, "SE5", func(t known.T) { require.NoError(t, read) })
}

// A pair's series are deleted, and begin again in their job's window. Shard 1 goes back to before that, and hands its copies over.
func TestKnownCopiesThatAreHandedOverKeepTheirLeader(t *testing.T) {
	var values []float64
	bubble.Test(t, func(t *testing.T) {
		c, then := startHACluster(t, 0), time.Now().UnixMilli()-100*minute
		startNode := func() *haNode {
			n := (&routed{Cluster: c.Cluster, t: t}).startNode()
			require.Eventually(t, n.Ready, time.Minute, 100*time.Millisecond)
			return &haNode{n.Node, n.router, n.close}
		}
		for _, n := range c.nodes {
			n.close()
		}
		c.nodes[0] = startNode()
		c.nodes[1] = c.nodes[0]
		scrape := func(from, to int64) {
			c.writeAll(steadily(2, from, to, 15*second, ofPods("x", "b")...), steadily(1, from+20*second, to, 15*second, ofPods("x", "a")...))
		}
		c.change(settings.PlacementName, "hash")
		scrape(then, then+10*minute)
		c.change("late-window", "30s")
		time.Sleep(20 * time.Second)
		require.Equal(t, []float64{2}, c.distinctAt("x", then+8*minute))
		earlier, fill := c.Stores[0].BackUp(t)
		c.change(settings.PlacementName, "windows")
		c.deleteSeries("x")
		scrape(time.Now().UnixMilli(), time.Now().UnixMilli()+minute)
		c.restoreFromEarlier(earlier, fill, startNode)
		time.Sleep(30 * time.Second)
		values = c.distinctAt("x", then+8*minute)
	})
	require.NotEmpty(t, values)
	known.Bug(t, "XZ11", func(t known.T) { require.Equal(t, []float64{2}, values) })
}

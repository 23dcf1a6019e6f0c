package e2e

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/util/teststorage"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/test/harness"
)

func TestBytesBetweenNodesFollowGroupsAndStepsNotSeries(t *testing.T) {
	t.Parallel()
	c := small(t)
	const minutes = 400
	start := time.Now().Add(-24 * time.Hour).Truncate(time.Hour)
	for name, n := range map[string]int{"few": 200, "many": 2000} {
		var batch []prompb.TimeSeries
		for i := range n {
			value := func(j int) float64 { return float64(j*(i+1) + j*j%7) }
			batch = append(batch, harness.Series(start, time.Minute, minutes, value, name, "i", fmt.Sprint(i), "four", fmt.Sprint(i%4), "twenty", fmt.Sprint(i%20)))
		}
		c.Backfill(batch...).OK()
	}
	// Each store that is asked sends a partial, so only runs that ask one store compare.
	cost := func(metric, by string, step time.Duration) (s harness.Stats) {
		harness.Eventually(t, func() error {
			s = c.Uncached().QueryRange(fmt.Sprintf("sum by (%s) (rate(%s[5m]))", by, metric), start, start.Add(minutes*time.Minute), step).Stats()
			if s.Fragments != 1 {
				return fmt.Errorf("the query takes %d fragments", s.Fragments)
			}
			return nil
		})
		return s
	}
	base, moreSeries := cost("few", "four", 4*time.Minute), cost("many", "four", 4*time.Minute)
	require.Equal(t, len(c.Shards), base.Shards)
	require.Equal(t, 10*base.Series, moreSeries.Series)
	require.InEpsilon(t, base.NetworkBytes, moreSeries.NetworkBytes, 0.1, "ten times the series")
	require.InEpsilon(t, 5*base.NetworkBytes, cost("few", "twenty", 4*time.Minute).NetworkBytes, 0.2, "five times the groups")
	require.InEpsilon(t, 4*base.NetworkBytes, cost("few", "four", time.Minute).NetworkBytes, 0.2, "four times the steps")
}

func TestAverageOverUnequalShards(t *testing.T) {
	t.Parallel()
	c := small(t)
	start := time.Now().Add(-time.Hour).Truncate(time.Minute)
	room := []int{1, 10, 1000} // series for each shard
	var batch []prompb.TimeSeries
	for i := 0; len(batch) < 1011; i++ {
		if shard := topology.ShardOf(labels.FromStrings("i", fmt.Sprint(i)), len(room)); room[shard] > 0 {
			room[shard]--
			batch = append(batch, harness.Series(start, time.Minute, 30, func(j int) float64 { return math.Pow10(6-3*shard) + float64(i*j)/7 }, "x", "i", fmt.Sprint(i)))
		}
	}
	c.Write(batch...).OK()
	prometheus := reference(t, batch)
	prometheus.agrees(c.Strong(), "avg(x)", start, start.Add(40*time.Minute), time.Minute)
	c.Signal(syscall.SIGKILL, c.Zone("a")...)
	harness.Eventually(t, func() error { return c.Strong().Query("x", start).Err() })
	prometheus.agrees(c.Strong().Uncached(), "avg(x)", start, start.Add(40*time.Minute), time.Minute)
}

// Wherever the query is split, some counter resets exactly there, and one
// sample to either side. No chunk crosses midnight, which the range does.
func TestResetsAtTimeSplitsAndBlockBoundaries(t *testing.T) {
	t.Parallel()
	c := small(t)
	const interval, samples, step = 30 * time.Second, 720, 2 * time.Minute
	midnight := time.Now().Add(-48 * time.Hour).Truncate(24 * time.Hour)
	start, end := midnight.Add(-3*time.Hour), midnight.Add(3*time.Hour)
	var batch []prompb.TimeSeries
	for reset := range samples {
		counter := func(i int) float64 {
			if i < reset {
				return float64(1000 + 3*i)
			}
			return float64(1 + 5*(i-reset))
		}
		batch = append(batch, harness.Series(start, interval, samples, counter, "x_total", "reset", fmt.Sprint(reset), "group", fmt.Sprint(reset%11)))
	}
	c.Backfill(batch...).OK()
	prometheus := reference(t, batch)
	for _, query := range []string{"sum by (group) (rate(x_total[5m]))", "sum by (reset) (increase(x_total[5m]))", "sum(resets(x_total[2m]))"} {
		// The cache splits the last query's range where the first two end.
		prometheus.agrees(c.Client, query, start.Add(time.Hour), midnight, step)
		prometheus.agrees(c.Client, query, midnight.Add(time.Hour), midnight.Add(2*time.Hour), step)
		prometheus.agrees(c.Client, query, start, end, step)
		prometheus.agrees(c.Uncached(), query, start, end, step)
	}
}

// Engines that merge replicas' samples have taken a change of replica for a counter
// reset, and have chosen at random between a stale marker and a value.
func TestEveryReplicaGivesTheSameAnswer(t *testing.T) {
	t.Parallel()
	c := small(t)
	start := time.Now().Add(-6 * time.Hour).Truncate(time.Minute)
	at := func(minute int) time.Time { return start.Add(time.Duration(minute) * time.Minute) }
	stale := math.Float64frombits(value.StaleNaN)
	for i := range 9 {
		c.Backfill(harness.Series(start, time.Minute, 10, func(n int) float64 { return float64(60 * n) }, "x_total", "i", fmt.Sprint(i))).OK()
	}
	c.Backfill(harness.Sample(at(10), stale, "x_total", "i", "0"), harness.Sample(at(10), 600, "x_total", "i", "1")).OK()
	second := c.Backfill(harness.Sample(at(10), 600, "x_total", "i", "0"), harness.Sample(at(10), stale, "x_total", "i", "1"))
	require.Equal(t, http.StatusBadRequest, second.Code, "the first sample stays")

	for _, alone := range []string{"store-0", "store-1", "store-2"} {
		others := slices.DeleteFunc([]string{"store-0", "store-1", "store-2"}, func(name string) bool { return name == alone })
		c.Signal(syscall.SIGSTOP, others...)
		var answer harness.Response
		harness.Eventually(t, func() error {
			answer = c.Uncached().Query(`1000 * sum(resets(x_total[1h])) + sum(rate(x_total[5m] offset 1m)) + count(x_total) / 10`, at(10))
			return answer.Err()
		})
		require.InDelta(t, 9.8, float64(answer.Vector()[0].Value), 1e-9, alone)
		c.Signal(syscall.SIGCONT, others...)
	}
}

func TestAShardWithoutReplicasFailsEveryQuery(t *testing.T) {
	t.Parallel()
	c := harness.Up(t)
	now := time.Now()
	c.Query("sum(x)", now).OK()
	c.Signal(syscall.SIGKILL, c.Shards[4]...)
	harness.Eventually(t, func() error {
		if r := c.Query("sum(x)", now); r.Code != http.StatusServiceUnavailable {
			return fmt.Errorf("status %d", r.Code)
		}
		return nil
	})
	require.Regexp(t, `"errorType":"unavailable".*shard.*[345]`, c.Query("sum(x)", now).Body)
	out, err := harness.Run(t, fanout("status", "--url", c.URL)...)
	require.Error(t, err)
	require.Contains(t, out, "shards have no replica")
}

// A judge is Prometheus's own engine and storage.
type judge struct {
	t       *testing.T
	storage *teststorage.TestStorage
}

func reference(t *testing.T, batch []prompb.TimeSeries) judge {
	j := judge{t, teststorage.New(t)}
	appender := j.storage.Appender(t.Context())
	for _, s := range batch {
		set := s.ToLabels(new(labels.ScratchBuilder), nil)
		for _, p := range s.Samples {
			_, err := appender.Append(0, set, p.Timestamp, p.Value)
			require.NoError(t, err)
		}
	}
	require.NoError(t, appender.Commit())
	return j
}

func (j judge) agrees(c harness.Client, query string, start, end time.Time, step time.Duration) {
	t := j.t
	t.Helper()
	q, err := promqltest.NewTestEngine(t, false, 5*time.Minute, math.MaxInt32).NewRangeQuery(t.Context(), j.storage, nil, query, start, end, step)
	require.NoError(t, err)
	defer q.Close()
	want, err := q.Exec(t.Context()).Matrix()
	require.NoError(t, err)
	require.NotEmpty(t, want)

	got := c.QueryRange(query, start, end, step).Matrix()
	require.Len(t, got, len(want), query)
	for i, s := range want {
		require.Equal(t, s.Metric.String(), got[i].Metric.String(), query)
		require.Len(t, got[i].Values, len(s.Floats), "%s: %s", query, s.Metric)
		for k, p := range s.Floats {
			require.EqualValues(t, p.T, got[i].Values[k].Timestamp)
			require.InDelta(t, p.F, float64(got[i].Values[k].Value), 1e-9*math.Abs(p.F), "%s: %s at %d", query, s.Metric, p.T)
		}
	}
}

// Each of them takes seconds to fail, and there are more than a query node runs at once.
func TestStrongReadsWithoutAQuorumHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	c, now := small(t), time.Now()
	c.Signal(syscall.SIGKILL, "store-1", "store-2")
	var readers sync.WaitGroup
	codes := make([]int, 300)
	for i := range codes {
		readers.Go(func() { codes[i] = c.Strong().Query("sum(x)", now).Code })
	}
	time.Sleep(time.Second / 4)
	plain := c.Query("sum(x)", now)
	readers.Wait()
	plain.OK()
	require.Equal(t, []int{http.StatusServiceUnavailable}, slices.Compact(codes))
}

package upgrade

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/test/harness"
)

const (
	scrapeInterval = time.Second
	counters       = 20
	// longestGap is what may lie between the last sample of one sender and the first of another.
	longestGap = pairs.Spacing*time.Millisecond + 2*scrapeInterval
)

// A scraper is one sender of a pair. Its target has counters, and one state, which a series names.
type scraper struct {
	harness.Client
	name  string
	state *atomic.Int64
	last  atomic.Int64 // status
}

// run sends each scrape until it is taken, as Prometheus does.
func (s *scraper) run(ctx context.Context, t *testing.T) {
	target, seen := []string{"job", "node", "instance", "host", "cluster", "prod", "__replica__", s.name}, s.state.Load()
	for at := time.Now(); ctx.Err() == nil; at = at.Add(scrapeInterval) {
		time.Sleep(time.Until(at))
		sample := func(v float64, name string, more ...string) prompb.TimeSeries {
			return harness.Sample(at, v, name, append(more, target...)...)
		}
		state := s.state.Load()
		series := []prompb.TimeSeries{sample(1, "up"), sample(1, "state", "is", fmt.Sprint(state))}
		if state != seen {
			series, seen = append(series, sample(math.Float64frombits(value.StaleNaN), "state", "is", fmt.Sprint(seen))), state
		}
		for i := range counters {
			series = append(series, sample(float64(at.UnixMilli()), "work_total", "i", fmt.Sprint(i)))
		}
		reply := s.Write(series...)
		for ; (reply.Code == 0 || reply.Code >= 500) && ctx.Err() == nil; reply = s.Write(series...) {
			time.Sleep(100 * time.Millisecond)
		}
		if s.last.Store(int64(reply.Code)); ctx.Err() == nil {
			assert.NoError(t, reply.Err())
		}
	}
}

// The sender that the last release prefers is the second by name, and the state changes as the upgrade is finished.
func TestAPairGoesThroughAnUpgradeWithNoHoleResetOrLastingDouble(t *testing.T) {
	t.Parallel()
	next := harness.Program("fanout-quick")
	c := harness.UpInstalled(t, harness.Version3.Program(t), t.TempDir(), "--stores=3")
	var state atomic.Int64
	senders := []*scraper{{Client: c.Via("query-0"), name: "b", state: &state}, {Client: c.Via("query-1"), name: "a", state: &state}}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	awaitStatus := func(s *scraper, status int64) {
		s.last.Store(0)
		harness.Eventually(t, func() error {
			if last := s.last.Load(); last != status {
				return fmt.Errorf("sender %s has got status %d", s.name, last)
			}
			return nil
		})
	}
	for i, s := range senders {
		running.Go(func() { s.run(ctx, t) })
		awaitStatus(s, []int64{http.StatusNoContent, http.StatusAccepted}[i])
	}
	began := time.Now()
	replace(c, next, "store-0", "query-0")
	replace(c, next, "store-1", "query-1")
	replace(c, next, "store-2")
	awaitStatus(senders[1], http.StatusAccepted)

	state.Add(1)
	harness.MustRun(t, next, "upgrade", "--url", c.URL, "--finish")
	state.Add(1)
	finished := time.Now()
	for _, s := range senders {
		awaitStatus(s, http.StatusNoContent)
	}
	time.Sleep(time.Until(finished.Add(2 * longestGap)))
	end := time.Now().Add(-2 * scrapeInterval)

	steps := func(query string) (values []float64) {
		for _, series := range c.Strong().QueryRange(query, began, end, scrapeInterval).OK().Matrix() {
			for _, p := range series.Values {
				values = append(values, float64(p.Value))
			}
		}
		require.NotEmpty(t, values, query)
		return values
	}
	all := len(steps("vector(1)"))
	require.Equal(t, slices.Repeat([]float64{counters}, all), steps("count(work_total)"))
	require.Zero(t, slices.Max(steps("resets(work_total[1h])")))
	gap := slices.Max(steps("time() - timestamp(work_total)"))
	require.Less(t, gap, longestGap.Seconds())
	states := steps("count(state) or vector(0)")
	t.Logf("the longest gap is %.1f s, and the state counts %v", gap, states)
	require.Equal(t, 1.0, states[all-1])
	odd := slices.DeleteFunc(states, func(n float64) bool { return n == 1 })
	require.Less(t, len(odd), int(longestGap/scrapeInterval), "the state is absent or counts twice")
	require.Len(t, c.Strong().Query(`state{is="2"}`, end).Vector(), 1)
	for _, s := range senders {
		require.Len(t, c.Strong().Query(fmt.Sprintf(`work_total{__replica__=%q}`, s.name), end).Vector(), counters)
	}
}

func TestAnUpgradeIsNotFinishedWhileStoresLackTheMemoryForPairs(t *testing.T) {
	t.Parallel()
	const series = 36_000 // of the 65,536 that 64 MiB are meant for
	next, dir, now := harness.Program("fanout-quick"), t.TempDir(), time.Now()
	small := []string{"--stores=3", "--memory-limit=64MiB", "--query-memory-limit=512MiB"}
	c := harness.UpInstalled(t, harness.Version3.Program(t), dir, small...)
	write := func(sender string, at time.Time) {
		for first := 0; first < series; first += 2000 {
			var batch []prompb.TimeSeries
			for i := range 2000 {
				batch = append(batch, harness.Sample(at, 1, "paired", "i", fmt.Sprint(first+i), "job", fmt.Sprint(first), "instance", "host", "cluster", "prod", "__replica__", sender))
			}
			harness.Eventually(t, func() error { return c.Write(batch...).Err() })
		}
	}
	write("a", now)
	c.Stop()

	c = harness.UpInstalled(t, next, dir, small...)
	const why = "would be written 72000 series in place of 36000, and its --memory-limit is meant for 65536"
	log, err := os.ReadFile(filepath.Join(dir, "logs", "up.log"))
	require.NoError(t, err)
	require.Contains(t, string(log), why)
	said, err := harness.Run(t, next, "upgrade", "--url", c.URL, "--finish")
	require.Error(t, err)
	require.Contains(t, said, why)
	require.Contains(t, harness.MustRun(t, next, "upgrade", "--url", c.URL), "The cluster is at version 3.")
	c.Stop()

	c = harness.UpInstalled(t, next, dir, "--stores=3", "--memory-limit=128MiB", "--query-memory-limit=512MiB")
	require.Contains(t, harness.MustRun(t, next, "upgrade", "--url", c.URL), fmt.Sprintf("The cluster is at version %d.", version.Newest))
	require.EqualValues(t, series, c.Strong().Query("count(paired)", now).Vector()[0].Value)
}

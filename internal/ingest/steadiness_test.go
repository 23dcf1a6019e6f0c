package ingest

import (
	"net/http"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
)

func TestSendersThatWaitForTheirAnswersLoseLittleToTrials(t *testing.T) {
	for _, cycle := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 90 * time.Millisecond, time.Second} {
		var s steadiness
		const length = 10 * time.Minute
		now, sent := time.Now(), 0
		for end := now.Add(length); now.Before(end); sent++ {
			if s.note(now) {
				now = now.Add(untilTurn("store-0", now))
			}
			now = now.Add(cycle)
		}
		require.InEpsilon(t, int(length/cycle), sent, 0.03, cycle)
	}
}

func TestSteadySendersAreHeldUntilTheirRateFalls(t *testing.T) {
	var s steadiness
	now := time.Now()
	send := func(every, length time.Duration) (held int) {
		for range length / every {
			if now = now.Add(every); s.note(now) {
				held++
			}
		}
		return held
	}
	require.Zero(t, send(150*time.Millisecond, time.Minute), "a round would seldom have two")
	send(20*time.Millisecond, 2*watchFor)
	require.Equal(t, 3000, send(20*time.Millisecond, time.Minute))
	send(round, 3*mostCredit)
	require.Zero(t, send(round, time.Minute))
}

func TestSteadySendersShareBatchesAndHoldUpNoSmallWrite(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, want := startCluster(t), map[string][]float64{}
		scrape := func(v float64) (series []prompb.TimeSeries) {
			for i := range bulkSamples {
				instance := strconv.Itoa(i)
				series, want[instance] = append(series, point(instance, time.Now().UnixMilli(), v)), append(want[instance], v)
			}
			return series
		}
		requireStatus(t, http.StatusNoContent, c.write(scrape(0)...))
		c.router.steadiness.credit, c.router.steadiness.until = time.Second, time.Now().Add(time.Second)

		const rounds, eachRound = 4, 5
		before := testutil.ToFloat64(c.router.metrics.batches)
		var senders sync.WaitGroup
		for i := range rounds * eachRound {
			time.Sleep(round / eachRound)
			series := scrape(float64(i + 1))
			senders.Go(func() { requireStatus(t, http.StatusNoContent, c.write(series...)) })
		}
		time.Sleep(time.Millisecond)
		began := time.Now()
		requireStatus(t, http.StatusNoContent, c.write(spread(began.UnixMilli(), -1, want)...))
		require.Less(t, time.Since(began), round/8)
		senders.Wait()
		require.LessOrEqual(t, testutil.ToFloat64(c.router.metrics.batches)-before, float64((rounds+1)*testShards))
		c.requireStored(want)
	})
}

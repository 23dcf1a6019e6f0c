package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

func TestATenantsSeriesAreLimited(t *testing.T) {
	t.Parallel()
	c, now := harness.Up(t, "--stores", "3", "--tenants"), time.Now()
	changeSettings(t, c.Client, "--all-tenants", "--max-series", "1000")
	require.Regexp(t, `a +100 `, changeSettings(t, c.Client, "--tenant", "a", "--max-series", "100"))
	require.Equal(t, "2000000", settingsOf(c.Client).Values["max-series"])
	for _, bad := range []string{"tenant=a/b&max-series=1", "tenant=a&late-window=1d", "all-tenants=true&retention=1d", "tenant=a&max-series=-1", "tenant=&max-series=1", "tenant=a", "max-running-queries=1"} {
		require.Equal(t, http.StatusBadRequest, c.Do(http.MethodPatch, "/api/v1/settings?"+bad, nil).Code, bad)
	}

	a := of(c.Strong(), "a")
	a.Write(slices.Concat(flood(now.Add(-time.Second), 60, "job", "kept"), flood(now, 60, "job", "kept"))...).OK()
	refused := a.Write(slices.Concat(flood(now, 5000, "job", "flood"), flood(now.Add(time.Millisecond), 60, "job", "kept"))...)
	requireRefusal(t, refused, http.StatusBadRequest, `tenant "a" is at its limit, --max-series=100`)
	require.Equal(t, "series_limit=4960", refused.Header.Get("Fanout-Refused"))
	require.NotContains(t, refused.Body, "__fanout")
	awaitValue(t, a, "count(flood)", 40)
	awaitValue(t, a, "sum(count_over_time(kept[1h]))", 180)

	// Senders that fill the limit exactly, all at once, lose nothing.
	var senders sync.WaitGroup
	for i := range 20 {
		senders.Go(func() { assert.NoError(t, of(c.Client, "b").Write(flood(now, 50, strconv.Itoa(i), "flood")...).Err()) })
	}
	senders.Wait()
	requireRefusal(t, of(c.Via("query-1"), "b").Write(harness.Sample(now, 1, "more")), http.StatusBadRequest, "--max-series=1000")

	// Late samples are no way round it.
	late := of(c.Client, "late")
	late.Write(flood(now.Add(-time.Hour), 1000, "job", "first")...).OK()
	requireRefusal(t, late.Write(flood(now.Add(-time.Hour), 1, "job", "second")...), http.StatusBadRequest, "--max-series=1000")

	c.Signal(syscall.SIGKILL, "query-0", "query-1")
	c.Restart("query-0", "query-1")
	requireRefusal(t, a.Write(harness.Sample(now, 1, "more")), http.StatusBadRequest, "--max-series=100:")
	require.Regexp(t, `a +100 .* 1 by --max-series`, harness.MustRun(t, fanout("tenants", "--url", c.Via("query-1").URL)...))
	changeSettings(t, c.Client, "--tenant", "a", "--max-series", "default")
	a.Write(harness.Sample(now, 1, "more")).OK()
}

func TestATenantWithoutALimitLeavesRoomInTheShards(t *testing.T) {
	t.Parallel()
	c, now := small(t, "--tenants", "--max-series", "300"), time.Now()
	requireRefusal(t, of(c.Client, "a").Write(flood(now, 5000, "shared", "m")...), http.StatusBadRequest, `metric "m" from job "shared"`)
	of(c.Client, "b").Write(flood(now, 10, "shared", "m")...).OK()
	requireRefusal(t, of(c.Client, "a").Write(flood(now, 5000, "job_*", "m_*")...), http.StatusBadRequest, "the room that other tenants leave")
	of(c.Client, "b").Write(flood(now, 10, "new", "m")...).OK()
}

func TestATenantOverItsRateHoldsUpNobodysSeal(t *testing.T) {
	t.Parallel()
	const rate, burst, batch = 1000, 5, 100
	c := harness.Up(t, "--stores", "3", "--tenants", "--late-window", "30s")
	changeSettings(t, c.Client, "--tenant", "a", "--max-samples-per-second", fmt.Sprint(rate), "--max-queries-per-second", "1")
	b := of(c.Client, "b")
	b.Write(onEveryShard(time.Now())...).OK()

	var taken, refused atomic.Int64
	var senders sync.WaitGroup
	var stop atomic.Bool
	defer senders.Wait()
	defer stop.Store(true)
	began := time.Now()
	for _, node := range []string{"query-0", "query-1"} {
		senders.Go(func() {
			for a := of(c.Via(node), "a"); !stop.Load(); time.Sleep(10 * time.Millisecond) {
				if r := a.Write(flood(time.Now(), batch, node, "m")...); r.Err() == nil {
					taken.Add(batch)
				} else if refused.Add(1); !assert.Equal(t, http.StatusServiceUnavailable, r.Code) || !assert.Contains(t, r.Body, "--max-samples-per-second=1000") {
					return
				}
			}
		})
	}
	awaitSeal(t, b, began.Add(10*time.Second))
	b.Write(flood(time.Now(), 20*rate, "job", "m")...).OK()
	stop.Store(true)
	senders.Wait()
	require.Positive(t, refused.Load())
	require.Less(t, float64(taken.Load()), 1.25*rate*(time.Since(began).Seconds()+burst), "two query nodes share one rate")

	a := of(c.Client, "a")
	harness.Eventually(t, func() error { return a.Write(flood(time.Now(), 20*rate, "job", "m")...).Err() })
	wait, err := strconv.Atoi(a.Write(harness.Sample(time.Now(), 1, "m")).Header.Get("Retry-After"))
	require.NoError(t, err)
	require.Greater(t, wait, 2, "a request that is larger than the burst is paid for afterwards")

	harness.Eventually(t, func() error {
		if r := a.Query("1", time.Now()); r.Code != http.StatusTooManyRequests {
			return fmt.Errorf("the query got %d", r.Code)
		}
		return nil
	})
	for range 20 {
		b.Query("1", time.Now()).OK()
	}
}

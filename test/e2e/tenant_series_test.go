package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

func TestSeriesCountAgainstALimitOnlyWhileTheyLiveTogether(t *testing.T) {
	t.Parallel()
	c, now := small(t, "--tenants"), time.Now()
	changeSettings(t, c.Client, "--all-tenants", "--max-series", "100")
	pods := func(name string, n int, age time.Duration) (all []prompb.TimeSeries) {
		for i := range n {
			all = append(all, harness.Sample(now.Add(-age), 1, name, "pod", fmt.Sprint(i)))
		}
		return all
	}
	deployed := of(c.Strong(), "deployed")
	deployed.Write(pods("old", 60, 20*time.Minute)...).OK()
	deployed.Write(pods("new", 60, 0)...).OK()
	deployed.Write(append(pods("late", 1, 17*time.Minute), pods("more", 10, 0)...)...).OK()
	requireRefusal(t, deployed.Write(pods("flood", 100, time.Hour)...), http.StatusBadRequest, "--max-series=100")
	require.Len(t, deployed.Query("flood", now.Add(-time.Hour)).Vector(), 30, "late series may go on, and so need room now")

	wasFull := of(c.Strong(), "was-full")
	wasFull.Write(pods("old", 100, 20*time.Minute)...).OK()
	requireRefusal(t, wasFull.Write(append(pods("late", 1, 17*time.Minute), pods("more", 10, 0)...)...), http.StatusBadRequest, "--max-series=100")
	wasFull.Write(pods("next", 1, 0)...).OK()
	require.Len(t, wasFull.Query(`last_over_time({__name__=~"late|more"}[1h])`, now).Vector(), 10)

	mixed := of(c.Strong(), "mixed")
	mixed.Write(pods("old", 60, 30*time.Minute)...).OK()
	mixed.Write(append(pods("new", 40, 0), pods("late", 10, 30*time.Minute)...)...).OK()
}

func TestALateSeriesNeedsRoomAtTheTimesOfAllItsSamples(t *testing.T) {
	t.Parallel()
	c, now := small(t, "--tenants"), time.Now()
	changeSettings(t, c.Client, "--all-tenants", "--max-series", "1")
	since := func(minutes int) harness.Response { // until six minutes ago
		began := now.Add(-time.Duration(minutes) * time.Minute)
		return of(c.Client, "a").Write(harness.Series(began, time.Minute, minutes-5, func(int) float64 { return 1 }, "x", "job", fmt.Sprint(minutes)))
	}
	since(10).OK()
	requireRefusal(t, since(30), http.StatusBadRequest, "--max-series=1")
}

func TestLateSeriesOfOneRequestCountOnlyWhileTheyLiveTogether(t *testing.T) {
	t.Parallel()
	c, now := small(t, "--tenants"), time.Now()
	changeSettings(t, c.Client, "--all-tenants", "--max-series", "1")
	of(c.Client, "a").Write(harness.Sample(now.Add(-time.Hour), 1, "x"), harness.Sample(now.Add(-20*time.Minute), 1, "y")).OK()
}

func TestNoSenderMayUseTheNameOfImportsRecords(t *testing.T) {
	t.Parallel()
	a, record := of(small(t, "--tenants").Client, "a"), harness.Sample(time.Now(), 1, "__fanout_imported_tenant__")
	requireRefusal(t, a.Write(record), http.StatusBadRequest, "reserved")
	a.Backfill(record).OK()
}

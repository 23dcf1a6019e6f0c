package tenancy

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
)

func TestATenantIsCountedOnceInAPeriodHoweverManyNodesItWritesTo(t *testing.T) {
	inWorld(t, 4, 1, nil, func(t *testing.T, w *world) {
		var counting sync.WaitGroup
		t.Cleanup(counting.Wait)
		for _, d := range w.nodes {
			counting.Go(func() { d.CountSeries(t.Context()) })
			_, err := d.AdmitSamples(named("a"), 1)
			require.NoError(t, err)
			time.Sleep(sharePeriod)
		}
		w.series.Store(7)
		time.Sleep(40 * censusPeriod)
		require.LessOrEqual(t, w.counts.Load(), int64(2*40), "each node by itself would count over 120 times")
		for _, d := range w.nodes {
			require.NoError(t, testutil.CollectAndCompare(collector{d}, strings.NewReader(`
# HELP fanout_tenant_active_series A tenant's active series in the whole cluster, by the last count that this node knows of.
# TYPE fanout_tenant_active_series gauge
fanout_tenant_active_series{tenant="a"} 7
`), "fanout_tenant_active_series"))
		}
		w.series.Store(0)
		time.Sleep(10 * censusPeriod)
		counts := w.counts.Load()
		time.Sleep(10 * censusPeriod)
		require.Equal(t, counts, w.counts.Load(), "a tenant that has gone is not counted")
	})
}

func TestTheFileGivesATenantItsRateAndItsBurst(t *testing.T) {
	inWorld(t, 1, 1, map[settings.Limit]int64{settings.SampleRate: 1}, func(t *testing.T, w *world) {
		d, rate := w.nodes[0], map[settings.Limit]int64{settings.SampleRate: 10}
		d.SetOverrides([]settings.LimitsChange{{Tenant: "a", Values: rate}, {Tenant: "b", Values: rate}}, map[string]int64{"a": 300})
		for name, want := range map[string]int{"a": 300, "b": 50, "c": 5} {
			taken := 0
			for _, err := d.AdmitSamples(named(name), 1); err == nil; _, err = d.AdmitSamples(named(name), 1) {
				taken++
			}
			require.Equal(t, want, taken, name)
		}
	})
}

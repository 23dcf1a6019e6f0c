package ingest

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

func named(name string) tenant.Scope {
	scope, _ := tenant.Parse(name, "heir")
	return scope
}

// byHeader has tenants without limits.
type byHeader struct{ noTenants }

func (byHeader) SenderOf(r *http.Request) (tenant.Scope, error) {
	return named(r.Header.Get(tenant.Header)), nil
}

func (c *cluster) writeAs(name string, series ...prompb.TimeSeries) *httptest.ResponseRecorder {
	return post(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set(tenant.Header, name)
		c.router.ServeWrite(w, r)
	}, decode.MediaType, compress(&prompb.WriteRequest{Timeseries: series}))
}

// lastValue returns that of a tenant's one series of a metric.
func (c *cluster) lastValue(name, metric string) (last float64) {
	for id := range c.Layout.Shards {
		view := c.leaderOf(id).Shard(id).Samples().View()
		defer view.Close()
		view.ShowTo(named(name))
		ids, err := view.Select([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)}, 0, nil)
		require.NoError(c.t, err)
		for _, id := range ids {
			for it := view.Series(id, 0, math.MaxInt64).Iterator(nil); it.Next() != chunkenc.ValNone; {
				_, last = it.At()
			}
		}
	}
	return last
}

// All tenants have the same group, senders and series. Only one's standby takes over, and it lacks a series.
func TestATakeoverSweepsOnlyItsOwnTenant(t *testing.T) {
	all := []string{"heir", "x", "y"}
	for _, takingOver := range all[:2] {
		bubble.Test(t, func(t *testing.T) {
			c := startCluster(t)
			c.router.tenants = byHeader{}
			for range 20 {
				for i, name := range all {
					now := time.Now().UnixMilli()
					extra := point("i", now, float64(1+i))
					extra.Labels[0].Value = "extra"
					requireStatus(t, http.StatusNoContent, c.writeAs(name, from("east", []string{"a", "a", "b"}[i], point("i", now, 1), extra)...))
				}
				time.Sleep(time.Second)
			}
			for range 90 {
				c.writeAs(takingOver, from("east", "b", point("i", time.Now().UnixMilli(), 1))...)
				time.Sleep(time.Second)
			}
			for i, name := range all {
				if last := c.lastValue(name, "extra"); name == takingOver {
					require.True(t, value.IsStaleNaN(last), "%s has %v", name, last)
				} else {
					require.Equal(t, float64(1+i), last, name)
				}
			}
		})
	}
}

func TestATenantGainsNoTurnsByInventingFlows(t *testing.T) {
	f := flows{byKey: map[flowKey]flow{}}
	from := func(name string, host int) *request {
		r := &request{tenant: named(name), used: 1000, reserved: 1000}
		r.flow = r.flowKey(fmt.Sprintf("host-%d:1", host))
		return r
	}
	var flood []*request
	for host := range 100 {
		flood = append(flood, from("flood", host))
		f.join(flood[host])
	}
	other := from("other", 0)
	require.True(t, f.withinShare(other, 50_000))
	require.False(t, f.withinShare(from("flood", 100), 50_000))
	f.join(other)
	require.Less(t, other.tag, flood[1].tag)
	for _, r := range append(flood, other) {
		f.leave(r, true)
	}
	require.Empty(t, f.byTenant)
}

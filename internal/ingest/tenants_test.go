package ingest

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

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

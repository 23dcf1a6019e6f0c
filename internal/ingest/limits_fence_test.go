package ingest

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/ingest/admin"
)

// A delay is the empty start of a body.
type delay func()

func (d delay) Read([]byte) (int, error) {
	d()
	return 0, io.EOF
}

// writeAfter begins a request, and holds it up while something else happens.
func (c *cluster) writeAfter(sender context.Context, meanwhile delay, series ...prompb.TimeSeries) *httptest.ResponseRecorder {
	reply, body := httptest.NewRecorder(), bytes.NewReader(compress(&prompb.WriteRequest{Timeseries: series}))
	c.router.ServeWrite(reply, httptest.NewRequestWithContext(sender, http.MethodPost, "/", io.MultiReader(meanwhile, body)))
	return reply
}

func TestALimitThatGetsRoomFailsNoWriteOfOtherMetrics(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startWatchedCluster(t)
		w := c.watch("query-1")
		metric := func(name, instances string) (series []prompb.TimeSeries) {
			for i, instance := range instances {
				series = append(series, point(string(instance), time.Now().UnixMilli(), 1))
				series[i].Labels[0].Value = name
			}
			return series
		}
		runAway := func(limit int64, status int) {
			_, err := c.router.admin.ChangeSettings(t.Context(), w, admin.SettingsChange{Values: settings.Values{"max-series": limit}})
			require.NoError(t, err)
			requireStatus(t, status, c.write(metric("runaway", "abcdefghij")...))
		}
		requireStatus(t, http.StatusNoContent, c.writeAfter(t.Context(), func() {
			time.Sleep(heldAfter)
			runAway(1, http.StatusBadRequest)
			runAway(100, http.StatusNoContent)
		}, metric("steady", "abcdefghij")...))
	})
}

type limitedTenant struct {
	noTenants
	full bool
}

func (*limitedTenant) LimitsSeries(tenant.Scope) bool { return true }

func (l *limitedTenant) GrantSeries(_ context.Context, _ tenant.Scope, lives []Life) (Grant, error) {
	return Grant{Denied: slices.Repeat([]bool{l.full}, len(lives)), Refusal: "no room", Settle: func() {}}, nil
}

// statusOfAnOldCopy holds up a write while a tenant's limit refuses its resend, and then gets room.
func statusOfAnOldCopy(t *testing.T, senderLeaves bool) (status int) {
	bubble.Test(t, func(t *testing.T) {
		c, limit, sample := startCluster(t), &limitedTenant{full: true}, point("a", time.Now().UnixMilli(), 1)
		c.router.tenants = limit
		sender, leave := context.WithCancel(t.Context())
		defer leave()
		status = c.writeAfter(sender, func() {
			time.Sleep(time.Second)
			requireStatus(t, http.StatusBadRequest, c.write(sample))
			if limit.full = false; senderLeaves {
				leave()
			}
		}, sample).Code
	})
	return status
}

func TestAWriteThatItsSenderHasGivenUpBeginsNoSeriesOfALimitedTenant(t *testing.T) {
	require.Equal(t, http.StatusServiceUnavailable, statusOfAnOldCopy(t, true))
}

// A proxy's held copy has the same bytes, at the same time, as a sender's who tries again.
func TestAWriteWhoseSenderStillWaitsIsStoredOnceATenantsLimitHasRoom(t *testing.T) {
	require.Equal(t, http.StatusNoContent, statusOfAnOldCopy(t, false))
}

func TestAWriteThatAPauseHasHeldStoresNothingThatATenantsLimitHasRefused(t *testing.T) {
	for name, limitGoes := range map[string]bool{"the limit is gone": true, "a later write has begun the series": false} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, limit, sample := startCluster(t), &limitedTenant{full: true}, point("a", time.Now().UnixMilli(), 1)
				c.router.tenants = limit
				sender, leave := context.WithCancel(t.Context())
				defer leave()
				requireStatus(t, http.StatusServiceUnavailable, c.writeAfter(sender, func() {
					time.Sleep(time.Second)
					leave()
					requireStatus(t, http.StatusBadRequest, c.write(sample))
					if limit.full = false; limitGoes {
						c.router.tenants = noTenants{}
					} else {
						requireStatus(t, http.StatusNoContent, c.write(point("a", time.Now().UnixMilli(), 2)))
					}
					c.router.pulse.mu.Lock()
					defer c.router.pulse.mu.Unlock()
					c.router.pulse.last = c.router.pulse.last.Add(-time.Second)
				}, sample))
				sample.Samples[0].Value++ // which would be a conflict
				requireStatus(t, http.StatusNoContent, c.write(sample))
			})
		})
	}
}

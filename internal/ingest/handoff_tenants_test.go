package ingest

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/ingest/otlp/otlptest"
)

// A soleTenant has sent every request.
type soleTenant struct {
	noTenants
	nearsRate bool
	granted   *atomic.Int64 // the new series that this node has let in; nil for no limit
}

func (soleTenant) SenderOf(*http.Request) (tenant.Scope, error) { return tenant.Parse("shop", "heir") }
func (s soleTenant) NearsRate(tenant.Scope) bool                { return s.nearsRate }
func (s soleTenant) LimitsSeries(tenant.Scope) bool             { return s.granted != nil }

func (s soleTenant) GrantSeries(_ context.Context, _ tenant.Scope, lives []Life) (Grant, error) {
	s.granted.Add(int64(len(lives)))
	return Grant{Denied: make([]bool, len(lives)), Settle: func() {}}, nil
}

// count returns how many series of a metric the first store comes to have.
func (p *pair) count(t *testing.T, owner tenant.Scope, metric string) (n int) {
	time.Sleep(2 * time.Second)
	for _, r := range p.slow.Stores[0].Shards() {
		view := r.Samples().View()
		view.ShowTo(owner)
		ids, err := view.Select([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)}, 0, nil)
		view.Close()
		require.NoError(t, err)
		n += len(ids)
	}
	return n
}

// K60.
func TestATenantsWritesAreHandedOff(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		withTenants := func(c *Config) { c.Tenants = soleTenant{} }
		p := startPairWith(t, withTenants, withTenants)
		p.slow.coreWait.Store(int64(10 * time.Millisecond))
		p.run(t, 6*time.Second, p.slow, p.helper)
		require.NotZero(t, p.slow.handedOff("answered"))
		shop, _ := soleTenant{}.SenderOf(nil)
		require.Equal(t, p.sent, p.count(t, shop, "up"))
	})
}

// K60.
func TestOTLPIsHandedToANodeThatTranslatesItAlike(t *testing.T) {
	for _, lookback := range []time.Duration{0, time.Minute} {
		bubble.Test(t, func(t *testing.T) {
			p := startPair(t, func(helper *Config) { helper.OTLP.Lookback = lookback })
			p.strain(t)
			before := p.slow.handedOff("answered")
			const requests, each = 5, 100
			for request := range requests {
				var points []string
				for i := range each {
					points = append(points, otlptest.Point(time.Now(), "n", fmt.Sprint(request, i)))
				}
				body := otlptest.JSON(`{"name": "depth", "gauge": {"dataPoints": [` + strings.Join(points, ",") + `]}}`)
				reply := post(p.slow.router.ServeOTLP, "application/json", body)
				requireStatus(t, 200, reply)
				require.Equal(t, "{}", reply.Body.String())
			}
			require.Equal(t, lookback == 0, p.slow.handedOff("answered") > before)
			require.Equal(t, requests*each, p.count(t, tenant.Scope{}, "depth"))
		})
	}
}

// K60.
func TestOnlyTheNodeThatASenderReachesGrantsItsSeries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var here, there atomic.Int64
		p := startPairWith(t, func(c *Config) { c.Tenants = soleTenant{granted: &here} }, func(c *Config) { c.Tenants = soleTenant{granted: &there} })
		require.NoError(t, p.slow.router.leaders.Peers.Version().Raise(version.V4))
		p.slow.coreWait.Store(int64(10 * time.Millisecond))
		p.slow.router.handoff.share = 0.8
		p.run(t, 3*time.Second, p.slow, p.helper) // Each request has a new series.
		require.NotZero(t, p.slow.handedOff("given_back"))
		require.Zero(t, p.slow.handedOff("answered")+p.slow.handedOff("taken_back"))
		require.Equal(t, []int{p.sent / 2, p.sent / 2}, []int{int(here.Load()), int(there.Load())})

		p.sent = 0 // so that the same series come again
		time.Sleep(bulkSamples * time.Millisecond)
		p.run(t, time.Second, p.slow)
		require.NotZero(t, p.slow.handedOff("answered"))
	})
}

// K60.
func TestATenantsWritesAreHandedOffUnlessItNearsItsRate(t *testing.T) {
	for _, nears := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			withTenants := func(c *Config) { c.Tenants = soleTenant{nearsRate: nears} }
			p := startPairWith(t, withTenants, withTenants)
			p.slow.coreWait.Store(int64(10 * time.Millisecond))
			p.run(t, 12*time.Second, p.slow, p.helper)
			require.Equal(t, nears, p.slow.handedOff("answered") == 0)
		})
	}
}

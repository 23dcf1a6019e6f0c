package ingest

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/ingest/otlp/otlptest"
	"github.com/fanoutdb/fanout/test/known"
)

// A soleTenant has sent every request.
type soleTenant struct {
	noTenants
	limitsRate bool
}

func (soleTenant) SenderOf(*http.Request) (tenant.Scope, error) { return tenant.Parse("shop", "heir") }
func (s soleTenant) LimitsRate(tenant.Scope) bool               { return s.limitsRate }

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

func TestKnownTheWritesOfATenantWithALimitAreHandedOff(t *testing.T) {
	var helped int
	bubble.Test(t, func(t *testing.T) {
		withTenants := func(c *Config) { c.Tenants = soleTenant{limitsRate: true} }
		p := startPairWith(t, withTenants, withTenants)
		p.slow.coreWait.Store(int64(10 * time.Millisecond))
		p.run(t, 12*time.Second, p.slow, p.helper)
		helped = p.slow.handedOff("answered")
	})
	known.Bug(t, "K60", func(t known.T) { require.NotZero(t, helped) })
}

package ingest

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/tenant"
)

func TestDeliveriesTellSendersApart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startCluster(t)
		var seen []Delivery
		c.router.Watch(func(d Delivery) { seen = append(seen, d) })
		now := time.Now().UnixMilli()
		c.write(point("a", now-3, 1), point("b", now-5, 1), point("c", now-4, 1))
		c.write(point("c", now, 1), point("b", now, 1), point("a", now, 1))
		c.write(point("d", now, 1))
		c.write(from("east", "one", point("e", now, 1))...)
		c.write(from("east", "two", point("e", now, 1))...)
		requireStatus(t, http.StatusNoContent, c.backfill(point("f", now-time.Hour.Milliseconds(), 1)))
		c.write()

		require.Len(t, seen, 5)
		require.Equal(t, Delivery{Queue: seen[1].Queue, Oldest: now - 5, Newest: now - 3}, seen[0])
		require.NotEqual(t, seen[1].Queue, seen[2].Queue)
		require.NotEqual(t, seen[3].Queue, seen[4].Queue)
	})
}

// overRate refuses the tenant "floods" at once, and "bursts" once its request has been decoded.
type overRate struct{ byHeader }

func (overRate) AdmitSamples(sender tenant.Scope, samples int, _ ...Copies) (time.Duration, error) {
	if sender.String() == "floods" || sender.String() == "bursts" && samples > 0 {
		return time.Second, errors.New("over its rate")
	}
	return 0, nil
}

func TestEverySenderThatMustTryAgainIsReported(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.router.tenants = overRate{}
		var putOff []string
		c.router.Watch(func(d Delivery) {
			if d.PutOff {
				putOff = append(putOff, d.Tenant)
			}
		})
		now := time.Now().UnixMilli()
		requireStatus(t, http.StatusNoContent, c.writeAs("well", point("a", now, 1)))
		requireStatus(t, http.StatusBadRequest, c.writeAs("well", point("a", now, 2)))
		requireStatus(t, http.StatusServiceUnavailable, c.writeAs("floods", point("a", now, 1)))
		requireStatus(t, http.StatusServiceUnavailable, c.writeAs("bursts", point("a", now, 1)))
		for _, s := range c.Stores {
			s.Deaf.Store(true)
		}
		requireStatus(t, http.StatusServiceUnavailable, c.writeAs("heir", point("a", now, 1)))
		requireStatus(t, http.StatusServiceUnavailable, c.backfill(point("b", now, 1)))
		require.Equal(t, []string{"floods", "bursts", "heir"}, putOff)
	})
}

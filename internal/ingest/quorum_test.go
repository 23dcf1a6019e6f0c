package ingest

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/store/storetest"
	"github.com/fanoutdb/fanout/test/known"
)

// Prometheus takes a long wait for slowness, and then drops its queue to add connections.
func TestASenderGetsItsAnswerSoonWithoutAQuorum(t *testing.T) {
	stop, hang := func(s *storetest.Store) { s.Stop() }, func(s *storetest.Store) { s.Deaf.Store(true); s.Hung.Store(true) }
	for name, test := range map[string]struct {
		fail   func(*storetest.Store)
		stores []int
	}{"two stop": {stop, []int{0, 1}}, "two others stop": {stop, []int{1, 2}}, "all stop": {stop, []int{0, 1, 2}}, "two hang": {hang, []int{0, 2}}} {
		bubble.Test(t, func(t *testing.T) {
			c := startCluster(t)
			requireStatus(t, http.StatusNoContent, c.write(point("a", time.Now().UnixMilli(), 1)))
			for _, i := range test.stores {
				test.fail(c.Stores[i])
			}
			for range 3 {
				began := time.Now()
				reply := c.write(point("a", began.UnixMilli()+1, 1))
				requireStatus(t, http.StatusServiceUnavailable, reply)
				require.Contains(t, reply.Body.String(), "needs two of", name)
				require.Less(t, time.Since(began), writeTimeout/4, name)
			}
		})
	}
}

func TestKnownASenderGetsItsAnswerSoonWhileAllStoresHang(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startCluster(t)
		requireStatus(t, http.StatusNoContent, c.write(point("a", time.Now().UnixMilli(), 1)))
		for _, s := range c.Stores {
			s.Deaf.Store(true)
			s.Hung.Store(true)
		}
		began := time.Now()
		requireStatus(t, http.StatusServiceUnavailable, c.write(point("a", began.UnixMilli()+1, 1)))
		known.Bug(t, "YC4", func(t known.T) { require.Less(t, time.Since(began), writeTimeout/4) })
	})
}

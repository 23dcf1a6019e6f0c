package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api/response"
	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/upload"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

func TestA429WaitsToLearnWhetherAShardIsLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := storetest.Start(t)
		peers, pool := c.Peers("query-0"), budget.NewPool("query-0", 1<<30)
		n := query.New(query.Config{Name: "query-0", Topology: c.Layout, Peers: peers, Server: transport.NewServer(c.Identity("query-0")), Now: time.Now})
		t.Cleanup(func() { c.Heal(); n.Close(); peers.Close() })
		require.Eventually(t, n.Ready, time.Minute, 10*time.Millisecond)
		s := &server{Config: Config{Query: n, Pool: pool, Timeout: time.Minute, Now: time.Now}, spooler: response.NewSpooler(pool, "", nil, 0), forms: upload.NewSet(1 << 20)}
		refuse := func(target string, status int, within time.Duration) {
			w, sent := httptest.NewRecorder(), time.Now()
			s.serve(func(c *call) error {
				return s.read(c, "", func(context.Context) (query.Stats, error) {
					return query.Stats{}, failure.New(failure.Shed, "too busy")
				})
			})(w, httptest.NewRequest("GET", target, nil))
			require.Equal(t, status, w.Code, w.Body)
			require.LessOrEqual(t, time.Since(sent), within)
		}
		refuse("/", http.StatusTooManyRequests, time.Second/2)

		for _, s := range c.Stores {
			s.Deaf.Store(true)
		}
		time.Sleep(time.Millisecond)
		refuse("/?timeout=0.01", http.StatusTooManyRequests, 10*time.Millisecond)
		refuse("/", http.StatusServiceUnavailable, 2*time.Second)
	})
}

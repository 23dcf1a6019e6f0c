package ingest

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

// lateSplits hears of a split only once a shard has declined a call.
type lateSplits struct {
	leader.Splits
	store  *storetest.Store
	mu     sync.Mutex
	layout *topology.Layout
}

func (s *lateSplits) Layout() *topology.Layout {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.layout
}

func (s *lateSplits) AwaitSplit(_ context.Context, shard int, _ topology.Range) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.layout = s.layout.With(s.store.Shard(shard).Status().Births...)
	return nil
}

// behind returns the same stores behind a router that has heard of no split.
func (c *cluster) behind() *cluster {
	c = c.withRouter()
	c.router.leaders.Splits = &lateSplits{Splits: leader.Fixed(nil), store: c.Stores[0], layout: topology.FirstLayout(3)}
	return c
}

func TestARouterThatHasMissedSplitsCutsItsRequestAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, want := startCluster(t), map[string][]float64{}
		requireStatus(t, http.StatusNoContent, c.backfill(spread(time.Now().Add(-4*time.Hour).UnixMilli(), 1, want)...))
		c.SplitTo(t, 12)
		requireStatus(t, http.StatusNoContent, c.behind().backfill(spread(time.Now().Add(-3*time.Hour).UnixMilli(), 2, want)...))
		for _, s := range c.Stores {
			require.Equal(t, want, valuesOf(t, s), "a backfill is on every replica at once")
		}
		reply := c.behind().write(spread(time.Now().UnixMilli(), 3, want)...)
		requireStatus(t, http.StatusNoContent, reply)
		require.Equal(t, "30", reply.Header().Get("X-Prometheus-Remote-Write-Samples-Written"))
		c.requireStored(want)
	})
}

func TestABackfillAwaitsTheSplitsThatLedToItsShard(t *testing.T) {
	all := topology.FirstRange(0, 1)
	r := &request{parts: []part{{Owner: leader.Owner{Shard: 2}}}, layout: topology.FirstLayout(1).With(
		topology.Birth{Parent: 0, Child: 1, Range: topology.Range{First: 100, Last: all.Last}, Index: 10},
		topology.Birth{Parent: 1, Child: 2, Range: topology.Range{First: 200, Last: all.Last}, Index: 20},
	)}
	r.parts[0].receipt.Index = 30
	require.Equal(t, map[int]uint64{0: 10, 1: 20, 2: 30}, r.lastEntries(leader.Fixed(r.layout)))
}

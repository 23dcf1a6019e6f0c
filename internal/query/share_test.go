package query

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
)

// Every query has a filter of its own, while new series come at late times.
func TestNewFiltersAreFreshAndOfOneStateOnBusyNodes(t *testing.T) {
	t.Parallel()
	const count = `count(m{n!="%d"})`
	texts := []string{count, `sum(m{n!="%d"}) / count(m{n!="%[1]d"})`, `sum(m{n!="%d"} / on() group_left count(m{n!="%[1]d"}))`, `sum(m{n!="%d"}) / count(last_over_time(m{n!="%[1]d"}[5m]))`}
	bubble.Test(t, func(t *testing.T) {
		c, nodes := startPairOn(t, new(transporttest.Throttle), nil)
		time.Sleep(5 * time.Second)
		end, until := time.Now().Truncate(time.Second), time.Now().Add(12*time.Second)
		var due, filters, shared atomic.Int64
		due.Store(50)
		var all sync.WaitGroup
		for i, n := range nodes {
			keepBusy(t, n)
			for client := range 3 {
				all.Go(func() {
					for random := rand.New(rand.NewPCG(uint64(i), uint64(client))); time.Now().Before(until) && !t.Failed(); {
						text, least := texts[random.IntN(len(texts))], due.Load()
						r := Request{Text: fmt.Sprintf(text, -filters.Add(1)), Start: end.UnixMilli() - 100_000, End: end.UnixMilli(), Step: 1000}
						r.Linger = time.Duration(random.IntN(100)) * time.Millisecond
						result, err := n.Query(t.Context(), r, nil)
						if !assert.NoError(t, err) {
							return
						}
						if result.Stats.Fragments == 0 {
							shared.Add(1)
						}
						if text == count {
							assert.GreaterOrEqual(t, result.Table.Rows[0].Floats[100], float64(least))
						} else {
							assertOnes(t, result, r.Text)
						}
						time.Sleep(60 * time.Millisecond)
					}
				})
			}
		}
		for i, random := 50, rand.New(rand.NewPCG(9, 9)); time.Now().Before(until); i++ {
			writeOne(t, c, i, end.Add(-time.Duration(random.IntN(40))*time.Second), write.Origin{})
			time.AfterFunc(5*time.Second, func() { due.Add(1) })
			time.Sleep(time.Duration(random.IntN(800)) * time.Millisecond)
		}
		all.Wait()
		assert.Greater(t, shared.Load(), filters.Load()/10, "too few queries share rows")
	})
}

func TestAnOwnerThatIsShortOfCoresGivesACrowdsQueriesBack(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		_, nodes := startPairOn(t, new(transporttest.Throttle), nil)
		time.Sleep(5 * time.Second)
		end, filters := time.Now().Truncate(time.Second).UnixMilli(), 0
		ask := func(n *Node) (fromOwner bool) {
			filters++
			result, err := n.Query(t.Context(), Request{Text: fmt.Sprintf(`avg(m{n!="-%d"})`, filters), Start: end - 500_000, End: end, Step: 1000}, nil)
			require.NoError(t, err)
			require.Equal(t, 1.0, result.Table.Rows[0].Floats[500])
			return slices.ContainsFunc(result.Stats.Stages, func(s dispatch.Stage) bool { return s.Fragments == 0 })
		}
		other, owner := nodes[0], nodes[1]
		if !ask(other) {
			other, owner = owner, other
		}
		for range 2 * leastSharers {
			require.True(t, ask(other))
		}

		for range 50 * runtime.GOMAXPROCS(0) { // each of which keeps a core for as long as it may
			go owner.AwaitCore(t.Context(), Options{})
		}
		time.Sleep(time.Millisecond)
		began := time.Now()
		require.False(t, ask(other))
		require.Less(t, time.Since(began), 200*time.Millisecond)
	})
}

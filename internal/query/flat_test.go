package query

import (
	"flag"
	"fmt"
	"net/http"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

var flatStores = flag.Int("flat.stores", 0, "measure the CPU time of a small job's query on so many stores, from 24 on")

// The stores run in this process. The fake clock stands still meanwhile, so polls and ticks are left out.
func TestCostOfASmallJobsQuery(t *testing.T) {
	if *flatStores == 0 {
		t.Skip("it is a benchmark, which needs the fake clock: give -flat.stores")
	}
	cpu := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	bubble.Test(t, func(t *testing.T) {
		n := startSplitNode(t, storetest.StartPlacing(t, *flatStores, placement.Windows))
		keepBusy(t, n.Node)
		end := time.Now().Truncate(time.Minute)
		for i := range 24 {
			require.Equal(t, http.StatusNoContent, n.send(n.router.ServeWrite, "small", "a", i, end.Add(-30*time.Minute)))
		}
		time.Sleep(3 * time.Second)
		for round := range 3 {
			for name, o := range map[string]Options{"no-store": {NoStore: true}, "cached": {}} {
				const queries = 2000
				r := Request{Text: `sum(max_over_time(m{job="small"}[1h]))`, Start: end.Add(-time.Hour).UnixMilli(), End: end.UnixMilli(), Step: 60_000, Options: o}
				runtime.GC()
				before, calls := cpu(), int64(0)
				for range queries {
					result, err := n.Query(t.Context(), r, nil)
					require.NoError(t, err)
					calls += result.Stats.Fragments
				}
				fmt.Printf("%d stores, %s, round %d: %s and %d calls a query\n", *flatStores, name, round, (cpu()-before)/queries, calls/queries)
			}
		}
	})
}

func TestASmallJobsQueryCatchesUpOnlyWithItsShardsOfALargeCluster(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startSplitNode(t, storetest.StartPlacing(t, largeCluster+2, placement.Windows))
		at := time.Now().Add(-time.Second)
		write := func(job string, i int) {
			require.Equal(t, http.StatusNoContent, n.send(n.router.ServeWrite, job, "a", i, at))
		}
		ask := func(selector string, o Options, want int) (caughtUpWithAll bool) {
			text := fmt.Sprintf("count(%s) == %d", selector, want)
			result, err := n.Query(t.Context(), Request{Text: text, Start: at.UnixMilli(), End: at.UnixMilli(), Options: o}, nil)
			require.NoError(t, err)
			require.Len(t, result.Value, 1, text)
			return result.Stats.CaughtUp
		}
		const first = 48 // which are on all shards of the window
		for i := range first {
			write("small", i)
		}
		time.Sleep(time.Second)
		for i := first; i < first+4; i++ {
			write("small", i)
			require.False(t, ask(`m{job="small"}`, Options{NoStore: i%2 == 0}, i+1))
		}
		write("new", 0)
		require.True(t, ask(`m{job="new"}`, Options{}, 1), "no shard was known to have it")
		write("newer", 0)
		require.True(t, ask(`m{job=~"small|new.*"}`, Options{Strong: true}, first+6))
	})
}

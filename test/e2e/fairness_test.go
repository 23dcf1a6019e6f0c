package e2e

import (
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

// One client asks for far more than the stores can do. What is asserted is the order in which
// queries end, and how they end, so the machine may be as slow as it likes.
func TestAGreedyClientHurtsOnlyItself(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3", "--queries", "2", "--client-header", "X-Team", "--slow-query", "0")
	stores := []string{"store-0", "store-1", "store-2"}
	c.Signal(syscall.SIGKILL, stores...)
	for _, name := range stores {
		argv := c.Node(name).Argv
		argv[slices.Index(argv, "--cpus")+1] = "2"
	}
	c.Restart(stores...)

	const count, flood = 300, 200
	now := time.Now()
	var series []prompb.TimeSeries
	for i := range count {
		series = append(series, harness.Series(now.Add(-time.Hour), time.Minute, 59, func(int) float64 { return 1 }, "x", "n", strconv.Itoa(i)))
	}
	harness.Eventually(t, func() error { return c.Write(series...).Err() })
	// Each takes a store about a tenth of a second. No two read the same selection, so none shares a pass.
	expensive := func(i int) string { return fmt.Sprintf(`sum(max_over_time(x{other!="%d"}[1h:100ms]))`, i) }
	right := func(r harness.Response) bool { return r.Code == 200 && r.Vector()[0].Value == count }
	nodes := []harness.Client{c.Uncached(), c.Via("query-1").Uncached()}
	for _, node := range nodes {
		harness.Eventually(t, func() error { return node.Strong().Query("count(x)", now).Err() })
	}

	var answered atomic.Int64
	greedy, shed := make(chan harness.Response, flood), make(chan struct{}, flood)
	for i := range flood {
		go func() {
			r := nodes[i%2].With("X-Team", "greedy").Query(expensive(i), now)
			if r.Code == 429 {
				shed <- struct{}{}
			} else {
				answered.Add(1)
			}
			greedy <- r
		}()
	}
	select {
	case <-shed:
	case <-time.After(harness.Patience):
		t.Fatal("nothing was shed")
	}

	before := answered.Load()
	for i, node := range nodes {
		require.True(t, right(node.Query("count(x)", now)), "a rule")
		require.True(t, right(node.With("X-Team", "greedy").Query("sum(x)", now)), "the greedy client's own cheap query")
		r := node.With("X-Team", "modest").Query(expensive(flood+i), now)
		require.True(t, right(r), "another client's expensive query: %s", r.Body)
	}
	meanwhile := answered.Load() - before

	refused := 0
	for range flood {
		if r := <-greedy; r.Code == 429 {
			refused++
			require.NotEmpty(t, r.Header.Get("Retry-After"))
			require.Contains(t, r.Body, `client \"greedy\"`)
		} else {
			require.True(t, right(r), "%d %s", r.Code, r.Body)
		}
	}
	t.Logf("of the greedy client's queries, %d were shed, and %d of the other %d ended beside the other clients'", refused, meanwhile, flood-refused)
	require.Less(t, meanwhile, (answered.Load()-before)/2, "the others waited for the greedy client's queue")
}

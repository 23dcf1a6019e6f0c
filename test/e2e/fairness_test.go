package e2e

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

// One client keeps asking for far more than the stores can do. What is asserted is the order in which
// queries end, and how they end, so the machine may be as slow or as quick as it likes.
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

	const count, flood = 300, 600
	now := time.Now()
	var series []prompb.TimeSeries
	for i := range count {
		series = append(series, harness.Series(now.Add(-time.Hour), time.Minute, 59, func(int) float64 { return 1 }, "x", "n", strconv.Itoa(i)))
	}
	harness.Eventually(t, func() error { return c.Write(series...).Err() })
	// Each takes a store up to a tenth of a second. No two read the same selection, so none shares a pass.
	expensive := func(i int) string { return fmt.Sprintf(`sum(max_over_time(x{other!="%d"}[1h:100ms]))`, i) }
	right := func(r harness.Response) bool { return r.Code == 200 && r.Vector()[0].Value == count }
	nodes := []harness.Client{c.Uncached(), c.Via("query-1").Uncached()}
	for _, node := range nodes {
		harness.Eventually(t, func() error { return node.Strong().Query("count(x)", now).Err() })
	}

	// The flood goes on until the others are done, so they meet a queue that is full and refusing.
	type span struct{ sent, ended time.Time }
	var mu sync.Mutex
	var answered []span
	var asked, refused atomic.Int64
	var over atomic.Bool
	var greedy sync.WaitGroup
	stop := func() { over.Store(true); greedy.Wait() }
	defer stop()
	// Quick stores answer that many within the time that a read may wait, so more join until one is refused.
	for i := 0; i < flood || refused.Load() == 0 && i < 8*flood; i++ {
		greedy.Go(func() {
			for !over.Load() {
				sent := time.Now()
				r := nodes[i%2].With("X-Team", "greedy").Query(expensive(int(asked.Add(1))), now)
				if r.Code == 429 {
					refused.Add(1)
					assert.NotEmpty(t, r.Header.Get("Retry-After"))
					assert.Contains(t, r.Body, `client \"greedy\"`)
					time.Sleep(2 * time.Second)
				} else if assert.True(t, right(r), "%d %s", r.Code, r.Body) {
					mu.Lock()
					answered = append(answered, span{sent, time.Now()})
					mu.Unlock()
				}
			}
		})
		time.Sleep(2 * time.Second / flood)
	}
	require.Eventually(t, func() bool { return refused.Load() > flood }, harness.Patience, 10*time.Millisecond, "nothing was shed")

	var modest []span
	for range 2 {
		for _, node := range nodes {
			sent := time.Now()
			require.True(t, right(node.Query("count(x)", now)), "a rule")
			require.True(t, right(node.With("X-Team", "greedy").Query("sum(x)", now)), "the greedy client's own cheap query")
			r := node.With("X-Team", "modest").Query(expensive(-len(modest)), now)
			require.True(t, right(r), "another client's expensive query: %s", r.Body)
			modest = append(modest, span{sent, time.Now()})
		}
	}
	stop()

	// The queue is a few seconds long. On a very slow machine that is hardly more than what the stores are running
	// already, which nobody can pass. So CI also runs this test without the race detector.
	const longQueue = 40
	judged := 0
	for _, m := range modest {
		ahead, first := 0, 0
		for _, g := range answered {
			if g.sent.Before(m.sent) && g.ended.After(m.sent) {
				ahead++
				if g.ended.Before(m.ended) {
					first++
				}
			}
		}
		t.Logf("%d of the greedy client's queries were under way, and %d of those ended first", ahead, first)
		if ahead >= longQueue {
			judged++
			require.Less(t, first, ahead/2, "the others waited for the greedy client's queue")
		}
	}
	if judged < len(modest) {
		t.Skip("every answer was right, but the queue was too short to judge their order")
	}
}

package root_test

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/query/querytest"
	"github.com/fanoutdb/fanout/test/suite"
)

// A scale weighs the heap that some work holds against what it has reserved.
type scale struct {
	mu    sync.Mutex
	pools []*budget.Pool
}

func (s *scale) newPool() *budget.Pool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pools = append(s.pools, budget.NewPool("a node", 16<<20))
	return s.pools[len(s.pools)-1]
}

// weigh fails if the live heap, as the collector finds it, grows by much more than was reserved. It can
// miss a short peak.
func (s *scale) weigh(work func()) error {
	const nodesAtOnce, slack = 3, 24 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(20))
	live := func() int64 {
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	runtime.GC()
	s.pools = nil
	before, most, done := live(), int64(0), make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for over := false; !over; most = max(most, live()) {
		select {
		case <-done:
			over = true
		case <-time.After(200 * time.Microsecond):
		}
	}
	slices.SortFunc(s.pools, func(a, b *budget.Pool) int { return int(b.Peak() - a.Peak()) })
	var reserved int64
	for _, pool := range s.pools[:min(len(s.pools), nodesAtOnce)] {
		reserved += pool.Peak()
	}
	if most-before > 2*reserved+slack+before/2 { // A collection also counts the garbage that is made while it runs.
		return fmt.Errorf("the heap grew by %d MiB, and %d MiB were reserved", (most-before)>>20, reserved>>20)
	}
	return nil
}

func TestTheScaleFindsWhatIsNotReserved(t *testing.T) {
	var s scale
	require.Error(t, s.weigh(func() {
		_ = s.newPool().Open().Reserve(1 << 20)
		planted := make([]byte, 1<<30) // It is never touched, and so takes no real memory.
		runtime.GC()
		runtime.KeepAlive(planted)
	}))
}

// Each query is the product of two sizes, of which neither is large alone. It may be answered or refused.
func TestAQueryHoldsLittleMoreThanItReserves(t *testing.T) {
	const minute, now = 60_000, 7 * 24 * 3_600_000
	c := querytest.New(t, 1, 0)
	var all []promql.Sample
	for i := range int64(3000) {
		all = append(all, promql.Sample{Metric: labels.FromStrings("__name__", "pod", "id", fmt.Sprint(i)), T: i * 3 * minute, F: 1})
	}
	for i := range 300 {
		gauge := labels.FromStrings("__name__", fmt.Sprint("gauge_", i), "job", "k", "instance", fmt.Sprint(i))
		all = append(all, promql.Sample{Metric: gauge, T: now - minute, F: 1}, promql.Sample{Metric: gauge, T: now, F: 2})
	}
	for i := range 3 {
		all = append(all, promql.Sample{Metric: labels.FromStrings("__name__", "up", "instance", fmt.Sprint(i)), T: now, F: 1})
	}
	c.Load(all)
	var s scale
	c.NewPool = s.newPool

	const byEngine = " or up @ 1e15"
	instant := func(text string) suite.Query { return suite.Query{Text: text, Start: now, End: now} }
	over := func(steps, step int64, text string) suite.Query {
		return suite.Query{Text: text, Start: now - steps*step, End: now, Step: step}
	}
	rates := fmt.Sprintf(`rate({job="k"}[5m] @ %d)`, now/1000) // each raises an annotation
	long, names := `label_replace(up, "a", "`+strings.Repeat("z", 50_000)+`", "", "")`, strings.Repeat("a,", 2000)
	for name, q := range map[string]suite.Query{
		"churn":                     over(10_000, minute, "sum by (id) (pod)"),
		"churn in a subquery":       instant(`max_over_time(sum by (id) (pod{id=~".*[05]0|.*[37]5"})[7d:2s])`),
		"annotations":               instant("max_over_time(sum(" + rates + ")[500000s:1s])"),
		"annotations on a store":    instant("max_over_time(sum(" + rates + " * time())[100000s:1s] @ 600000)"),
		"annotations of a side":     instant("max_over_time((up * on () group_left sum(" + rates + "))[500000s:1s])"),
		"names to match":            instant("count(" + long + " and on (" + names + ") up)"),
		"names to copy":             instant("count(up * on (instance) group_left (" + names + ") " + long + ")"),
		"operands in the engine":    instant("sum_over_time((" + strings.Repeat("vector(time()) or (", 150) + "vector(1)" + strings.Repeat(")", 150) + ")[60000s:1s])" + byEngine),
		"values in the engine":      over(4000, 1000, `count_values("v", vector(time()))`+byEngine),
		"copied labels, the engine": over(500, 1000, "count(({job=\"k\"} @ 604800 > 0) * on () group_left (v) count_values(\"v\", vector(time())))"+byEngine),
	} {
		var err error
		if flaw := s.weigh(func() { _, err = c.Ask(q) }); flaw != nil {
			t.Errorf("%s: %v", name, flaw)
		}
		if err != nil {
			require.Equal(t, failure.Execution, failure.KindOf(err), "%s: %v", name, err)
			require.ErrorContains(t, err, "raise --memory-limit", name)
		}
	}
}

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

// Each request is the product of two sizes, split in three ways. It may be answered or refused. One whose memory
// was not reserved would take gigabytes, and one that ignored its client's leaving would take minutes. The
// bounds are far below that, and no bound is on the wall clock, so a busy machine passes.
func TestRequestsThatAreScaledTwoWays(t *testing.T) {
	if runtime.GOOS != "linux" || harness.Race() {
		t.Skip("it weighs the memory and the processor time of plain Linux processes")
	}
	t.Parallel()
	const pool, mostCPU = 128 << 20, 10 * time.Second
	c := watched(t, harness.Up(t, "--queries", "1", "--memory-limit", "256MiB", "--query-memory-limit", "256MiB", "--slow-query", "0"))
	repeat, now := strings.Repeat, time.Now()
	numbered := func(n int, name string, pairs ...string) (all []prompb.TimeSeries) {
		for i := range n {
			all = append(all, harness.Sample(now, float64(i), name, append([]string{"i", fmt.Sprint(i)}, pairs...)...))
		}
		return all
	}
	wild := harness.Series(now.Add(-100*time.Second), time.Millisecond, 100_000, func(i int) float64 { return []float64{1e200, 0.1}[i%2] }, "wild")
	harness.Eventually(t, func() error { return c.Write(append(numbered(2000, "x"), wild)...).Err() })
	harness.Eventually(t, func() error { return c.Strong().Query("count(x)", now).Err() })

	ask := func(client harness.Client, format string, args ...any) harness.Response {
		return client.Query(fmt.Sprintf(format, args...), now)
	}
	otlp := func(attributes, points string) harness.Response {
		return c.With("Content-Type", "application/json").Do(http.MethodPost, "/api/v1/otlp/v1/metrics", fmt.Appendf(nil,
			`{"resourceMetrics":[{"resource":{"attributes":[%s]},"scopeMetrics":[{"metrics":[{"name":"o","gauge":{"dataPoints":[%s]}}]}]}]}`, attributes, points))
	}
	scales := [][2]int{{1, 4}, {2, 2}, {4, 1}}

	for name, request := range map[string]func(a, b int) harness.Response{
		"steps of operators": func(a, b int) harness.Response {
			return ask(c.impatient(), "max_over_time((%svector(time())%s)[%dh:1s])", repeat("sin(1e30 * ", 120*a), repeat(")", 120*a), 60*b)
		},
		"samples of windows": func(a, b int) harness.Response {
			return ask(c.impatient(), "max_over_time(stddev_over_time(wild[%dm])[%dm:1ms] offset -4m)", 2*a, 2*b+4)
		},
		"an expression and its text": func(a, b int) harness.Response {
			return ask(c.impatient(), `count(label_replace(label_replace(x{i=~".?."}, "a", %q, "", ""), "b", "", "a", "%sb"))`, repeat("a", 10_000*a), repeat("a*", 2000*b))
		},
	} {
		for _, s := range scales {
			request(s[0], s[1])
			left := c.processorTime()
			harness.Eventually(t, c.poolsAreEmpty)
			require.Less(t, c.processorTime()-left, mostCPU, "%s %v", name, s)
		}
	}

	for _, shape := range []struct {
		name    string
		request func(a, b int) harness.Response
	}{
		{"series and steps", func(a, b int) harness.Response {
			return ask(c.Client, `count(max_over_time((sum by (i) (x{i=~".{0,%d}"} @ end()) * time())[%dd:1s]))`, min(a+2, 4), 8*b)
		}},
		{"copies of a label", func(a, b int) harness.Response {
			return ask(c.Client, `label_join(label_replace(x, "a", %q, "", ""), "b", "", %s"a")`, repeat("z", 1000*a), repeat(`"a", `, 500*b))
		}},
		{"repeats of a class", func(a, b int) harness.Response {
			var class strings.Builder
			for i := range 60_000 / b {
				class.WriteRune(rune(0x20000 + 2*i))
			}
			return ask(c.Client, `x{%s}`, repeat(fmt.Sprintf(`a=~"[%s]{%d}",`, &class, 240*a), b))
		}},
		{"series and their labels", func(a, b int) harness.Response {
			return c.Write(numbered(100*a, fmt.Sprint("long_", a), "a", repeat("z", 10_000*b))...)
		}},
		{"points and their resource", func(a, b int) harness.Response {
			point := fmt.Sprintf(`{"timeUnixNano":"%d","asDouble":1}`, now.UnixNano())
			return otlp(fmt.Sprintf(`{"key":"service.name","value":{"stringValue":%q}}`, repeat("j", 15_000*a)), repeat(point+",", 10_000*b)+point)
		}},
		{"lists of lists", func(a, b int) harness.Response {
			return otlp("", repeat(`{"exemplars":[`+repeat("1,", 1000*a)+`1]},`, 1000*b)+"{}")
		}},
	} {
		for _, s := range scales {
			r := shape.request(s[0], s[1])
			// A refusal can close the connection while the body is being sent, and so look like no reply.
			require.NotEqual(t, http.StatusInternalServerError, r.Code, "%s %v: %.200s", shape.name, s, r.Body)
			c.mu.Lock()
			peak := max(c.peaks["query"], c.peaks["store"])
			c.mu.Unlock()
			require.Less(t, peak, uint64(3*pool), "%s %v", shape.name, s)
		}
	}
	for _, n := range c.Nodes {
		c.Via(n.Name).Get("/-/healthy").OK()
	}
}

// impatient returns a client that leaves before a slow query has ended.
func (c *bounded) impatient() harness.Client {
	client := c.Client
	client.HTTP = &http.Client{Timeout: 300 * time.Millisecond}
	return client
}

// processorTime is what all nodes have used.
func (c *bounded) processorTime() (sum time.Duration) {
	const tick, userField = 10 * time.Millisecond, 11
	for _, n := range c.Nodes {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.PID)) // A dead node is found later.
		_, rest, _ := strings.Cut(string(stat), ") ")
		if fields := strings.Fields(rest); len(fields) > userField {
			ticks, _ := strconv.Atoi(fields[userField])
			sum += time.Duration(ticks) * tick
		}
	}
	return sum
}

func (c *bounded) poolsAreEmpty() error {
	for _, n := range c.Nodes {
		if r := c.Via(n.Name).Get("/metrics"); !strings.Contains(r.Body, "\nfanout_memory_pool_used_bytes 0\n") {
			return fmt.Errorf("the pool of %s is not empty", n.Name)
		}
	}
	return nil
}

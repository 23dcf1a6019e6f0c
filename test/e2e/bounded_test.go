package e2e

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

// By default these tests run on the small fleet, with limits so low that it is
// large for them. docs/internals/testing.md has the flags for the full size.
var (
	boundedDir    = flag.String("bounded.dir", "", "a seeded folder, whose cluster is not running")
	boundedAt     = flag.Int64("bounded.at", 0, "the Unix time at which to ask, inside the shipments' history; by default a minute ago")
	storeMemory   = flag.String("bounded.store", "96MiB", "--memory-limit")
	queryMemory   = flag.String("bounded.query", "96MiB", "--query-memory-limit")
	resultBudget  = flag.String("bounded.result", "1MiB", "--max-result-size")
	seriesBudget  = flag.String("bounded.series", "40000", "--max-query-series")
	crowdSize     = flag.Int("bounded.clients", 12, "how many ask large queries at once")
	crowdDuration = flag.Duration("bounded.for", 12*time.Second, "for how long they do")
)

const (
	shipmentRates = "rate(shipment_events_total[5m])"
	byShipment    = "sum by (shipment_id) (" + shipmentRates + ")"
)

// A bounded cluster is watched from outside: no node may pass its memory limit.
type bounded struct {
	*harness.Cluster
	at time.Time

	mu    sync.Mutex
	pids  map[string]int
	peaks map[string]uint64 // by role
}

func upBounded(t *testing.T) *bounded {
	dir := *boundedDir
	if dir == "" {
		dir = t.TempDir()
		harness.MustRun(t, lab("seed", "--dir", dir, "--stores", "6", "--dataset", "small", "--history", "1d")...)
	}
	at := time.Unix(cmp.Or(*boundedAt, time.Now().Unix()-60), 0)
	c := watched(t, harness.UpIn(t, dir, "--memory-limit", *storeMemory, "--query-memory-limit", *queryMemory,
		"--max-result-size", *resultBudget, "--max-query-series", *seriesBudget, "--slow-query", "0"))
	c.at = at
	return c
}

func watched(t *testing.T, cluster *harness.Cluster) *bounded {
	c := &bounded{Cluster: cluster, pids: map[string]int{}, peaks: map[string]uint64{}}
	c.Client = c.Uncached()
	for _, n := range c.Nodes {
		c.pids[n.Name] = n.PID
	}
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			c.watch()
		}
	}()
	return c
}

var anonymous = regexp.MustCompile(`RssAnon:\s*(\d+) kB`)

func (c *bounded) watch() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, pid := range c.pids {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // It may be dead, or this not Linux.
		if found := anonymous.FindSubmatch(status); found != nil {
			kib, _ := strconv.ParseUint(string(found[1]), 10, 64)
			role, _, _ := strings.Cut(name, "-")
			c.peaks[role] = max(c.peaks[role], kib<<10)
		}
	}
}

// requireUnharmed checks the peaks so far, and that every pool empties.
func (c *bounded) requireUnharmed(t *testing.T) {
	for _, n := range c.Nodes {
		harness.Eventually(t, func() error {
			if r := c.Via(n.Name).Get("/metrics"); !strings.Contains(r.Body, "\nfanout_memory_pool_used_bytes 0\n") {
				return fmt.Errorf("the pool of %s is not empty: %.200s", n.Name, r.Body)
			}
			return nil
		})
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for role, flag := range map[string]string{"store": *storeMemory, "query": *queryMemory} {
		limit, err := humanize.ParseBytes(flag)
		require.NoError(t, err)
		t.Logf("peak of a %s node: %s of %s", role, humanize.IBytes(c.peaks[role]), flag)
		if c.peaks[role] > limit && !harness.Race() { // whose own memory is several times the program's
			t.Errorf("a %s node has passed its limit", role)
		}
		c.peaks[role] = 0
	}
}

// restart kills a node, and starts it again.
func (c *bounded) restart(name string, down time.Duration) {
	c.mu.Lock()
	delete(c.pids, name) // Another process may get its id.
	c.mu.Unlock()
	c.Signal(syscall.SIGKILL, name)
	time.Sleep(down)
	c.Restart(name)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pids[name] = c.Node(name).PID
}

type question struct {
	text  string
	steps int // 0 for an instant query
	step  time.Duration
}

func (q question) ask(c harness.Client, at time.Time) harness.Response {
	if q.steps == 0 {
		return c.Query(q.text, at)
	}
	return c.QueryRange(q.text, at.Add(-time.Duration(q.steps-1)*q.step), at, q.step)
}

func (c *bounded) timed(t *testing.T, q question) harness.Response {
	began := time.Now()
	r := q.ask(c.Client, c.at)
	took := time.Since(began).Round(time.Millisecond)
	if r.Code != 200 || len(r.Body) > 8<<20 {
		t.Logf("%v: %d in %s, %s: %.250s", q, r.Code, took, humanize.IBytes(uint64(len(r.Body))), r.Body)
	} else {
		t.Logf("%v: 200 in %s, %+v", q, took, r.Stats())
	}
	return r
}

var (
	// Each has a twin with the same answer, which needs no shuffle: a shipment has one series.
	answerable = map[question]string{
		{"count(" + byShipment + ")", 0, 0}:                                                                "count(" + shipmentRates + ")",
		{"count(" + byShipment + ")", 30, time.Minute}:                                                     "count(" + shipmentRates + ")",
		{"sum(topk(10, " + byShipment + "))", 0, 0}:                                                        "sum(topk(10, " + shipmentRates + "))",
		{"sum(topk(10, " + byShipment + "))", 30, time.Minute}:                                             "sum(topk(10, " + shipmentRates + "))",
		{"max(" + byShipment + " > 0)", 30, time.Minute}:                                                   "max(" + shipmentRates + " > 0)",
		{"sum(" + shipmentRates + " * on (shipment_id) group_left shipment_events_total)", 5, time.Minute}: "sum(" + shipmentRates + " * shipment_events_total)",
	}
	dayQuantile = question{"quantile(0.99, rate(http_requests_total[5m]))", 288, 5 * time.Minute}
	hopeless    = []question{{byShipment, 0, 0}, {byShipment, 1000, 3 * time.Second}, {`{__name__=~".+"}[7d]`, 0, 0}}
)

func TestBounded(t *testing.T) {
	c := upBounded(t)
	answers := map[question]string{}

	t.Run("many groups", func(t *testing.T) {
		for q, twin := range answerable {
			r := c.timed(t, q).OK()
			require.Equal(t, question{twin, q.steps, q.step}.ask(c.Client, c.at).Result(), r.Result(), q)
			answers[q] = r.Result()
		}
		c.requireUnharmed(t)
	})

	t.Run("quantile", func(t *testing.T) {
		r := c.timed(t, dayQuantile).OK()
		answers[dayQuantile] = r.Result()
		points := r.Matrix()[0].Values
		require.Len(t, points, dayQuantile.steps)
		for _, p := range []model.SamplePair{points[0], points[100], points[len(points)-1]} {
			count := func(test string) float64 {
				return float64(c.Query("count(rate(http_requests_total[5m])"+test+")", p.Timestamp.Time()).Vector()[0].Value)
			}
			// Prometheus's weighted mean of two equal values can be a bit or two off them.
			const rounding = 1e-15
			rank := 0.99 * (count("") - 1)
			require.LessOrEqual(t, count(" < "+(p.Value*(1-rounding)).String()), rank+1)
			require.Greater(t, count(" <= "+(p.Value*(1+rounding)).String()), rank-1)
		}
		c.requireUnharmed(t)
	})

	t.Run("refusals", func(t *testing.T) {
		for _, q := range hopeless {
			r := c.timed(t, q)
			require.Equal(t, 422, r.Code)
			require.Regexp(t, `raise --(max-|memory-limit)`, r.Body)
		}
		var explained struct{ Cost struct{ Series, Rows int } }
		c.Get("/api/v1/explain", "query", byShipment, "time", harness.Seconds(c.at)).Data(&explained)
		require.InEpsilon(t, c.shipments(), explained.Cost.Rows, 0.15)
		c.requireUnharmed(t)
	})

	t.Run("hostile", func(t *testing.T) { c.hostile(t); c.requireUnharmed(t) })
	t.Run("unfinished forms", func(t *testing.T) { c.unfinishedForms(t); c.requireUnharmed(t) })
	t.Run("crowd", func(t *testing.T) { c.crowd(t, answers); c.requireUnharmed(t) })

	t.Run("raised budget", func(t *testing.T) {
		argv := c.Node("query-0").Argv
		argv[slices.Index(argv, "--max-result-size")+1] = "2GiB"
		c.restart("query-0", 0)
		r := c.timed(t, question{text: byShipment}).OK()
		require.Equal(t, c.shipments(), strings.Count(r.Body, `{"metric":{"shipment_id":`))
		require.True(t, strings.HasSuffix(r.Body, "}}"))
		c.requireUnharmed(t)
	})
}

func (c *bounded) shipments() int {
	return int(c.Query("count("+shipmentRates+")", c.at).Vector()[0].Value)
}

func (c *bounded) hostile(t *testing.T) {
	doubled := func(of string) string {
		return strings.Repeat("label_join(", 40) + `label_replace(` + of + `, "a", "12345678", "", "")` + strings.Repeat(`, "a", "", "a", "a")`, 40)
	}
	for name, q := range map[string]question{
		"a label doubled 40 times":  {text: doubled("vector(1)")},
		"the same on the stores":    {text: "count(" + doubled("up") + ")"},
		"the same in the engine":    {text: "last_over_time(" + doubled("up") + "[1m:1m] offset 1ms @ 1e15)"},
		"deep brackets":             {text: strings.Repeat("(", 100_000) + "1" + strings.Repeat(")", 100_000)},
		"a long chain":              {text: strings.Repeat("up+", 50_000) + "up"},
		"tiny steps":                {text: "max_over_time(rate(sum_over_time(up[1d:1ms])[1d:1ms])[1d:1ms])"},
		"tiny steps without series": {text: "sum_over_time(vector(1)[100y:1ms])"},
		"random floats":             {`count_values("v", container_cpu_usage_seconds_total)`, 2000, 30 * time.Second},
		"repeats":                   {text: `up{job=~"` + strings.Repeat("[a-z]{1000}", 3000) + `"}`},
		"Unicode classes":           {text: `up{job=~"` + strings.Repeat(`\\pL`, 40_000) + `"}`},
		"a long expression":         {text: `up{job=~"` + strings.Repeat("a.*b|", 150_000) + `"}`},
	} {
		var attackers sync.WaitGroup
		began := time.Now()
		for i := range 4 {
			attackers.Go(func() {
				r := c.Post("/api/v1/query", "query", q.text, "time", harness.Seconds(c.at))
				if q.steps > 0 {
					r = q.ask(c.Client, c.at)
				}
				if r.Code/100 != 4 {
					t.Errorf("%s: %d %.200s", name, r.Code, r.Body)
				} else if i == 0 {
					t.Logf("%s: %d in %s: %.170s", name, r.Code, time.Since(began).Round(time.Millisecond), r.Body)
				}
			})
		}
		attackers.Wait()
	}
	require.Equal(t, 4, c.Get("/api/v1/series", "match[]", `{__name__=~".+"}`).Code/100)

	// Clients that ask for much and never read, or that promise a body and never send it.
	large := url.Values{"query": {`vector(1) or label_replace(vector(2), "a", "b", "", "")`}, "start": {"0"}, "end": {"10999"}, "step": {"1"}}
	for i := range 200 {
		conn, err := net.Dial("tcp", c.Node("query-0").HTTP)
		require.NoError(t, err)
		defer conn.Close()
		request := "POST /api/v1/query HTTP/1.1\r\nHost: h\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: 1000000\r\n\r\n"
		if i%2 == 0 {
			request = strings.Repeat("GET /api/v1/query_range?"+large.Encode()+" HTTP/1.1\r\nHost: h\r\n\r\n", 20)
		}
		_, err = conn.Write([]byte(request))
		require.NoError(t, err)
	}
	for range 20 {
		c.Query("count(up)", c.at).OK()
		time.Sleep(100 * time.Millisecond)
	}
}

// unfinishedForms is the end of hostile, but the forms go on to send more than the pool could hold.
func (c *bounded) unfinishedForms(t *testing.T) {
	large := url.Values{"query": {`vector(1) or label_replace(vector(2), "a", "b", "", "")`}, "start": {"0"}, "end": {"10999"}, "step": {"1"}}
	send := func(request string) net.Conn {
		conn, err := net.Dial("tcp", c.Node("query-0").HTTP)
		require.NoError(t, err)
		_, err = conn.Write([]byte(request))
		require.NoError(t, err)
		return conn
	}
	var forms []net.Conn
	for range 100 {
		form := send("POST /api/v1/query HTTP/1.1\r\nHost: h\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: 1000000\r\n\r\n")
		defer form.Close()
		forms = append(forms, form)
		defer send(strings.Repeat("GET /api/v1/query_range?"+large.Encode()+" HTTP/1.1\r\nHost: h\r\n\r\n", 20)).Close()
	}
	for range 6 {
		for i, form := range forms {
			if i%5 == 0 {
				c.Query("count(up)", c.at).OK()
			}
			_, _ = form.Write([]byte(strings.Repeat("a", 16_000))) // It may have been cut off.
		}
	}
}

// crowd asks large queries of both query nodes while stores, and one of those, are
// killed. Light queries go to the other.
func (c *bounded) crowd(t *testing.T, answers map[question]string) {
	questions := slices.Concat(slices.Collect(maps.Keys(answers)), hopeless)
	light := question{text: "sum by (region) (up)"}
	lightAnswer := light.ask(c.Client, c.at).Result()
	nodes := []harness.Client{c.Client, c.Via("query-1").Uncached()}
	end := time.Now().Add(*crowdDuration)

	var mu sync.Mutex
	var clients sync.WaitGroup
	var latencies []time.Duration
	codes := map[int]int{}
	for i := range *crowdSize {
		clients.Go(func() {
			for random := rand.New(rand.NewPCG(1, uint64(i))); time.Now().Before(end); {
				q, mortal := questions[random.IntN(len(questions))], i%2 == 1
				r := q.ask(nodes[i%2], c.at)
				switch want, answerable := answers[q]; {
				case r.Code == 200 && answerable && r.Result() == want, r.Code == 422 && !answerable:
				case r.Code == 429 && r.Header.Get("Retry-After") != "", r.Code == 503 && strings.Contains(r.Body, `"timeout"`),
					mortal && (r.Code == 0 || r.Code == 503):
					time.Sleep(time.Second)
				default:
					t.Errorf("%v: %d %.300s", q, r.Code, r.Body)
				}
				mu.Lock()
				codes[r.Code]++
				mu.Unlock()
			}
		})
	}
	clients.Go(func() {
		for due := time.Now(); due.Before(end); due = due.Add(100 * time.Millisecond) {
			time.Sleep(time.Until(due))
			clients.Go(func() {
				if r := light.ask(c.Client, c.at); r.Code != 200 || r.Result() != lightAnswer {
					t.Errorf("a light query: %d %.300s", r.Code, r.Body)
				}
				mu.Lock()
				defer mu.Unlock()
				latencies = append(latencies, time.Since(due))
				if took := time.Since(due); took > time.Second {
					t.Logf("a light query took %s, %s before the end", took, end.Sub(due).Round(time.Second))
				}
			})
		}
	})
	stores := c.Zone("b")
	for kills := 0; time.Until(end) > *crowdDuration/8; kills++ {
		time.Sleep(*crowdDuration / 12)
		if kills%2 == 0 {
			c.restart(stores[kills/2%len(stores)], time.Second)
		} else {
			c.restart("query-1", time.Second)
		}
	}
	clients.Wait()
	slices.Sort(latencies)
	t.Logf("large queries by status: %v; %d light ones: median %s, p99 %s, worst %s",
		codes, len(latencies), latencies[len(latencies)/2], latencies[len(latencies)*99/100], latencies[len(latencies)-1])
	require.Positive(t, codes[200])
}

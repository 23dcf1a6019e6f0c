package e2e

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/test/harness"
)

// TestAPI runs testdata/api.txt, by GET and by POST.
func TestAPI(t *testing.T) {
	t.Parallel()
	c := small(t)
	start := time.Now().Add(-time.Hour).Truncate(time.Minute)
	count := func(i int) float64 { return float64(i) }
	c.Backfill(
		harness.Series(start, time.Minute, 3, count, "x", "job", "a", "k8s.pod", "<1>"),
		harness.Series(start, time.Minute, 3, count, "x", "job", "b"),
		harness.Series(start, time.Minute, 3, count, "y", "zone", "z"),
	).OK()

	text, err := os.ReadFile("testdata/api.txt")
	require.NoError(t, err)
	times := strings.NewReplacer("$0", fmt.Sprint(start.Unix()), "$1", fmt.Sprint(start.Unix()+60), "$2", fmt.Sprint(start.Unix()+120))
	var lines []string
	for line := range strings.Lines(times.Replace(string(text))) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			lines = append(lines, line)
		}
	}
	for i := 0; i < len(lines); i += 2 {
		path, params, _ := strings.Cut(lines[i], " ")
		var pairs []string
		for param := range strings.SplitSeq(params, " & ") {
			if name, value, ok := strings.Cut(param, "="); ok {
				pairs = append(pairs, name, value)
			}
		}
		r := c.Get("/api/v1/"+path, pairs...)
		require.Equal(t, lines[i+1], fmt.Sprint(r.Code, " ", r.Body), lines[i])
		require.Equal(t, "application/json", r.Header.Get("Content-Type"))
		if params != "" {
			require.Equal(t, r.Body, c.Post("/api/v1/"+path, pairs...).Body, lines[i])
		}
	}
}

func TestHeaders(t *testing.T) {
	t.Parallel()
	c := small(t, "--late-window", "30m")
	now := time.Now()
	c.Write(harness.Sample(now, 7, "x")).OK()

	plain := c.Strong().With("Accept-Encoding", "identity").Get("/api/v1/query", "query", "x", "time", harness.Seconds(now)).OK()
	require.Empty(t, plain.Header.Get("Content-Encoding"))
	sealed, err := strconv.ParseInt(plain.Header.Get("Fanout-Sealed-Through"), 10, 64)
	require.NoError(t, err)
	require.WithinRange(t, time.UnixMilli(sealed), now.Add(-30*time.Minute-harness.Patience), time.Now().Add(-30*time.Minute))
	require.Equal(t, http.StatusBadRequest, c.Write(harness.Sample(time.UnixMilli(sealed), 1, "x")).Code)

	packed := c.Strong().With("Accept-Encoding", "br, gzip;q=0.5").Get("/api/v1/query", "query", "x", "time", harness.Seconds(now)).OK()
	require.Equal(t, "gzip", packed.Header.Get("Content-Encoding"))
	z, err := gzip.NewReader(strings.NewReader(packed.Body))
	require.NoError(t, err)
	unpacked, err := io.ReadAll(z)
	require.NoError(t, err)
	require.Equal(t, plain.Body, string(unpacked))

	require.Equal(t, http.StatusBadRequest, c.With("X-Read-Consistency", "stronk").Query("x", now).Code)

	var data struct {
		Stats struct{ Fanout map[string]json.RawMessage }
	}
	c.Query("sum(x)", now).Data(&data)
	for _, name := range []string{"shards", "fragments", "hedges", "series", "networkBytes", "cachedSteps"} {
		require.Contains(t, data.Stats.Fanout, name)
	}
	var build api.Build
	c.Get("/api/v1/status/buildinfo").Data(&build)
	require.Regexp(t, `^3\.\d+\.\d+$`, build.Version)
}

func TestQueriesCanBeSeenCancelledAndTimedOut(t *testing.T) {
	t.Parallel()
	c := small(t, "--enable-cancel", "--slow-query", "1ms", "--enable-profiling")
	c.Get("/debug/pprof/heap").OK()
	// Hours of work, in little memory.
	const endless = "sum_over_time(sum(quantile_over_time(0.5, vector(time())[1d:1s]))[1d:1s])"

	r := c.Get("/api/v1/query", "query", endless, "timeout", "50ms")
	require.Equal(t, http.StatusServiceUnavailable, r.Code, r.Body)
	require.Contains(t, r.Body, `"errorType":"timeout"`)

	reply := make(chan harness.Response, 1)
	go func() { reply <- c.Query(endless, time.Now()) }()
	var running []api.RunningQuery
	harness.Eventually(t, func() error {
		if c.Get("/api/v1/queries").Data(&running); len(running) != 1 {
			return fmt.Errorf("%d queries are running", len(running))
		}
		return nil
	})
	require.Contains(t, harness.MustRun(t, fanout("queries", "--url", c.URL)...), endless)
	harness.MustRun(t, fanout("cancel", "--url", c.URL, fmt.Sprint(running[0].ID))...)
	require.Contains(t, (<-reply).Body, "canceled by an operator")
	require.Contains(t, harness.MustRun(t, fanout("queries", "--url", c.URL)...), "No query is running")

	log, err := os.ReadFile(c.Node("query-0").Log)
	require.NoError(t, err)
	require.Regexp(t, `msg="slow query".*quantile_over_time`, string(log))
}

func TestSIGTERMLetsRunningQueriesFinish(t *testing.T) {
	t.Parallel()
	c := small(t)
	// The node has the request's head, and is waiting for its body, when the signal comes.
	body, feed := io.Pipe()
	req, err := http.NewRequest(http.MethodPost, c.URL+"/api/v1/query", body)
	require.NoError(t, err)
	req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	req.Header.Set("Expect", "100-continue")
	status := make(chan string, 1)
	go func() {
		resp, err := (&http.Transport{ExpectContinueTimeout: harness.Patience}).RoundTrip(req)
		if err != nil {
			status <- err.Error()
			return
		}
		resp.Body.Close()
		status <- resp.Status
	}()
	_, err = io.WriteString(feed, "query=")
	require.NoError(t, err)
	c.Signal(syscall.SIGTERM, "query-0")
	harness.Eventually(t, func() error {
		if c.Get("/-/healthy").Code != 0 {
			return fmt.Errorf("the node still takes connections")
		}
		return nil
	})
	_, err = io.WriteString(feed, "sum(x)")
	require.NoError(t, err)
	feed.Close()
	require.Equal(t, "200 OK", <-status)
}

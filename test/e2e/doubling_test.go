package e2e

import (
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/test/harness"
)

// rawReads returns each kind of read that no dashboard makes, of a window that takes no more writes. The metric
// has 8,000 series, so each half of a shard has more than those for which a store takes short cuts.
func rawReads(t *testing.T, c harness.Client, end time.Time) map[string]func() harness.Response {
	const metric = "http_requests_total"
	start := end.Add(-time.Minute)
	lookUp := func(path string) func() harness.Response {
		return func() harness.Response {
			return c.Get("/api/v1/"+path, "match[]", metric, "start", harness.Seconds(start), "end", harness.Seconds(end))
		}
	}
	remoteRead := func(kind prompb.ReadRequest_ResponseType) func() harness.Response {
		q := &prompb.Query{StartTimestampMs: start.UnixMilli(), EndTimestampMs: end.UnixMilli(), Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: metric}}}
		request, err := (&prompb.ReadRequest{Queries: []*prompb.Query{q}, AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{kind}}).Marshal()
		require.NoError(t, err)
		return func() harness.Response { return c.Do(http.MethodPost, "/api/v1/read", snappy.Encode(nil, request)) }
	}
	return map[string]func() harness.Response{
		"vector":  func() harness.Response { return c.Query(metric, end) },
		"matrix":  func() harness.Response { return c.Query(metric+"[1m]", end) },
		"strong":  func() harness.Response { return c.Strong().Query(metric+"[1m]", end) },
		"range":   func() harness.Response { return c.QueryRange(metric, start, end, time.Minute) },
		"series":  lookUp("series"),
		"labels":  lookUp("labels"),
		"values":  lookUp("label/instance/values"),
		"samples": remoteRead(prompb.ReadRequest_SAMPLES),
		"chunks":  remoteRead(prompb.ReadRequest_STREAMED_XOR_CHUNKS),
	}
}

// bodyOf asks until it gets an answer, since a busy machine may have a read refused.
func bodyOf(t *testing.T, read func() harness.Response) string {
	var r harness.Response
	harness.Eventually(t, func() error { r = read(); return r.Err() })
	if strings.Contains(r.Body, `"resultType"`) {
		return r.Result() // without the statistics
	}
	return r.Body
}

func TestEveryKindOfReadIsRightThroughADoubling(t *testing.T) {
	dir := t.TempDir()
	harness.MustRun(t, lab("seed", "--dir", dir, "--stores", "3", "--history", "2h", "--short-history", "1m")...)
	c := harness.UpWith(t, "fanout-quick", dir)
	reads, before := rawReads(t, c.Uncached(), time.Now().Add(-time.Hour)), map[string]string{}
	for name, read := range reads {
		before[name] = bodyOf(t, read)
	}
	require.Greater(t, strings.Count(before["series"], "__name__"), 7000)
	compare := func() {
		for name, read := range reads {
			after := bodyOf(t, read)
			assert.True(t, after == before[name], "%s has changed, from %d bytes to %d", name, len(before[name]), len(after))
		}
		var series []string
		for line := range strings.Lines(bodyOf(t, func() harness.Response { return c.Get("/federate", "match[]", "http_requests_total") })) {
			series = append(series, line[:strings.LastIndex(line, "}")+1])
		}
		slices.Sort(series)
		assert.Equal(t, len(series), len(slices.Compact(series)), "/federate gives series twice")
	}

	path := filepath.Join(t.TempDir(), "report")
	load := harness.Start(t, lab("load", "--dir", dir, "--out", path, "--mix", "week", "--rate", "10", "--rule-rate", "5", "--writes", "long",
		"--no-late-region", "--fault", "none", "--warm-up", "0s", "--duration", "25s", "--checks", "20")...)
	began := time.Now()
	harness.Eventually(t, func() error {
		if r := c.Query("count(timestamp(up) > "+harness.Seconds(began)+")", time.Now()); r.Err() != nil || len(r.Vector()) == 0 {
			return errors.New("the load has not begun")
		}
		return nil
	})
	resize := harness.Start(t, harness.Program("fanout-quick"), "resize", "--dir", dir, "--stores", "6")
	for _, done := range []<-chan struct{}{resize.Done(), load.Done()} {
		for running := true; running; compare() {
			select {
			case <-done:
				running = false
			case <-time.After(500 * time.Millisecond):
			}
		}
	}
	grown, err := launch.ReadCluster(dir)
	require.NoError(t, err)
	require.Greater(t, len(grown.Shards), len(c.Shards), resize.Tail(10))
	checks := readLoadReport(t, path, load.Tail(10)).Checks
	require.Positive(t, checks.Answers)
	require.Empty(t, checks.Wrong)
}

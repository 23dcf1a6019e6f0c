package e2e

import (
	"errors"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/faults"
	"github.com/fanoutdb/fanout/test/harness"
)

func TestARefusedSeriesLeavesNoMetadata(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3", "--queries", "1", "--web.enable-admin-api")
	body, err := (&writev2.Request{Symbols: []string{"", "__name__", leak + "_total", "job", leak, "mixed", "bare"}, Timeseries: []writev2.TimeSeries{{
		LabelsRefs: []uint32{1, 2, 3, 4}, Samples: []writev2.Sample{{Timestamp: 1}},
		Metadata: writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_COUNTER, HelpRef: 4},
	}, {
		LabelsRefs: []uint32{1, 5}, Samples: []writev2.Sample{{Timestamp: 1}, {Timestamp: time.Now().UnixMilli()}}, Metadata: writev2.Metadata{HelpRef: 5},
	}, {
		LabelsRefs: []uint32{1, 6}, Metadata: writev2.Metadata{HelpRef: 6},
	}}}).Marshal()
	require.NoError(t, err)
	reply := c.With("Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request").Do(http.MethodPost, "/api/v1/write", snappy.Encode(nil, body))
	require.Equal(t, http.StatusBadRequest, reply.Code)
	left := c.Get("/api/v1/metadata").OK().Body
	require.NotContains(t, left, leak)
	require.Contains(t, left, "mixed")
	require.Contains(t, left, "bare")
}

func TestADeletionByJobTakesMetadataThatCameWithoutItsRefusedSeries(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3", "--queries", "1", "--web.enable-admin-api")
	require.Equal(t, http.StatusBadRequest, c.Write(harness.Sample(time.UnixMilli(1), 1, leak, "job", "j")).Code)
	c.Write(harness.Sample(time.Now(), 1, "live_bucket"), harness.Sample(time.Now(), 1, "plain")).OK()
	describeApart(t, c.Client, leak, "live", "plain")
	deleteSeries(t, c.Client, "match[]", `{job="j"}`)
	left := c.Get("/api/v1/metadata").OK().Body
	require.NotContains(t, left, leak)
	require.Regexp(t, "live.*plain", left)
}

// describeApart sends the metadata of some metrics as remote write 1.0 does, without series.
func describeApart(t *testing.T, c harness.Client, metrics ...string) {
	var request prompb.WriteRequest
	for _, name := range metrics {
		request.Metadata = append(request.Metadata, prompb.MetricMetadata{MetricFamilyName: name, Type: prompb.MetricMetadata_GAUGE})
	}
	body, err := request.Marshal()
	require.NoError(t, err)
	c.With("Content-Type", "application/x-protobuf").Do(http.MethodPost, "/api/v1/write", snappy.Encode(nil, body)).OK()
}

func TestAPurgeTakesJustItsTenantsMetadataWithoutSeries(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3", "--tenants", "--web.enable-admin-api")
	describeApart(t, of(c.Via("query-1"), "a"), leak)
	describeApart(t, of(c.Client, "b"), "unrelated")
	of(c.Client, "a").Post(cleanPath).OK()
	require.Empty(t, faults.FilesWith(c.Dir, leak))
	require.Contains(t, of(c.Client, "b").Get("/api/v1/metadata").OK().Body, "unrelated")

	describeApart(t, of(c.Client, "a"), leak)
	require.Contains(t, of(c.Client, "a").Get("/api/v1/metadata").OK().Body, leak, "a sender that runs reports it again")
}

func TestADeletionThatIsCutShortLeavesNoMetadata(t *testing.T) {
	t.Parallel()
	for name, finish := range map[string]func(harness.Client) error{
		"resend": func(c harness.Client) error { return c.Post(deletePath, "match[]", `{job="gone"}`).Err() },
		"purge":  func(c harness.Client) error { return c.Post(cleanPath).Err() },
	} {
		t.Run(name, func(t *testing.T) {
			c, now := harness.Up(t, "--stores", "3", "--queries", "3", "--web.enable-admin-api"), time.Now()
			other := c.Via("query-1")
			other.Write(harness.Sample(now, 1, leak, "job", "gone"), harness.Sample(now, 1, "shared", "job", "gone"), harness.Sample(now, 1, "shared"), harness.Sample(now, 1, "unrelated")).OK()
			describeApart(t, other, leak, "shared", "unrelated")
			c.Signal(syscall.SIGSTOP, "query-2") // which holds the deletion up, once the series have gone
			go func() {
				if reply, err := http.PostForm(c.Via("query-0").URL+deletePath, url.Values{"match[]": {`{job="gone"}`}}); err == nil {
					_ = reply.Body.Close()
				}
			}()
			harness.Eventually(t, func() error {
				if reply := other.Strong().Query(`{job="gone"}`, now); reply.Err() != nil || len(reply.Vector()) > 0 {
					return errors.New("the series are still there")
				}
				return nil
			})
			kill(t, c, "query-0")
			c.Signal(syscall.SIGCONT, "query-2")
			harness.Eventually(t, func() error { return finish(other) })
			left := other.Get("/api/v1/metadata").OK().Body
			require.NotContains(t, left, leak)
			require.Contains(t, left, "shared")
			require.Contains(t, left, "unrelated")
		})
	}
}

// A deletion finds no series that has expired, and the query's text stands for its labels.
func TestAPurgeTakesCachedLabelsThatNoDeletionFinds(t *testing.T) {
	t.Parallel()
	l := startLeaky(t)
	l.Backfill(logins(l.planted.Truncate(5*time.Minute), "another")...).OK()
	l.ask()
	l.delete()
	l.Post(cleanPath).OK()
	for _, name := range []string{"query-0", "query-1"} {
		require.Empty(t, faults.FilesWith(l.Node(name).Data, leak))
	}
}

func deleteBehindAPausedNode(t *testing.T) *leaky {
	l := startLeaky(t)
	lone := traced(harness.Sample(l.planted, 1, "lone", "job", leak), leak)
	lone.Samples = nil
	l.Via("query-1").Write(lone).OK()
	l.Signal(syscall.SIGSTOP, "query-1")
	deleteSeries(t, l.Via("query-0"), "match[]", "lone")
	l.Signal(syscall.SIGCONT, "query-1")
	return l
}

func TestAPausedNodeDropsDeletedExemplarsWithoutASeries(t *testing.T) {
	t.Parallel()
	l := deleteBehindAPausedNode(t)
	harness.Eventually(t, func() error { return l.Via("query-0").Post(cleanPath).Err() })
	require.NotContains(t, l.Via("query-1").Get("/api/v1/query_exemplars", "query", "lone").Body, leak)
}

func TestAPausedNodeHidesDeletedExemplarsWithoutASeriesBeforeThePurge(t *testing.T) {
	t.Parallel()
	l := deleteBehindAPausedNode(t)
	var shown string
	harness.Eventually(t, func() error {
		reply := l.Via("query-1").Get("/api/v1/query_exemplars", "query", "lone")
		shown = reply.Body
		return reply.Err()
	})
	require.NotContains(t, shown, leak)
}

// That is all that a node sees which never reads the deletion's call.
func TestAPurgeDropsJustTheExemplarsWithoutASeries(t *testing.T) {
	t.Parallel()
	l := startLeaky(t)
	lone := traced(harness.Sample(l.planted, 1, "lone", "job", leak), leak)
	lone.Samples = nil
	for range 2 {
		l.Via("query-1").Write(lone, traced(harness.Sample(l.planted, 1, "lone", "job", "stored"), "stays")).OK()
		l.Via("query-0").Post(cleanPath).OK()
		left := l.Get("/api/v1/query_exemplars", "query", "lone").OK().Body
		require.NotContains(t, left, leak)
		require.Contains(t, left, "stays")
		require.Empty(t, faults.FilesWith(l.Node("query-1").Data, leak))
	}
}

func TestLaterPurgesDoNotHoldUpAnEarlierOne(t *testing.T) {
	t.Parallel()
	l := startLeaky(t)
	l.Write(flood(l.planted, 4000, leak, "m")...).OK()
	l.delete()
	var others sync.WaitGroup
	var over atomic.Bool
	others.Go(func() {
		for ; !over.Load(); time.Sleep(300 * time.Millisecond) {
			others.Go(func() { l.Via("query-1").Do(http.MethodPost, cleanPath+"?timeout=5s", nil) })
		}
	})
	err := l.Via("query-0").Do(http.MethodPost, cleanPath+"?timeout=60s", nil).Err()
	over.Store(true)
	others.Wait()
	require.NoError(t, err)
}

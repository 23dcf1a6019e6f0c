package e2e

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/klauspost/compress/snappy"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
	"github.com/fanoutdb/fanout/test/known"
)

// A deletion that finds no stored series is also what a resend is, after one that was cut short.
func TestKnownADeletionThatFindsNoSeriesTakesTheirMetadata(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3", "--queries", "1", "--web.enable-admin-api")
	body, err := (&writev2.Request{Symbols: []string{"", "__name__", leak + "_total", "job", leak}, Timeseries: []writev2.TimeSeries{{
		LabelsRefs: []uint32{1, 2, 3, 4}, Samples: []writev2.Sample{{Timestamp: 1}},
		Metadata: writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_COUNTER, HelpRef: 4},
	}}}).Marshal()
	require.NoError(t, err)
	reply := c.With("Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request").Do(http.MethodPost, "/api/v1/write", snappy.Encode(nil, body))
	require.Equal(t, http.StatusBadRequest, reply.Code)
	deleteSeries(t, c.Client, "match[]", `{job="`+leak+`"}`)
	left := c.Get("/api/v1/metadata").OK().Body
	known.Bug(t, "FB3", func(t known.T) { require.NotContains(t, left, leak) })
}

func TestKnownAPausedNodeDropsDeletedExemplarsWithoutASeries(t *testing.T) {
	t.Parallel()
	l := startLeaky(t)
	lone := traced(harness.Sample(l.planted, 1, "lone", "job", leak), leak)
	lone.Samples = nil
	l.Via("query-1").Write(lone).OK()
	l.Signal(syscall.SIGSTOP, "query-1")
	deleteSeries(t, l.Via("query-0"), "match[]", "lone")
	l.Signal(syscall.SIGCONT, "query-1")
	harness.Eventually(t, func() error { return l.Via("query-0").Post(cleanPath).Err() })
	known.Race(t, "FB2", func(t known.T) { // It may still read the call that it missed.
		require.NotContains(t, l.Via("query-1").Get("/api/v1/query_exemplars", "query", "lone").Body, leak)
	})
}

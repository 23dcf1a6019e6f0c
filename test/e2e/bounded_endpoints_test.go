package e2e

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/fanoutdb/fanout/test/harness"
)

// upEmptyBounded starts a cluster without data, for tests that write their own.
func upEmptyBounded(t *testing.T) *bounded {
	return watched(t, small(t, "--memory-limit", *storeMemory, "--query-memory-limit", *queryMemory))
}

// atOnce sends n requests. Each must get an answer or an orderly refusal.
func atOnce(t *testing.T, n int, send func() harness.Response) {
	var clients sync.WaitGroup
	for range n {
		clients.Go(func() {
			r := send()
			assert.Contains(t, []int{200, 422, 429}, r.Code, "%.200s", r.Body)
		})
	}
	clients.Wait()
}

func TestBoundedOTLP(t *testing.T) {
	c := upEmptyBounded(t)
	const long = 8 << 20
	escaped := func(into pcommon.Map) {
		into.PutEmptySlice("k").AppendEmpty().SetStr(strings.Repeat("\x01", long))
	}
	type request struct {
		resource pcommon.Map
		metrics  pmetric.MetricSlice
		metric   pmetric.Metric
		point    pmetric.NumberDataPoint
	}
	for name, attack := range map[string]struct {
		status int
		spoil  func(request)
	}{
		"name":      {400, func(r request) { r.metric.SetName(strings.Repeat("a.", long/2)) }},
		"unit":      {400, func(r request) { r.metric.SetUnit(strings.Repeat("a.", long/2)) }},
		"attribute": {400, func(r request) { escaped(r.point.Attributes()) }},
		"resource":  {400, func(r request) { escaped(r.resource) }},
		"exemplar":  {200, func(r request) { escaped(r.point.Exemplars().AppendEmpty().FilteredAttributes()) }},
		"collisions": {400, func(r request) {
			for i := range 2000 {
				r.point.Attributes().PutStr(fmt.Sprintf("a%c", 0x100+i), strings.Repeat("v", 4000))
			}
		}},
		"errors": {400, func(r request) {
			for range 30_000 {
				r.metrics.AppendEmpty()
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			all := pmetric.NewMetrics()
			resource := all.ResourceMetrics().AppendEmpty()
			r := request{resource: resource.Resource().Attributes(), metrics: resource.ScopeMetrics().AppendEmpty().Metrics()}
			r.resource.PutStr("service.name", name)
			for _, metric := range []string{"innocent", "suspect"} {
				r.metric = r.metrics.AppendEmpty()
				r.metric.SetName(metric)
				r.point = r.metric.SetEmptyGauge().DataPoints().AppendEmpty()
				r.point.SetTimestamp(pcommon.NewTimestampFromTime(time.Now()))
				r.point.SetDoubleValue(1)
			}
			attack.spoil(r)
			message, err := new(pmetric.ProtoMarshaler).MarshalMetrics(all)
			require.NoError(t, err)
			var body bytes.Buffer
			z := gzip.NewWriter(&body)
			_, _ = z.Write(message)
			require.NoError(t, z.Close())

			reply := c.With("Content-Type", "application/x-protobuf").With("Content-Encoding", "gzip").Do(http.MethodPost, otlpPath, body.Bytes())
			c.requireUnharmed(t)
			require.Equal(t, attack.status, reply.Code, "%.200s", reply.Body)
			awaitValue(t, c.Client, fmt.Sprintf("innocent{job=%q}", name), 1)
		})
	}
}

func TestBoundedSyntax(t *testing.T) {
	c := upEmptyBounded(t)
	chain := func(operand string, n int) string { return "(" + strings.Repeat(operand+"+", n-1) + operand + ")" }
	for _, text := range []string{chain(chain("a", 70), 68), chain(chain("a", 20), 20), chain("a", 1000), strings.Repeat("-", 3000) + "a"} {
		for _, path := range []string{"/api/v1/parse_query", "/api/v1/format_query"} {
			atOnce(t, 64, func() harness.Response { return c.Post(path, "query", text) })
		}
	}
	c.requireUnharmed(t)

	nested := strings.Repeat("(", 900) + `a{b="` + strings.Repeat("x", 50_000) + `"}` + strings.Repeat(")", 900)
	require.Equal(t, 422, c.Post("/api/v1/format_query", "query", nested).Code)
	c.Post("/api/v1/format_query", "query", chain(`sum by (job) (rate(http_requests_total{code="500"}[5m]))`, 100)).OK()
}

func TestBoundedLongLabels(t *testing.T) {
	c := upEmptyBounded(t)
	for batch := range 40 {
		var series []prompb.TimeSeries
		for i := range 10 {
			id := fmt.Sprint(batch, i, strings.Repeat("\x01", 60_000)) // which JSON makes six times as long
			series = append(series, harness.Sample(time.Now(), 1, "long", "batch", strconv.Itoa(batch), "id", id))
		}
		harness.Eventually(t, func() error { return c.Write(series...).Err() })
	}
	const few = `long{batch=~"[0-5]"}`
	protoText := c.With("Accept", "application/vnd.google.protobuf;proto=io.prometheus.client.MetricFamily;encoding=text")
	longAccept := c.With("Accept", strings.Repeat("a/b;c=d,", 35_000))
	for name, send := range map[string]func() harness.Response{
		"tsdb of a few": func() harness.Response { return c.Get("/api/v1/status/tsdb", "match[]", few, "limit", "10000") },
		"tsdb of all":   func() harness.Response { return c.Get("/api/v1/status/tsdb") },
		"federate":      func() harness.Response { return protoText.Get("/federate", "match[]", `long{batch=~"1?[0-5]"}`) },
		"raw samples":   func() harness.Response { return c.Get("/federate", "match[]", "long") },
		"long Accept":   func() harness.Response { return longAccept.Get("/federate") },
	} {
		t.Run(name, func(t *testing.T) {
			for _, clients := range []int{1, 12, 12, 12} {
				atOnce(t, clients, send)
			}
			c.requireUnharmed(t)
		})
	}
	require.Contains(t, c.Get("/api/v1/status/tsdb", "match[]", few).OK().Body, `"numSeries":60`)
}

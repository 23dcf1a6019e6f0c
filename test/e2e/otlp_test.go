package e2e

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/http"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlpmetric/otlpmetrichttp"
	"go.opentelemetry.io/otel/metric"
	sdk "go.opentelemetry.io/otel/sdk/metric"
	"go.opentelemetry.io/otel/sdk/resource"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fanoutdb/fanout/test/harness"
)

const otlpPath = "/api/v1/otlp/v1/metrics"

func awaitMetadata(t *testing.T, c harness.Client, family, want string) {
	t.Helper()
	harness.Eventually(t, func() error {
		if got := c.Get("/api/v1/metadata", "metric", family).Body; got != fmt.Sprintf(`{"status":"success","data":{%q:[%s]}}`, family, want) {
			return fmt.Errorf("the metadata of %s is %s", family, got)
		}
		return nil
	})
}

func TestAnOpenTelemetrySDKWrites(t *testing.T) {
	t.Parallel()
	c := small(t)
	exporter, err := otlpmetrichttp.New(t.Context(), otlpmetrichttp.WithEndpointURL(c.URL+otlpPath), otlpmetrichttp.WithCompression(otlpmetrichttp.GzipCompression))
	require.NoError(t, err)
	provider := sdk.NewMeterProvider(
		sdk.WithReader(sdk.NewPeriodicReader(exporter)),
		sdk.WithResource(resource.NewSchemaless(attribute.String("service.name", "shop"), attribute.String("service.instance.id", "7"), attribute.String("host.name", "h"))),
		sdk.WithView(sdk.NewView(sdk.Instrument{Name: "wait"}, sdk.Stream{Aggregation: sdk.AggregationBase2ExponentialHistogram{MaxSize: 160, MaxScale: 20}})))
	meter := provider.Meter("test")
	orders, _ := meter.Int64Counter("shop.orders", metric.WithDescription("Orders taken."))
	latency, _ := meter.Float64Histogram("latency", metric.WithUnit("s"), metric.WithExplicitBucketBoundaries(1, 5))
	wait, _ := meter.Float64Histogram("wait")
	orders.Add(t.Context(), 3, metric.WithAttributes(attribute.String("http.route", "/cart")))
	for _, v := range []float64{0.5, 2, 9} {
		latency.Record(t.Context(), v)
		wait.Record(t.Context(), v)
	}
	require.NoError(t, provider.Shutdown(t.Context()))

	awaitValue(t, c.Client, `shop_orders_total{job="shop", instance="7", http_route="/cart"} * on (job, instance) target_info{host_name="h"}`, 3)
	awaitValue(t, c.Client, `latency_seconds_bucket{le="5"}`, 2)
	awaitValue(t, c.Client, `histogram_sum(wait)`, 11.5)
	awaitMetadata(t, c.Client, "shop_orders_total", `{"type":"counter","help":"Orders taken.","unit":""}`)
	awaitMetadata(t, c.Client, "latency_seconds", `{"type":"histogram","help":"","unit":"seconds"}`)
}

func TestOTLPHasPrometheussOptions(t *testing.T) {
	t.Parallel()
	c := small(t, "--otlp.promote-resource-attributes", "k8s.pod.name, region", "--otlp.translation-strategy", "UnderscoreEscapingWithoutSuffixes",
		"--otlp.promote-scope-metadata", "--otlp.convert-histograms-to-nhcb")
	for _, pod := range []string{"a", "b"} {
		exporter, err := otlpmetrichttp.New(t.Context(), otlpmetrichttp.WithEndpointURL(c.URL+"/otlp/v1/metrics"))
		require.NoError(t, err)
		provider := sdk.NewMeterProvider(sdk.WithReader(sdk.NewPeriodicReader(exporter)),
			sdk.WithResource(resource.NewSchemaless(attribute.String("service.name", "shop"), attribute.String("k8s.pod.name", pod))))
		latency, _ := provider.Meter("cart").Float64Histogram("shop.latency", metric.WithUnit("s"))
		latency.Record(t.Context(), 2)
		require.NoError(t, provider.Shutdown(t.Context()))
		awaitValue(t, c.Client, fmt.Sprintf(`histogram_sum(shop_latency{k8s_pod_name=%q, otel_scope_name="cart"})`, pod), 2)
	}
	for flag, says := range map[string]string{
		"--otlp.promote-resource-attributes=[a, b]": "no brackets",
		"--otlp.ignore-resource-attributes=a":       "needs --otlp.promote-all",
		"--otlp.translation-strategy=none":          "NoTranslation",
		"--web.cors.origin=https://a.example/":      "matches no origin",
		"--single-tenant=a,b":                       "one tenant",
	} {
		output, err := harness.Run(t, fanout("up", "--dir", t.TempDir(), "--listen", "127.0.0.1:0", flag)...)
		require.Error(t, err)
		require.Contains(t, output, says)
	}
}

func TestOTLPFollowsTheRulesOfWrite(t *testing.T) {
	t.Parallel()
	c := small(t, "--query-memory-limit", "128MiB")
	now := time.Now()
	send := func(metrics string) harness.Response {
		return c.With("Content-Type", "application/json").Do(http.MethodPost, otlpPath, fmt.Appendf(nil, `{"resourceMetrics": [{"scopeMetrics": [{"metrics": [%s]}]}]}`, metrics))
	}
	gauge := func(name string, at time.Time) string {
		return fmt.Sprintf(`{"name": %q, "gauge": {"dataPoints": [{"timeUnixNano": "%d", "asDouble": 4}]}}`, name, at.UnixNano())
	}
	require.Equal(t, "{}", send(gauge("a", now)).OK().Body)
	for reason, bad := range map[string]string{
		"temporality": fmt.Sprintf(`{"name": "d", "sum": {"aggregationTemporality": 1, "dataPoints": [{"timeUnixNano": "%d", "asInt": "1"}]}}`, now.UnixNano()),
		"future":      gauge("future", now.Add(time.Hour)),
	} {
		r := send(bad + "," + gauge("beside_"+reason, now))
		require.Equal(t, http.StatusBadRequest, r.Code)
		require.Contains(t, r.Body, reason)
	}
	awaitValue(t, c.Client, `sum({__name__=~".+"})`, 12)

	// Small bodies that would decode to gigabytes, or overflow the stack.
	wrap := func(b []byte, fields ...protowire.Number) []byte {
		for _, field := range slices.Backward(fields) {
			b = protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), b)
		}
		return b
	}
	zipped := func(b []byte) []byte {
		var out bytes.Buffer
		z := gzip.NewWriter(&out)
		_, _ = z.Write(b)
		require.NoError(t, z.Close())
		return out.Bytes()
	}
	protobuf := c.With("Content-Type", "application/x-protobuf").With("Content-Encoding", "gzip")
	emptyPoints := wrap(bytes.Repeat(wrap(nil, 1), 4<<20), 1, 2, 2, 10)
	require.Equal(t, http.StatusRequestEntityTooLarge, protobuf.Do(http.MethodPost, otlpPath, zipped(emptyPoints)).Code)
	require.Equal(t, http.StatusRequestEntityTooLarge, protobuf.Do(http.MethodPost, otlpPath, zipped(make([]byte, 100<<20))).Code)
	nested := wrap(wrap(nil, slices.Repeat([]protowire.Number{5, 1}, 1000)...), 1, 1, 1, 2)
	require.Equal(t, http.StatusBadRequest, protobuf.Do(http.MethodPost, otlpPath, zipped(nested)).Code)
	require.Equal(t, http.StatusBadRequest, protobuf.Do(http.MethodPost, otlpPath, append(zipped(nil)[:10], 0xff, 0xff, 0xff)).Code)
	awaitValue(t, c.Client, "a", 4)
}

func TestMetadataReachesEveryNodeAndOutlastsThem(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3", "--queries", "2")
	send := func(proto string, message []byte, err error) {
		require.NoError(t, err)
		c.With("Content-Type", "application/x-protobuf;proto="+proto).Do(http.MethodPost, "/api/v1/write", snappy.Encode(nil, message)).OK()
	}
	one, err := (&prompb.WriteRequest{Metadata: []prompb.MetricMetadata{{Type: prompb.MetricMetadata_GAUGE, MetricFamilyName: "old", Help: "From 1.0."}}}).Marshal()
	send("prometheus.WriteRequest", one, err)
	two, err := (&writev2.Request{Symbols: []string{"", "__name__", "new_seconds_count", "From 2.0.", "seconds"}, Timeseries: []writev2.TimeSeries{{
		LabelsRefs: []uint32{1, 2}, Samples: []writev2.Sample{{Value: 1, Timestamp: time.Now().UnixMilli()}},
		Metadata: writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_HISTOGRAM, HelpRef: 3, UnitRef: 4},
	}}}).Marshal()
	send("io.prometheus.write.v2.Request", two, err)
	known := func(node string) {
		t.Helper()
		awaitMetadata(t, c.Via(node), "old", `{"type":"gauge","help":"From 1.0.","unit":""}`)
		awaitMetadata(t, c.Via(node), "new_seconds", `{"type":"histogram","help":"From 2.0.","unit":"seconds"}`)
	}
	known("query-1")
	require.NotContains(t, c.Get("/api/v1/metadata", "limit", "1").OK().Body, "old")

	// The node that was told loses its disk, and the other restarts.
	c.Signal(syscall.SIGKILL, "query-0")
	require.NoError(t, os.RemoveAll(c.Node("query-0").Data))
	c.Signal(syscall.SIGTERM, "query-1")
	c.Restart("query-0", "query-1")
	known("query-0")
}

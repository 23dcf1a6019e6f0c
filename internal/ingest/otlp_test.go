package ingest

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

func otlpJSON(metrics string) []byte {
	const resource = `{"attributes": [{"key": "service.name", "value": {"stringValue": "shop"}}, {"key": "os", "value": {"stringValue": "plan9"}}]}`
	return fmt.Appendf(nil, `{"resourceMetrics": [{"resource": %s, "scopeMetrics": [{"metrics": [%s]}]}]}`, resource, metrics)
}

func otlpPoint(at time.Time, key, value string) string {
	return fmt.Sprintf(`{"timeUnixNano": "%d", "asDouble": 1, "attributes": [{"key": %q, "value": {"stringValue": %q}}]}`, at.UnixNano(), key, value)
}

func liveHeap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // The first leaves what pools hold.
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestOTLPIsMeasuredAsTheLibraryReadsIt(t *testing.T) {
	const n = 20_000
	check := func(message []byte, protobuf bool) {
		account := budget.NewPool("query-0", 1<<30).Open()
		before := liveHeap()
		request, _ := parseOTLP(message, protobuf, account)
		require.LessOrEqual(t, liveHeap()-before, account.Held()+256<<10, "%.300q", message)
		runtime.KeepAlive(request)
	}
	for _, list := range []string{`%s`, `{"exponentialHistogram": {"dataPoints": [%s]}}`, `{"histogram": {"dataPoints": [{"exemplars": [%s]}]}}`} {
		for _, element := range []string{`{}`, `null`, `1`, `"1"`, `[]`} {
			check(otlpJSON(fmt.Sprintf(list, strings.Repeat(element+",", n)+element)), false)
		}
		check(otlpJSON(fmt.Sprintf(list, `"`+strings.Repeat(",1", n)+`"`)), false)
	}
	scope := protowire.AppendBytes([]byte{2<<3 | 2}, bytes.Repeat([]byte{2<<3 | 2, 0}, n))
	for _, number := range []uint64{1, 1<<32 + 1} {
		check(protowire.AppendBytes(protowire.AppendVarint(nil, number<<3|asBytes), scope), true)
	}
	_, err := jsonSize([]byte(strings.Repeat("[", 100) + strings.Repeat("]", 100)))
	require.ErrorIs(t, err, errNested)
}

// After an error, the library takes these lists, which lie side by side, for each inside the last.
func TestJSONThatTheLibraryMisreadsHasItsStackReserved(t *testing.T) {
	message := func(n int) []byte {
		return []byte(`{"resourceMetrics":[{"resource":{"attributes":[{"key":"a","value":{"arrayValue":{"values":[{"intValue":"x"}],` +
			strings.Repeat(`"values":[1,"arrayValue"],`, n) + `"z":1}}}]}}]}`)
	}
	_, err := jsonSize(message(mostNests))
	require.ErrorContains(t, err, "lists or maps")

	nesting := message(1000)
	size, err := jsonSize(nesting)
	require.NoError(t, err)
	flat, err := jsonSize(bytes.ReplaceAll(nesting, []byte("arrayValue"), []byte("otherValue")))
	require.NoError(t, err)
	require.GreaterOrEqual(t, size-flat, int64(1000*3*256), "a level takes some 256 bytes of stack, which is copied as it doubles")
}

func TestABadOTLPPointIsRefusedByItself(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, want := startCluster(t), map[string][]float64{}
		gauge := `{"name": "up", "gauge": {"dataPoints": [%s, %%s]}}`
		for says, metrics := range map[string]string{
			"1 of .* no time":     fmt.Sprintf(gauge, `{"asDouble": 1}`),
			"2 of .* too old":     fmt.Sprintf(gauge, otlpPoint(time.Unix(1, 0), "a", "b")), // and its target_info
			"2 of .* future":      fmt.Sprintf(gauge, otlpPoint(time.Now().AddDate(200, 0, 0), "a", "b")),
			"1 of .* attribute's": fmt.Sprintf(gauge, otlpPoint(time.Now(), "", "b")),
			"1 of .* no letter":   fmt.Sprintf(gauge, otlpPoint(time.Now(), "_日本.", "b")),
			"2 of .* temporality": `{"name": "d", "sum": {"aggregationTemporality": 1, "dataPoints": [{}, {}]}}, {"name": "up", "gauge": {"dataPoints": [%s]}}`,
			"2 of .* its name":    `{"name": "", "gauge": {"dataPoints": [{}, {}]}}, {"name": "up", "gauge": {"dataPoints": [%s]}}`,
			"1 of .* scale":       `{"name": "up", "exponentialHistogram": {"aggregationTemporality": 2, "dataPoints": [{"timeUnixNano": "1", "scale": -5}, %s]}}`,
		} {
			good := otlpPoint(time.Now(), "instance", says)
			if want[says] = []float64{1}; strings.Contains(metrics, "scale") {
				good = strings.Replace(good, "asDouble", `count": 1, "zeroCount": 1, "sum`, 1)
			}
			reply := post(c.router.ServeOTLP, "application/json", otlpJSON(fmt.Sprintf(metrics, good)))
			requireStatus(t, http.StatusBadRequest, reply)
			require.Regexp(t, "^refused "+says, reply.Body.String())
		}
		c.requireStored(want)
	})
}

func TestAnAttributeThatPrometheusRenamesIsTaken(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startCluster(t)
		for _, name := range []string{"区", ".", "_"} {
			gauge := fmt.Sprintf(`{"name": "up", "gauge": {"dataPoints": [%s]}}`, otlpPoint(time.Now(), name, name))
			requireStatus(t, http.StatusOK, post(c.router.ServeOTLP, "application/json", otlpJSON(gauge)))
		}
	})
}

func receiverWith(options OTLPOptions) *otlpReceiver {
	return newOTLPReceiver(options, newSenderWatch(slog.New(slog.DiscardHandler), nil))
}

func TestTargetInfoHasPrometheussSamples(t *testing.T) {
	for _, options := range []OTLPOptions{{}, {Lookback: time.Minute}, {Lookback: 3 * time.Hour}, {Naming: &config.OTLPConfig{
		TranslationStrategy: otlptranslator.NoTranslation, PromoteAllResourceAttributes: true, KeepIdentifyingResourceAttributes: true,
	}}} {
		requirePrometheussSamples(t, receiverWith(options))
	}
}

func requirePrometheussSamples(t *testing.T, receiver *otlpReceiver) {
	for _, seconds := range [][]int64{{7}, {7, 7}, {157, 7}, {7, 3000, 158, 6000}} {
		var points []string
		for _, s := range seconds {
			points = append(points, otlpPoint(time.Unix(s, 1234567), "a", "b"))
		}
		export := pmetricotlp.NewExportRequest()
		require.NoError(t, export.UnmarshalJSON(otlpJSON(`{"name": "m", "gauge": {"dataPoints": [`+strings.Join(points, ",")+`]}}`)))
		lines := func(r *request) (all []string) {
			for _, s := range r.samples {
				all = append(all, line(0, samples.KeyLabels(r.at(r.series[s.series].key)), s.t, s.f))
			}
			return slices.Sorted(slices.Values(all))
		}
		theirs, ours := &decoder{out: newRequest(topology.FirstLayout(1), nil)}, &decoder{out: newRequest(topology.FirstLayout(1), nil)}
		_, err := prometheusremotewrite.NewPrometheusConverter(&translated{decoder: theirs}).FromMetrics(t.Context(), export.Metrics(), receiver.settings)
		require.NoError(t, err)
		require.NoError(t, receiver.translate(ours, export.Metrics(), nil))
		require.Greater(t, len(ours.out.samples), len(points))
		require.Equal(t, lines(theirs.out), lines(ours.out))
	}
}

// counterOf returns one point of a pod's counter, which has run since start.
func counterOf(pod string, start, at int64) pmetric.Metrics {
	const epoch = 1_700_000_000
	metrics := pmetric.NewMetrics()
	r := metrics.ResourceMetrics().AppendEmpty()
	r.Resource().Attributes().PutStr("service.name", "shop")
	r.Resource().Attributes().PutStr("pod", pod)
	m := r.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	m.SetName("orders")
	m.SetEmptySum().SetIsMonotonic(true)
	m.Sum().SetAggregationTemporality(pmetric.AggregationTemporalityCumulative)
	point := m.Sum().DataPoints().AppendEmpty()
	point.SetDoubleValue(math.Copysign(0, -1))
	point.SetStartTimestamp(pcommon.NewTimestampFromTime(time.Unix(epoch+start, 0)))
	point.SetTimestamp(pcommon.NewTimestampFromTime(time.Unix(epoch+at, 0)))
	return metrics
}

func TestTwoOTLPSendersOfOneSeriesAreNoticed(t *testing.T) {
	for name, c := range map[string]struct {
		pods, starts string // a character for each request
		promoted     []string
		noticed      bool
	}{
		"two pods":            {pods: "ababab", starts: "000000", noticed: true},
		"three pods":          {pods: "abcabc", starts: "000000", noticed: true},
		"equal resources":     {pods: "aaaaaa", starts: "010101", noticed: true},
		"restarts":            {pods: "aaaabb", starts: "001122"},
		"a label tells apart": {pods: "ababab", starts: "010101", promoted: []string{"pod"}},
	} {
		receiver := receiverWith(OTLPOptions{Naming: &config.OTLPConfig{PromoteResourceAttributes: c.promoted}})
		for i, pod := range c.pods {
			require.NoError(t, receiver.translate(&decoder{out: newRequest(topology.FirstLayout(1), nil)}, counterOf(string(pod), int64(c.starts[i]), int64(100+30*i)), nil))
		}
		require.Equal(t, c.noticed, testutil.ToFloat64(receiver.senders.noticed) > 0, name)
	}
}

func TestABadResourceAttributeLeavesThePromotedOnes(t *testing.T) {
	receiver := receiverWith(OTLPOptions{Naming: &config.OTLPConfig{PromoteResourceAttributes: []string{"pod"}}})
	metrics, r := counterOf("a", 0, 1), newRequest(topology.FirstLayout(1), nil)
	metrics.ResourceMetrics().At(0).Resource().Attributes().PutStr("command", strings.Repeat("x", maxLabelBytes))
	require.NoError(t, receiver.translate(&decoder{out: r}, metrics, nil))
	require.ErrorContains(t, r.refusals.err(), targetInfo)
	require.Len(t, r.samples, 1)
	require.Equal(t, `{__name__="orders", job="shop", pod="a"}`, samples.KeyLabels(r.at(r.series[0].key)).String())
	require.True(t, math.Signbit(r.samples[0].f), "-0 keeps its sign")
}

func TestOTLPMayBeCompressedWithZstd(t *testing.T) {
	z, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	body := z.EncodeAll(otlpJSON(`{"name": "up", "gauge": {"dataPoints": [{"asDouble": 1}]}}`), nil)
	router := New(Config{Shards: 3, Pool: budget.NewPool("query-0", 32<<20), Logger: slog.New(slog.DiscardHandler)})
	for says, body := range map[string][]byte{"it has no time": body, "not compressed": body[:len(body)/2]} {
		reply, req := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body))
		req.Header = http.Header{"Content-Type": {"application/json"}, "Content-Encoding": {"zstd"}}
		router.ServeOTLP(reply, req)
		requireStatus(t, http.StatusBadRequest, reply)
		require.Contains(t, reply.Body.String(), says)
	}
}

func TestBrokenGzipIsRefusedForGood(t *testing.T) {
	router := New(Config{Shards: 3, Pool: budget.NewPool("query-0", 8<<20), Logger: slog.New(slog.DiscardHandler)})
	var zipped bytes.Buffer
	z := gzip.NewWriter(&zipped)
	_, _ = z.Write(otlpJSON(""))
	require.NoError(t, z.Close())
	for end := range zipped.Len() {
		for status, rest := range map[int]error{http.StatusBadRequest: io.EOF, http.StatusServiceUnavailable: io.ErrUnexpectedEOF} {
			reply, req := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", io.MultiReader(bytes.NewReader(zipped.Bytes()[:end]), iotest.ErrReader(rest)))
			req.Header = http.Header{"Content-Type": {"application/json"}, "Content-Encoding": {"gzip"}}
			router.ServeOTLP(reply, req)
			requireStatus(t, status, reply)
		}
	}
}

func TestAStalledWriteHoldsNoReusedArrays(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // so that what one request puts back, the next takes
	router := New(Config{Shards: 3, Pool: budget.NewPool("query-0", 64<<20), Logger: slog.New(slog.DiscardHandler)})
	large := snappy.Encode(nil, make([]byte, 3<<20))
	before := liveHeap()
	var stalled sync.WaitGroup
	defer stalled.Wait()
	for range 10 {
		post(router.ServeWrite, mediaType, large)
		body, client := io.Pipe()
		defer client.Close()
		stalled.Go(func() { router.ServeWrite(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", body)) })
		_, err := client.Write(large[:10])
		require.NoError(t, err)
	}
	require.Less(t, liveHeap()-before, int64(4<<20))
}

package ingest

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/internal/ingest/otlp/otlptest"
)

func liveHeap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // The first leaves what pools hold.
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestABadOTLPPointIsRefusedByItself(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, want := startCluster(t), map[string][]float64{}
		gauge := `{"name": "up", "gauge": {"dataPoints": [%s, %%s]}}`
		for says, metrics := range map[string]string{
			"1 of .* no time":     fmt.Sprintf(gauge, `{"asDouble": 1}`),
			"2 of .* too old":     fmt.Sprintf(gauge, otlptest.Point(time.Unix(1, 0), "a", "b")), // and its target_info
			"2 of .* future":      fmt.Sprintf(gauge, otlptest.Point(time.Now().AddDate(200, 0, 0), "a", "b")),
			"1 of .* attribute's": fmt.Sprintf(gauge, otlptest.Point(time.Now(), "", "b")),
			"1 of .* no letter":   fmt.Sprintf(gauge, otlptest.Point(time.Now(), "_日本.", "b")),
			"2 of .* temporality": `{"name": "d", "sum": {"aggregationTemporality": 1, "dataPoints": [{}, {}]}}, {"name": "up", "gauge": {"dataPoints": [%s]}}`,
			"2 of .* its name":    `{"name": "", "gauge": {"dataPoints": [{}, {}]}}, {"name": "up", "gauge": {"dataPoints": [%s]}}`,
			"1 of .* scale":       `{"name": "up", "exponentialHistogram": {"aggregationTemporality": 2, "dataPoints": [{"timeUnixNano": "1", "scale": -5}, %s]}}`,
		} {
			good := otlptest.Point(time.Now(), "instance", says)
			if want[says] = []float64{1}; strings.Contains(metrics, "scale") {
				good = strings.Replace(good, "asDouble", `count": 1, "zeroCount": 1, "sum`, 1)
			}
			reply := post(c.router.ServeOTLP, "application/json", otlptest.JSON(fmt.Sprintf(metrics, good)))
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
			gauge := fmt.Sprintf(`{"name": "up", "gauge": {"dataPoints": [%s]}}`, otlptest.Point(time.Now(), name, name))
			requireStatus(t, http.StatusOK, post(c.router.ServeOTLP, "application/json", otlptest.JSON(gauge)))
		}
	})
}

func TestOTLPMayBeCompressedWithZstd(t *testing.T) {
	z, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	body := z.EncodeAll(otlptest.JSON(`{"name": "up", "gauge": {"dataPoints": [{"asDouble": 1}]}}`), nil)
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
	_, _ = z.Write(otlptest.JSON(""))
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
		post(router.ServeWrite, decode.MediaType, large)
		body, client := io.Pipe()
		defer client.Close()
		stalled.Go(func() { router.ServeWrite(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", body)) })
		_, err := client.Write(large[:10])
		require.NoError(t, err)
	}
	require.Less(t, liveHeap()-before, int64(4<<20))
}

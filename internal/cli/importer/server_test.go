package importer

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/storage/remote"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cli/remoteread"
)

const servedSamples = 9000

var served = map[string][]string{"__name__": {"a", "ab", "b"}, "instance": {"", "1", "2", "3"}}

// prometheusHandler is Prometheus's own remote read, over each combination of the served labels.
func prometheusHandler(t *testing.T, sampleLimit int) http.Handler {
	var series []storage.Series
	for _, name := range served["__name__"] {
		for _, instance := range served["instance"] {
			series = append(series, storage.NewListSeries(labels.FromStrings("__name__", name, "instance", instance), chunks.GenerateSamples(0, servedSamples)))
		}
	}
	dir := t.TempDir()
	_, err := tsdb.CreateBlock(series, dir, 0, quiet)
	require.NoError(t, err)
	db, err := tsdb.Open(dir, nil, nil, tsdb.DefaultOptions(), nil)
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	const frameBytes = 1000 // so that a series spans frames
	return remote.NewReadHandler(quiet, nil, db, func() config.Config { return config.Config{} }, sampleLimit, 10, frameBytes)
}

// emptyServer answers every remote read with no series.
func emptyServer(t *testing.T) *remoteread.Server {
	empty := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/api/v1/label/__name__/values" {
			fmt.Fprint(w, `{"status": "success", "data": []}`)
			return
		}
		w.Header().Set("Content-Type", "application/x-streamed-protobuf")
	}))
	t.Cleanup(empty.Close)
	u, _ := url.Parse(empty.URL)
	return remoteread.New(client.Client{URL: u, HTTP: empty.Client()})
}

func TestAServerIsReadWholeWhateverItsLimits(t *testing.T) {
	for name, server := range map[string]struct {
		onlySamples, listsLabels bool
		sampleLimit, maxBytes    int
	}{
		"chunks":                    {listsLabels: true, maxBytes: 30_000},
		"chunks, and no labels":     {maxBytes: 100_000},
		"samples":                   {onlySamples: true, listsLabels: true, maxBytes: 1 << 19},
		"samples, with a limit":     {onlySamples: true, listsLabels: true, sampleLimit: 5000, maxBytes: 32 << 20},
		"samples, and nothing else": {onlySamples: true, sampleLimit: 50_000, maxBytes: 32 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var reads atomic.Int32
			mux, prometheus := http.NewServeMux(), prometheusHandler(t, server.sampleLimit)
			mux.HandleFunc("POST /prom/api/v1/read", func(w http.ResponseWriter, r *http.Request) {
				if server.onlySamples {
					request, _ := remote.DecodeReadRequest(r)
					request.AcceptedResponseTypes = nil
					body, _ := request.Marshal()
					r.Body = io.NopCloser(bytes.NewReader(snappy.Encode(nil, body)))
				}
				switch reads.Add(1) {
				case 3:
					http.Error(w, "too many requests", http.StatusTooManyRequests)
				case 5: // An older Prometheus puts its error in a stream that has begun.
					w.Header().Set("Content-Type", "application/x-streamed-protobuf")
					fmt.Fprint(w, "a block is damaged")
				default:
					prometheus.ServeHTTP(w, r)
				}
			})
			if server.listsLabels {
				mux.HandleFunc("GET /prom/api/v1/label/{name}/values", func(w http.ResponseWriter, r *http.Request) {
					values := served[r.PathValue("name")][1:] // A list that is incomplete must lose nothing.
					_ = json.NewEncoder(w).Encode(map[string]any{"status": "success", "data": values})
				})
			}
			node := httptest.NewServer(mux)
			defer node.Close()
			u, _ := url.Parse(node.URL + "/prom/api/v1/read")
			from := remoteread.New(client.Client{URL: u, HTTP: node.Client()})
			from.MaxBytes = server.maxBytes

			c := &cluster{has: map[string][]bool{}, refuse: func(n int) int { return map[int]int{4: http.StatusForbidden}[n] }}
			cfg := Config{
				Cluster: Cluster{Send: c.send, Stored: emptyServer(t)},
				State:   filepath.Join(t.TempDir(), "state"), Since: math.MinInt64, Until: 2 * day, Progress: func(float64) {}, Logger: quiet,
			}
			first, err := RunFrom(t.Context(), cfg, from)
			require.ErrorContains(t, err, "the same command goes on")
			require.Positive(t, first.Sent)
			second, err := RunFrom(t.Context(), cfg, from)
			require.NoError(t, err)
			require.EqualValues(t, 12*servedSamples, first.Sent+second.Sent, "nothing is sent twice")
			require.Len(t, c.has, 12)
			for name, has := range c.has {
				require.Equal(t, servedSamples, slices.Index(has, false), name)
			}
		})
	}
}

// A proxy ends some replies cleanly after so many frames, as if the server had died there.
func TestAReplyThatIsCutBetweenFramesIsNeverTakenForWhole(t *testing.T) {
	prometheus := prometheusHandler(t, 0)
	read := func(frames int, isCut func(request int32) bool) ([]storage.Series, error) {
		var requests atomic.Int32
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			reply := httptest.NewRecorder()
			prometheus.ServeHTTP(reply, r)
			body, end, cut := reply.Body.Bytes(), 0, isCut(requests.Add(1))
			for i := 0; end < len(body) && (i < frames || !cut); i++ {
				size, n := binary.Uvarint(body[end:])
				end += n + 4 + int(size)
			}
			w.Header().Set("Content-Type", "application/x-streamed-protobuf")
			w.Write(body[:end])
		}))
		defer proxy.Close()
		u, _ := url.Parse(proxy.URL)
		return remoteread.New(client.Client{URL: u, HTTP: proxy.Client()}).Read(t.Context(), nil, 0, day)
	}
	whole, err := read(0, func(int32) bool { return false })
	require.NoError(t, err)
	for _, frames := range []int{0, 1, len(whole) - 1} {
		for cut := range int32(4) {
			if got, err := read(frames, func(request int32) bool { return request == cut }); err == nil {
				require.Equal(t, len(whole), len(got), "reply %d had %d frames", cut, frames)
			}
		}
	}
	_, err = read(5, func(int32) bool { return true })
	require.ErrorContains(t, err, "cut short", "even if every reply ends at the same series")
}

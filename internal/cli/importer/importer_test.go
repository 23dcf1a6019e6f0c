package importer

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/ingest"
)

// Enough for three rounds of requests, which end in the middle of a series.
const testSeries, testSamples = 31, 70_001

var quiet = slog.New(slog.DiscardHandler)

// A cluster notes which samples have arrived, and answers as it is told to.
type cluster struct {
	mu       sync.Mutex
	requests int
	refuse   func(request int) int // a status, or 0
	stopAt   string                // the first request that has this series gets 400
	reasons  []string
	has      map[string][]bool
}

func (c *cluster) send(_ context.Context, body []byte) error {
	raw, err := snappy.Decode(nil, body)
	if err != nil {
		return err
	}
	var request prompb.WriteRequest
	if err := request.Unmarshal(raw); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.requests++
	code := c.refuse(c.requests)
	if code == 0 && slices.ContainsFunc(request.Timeseries, func(s prompb.TimeSeries) bool {
		return s.ToLabels(new(labels.ScratchBuilder), nil).String() == c.stopAt
	}) {
		code, c.stopAt = http.StatusBadRequest, ""
	}
	if code != 0 {
		return &client.StatusError{Code: code, Message: "no", Header: http.Header{ingest.RefusedHeader: c.reasons}}
	}
	for _, s := range request.Timeseries {
		name := s.ToLabels(new(labels.ScratchBuilder), nil).String()
		if c.has[name] == nil {
			c.has[name] = make([]bool, testSamples)
		}
		for _, sample := range s.Samples {
			c.has[name][sample.Timestamp] = sample.Value == float64(sample.Timestamp)
		}
	}
	return nil
}

func TestImportResumesAndSkipsNothing(t *testing.T) {
	dir := t.TempDir()
	samples := chunks.GenerateSamples(0, testSamples)
	var series []storage.Series
	for i := range testSeries {
		series = append(series, storage.NewListSeries(labels.FromStrings("__name__", "x", "i", fmt.Sprint(i)), samples))
	}
	_, err := tsdb.CreateBlock(series, dir, 0, quiet)
	require.NoError(t, err)

	c := &cluster{has: map[string][]bool{}, reasons: []string{"conflict=1"}}
	cfg := Config{
		Cluster: Cluster{Stored: emptyServer(t), Send: c.send, Target: "a"}, Until: math.MaxInt64, State: filepath.Join(t.TempDir(), "state"), Since: math.MinInt64,
		Labels: map[string]string{"i": "overruled", "site": "eu"}, Progress: func(float64) {}, Logger: quiet,
	}
	c.refuse = func(n int) int { return map[int]int{2: http.StatusServiceUnavailable}[n] }
	c.stopAt = `{__name__="x", i="22", site="eu"}` // which is halfway, in whatever order the requests arrive
	_, err = Run(t.Context(), cfg, []string{dir})
	require.ErrorContains(t, err, "--skip-refused")

	sent, err := Run(t.Context(), cfg, []string{dir})
	require.NoError(t, err)
	require.Less(t, sent.Sent, int64(testSeries*testSamples*2/3), "the first round is not repeated")
	require.Len(t, c.has, testSeries)
	for i := range testSeries {
		has := c.has[fmt.Sprintf(`{__name__="x", i="%d", site="eu"}`, i)]
		require.Len(t, has, testSamples)
		require.Equal(t, -1, slices.Index(has, false), "series %d", i)
	}

	sent, err = Run(t.Context(), cfg, []string{dir})
	require.NoError(t, err)
	require.EqualValues(t, testSeries*testSamples, sent.Sent, "the cluster shows none of them, as after a deletion")

	cfg.Target, cfg.Since = "b", testSamples-10
	sent, err = Run(t.Context(), cfg, []string{dir})
	require.NoError(t, err)
	require.EqualValues(t, 10*testSeries, sent.Sent, "another cluster starts afresh")

	_, err = Run(t.Context(), cfg, []string{t.TempDir()})
	require.ErrorContains(t, err, "holds no TSDB block")
}

func TestProgressIntoOneClusterSkipsNothingInAnother(t *testing.T) {
	dir := t.TempDir()
	var series []storage.Series
	for i := range testSeries {
		series = append(series, storage.NewListSeries(labels.FromStrings("__name__", "x", "i", fmt.Sprint(i)), chunks.GenerateSamples(0, testSamples)))
	}
	_, err := tsdb.CreateBlock(series, dir, 0, quiet)
	require.NoError(t, err)
	c := &cluster{has: map[string][]bool{}, refuse: func(n int) int { return map[int]int{senders + 4: http.StatusBadRequest}[n] }}
	cfg := Config{
		Cluster: Cluster{Stored: emptyServer(t), Send: c.send, Target: "a"}, Since: math.MinInt64, Until: math.MaxInt64,
		State: filepath.Join(t.TempDir(), "state"), Progress: func(float64) {}, Logger: quiet,
	}
	_, err = Run(t.Context(), cfg, []string{dir})
	require.Error(t, err)

	cfg.Target = "b"
	sent, err := Run(t.Context(), cfg, []string{dir})
	require.NoError(t, err)
	require.EqualValues(t, testSeries*testSamples, sent.Sent)
}

func TestWhatWasRefusedIsNoProgress(t *testing.T) {
	dir := t.TempDir()
	_, err := tsdb.CreateBlock([]storage.Series{storage.NewListSeries(labels.FromStrings("__name__", "x"), chunks.GenerateSamples(0, 10))}, dir, 0, quiet)
	require.NoError(t, err)
	c := &cluster{has: map[string][]bool{}, refuse: func(int) int { return http.StatusBadRequest }}
	cfg := Config{Cluster: Cluster{Stored: emptyServer(t), Send: c.send}, Until: math.MaxInt64, State: filepath.Join(t.TempDir(), "state"), SkipRefused: true, Progress: func(float64) {}, Logger: quiet}
	for _, c.reasons = range [][]string{nil, {"series_limit=10"}, {"conflict=1", "series_limit=9"}, {"expired=1, too_new=9"}} {
		_, err = Run(t.Context(), cfg, []string{dir})
		require.Error(t, err, c.reasons)
	}

	c.reasons = []string{"conflict=1", "expired=2"}
	tally, err := Run(t.Context(), cfg, []string{dir})
	require.NoError(t, err)
	require.Equal(t, Tally{Sent: 10, Skipped: 3}, tally)

	c.refuse = func(int) int { return 0 }
	tally, err = Run(t.Context(), cfg, []string{dir})
	require.NoError(t, err)
	require.Equal(t, Tally{Sent: 10}, tally)
}

func TestWhatAnotherHASenderHasIsSkipped(t *testing.T) {
	dir := t.TempDir()
	_, err := tsdb.CreateBlock([]storage.Series{storage.NewListSeries(labels.FromStrings("__name__", "x"), chunks.GenerateSamples(0, 10))}, dir, 0, quiet)
	require.NoError(t, err)
	c := &cluster{has: map[string][]bool{}, refuse: func(int) int { return http.StatusBadRequest }, reasons: []string{"other_sender=4"}}
	cfg := Config{Cluster: Cluster{Stored: emptyServer(t), Send: c.send}, Until: math.MaxInt64, State: filepath.Join(t.TempDir(), "state"), SkipRefused: true, Progress: func(float64) {}, Logger: quiet}
	tally, err := Run(t.Context(), cfg, []string{dir})
	require.NoError(t, err)
	require.Equal(t, Tally{Sent: 10, Skipped: 4}, tally)
}

func TestAnotherHistoryIsAnotherTarget(t *testing.T) {
	target := func(second string) ([]string, error) {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"status": "success", "data": {"cluster": "c", "shards": 2, "stores": [{"replicas": [{"shard": 0, "serving": true, "history": "a"}, %s]}]}}`, second)
		}))
		defer node.Close()
		u, _ := url.Parse(node.URL)
		return Targets(t.Context(), &client.Client{URL: u, HTTP: node.Client()})
	}
	before, err := target(`{"shard": 1, "serving": true, "history": "b"}`)
	require.NoError(t, err)
	after, err := target(`{"shard": 1, "serving": true, "history": "c"}`)
	require.NoError(t, err)
	require.NotContains(t, after, before[0])
	_, err = target(`{"shard": 1}`)
	require.ErrorContains(t, err, "shard 1")
}

// Prometheus serves a block whatever its statistics say, and they may be left out.
func TestABlockWithoutStatisticsIsImported(t *testing.T) {
	series := storage.NewListSeries(labels.FromStrings("__name__", "x"), chunks.GenerateSamples(0, 10))
	block, err := tsdb.CreateBlock([]storage.Series{series}, t.TempDir(), 0, quiet)
	require.NoError(t, err)
	path := filepath.Join(block, "meta.json")
	meta, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, regexp.MustCompile(`"stats": \{[^}]*\},`).ReplaceAll(meta, nil), 0o600))

	c := &cluster{has: map[string][]bool{}, refuse: func(int) int { return 0 }}
	cfg := Config{Cluster: Cluster{Stored: emptyServer(t), Send: c.send}, Until: math.MaxInt64, State: filepath.Join(t.TempDir(), "state"), Since: math.MinInt64, Progress: func(float64) {}, Logger: quiet}
	done, err := Run(t.Context(), cfg, []string{block})
	require.NoError(t, err)
	require.EqualValues(t, 10, done.Sent)
}

func TestADeletionVoidsTheProgressOfAnInterruptedImport(t *testing.T) {
	dir := t.TempDir()
	for _, start := range []int{0, int(day)} {
		_, err := tsdb.CreateBlock([]storage.Series{storage.NewListSeries(labels.FromStrings("__name__", "x"), chunks.GenerateSamples(start, 10))}, dir, 0, quiet)
		require.NoError(t, err)
	}
	removals := func(deletedAt int64) string {
		return removalsOf(api.ClusterStatus{Stores: []api.StoreStatus{{Replicas: []api.ReplicaStatus{{DeletedAt: deletedAt}}}}})
	}
	for deletedAt, want := range map[int64]int64{0: 10, 7: 20} {
		requests := 0
		failSecond := func(context.Context, []byte) error {
			if requests++; requests == 2 {
				return &client.StatusError{Code: http.StatusForbidden}
			}
			return nil
		}
		cfg := Config{Cluster: Cluster{Stored: emptyServer(t), Send: failSecond, Removals: removals(0)}, Until: math.MaxInt64, State: filepath.Join(t.TempDir(), "state"), Progress: func(float64) {}, Logger: quiet}
		_, err := Run(t.Context(), cfg, []string{dir})
		require.Error(t, err)
		cfg.Removals = removals(deletedAt)
		done, err := Run(t.Context(), cfg, []string{dir})
		require.NoError(t, err)
		require.Equal(t, want, done.Sent)
	}
}

func TestAnotherProgramsFileIsNotOverwritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "meta.json")
	const foreign = `{"ulid": "01BKGV7JBM69T2G1BGBGM6KB12", "version": 1}`
	require.NoError(t, os.WriteFile(path, []byte(foreign), 0o600))
	_, err := loadState(path)
	require.ErrorContains(t, err, "another --state")
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, foreign, string(text))

	require.NoError(t, os.WriteFile(path, []byte(`{"a block of 0.1.0": 7}`), 0o600))
	_, err = loadState(path)
	require.NoError(t, err)
}

func TestALinkThatLeadsNowhereStopsTheImport(t *testing.T) {
	for _, name := range []string{"wal", "01BKGV7JBM69T2G1BGBGM6KB12", "team-a"} {
		dir := t.TempDir()
		_, err := tsdb.CreateBlock([]storage.Series{storage.NewListSeries(labels.FromStrings("__name__", "x"), chunks.GenerateSamples(0, 10))}, dir, 0, quiet)
		require.NoError(t, err)
		require.NoError(t, os.Symlink(filepath.Join(dir, "unmounted"), filepath.Join(dir, name)))
		c := &cluster{has: map[string][]bool{}, refuse: func(int) int { return 0 }}
		cfg := Config{Cluster: Cluster{Stored: emptyServer(t), Send: c.send}, Until: math.MaxInt64, State: filepath.Join(t.TempDir(), "state"), Progress: func(float64) {}, Logger: quiet}
		_, err = Run(t.Context(), cfg, []string{dir})
		require.ErrorContains(t, err, name)
	}
}

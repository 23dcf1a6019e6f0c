package importer

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"path/filepath"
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

	"github.com/fanoutdb/fanout/internal/cli/client"
)

// Enough for three rounds of requests, which end in the middle of a series.
const testSeries, testSamples = 31, 70_001

var quiet = slog.New(slog.DiscardHandler)

// A cluster notes which samples have arrived, and answers as it is told to.
type cluster struct {
	mu       sync.Mutex
	requests int
	refuse   func(request int) int // a status, or 0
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
	if code := c.refuse(c.requests); code != 0 {
		return &client.StatusError{Code: code, Message: "no"}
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

	c := &cluster{has: map[string][]bool{}}
	cfg := Config{
		Send: c.send, Target: "a", State: filepath.Join(t.TempDir(), "state"), Since: math.MinInt64,
		Labels: map[string]string{"i": "overruled", "site": "eu"}, Progress: func(_, _ uint64) {}, Logger: quiet,
	}
	c.refuse = func(n int) int {
		return map[int]int{2: http.StatusServiceUnavailable, senders + 4: http.StatusBadRequest}[n]
	}
	_, err = Run(t.Context(), cfg, []string{dir})
	require.ErrorContains(t, err, "--skip-refused")

	sent, err := Run(t.Context(), cfg, []string{dir})
	require.NoError(t, err)
	require.Less(t, sent, int64(testSeries*testSamples*2/3), "the first round is not repeated")
	require.Len(t, c.has, testSeries)
	for i := range testSeries {
		has := c.has[fmt.Sprintf(`{__name__="x", i="%d", site="eu"}`, i)]
		require.Len(t, has, testSamples)
		require.Equal(t, -1, slices.Index(has, false), "series %d", i)
	}

	sent, err = Run(t.Context(), cfg, []string{dir})
	require.NoError(t, err)
	require.Zero(t, sent)

	cfg.Target, cfg.Since = "b", testSamples-10
	sent, err = Run(t.Context(), cfg, []string{dir})
	require.NoError(t, err)
	require.EqualValues(t, 10*testSeries, sent, "another cluster starts afresh")

	_, err = Run(t.Context(), cfg, []string{t.TempDir()})
	require.ErrorContains(t, err, "holds no TSDB block")
}

package writer

import (
	"context"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
)

type sample struct {
	t         int64
	bits      uint64 // of the value, or of a histogram's sum
	histogram string
}

// A receiver decodes with Prometheus's own types, and keeps what it acknowledges.
type receiver struct {
	mu       sync.Mutex
	requests int
	series   map[string][]sample
}

func receive(t *testing.T, status func(path string, request int) int) (*receiver, *client.Client) {
	r := &receiver{series: map[string][]sample{}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		body, _ := io.ReadAll(req.Body)
		raw, err := snappy.DecodeStrict(nil, body)
		var request prompb.WriteRequest
		if req.Context().Err() != nil || !assert.NoError(t, err) || !assert.NoError(t, request.Unmarshal(raw)) {
			return
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.requests++
		code := status(req.URL.Path, r.requests)
		if w.WriteHeader(code); code != http.StatusNoContent {
			return
		}
		for _, s := range request.Timeseries {
			var b labels.ScratchBuilder
			for _, l := range s.Labels {
				b.Add(l.Name, l.Value) // not sorted here, so that a wrong order shows
			}
			key := b.Labels().String()
			for _, p := range s.Samples {
				r.series[key] = append(r.series[key], sample{p.Timestamp, math.Float64bits(p.Value), ""})
			}
			for _, h := range s.Histograms {
				r.series[key] = append(r.series[key], sample{h.Timestamp, math.Float64bits(h.Sum), h.ToIntHistogram().String()})
			}
		}
	}))
	t.Cleanup(server.Close)
	return r, client.New(server.URL)
}

func (r *receiver) requireHolds(t *testing.T, fleet *dataset.Fleet, after, through ledger.Frontier) {
	r.mu.Lock()
	defer r.mu.Unlock()
	series := 0
	for s := range fleet.Select(slices.Min(after[:]), slices.Max(through[:])) {
		var want []sample
		ts, vs := s.Append(nil, nil, after.Of(s)+1, through.Of(s))
		for i := range ts {
			want = append(want, sample{ts[i], math.Float64bits(vs[i]), ""})
		}
		if s.Native() {
			_, hs := s.Histograms(after.Of(s)+1, through.Of(s))
			for i, h := range hs {
				want[i].histogram = h.String()
			}
		}
		if got := r.series[s.Labels().String()]; !slices.Equal(want, got) {
			require.Equal(t, want, got, s.Labels())
		}
		series += min(len(want), 1)
	}
	require.Positive(t, series)
	require.Len(t, r.series, series)
}

func newFleet(t *testing.T, end int64) *dataset.Fleet {
	fleet, err := dataset.New(dataset.Spec{Size: "small", Seed: 5, End: end})
	require.NoError(t, err)
	return fleet
}

var quiet = slog.New(slog.DiscardHandler)

func TestEverySampleArrivesOnceAndInOrder(t *testing.T) {
	const end = 1_700_000_000_000
	fleet := newFleet(t, end)
	l := &ledger.Ledger{Spec: fleet.Spec(), Seeded: ledger.At(end)}
	require.NoError(t, l.Create(t.TempDir()))
	r, c := receive(t, func(_ string, request int) int {
		return []int{http.StatusServiceUnavailable, http.StatusNoContent, http.StatusNoContent}[request%3]
	})
	for _, run := range []Config{
		{Share: ledger.Share{Index: 0, Of: 2}, Until: end + 20_000},
		{Share: ledger.Share{Index: 1, Of: 2}, Until: end + 20_000},
		{Share: ledger.Whole, Until: end + 90_000, LongOnly: true},
		{Share: ledger.Whole, Until: end + 100_000},
	} {
		var err error
		run.Fleet, run.Client, run.Ledger, run.Logger = fleet, c, l, quiet
		run.From, err = l.Progress(run.Share)
		require.NoError(t, err)
		w := New(run)
		require.NoError(t, w.Run(t.Context()))
		require.Positive(t, w.Status().Retries)
	}
	r.requireHolds(t, fleet, l.Seeded, ledger.At(end+100_000))
}

func TestTheLateRegionStaysLate(t *testing.T) {
	end := time.Now().UnixMilli() - 20_000
	fleet, from := newFleet(t, end), ledger.At(end).Delayed()
	_, c := receive(t, func(string, int) int { return http.StatusNoContent })
	w := New(Config{Fleet: fleet, Client: c, From: ledger.Settled(from), LongOnly: true, LateRegion: true, Logger: quiet})
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- w.Run(ctx) }()
	require.Eventually(t, func() bool {
		return w.Status().Acknowledged.Complete() > from[ledger.LateRegion]+21_000
	}, time.Minute, 10*time.Millisecond)
	stop()
	require.NoError(t, <-done)
	sent := w.Status().Sent
	require.LessOrEqual(t, sent[ledger.LateRegion], time.Now().Add(-ledger.Lateness).UnixMilli())
	require.Greater(t, sent[0], end)
}

func TestRefusals(t *testing.T) {
	const end = 1_700_000_000_000
	fleet := newFleet(t, end)
	run := func(backfill bool, writeStatus int) (*receiver, Status, error) {
		r, c := receive(t, func(path string, _ int) int {
			return map[string]int{"/api/v1/write": writeStatus, "/api/v1/backfill": http.StatusNoContent}[path]
		})
		w := New(Config{Fleet: fleet, Client: c, From: ledger.Settled(ledger.At(end)), Until: end + 2000, Backfill: backfill, Logger: quiet})
		err := w.Run(t.Context())
		return r, w.Status(), err
	}
	_, refused, err := run(false, http.StatusBadRequest)
	require.NoError(t, err)
	require.Zero(t, refused.Samples)

	r, backfilled, err := run(true, http.StatusBadRequest)
	require.NoError(t, err)
	require.Equal(t, refused.Refused, backfilled.Samples)
	r.requireHolds(t, fleet, ledger.At(end), ledger.At(end+2000))

	_, _, err = run(false, http.StatusNotFound)
	require.ErrorContains(t, err, "404")
}

func BenchmarkEncode(b *testing.B) {
	const end = 1_700_000_000_000
	fleet, err := dataset.New(dataset.Spec{Size: "standin", Seed: 5, End: end})
	require.NoError(b, err)
	var e encoder
	after, samples := ledger.At(end), 0
	for slot := 0; b.Loop(); slot = (slot + 13) % fleet.Slots() {
		targets := slices.Collect(fleet.TargetsIn(slot, end, end))
		e.fill(slices.Collect(fleet.SelectFrom(targets, end)), &after, end+dataset.Interval)
		samples += e.batch.Samples()
		e.batch.Take()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(samples), "ns/sample")
}

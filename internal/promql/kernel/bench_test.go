package kernel

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

const (
	minute = 60_000
	day    = 24 * 60 * minute
	now    = 20_000 * day
)

// week returns a week of the small fleet's request counters, laid out as a store has them: a
// block for each day. At 170 MB, they do not fit in the processor's caches.
func week(b *testing.B) []chunk.Series {
	fleet, err := dataset.New(dataset.Spec{Size: "small", Seed: 1, End: now})
	require.NoError(b, err)
	var blocks [7][]byte
	for d := range blocks {
		blocks[d] = make([]byte, 0, 32<<20)
	}
	var all []chunk.Series
	var ts []int64
	var vs []float64
	for s := range fleet.Select(now-7*day, now, labels.MustNewMatcher(labels.MatchEqual, "__name__", "http_requests_total")) {
		series := chunk.Series{Floor: math.MinInt64}
		for d, block := range blocks {
			from := now + int64(d-7)*day
			if ts, vs = s.Append(ts[:0], vs[:0], from, from+day-1); len(ts) > 0 {
				blocks[d] = chunk.Encode(block, ts, vs)
				series.Chunks = append(series.Chunks, chunk.Chunk{MinT: ts[0], MaxT: ts[len(ts)-1], Data: blocks[d][len(block):]})
			}
		}
		all = append(all, series)
	}
	return all
}

// BenchmarkWeek reports the cost of a point: one live series at one step.
func BenchmarkWeek(b *testing.B) {
	all := week(b)
	live := 0
	for _, s := range all {
		if n := len(s.Chunks); n > 0 && s.Chunks[n-1].MaxT > now-minute {
			live++
		}
	}
	aligned := steps.Range(now-7*day, now, 10*minute)
	for _, c := range []struct {
		name  string
		f     Func
		grid  steps.Grid
		width int64
	}{
		{"rate_5m", Lookup("rate"), aligned, 5 * minute},
		{"rate_10m15s", Lookup("rate"), aligned, 10*minute + 15_000},
		{"rate_1h", Lookup("rate"), aligned, 60 * minute},
		{"rate_odd_step", Lookup("rate"), steps.Range(now-7*day+1234, now, 601_000), 5 * minute},
		{"rate_one_step", Lookup("rate"), steps.Range(now-minute, 0, 0), 5 * minute},
		{"selector", Select, aligned, 5 * minute},
		{"irate_5m", Lookup("irate"), aligned, 5 * minute},
		{"avg_over_time_5m", Lookup("avg_over_time"), aligned, 5 * minute},
		{"max_over_time_5m", Lookup("max_over_time"), aligned, 5 * minute},
	} {
		b.Run(c.name, func(b *testing.B) {
			var w Scratch
			row := make([]float64, c.grid.Len)
			for b.Loop() {
				for i := range all {
					if from, to := Span(&all[i], c.grid, c.width); from < to {
						c.f(&w, &all[i], c.grid.Slice(from, to), c.width, row[from:to])
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*live*c.grid.Len), "ns/point")
		})
	}
}

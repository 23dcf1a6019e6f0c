package kernel

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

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

// A family is the series of one metric, laid out as a store has them: a block for each day.
type family struct {
	series         []chunk.Series
	bytes, samples int
}

func load(b *testing.B, size string, days int64, matchers ...*labels.Matcher) (f family) {
	fleet, err := dataset.New(dataset.Spec{Size: size, Seed: 1, End: now})
	require.NoError(b, err)
	blocks := make([][]byte, days)
	for d := range blocks {
		blocks[d] = make([]byte, 0, 64<<20)
	}
	var ts []int64
	var vs []float64
	for s := range fleet.Select(now-days*day, now, matchers...) {
		series := chunk.Series{Floor: math.MinInt64}
		for d, block := range blocks {
			from := now + (int64(d)-days)*day
			if ts, vs = s.Append(ts[:0], vs[:0], from, from+day-1); len(ts) > 0 {
				blocks[d] = chunk.Encode(block, ts, vs)
				series.Chunks = append(series.Chunks, chunk.Chunk{MinT: ts[0], MaxT: ts[len(ts)-1], Data: blocks[d][len(block):]})
				f.bytes, f.samples = f.bytes+len(blocks[d])-len(block), f.samples+len(ts)
			}
		}
		f.series = append(f.series, series)
	}
	return f
}

// run reports the cost of a point: one live series at one step. It times a few series at a go, and
// adds up the best times, so that other work on the machine matters little.
func (f family) run(b *testing.B, kernel Func, at Windows) {
	const few = 16
	var w Scratch
	var part Windows
	row, points := make([]float64, at.Len), 0
	best := slices.Repeat([]time.Duration{time.Hour}, (len(f.series)+few-1)/few)
	for b.Loop() {
		points = 0
		for k := range best {
			began, some := time.Now(), f.series[k*few:min(len(f.series), (k+1)*few)]
			for i := range some {
				for _, c := range some[i].Chunks {
					if c.MaxT > at.Start-at.Width {
						chunk.Prefetch(c.Data[:1]) // as a store's reader does
					}
				}
			}
			for i := range some {
				if from, to := at.Span(&some[i]); from < to {
					part, points = at.Slice(from, to), points+to-from
					kernel(&w, &some[i], &part, row[from:to])
				}
			}
			best[k] = min(best[k], time.Since(began))
		}
	}
	var all time.Duration
	for _, d := range best {
		all += d
	}
	b.ReportMetric(float64(all)/float64(points), "ns/point")
	b.ReportMetric(float64(f.bytes)/float64(f.samples), "B/sample")
}

// BenchmarkWeek reads the small fleet's request counters, which do not fit in the processor's caches.
func BenchmarkWeek(b *testing.B) {
	f := load(b, "small", 7, labels.MustNewMatcher(labels.MatchEqual, "__name__", "http_requests_total"))
	aligned := steps.Range(now-7*day, now, 10*minute)
	for name, at := range map[string]Windows{
		"5m":       {Grid: aligned, Width: 5 * minute},
		"10m15s":   {Grid: aligned, Width: 10*minute + 15_000},
		"odd_step": {Grid: steps.Range(now-7*day+1234, now, 601_000), Width: 5 * minute},
		"one_step": {Grid: steps.Range(now-minute, 0, 0), Width: 5 * minute},
	} {
		b.Run(name, func(b *testing.B) { f.run(b, Lookup("rate"), at) })
	}
}

// BenchmarkCells reads each kind of counter from its tables of cells, and from its chunks.
func BenchmarkCells(b *testing.B) {
	for _, kind := range [][2]string{
		{"regular", "http_requests_total"}, {"jittered", "http_requests_total"}, {"churned", "http_requests_total"}, {"pushed", "http_requests_total"},
		{"floats", "container_cpu_usage_seconds_total"}, {"floats", "http_request_duration_seconds_sum"},
	} {
		b.Run(kind[0]+"_"+kind[1], func(b *testing.B) {
			f := load(b, dataset.Kinds, 7, labels.MustNewMatcher(labels.MatchEqual, "__name__", kind[1]), labels.MustNewMatcher(labels.MatchEqual, "job", kind[0]))
			tabled := f.tabled()
			for _, width := range []int64{5 * minute, 10*minute + 15_000} {
				at := Windows{Grid: steps.Range(now-7*day, now, 10*minute), Width: width}
				b.Run(fmt.Sprint(width/1000, "s/chunks"), func(b *testing.B) { f.run(b, Lookup("rate"), at) })
				b.Run(fmt.Sprint(width/1000, "s/cells"), func(b *testing.B) { tabled.run(b, Lookup("rate"), at) })
			}
		})
	}
}

// tabled returns f with a table in place of every four chunks. It leaves out series whose tables do not serve $__rate_interval.
func (f family) tabled() family {
	tabled, all := family{samples: f.samples}, make([]byte, 0, f.bytes+chunk.Slack)
	var e chunk.TableEncoder
	var ts []int64
	var vs []float64
	for _, s := range f.series {
		var tables []chunk.Chunk
		least := chunk.Reach(math.MaxUint16)
		for days := range slices.Chunk(s.Chunks, 4) {
			for _, c := range days {
				ts, vs = chunk.Decode(c.Data, c.MinT, c.MaxT, ts[:0], vs[:0])
				e.Add(ts, vs)
			}
			var reach chunk.Reach
			if all, reach = e.Finish(all); reach != chunk.NoTable {
				tables, tabled.bytes = append(tables, chunk.TableOf(all[tabled.bytes:])), len(all)
			}
			least = min(least, reach)
		}
		if least >= chunk.WholeCells+15_000 {
			tabled.series = append(tabled.series, chunk.Series{Tables: tables})
		}
	}
	return tabled
}

// BenchmarkKinds runs kernels on each kind of data, as function_window_step. A fourth word allows
// an approximate result.
func BenchmarkKinds(b *testing.B) {
	for _, kind := range []struct{ name, metric, job string }{
		{"regular", "http_requests_total", "regular"},
		{"jittered", "http_requests_total", "jittered"},
		{"churned", "http_requests_total", "churned"},
		{"pushed", "http_requests_total", "pushed"},
		{"cpu", "container_cpu_usage_seconds_total", "floats"},
		{"seconds", "http_request_duration_seconds_sum", "floats"},
		{"memory", "container_memory_working_set_bytes", "floats"},
	} {
		b.Run(kind.name, func(b *testing.B) {
			f := load(b, dataset.Kinds, 3, labels.MustNewMatcher(labels.MatchEqual, "__name__", kind.metric), labels.MustNewMatcher(labels.MatchEqual, "job", kind.job))
			for _, c := range []string{
				"rate 2m 15s", "rate 5m 1m", "rate 5m 10m", "rate 24h 10m", "select 5m 15s", "select 5m 1m", "select 5m 10m",
				"irate 1m 15s", "changes 1h 1m", "max_over_time 5m 1m", "max_over_time 10m 10m", "max_over_time 15m 15s", "ts_of_max_over_time 10m 10m", "ts_of_max_over_time 1h 1m", "avg_over_time 5m 1m", "avg_over_time 24h 10m", "max_over_time 1m 15s", "max_over_time 24h 10m",
				"stddev_over_time 5m 15s", "deriv 5m 1m", "predict_linear 6h 10m", "quantile_over_time 5m 1m", "quantile_over_time 6h 10m",
				"sum_over_time 6h 1m", "avg_over_time 1h 1m", "stddev_over_time 1h 1m", "avg_over_time 1h 1m approximate",
				"avg_over_time 24h 10m approximate", "stddev_over_time 1h 1m approximate", "predict_linear 6h 10m approximate",
			} {
				words := strings.Fields(c)
				width, _ := time.ParseDuration(words[1])
				step, _ := time.ParseDuration(words[2])
				at := Windows{Width: width.Milliseconds(), Params: [2][]float64{{0.9}}, Approximate: len(words) > 3}
				at.Grid = steps.Range(now-min(3*day, 720*step.Milliseconds()), now, step.Milliseconds())
				kernel := Lookup(words[0])
				if kernel == nil {
					kernel = Select
				}
				b.Run(c, func(b *testing.B) { f.run(b, kernel, at) })
			}
		})
	}
}

// BenchmarkTabulate derives tables of cells from chunks, as compaction does.
func BenchmarkTabulate(b *testing.B) {
	f := load(b, "small", 4, labels.MustNewMatcher(labels.MatchEqual, "__name__", "http_requests_total"), labels.MustNewMatcher(labels.MatchEqual, "region", dataset.Region(0)))
	for b.Loop() {
		f.tabled()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*f.samples), "ns/sample")
}

package kernel

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/chunk/chunktest"
)

var engine = promql.NewEngine(promql.EngineOpts{MaxSamples: math.MaxInt32, Timeout: time.Minute, Parser: parser.NewParser(parser.Options{EnableExperimentalFunctions: true})})

// fixture is storage with one series for each metric name.
type fixture map[string]promql.Series

func (f fixture) add(name string, ts []int64, vs []float64) fixture {
	s := promql.Series{Metric: labels.FromStrings("__name__", name)}
	for i, t := range ts {
		s.Floats = append(s.Floats, promql.FPoint{T: t, F: vs[i]})
	}
	f[name] = s
	return f
}

func (f fixture) Querier(int64, int64) (storage.Querier, error) {
	return &storage.MockQuerier{SelectMockFunction: func(_ bool, _ *storage.SelectHints, ms ...*labels.Matcher) storage.SeriesSet {
		s := promql.NewStorageSeries(f[ms[0].Value])
		return &oneSeries{series: &storage.SeriesEntry{Lset: s.Labels(), SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator { return s.Iterator(nil) }}}
	}}, nil
}

type oneSeries struct {
	series storage.Series
	done   bool
}

func (s *oneSeries) Next() bool {
	next := !s.done
	s.done = true
	return next
}
func (s *oneSeries) At() storage.Series              { return s.series }
func (*oneSeries) Err() error                        { return nil }
func (*oneSeries) Warnings() annotations.Annotations { return nil }

// requireSame holds a row to the bits that Prometheus's engine gives.
func (f fixture) requireSame(t *testing.T, query string, g steps.Grid, lookback int64, got []float64) {
	f.requireClose(t, query, g, lookback, got, 0)
}

func (f fixture) requireClose(t *testing.T, query string, g steps.Grid, lookback int64, got []float64, tolerance float64) {
	opts := promql.NewPrometheusQueryOpts(false, time.Duration(lookback)*time.Millisecond, nil)
	q, err := engine.NewRangeQuery(t.Context(), f, opts, query, time.UnixMilli(g.Start), time.UnixMilli(g.End()), time.Duration(max(1, g.Step))*time.Millisecond)
	require.NoError(t, err)
	defer q.Close()
	matrix, err := q.Exec(t.Context()).Matrix()
	require.NoError(t, err)
	want := steps.Blank(g.Len)
	for _, s := range matrix {
		for _, p := range s.Floats {
			want[g.Index(p.T)] = p.F
		}
	}
	for i, v := range want {
		if !near(got[i], v, tolerance) {
			t.Fatalf("%s on %+v, step %d: got %v (%#x), want %v (%#x)", query, g, i, got[i], math.Float64bits(got[i]), v, math.Float64bits(v))
		}
	}
}

func near(got, want, tolerance float64) bool {
	if math.IsNaN(got) && math.IsNaN(want) {
		return steps.IsAbsent(got) == steps.IsAbsent(want)
	}
	return math.Float64bits(got) == math.Float64bits(want) || tolerance > 0 && (got == want || math.Abs(got/want-1) <= tolerance)
}

func FuzzFuncs(f *testing.F) {
	for seed := range uint64(600) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		interval := chunktest.Pick[int64](rng, 3, 1000, 15_000, 15_000)
		ts, vs := chunktest.Samples(rng, 1+rng.IntN(chunktest.Pick(rng, 5, 300, 300, 3000, 12_000)), interval)
		series := chunktest.Series(rng, ts, vs)
		hidden := 0
		if encoded := len(ts) - len(series.T); rng.IntN(4) == 0 && encoded > 0 {
			hidden = rng.IntN(encoded)
			series.Floor = ts[hidden]
		}
		data := fixture{}.add("x", ts[hidden:], vs[hidden:])

		var w Scratch
		for range 3 {
			at := Windows{Offset: chunktest.Pick[int64](rng, 0, 0, 7, 86_400_000)}
			at.Grid, at.Width = chunktest.Windows(rng, ts, interval)
			check := func(f Func, query string, tolerance float64) {
				row := make([]float64, at.Len)
				f(&w, series, &at, row)
				g := at.Grid
				g.Start += at.Offset
				data.requireClose(t, query, g, at.Width, row, tolerance)

				// Neither the processor, the grid nor the chunks may change a bit, or a replica or a cache would.
				from := rng.IntN(at.Len)
				part := at.Slice(from, from+1+rng.IntN(at.Len-from))
				eachVersion(func() {
					requireRepeats(t, query, f, &w, series, &at, row)
					requireRepeats(t, query, f, &w, &chunk.Series{T: ts[hidden:], V: vs[hidden:]}, &part, row[from:from+part.Len])
				})
			}
			selector := fmt.Sprintf("x offset %dms", at.Offset)
			check(Select, selector, 0)
			check(Timestamp, "timestamp("+selector+")", 0)
			for _, name := range slices.Sorted(maps.Keys(funcs)) {
				query := drawCall(rng, name, &at)
				check(Lookup(name), query, tolerances[name])
				if slices.Contains(approximated, name) {
					at.Approximate = true
					check(Lookup(name), query, tolerance)
					at.Approximate = false
				}
			}
			// The engine's lookback is the width here.
			for _, name := range slices.Sorted(maps.Keys(extendedFuncs)) {
				for _, modifier := range []string{"anchored", "smoothed"} {
					at.Extension = Extension{Lookback: at.Width, Smoothed: modifier == "smoothed"}
					check(LookupExtended(name), fmt.Sprintf("%s(x[%dms] %s offset %dms)", name, at.Width, modifier, at.Offset), 0)
				}
			}
		}
	})
}

// FuzzLevels has the series and the steps for which kernels work on levels, and FuzzFuncs has few of.
func FuzzLevels(f *testing.F) {
	for seed := range uint64(300) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		const interval = 5 * minute
		rng := rand.New(rand.NewPCG(seed, 0))
		ts, vs := chunktest.Samples(rng, 1+rng.IntN(3000), interval)
		chunktest.Hold(rng, vs)
		series, hidden := chunktest.Series(rng, ts, vs), 0
		if encoded := len(ts) - len(series.T); rng.IntN(4) == 0 && encoded > 0 {
			hidden = rng.IntN(encoded)
			series.Floor = ts[hidden]
		}
		data := fixture{}.add("x", ts[hidden:], vs[hidden:])
		var w Scratch
		for range 3 {
			var at Windows
			at.Grid, at.Width = chunktest.Windows(rng, ts, interval)
			for _, name := range []string{"changes", "sum_over_time", "avg_over_time"} {
				row := make([]float64, at.Len)
				Lookup(name)(&w, series, &at, row)
				data.requireSame(t, fmt.Sprintf("%s(x[%dms])", name, at.Width), at.Grid, at.Width, row)
			}
		}
	})
}

func requireRepeats(t *testing.T, query string, f Func, w *Scratch, s *chunk.Series, at *Windows, want []float64) {
	got := make([]float64, at.Len)
	f(w, s, at, got)
	for i, v := range got {
		if !near(v, want[i], 0) {
			t.Fatalf("%s on %+v, step %d: got %v, but %v before", query, at.Grid, i, v, want[i])
		}
	}
}

// The order of the two zeros in Prometheus's sort is chance. All else must have its bits.
var tolerances = map[string]float64{"quantile_over_time": math.SmallestNonzeroFloat64}

// approximated are the functions that heed Windows.Approximate.
var approximated = []string{"avg_over_time", "stdvar_over_time", "stddev_over_time", "deriv", "predict_linear"}

// drawCall sets the parameters of a function, and returns the same call in PromQL.
func drawCall(rng *rand.Rand, name string, at *Windows) string {
	choices := map[string][]float64{
		"quantile_over_time":           {0, 0.5, 0.9, 0.99, 1, -1, 2, math.NaN()},
		"predict_linear":               {0, 60, -3600, 86400, math.Inf(1)},
		"integral":                     {0, 1, 2, 0.5},
		"double_exponential_smoothing": {0.1, 0.5, 0.99},
	}[name]
	var args []string
	at.Params = [2][]float64{}
	for p, kind := range parser.Functions[name].ArgTypes {
		if kind == parser.ValueTypeMatrix {
			args = append(args, fmt.Sprintf("x[%dms] offset %dms", at.Width, at.Offset))
			continue
		}
		// The parameter changes after some step, if at all.
		early, late, steps := chunktest.Pick(rng, choices...), chunktest.Pick(rng, choices...), 1+rng.IntN(at.Len)
		values, text := []float64{early}, fmt.Sprint(early)
		if rng.IntN(2) == 0 {
			values = append(slices.Repeat(values, steps), slices.Repeat([]float64{late}, at.Len-steps)...)
			text = fmt.Sprintf("scalar(vector(%v) and vector(time()) <= (%v) or vector(%v))", early, seconds(at.At(steps-1)+at.Offset), late)
		}
		at.Params[max(0, p-1)], args = values, append(args, text)
	}
	return name + "(" + strings.Join(args, ", ") + ")"
}

func TestEveryRangeFunctionHasAKernel(t *testing.T) {
	for name, f := range parser.Functions {
		if slices.Contains(f.ArgTypes, parser.ValueTypeMatrix) && name != "absent_over_time" {
			require.NotNil(t, Lookup(name), name)
		}
	}
}

// Alerts compare these for equality, so that being close is not enough.
func TestConstantsComeOutExactly(t *testing.T) {
	for _, v := range []float64{1, 0.1, -1e9 / 3} {
		s := chunk.Series{V: slices.Repeat([]float64{v}, 1000)}
		for i := range s.V {
			s.T = append(s.T, int64(i*15_001))
		}
		at := Windows{Grid: steps.Range(60_000, 15_000_000, 70_000), Width: 3_600_000, Params: [2][]float64{{600}}, Approximate: true}
		for name, want := range map[string]float64{"avg_over_time": v, "predict_linear": v, "deriv": 0, "stddev_over_time": 0} {
			row := make([]float64, at.Len)
			Lookup(name)(new(Scratch), &s, &at, row)
			require.Equal(t, slices.Repeat([]float64{want}, at.Len), row, name)
		}
	}
}

// An edge that is exactly 1.1 gaps from its sample is too rare for FuzzFuncs to find.
func TestEdgesAtTheThreshold(t *testing.T) {
	ts, vs := []int64{20_000, 30_000, 40_000}, []float64{100, 101, 103}
	g := steps.Grid{Start: 50_995, Step: 1, Len: 11}
	eachVersion(func() {
		row := make([]float64, g.Len)
		Lookup("rate")(new(Scratch), &chunk.Series{T: ts, V: vs}, &Windows{Grid: g, Width: 42_000}, row)
		fixture{}.add("x", ts, vs).requireSame(t, "rate(x[42s])", g, 42_000, row)
	})
}

func TestOperators(t *testing.T) {
	values := []float64{0, math.Copysign(0, -1), 1, -1, 2, -6, 2.5, 1e18, 1e308, math.Inf(1), math.NaN(), steps.Absent}
	ts := []int64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}
	data, g := fixture{}.add("x", ts, values), steps.Grid{Step: 1, Len: len(ts)}

	check := func(op parser.ItemType, modifier string) {
		o, ok := LookupOperator(op, modifier != "")
		require.True(t, ok)
		for _, other := range values[:len(values)-1] {
			others, row := slices.Repeat([]float64{other}, len(values)), make([]float64, len(values))
			o.Apply(row, values, others)
			data.requireSame(t, fmt.Sprintf("x %s %s (%v)", op, modifier, other), g, 1, row)
			o.applyPlain(row, values, others)
			data.requireSame(t, fmt.Sprintf("x %s %s (%v)", op, modifier, other), g, 1, row)
			o.Apply(row, others, values)
			data.requireSame(t, fmt.Sprintf("vector(%v) %s %s x", other, op, modifier), g, 1, row)
			if op.IsComparisonOperator() {
				o.Mirrored().Apply(row, values, others)
			}
			data.requireSame(t, fmt.Sprintf("(%v) %s %s x", other, op, modifier), g, 1, row)
		}
	}
	for op := range arithmetic {
		check(op, "")
	}
	for op := range comparisons {
		check(op, "")
		check(op, "bool")
	}
	_, ok := LookupOperator(parser.LAND, false)
	require.False(t, ok)
}

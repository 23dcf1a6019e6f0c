package kernel

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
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

var engine = promql.NewEngine(promql.EngineOpts{MaxSamples: math.MaxInt32, Timeout: time.Minute})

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
	isNaN := func(v float64) bool { return math.IsNaN(v) && !steps.IsAbsent(v) }
	for i, v := range want {
		if math.Float64bits(v) != math.Float64bits(got[i]) && (!isNaN(v) || !isNaN(got[i])) {
			t.Fatalf("%s on %+v, step %d: got %v (%#x), want %v (%#x)", query, g, i, got[i], math.Float64bits(got[i]), v, math.Float64bits(v))
		}
	}
}

func FuzzFuncs(f *testing.F) {
	for seed := range uint64(1500) {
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
			g, width := chunktest.Windows(rng, ts, interval)
			row := make([]float64, g.Len)
			Select(&w, series, g, width, row)
			data.requireSame(t, "x", g, width, row)
			for _, name := range slices.Sorted(maps.Keys(funcs)) {
				check := func() {
					clear(row)
					Lookup(name)(&w, series, g, width, row)
					data.requireSame(t, fmt.Sprintf("%s(x[%dms])", name, width), g, width, row)
				}
				if name == "rate" || name == "increase" || name == "delta" {
					eachExtrapolation(check)
				} else {
					check()
				}
			}
		}
	})
}

// An edge that is exactly 1.1 gaps from its sample is too rare for FuzzFuncs to find.
func TestEdgesAtTheThreshold(t *testing.T) {
	ts, vs := []int64{20_000, 30_000, 40_000}, []float64{100, 101, 103}
	g := steps.Grid{Start: 50_995, Step: 1, Len: 11}
	eachExtrapolation(func() {
		row := make([]float64, g.Len)
		Lookup("rate")(new(Scratch), &chunk.Series{T: ts, V: vs}, g, 42_000, row)
		fixture{}.add("x", ts, vs).requireSame(t, "rate(x[42s])", g, 42_000, row)
	})
}

func TestOperators(t *testing.T) {
	values := []float64{0, math.Copysign(0, -1), 1, -1, 2.5, 1e308, math.Inf(1), math.NaN(), steps.Absent}
	ts := []int64{0, 1, 2, 3, 4, 5, 6, 7, 8}
	data, g := fixture{}.add("x", ts, values), steps.Grid{Step: 1, Len: len(ts)}

	check := func(op parser.ItemType, modifier string) {
		o, ok := LookupOperator(op, modifier != "")
		require.True(t, ok)
		for _, other := range values[:len(values)-1] {
			for _, c := range []struct {
				format          string
				swap, keepOther bool
			}{
				{"x %s %s (%v)", false, false},
				{"(%[3]v) %[1]s %[2]s x", true, false},
				{"vector(%[3]v) %[1]s %[2]s x", true, true},
			} {
				row := slices.Clone(values)
				o.Swap, o.KeepOther = c.swap, c.keepOther
				o.Apply(row, other)
				data.requireSame(t, fmt.Sprintf(c.format, op, modifier, other), g, 1, row)
			}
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

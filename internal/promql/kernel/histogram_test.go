package kernel

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/chunk/chunktest"
	"github.com/fanoutdb/fanout/internal/storage/native"
	"github.com/fanoutdb/fanout/internal/storage/native/nativetest"
)

// A mixed series is mostly histograms, as the kernels and as the engine read it.
type mixed struct {
	ts         []int64
	floats     chunk.Series
	histograms native.Series
	data       fixture
}

func drawMixed(rng *rand.Rand, interval int64) *mixed {
	m, source := new(mixed), nativetest.New(rng)
	m.ts, _ = chunktest.Samples(rng, 1+rng.IntN(chunktest.Pick(rng, 5, 100, 400)), interval)
	s := promql.Series{Metric: labels.FromStrings("__name__", "x_total")}
	var runs []native.Run
	var encoder native.Encoder
	keep := func(r native.Run, ok bool) {
		if r.Data = slices.Clone(r.Data); ok {
			runs = append(runs, r)
		}
	}
	floats, cuts := chunktest.Pick(rng, 3, 50, 1e6, 1e6), chunktest.Pick(rng, 1, 20, 1e6)
	for _, t := range m.ts {
		if rng.Float64()*floats < 1 {
			v := chunktest.Pick(rng, steps.Absent, steps.Absent, 1, 2)
			m.floats.T, m.floats.V, s.Floats = append(m.floats.T, t), append(m.floats.V, v), append(s.Floats, promql.FPoint{T: t, F: v})
			continue
		}
		if rng.Float64()*cuts < 1 {
			keep(encoder.End())
		}
		s.Histograms = append(s.Histograms, promql.HPoint{T: t, H: source.Next()})
		keep(encoder.Add(t, s.Histograms[len(s.Histograms)-1].H))
	}
	keep(encoder.End())
	m.histograms.Reset(runs)
	var c native.Cursor
	c.Reset(&m.histograms)
	for i, p := range s.Histograms {
		c.Seek(i)
		p.H.CounterResetHint = c.Hint()
	}
	m.data = fixture{"x_total": s}
	return m
}

// ask returns the engine's row, and whether it raised any annotation.
func (f fixture) ask(t *testing.T, query string, g steps.Grid, lookback int64) (row steps.Row, annotated bool) {
	opts := promql.NewPrometheusQueryOpts(false, time.Duration(lookback)*time.Millisecond, nil)
	q, err := engine.NewRangeQuery(t.Context(), f, opts, query, time.UnixMilli(g.Start), time.UnixMilli(g.End()), time.Duration(max(1, g.Step))*time.Millisecond)
	require.NoError(t, err)
	defer q.Close()
	result := q.Exec(t.Context())
	matrix, err := result.Matrix()
	require.NoError(t, err)
	row = steps.Row{Floats: steps.Blank(g.Len), Histograms: make([]*histogram.FloatHistogram, g.Len)}
	for _, s := range matrix {
		for _, p := range s.Floats {
			row.Floats[g.Index(p.T)] = p.F
		}
		for _, p := range s.Histograms {
			row.Histograms[g.Index(p.T)] = p.H.Copy()
		}
	}
	return row, len(result.Warnings) > 0
}

// describe shows every bit of a step's value, but for the payload of a NaN.
func describe(row steps.Row, step int) string {
	if row.Histograms == nil || row.Histograms[step] == nil {
		return fmt.Sprint(steps.IsAbsent(row.Floats[step]), row.Floats[step])
	}
	return fmt.Sprintf("%v %+v", steps.IsAbsent(row.Floats[step]), any(*row.Histograms[step]))
}

func FuzzHistogramFuncs(f *testing.F) {
	for seed := range uint64(300) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		interval := chunktest.Pick[int64](rng, 1000, 15_000, 15_000, 200_000)
		m := drawMixed(rng, interval)
		var at Windows
		at.Grid, at.Width = chunktest.Windows(rng, m.ts, interval)
		at.Len = min(at.Len, 150)

		var scratch Scratch
		w := unbounded()
		// check compares the steps that are not left to the engine, after one more function.
		check := func(floats Func, f HistogramFunc, query string, then func(*steps.Row, int)) {
			row := steps.Row{Floats: make([]float64, at.Len)}
			floats(&scratch, &m.floats, &at, row.Floats)
			w.Recycle()
			left, err := w.Evaluate(f, &m.histograms, &m.floats, &at, &row)
			require.NoError(t, err)
			want, _ := m.data.ask(t, query, at.Grid, at.Width)
			from := 0
			for _, stretch := range append(left, Stretch{From: at.Len}) {
				for step := from; step < stretch.From; step++ {
					if then != nil {
						then(&row, step)
					}
					require.Equal(t, describe(want, step), describe(row, step), "%s on %+v, step %d", query, at.Grid, step)
				}
				if from < stretch.From && len(m.floats.T) == 0 {
					_, annotated := m.data.ask(t, query, at.Grid.Slice(from, stretch.From), at.Width)
					require.False(t, annotated, "%s on %+v, from step %d", query, at.Grid, from)
				}
				from = stretch.To
			}
		}
		all := func(floats Func, f HistogramFunc, query string) {
			w.SkipBuckets, w.Padded = false, false
			check(floats, f, query, nil)
			w.SkipBuckets = query[:7] != "changes"
			check(floats, f, "histogram_avg("+query+")", func(row *steps.Row, step int) {
				if row.Floats[step] = steps.Absent; row.Histograms != nil && row.Histograms[step] != nil {
					row.Floats[step], row.Histograms[step] = row.Histograms[step].Sum/row.Histograms[step].Count, nil
				}
			})
		}
		all(Select, SelectHistograms, "x_total")
		w.SkipBuckets = true
		check(Timestamp, TimestampHistograms, "timestamp(x_total)", nil)
		for _, name := range slices.Sorted(maps.Keys(histogramFuncs)) {
			query := fmt.Sprintf("%s(x_total[%dms])", name, at.Width)
			switch at.Params = [2][]float64{}; name {
			case "predict_linear":
				query, at.Params[0] = query[:len(query)-1]+", 1)", []float64{1}
			case "quantile_over_time":
				query, at.Params[0] = fmt.Sprintf("%s(1, x_total[%dms])", name, at.Width), []float64{1}
			}
			if len(m.floats.T) == 0 || tolerances[name] == 0 {
				all(Lookup(name), LookupHistograms(name), query)
			}
		}
	})
}

func FuzzHistogramValues(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		source, s := nativetest.New(rng), promql.Series{Metric: labels.FromStrings("__name__", "x")}
		var trimmed histogram.FloatHistogram
		for i := range int64(100) {
			h := source.Next()
			if rng.IntN(4) == 0 { // which leaves counts below zero, unless the schemas are at odds
				_, _, _, _ = h.Sub(source.Next().Mul(rng.Float64() * 2))
			}
			s.Histograms = append(s.Histograms, promql.HPoint{T: i, H: h})
			for _, q := range []float64{-1, 0, 0.5, 1, math.NaN(), rng.Float64(), rng.Float64()} {
				want, wantRaised := promql.HistogramQuantile(q, h, "x", posrange.PositionRange{})
				got, raised := HistogramQuantile(q, h, "x", posrange.PositionRange{})
				require.True(t, near(got, want, 0) && len(raised) == len(wantRaised), "quantile %v of %v: %v, not %v", q, h, got, want)
			}
			bound := func() float64 {
				return chunktest.Pick(rng, -1, 0, 0.0005, h.ZeroThreshold, 1, 2, math.Inf(1), math.NaN(), 1+rng.Float64()/10, 10*rng.Float64(), math.Exp2(40*rng.Float64()))
			}
			for range 6 {
				a, b, upper := bound(), bound(), rng.IntN(2) == 0
				want, wantRaised := promql.HistogramFraction(a, b, h, "x", posrange.PositionRange{})
				got, raised := HistogramFraction(a, b, h, "x", posrange.PositionRange{})
				require.True(t, near(got, want, 0) && len(raised) == len(wantRaised), "fraction from %v to %v of %v: %v, not %v", a, b, h, got, want)
				require.Equal(t, fmt.Sprint(*h.Copy().TrimBuckets(a, upper)), fmt.Sprint(*TrimHistogram(&trimmed, h, a, upper)), "%v trimmed at %v", h, a)
			}
		}
		var variances []float64
		for _, p := range s.Histograms {
			variances = append(variances, HistogramVariance(p.H))
		}
		fixture{"x": s}.requireSame(t, "histogram_stdvar(x)", steps.Range(0, 99, 1), 1, variances)
	})
}

// steady returns a day of histograms of 40 buckets, 15 s apart, that restart once.
func steady() *native.Series {
	rng := rand.New(rand.NewPCG(1, 0))
	h := &histogram.FloatHistogram{Schema: 3, PositiveSpans: []histogram.Span{{Offset: -60, Length: 40}}, PositiveBuckets: make([]float64, 40)}
	var encoder native.Encoder
	var runs []native.Run
	for i := range int64(5760) {
		if i == 3000 {
			h.Mul(0)
		}
		for b := range h.PositiveBuckets {
			n := float64(rng.IntN(2 + 100>>(max(b-20, 20-b)/3)))
			h.PositiveBuckets[b], h.Count, h.Sum = h.PositiveBuckets[b]+n, h.Count+n, h.Sum+n*0.01*float64(b)
		}
		if r, ok := encoder.Add(i*15_000, h); ok {
			r.Data = slices.Grow(slices.Clone(r.Data), 64)
			runs = append(runs, r)
		}
	}
	last, _ := encoder.End()
	s := new(native.Series)
	s.Reset(append(runs, last))
	return s
}

func TestOrdinaryHistogramsNeedNeitherTheEngineNorNewMemory(t *testing.T) {
	s, at := steady(), Windows{Grid: steps.Range(0, 86_000_000, 60_000), Width: 300_000}
	for _, name := range []string{"rate", "increase", "irate", "resets", "changes", "last_over_time", "avg_over_time"} {
		w := unbounded()
		floats := steps.Blank(at.Len)
		require.Zero(t, testing.AllocsPerRun(2, func() {
			w.Recycle()
			row := steps.Row{Floats: floats}
			if left, _ := w.Evaluate(LookupHistograms(name), s, &noFloats, &at, &row); len(left) > 0 || !row.Has(at.Len-1) {
				t.Fatalf("%s leaves %v", name, left)
			}
		}), name)
	}
}

var noFloats chunk.Series

func unbounded() *Histograms {
	return &Histograms{Reserve: func(int) error { return nil }, Interrupt: func() error { return nil }}
}

func TestHistogramsAreReservedAndCanBeInterrupted(t *testing.T) {
	s, at := steady(), Windows{Grid: steps.Range(0, 86_000_000, 15_000), Width: 300_000}
	evaluate := func(w *Histograms, name string) error {
		_, err := w.Evaluate(LookupHistograms(name), s, &noFloats, &at, &steps.Row{Floats: steps.Blank(at.Len)})
		return err
	}
	var before, after runtime.MemStats
	w := unbounded()
	runtime.ReadMemStats(&before)
	require.NoError(t, evaluate(w, "rate"))
	runtime.ReadMemStats(&after)
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc), w.Size())

	w, refusal := unbounded(), errors.New("no")
	w.Interrupt = func() error { return refusal }
	require.ErrorIs(t, evaluate(w, "sum_over_time"), refusal)
	w = unbounded()
	w.Reserve = func(int) error { return refusal }
	require.ErrorIs(t, evaluate(w, "rate"), refusal)
}

func BenchmarkHistogramRate(b *testing.B) {
	s := steady()
	for _, step := range []int64{15_000, 60_000, 600_000} {
		for _, mode := range []string{"compact", "padded", "totals"} {
			b.Run(fmt.Sprintf("%ds/%s", step/1000, mode), func(b *testing.B) {
				at := Windows{Grid: steps.Range(0, min(86_000_000, 720*step), step), Width: 300_000}
				w, floats := unbounded(), steps.Blank(at.Len)
				w.Padded, w.SkipBuckets = mode == "padded", mode == "totals"
				for b.Loop() {
					w.Recycle()
					_, _ = w.Evaluate(LookupHistograms("rate"), s, &noFloats, &at, &steps.Row{Floats: floats})
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*at.Len), "ns/step")
			})
		}
	}
}

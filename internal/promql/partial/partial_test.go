package partial

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

var grid = steps.Grid{Start: 1000, Step: 1000, Len: 11}

var specs = map[string]Spec{
	"x":                           {Op: Rows},
	"sum by (g) (x)":              {Op: Sum},
	"avg by (g) (x)":              {Op: Avg},
	"count by (g) (x)":            {Op: Count},
	"min by (g) (x)":              {Op: Min},
	"max by (g) (x)":              {Op: Max},
	"group by (g) (x)":            {Op: Group},
	"stddev by (g) (x)":           {Op: Stddev},
	"stdvar by (g) (x)":           {Op: Stdvar},
	"topk by (g) (3.5, x)":        {Op: TopK, Param: []float64{3.5}},
	"bottomk by (g) (time()-2,x)": {Op: BottomK, Param: []float64{-1, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9}},
	"limitk by (g) (2, x)":        {Op: LimitK, Param: []float64{2}},
	`count_values by (g) ("v",x)`: {Op: CountValues, ValueLabel: "v"},
	"quantile by (g) (0.75, x)":   {Op: Quantile, Param: []float64{0.75}},
	"scalar(x)":                   {Op: Scalar},
}

func groupOf(op Op, l labels.Labels) labels.Labels {
	switch op {
	case Rows:
		return l
	case Scalar:
		return labels.EmptyLabels()
	}
	return l.MatchLabels(true, "g")
}

// randomRows returns series, sorted by labels. Each step of each group draws
// its samples from one of sources.
func randomRows(r *rand.Rand, sources ...source) []steps.Row {
	var rows []steps.Row
	for g := range 1 + r.IntN(3) {
		draws := make([]source, grid.Len)
		for step := range draws {
			draws[step] = sources[r.IntN(len(sources))]
		}
		for i := range 1 + r.IntN(12) {
			row := steps.Row{
				Labels: labels.FromStrings("__name__", "x", "g", fmt.Sprint(g), "i", fmt.Sprintf("%02d", i)),
				Floats: steps.Blank(grid.Len), Histograms: make([]*histogram.FloatHistogram, grid.Len),
			}
			for step, draw := range draws {
				if r.IntN(5) > 0 {
					row.Floats[step], row.Histograms[step] = draw(r, i)
				}
			}
			rows = append(rows, row)
		}
	}
	return rows
}

type source func(r *rand.Rand, series int) (float64, *histogram.FloatHistogram)

func ordinary(r *rand.Rand, _ int) (float64, *histogram.FloatHistogram) {
	return r.NormFloat64() * 1000, nil
}

// special gives no value to two series, since ties are Prometheus's to choose.
func special(r *rand.Rand, series int) (float64, *histogram.FloatHistogram) {
	if specials := []float64{math.NaN(), math.Inf(1), 0, math.Inf(-1)}; series < len(specials) && r.IntN(2) == 0 {
		return specials[series], nil
	}
	return ordinary(r, series)
}

func awkward(r *rand.Rand, _ int) (float64, *histogram.FloatHistogram) {
	values := []float64{0, 1, 0.1, 1e100, 1e-100, math.MaxFloat64, 1e308, 5e-324, math.Ldexp(r.Float64(), r.IntN(2000)-1000)}
	return values[r.IntN(len(values))] * float64(1-2*r.IntN(2)), nil
}

func ties(r *rand.Rand, _ int) (float64, *histogram.FloatHistogram) {
	return []float64{0, negativeZero, 1, math.NaN(), -math.NaN(), math.Inf(1)}[r.IntN(6)], nil
}

func exponential(r *rand.Rand, _ int) (float64, *histogram.FloatHistogram) {
	h := &histogram.FloatHistogram{
		CounterResetHint: histogram.CounterResetHint(r.IntN(4)), Schema: r.Int32N(3), ZeroThreshold: []float64{0, 0.01, 1}[r.IntN(3)],
		ZeroCount: r.Float64(), Count: 9 * r.Float64(), Sum: r.NormFloat64(),
		PositiveSpans: []histogram.Span{{Offset: 1 + r.Int32N(4), Length: 2}, {Offset: r.Int32N(3), Length: 1}},
		NegativeSpans: []histogram.Span{{Offset: 1 + r.Int32N(4), Length: 1}},
	}
	h.PositiveBuckets, h.NegativeBuckets = []float64{r.Float64(), 0, r.Float64()}, []float64{r.Float64()}
	return steps.Absent, h
}

// far has buckets in many places, with counts that two floats cannot add exactly.
func far(r *rand.Rand, _ int) (float64, *histogram.FloatHistogram) {
	h := &histogram.FloatHistogram{Count: 1, PositiveSpans: []histogram.Span{{Offset: 8 * r.Int32N(4), Length: 1}, {Offset: 30 + r.Int32N(2), Length: 1}}}
	for range 2 {
		v, _ := awkward(r, 0)
		h.PositiveBuckets = append(h.PositiveBuckets, v)
	}
	return steps.Absent, h
}

func custom(r *rand.Rand, _ int) (float64, *histogram.FloatHistogram) {
	return steps.Absent, &histogram.FloatHistogram{
		Schema: histogram.CustomBucketsSchema, Count: 9 * r.Float64(), Sum: r.NormFloat64(),
		CustomValues:  [][]float64{{1, 2, 3}, {1, 2, 3}, {1, 3, 5}}[r.IntN(3)],
		PositiveSpans: []histogram.Span{{Offset: r.Int32N(3), Length: 2}}, PositiveBuckets: []float64{r.Float64(), r.Float64()},
	}
}

// either draws the first series from a and the others from b.
func either(a, b source) source {
	return func(r *rand.Rand, series int) (float64, *histogram.FloatHistogram) {
		if series == 0 {
			return a(r, series)
		}
		return b(r, series)
	}
}

// scattered deals rows to random shards in random order, and merges those in a
// random tree.
func scattered(t testing.TB, r *rand.Rand, spec Spec, rows []steps.Row) *Partial {
	spec.Grid = grid
	parts := make([]*Partial, 1+r.IntN(6))
	for shard := range parts {
		parts[shard] = New(spec, nil)
		parts[shard].Shards = topology.SetOf(shard)
	}
	for _, i := range r.Perm(len(rows)) {
		p := parts[r.IntN(len(parts))]
		g, err := p.Group(groupOf(spec.Op, rows[i].Labels))
		require.NoError(t, err)
		require.NoError(t, p.Add(g, rows[i]))
	}
	for ; len(parts) > 1; parts = parts[1:] {
		r.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
		require.NoError(t, parts[1].Merge(parts[0]))
	}
	return parts[0]
}

func finish(t testing.TB, p *Partial) *steps.Table {
	table, err := p.Finish()
	require.NoError(t, err)
	return table
}

func bytesOf(table *steps.Table) []byte {
	var e wire.Encoder
	for _, row := range table.Rows {
		e.Labels(row.Labels)
		e.Floats(row.Floats)
		for _, h := range row.Histograms {
			if e.Bool(h != nil); h != nil {
				e.Histogram(h)
			}
		}
	}
	return fmt.Append(e.B, table.Annotations)
}

func TestSameBytesInAnyOrder(t *testing.T) {
	for query, spec := range specs {
		for seed := range uint64(100) {
			r := rand.New(rand.NewPCG(seed, 0))
			rows := randomRows(r, ordinary, awkward, ties, exponential, far, custom, either(exponential, custom), either(awkward, custom))
			first := bytesOf(finish(t, scattered(t, r, spec, rows)))
			for range 3 {
				require.Equal(t, first, bytesOf(finish(t, scattered(t, r, spec, rows))), "%s, seed %d", query, seed)
			}
		}
	}
}

// prometheus evaluates query at one step.
func prometheus(t *testing.T, query string, rows []steps.Row, step int) (map[string]promql.Sample, []string) {
	var set seriesSet
	for _, row := range rows {
		if s := (promql.Series{Metric: row.Labels}); row.Histograms[step] != nil {
			s.Histograms = []promql.HPoint{{T: grid.At(step), H: row.Histograms[step].Copy()}}
			set.rest = append(set.rest, s)
		} else if row.Has(step) {
			s.Floats = []promql.FPoint{{T: grid.At(step), F: row.Floats[step]}}
			set.rest = append(set.rest, s)
		}
	}
	set.SeriesSet = storage.EmptySeriesSet()
	data := &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(bool, *storage.SelectHints, ...*labels.Matcher) storage.SeriesSet { return &set },
	}}
	engine := promql.NewEngine(promql.EngineOpts{
		MaxSamples: 1e6, Timeout: time.Minute, Parser: parser.NewParser(parser.Options{EnableExperimentalFunctions: true}),
	})
	q, err := engine.NewInstantQuery(context.Background(), data, nil, query, time.UnixMilli(grid.At(step)))
	require.NoError(t, err)
	res := q.Exec(context.Background())
	require.NoError(t, res.Err)
	samples := map[string]promql.Sample{}
	if scalar, ok := res.Value.(promql.Scalar); ok {
		samples["{}"] = promql.Sample{F: scalar.V}
	} else {
		for _, s := range res.Value.(promql.Vector) {
			samples[s.Metric.String()] = s
		}
	}
	return samples, slices.Sorted(maps.Keys(res.Warnings))
}

type seriesSet struct {
	storage.SeriesSet
	at   storage.Series
	rest []promql.Series
}

func (s *seriesSet) At() storage.Series { return s.at }

func (s *seriesSet) Next() bool {
	if len(s.rest) == 0 {
		return false
	}
	s.at, s.rest = promql.NewStorageSeries(s.rest[0]), s.rest[1:]
	return true
}

func TestEqualsPrometheus(t *testing.T) {
	for query, spec := range specs {
		for seed := range uint64(40) {
			r := rand.New(rand.NewPCG(seed, 0))
			rows := randomRows(r, ordinary, special, exponential, custom, either(exponential, custom), either(ordinary, exponential))
			table := finish(t, scattered(t, r, spec, rows))
			for step := range grid.Len {
				where := fmt.Sprintf("%s, seed %d, step %d", query, seed, step)
				want, wantNotes := prometheus(t, query, rows, step)
				got := table.Slice(step, step+1)
				require.Len(t, got.Rows, len(want), where)
				for _, row := range got.Rows {
					require.Contains(t, want, row.Labels.String(), where)
					requireClose(t, want[row.Labels.String()], row, where)
				}
				var annos []string
				for _, n := range got.Annotations {
					if n.Text == OrderDecides { // no client sees it
						continue
					}
					annos = append(annos, n.Text)
					require.Equal(t, strings.HasPrefix(n.Text, "PromQL warning"), n.Warning)
				}
				require.Equal(t, wantNotes, annos, where)
			}
		}
	}
}

func requireClose(t *testing.T, want promql.Sample, got steps.Row, where string) {
	wants, gots := []float64{want.F}, got.Floats
	if w := want.H; w != nil {
		g := got.Histograms[0]
		shape := func(h *histogram.FloatHistogram) string {
			return fmt.Sprint(h.CounterResetHint, h.Schema, h.ZeroThreshold, h.CustomValues, h.NegativeSpans, h.PositiveSpans)
		}
		require.Equal(t, shape(w), shape(g), where)
		wants = slices.Concat([]float64{w.Count, w.Sum, w.ZeroCount}, w.NegativeBuckets, w.PositiveBuckets)
		gots = slices.Concat([]float64{g.Count, g.Sum, g.ZeroCount}, g.NegativeBuckets, g.PositiveBuckets)
	}
	for i, w := range wants {
		g := gots[i]
		require.True(t, w == g || math.IsNaN(w) && math.IsNaN(g) || finite(w) && math.Abs(w-g) <= 1e-11*math.Abs(w),
			"%s: %v, want %v", where, gots, wants)
	}
}

// apart aggregates each value on a shard of its own.
func apart(t *testing.T, op Op, values ...float64) float64 {
	spec := Spec{Op: op, Grid: steps.Grid{Len: 1}}
	whole := New(spec, nil)
	for _, v := range values {
		p := New(spec, nil)
		g, _ := p.Group(labels.EmptyLabels())
		require.NoError(t, p.AddFloats(g, 0, []float64{v}))
		require.NoError(t, whole.Merge(p))
	}
	return finish(t, whole).Rows[0].Floats[0]
}

func TestHardNumbers(t *testing.T) {
	const huge = math.MaxFloat64
	for _, c := range []struct {
		op     Op
		values []float64
		want   float64
	}{
		{Sum, []float64{1e100, 2, -1e100}, 2},
		{Sum, []float64{1e200, 1e100, 3, 1e-100, -1e100, -3, -1e200}, 1e-100},
		{Sum, []float64{huge, huge, -huge}, huge},
		{Sum, []float64{huge, huge}, math.Inf(1)},
		{Sum, []float64{huge, huge, math.Inf(-1)}, math.Inf(-1)},
		{Sum, []float64{negativeZero}, 0},
		{Avg, []float64{huge, huge, huge}, huge},
		{Avg, []float64{0.1, 0.1, 0.1}, 0.1},
		{Stdvar, []float64{1.7e9 - 1, 1.7e9 + 1}, 1},
		{Stddev, []float64{0.1, 0.1, 0.1}, 0},
		{Stddev, []float64{huge, huge}, 0},
		{Min, []float64{0, negativeZero, 0}, negativeZero},
		{Max, []float64{negativeZero, 0, negativeZero}, 0},
	} {
		require.Equal(t, math.Float64bits(c.want), math.Float64bits(apart(t, c.op, c.values...)), "%v of %v", c.op, c.values)
	}
}

func TestEachShardCountsOnce(t *testing.T) {
	a, b := New(Spec{Op: Sum, Grid: grid}, nil), New(Spec{Op: Sum, Grid: grid}, nil)
	a.Shards, b.Shards = topology.SetOf(1, 70), topology.SetOf(2)
	b.Series = 5
	require.NoError(t, a.Merge(b))
	require.ErrorContains(t, a.Merge(b), "twice")
	require.Equal(t, "1, 2, 70", a.Shards.String())
	require.EqualValues(t, 5, a.Series)
	require.ErrorContains(t, a.Merge(New(Spec{Op: Max, Grid: grid}, nil)), "cannot merge")
}

func TestRowsWithEqualLabels(t *testing.T) {
	gather := func(a, b []float64) (*steps.Table, error) {
		rows := []steps.Row{{Floats: a}, {Floats: b}}
		p := New(Spec{Op: Rows, Grid: steps.Grid{Step: 1, Len: 2}}, nil)
		if err := p.AddRows(rows, func(l labels.Labels) labels.Labels { return l }); err != nil {
			return nil, err
		}
		return p.Finish()
	}
	table, err := gather([]float64{1, steps.Absent}, []float64{steps.Absent, 2})
	require.NoError(t, err)
	require.Equal(t, []steps.Row{{Floats: []float64{1, 2}}}, table.Rows)
	_, err = gather([]float64{1, 2}, []float64{steps.Absent, 2})
	require.ErrorIs(t, err, ErrDuplicate)
}

func TestSideStatesTravel(t *testing.T) {
	spec := Spec{Op: Strings, Grid: steps.Grid{Step: 1, Len: 2}, Limit: 2}
	whole := New(spec, nil)
	for i, names := range [][]string{{"d", "b", "e"}, {"c", "b"}} {
		p, side := New(spec, nil), New(Spec{Op: Records}, nil)
		for _, name := range names {
			require.NoError(t, p.AddString(name))
		}
		require.NoError(t, side.AddRecord([]byte(names[0])))
		p.Evidence = []*Partial{nil, side}
		p.Annotations = steps.Annotations{{Text: "note", Steps: []bool{i == 0, i == 1}}}
		require.NoError(t, whole.Merge(p))
	}
	table := finish(t, whole)
	names, err := whole.Strings()
	require.NoError(t, err)
	require.Equal(t, []string{"b", "c"}, names)
	require.Equal(t, steps.Annotations{{Text: "note", Steps: []bool{true, true}}}, table.Annotations)
	require.Nil(t, whole.Evidence[0])
	require.Equal(t, [][]byte{[]byte("d"), []byte("c")}, whole.Evidence[1].Records())
}

// Wherever the budget runs out, the result is a refusal and not a smaller answer.
func TestRefusalIsNeverSilent(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	rows := randomRows(r, awkward, exponential)
	for query, spec := range specs {
		whole := scattered(t, r, spec, rows)
		want, encoded := bytesOf(finish(t, whole)), whole.Encode(nil)
		for limit := int64(1); ; limit += limit/8 + 1 {
			pool := budget.NewPool("node", limit)
			var table *steps.Table
			p, err := Decode(encoded, pool.Open())
			if err != nil {
				require.Zero(t, pool.Used(), query)
			} else if table, err = p.Finish(); err == nil {
				require.Equal(t, want, bytesOf(table), query)
				break
			}
			require.Equal(t, failure.Execution, failure.KindOf(err), query)
		}
	}
}

func FuzzDecode(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 0))
	for _, spec := range specs {
		f.Add(scattered(f, r, spec, randomRows(r, awkward, exponential, custom)[:1]).Encode(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		p, err := Decode(b, budget.NewPool("node", 8<<20).Open())
		if err != nil {
			return
		}
		_, _ = p.Finish()
		_, _ = Decode(p.Encode(nil), budget.NewPool("node", 8<<20).Open())
	})
}

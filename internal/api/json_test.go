package api

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	jsoniter "github.com/json-iterator/go"
	"github.com/klauspost/compress/gzip"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/prometheus/prometheus/util/jsonutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

var awkwardFloats = []float64{
	0, math.Copysign(0, -1), 1, -1, 0.1, 1e-6, 9.9e-7, -1e-7, 1 << 53, 1<<53 - 1, 1<<62 + 1<<20, 1e20, 1e21,
	math.MaxFloat64, math.SmallestNonzeroFloat64, math.NaN(), math.Inf(1), math.Inf(-1),
}

func randomTable(r *rand.Rand) *steps.Table {
	t := &steps.Table{Grid: steps.Grid{Start: r.Int64N(4e12) - 1e12, Step: []int64{1, 250, 15_000}[r.IntN(3)], Len: 1 + r.IntN(3000)}}
	if r.IntN(2) == 0 {
		t.Grid.Start = t.Grid.Start / 1000 * 1000
	}
	for i := range r.IntN(6) {
		row := steps.Row{Floats: steps.Blank(t.Grid.Len)}
		if i > 0 {
			row.Labels = labels.FromStrings("i", fmt.Sprint(i), "né.w", "<a href=\"x\">\\\n\r\t\b\x00\x7f\u2028€")
		}
		floats, histograms := r.Float64(), 0.0
		if r.IntN(3) == 0 {
			row.Histograms = make([]*histogram.FloatHistogram, t.Grid.Len)
			floats, histograms = float64(r.IntN(2))/2, 0.05
		}
		for j := range row.Floats {
			switch {
			case r.Float64() < histograms:
				row.Histograms[j] = []*histogram.FloatHistogram{
					{}, tsdbutil.GenerateTestFloatHistogram(int64(j)), tsdbutil.GenerateTestCustomBucketsFloatHistogram(int64(j)),
				}[r.IntN(3)]
			case r.Float64() < floats:
				row.Floats[j] = []float64{
					awkwardFloats[r.IntN(len(awkwardFloats))], r.NormFloat64() * math.Pow10(r.IntN(50)-25), float64(r.Int64() >> r.IntN(64)),
				}[r.IntN(3)]
			}
		}
		if !row.Empty() {
			t.Rows = append(t.Rows, row)
		}
	}
	return t
}

func asValues(t *steps.Table) (matrix promql.Matrix, vector promql.Vector) {
	for _, row := range t.Rows {
		s := promql.Series{Metric: row.Labels}
		var last promql.Sample
		for i, v := range row.Floats {
			at := t.Grid.At(i)
			if !steps.IsAbsent(v) {
				s.Floats, last = append(s.Floats, promql.FPoint{T: at, F: v}), promql.Sample{T: at, F: v}
			} else if row.Has(i) {
				s.Histograms, last = append(s.Histograms, promql.HPoint{T: at, H: row.Histograms[i]}), promql.Sample{T: at, H: row.Histograms[i]}
			}
		}
		last.Metric = row.Labels
		matrix, vector = append(matrix, s), append(vector, last)
	}
	return matrix, vector
}

// plain is the encoder's slow twin. It leaves every number and string to the
// functions that Prometheus's own codec calls.
func plain(write func(*jsoniter.Stream)) string {
	s := jsoniter.NewStream(jsoniter.ConfigCompatibleWithStandardLibrary, nil, 0)
	write(s)
	return string(s.Buffer())
}

func plainPoint(t int64, f float64, h *histogram.FloatHistogram) string {
	value := func(s *jsoniter.Stream) { jsonutil.MarshalFloat(f, s) }
	if h != nil {
		value = func(s *jsoniter.Stream) { jsonutil.MarshalHistogram(h, s) }
	}
	return "[" + plain(func(s *jsoniter.Stream) { jsonutil.MarshalTimestamp(t, s) }) + "," + plain(value) + "]"
}

func plainMetric(set labels.Labels) string {
	var pairs []string
	set.Range(func(l labels.Label) {
		pairs = append(pairs, plain(func(s *jsoniter.Stream) { s.WriteObjectField(l.Name); s.WriteString(l.Value) }))
	})
	return `{"metric":{` + strings.Join(pairs, ",") + "}"
}

func plainList[T any](items []T, format func(T) string) string {
	var parts []string
	for _, item := range items {
		parts = append(parts, format(item))
	}
	return "[" + strings.Join(parts, ",") + "]"
}

func plainSeries(s promql.Series) string {
	text := plainMetric(s.Metric)
	if len(s.Floats) > 0 {
		text += `,"values":` + plainList(s.Floats, func(p promql.FPoint) string { return plainPoint(p.T, p.F, nil) })
	}
	if len(s.Histograms) > 0 {
		text += `,"histograms":` + plainList(s.Histograms, func(p promql.HPoint) string { return plainPoint(p.T, 0, p.H) })
	}
	return text + "}"
}

func plainSample(s promql.Sample) string {
	if s.H != nil {
		return plainMetric(s.Metric) + `,"histogram":` + plainPoint(s.T, 0, s.H) + "}"
	}
	return plainMetric(s.Metric) + `,"value":` + plainPoint(s.T, s.F, nil) + "}"
}

func encoded(t *testing.T, write func(*encoder)) string {
	var out bytes.Buffer
	e := &encoder{out: &out}
	write(e)
	e.flush()
	require.NoError(t, e.err)
	return out.String()
}

func TestJSONIsPrometheusByteForByte(t *testing.T) {
	for seed := range uint64(100) {
		table := randomTable(rand.New(rand.NewPCG(seed, 0)))
		matrix, vector := asValues(table)
		want := plainList(matrix, plainSeries)
		require.Equal(t, want, encoded(t, func(e *encoder) { e.table(table.Grid, table.Rows) }), "seed %d", seed)
		require.Equal(t, want, encoded(t, func(e *encoder) { e.value(matrix) }), "seed %d", seed)
		require.Equal(t, plainList(vector, plainSample), encoded(t, func(e *encoder) { e.value(vector) }), "seed %d", seed)
	}
}

func TestEnvelope(t *testing.T) {
	scalar := func(e *encoder) { e.value(promql.Scalar{T: 1500, V: 1e22}) }
	require.Equal(t, `{"status":"success","data":[1.5,"10000000000000000000000"]}`,
		encoded(t, func(e *encoder) { e.success(scalar, nil, nil) }))
	text := func(e *encoder) { e.value(promql.String{T: 1000, V: "a"}) }
	require.Equal(t, `{"status":"success","data":[1,"a"],"warnings":["a \u003c b"],"infos":["one","two"]}`,
		encoded(t, func(e *encoder) { e.success(text, []string{"a < b"}, []string{"one", "two"}) }))
}

type counter int

func (c *counter) Write(b []byte) (int, error) {
	*c += counter(len(b))
	return len(b), nil
}

// BenchmarkPanel encodes what a 7-day dashboard panel gets: 15 series of 1,008 rates.
func BenchmarkPanel(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 2))
	table := &steps.Table{Grid: steps.Grid{Start: 1_700_000_400_000, Step: 600_000, Len: 1008}}
	for i := range 15 {
		row := steps.Row{Labels: labels.FromStrings("region", fmt.Sprint("region-", i)), Floats: make([]float64, table.Grid.Len)}
		for j := range row.Floats {
			row.Floats[j] = 1000 + 500*r.Float64()
		}
		table.Rows = append(table.Rows, row)
	}
	for _, level := range []int{gzip.NoCompression, gzip.HuffmanOnly, gzip.BestSpeed, gzip.DefaultCompression} {
		b.Run(fmt.Sprint("gzip=", level), func(b *testing.B) {
			var size counter
			var out io.Writer = &size
			z, _ := gzip.NewWriterLevel(out, level)
			if level != gzip.NoCompression {
				out = z
			}
			e := &encoder{out: out}
			for b.Loop() {
				size = 0
				z.Reset(&size)
				e.table(table.Grid, table.Rows)
				e.flush()
				z.Close()
			}
			b.ReportMetric(float64(size), "bytes")
		})
	}
}

package response

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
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

	"github.com/fanoutdb/fanout/internal/api/deflate"
	"github.com/fanoutdb/fanout/internal/base/budget"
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

// plain is the Encoder's slow twin. It leaves every number and string to the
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

func encoded(t *testing.T, write func(*Encoder)) string {
	var out bytes.Buffer
	e := &Encoder{out: &out}
	write(e)
	e.flush()
	require.NoError(t, e.err)

	var compressed bytes.Buffer
	z := new(deflate.Writer)
	z.Reset(&compressed)
	e.out, e.gzip = z, z
	write(e)
	e.flush()
	require.NoError(t, errors.Join(e.err, z.Close()))
	r, err := gzip.NewReader(&compressed)
	require.NoError(t, err)
	text, err := io.ReadAll(r)
	require.NoError(t, err)
	require.Equal(t, out.String(), string(text))
	return out.String()
}

func TestJSONIsPrometheusByteForByte(t *testing.T) {
	for seed := range uint64(100) {
		table := randomTable(rand.New(rand.NewPCG(seed, 0)))
		matrix, vector := asValues(table)
		want := plainList(matrix, plainSeries)
		require.Equal(t, want, encoded(t, func(e *Encoder) { e.Table(table.Grid, table.Rows) }), "seed %d", seed)
		require.Equal(t, want, encoded(t, func(e *Encoder) { e.Value(matrix) }), "seed %d", seed)
		require.Equal(t, plainList(vector, plainSample), encoded(t, func(e *Encoder) { e.Value(vector) }), "seed %d", seed)
	}
}

func TestEnvelope(t *testing.T) {
	scalar := func(e *Encoder) { e.Value(promql.Scalar{T: 1500, V: 1e22}) }
	require.Equal(t, `{"status":"success","data":[1.5,"10000000000000000000000"]}`,
		encoded(t, func(e *Encoder) { e.success(scalar, nil, nil) }))
	text := func(e *Encoder) { e.Value(promql.String{T: 1000, V: "a"}) }
	require.Equal(t, `{"status":"success","data":[1,"a"],"warnings":["a \u003c b"],"infos":["one","two"]}`,
		encoded(t, func(e *Encoder) { e.success(text, []string{"a < b"}, []string{"one", "two"}) }))
}

func TestTheTextOfALongRowIsReserved(t *testing.T) {
	grid := steps.Grid{Start: 1_700_000_000_123, Step: 1000, Len: 11_000}
	rows := []steps.Row{{Floats: slices.Repeat([]float64{1.0 / 3}, grid.Len)}}
	e := &Encoder{out: io.Discard, account: budget.NewPool("node", 1<<30).Open()}
	e.Table(grid, rows)
	require.NoError(t, e.err)
	require.InEpsilon(t, cap(e.b)+headBytes*cap(e.heads)+4*cap(e.bounds), e.account.Held(), 0.2)
}

func TestALongLabelIsEncodedInPieces(t *testing.T) {
	var out strings.Builder
	e := &Encoder{out: &out}
	e.label(strings.Repeat("\x01a", 1<<18))
	require.Less(t, cap(e.b), 2*flushBytes)
	e.flush()
	require.True(t, out.String() == `"`+strings.Repeat(`\u0001a`, 1<<18)+`"`)
}

type counter int

func (c *counter) Write(b []byte) (int, error) {
	*c += counter(len(b))
	return len(b), nil
}

// BenchmarkReply encodes the usual shapes of reply, with our compressor and with a general one.
func BenchmarkReply(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 2))
	tableOf := func(rows, points int, step int64, value func() float64) *steps.Table {
		table := &steps.Table{Grid: steps.Grid{Start: 1_700_000_400_000, Step: step, Len: points}}
		for i := range rows {
			row := steps.Row{Floats: make([]float64, points), Labels: labels.FromStrings("__name__", "http_requests_total", "cluster", fmt.Sprint("eu-west-", i/500),
				"instance", fmt.Sprintf("10.3.%d.%d:8080", i/1000, i/4%250), "job", "checkout", "pod", fmt.Sprintf("checkout-%x", uint32(i/4)*2654435761), "status", fmt.Sprint(200+i%4*100))}
			for j := range row.Floats {
				row.Floats[j] = value()
			}
			table.Rows = append(table.Rows, row)
		}
		return table
	}
	rate, gauge := func() float64 { return 1000 + 500*r.Float64() }, func() float64 { return float64(r.IntN(1e9)) }
	week, lines := tableOf(15, 1008, 600_000, rate), tableOf(2000, 241, 15_000, gauge)
	_, vector := asValues(tableOf(5000, 1, 1, rate))
	type compressor interface {
		io.WriteCloser
		Reset(io.Writer)
	}
	general := func(level int) compressor {
		z, _ := gzip.NewWriterLevel(nil, level)
		return z
	}
	for _, shape := range []struct {
		name   string
		points float64
		write  func(*Encoder)
	}{
		{"week", 15 * 1008, func(e *Encoder) { e.Table(week.Grid, week.Rows) }},
		{"lines", 2000 * 241, func(e *Encoder) { e.Table(lines.Grid, lines.Rows) }},
		{"vector", 5000, func(e *Encoder) { e.Value(vector) }},
	} {
		for i, z := range []compressor{new(deflate.Writer), general(gzip.NoCompression), general(gzip.HuffmanOnly), general(gzip.BestSpeed)} {
			b.Run(shape.name+"/"+[]string{"ours", "stored", "huffman", "level-1"}[i], func(b *testing.B) {
				var size counter
				e := &Encoder{out: z}
				e.gzip, _ = z.(*deflate.Writer)
				for b.Loop() {
					size = 0
					z.Reset(&size)
					shape.write(e)
					e.flush()
					z.Close()
				}
				b.ReportMetric(float64(size)/shape.points, "bytes/point")
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/shape.points, "ns/point")
			})
		}
	}
}

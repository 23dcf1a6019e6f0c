package e2e

import (
	"encoding/json"
	"errors"
	"flag"
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fanoutdb/fanout/test/harness"
	"github.com/fanoutdb/fanout/test/suite"
)

var wholeSuite = flag.Bool("suite", false, "run Prometheus's PromQL suite, which starts a few hundred clusters")

// Each time the suite clears its data, it gets a new cluster of six stores.
func TestPrometheusSuite(t *testing.T) {
	if !*wholeSuite {
		t.Skip("slow: run it with -suite; internal/query/root runs the same cases without processes")
	}
	suite.Run(t, func(t testing.TB) suite.Target { return &realCluster{t: t, twin: suite.NewPrometheus(t)} })
}

// A realCluster is loaded by backfill and asked over HTTP.
type realCluster struct {
	t       testing.TB
	running *harness.Cluster
	twin    suite.Target
}

func (r *realCluster) cluster() *harness.Cluster {
	if r.running == nil { // the suite's samples are from 1970
		r.running = harness.Up(r.t, "--stores", "6", "--queries", "1", "--retention", "100y", "--enable-feature",
			"promql-experimental-functions,promql-binop-fill-modifiers,promql-unquoted-utf8-names")
	}
	return r.running
}

func (r *realCluster) Close() {
	if r.twin.Close(); r.running != nil {
		r.running.Stop()
	}
}

func (r *realCluster) Load(samples []promql.Sample) {
	r.twin.Load(samples)
	var series []prompb.TimeSeries
	for _, s := range samples {
		one := prompb.TimeSeries{Labels: prompb.FromLabels(s.Metric, nil)}
		if s.H != nil {
			one.Histograms = []prompb.Histogram{prompb.FromFloatHistogram(s.T, s.H)}
		} else {
			// The generated encoder leaves out a value that equals zero, and so loses -0.
			value := protowire.AppendFixed64(protowire.AppendTag(nil, 1, protowire.Fixed64Type), math.Float64bits(s.F))
			one.Samples = []prompb.Sample{{Timestamp: s.T, XXX_unrecognized: value}}
		}
		series = append(series, one)
	}
	for batch := range slices.Chunk(series, 20_000) {
		r.cluster().Backfill(batch...).OK()
	}
}

func (r *realCluster) Query(q suite.Query) (suite.Answer, error) {
	var response harness.Response
	if q.Step == 0 {
		response = r.cluster().Query(q.Text, time.UnixMilli(q.Start))
	} else {
		response = r.cluster().QueryRange(q.Text, time.UnixMilli(q.Start), time.UnixMilli(q.End), time.Duration(q.Step)*time.Millisecond)
	}
	var body struct {
		Error           string
		Warnings, Infos []string
		Data            struct {
			ResultType parser.ValueType
			Result     json.RawMessage
		}
	}
	require.NoError(r.t, json.Unmarshal([]byte(response.Body), &body), response.Body)
	if response.Code != http.StatusOK {
		require.Contains(r.t, []int{http.StatusBadRequest, http.StatusUnprocessableEntity}, response.Code, response.Body)
		return suite.Answer{}, errors.New(body.Error)
	}
	want, _ := r.twin.Query(q)
	value, err := decodeValue(body.Data.ResultType, body.Data.Result, histogramsOf(want.Value))
	return suite.Answer{Value: value, Warnings: body.Warnings, Infos: body.Infos}, err
}

func decodeValue(kind parser.ValueType, result []byte, known histograms) (parser.Value, error) {
	switch kind {
	case parser.ValueTypeScalar:
		var s model.Scalar
		err := json.Unmarshal(result, &s)
		return promql.Scalar{T: int64(s.Timestamp), V: float64(s.Value)}, err
	case parser.ValueTypeString:
		var s model.String
		err := json.Unmarshal(result, &s)
		return promql.String{T: int64(s.Timestamp), V: s.Value}, err
	case parser.ValueTypeVector:
		var samples model.Vector
		err := json.Unmarshal(result, &samples)
		vector := promql.Vector{}
		for _, s := range samples {
			series, t := labelsOf(s.Metric), int64(s.Timestamp)
			vector = append(vector, promql.Sample{Metric: series, T: t, F: float64(s.Value), H: known.match(series, t, s.Histogram)})
		}
		return vector, err
	}
	var streams model.Matrix
	err := json.Unmarshal(result, &streams)
	matrix := promql.Matrix{}
	for _, stream := range streams {
		s := promql.Series{Metric: labelsOf(stream.Metric)}
		for _, p := range stream.Values {
			s.Floats = append(s.Floats, promql.FPoint{T: int64(p.Timestamp), F: float64(p.Value)})
		}
		for _, p := range stream.Histograms {
			s.Histograms = append(s.Histograms, promql.HPoint{T: int64(p.Timestamp), H: known.match(s.Metric, int64(p.Timestamp), p.Histogram)})
		}
		matrix = append(matrix, s)
	}
	return matrix, err
}

func labelsOf(m model.Metric) labels.Labels {
	b := labels.NewBuilder(labels.EmptyLabels())
	for name, value := range m {
		b.Set(string(name), string(value))
	}
	return b.Labels()
}

// The API gives a histogram's buckets but not its schema, which the suite compares.
// So one with the count, sum and buckets of Prometheus's own stands for that one.
type histograms map[point]*histogram.FloatHistogram

type point struct {
	series string
	t      int64
}

func histogramsOf(value parser.Value) histograms {
	all := histograms{}
	switch v := value.(type) {
	case promql.Vector:
		for _, s := range v {
			all[point{s.Metric.String(), s.T}] = s.H
		}
	case promql.Matrix:
		for _, s := range v {
			for _, p := range s.Histograms {
				all[point{s.Metric.String(), p.T}] = p.H
			}
		}
	}
	return all
}

func (all histograms) match(series labels.Labels, t int64, h *model.SampleHistogram) *histogram.FloatHistogram {
	if h == nil {
		return nil
	}
	wrong, known := &histogram.FloatHistogram{Count: -12345}, all[point{series.String(), t}]
	if known == nil {
		return wrong
	}
	got, want := []float64{float64(h.Count), float64(h.Sum)}, []float64{known.Count, known.Sum}
	for _, b := range h.Buckets {
		got = append(got, float64(b.Lower), float64(b.Upper), float64(b.Count))
	}
	for it := known.AllBucketIterator(); it.Next(); {
		if b := it.At(); b.Count != 0 {
			want = append(want, b.Lower, b.Upper, b.Count)
		}
	}
	if !slices.EqualFunc(got, want, func(a, b float64) bool {
		return a == b || math.IsNaN(a) && math.IsNaN(b) || math.Abs(a/b-1) <= 1e-9
	}) {
		return wrong
	}
	return known
}

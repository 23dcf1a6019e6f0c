package api

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/root"
)

// federate serves the newest sample of each matching series, for another Prometheus to scrape.
func (s *server) federate(c *call) error {
	matchers, err := s.Parser.ParseMetricSelectors(c.Form["match[]"])
	c.check("match[]", err)
	options := c.options()
	return s.read(c, strings.Join(c.Form["match[]"], " "), func(ctx context.Context) (query.Stats, error) {
		if len(matchers) == 0 {
			return query.Stats{}, c.expose(nil)
		}
		now, err := s.Query.Now(ctx)
		if err != nil {
			return query.Stats{}, err
		}
		l := plan.Lookup{Matchers: matchers, MinT: now.Add(-s.Lookback).UnixMilli(), MaxT: now.UnixMilli()}
		s.noteRead(c, l)
		read, err := s.Query.Begin(ctx, l.MinT, l.MaxT, options, c.account)
		if err != nil {
			return query.Stats{}, err
		}
		matrix, err := root.Samples(ctx, l, read, c.account)
		if err != nil {
			return read.Stats(), err
		}
		c.setSealed(read.SealedThrough())
		return read.Stats(), c.expose(matrix)
	})
}

// expose writes the newest samples in the exposition format that the client prefers.
func (c *call) expose(matrix promql.Matrix) error {
	format := expositionFormat(c.Header.Get("Accept"))
	c.header.Set("Content-Type", string(format))
	slices.SortStableFunc(matrix, func(a, b promql.Series) int {
		return cmp.Compare(a.Metric.Get(model.MetricNameLabel), b.Metric.Get(model.MetricNameLabel))
	})
	return c.compress(func(w io.Writer) error {
		pieces := bufio.NewWriterSize(w, callBytes/2)
		encoder := expfmt.NewEncoder(pieces, format)
		held := c.account.Scope()
		defer func() { held.Close() }()
		var family *dto.MetricFamily
		flush := func() error {
			if family == nil {
				return nil
			}
			err := encoder.Encode(family)
			held.Close()
			held = c.account.Scope()
			return err
		}
		for _, s := range matrix {
			name := s.Metric.Get(model.MetricNameLabel)
			m, kind := newestSample(s, format.FormatType() != expfmt.TypeTextPlain)
			if m == nil || name == "" {
				continue
			}
			if family == nil || family.GetName() != name || family.GetType() != kind {
				if err := flush(); err != nil {
					return err
				}
				family = &dto.MetricFamily{Name: &name, Type: &kind}
			}
			if err := held.Reserve(exposedSize(m)); err != nil {
				return err
			}
			family.Metric = append(family.Metric, m)
		}
		if err := flush(); err != nil {
			return err
		}
		return pieces.Flush()
	})
}

// expositionFormat chooses one of the two formats that scrapers read. Protobuf's text forms, which
// are for debugging, would take many times the memory.
func expositionFormat(accept string) expfmt.Format {
	const longest = 2048 // Parsing takes about fifty times the length.
	text := expfmt.NewFormat(expfmt.TypeTextPlain)
	header := http.Header{"Accept": {accept[:min(len(accept), longest)]}}
	format := expfmt.NegotiateAccept(header, expfmt.NewFormat(expfmt.TypeProtoDelim), text)
	if kind := format.FormatType(); kind != expfmt.TypeProtoDelim && kind != expfmt.TypeTextPlain {
		return text
	}
	return format
}

// exposedSize bounds the memory of a sample as a message, and then encoded.
func exposedSize(m *dto.Metric) int64 {
	const (
		bytesEach  = 128 // of a label, a bucket or a span
		nameCopies = 10  // Escaping can make a name five times as long, before it is encoded.
	)
	h := m.Histogram
	size := bytesEach*(2+len(m.Label)+len(h.GetBucket())+len(h.GetPositiveSpan())+len(h.GetNegativeSpan())) +
		8*(len(h.GetPositiveCount())+len(h.GetNegativeCount()))
	for _, l := range m.Label {
		size += nameCopies*len(l.GetName()) + 2*len(l.GetValue())
	}
	return int64(size)
}

// newestSample returns nil if the series is stale, or if it needs native histograms and the format has none.
func newestSample(s promql.Series, nativeHistograms bool) (*dto.Metric, dto.MetricType) {
	f, h := promql.FPoint{T: math.MinInt64}, promql.HPoint{T: math.MinInt64}
	if len(s.Floats) > 0 {
		f = s.Floats[len(s.Floats)-1]
	}
	if len(s.Histograms) > 0 {
		h = s.Histograms[len(s.Histograms)-1]
	}
	m, kind := &dto.Metric{TimestampMs: new(max(f.T, h.T))}, dto.MetricType_UNTYPED
	switch {
	case f.T > h.T && !value.IsStaleNaN(f.F):
		m.Untyped = &dto.Untyped{Value: &f.F}
	case h.T > f.T && !value.IsStaleNaN(h.H.Sum) && (nativeHistograms || h.H.UsesCustomBuckets()):
		if m.Histogram, kind = exposedHistogram(h.H), dto.MetricType_HISTOGRAM; h.H.CounterResetHint == histogram.GaugeType {
			kind = dto.MetricType_GAUGE_HISTOGRAM
		}
	default:
		return nil, kind
	}
	s.Metric.Range(func(l labels.Label) {
		if l.Name != model.MetricNameLabel {
			m.Label = append(m.Label, &dto.LabelPair{Name: &l.Name, Value: &l.Value})
		}
	})
	if !s.Metric.Has(model.InstanceLabel) { // An empty one keeps the scraper from adding its own.
		m.Label = append(m.Label, &dto.LabelPair{Name: new(model.InstanceLabel), Value: new("")})
	}
	return m, kind
}

// exposedHistogram returns a histogram with custom buckets as a classic one, and any other as a native one.
func exposedHistogram(h *histogram.FloatHistogram) *dto.Histogram {
	out := &dto.Histogram{SampleCountFloat: &h.Count, SampleSum: &h.Sum}
	if h.UsesCustomBuckets() {
		counts := make([]float64, len(h.CustomValues)+1)
		for it := h.PositiveBucketIterator(); it.Next(); {
			counts[it.At().Index] = it.At().Count
		}
		total := 0.0
		for i, bound := range h.CustomValues {
			total += counts[i]
			out.Bucket = append(out.Bucket, &dto.Bucket{UpperBound: &bound, CumulativeCountFloat: new(total)})
		}
		return out
	}
	spans := func(in []histogram.Span) (out []*dto.BucketSpan) {
		for _, s := range in {
			out = append(out, &dto.BucketSpan{Offset: &s.Offset, Length: &s.Length})
		}
		return out
	}
	out.Schema, out.ZeroThreshold, out.ZeroCountFloat = &h.Schema, &h.ZeroThreshold, &h.ZeroCount
	out.NegativeSpan, out.NegativeCount = spans(h.NegativeSpans), h.NegativeBuckets
	out.PositiveSpan, out.PositiveCount = spans(h.PositiveSpans), h.PositiveBuckets
	if len(out.PositiveSpan)+len(out.NegativeSpan) == 0 { // A scraper knows an empty native histogram by an empty span.
		out.PositiveSpan = spans([]histogram.Span{{}})
	}
	return out
}

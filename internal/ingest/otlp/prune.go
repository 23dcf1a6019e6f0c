package otlp

import (
	"cmp"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/histogram"
	translator "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

// textCopies is what the translator may keep of a name, or of a value that is not a plain string, as
// a multiple of its length. It caches sanitized names, quotes them in errors, and escapes lists as JSON.
const textCopies = 8

// A pruner refuses the parts of an OTLP request that could never be a sample, before the translator sees them.
// That gives a metric up at its first bad point, takes many times the length of a string, and panics on one of 16 MiB.
type pruner struct {
	*Receiver
	out       decode.Sink
	retained  int64 // the bytes that translating the rest may hold
	targets   []target
	times     []int64 // of the current resource's points
	exemplars int     // that are kept
}

func (p *pruner) refuse(what, name, flaw string) {
	p.out.Invalid(func() string { return fmt.Sprintf("%s %.100q: %s", what, name, flaw) })
}

func (p *pruner) prune(all pmetric.Metrics, usual []usualMetrics) {
	for place, r := range all.ResourceMetrics().All() {
		attributes := r.Resource().Attributes()
		flaw := p.admit(attributes)
		whole := flaw == ""
		if !whole {
			// Only target_info has all of them. The other series need just their job, their instance and what is promoted.
			p.refuse("the resource attributes of", targetInfo, flaw)
			attributes.RemoveIf(func(key string, _ pcommon.Value) bool { return !p.labelsEverySeries(key) })
			if flaw = p.admit(attributes); flaw != "" {
				attributes.Clear()
			}
		}
		p.times = nextOf(&usual, place).times
		for _, scope := range r.ScopeMetrics().All() {
			flaw := cmp.Or(flaw, p.admitScope(scope))
			scope.Metrics().RemoveIf(func(m pmetric.Metric) bool { return p.pruneMetric(m, flaw) })
		}
		if whole && len(p.times) > 0 && attributes.Len() > 0 {
			p.targets = append(p.targets, target{r.Resource(), p.times})
		}
	}
}

// admitScope returns why a scope that is promoted could not label a series, or counts it.
func (p *pruner) admitScope(metrics pmetric.ScopeMetrics) (flaw string) {
	scope := metrics.Scope()
	if !p.settings.PromoteScopeMetadata || scope.Name() == "" {
		return ""
	}
	flaw = p.admit(scope.Attributes())
	if len(scope.Name())+len(scope.Version())+len(metrics.SchemaUrl()) > decode.MaxLabelBytes {
		flaw = decode.TooLarge
	}
	if flaw != "" {
		scope.SetName("") // The translator then reads nothing of it.
	}
	return flaw
}

// pruneMetric reports whether all of m is refused, as it is if its resource has a flaw.
func (p *pruner) pruneMetric(m pmetric.Metric, flaw string) bool {
	flaw = cmp.Or(flaw, p.admitName(m))
	requireCumulative := func(t pmetric.AggregationTemporality) {
		if t != pmetric.AggregationTemporalityCumulative {
			flaw = cmp.Or(flaw, "its temporality is not cumulative")
		}
	}
	switch m.Type() {
	case pmetric.MetricTypeGauge:
		prunePoints(p, m, flaw, m.Gauge().DataPoints().RemoveIf)
	case pmetric.MetricTypeSum:
		requireCumulative(m.Sum().AggregationTemporality())
		prunePoints(p, m, flaw, m.Sum().DataPoints().RemoveIf)
	case pmetric.MetricTypeHistogram:
		requireCumulative(m.Histogram().AggregationTemporality())
		prunePoints(p, m, flaw, m.Histogram().DataPoints().RemoveIf)
	case pmetric.MetricTypeExponentialHistogram:
		requireCumulative(m.ExponentialHistogram().AggregationTemporality())
		prunePoints(p, m, flaw, m.ExponentialHistogram().DataPoints().RemoveIf)
	case pmetric.MetricTypeSummary:
		prunePoints(p, m, flaw, m.Summary().DataPoints().RemoveIf)
	default:
		p.refuse("metric", m.Name(), "it has no type")
		return true
	}
	return flaw != ""
}

// admitName returns why a metric's name and unit could not name a series, or counts them.
func (p *pruner) admitName(m pmetric.Metric) (flaw string) {
	length := len(m.Name()) + len(m.Unit())
	if length > decode.MaxLabelBytes {
		return decode.TooLarge
	}
	if !strings.ContainsFunc(m.Name(), isAlphanumeric) { // The namer takes any other.
		if _, err := p.metricNamer.Build(translator.TranslatorMetricFromOtelMetric(m)); err != nil {
			return "its name has no letter or digit"
		}
	}
	p.retained += textCopies * int64(length)
	return ""
}

type dataPoint interface {
	Attributes() pcommon.Map
	Timestamp() pcommon.Timestamp
}

func prunePoints[P dataPoint](p *pruner, m pmetric.Metric, metricFlaw string, removeIf func(func(P) bool)) {
	removeIf(func(point P) bool {
		if with, ok := any(point).(interface{ Exemplars() pmetric.ExemplarSlice }); ok {
			p.pruneExemplars(with.Exemplars())
		}
		if flaw := cmp.Or(metricFlaw, p.admitPoint(point)); flaw != "" {
			p.refuse("a point of metric", m.Name(), flaw)
			return true
		}
		p.times = withTime(p.times, millis(uint64(point.Timestamp())))
		return false
	})
}

func (p *pruner) admitPoint(point dataPoint) (flaw string) {
	if point.Timestamp() == 0 {
		return "it has no time"
	}
	if h, ok := point.(pmetric.ExponentialHistogramDataPoint); ok && h.Scale() < histogram.ExponentialSchemaMin {
		return fmt.Sprintf("its scale is under %d", histogram.ExponentialSchemaMin)
	}
	return p.admit(point.Attributes())
}

// admit returns why attributes could not be the labels of a series, or counts them.
func (p *pruner) admit(attributes pcommon.Map) (flaw string) {
	plain, other := 0, 0
	for key, value := range attributes.All() {
		if !strings.ContainsFunc(key, isAlphanumeric) { // The namer takes any other.
			if _, err := p.labelNamer.Build(key); err != nil {
				return "an attribute's name has no letter or digit"
			}
		}
		if other += len(key); value.Type() == pcommon.ValueTypeStr {
			plain += len(value.Str())
		} else {
			other += leastLength(value)
		}
	}
	if attributes.Len() > decode.MaxLabels || plain+other > decode.MaxLabelBytes {
		return decode.TooLarge
	}
	p.retained += int64(plain + textCopies*other)
	return ""
}

// leastLength is about the length of a value as text, if nothing in it needs escaping.
func leastLength(v pcommon.Value) int {
	length := 2 // for quotes, brackets or digits
	switch v.Type() {
	case pcommon.ValueTypeStr:
		length += len(v.Str())
	case pcommon.ValueTypeBytes:
		length += v.Bytes().Len()
	case pcommon.ValueTypeSlice:
		for _, element := range v.Slice().All() {
			length += leastLength(element)
		}
	case pcommon.ValueTypeMap:
		for key, element := range v.Map().All() {
			length += len(key) + leastLength(element)
		}
	}
	return length
}

// pruneExemplars removes what the translator would fail a whole metric for, or take much memory to leave out.
func (p *pruner) pruneExemplars(all pmetric.ExemplarSlice) {
	const translatedBytes = 256
	all.RemoveIf(func(e pmetric.Exemplar) bool {
		if e.ValueType() == pmetric.ExemplarValueTypeEmpty || p.exemplars*translatedBytes >= decode.MaxExemplarBytes {
			return true
		}
		length := 0
		for key, value := range e.FilteredAttributes().All() {
			length += len(key) + leastLength(value)
		}
		if length > utf8.UTFMax*decode.MaxExemplarRunes {
			e.FilteredAttributes().Clear()
		}
		p.exemplars++
		p.retained += translatedBytes
		return false
	})
}

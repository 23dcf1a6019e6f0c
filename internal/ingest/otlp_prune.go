package ingest

import (
	"fmt"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// textCopies is what the translator may keep of a name, or of a value that is not a plain string, as
// a multiple of its length. It caches sanitized names, quotes them in errors, and escapes lists as JSON.
const textCopies = 8

// A pruner refuses the parts of an OTLP request that could never be a series, before the translator
// sees them. The translator takes many times the length of a string, and panics on one of 16 MiB.
type pruner struct {
	refusals *refusals
	retained int64 // the bytes that translating the rest may hold
}

func (p *pruner) refuse(what, name string) {
	p.refusals.refuse(invalid, func() string { return fmt.Sprintf("%s %.100q: %s", what, name, tooLarge) })
}

func (p *pruner) prune(all pmetric.Metrics) {
	all.ResourceMetrics().RemoveIf(func(r pmetric.ResourceMetrics) bool {
		if attributes := r.Resource().Attributes(); !p.admit(attributes) {
			// Only target_info has all of them. The other series need just their job and instance.
			p.refuse("the resource attributes of", "target_info")
			attributes.RemoveIf(func(key string, _ pcommon.Value) bool {
				return key != "service.namespace" && key != "service.name" && key != "service.instance.id"
			})
			if !p.admit(attributes) {
				p.refuse("all metrics of a resource, for its", "job and instance")
				return true
			}
		}
		for _, scope := range r.ScopeMetrics().All() {
			scope.Metrics().RemoveIf(p.pruneMetric)
		}
		return false
	})
}

// pruneMetric reports whether all of m is refused.
func (p *pruner) pruneMetric(m pmetric.Metric) bool {
	length := len(m.Name()) + len(m.Unit())
	if length > maxLabelBytes {
		p.refuse("metric", m.Name())
		return true
	}
	p.retained += textCopies * int64(length)
	switch m.Type() {
	case pmetric.MetricTypeGauge:
		prunePoints(p, m, m.Gauge().DataPoints().RemoveIf)
	case pmetric.MetricTypeSum:
		prunePoints(p, m, m.Sum().DataPoints().RemoveIf)
	case pmetric.MetricTypeHistogram:
		prunePoints(p, m, m.Histogram().DataPoints().RemoveIf)
	case pmetric.MetricTypeExponentialHistogram:
		prunePoints(p, m, m.ExponentialHistogram().DataPoints().RemoveIf)
	case pmetric.MetricTypeSummary:
		prunePoints(p, m, m.Summary().DataPoints().RemoveIf)
	}
	return false
}

// prunePoints also drops exemplars, which are not stored.
func prunePoints[P interface{ Attributes() pcommon.Map }](p *pruner, m pmetric.Metric, removeIf func(func(P) bool)) {
	removeIf(func(point P) bool {
		if with, ok := any(point).(interface{ Exemplars() pmetric.ExemplarSlice }); ok {
			with.Exemplars().RemoveIf(func(pmetric.Exemplar) bool { return true })
		}
		fits := p.admit(point.Attributes())
		if !fits {
			p.refuse("a point of metric", m.Name())
		}
		return !fits
	})
}

// admit reports whether attributes could be the labels of a series, and counts them if so.
func (p *pruner) admit(attributes pcommon.Map) bool {
	plain, other := 0, 0
	for key, value := range attributes.All() {
		if other += len(key); value.Type() == pcommon.ValueTypeStr {
			plain += len(value.Str())
		} else {
			other += leastLength(value)
		}
	}
	if attributes.Len() > maxLabels || plain+other > maxLabelBytes {
		return false
	}
	p.retained += int64(plain + textCopies*other)
	return true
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

package otlp

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	translator "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// Prometheus gives target_info a sample for each half of the lookback between a resource's first and last
// points. So does Fanout, but not across a gap of over targetGap: one stray time would stand for millions.
const (
	targetInfo = "target_info"
	targetGap  = int64(time.Hour / time.Millisecond)
)

// A target is a resource, and the times of its points in milliseconds.
type target struct {
	resource pcommon.Resource
	times    []int64
}

func withTime(times []int64, at int64) []int64 {
	if len(times) > 0 && times[len(times)-1] == at {
		return times
	}
	return append(times, at)
}

// sampleTimes yields the times of target_info. They depend only on the request, so a resend has the same.
func (a targetAppender) sampleTimes(yield func(int64) bool) {
	slices.Sort(a.times)
	for rest := a.times; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n]-rest[n-1] <= targetGap {
			n++
		}
		for at, last := rest[0], rest[n-1]; at < last+a.interval; at += a.interval {
			if !yield(min(at, last)) {
				return
			}
		}
		rest = rest[n:]
	}
}

// A targetAppender takes the translator's one sample of target_info, and adds it at all of a target's times.
type targetAppender struct {
	*translated
	target
	interval int64 // between two samples, in milliseconds
}

// translate shows the translator the resource with a single point, to learn the labels of its target_info.
func (t target) translate(ctx context.Context, out *translated, settings translator.Settings) error {
	a := targetAppender{out, t, max(settings.LookbackDelta.Milliseconds()/2, 1)}
	alone := pmetric.NewMetrics()
	r := alone.ResourceMetrics().AppendEmpty()
	t.resource.CopyTo(r.Resource())
	m := r.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	m.SetName("point")
	m.SetEmptyGauge().DataPoints().AppendEmpty()
	_, err := translator.NewPrometheusConverter(a).FromMetrics(ctx, alone, settings)
	return err
}

func (a targetAppender) Append(_ storage.SeriesRef, ls labels.Labels, _, _ int64, v float64, _ *histogram.Histogram, _ *histogram.FloatHistogram, o storage.AOptions) (storage.SeriesRef, error) {
	if o.MetricFamilyName != targetInfo {
		return 0, nil
	}
	for at := range a.sampleTimes {
		if _, err := a.translated.Append(0, ls, 0, at, v, nil, nil, o); err != nil {
			return 0, err
		}
	}
	return 0, nil
}

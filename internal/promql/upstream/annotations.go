package upstream

import (
	"errors"
	"fmt"
	"reflect"
	"time"

	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// Annotation returns one of the engine's annotations, with no operator and no steps yet. If
// the annotation counts the histograms that were repaired, so does the Repair.
func Annotation(text string, annotation error) (steps.Annotation, steps.Repair) {
	fields := reflect.ValueOf(annotation).Elem() // its type is not exported
	anno := steps.Annotation{Text: text, Warning: !errors.Is(annotation, annotations.PromQLInfo)}
	if position := fields.FieldByName("PositionRange"); position.IsValid() {
		anno.Site.Operand = int(position.FieldByName("Start").Int())
	}
	if !errors.Is(annotation, annotations.HistogramQuantileForcedMonotonicityInfo) {
		return anno, steps.Repair{}
	}
	anno.Repairs = []steps.Repair{}
	return anno, steps.Repair{
		Count: int(fields.FieldByName("count").Int()) + 1,
		MinT:  fields.FieldByName("minTs").Int(), MaxT: fields.FieldByName("maxTs").Int(),
		MinBucket: fields.FieldByName("minBucket").Float(), MaxBucket: fields.FieldByName("maxBucket").Float(),
		MaxDiff: fields.FieldByName("maxDiff").Float(),
	}
}

// SumRepairs adds up the repairs of all of an operator's steps, to the count that
// Prometheus reports. That is not the true count: after the step of the first repair,
// the engine merges the annotation with itself at every step, and so doubles it.
// A total that must not be doubled is therefore put on the last step.
func SumRepairs(repairs []steps.Repair) steps.Repair {
	var sum steps.Repair
	for _, r := range repairs {
		began := sum.Count > 0
		if sum.Add(r); began {
			sum.Overcount += sum.Count + sum.Overcount
		}
	}
	return sum
}

// DescribeRepairs returns what Prometheus appends to the annotation's text.
func DescribeRepairs(r steps.Repair) string {
	date := func(t int64) string { return time.Unix(t/1000, 0).UTC().Format(time.RFC3339) }
	return fmt.Sprintf(", from buckets %g to %g, with a max diff of %.2g, over %d samples from %s to %s",
		r.MinBucket, r.MaxBucket, r.MaxDiff, r.Count+r.Overcount, date(r.MinT), date(r.MaxT))
}

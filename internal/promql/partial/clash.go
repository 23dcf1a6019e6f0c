package partial

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// A sum leaves out a group that has both floats and histograms, or both exponential and custom buckets. What Prometheus
// says of that depends on the order in which it meets them. So a sum with tiers keeps the first tier of its floats, and of each
// layout of histograms. Those merge as minima. Within a tier any order is valid: floats come first, and then histograms by name.

// OrderDecides is the text of an annotation that no client sees. It says that a sum without tiers has left a group out, and that
// Prometheus's reason depends on the order in which it meets the series. The other annotations are right for one order.
const OrderDecides = "the order of series decides the warning"

var errOrderDecides = errors.New(OrderDecides)

// never is the tier of what a cell does not have.
const never = math.MaxInt64

// A place is where the first of some histograms comes.
type place struct {
	tier int64
	name string // of its metric
}

func (a place) compare(b place) int {
	return cmp.Or(cmp.Compare(a.tier, b.tier), cmp.Compare(a.name, b.name))
}

// floatTiers has the first tier of each cell's floats. It is empty unless the spec has tiers.
type floatTiers []int64

func (f floatTiers) encode(e *wire.Encoder, from, to int) {
	for cell := from; cell < min(to, len(f)); cell++ {
		e.Varint(f[cell])
	}
}

func (f floatTiers) merge(d *decoder, from, to int) {
	for cell := from; cell < min(to, len(f)); cell++ {
		f[cell] = min(f[cell], d.Varint())
	}
}

func (l *layout) isCustom() bool { return histogram.IsCustomBucketsSchema(l.schema) }

// clashes reports whether the samples of a cell that has histograms cannot be added. It then raises what Prometheus would.
func (t *total) clashes(out *result, cell, step int) bool {
	first, hasFloats := t.histograms.cells[cell], t.floats.has(cell)
	if first.next == nil && !hasFloats {
		return false
	}
	var sums []*layoutSum
	for sum := first; sum != nil; sum = sum.next {
		sums = append(sums, sum)
	}
	slices.SortStableFunc(sums, func(a, b *layoutSum) int { return a.first.compare(b.first) })
	first = sums[0]
	// Prometheus stops at the first histogram that it cannot add to the first of all.
	stop := place{tier: never}
	if i := slices.IndexFunc(sums, func(sum *layoutSum) bool { return sum.isCustom() != first.isCustom() }); i >= 0 {
		stop = sums[i].first
	}
	if !hasFloats && stop.tier == never {
		return false
	}
	reconciles := first.isCustom() && slices.ContainsFunc(sums, func(sum *layoutSum) bool {
		return sum.first.tier < stop.tier && !slices.Equal(sum.bounds, first.bounds)
	})
	floats := int64(never)
	switch {
	case hasFloats && t.p.spec.Tiered:
		floats = t.floatTiers[cell]
	case hasFloats:
		floats = 0
	}

	if !t.p.spec.Tiered && (reconciles || stop.tier != never) {
		out.raise(step, errOrderDecides)
	}
	if hasFloats && floats <= stop.tier {
		out.raise(step, annotations.NewMixedFloatsHistogramsAggWarning(nowhere))
	}
	if floats <= first.first.tier { // After a float it adds no histogram.
		return true
	}
	if reconciles {
		out.raise(step, annotations.NewMismatchedCustomBucketsHistogramsInfo(nowhere, annotations.HistogramAgg))
	}
	if stop.tier != never {
		out.raise(step, annotations.NewMixedExponentialCustomHistogramsWarning(stop.name, nowhere))
	}
	return true
}

package operator

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/kernel"
)

// histograms is a function of whole histograms, native or classic: histogram_quantile and its kin.
type histograms struct {
	*base
	operand    int // which argument has the histograms, as annotations count them
	statistics []statistic
	label      string // that histogram_quantiles sets

	buckets memo[bucket]
	groups  grouping[labels.Labels] // the series of each histogram
	members []bucketRow
	counts  promql.Buckets
	results []row // one for each statistic
}

// A statistic is one number of a histogram, at a step.
type statistic struct {
	quantiles    []float64
	lower, upper []float64 // or else it is the fraction between these
}

// A bucket is what a series' labels say of its place in a classic histogram.
type bucket struct {
	histogram labels.Labels // all but le
	bound     float64       // NaN if le is not a number
}

type bucketRow struct {
	*row
	bound float64
}

func (s *base) quantile(e *parser.Call) (operator, error) {
	h := &histograms{base: s, operand: 2}
	return h.over(e, h.addQuantile(e, 0))
}

func (s *base) quantiles(e *parser.Call) (operator, error) {
	h := &histograms{base: s, operand: 1, label: stringsOf(e.Args[1:2])[0]}
	var err error
	for i := 2; i < len(e.Args) && err == nil; i++ {
		err = h.addQuantile(e, i)
	}
	return h.over(e, err)
}

func (s *base) fraction(e *parser.Call) (operator, error) {
	bounds, err := s.scalarsOf(e.Args[:2])
	h := &histograms{base: s, operand: 3, statistics: []statistic{{lower: bounds[0], upper: bounds[1]}}}
	return h.over(e, err)
}

// addQuantile warns of a quantile that is out of range, as Prometheus does even without a histogram.
func (h *histograms) addQuantile(e *parser.Call, arg int) error {
	quantiles, err := h.scalarOf(e.Args[arg])
	for step := 0; step < len(quantiles) && err == nil; step++ {
		if q := quantiles[step]; !(0 <= q && q <= 1) {
			err = h.raise(step, annotations.NewInvalidQuantileWarning(q, operandAt(arg+1)))
		}
	}
	h.statistics = append(h.statistics, statistic{quantiles: quantiles})
	return err
}

func (h *histograms) over(e *parser.Call, err error) (operator, error) {
	if err != nil {
		return nil, err
	}
	rewrites, b := h.node.Rewrites(), labels.NewBuilder(labels.EmptyLabels())
	h.buckets.compute = func(series labels.Labels) (bucket, error) {
		bound, err := strconv.ParseFloat(series.Get(labels.BucketLabel), 64)
		if err != nil {
			bound = math.NaN()
		}
		b.Reset(series)
		return bucket{b.Del(labels.BucketLabel).Labels(), bound}, h.evidence.Rewrite(h.node.ID, series, rewrites, "")
	}
	in, err := h.vectorOf(e.Args[h.operand-1])
	return batchwise{h.base, in, func(rows []row) ([]row, error) {
		for unit := range units(rows, nil) {
			if err := h.unit(unit); err != nil {
				return nil, err
			}
		}
		return h.distinct(h.out)
	}}, err
}

func (h *histograms) unit(rows []row) error {
	h.groups.reset()
	for i := range rows {
		b, err := h.buckets.of(h.program, &rows[i])
		if err != nil {
			return err
		}
		h.groups.add(b.histogram, &rows[i])
	}
	for i, series := range h.groups.keys {
		if err := h.group(series, h.groups.members[i]); err != nil {
			return err
		}
	}
	return nil
}

// group evaluates the series that differ only in le. Their floats are the buckets of one classic
// histogram. At a step at which the one without le has a native histogram too, neither counts.
func (h *histograms) group(series labels.Labels, rows []*row) error {
	h.members = h.members[:0]
	var native *row
	for _, r := range rows {
		b, err := h.buckets.of(h.program, r)
		if err == nil && math.IsNaN(b.bound) {
			err = h.refuseBucket(r)
		} else if err == nil {
			h.members = append(h.members, bucketRow{r, b.bound})
		}
		if err != nil {
			return err
		}
		if r.Labels == series {
			native = r
		}
	}
	// Buckets with equal bounds are added up, so even they need an order.
	slices.SortFunc(h.members, func(a, b bucketRow) int {
		if a.bound != b.bound {
			return cmp.Compare(a.bound, b.bound)
		}
		return labels.Compare(a.Labels, b.Labels)
	})
	for _, r := range rows {
		if r.Histograms == nil {
			continue
		}
		if err := h.native(r, r == native); err != nil {
			return err
		}
	}
	if len(h.members) == 0 {
		return nil
	}
	return h.classic(series, native)
}

func (h *histograms) refuseBucket(r *row) error {
	if !slices.ContainsFunc(r.span(), func(v float64) bool { return !steps.IsAbsent(v) }) {
		return nil
	}
	warning := annotations.NewBadBucketLabelWarning("", r.Labels.Get(labels.BucketLabel), operandAt(h.operand))
	return h.noteAtFloats(annotationOf(h.node, warning), r)
}

// gather puts the classic histogram's buckets at a step in h.counts, and reports whether there are any.
func (h *histograms) gather(step int) bool {
	h.counts = h.counts[:0]
	for _, b := range h.members {
		if b.from <= step && step < b.to && !steps.IsAbsent(b.Floats[step]) {
			h.counts = append(h.counts, promql.Bucket{UpperBound: b.bound, Count: b.Floats[step]})
		}
	}
	return len(h.counts) > 0
}

func (h *histograms) native(r *row, yields bool) error {
	if err := h.beginResults(r.Labels, r.unit); err != nil {
		return err
	}
	for step, native := range r.Histograms {
		if native == nil || yields && h.gather(step) {
			continue
		}
		if err := h.account.Err(); err != nil {
			return err
		}
		for i, s := range h.statistics {
			var raised annotations.Annotations
			if s.quantiles != nil {
				h.results[i].Floats[step], raised = kernel.HistogramQuantile(s.quantiles[step], native, "", operandAt(h.operand))
			} else {
				h.results[i].Floats[step], raised = kernel.HistogramFraction(s.lower[step], s.upper[step], native, "", operandAt(h.operand))
			}
			if err := h.raiseAll(step, raised); err != nil {
				return err
			}
		}
	}
	return h.emitResults()
}

func (h *histograms) classic(series labels.Labels, native *row) error {
	err := h.beginResults(series, h.members[0].unit)
	for step := 0; step < h.grid.Len && err == nil; step++ {
		switch err = h.account.Err(); {
		case err != nil, !h.gather(step):
		case native != nil && native.histogram(step) != nil:
			err = h.raise(step, annotations.NewMixedClassicNativeHistogramsWarning("", operandAt(h.operand)))
		default:
			for i := 0; i < len(h.statistics) && err == nil; i++ {
				h.results[i].Floats[step], err = h.ofBuckets(&h.statistics[i], step)
			}
		}
	}
	if err != nil {
		return err
	}
	return h.emitResults()
}

// ofBuckets may repair h.counts. As in Prometheus, the next statistic then finds nothing to repair.
func (h *histograms) ofBuckets(s *statistic, step int) (v float64, err error) {
	if s.quantiles == nil {
		return promql.BucketFraction(s.lower[step], s.upper[step], h.counts), nil
	}
	if v, ok := tidyQuantile(s.quantiles[step], h.counts); ok {
		return v, nil
	}
	r, forced := steps.Repair{Count: 1, MinT: h.grid.At(step), MaxT: h.grid.At(step)}, false
	if v, forced, _, r.MinBucket, r.MaxBucket, r.MaxDiff = promql.BucketQuantile(s.quantiles[step], h.counts); !forced {
		return v, nil
	}
	repaired, err := h.note(steps.Annotation{
		Text: annotations.HistogramQuantileForcedMonotonicityInfo.Error(),
		Site: steps.Site{Operator: h.node.ID, Operand: h.operand}, Repairs: []steps.Repair{},
	}, step)
	repaired.Repairs[step].Add(r)
	return v, err
}

// tidyQuantile is promql.BucketQuantile for buckets that need no sorting, merging or repair. It
// reports whether they were such.
func tidyQuantile(q float64, buckets promql.Buckets) (float64, bool) {
	last := len(buckets) - 1
	total := buckets[last].Count
	if !(0 <= q && q <= 1) || last == 0 || !math.IsInf(buckets[last].UpperBound, 1) || !(0 <= buckets[0].Count && 0 < total && total < 1e300) {
		return 0, false
	}
	rank, at := q*total, 0
	for i, b := range buckets[:last] {
		// Prometheus takes counts that differ by a trillionth to be equal.
		next := buckets[i+1]
		if !(b.UpperBound < next.UpperBound && (b.Count == next.Count || next.Count-b.Count > 1e-11*next.Count+1e-300)) {
			return 0, false
		}
		if b.Count < rank {
			at = i + 1
		}
	}
	switch b := buckets[at]; {
	case at == last:
		return buckets[last-1].UpperBound, true
	case at == 0 && b.UpperBound <= 0:
		return b.UpperBound, true
	}
	var below promql.Bucket
	if at > 0 {
		below = buckets[at-1]
	}
	return below.UpperBound + (buckets[at].UpperBound-below.UpperBound)*((rank-below.Count)/(buckets[at].Count-below.Count)), true
}

func (h *histograms) beginResults(series labels.Labels, unit int32) error {
	h.results, series = h.results[:0], withoutName(series)
	for range h.statistics {
		r, err := h.blank(series, unit, noClass)
		if err != nil {
			return err
		}
		h.results = append(h.results, r)
	}
	return nil
}

func (h *histograms) emitResults() error {
	for i := range h.results {
		if !h.node.Calls("histogram_quantiles") {
			h.emit(&h.results[i])
		} else if err := h.emitLabelled(&h.results[i], h.statistics[i].quantiles); err != nil {
			return err
		}
	}
	return nil
}

// emitLabelled emits a row for each stretch of steps that has one quantile, with that as a label.
func (h *histograms) emitLabelled(r *row, quantiles []float64) error {
	for from, to := 0, 0; from < len(quantiles); from = to {
		for to < len(quantiles) && math.Float64bits(quantiles[to]) == math.Float64bits(quantiles[from]) {
			to++
		}
		part, err := h.derive(r)
		if err = cmp.Or(err, h.hold(int(r.Labels.ByteSize())+len(h.label))); err != nil {
			return err
		}
		part.Labels = labels.NewBuilder(r.Labels).Set(h.label, labels.FormatOpenMetricsFloat(quantiles[from])).Labels()
		part.from, part.to = from, to
		copy(part.span(), r.Floats[from:to])
		h.emit(&part)
	}
	return nil
}

package root_test

import (
	"fmt"
	"strings"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/test/suite"
)

// A world of whole numbers has small native histograms of several layouts. Prometheus adds those without
// rounding, so no last bit is excused. Its chunks of them end only at a reset, a float or a stale marker,
// so its counter reset hints follow from the samples, and a warning that depends on them must be ours too.

const wholeSpan = 6 * 60_000

func (g generator) wholeSamples() (all []promql.Sample) {
	for instance := range 3 + g.IntN(8) {
		for _, name := range []string{"left", "right", "level"} {
			series := labels.FromStrings("__name__", name, "instance", fmt.Sprint(instance), "job", pick(g, "x", "y"))
			all = append(all, g.wholeSeries(series, name == "level")...)
		}
	}
	return all
}

func (g generator) wholeSeries(series labels.Labels, gauge bool) (all []promql.Sample) {
	h := &histogram.FloatHistogram{
		Schema: g.Int32N(3), ZeroThreshold: pick(g, 0, 0, 0.001),
		PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: make([]float64, 2),
	}
	if gauge {
		h.CounterResetHint = histogram.GaugeType
	}
	interval := pick[int64](g, 15_000, 15_000, 30_000)
	for t := pick(g, 0, 0, 0, g.Int64N(interval)); t <= wholeSpan; t += interval {
		s := promql.Sample{Metric: series, T: g.origin + t}
		switch g.IntN(24) {
		case 0, 1:
			s.F = steps.Absent
		case 2:
			s.F = 1
		case 3:
			t += g.Int64N(75_000/interval) * interval
			continue
		default:
			if h = h.Copy(); gauge || g.oneIn(8) {
				h.Mul(0)
			}
			for i := range h.PositiveBuckets {
				n := float64(g.IntN(4))
				h.PositiveBuckets[i] += n
				h.Count, h.Sum = h.Count+n, h.Sum+n
			}
			s.H = h
		}
		all = append(all, s)
	}
	return all
}

// wholeQuery has few steps, since one step's warning hides whether the others raised it.
func (g generator) wholeQuery() suite.Query {
	q := suite.Query{Start: g.origin + 15_000*g.Int64N(wholeSpan/15_000), Step: pick[int64](g, 0, 15_000, 15_000, 30_000, 45_000, 90_000)}
	q.End = q.Start + q.Step*(1+g.Int64N(3))
	switch g.IntN(8) {
	case 0:
		q.Text = fmt.Sprintf(pick(g, "absent(%s)", "absent_over_time(%s[1m])", "absent(%s @ end())"), g.repeatedMatchers())
	case 1, 2:
		mean := fmt.Sprintf("avg %s (%s)", pick(g, "", "by (job)"), pick(g, "left", "level", "idelta(level[1m])", "level - level offset 30s"))
		q.Text = fmt.Sprintf(pick(g, "%s", "histogram_count(%s) %% 0.25 == 0", `count_values("mean", histogram_sum(%s))`), mean)
	default:
		q.Text = fmt.Sprintf(pick(g, "histogram_count(%s)", "histogram_count(%s)", "histogram_sum(%s)", "timestamp(%s)"), g.addition())
	}
	if g.oneIn(12) { // as in query
		q.Text = "(" + q.Text + ") unless missing offset 0.0005"
	}
	return q
}

func (g generator) repeatedMatchers() string {
	var matchers []string
	for range 2 + g.IntN(3) {
		matchers = append(matchers, fmt.Sprintf("%s%s%q", pick(g, "job", "job", "job", "team"), pick(g, "=", "=", "!=", "=~", "!~"), pick(g, "x", "y", "", ".*", ".+")))
	}
	return pick(g, "left", "missing") + "{" + strings.Join(matchers, ",") + "}"
}

// addition warns if it meets both a histogram that is marked as a reset and one that is marked as none.
func (g generator) addition() string {
	few := fmt.Sprintf(`{instance=~"%d|%d"}`, g.IntN(3), g.IntN(6))
	switch g.IntN(6) {
	case 0:
		return pick(g, "sum", "avg") + "(" + g.marked("left"+few) + ")"
	case 1:
		return fmt.Sprintf("%s(left%s[%s])", pick(g, "sum_over_time", "avg_over_time"), few, pick(g, "20s", "30s", "45s"))
	}
	return fmt.Sprintf("(%s) %s on (instance) (%s)", g.marked("left"+few), pick(g, "+", "+", "-"), g.marked("right"))
}

// marked passes on the hints of a selector's samples.
func (g generator) marked(selector string) string {
	offset := pick(g, "", "", "", " offset 15s", " offset 7s")
	text := selector + offset
	if !g.oneIn(3) {
		text = fmt.Sprintf("%s(%s[%s]%s)", pick(g, "last_over_time", "last_over_time", "first_over_time", "sum_over_time"), selector, pick(g, "10s", "10s", "15s", "20s", "30s"), offset)
	}
	return fmt.Sprintf(pick(g, "%s", "%s", "%s", "%s", "2 * %s", "sum by (instance) (%s)", "limitk(100, %s)", "%s or on (instance) level"), text)
}

package root_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/native/nativetest"
	"github.com/fanoutdb/fanout/test/suite"
)

// A generator draws awkward data, and queries over it.
type generator struct {
	*rand.Rand
	origin  int64 // when the data begins
	narrow  bool  // draw only the forms that there were when the worlds in onceFailed did
	natives bool  // half of the selectors read native histograms, and untidy ones
	// delicate draws ill-conditioned gauges with long windows, and queries that magnify their last bits.
	delicate bool
	whole    bool // see whole_test.go
}

const dataSpan = 20 * 60_000

func pick[T any](g generator, options ...T) T { return options[g.IntN(len(options))] }
func (g generator) oneIn(n int) bool          { return g.IntN(n) == 0 }

func (g generator) samples() []promql.Sample {
	if g.delicate {
		return g.delicateSamples()
	}
	if g.whole {
		return g.wholeSamples()
	}
	var all []promql.Sample
	seen := map[string]bool{}
	add := func(series labels.Labels, times []int64, value func(i int) (float64, *histogram.FloatHistogram)) {
		if seen[series.String()] {
			return
		}
		seen[series.String()] = true
		for i, t := range times {
			s := promql.Sample{Metric: series, T: t}
			if s.F, s.H = value(i); g.oneIn(40) || i == len(times)-1 && g.oneIn(2) {
				s.F, s.H = steps.Absent, nil
			}
			all = append(all, s)
		}
	}
	add(labels.FromStrings("__name__", "k"), g.times(), func(int) (float64, *histogram.FloatHistogram) { return pick(g, 0, .5, 1, 1, 2, 3), nil })
	untidy := g.oneIn(2) // whether series have labels that joins and label_replace overwrite
	for instance := range 2 + g.IntN(5) {
		target := labels.FromStrings("instance", fmt.Sprint(instance), "job", pick(g, "x", "y"))
		with := func(name string, pairs ...string) labels.Labels {
			b := labels.NewBuilder(target).Set("__name__", name)
			for pair := range slices.Chunk(pairs, 2) {
				b.Set(pair[0], pair[1])
			}
			if untidy && g.oneIn(8) {
				b.Set(pick(g, "team", "zone.name", "__type__", "le"), pick(g, "1", "red"))
			}
			return b.Labels()
		}
		for range g.IntN(4) {
			add(with("a_total", "code", pick(g, "200", "500", "")), g.times(), g.counter())
			add(with("b", "code", pick(g, "200", "500", "")), g.times(), g.gauge())
		}
		add(with("c"), g.times(), g.odd())
		for range 1 + g.IntN(8)/7 {
			one := func(int) (float64, *histogram.FloatHistogram) { return 1, nil }
			add(with(pick(g, "pod", "pod", "pod", "target_info"), "team", pick(g, "red", "blue", "")), g.times(), one)
		}
		if g.oneIn(2) || g.natives {
			add(with("native"), g.times(), g.native())
		}
		if times, count := g.times(), g.IntN(4); g.oneIn(2) {
			for i, le := range []string{"0.5", "1", "2", "+Inf"} {
				add(with("h_bucket", "le", le), times, func(n int) (float64, *histogram.FloatHistogram) {
					return float64(n*(i+count) + g.IntN(20)/19*7), nil
				})
			}
		}
	}
	return all
}

// times returns a scrape's times: on the grid of most queries or off it, with
// gaps longer and shorter than the lookback, and a late start or an early end.
func (g generator) times() []int64 {
	interval, jitter := pick[int64](g, 15_000, 30_000, 60_000), pick[int64](g, 1, 1, 500)
	from, to := pick(g, 0, 0, g.Int64N(interval), g.Int64N(dataSpan)), pick(g, dataSpan, dataSpan, g.Int64N(dataSpan))
	var times []int64
	for t := from; t <= to; t += interval {
		if g.oneIn(40) {
			t += pick[int64](g, 1, 4, 5, 6) * 60_000
		}
		times = append(times, g.origin+t+g.Int64N(jitter))
	}
	return times
}

type values = func(int) (float64, *histogram.FloatHistogram)

func (g generator) counter() values {
	v, unit := float64(g.IntN(100)), pick(g, 1, 1, 0.1, 1e6)
	return func(int) (float64, *histogram.FloatHistogram) {
		if v += unit * float64(g.IntN(1000)); g.oneIn(15) {
			v = float64(g.IntN(3))
		}
		return v, nil
	}
}

func (g generator) gauge() values {
	return func(int) (float64, *histogram.FloatHistogram) { return float64(g.IntN(4000)-1000) / 8, nil }
}

func (g generator) odd() values {
	return func(i int) (float64, *histogram.FloatHistogram) {
		if g.oneIn(30) {
			return g.native()(i)
		}
		return pick(g, 0, 0, 1, 1, 2, -3, 0.1, 1e100, -1e100, 1e-300, math.NaN(), math.Inf(1), math.Inf(-1), math.Copysign(0, -1)), nil
	}
}

func (g generator) native() values {
	if g.natives {
		source := nativetest.NewPadded(g.Rand)
		return func(int) (float64, *histogram.FloatHistogram) { return 0, source.Next() }
	}
	h := &histogram.FloatHistogram{
		Schema:           pick[int32](g, 0, 0, 0, 1, histogram.CustomBucketsSchema),
		CounterResetHint: pick(g, histogram.UnknownCounterReset, histogram.UnknownCounterReset, histogram.GaugeType),
		PositiveSpans:    []histogram.Span{{Offset: g.Int32N(2), Length: 3}}, PositiveBuckets: make([]float64, 3),
	}
	if h.UsesCustomBuckets() {
		h.CustomValues = []float64{1, pick[float64](g, 2, 2, 3), 5}
	}
	return func(int) (float64, *histogram.FloatHistogram) {
		if h = h.Copy(); g.oneIn(15) {
			h.Mul(0)
		}
		for i := range h.PositiveBuckets {
			n := float64(g.IntN(5))
			h.PositiveBuckets[i] += n
			h.Count, h.Sum = h.Count+n, h.Sum+n*float64(i+1)
		}
		return 0, h
	}
}

func (g generator) query() suite.Query {
	if g.whole {
		return g.wholeQuery()
	}
	q := suite.Query{Start: g.origin + pick(g, 60_000*g.Int64N(22), 60_000*g.Int64N(12), g.Int64N(dataSpan))}
	q.End = q.Start
	if !g.oneIn(3) {
		q.Step = pick[int64](g, 15_000, 60_000, 60_000, 70_000, 120_000, 400_000)
		q.End += q.Step*g.Int64N(12) + pick(g, 0, 0, g.Int64N(q.Step))
	}
	switch depth := 1 + g.IntN(4); {
	case g.delicate:
		q.Text = g.delicateVector(depth - 1)
	case g.oneIn(20):
		q.Text = g.scalar(depth)
	case g.oneIn(20) && q.Step == 0:
		q.Text = g.matrix(depth)
	default:
		q.Text = g.vector(depth)
		if !g.narrow && g.oneIn(12) { // it changes no sample, and leaves the whole query to Prometheus's engine
			q.Text = "(" + q.Text + ") unless missing offset 0.0005"
		}
	}
	return q
}

func (g generator) vector(depth int) string {
	if depth <= 0 {
		return g.selector() + pick(g, "", "", "", "", "", "", "", "", "", "", "", "", "", "", "", " smoothed") + g.modifiers()
	}
	switch g.IntN(20) {
	case 0:
		return pick(g, "-", "+", "") + "(" + g.vector(depth-1) + ")"
	case 1, 2, 3, 4, 5:
		return g.aggregation(depth - 1)
	case 6, 7, 8, 9:
		return g.join(depth - 1)
	case 10, 11:
		sides := []string{"(" + g.vector(depth-1) + ")", "(" + g.scalar(depth-1) + ")"}
		g.Shuffle(2, func(i, j int) { sides[i], sides[j] = sides[j], sides[i] })
		return sides[0] + " " + g.operator() + " " + sides[1]
	case 12, 13:
		return g.call(pick(g, "rate", "rate", "increase", "last_over_time", "sum_over_time", "max_over_time", "count_over_time"), depth-1)
	case 14, 15:
		return g.call(pick(g, "label_replace", "label_replace", "label_join", "histogram_quantile", "histogram_quantile", "histogram_count",
			"absent", "absent_over_time", "timestamp", "sort", "vector", "abs"), depth-1)
	case 16:
		if !g.narrow && g.oneIn(2) { // a label that only the function reads, and that the stores must still know
			relabel := pick(g, `label_replace(%s, "made", "$1", %q, "(.*)")`, `label_join(%s, "made", "-", "job", %q)`)
			return fmt.Sprintf("count by (made) ("+relabel+")", g.vector(depth-1), pick(g, "instance", "code", "le", "team"))
		}
		return g.vector(0)
	case 17: // what fails or warns at only a few steps
		return fmt.Sprintf("%s((%s) and on () vector(time()) %% 240 == %d)", pick(g, "abs", "max", ""),
			pick(g, g.vector(depth-1), `{__name__=~"a_total|b"}`, "native"), 60*g.IntN(4))
	}
	return g.call(pick(g, vectorFunctions...), depth-1)
}

var vectorFunctions = slices.DeleteFunc(slices.Sorted(maps.Keys(parser.Functions)), func(name string) bool {
	return parser.Functions[name].ReturnType != parser.ValueTypeVector
})

func (g generator) call(name string, depth int) string {
	switch name {
	case "label_replace":
		return fmt.Sprintf(`label_replace(%s, %q, %q, %q, %q)`, g.vector(depth), g.label(),
			pick(g, "$1", "$1", "n$1", "1", ""), g.label(), pick(g, "(.*)", "(.*)", "(.).+", "([0-1])", "x"))
	case "label_join":
		return fmt.Sprintf(`label_join(%s, %q, "-", %q, %q)`, g.vector(depth), g.label(), g.label(), g.label())
	case "info":
		return fmt.Sprintf("info(%s%s)", g.vector(depth), pick(g, "", `, {team=~".+"}`, `, {__name__="pod"}`))
	}
	f := parser.Functions[name]
	types := f.ArgTypes
	if f.Variadic != 0 && g.oneIn(3) {
		types = types[:len(types)-1]
	}
	var args []string
	for _, t := range types {
		switch {
		case t == parser.ValueTypeScalar:
			args = append(args, g.scalar(depth-g.IntN(3)))
		case t == parser.ValueTypeMatrix:
			args = append(args, g.matrix(depth))
		case t == parser.ValueTypeString:
			args = append(args, fmt.Sprintf("%q", g.label()))
		case strings.HasPrefix(name, "histogram_") && !g.oneIn(3):
			shape := pick(g, "%s", "rate(%s[3m])", "sum(%s)", "sum by (le, job) (rate(%s[3m]))", "sum without (instance) (%s)")
			args = append(args, fmt.Sprintf(shape, pick(g, "native", "h_bucket")))
		default:
			args = append(args, g.vector(depth))
		}
	}
	return name + "(" + strings.Join(args, ", ") + ")"
}

func (g generator) aggregation(depth int) string {
	op, param := pick(g, "sum", "sum", "sum", "avg", "count", "min", "max", "group", "stddev", "stdvar",
		"topk", "bottomk", "limitk", "limit_ratio", "quantile", "count_values"), ""
	switch op {
	case "count_values":
		param = fmt.Sprintf("%q, ", pick(g, "value", g.label()))
	case "topk", "bottomk", "limitk":
		param = pick(g, "1", "2", "100", g.scalar(depth)) + ", "
	case "limit_ratio", "quantile":
		param = pick(g, "0.5", "0.9", g.scalar(depth)) + ", "
	}
	return fmt.Sprintf("%s%s (%s%s)", op, pick(g, "", " by "+g.labels(), " by "+g.labels(), " without "+g.labels()), param, g.vector(depth))
}

func (g generator) join(depth int) string {
	left, right := g.vector(depth), g.vector(depth-g.IntN(2))
	if !g.narrow && g.oneIn(12) { // floats and histograms of every kind, with one series to an instance
		mixed := func() string {
			return fmt.Sprintf(`native{instance=~"%s"} offset %dm or on (instance) c`, pick(g, ".+", "[0-2]", "[135]"), g.IntN(3))
		}
		left, right = mixed(), mixed()
	}
	if !g.narrow && g.oneIn(8) { // what the shards can often do alone
		right = pick(g, " or vector("+g.scalar(depth-1)+")", " / on (instance) c", " > on (instance, job) c offset 1m", " - ignoring (job) fill (1) c")
		return "(" + pick(g, left, left, "c", "k", "native") + ")" + right
	}
	matching := pick(g, "", "", "ignoring (le)", "on "+g.labels(), "on (instance)", "ignoring "+g.labels())
	if g.oneIn(3) {
		return fmt.Sprintf("(%s) %s %s (%s)", left, pick(g, "and", "or", "unless"), matching, right)
	}
	if g.oneIn(2) {
		matching = pick(g, "on (instance)", "on (instance)", "on (instance, job)", "ignoring (code, team)", "on (job)", "on ()", "ignoring ()")
		right = pick(g, right, "pod", "pod", "c", "max by (instance, job, team) (pod)", "sum by (job) ("+right+")")
		side := "left"
		if g.oneIn(3) {
			left, right, side = right, left, "right"
		}
		matching += " group_" + side + pick(g, " ()", " (team)", " (team)", " (team, code)", " (__name__)")
	}
	if g.oneIn(10) {
		matching += pick(g, " fill (0)", " fill_left (1)", " fill_right (-2)")
	}
	return fmt.Sprintf("(%s) %s %s (%s)", left, g.operator(), matching, right)
}

func (g generator) operator() string {
	return pick(g, "+", "-", "*", "*", "/", "/", "%", "^", "atan2", ">", "<=", "==", "!=", "> bool", "== bool", pick(g, "</", ">/"))
}

func (g generator) scalar(depth int) string {
	if depth <= 0 {
		return pick(g, "0", "1", "2", "3", "0.5", "0.9", "-1", "-0.5", "100", pick(g, "NaN", "Inf", "-Inf", "1e19", "1m", "pi()", "step()", "range()", "end()"))
	}
	switch g.IntN(6) {
	case 0:
		return fmt.Sprintf("(%s) %s (%s)", g.scalar(depth-1), pick(g, "+", "*", "/", "^", "> bool"), g.scalar(depth-1))
	case 1:
		return pick(g, "time()", "time() % 180 / 60", "start()", "-("+g.scalar(depth-1)+")", "min_of(time(), "+g.scalar(depth-1)+")")
	case 2:
		return "scalar(k" + g.modifiers() + ")"
	case 3:
		return "scalar(" + pick(g, "count", "max", "") + "(" + g.vector(depth-1) + "))"
	}
	return g.scalar(0)
}

func (g generator) matrix(depth int) string {
	width := pick(g, "1m", "1m", "2m", "3m", "5m", "10m", "45s", pick(g, "1ms", "step()+1m", "range()+15s"))
	if depth <= 0 || g.oneIn(3) {
		extended := ""
		if g.oneIn(15) {
			extended = pick(g, " anchored", " smoothed")
		}
		return fmt.Sprintf("%s[%s]%s%s", g.selector(), width, extended, g.modifiers())
	}
	return fmt.Sprintf("(%s)[%s:%s]%s", g.vector(depth-1), width, pick(g, "", "30s", "1m", "70s", "4m"), g.modifiers())
}

func (g generator) selector() string {
	if g.oneIn(12) {
		return pick(g, `{__name__=~"a_total|b"}`, `{__name__=~"c|pod"}`, `{instance="1"}`, `{"zone.name"=~".+"}`, "missing")
	}
	name := pick(g, "a_total", "a_total", "a_total", "b", "b", "b", "c", "c", "pod", "k", "native", "h_bucket")
	if g.natives && g.oneIn(2) {
		name = "native"
	}
	if g.oneIn(3) {
		return name + pick(g, `{job="x"}`, `{code="200"}`, `{code=""}`, `{instance=~"[0-2]"}`, `{instance!="0",job!~"y"}`, `{job=~"x|y",job="x"}`, `{job="x",job=~"x|y"}`)
	}
	return name
}

func (g generator) modifiers() (text string) {
	if g.oneIn(10) {
		text += " @ " + pick(g, "start()", "end()", fmt.Sprint((g.origin+g.Int64N(dataSpan))/60_000*60))
	}
	if g.oneIn(8) {
		text += " offset " + pick(g, "1m", "2m", "7s", "-1m", "-2m", "5m")
	}
	return text
}

func (g generator) label() string {
	return pick(g, "instance", "instance", "job", "job", "code", "team", "le", pick(g, "__name__", "__type__", "zone.name"))
}

func (g generator) labels() string {
	var names []string
	for range g.IntN(3) {
		names = append(names, fmt.Sprintf("%q", g.label()))
	}
	return "(" + strings.Join(names, ", ") + ")"
}

package root_test

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/test/suite"
)

// A judge holds an answer to that of Prometheus's engine over all samples.
//
// Prometheus has more than one answer where the order of series decides (a tie in
// topk, which error comes first), or the last bit of a sum or mean does (floor(avg(x))).
// So when the answers differ, the judge asks again with the series shuffled and such
// bits nudged. What all those answers agree on must be in ours.
type judge struct {
	samples  storage.Queryable
	lookback time.Duration
	exact    bool // Prometheus rounds no sum of these samples, so no bit is nudged
}

// newJudge returns a judge that reads the samples from Prometheus's own database.
func newJudge(t testing.TB, samples []promql.Sample) judge {
	reference := suite.NewPrometheus(t)
	reference.Load(samples)
	return judge{samples: reference.Storage()}
}

type verdict string

const (
	sameAnswer   verdict = "same answer"
	sameNothing  verdict = "same empty answer"
	sameError    verdict = "same error"
	anotherError verdict = "another of the query's errors"
	anotherOrder verdict = "Prometheus's answer for another order or last bit"
	partlyOpen   verdict = "same wherever Prometheus agrees with itself"
)

const retrials = 200

// An outcome is an answer, by step and series.
type outcome struct {
	err    error
	points map[int64]map[string]promql.Sample
	annos  []string
}

// quoted finds computed values in annotations, which are held to the tolerance of any other.
var quoted = regexp.MustCompile(`\d+\.\d{9,}(e.\d+)?`)

// ranks stands in for a step, under which an outcome has its values by their place in the answer.
const ranks = math.MinInt64

func outcomeOf(sorted bool, a suite.Answer, err error) outcome {
	o := outcome{err: err, points: map[int64]map[string]promql.Sample{}, annos: slices.Sorted(slices.Values(slices.Concat(a.Warnings, a.Infos)))}
	for i, anno := range o.annos {
		o.annos[i] = quoted.ReplaceAllStringFunc(anno, func(number string) string {
			v, _ := strconv.ParseFloat(number, 64)
			return fmt.Sprintf("%.9g", v)
		})
	}
	add := func(s promql.Sample) {
		if o.points[s.T] == nil {
			o.points[s.T] = map[string]promql.Sample{}
		}
		name := s.Metric.String()
		if _, twice := o.points[s.T][name]; twice {
			name += " again"
		}
		o.points[s.T][name] = s
	}
	switch v := a.Value.(type) {
	case promql.Scalar:
		add(promql.Sample{T: v.T, F: v.V})
	case promql.Vector:
		for i, s := range v {
			if add(s); sorted {
				add(promql.Sample{Metric: labels.FromStrings("rank", fmt.Sprint(i)), T: ranks, F: s.F, H: s.H})
			}
		}
	case promql.Matrix:
		for _, s := range v {
			for _, p := range s.Floats {
				add(promql.Sample{Metric: s.Metric, T: p.T, F: p.F})
			}
			for _, p := range s.Histograms {
				add(promql.Sample{Metric: s.Metric, T: p.T, H: p.H})
			}
		}
	}
	return o
}

func (j judge) check(q suite.Query, answer suite.Answer, err error) (verdict, error) {
	sorted := isSorted(q)
	ask := func(q suite.Query, shuffle *rand.Rand) outcome {
		a, err := suite.Ask(j.ordered(shuffle), q, j.lookback)
		return outcomeOf(sorted, a, err)
	}
	got, want := outcomeOf(sorted, answer, err), ask(q, nil)
	if kind := failure.KindOf(got.err); got.err != nil && kind != failure.Execution && kind != failure.BadData {
		return "", got.err
	}
	if got.equal(want) {
		if got.err != nil {
			return sameError, nil
		}
		if len(got.points) == 0 {
			return sameNothing, nil
		}
		return sameAnswer, nil
	}

	wants, shuffled := []outcome{want}, []outcome{want}
	random := rand.New(rand.NewPCG(xxhash.Sum64String(q.Text), uint64(q.Start)))
	for trial := range retrials {
		again, nudge := q, trial%2 == 1 && !j.exact
		if nudge {
			again.Text = nudged(q.Text, random)
		}
		other := ask(again, random)
		if nudge && other.err == nil {
			// The text, and so every position, has changed. What limitk takes can change the rest.
			theirs := unplaced(other.annos)
			if other.annos = want.annos; !slices.Equal(theirs, unplaced(want.annos)) && slices.Equal(theirs, unplaced(got.annos)) {
				other.annos = got.annos
			}
		} else if !nudge {
			shuffled = append(shuffled, other)
		}
		if got.equal(other) {
			return anotherOrder, nil
		}
		wants = append(wants, other)
	}

	failed := func(o outcome) bool { return o.err != nil }
	switch {
	case got.err != nil && !slices.ContainsFunc(wants, failed):
		return "", fmt.Errorf("failed with %q, but Prometheus answers", got.err)
	case got.err != nil && !rivalError.MatchString(got.err.Error()):
		return "", fmt.Errorf("failed with %q, but Prometheus gives %v", got.err, want.err)
	case got.err != nil:
		return anotherError, nil
	case !slices.ContainsFunc(wants, func(o outcome) bool { return o.err == nil }):
		return "", fmt.Errorf("answered, but Prometheus fails with %q", want.err)
	}
	return partlyOpen, got.agreesWith(slices.DeleteFunc(wants, failed), slices.DeleteFunc(shuffled, failed))
}

var position = regexp.MustCompile(` \(\d+:\d+\)$`)

func unplaced(annos []string) (bare []string) {
	for _, anno := range annos {
		bare = append(bare, position.ReplaceAllString(anno, ""))
	}
	return bare
}

// rivalError matches Prometheus's run-time errors, any of which may come first.
var rivalError = regexp.MustCompile(`^(found duplicate series for the match group .* on one side` +
	`|multiple matches for labels: (many-to-one matching must be explicit .*|grouping labels must ensure unique matches)` +
	`|vector cannot contain metrics with the same labelset|histograms with custom buckets have no zero bucket` +
	`|(Parameter|Ratio) value is NaN|Scalar value .* (over|under)flows int64` +
	`|invalid ((smoothing|trend) factor|regular expression|(source |destination )?label name).*` +
	`|found duplicate series for info metric.*|info sample should be float|this should be an info metric.*` +
	`|(anchored|smoothed) modifier .*)$`)

func (j judge) answersNothing(q suite.Query) bool {
	a, err := suite.Ask(j.ordered(nil), q, j.lookback)
	return err == nil && len(outcomeOf(false, a, nil).points) == 0
}

// agreesWith checks what all of wants agree on at each step, and the annotations
// that all or none of shuffled have.
func (o outcome) agreesWith(wants, shuffled []outcome) error {
	open := false
	for _, t := range slices.Concat(slices.Sorted(maps.Keys(o.points)), slices.Sorted(maps.Keys(wants[0].points))) {
		want := wants[0].points[t]
		if slices.ContainsFunc(wants, func(other outcome) bool { return !samePoints(other.points[t], want) }) {
			if open = true; !o.sharesWith(wants, t) {
				return fmt.Errorf("at %d:\n got %v\nwant one like %v", t, o.points[t], want)
			}
		} else if !samePoints(o.points[t], want) {
			return fmt.Errorf("at %d:\n got %v\nwant %v", t, o.points[t], want)
		}
	}
	if open || len(shuffled) == 0 || slices.ContainsFunc(o.annos, func(anno string) bool { return strings.HasSuffix(anno, "omitted") }) {
		return nil
	}
	for _, anno := range slices.Concat(o.annos, shuffled[0].annos) {
		if !slices.ContainsFunc(shuffled, func(other outcome) bool { return other.has(anno) == o.has(anno) }) {
			return fmt.Errorf("annotations:\n got %q\nwant %q", o.annos, shuffled[0].annos)
		}
	}
	return nil
}

// sharesWith reports whether o has, at a step on which wants differ, what they
// still have in common: the number of series, and any series' value.
func (o outcome) sharesWith(wants []outcome, t int64) bool {
	first := wants[0].points[t]
	shared := func(like func(points map[string]promql.Sample) bool) bool {
		return like(o.points[t]) || slices.ContainsFunc(wants, func(w outcome) bool { return !like(w.points[t]) })
	}
	for name, want := range first {
		if !shared(func(points map[string]promql.Sample) bool {
			got, ok := points[name]
			return ok && samePoint(got, want)
		}) {
			return false
		}
	}
	return shared(func(points map[string]promql.Sample) bool { return len(points) == len(first) })
}

// rivals are annotations of which an operator gives one a step, chosen by the order
// of its input. Shuffling cannot reach every order, as "or" and fill set their own.
var rivals = []*regexp.Regexp{
	regexp.MustCompile(`binary operator|addition|subtraction`),
	regexp.MustCompile(`floats for aggregation|exponential and custom|reconciled during aggregation`),
}

func (o outcome) has(anno string) bool {
	for _, r := range rivals {
		if r.MatchString(anno) {
			return slices.ContainsFunc(o.annos, r.MatchString)
		}
	}
	return slices.Contains(o.annos, anno)
}

func (o outcome) equal(other outcome) bool {
	if o.err != nil || other.err != nil {
		return o.err != nil && other.err != nil && o.err.Error() == other.err.Error()
	}
	return slices.Equal(o.annos, other.annos) && maps.EqualFunc(o.points, other.points, samePoints)
}

func samePoints(a, b map[string]promql.Sample) bool { return maps.EqualFunc(a, b, samePoint) }

func samePoint(a, b promql.Sample) bool {
	if a.H == nil || b.H == nil {
		return a.H == b.H && near(a.F, b.F)
	}
	return a.H.Schema == b.H.Schema && slices.Equal(a.H.CustomValues, b.H.CustomValues) &&
		near(a.H.Count, b.H.Count) && near(a.H.Sum, b.H.Sum) && maps.EqualFunc(bucketsOf(a.H), bucketsOf(b.H), near)
}

func bucketsOf(h *histogram.FloatHistogram) map[[2]float64]float64 {
	buckets := map[[2]float64]float64{}
	for it := h.AllBucketIterator(); it.Next(); {
		if b := it.At(); b.Count != 0 {
			buckets[[2]float64{b.Lower, b.Upper}] = b.Count
		}
	}
	return buckets
}

func near(a, b float64) bool {
	return a == b || math.IsNaN(a) && math.IsNaN(b) || !math.IsInf(a-b, 0) && math.Abs(a-b) <= 1e-9*max(math.Abs(a), math.Abs(b))
}

// isSorted reports whether the order of an instant query's values is defined.
func isSorted(q suite.Query) bool {
	switch expr, _ := plan.AllFeatures.Parser().ParseExpr(q.Text); e := expr.(type) {
	case *parser.Call:
		return e.Func.Name == "sort" || e.Func.Name == "sort_desc" || strings.HasPrefix(e.Func.Name, "sort_by")
	case *parser.AggregateExpr:
		return (e.Op == parser.TOPK || e.Op == parser.BOTTOMK) && !e.Without && len(e.Grouping) == 0
	}
	return false
}

// ordered returns the samples with their series sorted, or shuffled.
func (j judge) ordered(shuffle *rand.Rand) storage.Queryable {
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		q, err := j.samples.Querier(mint, maxt)
		return shuffler{q, shuffle}, err
	})
}

type shuffler struct {
	storage.Querier
	rand *rand.Rand
}

func (s shuffler) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	set := &seriesList{SeriesSet: s.Querier.Select(ctx, true, hints, matchers...), rest: []storage.Series{nil}}
	for set.SeriesSet.Next() {
		set.rest = append(set.rest, set.SeriesSet.At())
	}
	if all := set.rest[1:]; s.rand != nil {
		s.rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	}
	return set
}

type seriesList struct {
	storage.SeriesSet
	rest []storage.Series
}

func (l *seriesList) Next() bool         { l.rest = l.rest[1:]; return len(l.rest) > 0 }
func (l *seriesList) At() storage.Series { return l.rest[0] }

// nudged wraps each aggregation that rounds in a function that moves the last bits
// of its results. Sums that are whole numbers are exact, and stay. It also shuffles
// what topk and its kin choose from.
func nudged(text string, random *rand.Rand) string {
	expr, err := plan.AllFeatures.Parser().ParseExpr(text)
	if err != nil {
		return text
	}
	inserts := map[int]string{}
	wrap := func(e parser.Expr, how string) {
		start, end := int(e.PositionRange().Start), int(e.PositionRange().End)
		end += len(modifier.FindString(text[end:]))
		inserts[start], inserts[end] = inserts[start]+"nudge(", fmt.Sprintf(", %q, \"%d\")", how, random.Uint32())+inserts[end]
	}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if e, ok := node.(*parser.AggregateExpr); ok {
			switch e.Op {
			case parser.SUM, parser.AVG:
				wrap(e, e.Op.String())
			case parser.STDDEV, parser.STDVAR: // Prometheus's running mean loses its input's last bits
				wrap(e, e.Op.String())
				wrap(e.Expr, "input")
			case parser.TOPK, parser.BOTTOMK, parser.LIMITK:
				wrap(e.Expr, "order")
			}
		}
		// Its comparison is not an order where a label is missing.
		if e, ok := node.(*parser.Call); ok && strings.HasPrefix(e.Func.Name, "sort_by_label") {
			wrap(e.Args[0], "order")
		}
		return nil
	})
	for _, at := range slices.Backward(slices.Sorted(maps.Keys(inserts))) {
		text = text[:at] + inserts[at] + text[at:]
	}
	if _, err := plan.AllFeatures.Parser().ParseExpr(text); err != nil {
		panic(fmt.Sprintf("%s: %v", text, err)) // it would pass for one of Prometheus's answers
	}
	return text
}

// modifier matches what the parser leaves out of a selector's position.
var modifier = regexp.MustCompile(`^ (smoothed|anchored)`)

func init() {
	parser.Functions["nudge"] = &parser.Function{
		Name: "nudge", ArgTypes: []parser.ValueType{parser.ValueTypeVector, parser.ValueTypeString, parser.ValueTypeString}, ReturnType: parser.ValueTypeVector,
	}
	promql.FunctionCalls["nudge"] = func(in []promql.Vector, _ promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		how := args[1].(*parser.StringLiteral).Val
		// The same text nudges alike, in whatever order the engine's maps give the series.
		random := rand.New(rand.NewPCG(xxhash.Sum64String(args[2].String()), uint64(h.Ts)))
		slices.SortFunc(in[0], func(a, b promql.Sample) int { return labels.Compare(a.Metric, b.Metric) })
		if how == "order" {
			random.Shuffle(len(in[0]), func(i, j int) { in[0][i], in[0][j] = in[0][j], in[0][i] })
			return in[0], nil
		}
		for _, s := range in[0] {
			exact := func(v float64) bool { return how == "sum" && v == math.Trunc(v) && math.Abs(v) < 1<<53 }
			move := func(v *float64) {
				if !exact(*v) {
					*v *= 1 + float64(random.IntN(5)-2)*0x1p-52
				}
			}
			if move(&s.F); s.H != nil {
				s.H = s.H.Copy()
				move(&s.H.Count)
				move(&s.H.Sum)
				for i := range s.H.PositiveBuckets {
					move(&s.H.PositiveBuckets[i])
				}
			}
			h.Out = append(h.Out, s)
		}
		return h.Out, nil
	}
}

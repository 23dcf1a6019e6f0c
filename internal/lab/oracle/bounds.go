package oracle

import (
	"context"
	"math"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
)

// A step that reads samples still on their way has many right answers, as each
// series may end at any of them. For a sum, all of those lie between the sum of
// each series' least value and the sum of its greatest. Counts, minima, maxima
// and arithmetic have such bounds too.

// visible says which samples a query saw: all that were acknowledged, and of
// each series any number of the others that were sent.
type visible ledger.Progress

// within returns what is in doubt among the samples in [mint, maxt].
func (v visible) within(mint, maxt int64) visible {
	clamp := func(f ledger.Frontier) ledger.Frontier { return f.Max(ledger.At(mint - 1)).Min(ledger.At(maxt)) }
	return visible{Acknowledged: clamp(v.Acknowledged), Sent: clamp(v.Sent)}
}

// cuts returns how many frontiers it takes to end each series of the given
// lanes at each of its samples in doubt. One means that there is no doubt.
func (v visible) cuts(lanes [ledger.Lanes]bool) int {
	var widest int64
	for lane, read := range lanes {
		if read {
			widest = max(widest, v.Sent[lane]-v.Acknowledged[lane])
		}
	}
	return 1 + int((widest+dataset.LeastGap-1)/dataset.LeastGap)
}

func (v visible) cut(i int) ledger.Frontier {
	f := v.Acknowledged
	for lane := range f {
		f[lane] = max(f[lane], min(f[lane]+int64(i)*dataset.LeastGap, v.Sent[lane]))
	}
	return f
}

// A bounder returns the span of each series that an expression can have at one time, by its labels.
type bounder func(ctx context.Context, at int64, doubt visible) (map[string]span, error)

// bounderOf returns nil for a query whose bounds are not known.
func (o *Oracle) bounderOf(text string, s *survey) bounder {
	expr, err := promParser.ParseExpr(text)
	if err != nil || readsItsRange.MatchString(text) {
		return nil
	}
	return o.bounder(expr, s)
}

func (o *Oracle) bounder(expr parser.Expr, s *survey) bounder {
	if ofOneSeries(expr) {
		// The greatest of one value is that value.
		return o.boundGroups(expr, s, boundedAggregations[parser.MAX], func(metric labels.Labels) labels.Labels { return metric })
	}
	switch e := expr.(type) {
	case *parser.ParenExpr:
		return o.bounder(e.Expr, s)
	case *parser.AggregateExpr:
		if aggregation, ok := boundedAggregations[e.Op]; ok && !e.Without && ofOneSeries(e.Expr) {
			return o.boundGroups(e.Expr, s, aggregation, func(metric labels.Labels) labels.Labels { return metric.MatchLabels(true, e.Grouping...) })
		}
	case *parser.BinaryExpr:
		return o.boundArithmetic(e, s)
	}
	return nil
}

// ofOneSeries reports whether each of an expression's values depends on where one series ends, and not two.
func ofOneSeries(expr parser.Expr) bool {
	return local(expr) && len(parser.ExtractSelectors(expr)) == 1
}

func (o *Oracle) boundGroups(expr parser.Expr, s *survey, aggregation boundedAggregation, groupOf func(labels.Labels) labels.Labels) bounder {
	return func(ctx context.Context, at int64, doubt visible) (map[string]span, error) {
		q, groups := client.Instant(expr.String(), at), map[string]span{}
		var mu sync.Mutex
		return groups, o.inBatches(ctx, s.targets, func(ctx context.Context, batch []*dataset.Target) error {
			spans, err := o.spans(ctx, q, batch, s.lanes, doubt)
			mu.Lock()
			defer mu.Unlock()
			for _, one := range spans {
				metric, total := groupOf(one.metric), aggregation.part(one)
				key := metric.String()
				if group, ok := groups[key]; ok {
					total = aggregation.join(group, total)
				}
				total.metric = metric
				groups[key] = total
			}
			return err
		})
	}
}

// boundArithmetic knows the four operators, between a vector and a number or two vectors that match on all labels.
func (o *Oracle) boundArithmetic(e *parser.BinaryExpr, s *survey) bounder {
	operator := arithmetic[e.Op]
	if m := e.VectorMatching; operator == nil || m != nil && (m.On || len(m.MatchingLabels) > 0 || m.FillValues != parser.VectorMatchFillValues{}) {
		return nil
	}
	vector, other := e.LHS, e.RHS
	apply := func(v, w span) span { return v.operate(e.Op, w) }
	if vector.Type() == parser.ValueTypeScalar {
		vector, other = other, vector
		apply = func(v, w span) span { return w.operate(e.Op, v) }
	}
	number, isNumber := other.(*parser.NumberLiteral)
	boundVector, boundOther := o.bounder(vector, s), o.bounder(other, s)
	if boundVector == nil || boundOther == nil && !isNumber {
		return nil
	}
	return func(ctx context.Context, at int64, doubt visible) (map[string]span, error) {
		results, err := unnamed(boundVector(ctx, at, doubt))
		var others map[string]span
		if err == nil && !isNumber {
			others, err = unnamed(boundOther(ctx, at, doubt))
		}
		for key, v := range results {
			w, matched := others[key]
			if isNumber {
				w = span{least: number.Val, most: number.Val, always: true}
			} else if !matched {
				delete(results, key)
				continue
			}
			result := apply(v, w)
			result.metric = v.metric
			results[key] = result
		}
		return results, err
	}
}

// unnamed drops the metric names from a bounder's result, as arithmetic does.
func unnamed(spans map[string]span, err error) (map[string]span, error) {
	result := make(map[string]span, len(spans))
	for _, one := range spans {
		one.metric = one.metric.MatchLabels(false)
		result[one.metric.String()] = one
	}
	return result, err
}

func checkBounds(ctx context.Context, got *table, step int, bounds bounder, doubt visible) error {
	spans, err := bounds(ctx, got.query.Time(step), doubt)
	if err != nil {
		return err
	}
	for key, one := range spans {
		if v := got.at(key, step); !one.allows(v) {
			return wrong("%s is %s, and should be from %v to %v", key, show(v), one.least, one.most)
		}
	}
	for key, r := range got.rows {
		if _, possible := spans[key]; !possible && !isAbsent(r.values[step]) {
			return wrong("%s is %v, and should be absent", key, r.values[step])
		}
	}
	return nil
}

// spans evaluates an instant query at every cut of some targets' series.
func (o *Oracle) spans(ctx context.Context, q client.Query, targets []*dataset.Target, lanes [ledger.Lanes]bool, doubt visible) (map[string]span, error) {
	for lane := range ledger.Lanes {
		lanes[lane] = lanes[lane] && targets[0].Region <= lane.Region() && lane.Region() <= targets[len(targets)-1].Region
	}
	spans, seen, cuts := map[string]span{}, map[string]int{}, doubt.cuts(lanes)
	for i := range cuts {
		answer, err := Evaluate(ctx, o.generated(targets, doubt.cut(i)), q)
		if err != nil {
			return nil, err
		}
		for _, series := range answer.Series {
			key, v := string(series.Metric.Bytes(nil)), series.Floats[0].F
			one, ok := spans[key]
			if !ok {
				one = span{least: math.Inf(1), most: math.Inf(-1)}
			}
			seen[key]++
			spans[key] = span{series.Metric, min(one.least, v), max(one.most, v), seen[key] == cuts}
		}
	}
	return spans, nil
}

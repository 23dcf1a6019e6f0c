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
// each series' least value and the sum of its greatest.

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

// boundable returns the query's sum, if it is one over values of single series.
func boundable(text string) *parser.AggregateExpr {
	expr, _ := promParser.ParseExpr(text)
	sum, ok := expr.(*parser.AggregateExpr)
	if !ok || sum.Op != parser.SUM || sum.Without {
		return nil
	}
	// With two selectors, a value would depend on two series' ends.
	if !local(sum.Expr) || len(parser.ExtractSelectors(sum)) != 1 {
		return nil
	}
	return sum
}

// A span is the values that a series or a sum can have.
type span struct {
	metric      labels.Labels
	least, most float64
	always      bool // it is there whatever was seen
}

func (o *Oracle) checkBounds(ctx context.Context, got *table, step int, sum *parser.AggregateExpr, s *survey, doubt visible) error {
	q := client.Instant(sum.Expr.String(), got.query.Time(step))
	groups := map[string]span{}
	var mu sync.Mutex
	err := o.inBatches(ctx, s.targets, func(ctx context.Context, batch []*dataset.Target) error {
		spans, err := o.spans(ctx, q, batch, s.lanes, doubt)
		mu.Lock()
		defer mu.Unlock()
		for _, one := range spans {
			key := labels.NewBuilder(one.metric).Keep(sum.Grouping...).Labels().String()
			g := groups[key]
			groups[key] = span{least: g.least + one.least, most: g.most + one.most, always: g.always || one.always}
		}
		return err
	})
	if err != nil {
		return err
	}
	for key, g := range groups {
		v := got.at(key, step)
		within := g.least <= v && v <= g.most || near(v, g.least) || near(v, g.most)
		if !within && (g.always || !isAbsent(v)) {
			return wrong("%s is %s, and should be from %v to %v", key, show(v), g.least, g.most)
		}
	}
	for key, r := range got.rows {
		if _, possible := groups[key]; !possible && !isAbsent(r.values[step]) {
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
	for key, one := range spans {
		if !one.always {
			one.least, one.most = min(one.least, 0), max(one.most, 0)
			spans[key] = one
		}
	}
	return spans, nil
}

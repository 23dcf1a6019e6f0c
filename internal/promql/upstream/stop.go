package upstream

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/base/steps"
)

// The engine looks at its context once for each series or step. This file has the functions that can
// take minutes between two such looks.

var (
	// overRanges are the engine's own functions over a range.
	overRanges = map[string]promql.FunctionCall{}
	// watched has the account of each call of one of those, by the address of its first argument.
	watched sync.Map
)

func init() {
	for name, f := range parser.Functions {
		call := promql.FunctionCalls[name]
		if !slices.Contains(f.ArgTypes, parser.ValueTypeMatrix) {
			continue
		}
		overRanges[name] = call
		promql.FunctionCalls[name] = func(in []promql.Vector, window promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
			if account, ok := watched.Load(&args[0]); ok {
				check(account.(*budget.Account).Err())
			}
			return call(in, window, args, h)
		}
	}
}

// A stoppableSeries stops a function over a range in the windows after its last sample. The engine calls no function
// for those, but walks the samples of one step again for each, and asks the iterator for its error.
type stoppableSeries struct {
	storage.Series
	ctx context.Context
}

func (s stoppableSeries) Iterator(old chunkenc.Iterator) chunkenc.Iterator {
	it, ok := old.(*stoppableIterator)
	if !ok {
		it = new(stoppableIterator)
	}
	it.Iterator, it.ctx = s.Series.Iterator(it.Iterator), s.ctx
	return it
}

type stoppableIterator struct {
	chunkenc.Iterator
	ctx context.Context
}

func (it *stoppableIterator) Err() error { return cmp.Or(it.Iterator.Err(), it.ctx.Err()) }

// check ends the engine's run with err, if that is not nil.
func check(err error) {
	if err != nil {
		panic(ownError{err})
	}
}

// watch has a function over a range stop between two windows. Its list of arguments must not be replaced afterwards.
func (s *rewriter) watch(e *parser.Call) {
	watched.Store(&e.Args[0], s.account)
	s.calls = append(s.calls, &e.Args[0])
}

// stoppable returns what stands for a call that could not be stopped, or nil.
func (s *rewriter) stoppable(e *parser.Call, instant, ordered bool) parser.Expr {
	switch e.Func.Name {
	case "label_replace":
		return s.labelReplace(e, instant, ordered)
	case "sort_by_label", "sort_by_label_desc":
		return s.sortByLabel(e, instant)
	case "info":
		s.boundNames(e)
	}
	return nil
}

// labelReplace returns a hook in the place of a label_replace, or nil if the engine refuses its arguments.
func (s *rewriter) labelReplace(e *parser.Call, instant, ordered bool) parser.Expr {
	args, ok := literals(e.Args[1:])
	if !ok {
		return nil
	}
	name, replacement, source := args[0], args[1], args[2]
	replacer, err := pattern.NewReplacer(args[3])
	if err != nil || !model.UTF8Validation.IsValidLabelName(name) {
		return nil
	}
	b := labels.NewBuilder(labels.EmptyLabels())
	body := func(in []promql.Vector, _ parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		check(s.account.Reserve(int64(replacer.Bytes())))
		defer s.account.Release(int64(replacer.Bytes()))
		if !instant && !ordered {
			inOrder(h.Ts, in[0])
		}
		for _, sample := range in[0] {
			text := sample.Metric.Get(source)
			match, err := replacer.Find(s.account, text)
			if check(err); match != nil {
				b.Reset(sample.Metric)
				sample.Metric = steps.Built(b.Set(name, string(replacer.ExpandString(nil, replacement, text, match))), sample.Metric)
				sample.DropName = sample.DropName && name != model.MetricNameLabel
			}
			h.Out = append(h.Out, sample)
		}
		return h.Out, nil
	}
	if ordered && !instant {
		return s.keepingOrder(e, e.Args[0], s.tally().results(body))
	}
	return s.call(e, e.Args[:1], body)
}

// sortByLabel returns a hook in the place of a sort by labels, or nil if the engine refuses its arguments.
func (s *rewriter) sortByLabel(e *parser.Call, instant bool) parser.Expr {
	names, ok := literals(e.Args[1:])
	if !ok {
		return nil
	}
	if !instant { // which has no order, but a warning
		e.Args = e.Args[:1]
		return e
	}
	compare := ByLabels(e.Func.Name, names, s.account)
	return s.call(e, e.Args[:1], func(in []promql.Vector, _ parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		slices.SortFunc(in[0], func(a, b promql.Sample) int { return compare(a.Metric, b.Metric) })
		check(s.account.Err())
		return append(h.Out, in[0]...), nil
	})
}

// boundNames refuses the series whose names info could take too long to match.
func (s *rewriter) boundNames(e *parser.Call) {
	selector, ok := e.Args[len(e.Args)-1].(*parser.VectorSelector)
	if !ok || len(e.Args) == 1 {
		return
	}
	for _, m := range selector.LabelMatchers {
		if m.Name != model.MetricNameLabel || m.GetRegexString() == "" {
			continue
		}
		matcher := pattern.Matcher{Matcher: m}
		e.Args[0] = s.filter(e.Args[0], func(_ int64, v promql.Vector) promql.Vector {
			for _, sample := range v {
				if !matcher.Within(1<<23/len(v)+1<<14, sample.Metric.Get(m.Name)) {
					check(Errorf("the metric names are too long for info() to match them with %.40q: shorten either", m.Value))
				}
			}
			return v
		})
	}
}

// ByLabels returns the comparison of sort_by_label or sort_by_label_desc. It is slow on long values, so
// once the account's context has ended, it finds all series equal.
func ByLabels(function string, names []string, account *budget.Account) func(a, b labels.Labels) int {
	sign := 1
	if strings.HasSuffix(function, "_desc") {
		sign = -1
	}
	return func(a, b labels.Labels) int {
		if account.Err() != nil {
			return 0
		}
		for _, name := range names {
			if x, y := a.Get(name), b.Get(name); x != y && precedes(x, y) {
				return -sign
			} else if x != y {
				return sign
			}
		}
		return sign * labels.Compare(a, b)
	}
}

// literals reports false if brackets hide a string, on which the engine fails.
func literals(args parser.Expressions) (texts []string, ok bool) {
	for _, arg := range args {
		text, ok := arg.(*parser.StringLiteral)
		if !ok {
			return nil, false
		}
		texts = append(texts, text.Val)
	}
	return texts, true
}

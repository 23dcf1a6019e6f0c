package upstream

import (
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// A Function is Prometheus's own code for a function over a range, which it applies to one window
// at a time without the engine. It is for one goroutine.
type Function struct {
	call   promql.FunctionCall
	args   parser.Expressions
	params []promql.Vector
	window promql.Matrix
	helper promql.EvalNodeHelper
}

// NewFunction returns the function that call calls. Its windows end offset before their steps.
func NewFunction(call *parser.Call, offset, lookback time.Duration) *Function {
	f := &Function{call: overRanges[call.Func.Name], window: make(promql.Matrix, 1)}
	f.helper.LookbackDelta = lookback
	for _, arg := range call.Args {
		switch e := arg.(type) {
		case *parser.MatrixSelector:
			arg = Clone(e, func(_, copied *parser.VectorSelector) { copied.Offset = offset })
		case *parser.SubqueryExpr: // whose position the engine forgets
			arg = &parser.MatrixSelector{Range: e.Range, VectorSelector: &parser.VectorSelector{Offset: offset}}
		default:
			f.params = append(f.params, make(promql.Vector, 1))
		}
		f.args = append(f.args, arg)
	}
	return f
}

// SetParam sets the function's scalar argument i, where the range is not counted.
func (f *Function) SetParam(i int, v float64) { f.params[i][0].F = v }

// Apply returns the function's value at time t, if it has one. The window must have a sample. Apply
// keeps nothing of it, and panics as Recover expects where PromQL has an error.
func (f *Function) Apply(window promql.Series, t int64) (promql.Vector, annotations.Annotations) {
	f.window[0], f.helper.Ts = window, t
	value, raised := f.call(f.params, f.window, f.args, &f.helper)
	f.helper.Out = value[:0]
	return value, raised
}

package operator

import (
	"math"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/kernel"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// call returns the operator for a function.
func (s *base) call(e *parser.Call) (operator, error) {
	switch name := e.Func.Name; {
	case s.node.Kind == plan.Scan:
		return s.selector()
	case s.node.Subquery() != nil:
		return s.subquery()
	case floatFunctions[name] != nil && len(e.Args) == 0: // a function of a date is then of the step's
		times, err := s.times()
		return s.ofFloats(&unlabelled{values: times}, floatFunctions[name]), err
	case floatFunctions[name] != nil:
		in, err := s.vectorOf(e.Args[0])
		return s.ofFloats(in, floatFunctions[name]), err
	case histogramFunctions[name] != nil:
		in, err := s.vectorOf(e.Args[0])
		return s.ofHistograms(in, histogramFunctions[name]), err
	case otherFunctions[name] != nil:
		return otherFunctions[name](s, e)
	}
	return nil, errNoOperator(s.node)
}

// floatFunctions take one float, and ignore histograms.
var floatFunctions = map[string]func(float64) float64{
	"abs": math.Abs, "ceil": math.Ceil, "floor": math.Floor, "sqrt": math.Sqrt,
	"exp": math.Exp, "ln": math.Log, "log2": math.Log2, "log10": math.Log10,
	"sin": math.Sin, "cos": math.Cos, "tan": math.Tan, "asin": math.Asin, "acos": math.Acos, "atan": math.Atan,
	"sinh": math.Sinh, "cosh": math.Cosh, "tanh": math.Tanh, "asinh": math.Asinh, "acosh": math.Acosh, "atanh": math.Atanh,

	"rad": func(v float64) float64 { return v * (math.Pi / 180) },
	"deg": func(v float64) float64 { return v * (180 / math.Pi) },
	"sgn": func(v float64) float64 {
		if v < 0 || v > 0 {
			return math.Copysign(1, v)
		}
		return v
	},

	"minute":       ofDate(time.Time.Minute),
	"hour":         ofDate(time.Time.Hour),
	"day_of_week":  ofDate(time.Time.Weekday),
	"day_of_month": ofDate(time.Time.Day),
	"day_of_year":  ofDate(time.Time.YearDay),
	"month":        ofDate(time.Time.Month),
	"year":         ofDate(time.Time.Year),
	"days_in_month": ofDate(func(t time.Time) int {
		const beyond = 32 // this day of any month is in the next
		return beyond - time.Date(t.Year(), t.Month(), beyond, 0, 0, 0, 0, time.UTC).Day()
	}),
}

func ofDate[N ~int](part func(time.Time) N) func(float64) float64 {
	return func(v float64) float64 { return float64(part(time.Unix(int64(v), 0).UTC())) }
}

// histogramFunctions take one native histogram, and ignore floats.
var histogramFunctions = map[string]func(*histogram.FloatHistogram) float64{
	"histogram_count":  func(h *histogram.FloatHistogram) float64 { return h.Count },
	"histogram_sum":    func(h *histogram.FloatHistogram) float64 { return h.Sum },
	"histogram_avg":    func(h *histogram.FloatHistogram) float64 { return h.Sum / h.Count },
	"histogram_stdvar": kernel.HistogramVariance,
	"histogram_stddev": func(h *histogram.FloatHistogram) float64 { return math.Sqrt(kernel.HistogramVariance(h)) },
}

var otherFunctions = map[string]func(*base, *parser.Call) (operator, error){
	"clamp": (*base).clamp, "clamp_min": (*base).clamp, "clamp_max": (*base).clamp,
	"round":     (*base).round,
	"timestamp": (*base).timestamp, "start_timestamp": (*base).timestamp,
	"min_of": (*base).extremeOf, "max_of": (*base).extremeOf,
	"info":          (*base).info,
	"absent":        (*base).absent,
	"label_replace": (*base).labelReplace, "label_join": (*base).labelJoin,
	"sort": (*base).sortByValue, "sort_desc": (*base).sortByValue,
	"sort_by_label": (*base).sortByLabel, "sort_by_label_desc": (*base).sortByLabel,
	"histogram_quantile": (*base).quantile, "histogram_quantiles": (*base).quantiles, "histogram_fraction": (*base).fraction,

	"vector": func(s *base, e *parser.Call) (operator, error) { return s.vectorOf(e.Args[0]) },
	"pi": func(s *base, _ *parser.Call) (operator, error) {
		return s.vectorOf(&parser.NumberLiteral{Val: math.Pi})
	},
	"time": func(s *base, _ *parser.Call) (operator, error) {
		times, err := s.times()
		return &unlabelled{values: times}, err
	},
}

// times returns each step's time in seconds.
func (s *base) times() ([]float64, error) {
	times, err := s.filled(0)
	for step := range times {
		times[step] = float64(s.grid.At(step)) / 1000
	}
	return times, err
}

// A mapping makes a row of each of its input's rows.
type mapping struct {
	*base
	in    operator
	fill  func(out, in *row) error // gives out a value or none at every step of its span
	names *renaming
	next  row
}

// mapped returns a mapping that drops names, as most functions do.
func (s *base) mapped(in operator, fill func(out, in *row) error) *mapping {
	return &mapping{base: s, in: in, fill: fill, names: dropNames()}
}

func (m *mapping) eval(b *Batch) ([]row, error) {
	rows, err := m.in.eval(b)
	if err != nil {
		return nil, err
	}
	m.begin()
	for i := range rows {
		if m.next, err = m.derive(&rows[i]); err == nil {
			err = m.fillAll(&m.next, &rows[i])
		}
		if err != nil {
			return nil, err
		}
		m.emit(&m.next)
	}
	return m.rename(m.out, m.names)
}

// fillAll narrows both spans to one stretch at a time.
func (m *mapping) fillAll(out, in *row) error {
	first, end := in.from, in.to
	err := m.inStretches(first, end, func(from, to int) error {
		out.from, out.to, in.from, in.to = from, to, from, to
		return m.fill(out, in)
	})
	out.from, out.to, in.from, in.to = first, end, first, end
	return err
}

func (s *base) ofFloats(in operator, f func(float64) float64) operator {
	return s.mapped(in, func(out, in *row) error {
		values := out.span()
		for i, v := range in.span() {
			if !steps.IsAbsent(v) {
				v = steps.Present(f(v))
			}
			values[i] = v
		}
		return nil
	})
}

func (s *base) ofHistograms(in operator, f func(*histogram.FloatHistogram) float64) operator {
	return s.mapped(in, func(out, in *row) error {
		for step := in.from; step < in.to; step++ {
			if out.Floats[step] = steps.Absent; in.histogram(step) != nil {
				out.Floats[step] = steps.Present(f(in.Histograms[step]))
			}
		}
		return nil
	})
}

// vectorAndScalars returns the operands of a function whose first is its only vector.
func (s *base) vectorAndScalars(e *parser.Call) (operator, [][]float64, error) {
	in, err := s.vectorOf(e.Args[0])
	if err != nil {
		return nil, nil, err
	}
	scalars, err := s.scalarsOf(e.Args[1:])
	return in, scalars, err
}

func (s *base) clamp(e *parser.Call) (operator, error) {
	bounded := *e
	switch e.Func.Name {
	case "clamp_min":
		bounded.Args = parser.Expressions{e.Args[0], e.Args[1], &parser.NumberLiteral{Val: math.Inf(1)}}
	case "clamp_max":
		bounded.Args = parser.Expressions{e.Args[0], &parser.NumberLiteral{Val: math.Inf(-1)}, e.Args[1]}
	}
	in, bounds, err := s.vectorAndScalars(&bounded)
	return s.mapped(in, func(out, in *row) error {
		values, lower, upper := out.span(), bounds[0][in.from:in.to], bounds[1][in.from:in.to]
		for i, v := range in.span() {
			switch lower, upper := lower[i], upper[i]; {
			case lower < v && v < upper, steps.IsAbsent(v):
			case upper < lower:
				v = steps.Absent
			case lower < upper && v < lower:
				v = lower
			case lower < upper && v > upper:
				v = upper
			case lower < upper && v == lower:
				v = max(lower, v) // of two zeros
			default:
				v = math.Max(lower, math.Min(upper, v))
			}
			values[i] = v
		}
		return nil
	}), err
}

func (s *base) round(e *parser.Call) (operator, error) {
	if len(e.Args) == 1 {
		e = &parser.Call{Args: parser.Expressions{e.Args[0], &parser.NumberLiteral{Val: 1}}}
	}
	in, scalars, err := s.vectorAndScalars(e)
	if err != nil {
		return nil, err
	}
	inverses, err := s.filled(0) // as in Prometheus, which so gets 0.3 and not 0.30000000000000004
	for step := range inverses {
		inverses[step] = 1 / scalars[0][step]
	}
	return s.mapped(in, func(out, in *row) error {
		values, inverses := out.span(), inverses[in.from:in.to]
		for i, v := range in.span() {
			if !steps.IsAbsent(v) {
				v = math.Floor(v*inverses[i]+0.5) / inverses[i]
			}
			values[i] = v
		}
		return nil
	}), err
}

// timestamp is of an operand that is not a selector, whose samples have their steps' times. No sample has a start time.
func (s *base) timestamp(e *parser.Call) (operator, error) {
	in, err := s.vectorOf(e.Args[0])
	return s.mapped(in, func(out, in *row) error {
		for step := in.from; step < in.to; step++ {
			if out.Floats[step] = steps.Absent; in.Has(step) && e.Func.Name == "timestamp" {
				out.Floats[step] = float64(s.grid.At(step)) / 1000
			}
		}
		return nil
	}), err
}

func (s *base) extremeOf(e *parser.Call) (operator, error) {
	extreme := math.Max
	if e.Func.Name == "min_of" {
		extreme = math.Min
	}
	in, other, err := s.vectorAndScalars(e)
	return s.mapped(in, func(out, in *row) error {
		for step := in.from; step < in.to; step++ {
			out.Floats[step] = extreme(in.Floats[step], other[0][step])
		}
		return nil
	}), err
}

func (s *base) unary(e *parser.UnaryExpr) (operator, error) {
	in, err := s.vectorOf(e.Expr)
	if e.Op != parser.SUB {
		return in, err
	}
	return s.mapped(in, func(out, in *row) error {
		for step := in.from; step < in.to; step++ {
			if out.Floats[step] = in.Floats[step]; !steps.IsAbsent(in.Floats[step]) {
				out.Floats[step] = steps.Present(-in.Floats[step])
			} else if h := in.histogram(step); h != nil {
				if err := s.setHistogram(out, step, h.Copy().Mul(-1)); err != nil {
					return err
				}
			}
		}
		return nil
	}), err
}

// A batchwise operator takes all of a batch's rows at once.
type batchwise struct {
	*base
	in    operator
	apply func(rows []row) ([]row, error)
}

func (w batchwise) eval(b *Batch) ([]row, error) {
	rows, err := w.in.eval(b)
	if err != nil {
		return nil, err
	}
	w.begin()
	return w.apply(rows)
}

// absent runs only on the root.
func (s *base) absent(e *parser.Call) (operator, error) {
	in, err := s.vectorOf(e.Args[0])
	return batchwise{s, in, func(rows []row) ([]row, error) {
		out, err := s.blank(absentLabels(e.Args[0].(*parser.VectorSelector).LabelMatchers), 0, noClass)
		if err != nil {
			return nil, err
		}
		steps.Fill(out.Floats, 1)
		for _, r := range rows {
			for step := r.from; step < r.to; step++ {
				if r.Has(step) {
					out.Floats[step] = steps.Absent
				}
			}
		}
		s.emit(&out)
		return s.out, nil
	}}, err
}

package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
	"github.com/fanoutdb/fanout/internal/promql/evidence"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// An operator evaluates one node of a plan, for one batch after another.
type operator interface {
	// eval returns rows in the order of their units. None is empty, and no two of a unit have equal
	// labels. The caller may change the list, but no values. All is valid until the next call.
	eval(b *Batch) ([]row, error)
}

// An operand is one input of an operator: a vector, a scalar with a value for each step, or the
// build side of a join.
type operand struct {
	vector operator
	scalar []float64
	side   *broadcast.BuildSide
}

// A program is what the operators of one tree share. It is for one goroutine.
type program struct {
	memory
	ctx        context.Context
	lookback   time.Duration
	thresholds budget.Thresholds
	fetch      upstream.Fetch      // on the root
	evidence   *evidence.Collector // nil on the root, where operators see all series

	raised    map[*plan.Node]*steps.Annotations
	selectors []*selector
	windows   []*window
}

func newProgram(ctx context.Context, lookback time.Duration, account *budget.Account) *program {
	return &program{memory: memory{account: account.Until(ctx).Scope()}, ctx: ctx, lookback: lookback, thresholds: account.Limits().Thresholds}
}

// close gives back the program's memory. Rows that it has returned stay as they are.
func (p *program) close() {
	for _, s := range p.selectors {
		s.leaveRows()
	}
	for _, w := range p.windows {
		w.recycle()
	}
	p.selectors, p.windows = nil, nil
	p.account.Close()
}

// compile returns the operator for n on g, which has at least one step.
func (p *program) compile(n *plan.Node, g steps.Grid, inputs []operand) (operator, error) {
	s := &base{program: p, node: n, grid: g, inputs: inputs}
	switch e := n.Expr.(type) {
	case *parser.NumberLiteral:
		return s.vectorOf(e)
	case *parser.VectorSelector:
		return s.selector()
	case *parser.UnaryExpr:
		return s.unary(e)
	case *parser.BinaryExpr:
		return s.binary(e)
	case *parser.AggregateExpr:
		return s.aggregation(e)
	case *parser.Call:
		return s.call(e)
	}
	return nil, errNoOperator(n)
}

func errNoOperator(n *plan.Node) error { return fmt.Errorf("no operator evaluates %s", n.Expr) }

// A base is the part that all operators have in common.
type base struct {
	*program
	node   *plan.Node
	grid   steps.Grid
	inputs []operand

	out        []row
	buffers    [][]float64
	used       int // buffers, in this batch
	spares     []spare
	usedSpares int
	seen       numbering[labels.Labels]
}

var errOperand = errors.New("an operator's operand is not one of its inputs")

// input returns the input for which an argument stands.
func (s *base) input(arg parser.Expr) operand {
	if call, ok := arg.(*parser.Call); ok && call.Func.Name == "scalar" {
		arg = call.Args[0]
	}
	if selector, ok := arg.(*parser.VectorSelector); ok {
		if i, ok := s.node.InputOf(selector); ok && i < len(s.inputs) {
			return s.inputs[i]
		}
	}
	return operand{}
}

// scalarOf returns an argument's value at each step.
func (s *base) scalarOf(arg parser.Expr) ([]float64, error) {
	if v, ok := plan.Number(arg); ok {
		return s.filled(v)
	}
	if values := s.input(arg).scalar; len(values) == s.grid.Len {
		return values, nil
	}
	return nil, errOperand
}

func (s *base) scalarsOf(args []parser.Expr) (scalars [][]float64, err error) {
	scalars = make([][]float64, len(args))
	for i := 0; i < len(args) && err == nil; i++ {
		scalars[i], err = s.scalarOf(args[i])
	}
	return scalars, err
}

// filled returns v for each step.
func (s *base) filled(v float64) ([]float64, error) {
	if err := s.keep(8 * s.grid.Len); err != nil {
		return nil, err
	}
	values := make([]float64, s.grid.Len)
	steps.Fill(values, v)
	return values, nil
}

// vectorOf returns the operator that gives an argument's rows. A scalar is one row without labels.
func (s *base) vectorOf(arg parser.Expr) (operator, error) {
	if arg.Type() == parser.ValueTypeScalar {
		values, err := s.scalarOf(arg)
		return &unlabelled{values: values}, err
	}
	if in := s.input(arg); in.vector != nil {
		return in.vector, nil
	}
	return nil, errOperand
}

// begin starts a batch: the rows of the last one are no longer needed.
func (s *base) begin() { s.out, s.used, s.usedSpares = s.out[:0], 0, 0 }

// buffer returns room for one row's floats, with anything in it.
func (s *base) buffer() ([]float64, error) {
	if s.used == len(s.buffers) {
		if err := s.keep(rowBytes + 8*s.grid.Len); err != nil {
			return nil, err
		}
		s.buffers = append(s.buffers, make([]float64, s.grid.Len))
	}
	s.used++
	return s.buffers[s.used-1], s.account.Err()
}

// stepsAtOnce is how many steps of a row are evaluated between two looks at the context. A subquery can have millions.
const stepsAtOnce = 4096

// inStretches calls do for one stretch of a span after another.
func (s *base) inStretches(from, to int, do func(from, to int) error) error {
	for ; from < to; from += stepsAtOnce {
		if err := cmp.Or(do(from, min(from+stepsAtOnce, to)), s.account.Err()); err != nil {
			return err
		}
	}
	return nil
}

// derive returns a row with the labels and the span of r, and room for other floats.
func (s *base) derive(r *row) (out row, err error) {
	out = *r
	out.Histograms = nil
	out.Floats, err = s.buffer()
	return out, err
}

// emit adds r to the batch's result, unless it is empty.
func (s *base) emit(r *row) {
	if r.trim() {
		s.out = append(s.out, *r)
	}
}

// raise records one of Prometheus's annotations at a step. Its position says which operand it is about.
func (s *base) raise(step int, annotation error) error {
	_, err := s.note(annotationOf(s.node, annotation), step)
	return err
}

// note records an annotation at a step. The result is valid until the operator records another.
func (s *base) note(anno steps.Annotation, step int) (*steps.Annotation, error) {
	annos := s.raised[s.node]
	if annos == nil {
		if s.raised == nil {
			s.raised = map[*plan.Node]*steps.Annotations{}
		}
		annos = new(steps.Annotations)
		s.raised[s.node] = annos
	}
	// Every step can raise an annotation of its own, and each takes a byte a step, in a few copies.
	known := len(*annos)
	recorded := annos.Raise(anno, step, s.grid.Len)
	return recorded, s.keep((len(*annos) - known) * 4 * s.grid.Len)
}

// annotations returns what n's operator has raised so far.
func (p *program) annotations(n *plan.Node) steps.Annotations {
	if annos := p.raised[n]; annos != nil {
		return *annos
	}
	return nil
}

// memory counts what a program holds. It reserves ahead, so that small amounts do not each touch
// the node's pool, and gives back nothing until the program is closed.
type memory struct {
	account              *budget.Account
	kept, held, reserved int64
}

// keep reserves bytes that are about to be allocated, for as long as the program lasts.
func (m *memory) keep(bytes int) error {
	m.kept += int64(bytes)
	return m.cover()
}

// hold is keep for bytes that are garbage once the batch is done.
func (m *memory) hold(bytes int) error {
	m.held += int64(bytes)
	return m.cover()
}

// cover also fails once the work's context has ended.
func (m *memory) cover() error {
	const ahead = 16 << 10
	short := m.kept + m.held - m.reserved
	if short <= 0 {
		return m.account.Err()
	}
	err := m.account.Reserve(short + ahead)
	if err == nil {
		m.reserved += short + ahead
	}
	return err
}

package operator

import (
	"math"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
)

// A set is "and", "or" or "unless". Each filters the rows of one side by whether the other side has
// their signature: the left side, except that "or" keeps that whole and filters the right.
type set struct {
	*base
	op          parser.ItemType
	left, right operator
	matches     *memo[[]broadcast.Row] // of the left rows, if a build side stands in for right

	signatures [2]memo[string]
	classes    [2]memo[int32] // "or" needs new ones, since each side has its own

	others   grouping[string] // the rows that filter, in the unit at hand
	presence []*row           // for each group, once it is needed: a row with a float wherever the group has a sample
	scratch  row
}

// nowhere is a row without samples.
var nowhere row

func (s *base) setOperator(e *parser.BinaryExpr) (operator, error) {
	o := &set{base: s, op: e.Op, left: s.inputs[0].vector, right: s.inputs[1].vector}
	var classes int32
	for i := range 2 {
		o.signatures[i].compute = signatures(e.VectorMatching)
		o.classes[i].compute = func(labels.Labels) (int32, error) {
			classes++
			return classes - 1, nil
		}
	}
	if side := s.inputs[1].side; side != nil {
		var signature []byte
		o.matches = &memo[[]broadcast.Row]{compute: func(series labels.Labels) ([]broadcast.Row, error) {
			signature = broadcast.Signature(signature[:0], e.VectorMatching, series)
			matches := slices.Collect(side.Match(signature))
			return matches, s.hold(cap(matches) * int(unsafe.Sizeof(broadcast.Row{})))
		}}
	}
	return o, nil
}

func (s *set) eval(b *Batch) ([]row, error) {
	left, right, err := evalBoth(b, s.left, s.right)
	if err != nil {
		return nil, err
	}
	s.begin()
	for left, right := range units(left, right) {
		switch {
		case s.op == parser.LOR:
			err = s.either(left, right)
		case s.matches != nil:
			err = s.lookUp(left)
		default:
			err = s.filterAll(left, right, 0)
		}
		if err != nil {
			return nil, err
		}
	}
	if s.op == parser.LOR {
		return s.distinct(s.out)
	}
	return s.out, nil
}

func (s *set) either(left, right []row) error {
	first := len(s.out)
	s.out = append(s.out, left...)
	if err := s.filterAll(right, left, 1); err != nil {
		return err
	}
	for side, rows := range [...][]row{s.out[first:][:len(left)], s.out[first+len(left):]} {
		for i := range rows {
			if rows[i].Tier += int64(side) * s.node.LaterTier; rows[i].class == noClass {
				continue
			}
			class, err := s.classes[side].of(s.program, &rows[i])
			if err != nil {
				return err
			}
			rows[i].class = *class
		}
	}
	return nil
}

// filterAll filters rows, which are of the given side, by others.
func (s *set) filterAll(rows, others []row, side int) error {
	if len(rows) == 0 {
		return nil
	}
	s.others.reset()
	for i := range others {
		signature, err := s.signatures[1-side].of(s.program, &others[i])
		if err != nil {
			return err
		}
		s.others.add(*signature, &others[i])
	}
	s.presence = append(s.presence[:0], make([]*row, len(s.others.keys))...)
	for i := range rows {
		signature, err := s.signatures[side].of(s.program, &rows[i])
		if err != nil {
			return err
		}
		present, err := s.presenceOf(*signature)
		if err == nil {
			err = s.filter(&rows[i], present)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// presenceOf returns a row that has a float wherever the other side has a sample of a signature.
func (s *set) presenceOf(signature string) (_ *row, err error) {
	g := s.others.find(signature)
	if g < 0 {
		return &nowhere, nil
	}
	if rows := s.others.members[g]; len(rows) == 1 && rows[0].Histograms == nil {
		return rows[0], nil
	}
	if s.presence[g] == nil {
		present, err := s.blank(labels.EmptyLabels(), 0, noClass)
		if err != nil {
			return nil, err
		}
		for _, r := range s.others.members[g] {
			for step := r.from; step < r.to; step++ {
				if r.Has(step) {
					present.Floats[step] = 1
				}
			}
		}
		s.presence[g] = &present
	}
	return s.presence[g], nil
}

// lookUp filters rows by the build side.
func (s *set) lookUp(rows []row) error {
	for i := range rows {
		r := &rows[i]
		matches, err := s.matches.of(s.program, r)
		if err != nil {
			return err
		}
		if s.covers(*matches, r) {
			if s.op == parser.LAND {
				s.emit(r)
			}
			continue
		}
		present, err := s.presenceIn(*matches)
		if err == nil {
			err = s.filter(r, present)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// covers reports whether a build side's rows have a sample throughout r's span, as an info metric mostly does.
func (s *set) covers(matches []broadcast.Row, r *row) bool {
	for _, match := range matches {
		for run := range match.Runs(s.grid.Len) {
			if run.To > r.from {
				return run.From <= r.from && r.to <= run.To
			}
		}
	}
	return false
}

func (s *set) presenceIn(matches []broadcast.Row) (_ *row, err error) {
	present := &s.scratch
	if present.Floats == nil {
		if present.Floats, err = s.filled(steps.Absent); err != nil {
			return nil, err
		}
	}
	steps.Clear(present.span())
	present.from, present.to = s.grid.Len, 0
	for _, match := range matches {
		for run := range match.Runs(s.grid.Len) {
			steps.Fill(present.Floats[run.From:run.To], 1)
			present.from, present.to = min(present.from, run.From), max(present.to, run.To)
		}
	}
	present.from = min(present.from, present.to)
	return present, nil
}

// filter emits r's samples at the steps at which present has a float, or for "or" and "unless" at the others.
func (s *set) filter(r, present *row) error {
	from, to := max(r.from, present.from), min(r.to, present.to)
	if from >= to {
		if s.op != parser.LAND {
			s.emit(r)
		}
		return nil
	}
	out, err := s.derive(r)
	if err != nil {
		return err
	}
	var keepsAbsent uint64
	if s.op == parser.LAND {
		out.from, out.to = from, to
	} else {
		copy(out.Floats[r.from:from], r.Floats[r.from:])
		copy(out.Floats[to:r.to], r.Floats[to:])
		keepsAbsent = math.MaxUint64
	}
	values, others := out.Floats[from:to], present.Floats[from:to]
	for i, v := range r.Floats[from:to] { // with no branch to guess
		keep := keepsAbsent
		if !steps.IsAbsent(others[i]) {
			keep = ^keep
		}
		values[i] = math.Float64frombits(math.Float64bits(v)&keep | value.StaleNaN&^keep)
	}
	for step, h := range r.Histograms {
		if h != nil && present.has(step) == (s.op == parser.LAND) {
			if err := s.setHistogram(&out, step, h); err != nil {
				return err
			}
		}
	}
	s.emit(&out)
	return nil
}

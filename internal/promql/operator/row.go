package operator

import (
	"cmp"
	"iter"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// A row is a series on its way from one operator to the next.
type row struct {
	steps.Row
	// The row has samples only at the steps in [from, to), its span. Outside the span Floats may hold
	// anything, so that a series that lived for an hour costs little in a query of a week. Rows can
	// share their floats, so an operator that narrows the span to drop samples must copy the ones that
	// it keeps.
	from, to int

	// Only rows of one unit are ever matched or compared.
	unit int32
	// Rows of one class from one operator have equal labels, in every batch. So work on labels is done
	// once for each class. A row of noClass may have any labels.
	class int32
}

const (
	noClass = -1
	// rowBytes is a row's share of the lists and tables in which an operator has it.
	rowBytes = 256
)

// span returns the floats that count.
func (r *row) span() []float64 { return r.Floats[r.from:r.to] }

// Has is steps.Row's, without a copy of the row.
func (r *row) Has(step int) bool {
	return !steps.IsAbsent(r.Floats[step]) || r.Histograms != nil && r.Histograms[step] != nil
}

func (r *row) has(step int) bool { return r.from <= step && step < r.to && r.Has(step) }

func (r *row) histogram(step int) *histogram.FloatHistogram {
	if r.Histograms == nil {
		return nil
	}
	return r.Histograms[step]
}

// trim narrows the span to the samples, and reports whether there are any.
func (r *row) trim() bool {
	if r.Histograms == nil {
		floats, from, to := r.Floats, r.from, r.to
		for from < to && steps.IsAbsent(floats[from]) {
			from++
		}
		for from < to && steps.IsAbsent(floats[to-1]) {
			to--
		}
		r.from, r.to = from, to
		return from < to
	}
	for r.from < r.to && !r.Has(r.from) {
		r.from++
	}
	for r.from < r.to && !r.Has(r.to-1) {
		r.to--
	}
	return r.from < r.to
}

// whole returns the row with every step outside its span absent. It writes only where it must,
// since a row that came from a table is shared.
func (r *row) whole() steps.Row {
	for _, outside := range [...][]float64{r.Floats[:r.from], r.Floats[r.to:]} {
		if slices.ContainsFunc(outside, func(v float64) bool { return !steps.IsAbsent(v) }) {
			steps.Clear(outside)
		}
	}
	return r.Row
}

// blank returns a row that is absent at every step.
func (s *base) blank(l labels.Labels, unit, class int32) (row, error) {
	floats, err := s.buffer()
	steps.Clear(floats)
	return row{Row: steps.Row{Labels: l, Floats: floats}, to: s.grid.Len, unit: unit, class: class}, err
}

// setHistogram puts h at a step of one of the operator's own rows.
func (s *base) setHistogram(r *row, step int, h *histogram.FloatHistogram) error {
	size := steps.HistogramSize(h)
	if r.Histograms == nil {
		size += 8 * len(r.Floats)
	}
	if err := cmp.Or(steps.CheckSpans(h), s.hold(size)); err != nil {
		return err
	}
	r.Floats[step] = steps.Absent
	r.SetHistogram(step, h)
	return nil
}

// copySample copies the sample that from has at a step.
func (s *base) copySample(to, from *row, step int) error {
	if h := from.histogram(step); h != nil {
		return s.setHistogram(to, step, h)
	}
	to.Floats[step] = from.Floats[step]
	return nil
}

// cutUnit returns the first rows, if they are of this unit, and the rest.
func cutUnit(rows []row, unit int32) (first, rest []row) {
	n := 0
	for n < len(rows) && rows[n].unit == unit {
		n++
	}
	return rows[:n], rows[n:]
}

// units yields the rows that two operands have of each unit.
func units(a, b []row) iter.Seq2[[]row, []row] {
	return func(yield func([]row, []row) bool) {
		for len(a)+len(b) > 0 {
			var ofA, ofB []row
			next := a
			if len(a) == 0 || len(b) > 0 && b[0].unit < a[0].unit {
				next = b
			}
			ofA, a = cutUnit(a, next[0].unit)
			ofB, b = cutUnit(b, next[0].unit)
			if !yield(ofA, ofB) {
				return
			}
		}
	}
}

// A numbering gives the numbers 0, 1, 2 and so on to distinct keys. It is quick for the few keys of
// a unit on a store, and for the many of a table on the root.
type numbering[K comparable] struct {
	keys    []K
	numbers map[K]int // once there are many
}

func (n *numbering[K]) reset() { n.keys, n.numbers = n.keys[:0], nil }

// find returns a key's number, or -1.
func (n *numbering[K]) find(key K) int {
	if n.numbers == nil {
		return slices.Index(n.keys, key)
	}
	return n.numbers[key] - 1
}

// of returns a key's number, and whether it is new.
func (n *numbering[K]) of(key K) (number int, isNew bool) {
	if i := n.find(key); i >= 0 {
		return i, false
	}
	const few = 16
	if n.keys = append(n.keys, key); n.numbers != nil {
		n.numbers[key] = len(n.keys)
	} else if len(n.keys) > few {
		n.numbers = make(map[K]int, 4*few)
		for i, key := range n.keys {
			n.numbers[key] = i + 1
		}
	}
	return len(n.keys) - 1, true
}

// A grouping sorts rows into numbered groups by a key.
type grouping[K comparable] struct {
	numbering[K]
	members [][]*row // by number; those beyond len(keys) are left from earlier units
}

// add returns the number of a key's group, and adds r to that unless r is nil.
func (g *grouping[K]) add(key K, r *row) int {
	i, isNew := g.of(key)
	if i == len(g.members) {
		g.members = append(g.members, nil)
	} else if isNew {
		g.members[i] = g.members[i][:0]
	}
	if r != nil {
		g.members[i] = append(g.members[i], r)
	}
	return i
}

func errSameLabels() error {
	return upstream.Errorf("vector cannot contain metrics with the same labelset")
}

// distinct makes one row of those of a unit that have equal labels. It is an error if they share a step.
func (s *base) distinct(rows []row) ([]row, error) {
	crowded := false
	for i := 1; i < len(rows) && !crowded; i++ {
		crowded = rows[i].unit == rows[i-1].unit
	}
	if !crowded {
		return rows, nil
	}
	kept := rows[:0]
	for unit := range units(rows, nil) {
		s.seen.reset()
		first := len(kept)
		for _, r := range unit {
			if i, isNew := s.seen.of(r.Labels); isNew {
				kept = append(kept, r)
			} else if err := s.unite(&kept[first+i], &r); err != nil {
				return nil, err
			}
		}
	}
	return kept, nil
}

// unite replaces a by a row that has the samples of both a and b.
func (s *base) unite(a, b *row) error {
	both, err := s.blank(a.Labels, a.unit, a.class)
	for _, r := range [...]*row{a, b} {
		for step := r.from; step < r.to && err == nil; step++ {
			if r.Has(step) && both.Has(step) {
				return errSameLabels()
			} else if r.Has(step) {
				err = s.copySample(&both, r, step)
			}
		}
	}
	both.from, both.to = min(a.from, b.from), max(a.to, b.to)
	*a = both
	return err
}

// A memo remembers, for each class of one operator's rows, something that follows from their labels.
type memo[T any] struct {
	compute func(labels.Labels) (T, error)
	values  []*T // by class
	room    []T  // where the next of those go
	latest  T    // for a row without a class
}

// of returns the value for r. It is valid until the next call.
func (m *memo[T]) of(p *program, r *row) (*T, error) {
	if uint(r.class) < uint(len(m.values)) && m.values[r.class] != nil {
		return m.values[r.class], nil
	}
	return m.learn(p, r)
}

func (m *memo[T]) learn(p *program, r *row) (_ *T, err error) {
	size := int(unsafe.Sizeof(m.latest)) + 2*int(r.Labels.ByteSize()) // for labels made from these
	if r.class == noClass {
		if err = p.hold(size); err == nil {
			m.latest, err = m.compute(r.Labels)
		}
		return &m.latest, err
	}
	more := max(int(r.class)+1-len(m.values), 0)
	if err = p.keep(size + 16*more); err != nil {
		return nil, err
	}
	held := p.held
	value, err := m.compute(r.Labels)
	if p.kept, p.held = p.kept+p.held-held, held; err != nil { // what it took stays in the memo
		return nil, err
	}
	const few = 8
	if m.values == nil {
		m.values = make([]*T, 0, few)
	}
	if len(m.room) == 0 {
		m.room = make([]T, min(1+len(m.values), few))
	}
	m.values = append(m.values, make([]*T, more)...)
	m.room[0] = value
	m.values[r.class], m.room = &m.room[0], m.room[1:]
	return m.values[r.class], nil
}

// A renaming changes the labels of rows, and keeps their classes.
type renaming = memo[labels.Labels]

func dropNames() *renaming {
	return &renaming{compute: func(l labels.Labels) (labels.Labels, error) { return withoutName(l), nil }}
}

// withoutName drops a metric's name, with its type and unit.
func withoutName(l labels.Labels) labels.Labels { return l.DropReserved(schema.IsMetadataLabel) }

// rename applies a renaming, which may be nil.
func (s *base) rename(rows []row, names *renaming) ([]row, error) {
	if names == nil {
		return rows, nil
	}
	for i := range rows {
		l, err := names.of(s.program, &rows[i])
		if err != nil {
			return nil, err
		}
		rows[i].Labels = *l
	}
	return s.distinct(rows)
}

// A table is an operator whose rows are known beforehand. They are one unit.
type table struct{ rows []steps.Row }

func (t table) eval(*Batch) ([]row, error) {
	rows := make([]row, 0, len(t.rows))
	for _, whole := range t.rows {
		if r := (row{Row: whole, to: len(whole.Floats), class: noClass}); r.trim() {
			rows = append(rows, r)
		}
	}
	return rows, nil
}

// unlabelled is a scalar as a vector: one row, which is in the unit that has no labels.
type unlabelled struct {
	values []float64
	out    [1]row
}

func (u *unlabelled) eval(b *Batch) ([]row, error) {
	if b.Unlabelled < 0 {
		return nil, nil
	}
	u.out[0] = row{Row: steps.Row{Floats: u.values}, to: len(u.values), unit: b.Unlabelled, class: noClass}
	return u.out[:], nil
}

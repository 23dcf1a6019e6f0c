package steps

import (
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
)

// A Row is one series at every step of a grid. A step has a float, a
// histogram or neither.
type Row struct {
	Labels     labels.Labels
	Floats     []float64                   // one a step; Absent where there is no float
	Histograms []*histogram.FloatHistogram // nil, or one a step
	// Tier says which rows Prometheus's engine meets first, where a query fixes that: those of the least
	// tier. It counts only below an operator that asks for it, and is neither cached nor encoded.
	Tier int64
}

// Has reports whether the row has a sample at step i.
func (r Row) Has(i int) bool {
	return !IsAbsent(r.Floats[i]) || r.Histograms != nil && r.Histograms[i] != nil
}

// Empty reports whether the row has no sample at all.
func (r Row) Empty() bool {
	const stride = 64 // A series that began late is found without going through all steps before.
	for i := len(r.Floats) - 1; i >= 0; i -= stride {
		if !IsAbsent(r.Floats[i]) {
			return false
		}
	}
	for _, v := range r.Floats {
		if !IsAbsent(v) {
			return false
		}
	}
	return !slices.ContainsFunc(r.Histograms, func(h *histogram.FloatHistogram) bool { return h != nil })
}

// SetHistogram puts h at a step that has no float.
func (r *Row) SetHistogram(step int, h *histogram.FloatHistogram) {
	if r.Histograms == nil {
		r.Histograms = make([]*histogram.FloatHistogram, len(r.Floats))
	}
	r.Histograms[step] = h
}

// CopyHistogram copies h into to, which may be nil. Unlike h.CopyTo it keeps the NaN
// that dividing custom buckets by zero leaves as their zero count: on that,
// Prometheus's count_values fails.
func CopyHistogram(to, h *histogram.FloatHistogram) *histogram.FloatHistogram {
	if to == nil {
		to = new(histogram.FloatHistogram)
	}
	h.CopyTo(to)
	to.ZeroCount = h.ZeroCount
	return to
}

// CheckSpans refuses the result of arithmetic on buckets whose indexes are too far apart for 32 bits. Writes
// refuse such buckets, but earlier releases stored them.
func CheckSpans(h *histogram.FloatHistogram) error {
	for _, spans := range [...][]histogram.Span{h.NegativeSpans, h.PositiveSpans} {
		for i := 1; i < len(spans); i++ {
			if spans[i].Offset < 0 {
				return failure.New(failure.Execution, "the buckets of some histograms are too far apart to be added: leave their series out")
			}
		}
	}
	return nil
}

// A Table is an instant vector at every step of a grid.
type Table struct {
	Grid        Grid
	Rows        []Row // sorted by labels, none empty, no labels twice
	Annotations Annotations
}

// Sorted returns t with its rows in the order of their labels. It does not modify t.
func (t *Table) Sorted() *Table {
	byLabels := func(a, b Row) int { return labels.Compare(a.Labels, b.Labels) }
	if slices.IsSortedFunc(t.Rows, byLabels) {
		return t
	}
	return &Table{Grid: t.Grid, Annotations: t.Annotations, Rows: slices.SortedFunc(slices.Values(t.Rows), byLabels)}
}

// Whatever here makes more than a part of what it is given takes an account, and reserves what it
// allocates first. That stays reserved, so a caller that reserves the result by its Size passes a scope.

// Repeat gives every step of g the value of t's only step.
func (t *Table) Repeat(account *budget.Account, g Grid) (*Table, error) {
	if err := reserveRows(account, t.Rows, g); err != nil {
		return nil, err
	}
	annos, err := t.Annotations.Repeat(account, g.Len)
	if err != nil {
		return nil, err
	}
	whole := &Table{Grid: g, Rows: make([]Row, len(t.Rows)), Annotations: annos}
	for i, row := range t.Rows {
		whole.Rows[i] = Row{Labels: row.Labels, Floats: slices.Repeat(row.Floats, g.Len)}
		if row.Histograms != nil {
			whole.Rows[i].Histograms = slices.Repeat(row.Histograms, g.Len)
		}
	}
	return whole, nil
}

// reserveRows reserves rows like these on g. Their labels and histograms are shared.
func reserveRows(account *budget.Account, rows []Row, g Grid) error {
	arrays := len(rows)
	for _, r := range rows {
		if r.Histograms != nil {
			arrays++
		}
	}
	return account.Reserve(budget.Bound(rowOverhead*float64(len(rows)) + 8*float64(arrays)*float64(g.Len)))
}

// Clone returns a copy that keeps no longer table alive, as a part of one does.
func (t *Table) Clone(account *budget.Account) (*Table, error) {
	if err := reserveRows(account, t.Rows, t.Grid); err != nil {
		return nil, err
	}
	own := &Table{Grid: t.Grid, Rows: slices.Clone(t.Rows)}
	for i, r := range t.Rows {
		own.Rows[i].Floats, own.Rows[i].Histograms = slices.Clone(r.Floats), slices.Clone(r.Histograms)
	}
	return own, own.Annotations.Add(account, t.Annotations...)
}

// Renumber returns t, which may be nil, with shift added to the operator of each annotation.
func (t *Table) Renumber(shift int) *Table {
	if t == nil || len(t.Annotations) == 0 || shift == 0 {
		return t
	}
	return &Table{Grid: t.Grid, Rows: t.Rows, Annotations: t.Annotations.Renumber(shift)}
}

// Slice returns steps from up to, but not including, to. It shares t's memory.
func (t *Table) Slice(from, to int) *Table { return t.Pick(t.Grid.Slice(from, to)) }

// Pick returns the steps of g, all of which t must have. It may share t's memory.
func (t *Table) Pick(g Grid) *Table {
	if g == t.Grid {
		return t
	}
	part := &Table{Grid: g, Rows: make([]Row, 0, len(t.Rows))}
	for _, r := range t.Rows {
		r.Floats, r.Histograms = pick(r.Floats, t.Grid, g), pick(r.Histograms, t.Grid, g)
		if !r.Empty() {
			part.Rows = append(part.Rows, r)
		}
	}
	for _, n := range t.Annotations {
		n.Steps, n.Repairs = pick(n.Steps, t.Grid, g), pick(n.Repairs, t.Grid, g)
		if slices.Contains(n.Steps, true) {
			part.Annotations = append(part.Annotations, n)
		}
	}
	return part
}

// pick returns the values of src, which lies on the grid from, at the steps of to.
func pick[T any](src []T, from, to Grid) []T {
	if src == nil {
		return nil
	}
	if from.Step == to.Step {
		return slices.Clip(src[from.Index(to.Start):][:to.Len])
	}
	dst := make([]T, to.Len)
	for i := range dst {
		dst[i] = src[from.Index(to.At(i))]
	}
	return dst
}

// Join lays parts, which share no step, on g. Every step of a part must be a
// step of g; a part may be coarser than g.
func Join(account *budget.Account, g Grid, parts ...*Table) (*Table, error) {
	if len(parts) == 1 && parts[0].Grid == g {
		return parts[0], nil
	}
	whole := &Table{Grid: g}
	for _, part := range parts {
		whole.Rows = unite(whole.Rows, part.Rows)
	}
	if err := reserveRows(account, whole.Rows, g); err != nil {
		return nil, err
	}
	taken := make([]int, len(parts)) // rows
	for i := range whole.Rows {      // One at a time, so that each is written while it is in the processor's cache.
		row := &whole.Rows[i]
		if row.Floats = Blank(g.Len); row.Histograms != nil {
			row.Histograms = make([]*histogram.FloatHistogram, g.Len)
		}
		for j, part := range parts {
			if rest := part.Rows[taken[j]:]; len(rest) > 0 && labels.Equal(rest[0].Labels, row.Labels) {
				spread(row.Floats, g, rest[0].Floats, part.Grid)
				spread(row.Histograms, g, rest[0].Histograms, part.Grid)
				taken[j]++
			}
		}
	}
	for _, part := range parts {
		for _, n := range part.Annotations {
			sum, err := whole.Annotations.place(account, n, g.Len)
			if err != nil {
				return nil, err
			}
			spread(sum.Steps, g, n.Steps, part.Grid)
			spread(sum.Repairs, g, n.Repairs, part.Grid)
		}
	}
	return whole, nil
}

// unite merges the labels of two sorted lists. A row of the result has no steps, but its Histograms are not nil if it needs any.
func unite(old, more []Row) []Row {
	merged := make([]Row, 0, max(len(old), len(more)))
	for _, r := range more {
		for len(old) > 0 && !labels.Equal(old[0].Labels, r.Labels) && labels.Compare(old[0].Labels, r.Labels) < 0 { // Equal is far quicker.
			merged, old = append(merged, old[0]), old[1:]
		}
		row := Row{Labels: r.Labels}
		if len(old) > 0 && labels.Equal(old[0].Labels, r.Labels) {
			row, old = old[0], old[1:]
		}
		if r.Histograms != nil {
			row.Histograms = r.Histograms[:0]
		}
		merged = append(merged, row)
	}
	return append(merged, old...)
}

// spread copies src, which lies on the grid from, to its steps in dst.
func spread[T any](dst []T, to Grid, src []T, from Grid) {
	if from.Step == to.Step && len(src) > 0 {
		copy(dst[to.Index(from.Start):], src)
		return
	}
	for i, v := range src {
		dst[to.Index(from.At(i))] = v
	}
}

const rowOverhead = 72

// Size estimates the bytes of memory that t holds.
func (t *Table) Size() int64 {
	var n int64
	for _, r := range t.Rows {
		n += rowOverhead + int64(r.Labels.ByteSize()) + 8*int64(len(r.Floats)+len(r.Histograms))
		for _, h := range r.Histograms {
			if h != nil {
				n += int64(HistogramSize(h))
			}
		}
	}
	for _, anno := range t.Annotations {
		n += int64(int(unsafe.Sizeof(anno)) + len(anno.Text) + len(anno.Steps) + repairSize*len(anno.Repairs))
	}
	return n
}

// HistogramSize returns the bytes of memory that h holds. h.Size gives only those of a copy, since
// it leaves out the room that arithmetic and compaction leave behind the buckets.
func HistogramSize(h *histogram.FloatHistogram) int {
	return int(unsafe.Sizeof(*h)) + 8*(cap(h.PositiveSpans)+cap(h.NegativeSpans)+cap(h.PositiveBuckets)+cap(h.NegativeBuckets)+cap(h.CustomValues))
}

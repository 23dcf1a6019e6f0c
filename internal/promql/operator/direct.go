package operator

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/promql/partial"
)

// A direct adds a selector's floats straight to the groups of a pipeline's partial. Most fragments are one
// aggregation of one selector. With few steps, giving each row its labels would cost more than reading it.
type direct struct {
	*Pipeline
	leaf     *selector
	groups   []partial.Handle // by class; or unknown, or annotated
	expected int              // how many groups there will be, or 0 if that is not known
}

const (
	unknown   partial.Handle = -1 // no row of the class has come yet
	annotated partial.Handle = -2 // its rows raise an annotation
)

// suits reports whether a batch has classes, and no two series that must be told apart by their labels.
func (d *direct) suits(b *Batch) bool {
	selected := &b.Selected[d.leaf.index]
	for i := 1; i < len(selected.Units); i++ {
		if selected.Units[i] == selected.Units[i-1] {
			return false
		}
	}
	return selected.Labels != nil
}

// eval is the selector's, but returns only the rows that it has not added to the partial.
func (d *direct) eval(b *Batch) ([]row, error) {
	s, selected := d.leaf, &b.Selected[d.leaf.index]
	rows, err := s.rowsOf(b)
	if more := len(selected.Labels) - len(d.groups); err == nil && more > 0 {
		d.expected = expectedGroups(selected.Labels)
		if err = d.keep(8 * more); err == nil {
			d.groups = append(d.groups, slices.Repeat([]partial.Handle{unknown}, more)...)
		}
	}
	if err != nil {
		return nil, err
	}
	groups := d.groups
	for i := range rows {
		r, class := &rows[i], selected.Classes[i]
		if r.from == r.to {
			continue
		}
		if groups[class] == unknown {
			if groups[class], err = d.groupOf(selected.Labels[class]); err != nil {
				return nil, err
			}
		}
		if group := groups[class]; group == annotated || r.Histograms != nil {
			err = s.label(b, i, r)
		} else {
			err = d.out.AddFloats(group, r.from, r.span())
		}
		if err != nil {
			return nil, err
		}
	}
	return s.finish(s.out)
}

func (d *direct) groupOf(series labels.Labels) (partial.Handle, error) {
	if d.leaf.nonCounters != nil {
		if info, err := d.leaf.nonCounter(series); info != nil || err != nil {
			return annotated, err
		}
	}
	if d.leaf.names != nil {
		series = withoutName(series)
	}
	return d.out.FirstOf(d.expected, d.Pipeline.groupOf(series))
}

// expectedGroups counts a few classes of one metric, each of which is a group. Of many, several shards may have the same.
func expectedGroups(classes []labels.Labels) int {
	const few = 32
	name := classes[0].Get(model.MetricNameLabel)
	if len(classes) > few || slices.ContainsFunc(classes, func(l labels.Labels) bool { return l.Get(model.MetricNameLabel) != name }) {
		return 0
	}
	return len(classes)
}

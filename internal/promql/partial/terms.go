package partial

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// lowLabel marks the row that has what rounding a group's sums leaves out. No series has it, as it is not UTF-8.
const lowLabel = "\xfflow"

// Terms is Finish for a sum, a count, a group or an extreme whose groups are to be aggregated again. It rounds nothing: a sum
// that one float cannot hold has a second row. It returns nil if two cannot hold it either, or if the sum has histograms.
func (p *Partial) Terms() (*steps.Table, error) {
	t, err := p.Finish()
	sums, isSum := p.state.(*total)
	if err != nil || !isSum {
		return t, err
	}
	if len(sums.floats.spill) > 0 || len(sums.histograms.cells) > 0 {
		return nil, nil
	}
	for g, group := range p.groups {
		low := make([]float64, p.spec.Grid.Len)
		for step := range low {
			cell := p.cell(Handle(g), step)
			sum, rest := sums.floats.rounded(cell)
			if finite(sum) != finite(sums.floats.hi[cell]) { // It overflows, but other groups might bring it back.
				return nil, nil
			}
			if low[step] = rest; rest == 0 {
				low[step] = steps.Absent
			}
		}
		if slices.ContainsFunc(low, finite) {
			t.Rows = append(t.Rows, steps.Row{Labels: labels.NewBuilder(group).Set(lowLabel, "1").Labels(), Floats: low})
		}
	}
	return t.Sorted(), nil
}

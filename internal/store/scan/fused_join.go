package scan

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
)

// mostJoinedGroups bounds the map that spares a join from building each row's labels.
const mostJoinedGroups = 1024

// deliverMatches joins a row to each row of the build side that has its signature. The
// root has made sure that no two of those have a sample where any series has one.
func (f *fused) deliverMatches(from origin, first int, row []float64) error {
	join, m, series := &f.stages[f.join], f.matching(), f.labelsOf(from)
	if slices.ContainsFunc(m.Include, series.Has) {
		return errUnfit
	}
	f.matched = true
	f.signature = broadcast.Signature(f.signature[:0], m, series)
	if s := f.settling; s != nil {
		s.signatures = append(s.signatures, broadcast.Hash(f.signature))
	}
	end := first + len(row)
	joined := f.joined[first:end]
	for match := range f.fragment.Inputs[join.input].BuildSide.Match(f.signature) {
		if err := f.joinRow(join, match, first, end); err != nil {
			return err
		}
		if f.runStages(f.stages[f.join+1:], first, joined); allAbsent(joined) {
			continue
		}
		if err := f.addMatch(series, match, first, joined); err != nil {
			return err
		}
	}
	return nil
}

// joinRow fills the steps of f.joined from first up to end, from those of f.row.
func (f *fused) joinRow(join *stage, match broadcast.Row, first, end int) error {
	done := first
	for run := range match.Runs(len(f.row)) {
		if run.Histogram != nil {
			return errUnfit
		}
		if from, to := max(run.From, first), min(run.To, end); from < to {
			steps.Clear(f.joined[done:from])
			copy(f.joined[from:to], f.row[from:to])
			join.Apply(f.joined[from:to], run.Float)
			done = to
		}
	}
	steps.Clear(f.joined[done:end])
	return nil
}

func (f *fused) addMatch(series labels.Labels, match broadcast.Row, first int, row []float64) (err error) {
	if !f.grouped {
		match.Include(f.matching(), f.finalLabels(series))
		return f.addWhole(f.builder.Labels(), f.joined, first, first+len(row))
	}
	key := &f.key
	classKey(key, f.grouping, series.Get)
	key.B = append(key.B, match.Included...)
	handle, ok := f.joinedGroups[string(key.B)]
	if !ok {
		match.Include(f.matching(), f.finalLabels(series))
		if handle, err = f.groupOf(f.builder); err != nil {
			return err
		}
		if len(f.joinedGroups) < mostJoinedGroups {
			f.joinedGroups[string(key.B)] = handle
		}
	}
	return f.out.AddFloats(handle, first, row)
}

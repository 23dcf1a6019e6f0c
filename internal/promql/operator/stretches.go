package operator

import (
	"cmp"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A stepRange is the steps from one up to another.
type stepRange struct{ from, to int }

// readByStretches is readFloats for a series that HA senders have stored copies of. A step whose window lies in one of its
// stretches (see samples.Reader.Stretches) is evaluated on the leader's chunks or tables. Only the few others take merged samples.
//
// It reports whether it has done that. It leaves a series without copies, or with native histograms, to be read whole.
func (s *selector) readByStretches(id samples.ID, r *row) (done bool, err error) {
	if s.pinned || s.at.Lookback != 0 || s.native != nil {
		return false, nil
	}
	onlyFloats := true
	s.stretches, s.reader.Histograms = s.stretches[:0], false
	isMerged, err := s.reader.Stretches(id, s.reach, func(mint, maxt int64, leader *samples.Reader) error {
		inside := stepRange{s.at.Before(mint + s.at.Width - 1), s.at.Before(maxt + 1)}
		if onlyFloats = onlyFloats && !leader.Histograms; !onlyFloats || inside.from >= inside.to {
			return nil
		}
		s.stretches = append(s.stretches, inside)
		return s.evaluate(r, inside, leader)
	})
	if !isMerged || !onlyFloats || err != nil {
		return false, err
	}
	slices.SortFunc(s.stretches, func(a, b stepRange) int { return cmp.Compare(a.from, b.from) })
	s.stretches = append(s.stretches, stepRange{s.grid.Len, s.grid.Len})
	from := 0
	for _, next := range s.stretches {
		if from < next.from {
			if err := s.reader.ReadBetween(id, s.at.At(from)-s.at.Width+1, s.at.At(next.from-1)); err != nil || s.reader.Histograms {
				return false, err
			}
			if err := s.evaluate(r, stepRange{from, next.from}, &s.reader); err != nil {
				return false, err
			}
		}
		from = next.to
	}
	r.from, r.to = 0, s.grid.Len
	return true, nil
}

// evaluate sets some of a row's floats, from those that a reader has of their windows.
func (s *selector) evaluate(r *row, some stepRange, floats *samples.Reader) error {
	from, to := s.at.Span(&floats.Series)
	r.from = min(max(from, some.from), some.to)
	r.to = max(min(to, some.to), r.from)
	steps.Clear(r.Floats[some.from:r.from])
	steps.Clear(r.Floats[r.to:some.to])
	return s.runKernelOver(r, &floats.Series, s.samplesPerWindow(floats))
}

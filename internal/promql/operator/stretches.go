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
	onlyFloats, all := true, stepRange{-1, -1}
	// Most series of a long window live for only a part of it.
	lived := func() stepRange {
		if all.from < 0 {
			mint, maxt := s.reader.Life()
			all.from = s.at.Before(mint)
			all.to = max(s.at.Before(maxt+s.at.Width), all.from)
		}
		return all
	}
	s.stretches, s.reader.Histograms = s.stretches[:0], false
	isMerged, err := s.reader.Stretches(id, s.reach, func(mint, maxt int64, from *samples.Reader) error {
		if onlyFloats = onlyFloats && !from.Histograms; !onlyFloats {
			return nil
		}
		if all.from < 0 && mint <= s.reader.MinT && s.reader.MaxT <= maxt {
			all = stepRange{0, s.grid.Len}
		}
		inside := stepRange{max(s.at.Before(mint+s.at.Width-1), lived().from), min(s.at.Before(maxt+1), lived().to)}
		for some, more := s.claim(inside); more; some, more = s.claim(inside) {
			if err := s.evaluate(r, some, from); err != nil {
				return err
			}
		}
		return nil
	})
	if !isMerged || !onlyFloats || err != nil {
		return false, err
	}
	for some, more := s.claim(lived()); more; some, more = s.claim(all) {
		if err := s.reader.ReadBetween(id, s.at.At(some.from)-s.at.Width+1, s.at.At(some.to-1)); err != nil || s.reader.Histograms {
			return false, err
		}
		if err := s.evaluate(r, some, &s.reader); err != nil {
			return false, err
		}
	}
	r.from, r.to = all.from, all.to
	return true, nil
}

// claim returns the first of some steps that s.stretches lacks, and adds them to it. That list is in order, and none of its ranges touch.
func (s *selector) claim(some stepRange) (_ stepRange, found bool) {
	i, _ := slices.BinarySearchFunc(s.stretches, some.from+1, func(done stepRange, step int) int { return cmp.Compare(done.from, step) })
	if i > 0 {
		some.from = max(some.from, s.stretches[i-1].to)
	}
	if i < len(s.stretches) {
		some.to = min(some.to, s.stretches[i].from)
	}
	if some.from >= some.to {
		return some, false
	}
	joined, end := some, i
	if i < len(s.stretches) && s.stretches[i].from == some.to {
		joined.to, end = s.stretches[i].to, i+1
	}
	if i > 0 && s.stretches[i-1].to == some.from {
		joined.from, i = s.stretches[i-1].from, i-1
	}
	s.stretches = slices.Replace(s.stretches, i, end, joined)
	return some, true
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

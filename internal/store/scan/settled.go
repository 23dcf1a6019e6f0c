package scan

import (
	"context"
	"math/bits"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A series is settled for a fragment once it has a sample at or after the last step: only an
// insertion can then change what the fragment reads of it. While one sender is late, the same
// fragment comes every few seconds, and all other senders' series are settled. So a Memo keeps
// their partial, and only the rest are read again. Partials merge exactly, so the answer is the same.
//
// A settled is never modified once it is kept.
type settled struct {
	series     bitset.BitSet // by their place in the selection
	ids        uint64        // the sum of their scrambled ids: places shift if a series expires during a scan
	state      []byte        // their partial, encoded
	insertions uint64

	// The side of a join changes with every late sample, but not in the rows that these series match.
	signatures []uint32 // hashes, sorted
	matches    uint64   // the build side's fingerprint for those
}

type settledKey struct{ epoch, fragment uint64 }

// largestSettled is in bytes.
const largestSettled = 256 << 10

func (s *settled) size() int64 {
	return int64(256 + cap(s.state) + 8*len(s.series.Words()) + 4*cap(s.signatures))
}

// mayRecur reports whether a pipeline's steps are likely to be asked for again: if they are few,
// and are multiples of the step, as a dashboard's are and a rule's are not.
func (p *pipeline) mayRecur(v *samples.View, g steps.Grid) bool {
	return g.Len < 64 && g.Step > 0 && (g.Start+p.offset)%g.Step == 0 && g.Start-p.width >= v.Floor()
}

// runUnsettled is runSeries for all of a selection, by way of the memo.
func (f *fused) runUnsettled(ctx context.Context, memo *Memo, view *samples.View, sel *selection, g steps.Grid) error {
	if f.digest == 0 {
		f.digest = f.fragment.Digest()
	}
	key, insertions := settledKey{view.Generation().Epoch, f.digest}, view.Insertions()
	s, ok := memo.settled.Get(key)
	if !ok || s.insertions != insertions || s.matches != f.fingerprint(s.signatures) || !f.sortOut(s, view, sel, g) {
		s = &settled{insertions: insertions}
		f.sortOut(s, view, sel, g)
	}
	if len(f.ahead) >= memo.MinSettled && view.Current() {
		var err error
		if s, err = f.settle(ctx, s, view, sel, g); err != nil {
			return err
		}
		if s.size() <= largestSettled {
			memo.settled.Put(key, s, s.size())
		}
	} else {
		f.picks = append(f.picks, f.ahead...)
	}

	f.matched = f.matched || len(s.signatures) > 0
	if err := s.mergeInto(f.out); err != nil {
		return err
	}
	return f.runSeries(ctx, view, sel, g, f.picks)
}

// sortOut puts the series that s lacks into f.ahead if they have settled since, and into f.picks
// if they have not but reach the window. It reports whether s fits the selection.
func (f *fused) sortOut(s *settled, view *samples.View, sel *selection, g steps.Grid) bool {
	f.ahead, f.picks = f.ahead[:0], f.picks[:0]
	var ids uint64
	for i, id := range sel.ids[:sel.visible(view)] {
		if s.series.Test(uint(i)) {
			ids += scramble(id)
		} else if last := view.Last(id); last >= g.End() {
			f.ahead = append(f.ahead, int32(i))
		} else if last >= f.reader.MinT {
			f.picks = append(f.picks, int32(i))
		}
	}
	return ids == s.ids
}

func scramble(id samples.ID) uint64 {
	hi, lo := bits.Mul64(uint64(id)^0xa0761d6478bd642f, uint64(id)^0xe7037ed1a0b428db)
	return hi ^ lo
}

func (s *settled) mergeInto(p *partial.Partial) error {
	if s.state == nil {
		return nil
	}
	return p.MergeEncoded(s.state)
}

// settle returns old with the series in f.ahead too.
func (f *fused) settle(ctx context.Context, old *settled, view *samples.View, sel *selection, g steps.Grid) (*settled, error) {
	s := &settled{series: *old.series.Clone(), ids: old.ids, insertions: old.insertions, signatures: slices.Clone(old.signatures)}
	out, groups := f.out, f.joinedGroups
	room := roomFor(f.fragment, int(f.shards), f.Account)
	f.out, f.joinedGroups, f.settling = partial.New(out.Spec(), room), map[string]partial.Handle{}, s
	defer func() {
		f.out.Release()
		f.out, f.joinedGroups, f.settling = out, groups, nil
	}()
	if err := old.mergeInto(f.out); err != nil {
		return nil, err
	}
	if err := f.runSeries(ctx, view, sel, g, f.ahead); err != nil {
		return nil, err
	}
	for _, i := range slices.Backward(f.ahead) { // so that the set grows once
		s.series.Set(uint(i))
		s.ids += scramble(sel.ids[i])
	}
	slices.Sort(s.signatures)
	s.signatures = slices.Clone(slices.Compact(s.signatures))
	s.state, s.matches = slices.Clone(f.out.Encode(nil)), f.fingerprint(s.signatures)
	return s, nil
}

func (f *fused) fingerprint(signatures []uint32) uint64 {
	if len(signatures) == 0 {
		return 0
	}
	return f.fragment.Inputs[f.stages[f.join].input].BuildSide.Fingerprint(signatures)
}

package eval

import (
	"context"

	"github.com/fanoutdb/fanout/internal/partial"
	"github.com/fanoutdb/fanout/internal/samples"
	"github.com/fanoutdb/fanout/internal/steps"
)

// A series is settled for a fragment once it has a sample at or after the last step: only an
// insertion can then change what the fragment reads of it. While one sender is late, the same
// fragment comes every few seconds, and all other senders' series are settled. So a Memo keeps
// their partial, and only the rest are read again. Partials merge exactly, so the answer is the same.
type settled struct {
	state   []byte // an encoded partial
	matched bool   // one of them reached the join

	// It has the selected series before next, but for those that were behind.
	next       samples.ID
	behind     []samples.ID
	insertions uint64
}

type settledKey struct{ epoch, fragment uint64 }

// leastSettled is the fewest series of a shard that cost more than merging their partial. Tests lower it.
var leastSettled = 64

// largestSettled is in bytes.
const largestSettled = 256 << 10

func (s *settled) size() int64 { return int64(256 + cap(s.state) + 4*cap(s.behind)) }

// caughtUp counts the series that have settled since s was made.
func (w *workspace) caughtUp(s *settled, view *samples.View, end int64) int {
	w.behind, _, _ = view.Behind(w.behind[:0], s.behind, end)
	return len(s.behind) - len(w.behind)
}

// lacks returns a test for the series that s has not, which must be asked about each in turn.
func (s *settled) lacks(sel *selection) func(i int) bool {
	behind := s.behind
	return func(i int) bool {
		id := sel.ids[i]
		for len(behind) > 0 && behind[0] < id {
			behind = behind[1:]
		}
		return id >= s.next || len(behind) > 0 && behind[0] == id
	}
}

// runUnsettled is runSeries for all of a selection, by way of the memo.
func (f *fused) runUnsettled(ctx context.Context, view *samples.View, sel *selection, g steps.Grid) error {
	kept, key := f.recall.memo.settled, settledKey{view.Generation().Epoch, f.fragment.Digest()}
	s, ok := kept.get(key)
	if !ok || s.insertions != view.Insertions() || f.caughtUp(s, view, g.End()) > len(sel.ids)/8 {
		s = &settled{next: view.Generation().Next}
		var current bool
		s.behind, s.insertions, current = view.Behind(nil, sel.ids[:sel.visible(view)], g.End())
		if err := f.settle(ctx, s, view, sel, g); err != nil {
			return err
		}
		if current && s.size() <= largestSettled {
			kept.put(key, s, s.size())
		}
	}
	f.matched = f.matched || s.matched
	if err := f.out.MergeEncoded(s.state); err != nil {
		return err
	}
	return f.runSeries(ctx, view, sel, g, s.lacks(sel))
}

// settle fills in the partial of s.
func (f *fused) settle(ctx context.Context, s *settled, view *samples.View, sel *selection, g steps.Grid) error {
	out, groups, matched := f.out, f.joinedGroups, f.matched
	room := roomFor(f.fragment, int(f.shards), f.account)
	f.out, f.joinedGroups, f.matched = partial.New(out.Spec(), room), map[string]partial.Handle{}, false
	defer func() {
		f.out.Release()
		f.out, f.joinedGroups, f.matched = out, groups, matched
	}()
	lacks := s.lacks(sel)
	err := f.runSeries(ctx, view, sel, g, func(i int) bool { return !lacks(i) })
	if err == nil {
		s.state, s.matched = f.out.Encode(nil), f.matched
	}
	return err
}

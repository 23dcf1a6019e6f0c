package samples

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// byExamples visits a subject's strings in the parts of the index that have a selector's matches in groups.
// There a look-up costs by its answer. It hands the candidates of the other parts to collect, as inBatches does.
func (s *Search) byExamples(ctx context.Context, of index.Subject, visit func(string) error, collect func([]ID)) {
	derived := func(ms []*labels.Matcher) bool { return slices.ContainsFunc(ms, s.view.isDerived) }
	if s.AsStored || s.view.showing == asSent || slices.ContainsFunc(s.selectors, derived) { // The index alone cannot tell those matches.
		s.inBatches(ctx, collect)
		return
	}
	if s.view.Merges() {
		s.candidates = s.likelyCandidates()
	}
	var present func(ID) bool
	counts := func(id ID) bool {
		if present == nil {
			present = s.view.presence(s.window.from, s.window.to)
		}
		return id < s.view.next && present(id) && s.hasSample(ctx, id)
	}
	for i := 0; i < len(s.selectors) && s.err == nil; i++ {
		ms := s.selectors[i]
		rest, err := s.view.index().ByExamples(s.view.forIndex(s.shown(ms)), of, counts, visit, s.account)
		var ids []ID
		if err = cmp.Or(err, s.err, ctx.Err()); err == nil {
			ids, err = s.addMatches(nil, rest, ms)
		}
		s.err = err
		s.visitAll(ctx, ids, collect)
		s.account.Release(4 * int64(cap(ids)))
	}
}

// likelyCandidates takes the matches to be in the window as often as any series is.
func (s *Search) likelyCandidates() int {
	most := 0
	for _, ms := range s.selectors {
		most += s.view.MostMatches(ms, 0)
	}
	return int(int64(most) * int64(s.present().Len()) / int64(max(s.view.next, 1)))
}

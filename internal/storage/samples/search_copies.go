package samples

import (
	"cmp"
	"context"
	"runtime/debug"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// This file is what a Search does about copies.

// hides reports whether a stored label is that of copies, and the view does not show it.
func (s *Search) hides(name string) bool { return name == pairs.StoredLabel && s.view.derives(name) }

// senderCollector returns a function that visits the replica labels which the view shows for some series, if those have a sample in the window.
func (s *Search) senderCollector(ctx context.Context, visit func(labels.Label) error) func([]ID) {
	if s.view.showing != asSent {
		return func([]ID) {}
	}
	c := s.collector(ctx, func(source string) error { return s.view.shownFor(source).Validate(visit) })
	return func(ids []ID) { s.view.index().ValuesOf(pairs.StoredLabel, ids, c) }
}

// join takes all matches, and has the search's view join their families. It returns one for each merged series.
func (s *Search) join(ctx context.Context, ids []ID) (_ []ID, err error) {
	defer s.view.Catch(debug.SetPanicOnFault(true), &err)
	var selectors [][]*labels.Matcher
	for _, ms := range s.selectors {
		if rivals := Rivals(ms); rivals != nil {
			selectors = append(selectors, rivals)
		}
	}
	var rivals []ID
	if len(selectors) > 0 {
		if rivals, err = s.matches(ctx, selectors); err != nil {
			return nil, err
		}
	}
	k, err := Kinship(nil).With(s.view, ids, s.account)
	if err == nil {
		k, err = k.With(s.view, rivals, s.account)
	}
	if err != nil {
		return nil, err
	}
	s.aim(k)
	s.joinedAll = true
	kept := ids[:0]
	if err := s.account.Reserve(s.view.DistinctBytes(len(ids))); err != nil {
		return nil, err
	}
	for i := range s.view.Distinct(ids, s.reader.MinT, s.reader.MaxT) {
		kept = append(kept, ids[i])
	}
	return kept, nil
}

func (s *Search) aim(k Kinship) {
	s.view = s.view.Joined(k)
	s.reader.Reset(s.view, s.reader.MinT, s.reader.MaxT)
}

// joinFor has the search's view join the family of a series. A look-up of labels asks about few of its
// candidates, so their families are selected one by one, until that has cost as much as joining all would.
func (s *Search) joinFor(ctx context.Context, id ID) error {
	const joinedForOne = 32
	if len(s.selectors) == 0 && s.candidates == 0 {
		s.candidates = s.present().Len()
	}
	if s.joinedApart++; s.joinedApart > s.candidates/joinedForOne {
		_, err := s.Candidates(ctx)
		return err
	}
	scope := s.account.Scope()
	defer scope.Close()
	family := Search{RuleState: true, AsStored: true, view: s.view, window: s.window, account: scope, inWindow: s.present()}
	ids, err := family.matches(ctx, [][]*labels.Matcher{familySelector(s.view.index().Labels(id))})
	if err != nil {
		return err
	}
	k, err := Kinship(nil).With(s.view, ids, scope)
	s.aim(k)
	return err
}

// hasMergedSample is hasSample for the merged series that a stored one is a copy of, if it is.
func (s *Search) hasMergedSample(ctx context.Context, id ID) (has, isMerged bool) {
	// Once all are joined, one copy stands for all, and may be one that has long ended. Until then each is asked about.
	isNear := func(id ID) bool { return s.view.spans.overlaps(id, s.window.from, s.window.to) }
	if s.err == nil && !isNear(id) && !(s.joinedAll && s.view.anyRelative(id, isNear)) {
		return false, true
	}
	if s.err == nil && !s.joinedAll {
		s.err = s.joinFor(ctx, id)
	}
	if s.err != nil {
		return false, true
	}
	r := &s.reader
	if !r.merges || !r.isMerged(id) {
		return false, false
	}
	k := &s.view.kin
	if k.sources[k.members[r.merger.place].source].standIn {
		return false, true
	}
	rest := timeRange{r.MinT, r.MaxT}.clip(s.view.lifeOf(r.merger.place))
	if rest.isEmpty() {
		return false, true
	}
	// Nearly every series has a sample in the middle of its life, which is in a stretch.
	const around = 31_000
	middle := rest.from/2 + rest.to/2
	has = s.hasMergedSampleIn(ctx, timeRange{middle, middle}.widened(around, around).clip(rest))
	for ; !has && s.err == nil; rest.from += dayMillis {
		part := timeRange{rest.from, rest.from}.widened(0, dayMillis-1).clip(rest)
		if has = s.hasMergedSampleIn(ctx, part); part.to == rest.to {
			break
		}
	}
	return has, true
}

// hasMergedSampleIn reads some times of the series that the reader's merger has.
func (s *Search) hasMergedSampleIn(ctx context.Context, times timeRange) bool {
	r := &s.reader
	defer func(from, to int64) { r.MinT, r.MaxT = from, to }(r.MinT, r.MaxT)
	r.MinT, r.MaxT = times.from, times.to
	r.clear()
	s.err = cmp.Or(r.refusal, s.count(ctx, 1), r.readMerged(true))
	r.decodeFrom(0)
	return s.err == nil && (len(r.T) > 0 || r.Histograms)
}

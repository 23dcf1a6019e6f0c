package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/cli/blocks"
	"github.com/fanoutdb/fanout/internal/cli/remoteread"
)

// An import into a cluster that has none of its metrics may lack a label unnoticed. Whoever finds that out imports the history
// again with the label, and every sum would then be doubled. So before each day of any source, its witnesses are looked for under fewer labels.

// checkNotTwice refuses a witness if the cluster has its samples of a day under only some of its labels, and not yet under all.
func (r *run) checkNotTwice(ctx context.Context, own piece, day span) error {
	var target remoteread.Selector
	for _, name := range outlined {
		target = append(target, labels.MustNewMatcher(labels.MatchEqual, name, own.name.Get(name)))
	}
	namesakes, err := r.namesakes(ctx, target)
	if err != nil {
		return err
	}
	isStoredAs := func(name labels.Labels) (bool, error) {
		same, _, err := r.sortBySender(ctx, own, part{span: day, selector: onlyAmong(name, namesakes)})
		return len(same) > 0, err
	}
	live, _ := r.Relabelling.apply(own.name) // whose time is left out
	for _, name := range namesakes {
		if !hasMore(own.name, name) || labels.Equal(name, live) {
			continue
		}
		if bare, err := isStoredAs(name); err != nil {
			return err
		} else if !bare {
			continue
		}
		if both, err := isStoredAs(own.name); both || err != nil {
			return err
		}
		return fmt.Errorf("the cluster has the scrapes of %s as %s, as after an import that lacked a --label, so they would count twice: "+
			"leave out that import's time with --since or --until. To store both, give --exact-labels", own.name, name)
	}
	return nil
}

// onlyAmong selects a series, and none of some others.
func onlyAmong(name labels.Labels, others []labels.Labels) (selector remoteread.Selector) {
	for _, series := range append([]labels.Labels{name}, others...) {
		series.Range(func(l labels.Label) {
			if !slices.ContainsFunc(selector, func(m *labels.Matcher) bool { return m.Name == l.Name }) {
				selector = append(selector, labels.MustNewMatcher(labels.MatchEqual, l.Name, name.Get(l.Name)))
			}
		})
	}
	return selector
}

func (s *stream) checkDay(ctx context.Context, day span) error {
	for _, b := range s.overlapping(day) {
		if err := s.checkDayOf(ctx, b, day); err != nil {
			return err
		}
	}
	return nil
}

func (s *stream) checkDayOf(ctx context.Context, b *blocks.Block, day span) error {
	q, err := s.querier(ctx, b, day)
	if err != nil {
		return err
	}
	defer q.Close()
	chosen, err := spread(q.Select(ctx, false, nil, isWitness))
	for i := 0; i < len(chosen) && err == nil; i++ {
		err = s.checkNotTwice(ctx, s.newPiece(chosen[i], s.external, origin{}), day)
	}
	return err
}

// checkServersDay reads a day's witnesses, or as many as fit in one reply.
func (r *run) checkServersDay(ctx context.Context, from *remoteread.Server, p part) error {
	series, err := r.read(ctx, from, p, labels.EmptyLabels())
	if large, is := errors.AsType[tooLarge](err); is && p.end-p.start > 1 {
		return r.checkServersDay(ctx, from, p.divide(large.pivot, large.pivot.Value == "")[0])
	}
	for i := 0; i < len(series) && err == nil; i += 1 + len(series)/witnesses {
		err = r.checkNotTwice(ctx, r.newPiece(series[i], labels.EmptyLabels(), origin{}), p.span)
	}
	return err
}

package exporter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cli/remoteread"
)

// A reader fetches one day, in parts that are small enough for one reply.
type reader struct {
	*Job
	from     *remoteread.Server
	progress func(share float64)

	mu     sync.Mutex
	out    *blockWriter
	firsts firsts // nil unless the day has earlier blocks
	done   float64
}

// A part is some of the series of one of the job's selectors, for some time.
type part struct {
	span
	match    int
	narrowed remoteread.Selector
	share    float64 // of the day
}

func (r *reader) readAll(ctx context.Context, s span) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.Parallel)
	for i := range r.Match {
		group.Go(func() error { return r.read(ctx, group, part{span: s, match: i, share: 1 / float64(len(r.Match))}) })
	}
	return group.Wait()
}

// read copies a part, or its halves. It leaves one of those to another goroutine if the group has room.
func (r *reader) read(ctx context.Context, group *errgroup.Group, p part) error {
	selector := slices.Concat(r.Match[p.match], p.narrowed)
	key := fmt.Sprint(p.match, p.narrowed)
	pivot, known := r.pivots.Load(key)
	if !known {
		var series []storage.Series
		err := client.Retry(ctx, r.Logger, patience, func() (err error) {
			series, err = r.from.Read(ctx, selector, p.Start, p.End)
			return err
		}, remoteread.ErrTooLarge, remoteread.ErrHidden)
		if err == nil {
			return r.keep(ctx, p, series)
		} else if !errors.Is(err, remoteread.ErrTooLarge) {
			return err
		}
		if pivot, known = r.from.FindPivot(ctx, selector, p.Start, p.End, func(string) bool { return true }); known {
			r.pivots.Store(key, pivot)
		} else if p.End-p.Start < 2 {
			return fmt.Errorf("read %s: %w", selector, err)
		}
	}
	p.share /= 2
	first, second := p, p
	if known {
		halves := p.narrowed.Divide(pivot.(remoteread.Pivot))
		first.narrowed, second.narrowed = halves[0], halves[1]
	} else {
		first.End = (p.Start + p.End) / 2
		second.Start = first.End
	}
	rest := func() error { return r.read(ctx, group, second) }
	handed := group.TryGo(rest)
	if err := r.read(ctx, group, first); err != nil || handed {
		return err
	}
	return rest()
}

func (r *reader) keep(ctx context.Context, p part, all []storage.Series) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range all {
		name := s.Labels()
		selects := func(earlier remoteread.Selector) bool {
			return !slices.ContainsFunc(earlier, func(m *labels.Matcher) bool { return !m.Matches(name.Get(m.Name)) })
		}
		if slices.ContainsFunc(r.Match[:p.match], selects) {
			continue
		}
		chunked, ok := s.(remoteread.Chunked)
		if !ok {
			return r.From.Misdirected(errors.New("its reply to a remote read has no chunks"))
		}
		r.firsts.note(name, chunked.Chunks[0].MinTimeMs)
		if err := r.out.add(ctx, name, chunked.Chunks); err != nil {
			return err
		}
	}
	r.done += p.share
	r.progress(r.done)
	return nil
}

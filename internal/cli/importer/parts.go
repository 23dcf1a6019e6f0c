package importer

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/cli/remoteread"
)

// A part is some series of a source, over at most a day. It starts as all of them, and
// is divided for as long as a server's reply for it would be too large.
type part struct {
	span
	selector remoteread.Selector
	share    float64  // of the whole import's work
	targets  *targets // of its day
	halvings int      // how often it has been cut in time
}

// dayMargin is how far beyond a day a replica's samples are read, since they bear on those of another inside it.
const dayMargin = day / 24

// widened adds that margin, which shrinks with the part.
func (p part) widened() span {
	return p.widenedBy(max(dayMargin>>p.halvings, min(lookback, p.end-p.start)))
}

// A source is one day's samples of a server, or of blocks that have the same external labels.
type source struct {
	id      string // the same on every day, so that a later day is divided as the earlier ones were
	version string // changes with what the source has for this day
	// copy sends a part, and reports whether the cluster has all of it. It may record its progress under key.
	copy func(ctx context.Context, p part, key string) (whole bool, err error)
	// read returns the series of a part, with no margin. They are valid until done is called.
	read func(context.Context, part) (_ []piece, done func(), _ error)
	// checkDay refuses a day whose samples would count twice; see twice.go.
	checkDay func(context.Context, span) error
}

// keyOf names a part in the state.
func (s source) keyOf(p part) string { return digest(s.id, s.version, p.span, p.selector) }

// A tooLarge error has the pivot that would divide its part, or the zero pivot if there is none.
type tooLarge struct {
	error
	pivot remoteread.Pivot
}

func (r *run) copyDay(ctx context.Context, from source, day part) (err error) {
	if get(r.state, &r.state.Series, from.keyOf(day)) == allSeries {
		r.advance(day.share)
		return nil
	}
	if !r.ExactLabels {
		if err := from.checkDay(ctx, day.span); err != nil {
			return err
		}
	}
	if day.targets, err = r.readTargets(ctx, from, day.span); err != nil {
		return err
	}
	_, err = r.copyPart(ctx, from, day)
	return err
}

func (r *run) copyPart(ctx context.Context, from source, p part) (whole bool, err error) {
	s := r.state
	key, pivotKey := from.keyOf(p), digest(from.id, p.selector)
	if get(s, &s.Series, key) == allSeries {
		r.advance(p.share)
		return true, nil
	}
	pivot, halved := get(s, &s.Pivots, pivotKey), get(s, &s.Halved, key)
	if pivot.Value == "" && !halved {
		whole, err := from.copy(ctx, p, key)
		large, isLarge := errors.AsType[tooLarge](err)
		switch pivot = large.pivot; {
		case whole:
			set(s, &s.Series, key, allSeries)
			return true, nil
		case pivot.Value != "":
			set(s, &s.Pivots, pivotKey, pivot)
		case isLarge && p.end-p.start > 1:
			halved = true
			set(s, &s.Halved, key, true)
		default:
			return false, err
		}
	}
	halves := p.divide(pivot, halved)
	if whole, err = r.copyHalves(ctx, from, halves); whole {
		set(s, &s.Series, key, allSeries)
		set(s, &s.Halved, key, false)
		for _, half := range halves {
			set(s, &s.Series, from.keyOf(half), 0)
		}
	}
	return whole, err
}

func (p part) divide(pivot remoteread.Pivot, inTime bool) [2]part {
	p.share /= 2
	halves := [2]part{p, p}
	if inTime {
		middle := p.start + (p.end-p.start)/2
		halves[0].end, halves[1].start = middle, middle
		halves[0].halvings++
		halves[1].halvings++
	} else {
		selectors := p.selector.Divide(pivot)
		halves[0].selector, halves[1].selector = selectors[0], selectors[1]
	}
	return halves
}

// copyHalves copies them side by side if a reader is free, and otherwise in turn.
func (r *run) copyHalves(ctx context.Context, from source, halves [2]part) (bool, error) {
	both, ctx := errgroup.WithContext(ctx)
	release := func() {}
	select {
	case r.readers <- struct{}{}:
		release = sync.OnceFunc(func() { <-r.readers })
	default:
		both.SetLimit(1)
	}
	var whole [2]bool
	for i, half := range halves {
		both.Go(func() (err error) {
			defer release()
			if err = ctx.Err(); err == nil {
				whole[i], err = r.copyPart(ctx, from, half)
			}
			return err
		})
	}
	err := both.Wait()
	return whole[0] && whole[1], err
}

// read fetches a part from a server. If that is too much, it looks for a
// pivot. That must not part the replicas of a series, nor go by a label that the import adds, as it does the external ones.
func (r *run) read(ctx context.Context, from *remoteread.Server, p part, external labels.Labels) (series []storage.Series, err error) {
	err = r.retry(ctx, func() (err error) {
		series, err = from.Read(ctx, p.selector, p.start, p.end)
		return err
	})
	if errors.Is(err, remoteread.ErrTooLarge) {
		pivot, _ := from.FindPivot(ctx, p.selector, p.start, p.end, func(label string) bool {
			return !slices.Contains(r.replicaLabels, label) && (r.server == nil || !r.server.IsUnfit(label)) && r.Labels[label] == "" &&
				!external.Has(label) && !strings.HasPrefix(label, model.ExportedLabelPrefix)
		})
		return nil, tooLarge{err, pivot}
	}
	return series, err
}

package importer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/cli/remoteread"
)

// ahead is how far beyond the clock a server may have samples.
const ahead = 10 * time.Minute

// RunFrom imports what a server has, by remote read.
func RunFrom(ctx context.Context, cfg Config, from *remoteread.Server) (Tally, error) {
	return with(cfg, func(r *run) error {
		r.server = from
		if err := from.Check(ctx); err != nil {
			return err
		}
		// The claim waits for the first series, since a tenant whose name is mistyped has none.
		claim := sync.OnceValue(func() error { return r.claim(ctx, from.Tenant()) })
		id := digest(r.Target, from.Identity(), labels.FromMap(r.Labels), r.replicaLabels)
		s := source{id: id, copy: func(ctx context.Context, p part, _ string) (bool, error) { return r.copyRead(ctx, from, p, claim) }}
		s.read = func(ctx context.Context, p part) ([]piece, func(), error) {
			pieces, err := inTimeSlices(p, func(p part) ([]piece, error) { return r.readServer(ctx, from, p) })
			return pieces, func() {}, err
		}
		s.checkDay = func(ctx context.Context, day span) error {
			return r.checkServersDay(ctx, from, part{span: day, selector: remoteread.Selector{isWitness}})
		}
		return r.resumably(digest(id, r.Since, r.Until), func(began time.Time) error { return r.copyServer(ctx, s, began) })
	})
}

// copyServer cuts time as the import's first run did, and then adds the time that has passed since.
func (r *run) copyServer(ctx context.Context, from source, began time.Time) error {
	first, err := r.spanFrom(began)
	if err != nil {
		return err
	}
	if err := r.server.CheckShown(ctx, first.start); errors.Is(err, remoteread.ErrHidden) { // Other faults are for the reads that follow.
		return fmt.Errorf("%w; or leave out that time with --since", err)
	}
	return r.rehearsed(func() error {
		from.version = r.attempt(began)
		return r.copyDays(ctx, from, first)
	})
}

func (r *run) copyDays(ctx context.Context, from source, first span) error {
	since := span{max(first.start, first.end), min(r.Until, time.Now().Add(ahead).UnixMilli())}
	emptyKey := digest(from.id, from.version, first.start)
	for _, d := range slices.Concat(first.days(), since.days()) {
		if until := get(r.state, &r.state.EmptyUntil, emptyKey); until != 0 && d.end <= until {
			continue
		}
		// An empty day uses none of its share, so the days before the source's history count for nothing.
		share := (1 - r.share) * float64(d.end-d.start) / float64(max(first.end, since.end)-d.start)
		if err := r.copyDay(ctx, from, part{span: d, share: share}); err != nil {
			return fmt.Errorf("copy the samples from %s on: %w", formatTime(d.start), err)
		}
		if r.share == 0 && d.end < first.end {
			set(r.state, &r.state.EmptyUntil, emptyKey, d.end)
		}
	}
	if !r.rehearsing {
		set(r.state, &r.state.EmptyUntil, emptyKey, 0)
	}
	return nil
}

// spanFrom returns the time that is asked of a server. Remote read cannot tell where its history begins.
func (r *run) spanFrom(began time.Time) (span, error) {
	whole := span{r.Since, min(r.Until, began.UnixMilli())}
	if r.Since != math.MinInt64 {
		return whole, r.checkRetention(whole.start, began)
	}
	whole.start, r.takesWhatIsKept = 0, true
	if r.Retention > 0 {
		whole.start = r.horizon(began)
	}
	r.tally.Gaps = append(r.tally.Gaps, fmt.Sprintf("Nothing before %s was read, since the cluster's retention ends there.", formatTime(whole.start)))
	return whole, r.checkRetention(min(whole.start, whole.end), began)
}

func (r *run) readServer(ctx context.Context, from *remoteread.Server, p part) ([]piece, error) {
	series, err := r.read(ctx, from, p, labels.EmptyLabels())
	pieces := make([]piece, len(series))
	for i, s := range series {
		pieces[i] = r.newPiece(s, labels.EmptyLabels(), origin{})
	}
	return pieces, err
}

func (r *run) copyRead(ctx context.Context, from *remoteread.Server, p part, claim func() error) (bool, error) {
	pieces, err := r.readServer(ctx, from, part{span: p.widened(), selector: p.selector})
	if err != nil || len(pieces) == 0 {
		return err == nil, err
	}
	if err := claim(); err != nil {
		return false, err
	}
	stored, err := r.readStored(ctx, p, outlineOf(pieces))
	if err != nil {
		return false, err
	}
	w := &writer{run: r, stored: func(uint64) {}}
	if err = w.addPieces(ctx, pieces, p, stored); err == nil {
		err = w.finish(ctx, p, stored)
	}
	whole, err := w.close(ctx, err)
	r.advance(p.share)
	return whole, err
}

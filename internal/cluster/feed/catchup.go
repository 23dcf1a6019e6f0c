package feed

import (
	"context"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
)

// Between two polls a store can apply a write, and show it in another query's reply. So can one replica before
// its peers. A read that must lack nothing which any reply has had first catches up: it polls every store at
// once, and again until all replicas have the last write that any of them had begun to apply.
//
// No read fails for that. If a replica is away or slow, reads go by the last reports.
const (
	// catchUpWithin bounds one round of catching up. After one has failed, none is tried for restFactor times as long as it took.
	catchUpWithin, restFactor = 200 * time.Millisecond, 3
	// stragglerWait is how long it waits for a store once half of them have answered. A fragment is hedged as soon.
	stragglerWait = 40 * time.Millisecond
)

// A Watermark names all writes up to some moment. Of two from one Watcher, the greater has all
// of the other's. 0 is none.
type Watermark uint64

// A round catches up for all who came before it began.
type round struct {
	done      chan struct{} // closed once watermark is set
	watermark Watermark
}

// CatchUp returns the watermark of all writes that were acknowledged, or could be seen on any store, before the call.
// Every replica then has those, and every later View has their changes. It returns 0 if that cannot be had soon.
func (w *Watcher) CatchUp(ctx context.Context) Watermark {
	w.mu.Lock()
	r := w.nextRound
	if r == nil {
		r = &round{done: make(chan struct{})}
		w.nextRound = r
		w.rounds <- r // It has room, since the last one has been taken.
	}
	w.mu.Unlock()
	select {
	case <-r.done:
		return r.watermark
	case <-ctx.Done():
	case <-w.ctx.Done():
	}
	return 0
}

func (w *Watcher) runRounds() {
	for restUntil := monotonic.Now(); ; {
		select {
		case r := <-w.rounds:
			w.mu.Lock()
			w.nextRound = nil
			w.mu.Unlock()
			if began := monotonic.Now(); !began.Before(restUntil) && w.View().whole() {
				if r.watermark = w.catchUp(); r.watermark == 0 {
					restUntil = monotonic.Now().Add(restFactor * monotonic.Since(began))
				}
			}
			close(r.done)
		case <-w.ctx.Done():
			return
		}
	}
}

// whole reports whether all replicas are fit, and each shard has a leader. That has applied all that was committed before its term.
func (v *View) whole() bool {
	return !slices.ContainsFunc(v.Shards, func(holders []Holder) bool {
		return slices.ContainsFunc(holders, func(h Holder) bool { return !h.Fit }) || !slices.ContainsFunc(holders, func(h Holder) bool { return h.leads })
	})
}

func (w *Watcher) catchUp() Watermark {
	ctx, cancel := context.WithTimeout(w.ctx, catchUpWithin)
	defer cancel()
	w.mu.Lock()
	defer w.mu.Unlock()
	generation := w.generation
	if !w.pollNow(ctx, 0, w.storesWhere(func(Replica) bool { return true })) {
		return 0
	}
	furthest := slices.Clone(w.shards)
	for pause := time.Millisecond; ; pause += pause / 2 {
		if w.view = w.build(monotonic.Now()); w.generation != generation || !w.view.whole() { // as after a poll that failed
			return 0
		}
		behind := w.storesWhere(func(r Replica) bool { return r.Applied < furthest[r.Shard].Written })
		if len(behind) == 0 {
			break
		}
		if !w.pollNow(ctx, pause, behind) {
			return 0
		}
	}
	watermark := Watermark(generation<<48 + 1) // since indexes go back with a new generation
	for _, shard := range furthest {
		watermark += Watermark(shard.Written) // which only rises
	}
	return watermark
}

func (w *Watcher) storesWhere(some func(Replica) bool) []*store {
	return slices.DeleteFunc(slices.Clone(w.stores), func(s *store) bool { return !slices.ContainsFunc(s.replicas, some) })
}

// pollNow pauses, and reports whether each of the stores has then had a poll, from start to end, in time.
// It lets go of w.mu meanwhile.
func (w *Watcher) pollNow(ctx context.Context, pause time.Duration, stores []*store) bool {
	if slices.ContainsFunc(stores, func(s *store) bool { return !s.askedAt.IsZero() && monotonic.Since(s.askedAt) >= stragglerWait }) {
		return false
	}
	w.mu.Unlock()
	defer w.mu.Lock()
	if pause > 0 && !sleep(ctx, pause) {
		return false
	}
	polled, unasked := make(chan struct{}, len(stores)), time.After(stragglerWait)
	for _, s := range stores {
		select {
		case s.hurry <- polled:
		case <-unasked: // It has yet to begin a poll that another has asked for.
			return false
		}
	}
	var late <-chan time.Time
	for i := range stores {
		if i == len(stores)/2 {
			late = time.After(stragglerWait)
		}
		select {
		case <-polled:
		case <-late:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// rest waits for the time of a store's next poll. If pollNow cuts that short, it returns whom to tell of the poll's end.
func (s *store) rest(ctx context.Context, d time.Duration) (polled chan<- struct{}) {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case polled = <-s.hurry:
	case <-timer.C:
	case <-ctx.Done():
	}
	return polled
}

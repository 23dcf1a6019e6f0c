package feed

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// A query node that is new, or was down, paused or cut off, has missed writes that old disks may lack. So before it goes on, it takes
// over what the other query nodes remember. Of its own history it takes only what continues its memory, so one with a stale file stops no node that serves.
const (
	// MemoryMethod is the call by which a query node asks another what its MemoryFile should say.
	MemoryMethod = "memory"

	// outOfSight is how much of a shard's time, in ms, a node may miss without asking. Most elections take less.
	outOfSight = 2000
	// askFor is how long a node goes on asking one that does not answer. After a cut, links open up to 2 s apart.
	askFor = 5 * time.Second
)

// ServeMemory answers another query node. The caller registers it under MemoryMethod.
func (w *Watcher) ServeMemory(_ context.Context, request []byte) ([]byte, error) {
	if len(request) > 0 {
		return nil, wire.ErrMalformed
	}
	return encodeMemories(w.memories(), w.cluster), nil
}

// holdsBack reports whether a store's report must wait for consult. It must if a replica is far ahead
// of what this node has heard, and in another era, as a log that has gone back always is.
func (w *Watcher) holdsBack(s *store, r report) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	s.heldBack = slices.ContainsFunc(r.replicas, func(r Replica) bool {
		if !w.Layout().Has(r.Shard) {
			return r.Serving && r.SafeTime > w.heard+outOfSight
		}
		return r.Serving && r.SafeTime > w.shards[r.Shard].best.SafeTime+outOfSight && r.Timeline.End().ID != w.shards[r.Shard].timeline.End().ID
	})
	return s.heldBack
}

// consult asks the other query nodes, unless that has just been done. It waits for a silent one until the node
// is a Lease old, since links take time to open, and later for no longer than a report can bear.
func (w *Watcher) consult(ctx context.Context) {
	last := <-w.consulted
	defer func() { w.consulted <- last }()
	if monotonic.Since(last) < pollTime {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, max(pollTime, Lease-monotonic.Since(w.began)))
	defer cancel()
	w.mu.Lock()
	names, own := slices.Collect(maps.Keys(w.queryPeers)), make([]memory, len(w.shards))
	for shard := range own {
		own[shard] = w.memoryOf(shard)
	}
	w.mu.Unlock()
	settled := make(chan struct{}, len(names))
	for _, name := range names {
		w.polls.Go(func() { w.ask(name, own, sync.OnceFunc(func() { settled <- struct{}{} })) })
	}
	for range names {
		select {
		case <-settled:
		case <-ctx.Done():
		}
	}
	last = monotonic.Now()
}

// ask calls a query node until it answers. It calls settle once that is done or not worth waiting for.
// The first failure may be that of a link from before this node was back.
func (w *Watcher) ask(name string, own []memory, settle func()) {
	defer settle()
	ctx, cancel := context.WithTimeout(w.ctx, askFor)
	defer cancel()
	for first, ok := true, true; ok; first, ok = false, sleep.For(ctx, retryAfter) {
		if reply, err := w.peers.Get(name).Call(ctx, MemoryMethod, nil); err == nil {
			if theirs, err := decodeMemories(reply, w.cluster); err == nil {
				w.takeOver(theirs, own)
			}
			return
		}
		if !first {
			settle()
		}
	}
}

// takeOver recalls those of another node's memories that are later than this one's. Any other is a rival, unless
// it is of the history that this node had when it asked, and does not continue that.
func (w *Watcher) takeOver(theirs map[int]memory, asked []memory) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.makeRecords(len(theirs))
	asked = slices.Concat(asked, make([]memory, len(w.shards)-len(asked)))
	for shard := range w.shards {
		for _, m := range append([]memory{theirs[shard]}, theirs[shard].besides...) {
			if m.besides = nil; m.laterThan(w.memoryOf(shard)) {
				w.adopt(shard, m)
			} else if m.history != asked[shard].history || m.laterThan(asked[shard]) {
				w.keepRival(shard, m)
			}
		}
		if w.shards[shard].recalled.history == 0 { // the answer may be late
			w.heedRivals(shard, w.shards[shard].history, w.shards[shard].timeline)
		}
	}
}

// heedRivals reports whether a log has gone on without what some node has heard of its history, and then recalls that.
// It needs no order between memories, so it does not matter which came first.
func (w *Watcher) heedRivals(shard int, history uint64, l Timeline) bool {
	for _, m := range w.shards[shard].rivals {
		if m.history == history && l.Lacks(m.timeline) && !m.timeline.Reaches(l.End()) {
			w.adopt(shard, m)
			return true
		}
	}
	return false
}

// adopt recalls a memory in place of this node's, which becomes a rival.
func (w *Watcher) adopt(shard int, m memory) {
	own := w.memoryOf(shard)
	if own.history != m.history && own.history == w.shards[shard].witnessed.history {
		own.timeline = w.shards[shard].witnessed.timeline // it will be saved, and one store's word is not enough for that
	}
	w.keepRival(shard, own)
	w.shards[shard].recalled = m.after(w.shards[shard].witnessed)
	w.shards[shard].witnessed = w.shards[shard].recalled
}

func (w *Watcher) keepRival(shard int, m memory) {
	covered := func(o memory) bool { return o.history == m.history && m.timeline.Reaches(o.timeline.End()) }
	w.shards[shard].rivals = append(slices.DeleteFunc(w.shards[shard].rivals, covered), m)
}

// laterThan reports whether m certainly has all of another memory, and more.
func (m memory) laterThan(other memory) bool {
	if m.history == other.history {
		return m.timeline.End() != other.timeline.End() && m.timeline.Reaches(other.timeline.End())
	}
	succeeds := slices.Contains(m.left, other.history) || m.descendsFrom(other.history)
	return other.history == 0 || succeeds && !slices.Contains(other.left, m.history)
}

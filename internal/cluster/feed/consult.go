package feed

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// A query node that is new, or was down, paused or cut off, has missed writes that old disks may lack. So before it goes on, it takes
// over what the other query nodes remember. It takes only what continues its own memory, so one with a stale file stops no node that serves.
const (
	// MemoryMethod is the call by which a query node asks another what its MemoryFile should say.
	MemoryMethod = "memory"

	// outOfSight is how much of a shard's time, in ms, a node may miss without asking. Most elections take less.
	outOfSight = 2000
)

// ServeMemory answers another query node. The caller registers it under MemoryMethod.
func (w *Watcher) ServeMemory(_ context.Context, request []byte) ([]byte, error) {
	if len(request) > 0 {
		return nil, wire.ErrMalformed
	}
	return encodeMemories(w.memories(), w.cluster), nil
}

// lostSightOf reports whether a replica is far ahead of what this node has heard, and in another era, as a log that has gone back always is.
func (w *Watcher) lostSightOf(r Replica) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return r.Serving && r.Shard < len(w.shards) && r.SafeTime > w.shards[r.Shard].SafeTime+outOfSight && r.Timeline.End().ID != w.timelines[r.Shard].End().ID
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
	names := slices.Collect(maps.Keys(w.queryPeers))
	w.mu.Unlock()
	var calls sync.WaitGroup
	for _, name := range names {
		calls.Go(func() {
			peer := w.peers.Get(name)
			reply, err := peer.Call(ctx, MemoryMethod, nil)
			if err != nil { // see follow
				reply, _ = peer.Call(ctx, MemoryMethod, nil)
			}
			if theirs, err := decodeMemories(reply, w.cluster); err == nil {
				w.takeOver(theirs)
			}
		})
	}
	calls.Wait()
	last = monotonic.Now()
}

// takeOver holds replicas to those of another node's memories that are later than this one's.
func (w *Watcher) takeOver(theirs map[int]memory) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for shard := range w.shards {
		if m := theirs[shard]; m.laterThan(w.memoryOf(shard)) {
			w.recalled[shard] = m.after(w.witnessed[shard])
			w.witnessed[shard] = w.recalled[shard]
		}
	}
}

// laterThan reports whether m certainly has all of another memory, and more.
func (m memory) laterThan(other memory) bool {
	if m.history == other.history {
		return m.timeline.End() != other.timeline.End() && m.timeline.Reaches(other.timeline.End())
	}
	return other.history == 0 || slices.Contains(m.left, other.history) && !slices.Contains(other.left, m.history)
}

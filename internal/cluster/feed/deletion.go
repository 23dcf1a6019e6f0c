package feed

import (
	"context"
	"fmt"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
)

// LastDeletion returns the stamp at which a shard last deleted series, or 0, and when this
// node first heard of that. It waits until the node has heard the shard's log up to a stamp.
func (w *Watcher) LastDeletion(ctx context.Context, shard int, through int64) (stamp int64, heard time.Time, err error) {
	for gap := time.Millisecond; ; gap = min(2*gap, retryAfter) {
		w.mu.Lock()
		best, heard := w.shards[shard].best, w.shards[shard].deletionHeardAt
		if best.SafeTime >= through {
			w.mu.Unlock()
			return best.DeletedAt, heard, nil
		}
		w.pollHolders(shard)
		w.mu.Unlock()
		if !sleep.For(ctx, gap) {
			return 0, time.Time{}, fmt.Errorf("no store has lately told this node of shard %d: see `fanout status`", shard)
		}
	}
}

// Generation is that of the next View.
func (w *Watcher) Generation() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.generation
}

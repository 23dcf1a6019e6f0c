package ingest

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// The other shards delete only on the deciding shard's word, but a restore takes that shard back to before it. Its samples
// of those hours are kept for a day, since the others may be restored too. Until then a raise of retention must not show them.

// expiryTimeout is short, since a raise may be urgent. A shard that does not answer is left out.
const expiryTimeout = 2 * time.Second

// checkRaise refuses a retention that would show hours which only the deciding shard has.
func (r *Router) checkRaise(ctx context.Context, retention time.Duration) error {
	if r.version() < version.V3 {
		return nil
	}
	deciding, ok := r.expiryOf(ctx, settings.DecidingShard)
	if !ok || deciding.Oldest >= deciding.HiddenBefore {
		return nil
	}
	var mu sync.Mutex
	var calls sync.WaitGroup
	deleted := int64(math.MinInt64)
	for shard := range r.splits.Layout().All() {
		calls.Go(func() {
			if x, ok := r.expiryOf(ctx, shard); ok && x.SettingsVersion >= deciding.SettingsVersion { // An earlier raise moves it back.
				mu.Lock()
				defer mu.Unlock()
				deleted = max(deleted, x.DeletedBefore)
			}
		})
	}
	calls.Wait()
	if deciding.Oldest >= deleted {
		return nil
	}
	if deciding, ok = r.expiryOf(ctx, settings.DecidingShard); !ok || deciding.Oldest >= deleted { // It may have given its word just now.
		return nil
	}
	most := time.Duration(deciding.Retention+max(deciding.HiddenBefore-deleted, 0)) * time.Millisecond
	if retention <= most {
		return nil
	}
	return failure.New(failure.BadData, "shard 0 has samples from before %s, as after a restore, and other shards have deleted theirs. Queries would see only its series, so nothing was changed: "+
		"restore the other shards too if a backup has them, or raise --retention to at most %s now, and further once shard 0 has run for a day", time.UnixMilli(deleted).UTC().Format(time.RFC3339), model.Duration(most))
}

// expiryOf asks all of a shard's stores, and returns its leader's answer.
func (r *Router) expiryOf(ctx context.Context, shard int) (found write.Expiry, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, expiryTimeout)
	defer cancel()
	var first sync.Once
	var calls sync.WaitGroup
	for _, name := range r.holders(shard) {
		calls.Go(func() {
			if x, err := write.AskExpiry(ctx, r.peers.Apart(name), shard); err == nil {
				first.Do(func() { found, ok = x, true })
				cancel()
			}
		})
	}
	calls.Wait()
	return found, ok
}

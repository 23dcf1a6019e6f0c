package admin

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// This file serves a cluster that is still at version 3, whose reads cannot hide the hours that only some shards have (feed.Unevenness).
// The other shards delete only on the deciding shard's word, but a restore takes that shard back to before it. Restored shards
// then keep those hours for a day, since the others may be restored too. Until then a raise of retention must not show them.

// expiryTimeout is short, since a raise may be urgent. A shard that does not answer is left out, unless it decides.
const expiryTimeout = 2 * time.Second

// checkRaise refuses a retention that would show hours which only restored shards have.
func (c *Client) checkRaise(ctx context.Context, retention time.Duration) error {
	var mu sync.Mutex
	var calls sync.WaitGroup
	all := map[int]write.Expiry{}
	for shard := range c.leaders.Splits.Layout().All() {
		calls.Go(func() {
			if x, ok := c.awaitExpiry(ctx, shard, expiryTimeout); ok {
				mu.Lock()
				defer mu.Unlock()
				all[shard] = x
			}
		})
	}
	calls.Wait()

	// It is asked last, since it may have given its word just now.
	deciding, ok := c.awaitExpiry(ctx, settings.DecidingShard, electionPatience)
	if !ok {
		return failure.New(failure.Unavailable, "shard 0 has the settings, and has no leader in reach, so nothing was changed")
	}
	all[settings.DecidingShard] = deciding
	deleted, oldest, keeper := int64(math.MinInt64), int64(math.MaxInt64), 0
	for _, shard := range slices.Sorted(maps.Keys(all)) {
		x := all[shard]
		if x.SettingsVersion >= deciding.SettingsVersion { // An earlier raise moves it back.
			deleted = max(deleted, x.DeletedBefore)
		}
		if kept := max(x.Oldest, deciding.Floor); kept < oldest { // It obeys that before it is raised.
			oldest, keeper = kept, shard
		}
	}
	most := time.Duration(deciding.Retention+max(deciding.HiddenBefore-deleted, 0)) * time.Millisecond
	if oldest >= min(deleted, deciding.HiddenBefore) || retention <= most {
		return nil
	}
	return failure.New(failure.BadData, "shard %d has samples from before %s, as after a restore, and other shards have deleted theirs. Queries would see only some series, so nothing was changed: "+
		"restore the other shards too if a backup has them, or raise --retention to at most %s now, and further once that shard has run for a day", keeper, time.UnixMilli(deleted).UTC().Format(time.RFC3339), model.Duration(most))
}

// awaitExpiry is expiryOf for a shard that may be electing its leader.
func (c *Client) awaitExpiry(ctx context.Context, shard int, patience time.Duration) (found write.Expiry, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for ; ctx.Err() == nil; sleep.For(ctx, leader.ProbeInterval) {
		if found, ok = c.expiryOf(ctx, shard); ok {
			break
		}
	}
	return found, ok
}

// expiryOf asks all of a shard's stores, and returns its leader's answer.
func (c *Client) expiryOf(ctx context.Context, shard int) (found write.Expiry, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, expiryTimeout)
	defer cancel()
	var first sync.Once
	var calls sync.WaitGroup
	for _, name := range c.leaders.Holders(shard) {
		calls.Go(func() {
			if x, err := write.AskExpiry(ctx, c.leaders.Peers.Apart(name), shard); err == nil {
				first.Do(func() { found, ok = x, true })
				cancel()
			}
		})
	}
	calls.Wait()
	return found, ok
}

package admin

import (
	"context"
	"time"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

const cutPeriod, cutTimeout = 20 * time.Second, 15 * time.Second

// KeepCutting has the shards delete the samples that the retention of a tenant or a selector has hidden for a day. It first
// makes sure that no filter loses sight of HA senders' series by this node's flags. It returns when ctx ends.
func (c *Client) KeepCutting(ctx context.Context, w *feed.Watcher) {
	for sleep.For(ctx, cutPeriod) {
		try, cancel := context.WithTimeout(ctx, cutTimeout)
		if err := c.cutDue(try, w); err != nil && ctx.Err() == nil {
			c.logger.Debug("cannot tell which expired samples to delete, and will try again", "err", err)
		}
		cancel()
	}
}

// cutDue adds the cut that the deciding shard takes to be due to the settings. It waits until all shards go by the same ones:
// a deciding shard that has been restored may have yet to hear that a retention was raised.
func (c *Client) cutDue(ctx context.Context, w *feed.Watcher) error {
	heard := w.Settings()
	if !heard.Retentions.Differ() || !allGoBy(w, heard.Version) {
		return nil
	}
	if next, _, err := heard.Decide(heard, settings.Wish{HA: c.ha}, w.Wall()); err == nil && next != heard {
		c.logger.Warn("a retention filter names a replica label, which filters do not see in HA senders' series, so another is added for those: see `fanout settings`")
		return c.Grant(ctx, w, settings.Wish{})
	}
	deciding := c.leaders.To(settings.DecidingShard)
	name, err := deciding.Seek(ctx, "")
	if err != nil {
		return err
	}
	due, err := write.AskDueCut(ctx, deciding.At(name))
	if err != nil || due.Horizons == "" || due.SettingsVersion != heard.Version {
		return err
	}
	horizons, err := due.Horizons.Decode()
	if err != nil {
		return err
	}
	decided, changed, err := c.decideSettings(ctx, w, settings.Wish{}, func(s settings.Settings) settings.Settings {
		if s.Version == heard.Version { // Or else a retention may have been raised meanwhile.
			s.Retentions = s.Retentions.WithCuts(horizons, due.DeletedBefore)
		}
		return s
	})
	if changed && decided.Retentions.Cuts != heard.Retentions.Cuts {
		c.logger.Info("the shards now delete what the retentions of tenants and selectors have hidden for a day")
	}
	return err
}

// allGoBy reports whether each shard has a fit replica, all of those have some version of the settings, and no replica has a later one.
func allGoBy(w *feed.Watcher, version uint64) bool {
	for _, s := range w.Stores() {
		for _, r := range s.Shards {
			if s.Reachable && r.SettingsVersion > version {
				return false
			}
		}
	}
	return len(shardsBehind(w, version)) == 0
}

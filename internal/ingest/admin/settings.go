package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/upgrade"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// A SettingsChange is what an operator asks for. What it leaves empty stays as it is.
type SettingsChange struct {
	Values        settings.Values
	ConfirmGaps   bool  // those that the shards report
	AcceptPartial *bool // whether reads show the hours that only some shards have now
	Tenant        string
	StoreRules    bool
	Limits        settings.LimitsChange
	Retentions    retention.Change

	User, Client string         // who asks, and from where
	Files        settings.Files // as of now, if ConcernsFiles
}

// ConcernsFiles reports whether the outcome depends on the query nodes' overrides.
func (c SettingsChange) ConcernsFiles() bool {
	return c.Values[settings.RetentionName] > 0 || c.Tenant != "" || len(c.Retentions.Tenants) > 0
}

// ChangeSettings changes some of the cluster's settings. It returns once every replica that is
// in step with its shard goes by them. The others follow when they catch up.
func (c *Client) ChangeSettings(ctx context.Context, w *feed.Watcher, change SettingsChange) (settings.Settings, error) {
	var confirmed int64
	if change.ConfirmGaps {
		confirmed = lastGapEnd(w.Stores())
		if ahead := time.UnixMilli(confirmed).Sub(w.Wall()); ahead > gapLeeway {
			return settings.Settings{}, failure.New(failure.Unavailable, "the gap ends %s ahead of this node's clock, so nothing was changed: set the clocks right first", ahead.Round(time.Second))
		}
	}
	if next := w.Settings().With(change.Values); next.LateWindow < w.Settings().LateWindow && next.Validate() == nil {
		if err := c.setAside.StoreBefore(ctx, next.LateWindow); err != nil {
			return settings.Settings{}, err
		}
	}
	if now := w.Settings(); now.Version > 0 && now.ClusterVersion < version.V4 {
		if !change.Retentions.IsZero() {
			return settings.Settings{}, failure.New(failure.BadData, "the retention of a tenant or a selector needs cluster version %d, so nothing was changed: run `fanout upgrade --finish` first", version.V4)
		}
		for _, name := range []string{"exemplar-memory", settings.LocalRetentionName, settings.PlacementName, settings.HAHistoryName} {
			if value, given := change.Values[name]; given && value != now.Values()[name] {
				return settings.Settings{}, failure.New(failure.BadData, "--%s needs cluster version %d, so nothing was changed: run `fanout upgrade --finish` first", name, version.V4)
			}
			delete(change.Values, name)
		}
	}
	if now, next := w.Settings(), w.Settings().With(change.Values); now.ClusterVersion < version.V4 && next.Retention > now.Retention && next.Validate() == nil {
		if err := c.checkRaise(ctx, next.Retention); err != nil {
			return settings.Settings{}, err
		}
	}
	uneven := w.View().Uneven
	wish := settings.Wish{User: change.User, Client: change.Client, Cluster: time.Duration(change.Values[settings.RetentionName]), Change: change.Retentions, Files: change.Files}
	return c.editSettings(ctx, w, wish, func(s settings.Settings) settings.Settings {
		s.ConfirmedThrough = cmp.Or(confirmed, s.ConfirmedThrough)
		switch {
		case change.AcceptPartial == nil:
		case !*change.AcceptPartial:
			s.PartialBefore = 0
		case uneven != nil:
			s.PartialBefore = max(s.PartialBefore, uneven.Before)
		}
		s.Tenant = cmp.Or(change.Tenant, s.Tenant)
		s.TenantLimits = s.TenantLimits.With(change.Limits)
		s.StoresRules = s.StoresRules || change.StoreRules
		return s.With(change.Values)
	})
}

// RaiseVersion is ChangeSettings for the cluster version. The caller has made sure that every node can run v.
func (c *Client) RaiseVersion(ctx context.Context, w *feed.Watcher, v version.Cluster) error {
	_, err := c.editSettings(ctx, w, settings.Wish{}, func(s settings.Settings) settings.Settings {
		if s.ClusterVersion < version.V5 && v >= version.V5 {
			s.PartialBefore = max(s.PartialBefore, w.GuessedBefore())
		}
		s.ClusterVersion = max(s.ClusterVersion, v)
		return s
	})
	return err
}

// RaiseExemplarMemory is ChangeSettings for that setting, and never lowers it. The cluster must have reached version 4.
func (c *Client) RaiseExemplarMemory(ctx context.Context, w *feed.Watcher, bytes int64) error {
	_, err := c.editSettings(ctx, w, settings.Wish{}, func(s settings.Settings) settings.Settings {
		s.ExemplarMemory = max(s.ExemplarMemory, bytes)
		return s
	})
	return err
}

// KeepVersion finishes an upgrade again whenever a restore has taken the stores back to before it, since this node cannot
// follow them there, and a new one would. It returns when ctx ends.
func (c *Client) KeepVersion(ctx context.Context, w *feed.Watcher, current func() *topology.Topology) {
	for ; ctx.Err() == nil; sleep.For(ctx, versionPeriod) {
		own, s := c.leaders.Peers.Version().Get(), w.Settings()
		if s.Version == 0 || own <= max(s.ClusterVersion, version.Oldest) {
			continue
		}
		try, cancel := context.WithTimeout(ctx, versionTimeout)
		if upgrade.Ask(try, c.leaders.Peers, current().Nodes).CanReturnTo(own) && c.RaiseVersion(try, w, own) == nil {
			c.logger.Warn("the stores had gone back to before an upgrade, which has been finished again", "clusterVersion", own)
		}
		cancel()
	}
}

const versionPeriod, versionTimeout = 2 * time.Second, 30 * time.Second

// editSettings is decideSettings, and then waits for the shards to adopt the result.
func (c *Client) editSettings(ctx context.Context, w *feed.Watcher, wish settings.Wish, edit func(settings.Settings) settings.Settings) (settings.Settings, error) {
	decided, changed, err := c.decideSettings(ctx, w, wish, edit)
	if err != nil {
		return decided, err
	}
	return decided, awaitAdoption(ctx, w, decided.Version, changed)
}

// ClaimTenant makes a tenant the cluster's, unless the cluster has one. It returns the settings that then hold.
func (c *Client) ClaimTenant(ctx context.Context, w *feed.Watcher, tenant string, files settings.Files) (settings.Settings, error) {
	decided, _, err := c.decideSettings(ctx, w, settings.Wish{Files: files}, func(s settings.Settings) settings.Settings {
		s.Tenant = cmp.Or(s.Tenant, tenant)
		return s
	})
	return decided, err
}

// Grant has the deciding shard commit what follows from a wish, and does not wait for the other shards.
func (c *Client) Grant(ctx context.Context, w *feed.Watcher, wish settings.Wish) error {
	_, _, err := c.decideSettings(ctx, w, wish, func(s settings.Settings) settings.Settings { return s })
	return err
}

// RecordTenants sets HasTenants.
func (c *Client) RecordTenants(ctx context.Context, w *feed.Watcher) error {
	_, _, err := c.decideSettings(ctx, w, settings.Wish{}, func(s settings.Settings) settings.Settings {
		s.HasTenants = true
		return s
	})
	return err
}

// decideSettings has the deciding shard commit an edit of the settings, and the retentions of a wish. Nothing else proposes any.
//
// A change is a compare-and-swap on the version. If another change gets in first, the edit
// is made again on top of it, so neither is lost.
func (c *Client) decideSettings(ctx context.Context, w *feed.Watcher, wish settings.Wish, edit func(settings.Settings) settings.Settings) (_ settings.Settings, changed bool, _ error) {
	if w.Settings().Version == 0 {
		return settings.Settings{}, false, failure.New(failure.Unavailable, "no store has told this node the cluster's settings yet: try again")
	}
	// What this node has heard may be of a history that has just been given up, so it asks. No change has version 1.
	question := settings.Defaults()
	question.Version = 1
	current, err := c.proposeSettings(ctx, question)
	if err != nil {
		return current, false, err
	}
	_, now := w.Clocks()
	wish.HA = c.ha
	for announced := map[settings.Notice]bool{}; ; {
		next, shortened, invalid := current.Decide(edit(current), wish, now)
		if next != current {
			next.Version++
			changed = true
		}
		for _, n := range shortened { // first, since this node may never learn the outcome
			if !announced[n] {
				announced[n] = true
				c.announce(n, wish.Client, next, now)
			}
		}
		// Even settings that seem to be current already are proposed, since only the deciding shard's
		// log can confirm that.
		decided, err := c.proposeSettings(ctx, next)
		switch {
		case err != nil:
			return decided, false, err
		case decided != next:
			current = decided
		case invalid != nil:
			return decided, false, failure.New(failure.BadData, "%w", invalid)
		default:
			return decided, changed, nil
		}
	}
}

// gapLeeway is how far past this node's wall clock a gap may end, since clocks differ a little.
const gapLeeway = 5 * time.Second

func lastGapEnd(stores []feed.StoreStatus) (end int64) {
	for _, s := range stores {
		for _, r := range s.Gaps() {
			end = max(end, r.GapEnd)
		}
	}
	return end
}

const proposalTimeout = 2 * time.Second

// proposeSettings tries until a leader of the deciding shard has committed the proposal.
func (c *Client) proposeSettings(ctx context.Context, s settings.Settings) (decided settings.Settings, err error) {
	deciding := c.leaders.To(settings.DecidingShard)
	for {
		var name string
		if name, err = deciding.Seek(ctx, ""); err == nil {
			attempt, cancel := context.WithTimeout(ctx, proposalTimeout)
			decided, err = write.ProposeSettings(attempt, deciding.At(name), s)
			cancel()
		}
		if err == nil {
			return decided, nil
		}
		if sleep.For(ctx, leader.ProbeInterval); ctx.Err() != nil {
			return decided, failure.New(failure.Unavailable, "the settings may or may not have changed, so try again: %w", err)
		}
	}
}

// awaitAdoption returns once every shard has a fit replica, all fit replicas have
// adopted a version, and no query node can answer without knowing that.
func awaitAdoption(ctx context.Context, w *feed.Watcher, version uint64, changed bool) error {
	for lately := changed; ; lately = true {
		behind := shardsBehind(w, version)
		if len(behind) == 0 {
			if lately {
				sleep.For(ctx, feed.Lease)
			}
			return nil
		}
		if sleep.For(ctx, leader.ProbeInterval); ctx.Err() != nil {
			return failure.New(failure.Unavailable, "the settings have changed, but shards %v will adopt them only when they take writes again", behind)
		}
	}
}

func shardsBehind(w *feed.Watcher, version uint64) (behind []int) {
	type replica struct {
		store string
		shard int
	}
	adopted := map[replica]bool{}
	for _, s := range w.Stores() {
		for _, r := range s.Shards {
			adopted[replica{s.Name, r.Shard}] = r.SettingsVersion >= version
		}
	}
	for shard, holders := range w.View().All() {
		fit := func(h feed.Holder) bool { return h.Fit }
		lags := func(h feed.Holder) bool { return h.Fit && !adopted[replica{h.Store, shard}] }
		if !slices.ContainsFunc(holders, fit) || slices.ContainsFunc(holders, lags) {
			behind = append(behind, shard)
		}
	}
	return behind
}

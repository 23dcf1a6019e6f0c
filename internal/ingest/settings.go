package ingest

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// ChangeSettings gives new values to some of the cluster's settings, and may
// confirm the gaps that the shards report. It returns once every replica that is
// in step with its shard goes by them. The others follow when they catch up.
func (r *Router) ChangeSettings(ctx context.Context, w *feed.Watcher, values settings.Values, confirmGaps bool) (settings.Settings, error) {
	var confirmed int64
	if confirmGaps {
		confirmed = lastGapEnd(w.Stores())
		if ahead := time.UnixMilli(confirmed).Sub(w.Wall()); ahead > gapLeeway {
			return settings.Settings{}, failure.New(failure.Unavailable, "the gap ends %s ahead of this node's clock, so nothing was changed: set the clocks right first", ahead.Round(time.Second))
		}
	}
	return r.editSettings(ctx, w, func(s settings.Settings) settings.Settings {
		s.ConfirmedThrough = cmp.Or(confirmed, s.ConfirmedThrough)
		return s.With(values)
	})
}

// RaiseVersion is ChangeSettings for the cluster version. The caller has made sure that every node can run v.
func (r *Router) RaiseVersion(ctx context.Context, w *feed.Watcher, v version.Cluster) error {
	_, err := r.editSettings(ctx, w, func(s settings.Settings) settings.Settings {
		s.ClusterVersion = max(s.ClusterVersion, v)
		return s
	})
	return err
}

// editSettings is a compare-and-swap on the settings' version. If another operator's change gets
// in first, this one is made again on top of it, so neither is lost.
func (r *Router) editSettings(ctx context.Context, w *feed.Watcher, edit func(settings.Settings) settings.Settings) (settings.Settings, error) {
	if w.Settings().Version == 0 {
		return settings.Settings{}, failure.New(failure.Unavailable, "no store has told this node the cluster's settings yet: try again")
	}
	// What this node has heard may be of a history that has just been given up, so it asks. No change has version 1.
	question := settings.Defaults()
	question.Version = 1
	current, err := r.proposeSettings(ctx, question)
	if err != nil {
		return current, err
	}
	for {
		next := edit(current)
		invalid := next.Validate()
		if invalid != nil {
			next = current
		} else if next != current {
			next.Version++
		}
		// Even settings that seem to be current already are proposed, since only the deciding shard's
		// log can confirm that.
		decided, err := r.proposeSettings(ctx, next)
		switch {
		case err != nil:
			return decided, err
		case decided != next:
			current = decided
		case invalid != nil:
			return decided, failure.New(failure.BadData, "%w", invalid)
		default:
			return decided, awaitAdoption(ctx, w, decided.Version, decided != current)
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

// proposeSettings tries until a leader of the deciding shard has committed the proposal.
func (r *Router) proposeSettings(ctx context.Context, s settings.Settings) (decided settings.Settings, err error) {
	deciding := &shardQueue{router: r, shard: settings.DecidingShard}
	for {
		var leader string
		if leader, err = deciding.seekLeader(ctx, ""); err == nil {
			attempt, cancel := context.WithTimeout(ctx, 2*shortestAttempt)
			decided, err = write.ProposeSettings(attempt, r.peers.Apart(leader), s)
			cancel()
		}
		if err == nil {
			return decided, nil
		}
		if sleep(ctx, probeInterval); ctx.Err() != nil {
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
				sleep(ctx, feed.Lease)
			}
			return nil
		}
		if sleep(ctx, probeInterval); ctx.Err() != nil {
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
	for shard, holders := range w.View().Shards {
		fit := func(h feed.Holder) bool { return h.Fit }
		lags := func(h feed.Holder) bool { return h.Fit && !adopted[replica{h.Store, shard}] }
		if !slices.ContainsFunc(holders, fit) || slices.ContainsFunc(holders, lags) {
			behind = append(behind, shard)
		}
	}
	return behind
}

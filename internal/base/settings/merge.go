package settings

import (
	"cmp"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/retention"
)

// A restore or a recovery takes the deciding shard back to earlier settings, while other shards may run on with later ones.
// This file is the one place that merges the two.

// A Fork says where the deciding shard's settings have left their former history.
type Fork struct {
	History uint64 // of that shard, when it last changed them
	After   uint64 // the last version that it has from an earlier history
}

// WentBackFrom reports whether other, which some shard has, cannot have come before the deciding shard's s.
func (s Settings) WentBackFrom(other Settings) bool {
	overtaken := other.Fork != s.Fork && other.Version > s.Fork.After // by changes that were made before that shard asked
	return s.Brief() != other.Brief() && s.Version <= other.Version || other.Version > 0 && other.ClusterVersion > s.ClusterVersion ||
		len(other.Retentions.CutsBeyond(s.Retentions)) > 0 || overtaken && s.merged(other) != s
}

// Succeeding returns s in a version that follows other, which a shard has from before the deciding shard was restored or
// recovered. That shard has lost nothing, so its samples must not expire, be sealed, leave its disk or change their owner
// because of that. Nor can it go back to an earlier cluster version.
func (s Settings) Succeeding(other Settings) Settings {
	s = s.merged(other)
	s.Version = max(s.Version, other.Version) + 1
	return s
}

// merged says what becomes of each setting. A test fails for a field that is missing here.
func (s Settings) merged(other Settings) Settings {
	name := cmp.Or(other.Tenant, s.Tenant)
	heir := Settings{Tenant: name}.Heir()
	own, others := s.Rules().Renamed(heir), other.Rules().Renamed(heir)
	longer := retention.Longer(own.Policy, own.Cluster, others.Policy, others.Cluster)
	both := Settings{
		Retention:      max(s.Retention, other.Retention),
		Retentions:     s.Retentions.WithPolicy(longer).WithCuts(other.Retentions.CutSoFar(), other.Retentions.cutsAfter),
		LateWindow:     max(s.LateWindow, other.LateWindow),
		LocalRetention: mergedLocalRetention(s.LocalRetention, other.LocalRetention),
		ExemplarMemory: mergedExemplarMemory(s.ExemplarMemory, other.ExemplarMemory),
		HAHistory:      max(s.HAHistory, other.HAHistory),
		Placement:      cmp.Or(other.Placement, s.Placement),
		Tenant:         name,
		HasRows:        s.HasRows || other.HasRows,
		HasTenants:     s.HasTenants || other.HasTenants,
		StoresRules:    s.StoresRules || other.StoresRules,
		ClusterVersion: max(s.ClusterVersion, other.ClusterVersion),

		// Limits go back with the deciding shard.
		MaxSeries: s.MaxSeries, MaxSeriesPerJob: s.MaxSeriesPerJob, MaxSeriesPerMetric: s.MaxSeriesPerMetric,
		SeriesIdleAfter: s.SeriesIdleAfter, TenantLimits: s.TenantLimits,
		// So do an operator's words on gaps and partial hours, of which the restore has made new ones.
		ConfirmedThrough: s.ConfirmedThrough, PartialBefore: s.PartialBefore,
		// These tell of that shard's own past.
		Version: s.Version, Fork: s.Fork, Floors: s.Floors, FoundedAt: s.FoundedAt, BornWithRows: s.BornWithRows,
	}
	notices := s.noticesFor(heir)
	for _, n := range other.noticesFor(heir) {
		if !slices.Contains(notices, n) && n.HoldsIn(both.Rules()) {
			notices = append(notices, n)
		}
	}
	both.notices = encodeNotices(notices[:min(len(notices), mostNotices)])
	return both
}

// mergedLocalRetention is the longer, unless the bucket has been switched on or off since the earlier.
func mergedLocalRetention(earlier, later time.Duration) time.Duration {
	if later == 0 {
		return 0
	}
	return max(earlier, later)
}

func mergedExemplarMemory(a, b int64) int64 {
	if cmp.Or(b, DefaultExemplarMemory) > cmp.Or(a, DefaultExemplarMemory) {
		return b
	}
	return a
}

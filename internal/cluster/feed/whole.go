package feed

import (
	"fmt"
	"math"
	"time"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
)

// An Unevenness says that some shards have deleted hours which others still have, as when only those others were restored.
// If retention covers such hours, a read of them would find only some of the series. So reads go back only
// as far as every shard is whole, until all shards lack the same hours or an operator accepts the difference.
type Unevenness struct {
	Before          int64             // the latest time before which any shard has ever deleted samples
	Lacking, Having topology.ShardSet // the shards that have deleted up to that time, and the others
}

// unevenness returns nil unless the shards differ in hours that a view's retention covers.
func (w *Watcher) unevenness(v *View) *Unevenness {
	if w.settings.ClusterVersion < version.V4 { // Stores of release 0.3.0 do not report it.
		return nil
	}
	u := Unevenness{Before: math.MinInt64}
	for shard := range v.Layout.All() {
		u.Before = max(u.Before, w.shards[shard].best.LacksBefore)
	}
	if u.Before <= max(v.HiddenBefore, w.settings.PartialBefore) {
		return nil
	}
	for shard := range v.Layout.All() {
		switch best := &w.shards[shard].best; {
		case best.SafeTime == math.MinInt64: // No read begins until it is heard.
		case best.LacksBefore == u.Before:
			u.Lacking.Add(shard)
		default:
			u.Having.Add(shard)
		}
	}
	if u.Having.Len() == 0 || w.guessedBefore() >= u.Before {
		return nil
	}
	return new(u)
}

func (u *Unevenness) String() string {
	return fmt.Sprintf("samples from before %s are hidden, since retention has deleted them from %s but not from %s, as after a restore of only some shards: "+
		"restore the others too, or run `fanout settings --%s` to see the series that are left",
		time.UnixMilli(u.Before).UTC().Format(time.RFC3339), nameShards(u.Lacking), nameShards(u.Having), settings.AcceptPartial)
}

// Warnings returns those for a read of the samples from mint on.
func (v *View) Warnings(mint int64) []string {
	if v.Uneven == nil || mint >= v.Uneven.Before {
		return nil
	}
	return []string{v.Uneven.String()}
}

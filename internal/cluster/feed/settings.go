package feed

import (
	"time"

	"github.com/fanoutdb/fanout/internal/base/settings"
)

// heardSettings are the cluster's settings as a query node knows them: those of the deciding shard, in its present history.
type heardSettings struct {
	settings.Settings
	history uint64
}

// take notes the settings of a replica of the deciding shard that serves. Versions are compared only within a history.
func (h *heardSettings) take(s settings.Settings, history uint64) {
	if s.IsBrief() && s == h.Brief() {
		s = h.Settings
	}
	if s.Version > 0 && !s.IsBrief() && (history != h.history || s.Version > h.Version) {
		*h = heardSettings{s, history}
	}
}

// settingsWait is the longest that reads wait for the shards to agree on the settings after a restore. That takes
// each of them a leader, and one that has none must not fail reads for good.
const settingsWait = 5 * time.Second

// A settingsDoubt begins when a shard has another history, and ends when all shards go by the same settings. Until then a
// restored shard may have a shorter retention than the cluster, and reads would hide samples by it.
type settingsDoubt struct {
	histories uint64    // as in View
	since     time.Time // zero once it has ended
}

// reviewSettings tells a view that is being built whether reads should wait for that.
func (w *Watcher) reviewSettings(v *View, now time.Time) {
	d := &w.settingsDoubt
	if d.histories != v.Histories {
		*d = settingsDoubt{v.Histories, now}
	}
	if d.since.IsZero() {
		return
	}
	if !now.Before(v.leased) { // Some shard has yet to serve.
		d.since = now
		return
	}
	versions := map[int]uint64{}
	for _, s := range w.stores {
		for i := range s.replicas {
			if r := &s.replicas[i]; now.Before(s.leased) && r.Serving && !r.outvoted && !r.strays {
				versions[r.Shard] = max(versions[r.Shard], r.SettingsVersion)
			}
		}
	}
	for _, version := range versions {
		v.awaitsSettings = v.awaitsSettings || version > 0 && version != w.settings.Version && now.Sub(d.since) < settingsWait
	}
	if !v.awaitsSettings {
		d.since = time.Time{}
	}
}

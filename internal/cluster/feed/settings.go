package feed

import "github.com/fanoutdb/fanout/internal/base/settings"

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

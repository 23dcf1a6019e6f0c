package ha

import (
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// In cluster version 2 a job's alerts share a family. From version 3 on each alertname has its own, which starts without turns.
// An alert can so change hands without a handover, and this file sweeps what its former holder has left.

func (f *Family) hasAlerts() bool {
	return strings.HasPrefix(samples.KeyValue(f.Key, model.MetricNameLabel), AlertsPrefix)
}

// sweepFormerAlerts ends those alerts of a target of version 2 that no sender goes on with, once each has had the time to.
func (b *Book) sweepFormerAlerts(f *Family, tg *Target) {
	held, now := lastOf(tg.Live), b.state.Stamp
	if held == nil || len(tg.Members) == 1 || !tg.isCurrent(now) || !f.hasAlerts() {
		return
	}
	pace := tg.cadence(held.Last)
	at, armed := held.Through+pace.interval+1, now+pace.takeover()+pace.patience()
	tg.Sweeps = append(tg.Sweeps, &Sweep{After: held.Through, At: at, Until: at + Lookback, Paced: true, Armed: armed, Due: armed + sweepDelay})
}

// sweepFormerHolder sweeps before an alert's first turn, if a twin held it in version 2.
func (h *hearing) sweepFormerHolder(f *Family, s scrape) {
	tg := s.target
	if h.asV2() || len(tg.Live) == 0 || tg.Live[0].From != s.t || !f.hasAlerts() {
		return
	}
	former := h.state.Families[xxhash.Sum64(filter(f.Key, func(name string) bool { return name != model.AlertNameLabel }))]
	if former == f {
		return
	}
	for _, old := range former.GetTargets() {
		if name := samples.KeyValue(old.Labels, model.AlertNameLabel); name != "" && name != samples.KeyValue(f.Key, model.AlertNameLabel) {
			continue
		}
		if held := lastOf(old.Live); held.rivals(s.member.Sender) && old.member(s.member.Sender) != nil && s.t < held.Last+Lookback {
			h.arm(tg, &Sweep{After: min(held.Through, s.t-2), At: s.t - 1, Until: s.t + Lookback})
		}
	}
}

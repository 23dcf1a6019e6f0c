package feed

import (
	"time"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings"
)

// heardRetention is what reads hide of the series whose retention is not the longest.
type heardRetention struct {
	basis   retentionBasis
	present *retention.Present
}

type retentionBasis struct {
	settings             settings.Settings
	minute, hiddenBefore int64
}

// MayBeCold reports whether samples from some time on may be in the bucket.
func (v *View) MayBeCold(mint int64) bool {
	return v.LocalRetention > 0 && mint < v.Present-v.LocalRetention
}

// presentRetention returns that for a view. Like the shards, it leaves out of a sample's age any time that only some clocks vouch for.
// The horizon moves once an hour, since each move invalidates the cached steps that read that hour.
func (w *Watcher) presentRetention(v *View) *retention.Present {
	s := w.settings.Settings
	if s.Retentions == (settings.Retentions{}) {
		return nil
	}
	doubted := v.Ahead
	for _, store := range w.stores {
		for i := range store.replicas {
			if r := &store.replicas[i]; r.Serving && r.GapEnd > s.ConfirmedThrough {
				doubted = max(doubted, r.Gap)
			}
		}
	}
	now := max(v.Present, 0) - doubted
	if basis := (retentionBasis{s, now - now%time.Minute.Milliseconds(), v.HiddenBefore}); basis != w.retention.basis {
		w.retention = heardRetention{basis, retention.NewPresent(s.Horizon(basis.minute, time.Hour), s.Retentions.CutSoFar(), v.HiddenBefore)}
	}
	return w.retention.present
}

package feed

import (
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/cluster/feed/backlogs"
)

// Reached notes that the shards have taken a sender's request. queue comes up again in that sender's later requests.
func (w *Watcher) Reached(tenant string, queue uint64, newest int64) {
	if tenant == "" && newest > w.now().Add(-settings.MinLateWindow).UnixMilli() {
		return
	}
	if w.backlogs.Reached(w.sealing(), tenant, queue, newest) {
		w.noteBacklog()
	}
}

// HeldBack notes that a sender got a 503 for its tenant's rate.
func (w *Watcher) HeldBack(tenant string) {
	if w.backlogs.HeldBack(w.sealing(), tenant) {
		w.noteBacklog()
	}
}

func (w *Watcher) sealing() backlogs.Sealing {
	earlier, _ := w.Clocks()
	return backlogs.Sealing{Now: earlier.UnixMilli(), Seal: w.View().Seal, Window: w.Settings().LateWindow.Milliseconds()}
}

func (w *Watcher) noteBacklog() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.wake()
	w.backlog = max(w.backlog, w.shardsClock())
}

package ha

import (
	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A Prometheus that restarts has no stale markers for the series that ended meanwhile, so its rules go on reading them for the lookback.
// Those results are echoes. They last in a standby, but would count beside the results that have replaced them.

// noteSkip takes in the step that a sender's up has made. A target that had failed or gone shows no restart.
func (h *hearing) noteSkip(s scrape, step int64) {
	if !h.asV2() && s.skips(step) && s.member.Down == 0 && s.t+s.interval > h.sender.Skipped.GetThrough() {
		h.sender.Skipped = &Span{From: s.t - step, Through: s.t + s.interval}
	}
}

// isEcho reports whether a sample at t is a rule's result that the holder ended while the sender was restarting, within the lookback.
func (a appeal) isEcho(hash uint64, t int64) bool {
	skipped := a.senders[a.plea.Sender].GetSkipped()
	if skipped == nil || !FromRule(samples.KeyValue(a.family.Key, model.MetricNameLabel)) {
		return false
	}
	held := a.holderAt(t)
	end, ended := a.target.member(held.GetSender()).GetPast().GetEnds()[hash]
	return ended && held.Last >= end && t <= end+Lookback+a.reach() && covers([]*Span{skipped}, end, a.reach()) && !a.isAlone(t)
}

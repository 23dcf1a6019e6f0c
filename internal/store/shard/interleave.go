package shard

import "github.com/fanoutdb/fanout/internal/storage/samples"

// interleaveSamples is how many samples must show the pattern of two senders: three of its periods.
const interleaveSamples = 7

// probe looks for two senders that write one series, with no replica label to tell them
// apart. Each entry probes only the series of its last record, which is enough to notice
// a pair that goes on. It feeds a metric and the log, and no decision.
func (m *Machine) probe(id samples.ID, t int64) {
	times := m.db.RecentTimes(id, t, interleaveSamples)
	if len(times) < interleaveSamples || !interleaved(times) {
		return
	}
	m.config.Metrics.interleaved.Inc()
	m.config.Metrics.warnInterleaved.Do(func() {
		view := m.db.View()
		defer view.Close()
		m.config.Logger.Warn("two senders seem to write the same series, so its rates and counts are wrong: if they are an HA pair, give each the external label that --ha-replica-label names",
			"series", view.Labels(id))
	})
}

// interleaved reports whether a short gap and a long one take turns, as they do
// between the samples of two senders that scrape at the same interval.
func interleaved(times []int64) bool {
	gap := func(i int) int64 { return times[i+1] - times[i] }
	differ := func(i, j int) int64 { return max(gap(i)-gap(j), gap(j)-gap(i)) }
	interval := gap(0) + gap(1)
	for i := 0; i+3 < len(times); i++ {
		if differ(i, i+2) > interval/50 {
			return false
		}
	}
	return differ(0, 1) > interval/10
}

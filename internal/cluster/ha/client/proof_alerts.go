package client

import (
	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// An alert is pending or firing, and never both. So its two series are the one case in which a series is known to be a version of another.

const alertStateLabel = "alertstate"

var (
	otherAlertState = map[string]string{"pending": "firing", "firing": "pending"}
	alertStateHash  = topology.HashName(alertStateLabel)
)

// weighOtherStates gives the alerts among some doubts the evidence of their other states.
func (r *Batch) weighOtherStates(doubts []*doubt, call leaderCall) error {
	stateOf := func(d *doubt) string { return samples.KeyValue(r.keyOf(d), alertStateLabel) }
	var alerts []*doubt
	for _, d := range doubts {
		if samples.KeyValue(r.keyOf(d), model.MetricNameLabel) == ha.AlertsPrefix && otherAlertState[stateOf(d)] != "" && !r.isStale(&r.Samples[d.sample]) {
			alerts = append(alerts, d)
		}
	}
	otherKey := func(d *doubt) (key []byte) {
		for name, value := range samples.KeyPairs(r.keyOf(d)) {
			if name == alertStateLabel {
				value = otherAlertState[value]
			}
			key = samples.AppendLabel(key, name, value)
		}
		return key
	}
	otherHash := func(d *doubt) topology.Hash {
		return r.Series[r.Samples[d.sample].Series].Hash - alertStateHash.With(stateOf(d)) + alertStateHash.With(otherAlertState[stateOf(d)])
	}
	q := inquiry{keyOf: otherKey, take: func(d *doubt, from int64, stored *ha.Stored) {
		d.terms.WeighOtherState(&d.evidence, ha.SeriesHash(otherKey(d)), r.timeOf(d), from, stored)
	}}
	return leader.ByOwner(r.Layout, alerts, otherHash, func(to leader.Owner, own []*doubt) error { return r.inquire(to, own, q, call) })
}

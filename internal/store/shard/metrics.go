package shard

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// Metrics are shared by all the shards of a node.
type Metrics struct {
	samples                     *samples.Metrics
	stored, duplicates, refused prometheus.Counter
	standby, interleaved        prometheus.Counter
	disagreements               prometheus.Counter
	pulsesWithoutGroup          prometheus.Counter
	warnDisagreement            rate.Sometimes
	warnInterleaved             rate.Sometimes
}

// NewMetrics registers the metrics, unless registerer is nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	applied := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "fanout_shard_samples_applied_total",
		Help: "Samples in the log entries that this store's replicas have applied, by what became of them.",
	}, []string{"outcome"})
	return &Metrics{
		samples:    samples.NewMetrics(registerer),
		stored:     applied.WithLabelValues("stored"),
		duplicates: applied.WithLabelValues("duplicate"),
		refused:    applied.WithLabelValues("refused"),
		standby:    applied.WithLabelValues("standby"),
		pulsesWithoutGroup: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Name: "fanout_shard_ha_writes_without_turns_total",
			Help: "Writes of HA senders whose groups get no turns, since their tenant has too many groups or the store lacks the memory. Those senders rank by name.",
		}),
		interleaved: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Name: "fanout_shard_interleaved_series_total",
			Help: "Times that a series seemed to have two senders and no replica label. Each log entry probes one series.",
		}),
		disagreements: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Name: "fanout_shard_disagreements_total",
			Help: "Log entries that have shown that a replica on this store has applied its log differently from the shard's leader.",
		}),
		warnDisagreement: rate.Sometimes{Interval: time.Minute},
		warnInterleaved:  rate.Sometimes{Interval: time.Minute},
	}
}

func (m *Metrics) count(o outcome) {
	m.stored.Add(float64(o.stored))
	m.duplicates.Add(float64(o.duplicates))
	if !o.receipt.Again {
		m.standby.Add(float64(o.standby))
		m.refused.Add(float64(len(o.receipt.Refusals) - o.standby - o.waiting))
	}
}

// CountCorruption counts damage that was found in a snapshot, or in the log at a start.
func (m *Metrics) CountCorruption() { m.samples.CountCorruption() }

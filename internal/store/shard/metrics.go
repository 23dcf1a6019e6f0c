package shard

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// Metrics are shared by all the shards of a node.
type Metrics struct {
	samples                     *samples.Metrics
	stored, duplicates, refused prometheus.Counter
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
	}
}

func (m *Metrics) count(o outcome) {
	m.stored.Add(float64(o.stored))
	m.duplicates.Add(float64(o.duplicates))
	if !o.receipt.Again {
		m.refused.Add(float64(len(o.receipt.Refusals)))
	}
}

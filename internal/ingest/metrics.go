package ingest

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	requests          *prometheus.HistogramVec
	accepted, standby prometheus.Counter
	refused           *prometheus.CounterVec
	batches, retries  prometheus.Counter
	labelResends      prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := &metrics{
		requests: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "fanout_ingest_request_duration_seconds",
			Help: "How long remote write and backfill requests took, by HTTP status.",
		}, []string{"code"}),
		refused: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "fanout_ingest_samples_refused_total",
			Help: "Samples refused for good, with status 400.",
		}, []string{"reason"}),
		accepted:     counter("fanout_ingest_samples_accepted_total", "Samples acknowledged to senders, resends included."),
		standby:      counter("fanout_ingest_samples_standby_total", "Samples from the standby senders of HA groups, which get status 202 and are not stored."),
		batches:      counter("fanout_ingest_batches_total", "Batches that a shard's leader committed."),
		retries:      counter("fanout_ingest_batch_failures_total", "Attempts to commit a batch that failed, as they do when a leader changes."),
		labelResends: counter("fanout_ingest_batch_label_resends_total", "Batches that were sent again with the labels of series that their shard did not have."),
	}
	for _, reason := range reasonNames {
		if reason != "" {
			m.refused.WithLabelValues(reason)
		}
	}
	return m
}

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
	batchSeconds      prometheus.Histogram
	handedOff         *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer, current func() strain) *metrics {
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
		handedOff: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "fanout_ingest_requests_handed_off_total",
			Help: "Requests that were passed to a query node with more cores to spare, by whether it answered, gave them back, or they were taken back.",
		}, []string{"outcome"}),
		batchSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "fanout_ingest_batch_duration_seconds",
			Help: "How long attempts to commit a batch took. A request waits for the slowest of its shards.",
		}),
		accepted:     counter("fanout_ingest_samples_accepted_total", "Samples acknowledged to senders, resends included."),
		standby:      counter("fanout_ingest_samples_standby_total", "Samples from the standby senders of HA groups that got status 202 and were not stored, as only happens before cluster version 4."),
		batches:      counter("fanout_ingest_batches_total", "Batches that a shard's leader committed."),
		retries:      counter("fanout_ingest_batch_failures_total", "Attempts to commit a batch that failed, as they do when a leader changes."),
		labelResends: counter("fanout_ingest_batch_label_resends_total", "Batches that were sent again with the labels of series that their shard did not have."),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fanout_ingest_core_wait_seconds",
		Help: "How long this node's goroutines have lately waited for a core, on average. It is measured only while senders write.",
	}, func() float64 { return current().coreWait.Seconds() })
	for _, reason := range reasonNames {
		if reason != "" {
			m.refused.WithLabelValues(reason)
		}
	}
	return m
}

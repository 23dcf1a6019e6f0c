package bucket

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fanoutdb/fanout/internal/store/shard"
)

var (
	daysDesc    = prometheus.NewDesc("fanout_bucket_days", "The days that the shard has in the bucket.", []string{"shard"}, nil)
	bytesDesc   = prometheus.NewDesc("fanout_bucket_bytes", "The size of the shard's objects. The halves of a split count the same ones.", []string{"shard"}, nil)
	waitingDesc = prometheus.NewDesc("fanout_bucket_waiting_days", "The days older than the local retention of which this replica still has samples on its disk.", []string{"shard"}, nil)
)

func newFailures(r prometheus.Registerer) *prometheus.CounterVec {
	failures := promauto.With(r).NewCounterVec(prometheus.CounterOpts{Name: "fanout_bucket_failures_total", Help: "Work on the bucket that has failed, and will be tried again."}, []string{"step"})
	for _, step := range []string{"upload", "swap", "prune"} {
		failures.WithLabelValues(step)
	}
	return failures
}

func (k *Worker) registerMetrics() {
	with := promauto.With(k.Registerer)
	k.deleted = with.NewCounter(prometheus.CounterOpts{Name: "fanout_bucket_deleted_objects_total", Help: "Objects that this store has deleted from the bucket."})
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "fanout_bucket_cache_bytes", Help: "The disk that the cache of the bucket takes."}, func() float64 { return float64(k.Cache.Bytes()) })
	with.NewCounterFunc(prometheus.CounterOpts{Name: "fanout_bucket_fetched_bytes_total", Help: "Bytes that reads have fetched from the bucket."}, func() float64 { return float64(k.Cache.Fetched()) })
	if k.Registerer != nil {
		k.Registerer.MustRegister(collector{k})
	}
}

// collector reports on whichever replicas the store holds when it is scraped.
type collector struct{ *Worker }

func (collector) Describe(out chan<- *prometheus.Desc) {
	for _, desc := range []*prometheus.Desc{daysDesc, bytesDesc, waitingDesc} {
		out <- desc
	}
}

func (c collector) Collect(out chan<- prometheus.Metric) {
	for _, r := range c.Replicas() {
		cold := r.Cold()
		if cold == nil {
			continue
		}
		values := map[*prometheus.Desc]int64{daysDesc: 0, bytesDesc: 0, waitingDesc: int64(r.Samples().LocalDays(cold.Before))}
		for _, p := range cold.Periods {
			values[daysDesc] += int64(len(p.Days))
		}
		for _, o := range shard.ObjectsOf(cold.Periods...) {
			values[bytesDesc] += o.Size
		}
		for desc, value := range values {
			out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), strconv.Itoa(r.ID))
		}
	}
}

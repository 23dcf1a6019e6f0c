package samples

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics sums over all the DBs that are opened with it.
type Metrics struct {
	seconds     *prometheus.SummaryVec
	failures    *prometheus.CounterVec
	corruptions prometheus.Counter
	open        sync.Map // of *DB
}

// NewMetrics registers the metrics with reg, unless that is nil.
func NewMetrics(reg prometheus.Registerer) *Metrics {
	with := promauto.With(reg)
	m := &Metrics{
		seconds: with.NewSummaryVec(prometheus.SummaryOpts{
			Name: "fanout_samples_maintenance_seconds", Help: "Time taken by flushes and compactions.",
		}, []string{"kind"}),
		failures: with.NewCounterVec(prometheus.CounterOpts{
			Name: "fanout_samples_maintenance_failures_total", Help: "Flushes and compactions that failed, as on a full disk.",
		}, []string{"kind"}),
		corruptions: with.NewCounter(prometheus.CounterOpts{
			Name: "fanout_samples_corruptions_total", Help: "Times that a replica's files were found to be corrupt.",
		}),
	}
	// A counter that is born at 1 shows no increase.
	m.failures.WithLabelValues("flush")
	m.failures.WithLabelValues("compaction")
	gauge := func(name, help string, of func(Stats) int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			var sum int64
			for db := range m.open.Range {
				sum += of(db.(*DB).Stats())
			}
			return float64(sum)
		})
	}
	gauge("fanout_samples_series", "Series within retention.", func(s Stats) int64 { return int64(s.Series) })
	gauge("fanout_samples_blocks", "Blocks on disk.", func(s Stats) int64 { return int64(s.Blocks) })
	gauge("fanout_samples_head_bytes", "Memory holding samples that are not yet in blocks.", func(s Stats) int64 { return s.HeadBytes })
	gauge("fanout_samples_disk_bytes", "Size of blocks and index.", func(s Stats) int64 { return s.DiskBytes })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "fanout_samples_thinning_replicas", Help: "Replicas that are dropping sealed samples of HA standbys, or wait for their turn to."}, func() (replicas float64) {
		for db := range m.open.Range {
			if db.(*DB).Thinning() {
				replicas++
			}
		}
		return replicas
	})
	return m
}

func (m *Metrics) watch(db *DB)  { m.open.Store(db, nil) }
func (m *Metrics) forget(db *DB) { m.open.Delete(db) }

func (m *Metrics) observe(kind string, start time.Time, err error) {
	m.seconds.WithLabelValues(kind).Observe(time.Since(start).Seconds())
	if err != nil {
		m.failures.WithLabelValues(kind).Inc()
	}
}

// CountCorruption counts one finding of damage. An open DB counts its own.
func (m *Metrics) CountCorruption() { m.corruptions.Inc() }

package replica

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func shardGauge(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("fanout_replica_"+name, help, []string{"shard"}, nil)
}

var gauges = []struct {
	*prometheus.Desc
	value func(Status) float64
}{
	{shardGauge("serving", "Whether the replica answers queries."), func(s Status) float64 { return oneIf(s.Serving) }},
	{shardGauge("leader", "Whether the replica takes its shard's writes."), func(s Status) float64 { return oneIf(s.Leader) }},
	{shardGauge("voters", "How many replicas of the shard vote. At 2, it takes no writes without both."), func(s Status) float64 { return float64(s.Voters) }},
	{shardGauge("applied_index", "The last log entry that the replica has applied."), func(s Status) float64 { return float64(s.Applied) }},
	{shardGauge("safe_time_seconds", "The replica has every write acknowledged before this Unix time, by its shard's clock."), func(s Status) float64 { return float64(s.SafeTime) / 1000 }},
	{shardGauge("catch_up_left_seconds", "How much longer the replica expects to take to catch up, or 0."), func(s Status) float64 { return s.CatchUp.Left.Seconds() }},
	{shardGauge("catch_up_stalled", "Whether the replica catches up more slowly than its shard is written."), func(s Status) float64 { return oneIf(s.CatchUp.Stalled) }},
}

var (
	wallOffsetDesc = shardGauge("wall_clock_offset_seconds", "How far this store's wall clock is ahead of the clock of a shard that it serves.")

	writtenDesc = prometheus.NewDesc("fanout_log_written_bytes_total", "Bytes appended to the store's log.", nil, nil)
	damagesDesc = prometheus.NewDesc("fanout_log_corruptions_total", "Times that the store has given up a damaged part of its log.", nil, nil)
	archiveDesc = prometheus.NewDesc("fanout_log_archive_bytes", "Bytes of old log entries that are kept for replicas that lack them.", nil, nil)
	fetchedDesc = prometheus.NewDesc("fanout_catch_up_fetched_bytes_total", "Bytes of entries and snapshots that the store has fetched to catch up.", nil, nil)
)

// A writeStep is something on a store that each write waits for.
type writeStep uint8

const (
	stepWake writeStep = iota // the event loop gets to what is due, as measured by its ticks
	stepPrepare
	stepSync
	stepApply
	stepCount
)

// stepTimes is safe for concurrent use. Its zero value records nothing.
type stepTimes [stepCount]prometheus.Histogram

func newStepTimes() (times stepTimes) {
	for s, name := range [stepCount]string{"wake", "prepare", "sync", "apply"} {
		times[s] = prometheus.NewHistogram(prometheus.HistogramOpts{
			Name:        "fanout_write_step_duration_seconds",
			Help:        "How long this store takes for each step that writes wait for: to wake its event loop, to prepare an entry, to sync the log, and to apply entries.",
			ConstLabels: prometheus.Labels{"step": name},
			Buckets:     []float64{0.002, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1},
		})
	}
	return times
}

func (t *stepTimes) observe(s writeStep, took time.Duration) {
	if t[s] != nil {
		t[s].Observe(took.Seconds())
	}
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// A collector reads the replicas' statuses when it is scraped.
type collector struct{ node *Node }

func (c collector) Describe(out chan<- *prometheus.Desc) {
	for _, h := range c.node.core.stepTimes {
		h.Describe(out)
	}
	for _, speedMeter := range gauges {
		out <- speedMeter.Desc
	}
	out <- writtenDesc
	out <- damagesDesc
	out <- archiveDesc
	out <- fetchedDesc
	out <- wallOffsetDesc
}

func (c collector) Collect(out chan<- prometheus.Metric) {
	for _, h := range c.node.core.stepTimes {
		h.Collect(out)
	}
	out <- prometheus.MustNewConstMetric(writtenDesc, prometheus.CounterValue, float64(c.node.core.written.Load()))
	out <- prometheus.MustNewConstMetric(damagesDesc, prometheus.CounterValue, float64(c.node.core.damages.Load()))
	out <- prometheus.MustNewConstMetric(archiveDesc, prometheus.GaugeValue, float64(c.node.core.archive.bytes.Load()))
	out <- prometheus.MustNewConstMetric(fetchedDesc, prometheus.CounterValue, float64(c.node.pacer.Fetched()))
	for _, g := range c.node.Groups() {
		s := g.Status()
		for _, speedMeter := range gauges {
			out <- prometheus.MustNewConstMetric(speedMeter.Desc, prometheus.GaugeValue, speedMeter.value(s), strconv.Itoa(g.shard))
		}
		if s.Serving {
			out <- prometheus.MustNewConstMetric(wallOffsetDesc, prometheus.GaugeValue, float64(c.node.now()-g.Now())/1000, strconv.Itoa(g.shard))
		}
	}
}

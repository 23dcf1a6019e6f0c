package replica

import (
	"strconv"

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
	{shardGauge("applied_index", "The last log entry that the replica has applied."), func(s Status) float64 { return float64(s.Applied) }},
	{shardGauge("safe_time_seconds", "The replica has every write acknowledged before this Unix time."), func(s Status) float64 { return float64(s.SafeTime) / 1000 }},
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// A collector reads the replicas' statuses when it is scraped.
type collector struct{ node *Node }

func (collector) Describe(out chan<- *prometheus.Desc) {
	for _, gauge := range gauges {
		out <- gauge.Desc
	}
}

func (c collector) Collect(out chan<- prometheus.Metric) {
	for _, g := range c.node.Groups() {
		s := g.Status()
		for _, gauge := range gauges {
			out <- prometheus.MustNewConstMetric(gauge.Desc, prometheus.GaugeValue, gauge.value(s), strconv.Itoa(g.shard))
		}
	}
}

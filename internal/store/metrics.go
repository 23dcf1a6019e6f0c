package store

import (
	"math"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
)

func shardDesc(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("fanout_shard_"+name, help, []string{"shard"}, nil)
}

var (
	sealDesc   = shardDesc("seal_timestamp_seconds", "The time at or before which the shard refuses remote writes.")
	seriesDesc = shardDesc("series", "Series in this replica, which --max-series limits.")
)

// collector reports on whichever replicas the store holds when it is scraped.
type collector struct{ node *Node }

func (collector) Describe(out chan<- *prometheus.Desc) {
	for _, desc := range []*prometheus.Desc{sealDesc, seriesDesc} {
		out <- desc
	}
}

func (c collector) Collect(out chan<- prometheus.Metric) {
	for _, r := range c.node.Shards() {
		gauge := func(desc *prometheus.Desc, value float64) {
			out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, strconv.Itoa(r.ID))
		}
		if seal := r.Status().Seal; seal != math.MinInt64 {
			gauge(sealDesc, float64(seal)/1000)
		}
		gauge(seriesDesc, float64(r.Samples().Stats().Series))
	}
}

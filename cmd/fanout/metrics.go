package main

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fanoutdb/fanout/internal/api"
)

func (n *node) newRegistry() *prometheus.Registry {
	r := prometheus.NewRegistry()
	r.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), n.turnedAway.Collector())
	build := api.ThisBuild()
	promauto.With(r).NewGauge(prometheus.GaugeOpts{
		Name: "fanout_build_info", Help: "Always 1; the labels describe the program.",
		ConstLabels: prometheus.Labels{"version": build.FanoutVersion, "goversion": build.GoVersion},
	}).Set(1)
	gauge := func(name, help string, value func() int64) {
		promauto.With(r).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("fanout_memory_limit_bytes", "The node's --memory-limit.", func() int64 { return int64(n.memory) })
	gauge("fanout_memory_pool_size_bytes", "Memory that requests may reserve.", n.pool.Size)
	gauge("fanout_memory_pool_used_bytes", "Memory that requests have reserved.", n.pool.Used)
	gauge("fanout_topology_version", "The version of the topology in use.", func() int64 { return int64(n.current.Load().Version) })
	gauge("fanout_cluster_version", "The cluster version that this node goes by.", func() int64 { return int64(n.peers.Version().Get()) })
	gauge("fanout_ready", "1 if /-/ready says so, or else 0.", func() int64 {
		if n.ready() != nil {
			return 0
		}
		return 1
	})
	return r
}

package tenancy

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/fanoutdb/fanout/internal/base/settings"
)

var (
	byTenant, byLimit = []string{"tenant"}, []string{"tenant", "limit"}

	samplesDesc  = prometheus.NewDesc("fanout_tenant_samples_total", "Samples that a tenant has sent within its rate.", byTenant, nil)
	droppedDesc  = prometheus.NewDesc("fanout_tenant_dropped_samples_total", "Samples that a tenant's relabelling has dropped.", byTenant, nil)
	queriesDesc  = prometheus.NewDesc("fanout_tenant_queries_total", "Reads that a tenant has begun.", byTenant, nil)
	runningDesc  = prometheus.NewDesc("fanout_tenant_running_queries", "Reads that a tenant has running on this node.", byTenant, nil)
	cpuDesc      = prometheus.NewDesc("fanout_tenant_cpu_seconds_total", "The stores' CPU time for a tenant's reads.", byTenant, nil)
	refusalsDesc = prometheus.NewDesc("fanout_tenant_refusals_total", "Requests that have met one of their tenant's limits, were part of its surge, or are blocked.", byLimit, nil)
	seriesDesc   = prometheus.NewDesc("fanout_tenant_active_series", "A tenant's active series in the whole cluster, by the last count that this node knows of.", byTenant, nil)
	limitDesc    = prometheus.NewDesc("fanout_tenant_limit", "Each limit that holds for a tenant, from whichever source.", byLimit, nil)
	keptDesc     = prometheus.NewDesc("fanout_tenant_retention_seconds", "The retention of each tenant that has its own.", byTenant, nil)
)

type collector struct{ *Directory }

func (collector) Describe(descs chan<- *prometheus.Desc) {
	for _, desc := range []*prometheus.Desc{samplesDesc, droppedDesc, queriesDesc, runningDesc, cpuDesc, refusalsDesc, seriesDesc, limitDesc, keptDesc} {
		descs <- desc
	}
}

// Collect leaves out what is 0. It has the limits of the tenants that have their own, and of those that the node has heard of.
func (c collector) Collect(metrics chan<- prometheus.Metric) {
	add := func(kind prometheus.ValueType, desc *prometheus.Desc, n float64, labels ...string) {
		if n > 0 {
			metrics <- prometheus.MustNewConstMetric(desc, kind, n, labels...)
		}
	}
	const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue
	table, series := c.Limits(), map[string]int64{}
	for name := range table {
		series[name] = 0
	}
	c.meters.each(func(m *meter) {
		if series[m.usage.Name] = 0; m.census.isKnown() {
			series[m.usage.Name] = m.census.series
		}
	})
	delete(series, settings.AllTenants)
	for name, n := range series {
		add(gauge, seriesDesc, float64(n), name)
		for limit, value := range table.Of(name) {
			add(gauge, limitDesc, float64(value), name, settings.Limit(limit).String())
		}
	}
	for name, keep := range c.cluster.Settings().Retentions.Policy().ByTenant() {
		add(gauge, keptDesc, keep.Seconds(), name)
	}
	for _, u := range c.Usage() {
		add(counter, samplesDesc, float64(u.Samples), u.Name)
		add(counter, droppedDesc, float64(u.DroppedSamples), u.Name)
		add(counter, queriesDesc, float64(u.Queries), u.Name)
		add(gauge, runningDesc, float64(u.Running), u.Name)
		add(counter, cpuDesc, u.CPUSeconds, u.Name)
		add(counter, refusalsDesc, float64(u.SurgeRefusals), u.Name, Surge)
		add(counter, refusalsDesc, float64(u.BlockedReads), u.Name, Blocked)
		for limit, n := range u.Refusals {
			add(counter, refusalsDesc, float64(n), u.Name, settings.Limit(limit).String())
		}
	}
}

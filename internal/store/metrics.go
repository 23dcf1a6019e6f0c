package store

import (
	"math"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fanoutdb/fanout/internal/base/settings"
)

func shardDesc(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("fanout_shard_"+name, help, []string{"shard"}, nil)
}

var (
	sealDesc   = shardDesc("seal_timestamp_seconds", "The time at or before which the shard refuses remote writes.")
	seriesDesc = shardDesc("series", "Series in this replica, active or idle.")
	activeDesc = shardDesc("active_series", "Series in this replica that were written lately, which --max-series limits.")
	usageDesc  = prometheus.NewDesc("fanout_shard_series_limit_ratio",
		"How much of a limit on series is used: by the shard and, once a limit is near, by its largest job and metric.",
		[]string{"shard", "series", "scope", "series_job", "series_metric"}, nil)
	purgingDesc = shardDesc("purging", "1 while this replica's files or its log may still have deleted series.")
	gapDesc     = shardDesc("unconfirmed_gap_seconds", "Downtime that expires nothing until an operator confirms it.")

	keysDesc   = prometheus.NewDesc("fanout_placement_keys", "The jobs that have windows, counted once for each tenant and namespace. Only the replicas of shard 0 say.", nil, nil)
	closedDesc = prometheus.NewDesc("fanout_placement_closed_tenants", "The tenants whose new jobs get no windows, since they have too many; +Inf if that holds for all.", nil, nil)

	settingDesc = prometheus.NewDesc("fanout_setting", "A setting of the cluster, as this store knows it. Durations are in seconds.", []string{"name"}, nil)
	ignoredDesc = prometheus.NewDesc("fanout_setting_flag_ignored", "1 if this store's flag disagrees with the cluster's setting.", []string{"name"}, nil)
)

// collector reports on whichever replicas the store holds when it is scraped.
type collector struct{ node *Node }

func (collector) Describe(out chan<- *prometheus.Desc) {
	for _, desc := range []*prometheus.Desc{sealDesc, seriesDesc, activeDesc, usageDesc, purgingDesc, gapDesc, keysDesc, closedDesc, settingDesc, ignoredDesc} {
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
		stats := r.Samples().Stats()
		gauge(seriesDesc, float64(stats.Series))
		gauge(activeDesc, float64(stats.ActiveSeries))
		for _, u := range r.SeriesUsage() {
			out <- prometheus.MustNewConstMetric(usageDesc, prometheus.GaugeValue, float64(u.Series)/float64(max(u.Limit, 1)),
				strconv.Itoa(r.ID), u.Population.String(), u.Scope.String(), u.Job, u.Metric)
		}
		gauge(purgingDesc, oneIf(r.Purging()))
		gauge(gapDesc, float64(r.Status().Gap.Millis)/1000)
	}
	if r := c.node.Shard(settings.DecidingShard); r != nil {
		t := r.Table()
		closed := float64(len(t.ClosedTenants))
		if t.Closed {
			closed = math.Inf(1)
		}
		out <- prometheus.MustNewConstMetric(keysDesc, prometheus.GaugeValue, float64(t.Len()))
		out <- prometheus.MustNewConstMetric(closedDesc, prometheus.GaugeValue, closed)
	}
	known := c.node.settingsInForce()
	if known.Version == 0 {
		return
	}
	for _, f := range settings.Fields {
		out <- prometheus.MustNewConstMetric(settingDesc, prometheus.GaugeValue, f.Number(known), f.Name)
		out <- prometheus.MustNewConstMetric(ignoredDesc, prometheus.GaugeValue, oneIf(c.node.ignores(f, known)), f.Name)
	}
}

func oneIf(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}

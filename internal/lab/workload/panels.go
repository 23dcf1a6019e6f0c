package workload

import (
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/common/model"
)

// A Panel is a query with template variables: $filter stands for label
// matchers, and $range for the width of a window.
type Panel struct{ Name, Template string }

// Panels lists what dashboards are made of. The first is the flagship, and the
// first Kinds are one of each kind; the rest are variants of those.
var Panels = []Panel{
	{"rate by region", `sum by (region) (rate(http_requests_total{$filter}[$range]))`},
	{"rate by status", `sum by (status) (rate(http_requests_total{$filter}[$range]))`},
	{"rate by route", `sum by (route) (rate(http_requests_total{$filter}[$range]))`},
	{"error ratio", `sum(rate(http_requests_total{status=~"5..",$filter}[$range])) / sum(rate(http_requests_total{$filter}[$range]))`},
	{"top routes", `topk(5, sum by (route) (rate(http_requests_total{$filter}[$range])))`},
	{"rate by team", `sum by (team) (rate(http_requests_total{$filter}[$range]) * on (instance) group_left (team) kube_pod_info{$filter})`},
	{"latency p99", `histogram_quantile(0.99, sum by (le) (rate(http_request_duration_seconds_bucket{$filter}[$range])))`},
	{"mean memory", `avg by (region) (container_memory_working_set_bytes{$filter})`},
	{"peak memory", `max by (region) (container_memory_working_set_bytes{$filter})`},
	{"targets up", `sum(up{$filter}) or vector(0)`},

	{"errors by route", `sum by (route) (rate(http_requests_total{status=~"5..",$filter}[$range]))`},
	{"error ratio by region", `sum by (region) (rate(http_requests_total{status=~"5..",$filter}[$range])) / sum by (region) (rate(http_requests_total{$filter}[$range]))`},
	{"top failing clusters", `topk(5, sum by (cluster) (rate(http_requests_total{status=~"[45]..",$filter}[$range])))`},
	{"CPU by team", `sum by (team) (rate(container_cpu_usage_seconds_total{$filter}[$range]) * on (instance) group_left (team) kube_pod_info{$filter})`},
	{"latency p50", `histogram_quantile(0.5, sum by (le) (rate(http_request_duration_seconds_bucket{$filter}[$range])))`},
	{"latency p90", `histogram_quantile(0.9, sum by (le) (rate(http_request_duration_seconds_bucket{$filter}[$range])))`},
	{"latency p99 by route", `histogram_quantile(0.99, sum by (le, route) (rate(http_request_duration_seconds_bucket{$filter}[$range])))`},
	{"mean memory by container", `avg by (container) (container_memory_working_set_bytes{$filter})`},
	{"peak memory by container", `max by (container) (container_memory_working_set_bytes{$filter})`},
	{"targets down", `count(up{$filter} == 0) or vector(0)`},
}

// WildPanels are not plain aggregations of a rate or a gauge. In public dashboards
// and rules one query in seven is like them, and these are the commonest shapes.
var WildPanels = []Panel{
	{"mean latency", `avg by (route) (rate(http_request_duration_seconds_sum{$filter}[$range]) / rate(http_request_duration_seconds_count{$filter}[$range]))`},
	{"failing now and lately", `count by (route) (rate(http_requests_total{status="500",$filter}[$range]) > 0.01 and rate(http_requests_total{status="500",$filter}[30m]) > 0.01)`},
	{"small pods", `count by (region) (kube_pod_info{$filter} unless on (instance) container_memory_working_set_bytes{$filter} > 1e9)`},
	{"errors or zero", `sum(rate(http_requests_total{status=~"5..",$filter}[$range]) or vector(0))`},
	{"rate by class", `sum by (class) (label_replace(rate(http_requests_total{$filter}[$range]), "class", "${1}xx", "status", "(.).."))`},
	{"CPU over its request", `sum by (region) (clamp_min(rate(container_cpu_usage_seconds_total{$filter}[$range]) - 0.1, 0))`},
	{"flapping targets", `sum by (region) (changes(up{$filter}[$range]))`},
	{"memory in four hours", `max by (region) (predict_linear(container_memory_working_set_bytes{$filter}[1h], 4 * 3600))`},
	{"peak CPU", `max by (region) (max_over_time(rate(container_cpu_usage_seconds_total{$filter}[$range])[1h:5m]))`},
	{"RPC latency p99", `histogram_quantile(0.99, sum(rate(rpc_duration_seconds{$filter}[$range])))`},
	{"RPC rate", `sum by (region) (histogram_count(rate(rpc_duration_seconds{$filter}[$range])))`},
	{"availability", `avg by (region) (avg_over_time(up{$filter}[1d]))`},
}

const (
	// wildEvery is how many panels or rules there are to one of WildPanels.
	wildEvery = 7

	// Kinds is the number of kinds of panel.
	Kinds = 10
	// requestPanels is how many of the first panels read all of http_requests_total.
	requestPanels = 6

	// Week, FlagshipStep and FlagshipWindow are the flagship query's times.
	Week           = 7 * 24 * time.Hour
	FlagshipStep   = 10 * time.Minute
	FlagshipWindow = 5 * time.Minute
)

// Text fills in the panel's variables. An empty filter selects the whole fleet.
func (p Panel) Text(filter string, window time.Duration) string {
	text := strings.ReplaceAll(strings.ReplaceAll(p.Template, "$filter", filter), "$range", model.Duration(window).String())
	return strings.ReplaceAll(strings.ReplaceAll(text, ",}", "}"), "{}", "")
}

func equals(label, value string) string { return fmt.Sprintf("%s=%q", label, value) }

func and(a, b string) string { return strings.Trim(a+","+b, ",") }

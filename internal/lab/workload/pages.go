package workload

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
)

// The pages that people open. The weights of their options are the percentages that
// a survey of public dashboards found, which docs/internals/workload.md gives.

var (
	// linePanels draw a line for each series.
	linePanels = []Panel{
		{"CPU", `rate(container_cpu_usage_seconds_total{$filter}[$range])`},
		{"CPU at the last scrape", `100 * irate(container_cpu_usage_seconds_total{$filter}[$range])`},
		{"memory", `container_memory_working_set_bytes{$filter}`},
		{"memory in MiB", `container_memory_working_set_bytes{$filter} / 1048576`},
		{"growth in a day", `container_memory_working_set_bytes{$filter} - container_memory_working_set_bytes{$filter} offset 1d`},
		{"scrapes", `up{$filter}`},
		{"timed requests", `rate(http_request_duration_seconds_count{$filter}[$range])`},
		{"time a request", `rate(http_request_duration_seconds_sum{$filter}[$range]) / rate(http_request_duration_seconds_count{$filter}[$range])`},
		{"reads", `irate(http_requests_total{method="GET",status="200",$filter}[$range])`},
		{"failed posts", `increase(http_requests_total{method="POST",status="500",$filter}[$range])`},
		barsPanel,
	}
	// barsPanel is the commonest subquery in public dashboards: a bar that begins at each step.
	barsPanel = Panel{"requests in each bar", `increase(http_request_duration_seconds_count{$filter}[$__interval:] offset -$__interval)`}

	summedPanels = slices.Concat(Panels, []Panel{
		{"rate a day ago", `sum(rate(http_requests_total{$filter}[$range] offset 1d))`},
		{"rate at the last scrape", `sum by (method) (irate(http_requests_total{$filter}[$range]))`},
		{"errors in each window", `sum by (status) (increase(http_requests_total{status=~"5..",$filter}[$range]))`},
	})

	// tablePanels are instant queries: the first few over the whole range, and the rest at its end.
	tablePanels = []Panel{
		{"busiest routes", `topk(10, sum by (route) (increase(http_requests_total{$filter}[$__range])))`},
		{"errors by job", `sum by (job) (increase(http_requests_total{status=~"5..",$filter}[$__range]))`},
		{"highest memory", `max by (job) (max_over_time(container_memory_working_set_bytes{$filter}[$__range]))`},
		{"pods", `count by (team) (kube_pod_info{$filter})`},
		{"CPU by job", `sum by (job) (rate(container_cpu_usage_seconds_total{$filter}[$range]))`},
		{"memory by cluster", `sum by (cluster) (container_memory_working_set_bytes{$filter})`},
		{"requests now", `sum(rate(http_requests_total{$filter}[$range]))`},
		{"targets now", `sum(up{$filter})`},
	}

	sloTiles = []tile{
		{Panel: Panel{"availability", `1 - ` + errorRatio.Template}, columns: 6, instant: true, fixedWindow: month},
		{Panel: Panel{"requests", `sum(increase(http_requests_total{$filter}[$__range]))`}, columns: 6, instant: true},
		{Panel: Panel{"quick enough", `sum(increase(http_request_duration_seconds_bucket{le="0.5",$filter}[$range])) / sum(increase(http_request_duration_seconds_count{$filter}[$range]))`}, columns: 6, instant: true, fixedWindow: month},
		{Panel: Panel{"uptime", `avg(avg_over_time(up{$filter}[$range]))`}, columns: 6, instant: true, fixedWindow: month},
		{Panel: Panel{"budget left", `1 - 1000 * ` + errorRatio.Template}, columns: 24, fixedWindow: month},
		{Panel: Panel{"fast burn", `1000 * ` + errorRatio.Template}, columns: 12, fixedWindow: time.Hour},
		{Panel: Panel{"slow burn", `1000 * ` + errorRatio.Template}, columns: 12, fixedWindow: 6 * time.Hour},
		{Panel: errorRatio.Panel, columns: 12},
		{Panel: Panel{"rate", `sum(rate(http_requests_total{$filter}[$range]))`}, columns: 12},
	}

	tileColumns = []weight[int]{{12, 41}, {8, 20}, {24, 13}, {6, 11}, {4, 4}, {3, 3}}
	minSteps    = []weight[time.Duration]{{0, 89}, {time.Minute, 6}, {2 * time.Minute, 5}}
	// allPatterns are what "All" stands for. Without a pattern it is the list of the menu's values.
	allPatterns = []weight[string]{{".+", 48}, {".*", 30}, {"", 20}}
	menuMetrics = []weight[string]{
		{"http_requests_total", 47}, {"http_request_duration_seconds_bucket", 17}, {"container_memory_working_set_bytes", 30}, {"up", 6},
	}
)

const (
	halvedPercent      = 13
	fixedWindowPercent = 13
	instantPercent     = 11
	// One page in singleEvery has variables with one value, which need no regular expression.
	singleEvery = 5
)

// A pageKind is what a page is about.
type pageKind struct {
	// variables are labels. Each one's menu has the values that those before it leave.
	variables []string
	// linePercent of its graphs have a line for each series.
	linePercent int
}

var (
	fleetPage    = &pageKind{variables: []string{"region", "namespace"}}
	servicePage  = &pageKind{variables: []string{"job", "region", "instance"}, linePercent: 30}
	instancePage = &pageKind{variables: []string{"job", "cluster", "instance"}, linePercent: 90}
	sloPage      = &pageKind{variables: []string{"job"}}

	pageKinds = []weight[*pageKind]{{fleetPage, 100 * fleetShare}, {servicePage, 45}, {instancePage, 40}}
)

// A page is a dashboard as its author saved it.
type page struct {
	*pageKind
	uid   string
	job   dataset.Job // selected when it opens, unless it is a fleetPage
	tiles []tile
	// repeated is how many of the first tiles are drawn once for each value of the first variable.
	repeated   int
	single     bool // a variable has one value, or is left out
	allPattern string
	menuMetric string
}

func (d *drawer) page(kind *pageKind, job dataset.Job) *page {
	p := &page{
		pageKind: kind, uid: uid(d.boards), job: job,
		single: d.boards%singleEvery == singleEvery-1, allPattern: weighted(d, allPatterns), menuMetric: weighted(d, menuMetrics),
	}
	d.boards++
	if kind == sloPage {
		p.tiles = sloTiles
		return p
	}
	const fewestTiles, mostTiles, rowTiles, repeatPercent = 6, 30, 3, 7
	for range fewestTiles + d.rand.IntN(mostTiles-fewestTiles+1) {
		p.tiles = append(p.tiles, d.distinctTile(p))
	}
	if !p.single && d.chance(repeatPercent) {
		p.repeated = rowTiles
	}
	return p
}

// distinctTile draws a tile whose query the page does not have yet. A real page has dozens of metrics to
// show and the fleet has few, so a panel that is drawn again gets a matcher that excludes no series.
func (d *drawer) distinctTile(p *page) tile {
	t := d.tile(p.pageKind, p.job)
	if slices.ContainsFunc(p.tiles, func(other tile) bool { return other.Name == t.Name }) {
		t.Template = strings.ReplaceAll(t.Template, "$filter", fmt.Sprintf(`container!="sidecar-%d",$filter`, len(p.tiles)))
	}
	return t
}

func (d *drawer) tile(kind *pageKind, job dataset.Job) tile {
	t := tile{columns: weighted(d, tileColumns), halved: d.chance(halvedPercent), minStep: weighted(d, minSteps)}
	if d.chance(fixedWindowPercent) {
		t.fixedWindow = FlagshipWindow
	}
	wildPanel, wild := d.wild()
	switch {
	case wild:
		t.Panel = wildPanel
	case d.chance(instantPercent * wildEvery / (wildEvery - 1.0)):
		t.Panel, t.instant = pick(d, tablePanels), true
	case d.chance(float64(kind.linePercent)):
		t.Panel, t.lines = pick(d, linePanels), true
	default:
		t.Panel = pick(d, summedPanels)
		if kind != fleetPage && d.Has(AppMetrics) && d.rand.IntN(appEvery) == 0 {
			t.app = d.appPanel(job)
		}
	}
	if t.Panel == barsPanel {
		t.minStep = 2 * time.Minute // Its subquery needs two of the default steps.
	}
	return t
}

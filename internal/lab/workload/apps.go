package workload

import (
	"slices"
	"strings"
	"time"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
)

const (
	// appSpan is the longest range on which a panel reads an app metric, since those have a short history.
	appSpan = time.Hour
	// appEvery is how many of a job's plain rules or short panels there are to one that reads an app metric.
	appEvery = 4
)

// In these panels, $metric stands for one of a job's own metrics.
var (
	appCounterPanels = []Panel{
		{"events", `sum(rate($metric{$filter}[$range]))`},
		{"events by region", `sum by (region) (increase($metric{$filter}[$range]))`},
		{"busiest kinds", `topk(5, sum by (kind) (rate($metric{$filter}[$range])))`},
	}
	appGaugePanels = []Panel{
		{"level", `avg($metric{$filter})`},
		{"level by region", `sum by (region) ($metric{$filter})`},
		{"peak by cluster", `max by (cluster) (max_over_time($metric{$filter}[$range]))`},
	}
)

// appPanel draws a panel of one of a job's app metrics.
func (d *drawer) appPanel(job dataset.Job) Panel {
	name, counter := d.fleet.AppMetric(job, d.rand)
	panels := appGaugePanels
	if counter {
		panels = appCounterPanels
	}
	p := pick(d, panels)
	p.Template = strings.ReplaceAll(p.Template, "$metric", name)
	return p
}

// appInPlace sometimes returns an app panel to take the place of one that a filter holds to one job.
// It does so only on a dense fleet, since the other fleets are also measured without writing their app metrics.
func (d *drawer) appInPlace(filter string) (p Panel, ok bool) {
	if !d.fleet.Dense() || !d.Has(AppMetrics) || d.rand.IntN(appEvery) > 0 {
		return Panel{}, false
	}
	job := slices.IndexFunc(d.jobs, func(j dataset.Job) bool { return strings.Contains(filter, j.Name) })
	if job < 0 {
		return Panel{}, false
	}
	return d.appPanel(d.jobs[job]), true
}

package workload

import (
	"fmt"
	"time"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
)

const (
	// MinDistinct is the least number of distinct queries in the catalog.
	MinDistinct = 3000

	minPanels, maxPanels = 5, 20
	fleetDashboards      = 6

	// Shares of the dashboard queries. The rest are filtered ones from the catalog.
	fleetShare, newShare, unalignedShare = 0.15, 0.03, 0.02

	fleetNewPeriod = 30 * time.Second
	refreshPeriod  = 30 * time.Second
	meanRefreshes  = 10 // before a viewer opens another dashboard
	incidentLength = 2 * time.Minute
)

// In Grafana a panel's step follows from its width.
var weekSteps = []time.Duration{10 * time.Minute, 15 * time.Minute, 20 * time.Minute}

// A dashboard is a set of panels with their filter.
type dashboard struct {
	filter string
	slots  []slot
}

type slot struct {
	panel        Panel
	weekStep     time.Duration
	rateInterval bool
}

func (s slot) question(class Class, filter string, span time.Duration) *Question {
	const scrape = dataset.Interval * time.Millisecond
	step, window := max(scrape, (s.weekStep/(Week/span)).Round(scrape)), FlagshipWindow
	if s.rateInterval {
		window = RateInterval(step)
	}
	return &Question{Class: class, Text: s.panel.Text(filter, window), Span: span, Step: step, FleetWide: filter == ""}
}

func (b dashboard) questions(class Class, span time.Duration) (all []*Question) {
	for _, s := range b.slots {
		all = append(all, s.question(class, b.filter, span))
	}
	return all
}

func (d *drawer) dashboard(filter string) dashboard {
	b := dashboard{filter: filter}
	for i, p := range d.rand.Perm(len(Panels))[:minPanels+d.rand.IntN(maxPanels-minPanels+1)] {
		b.slots = append(b.slots, slot{Panels[p], pick(d, weekSteps), i%2 == 1})
	}
	return b
}

func (d *drawer) slot(from []Panel) slot {
	return slot{pick(d, from), pick(d, weekSteps), d.rand.IntN(2) == 1}
}

func (d *drawer) job() string       { return equals("job", pick(d, d.jobs).Name) }
func (d *drawer) namespace() string { return equals("namespace", pick(d, d.jobs).Namespace) }
func (d *drawer) region() string {
	return equals("region", dataset.Region(d.rand.IntN(dataset.Regions)))
}

// filter draws the values of a dashboard's template variables.
func (d *drawer) filter() string {
	switch n := d.rand.IntN(10); {
	case n == 0:
		return d.region()
	case n < 4:
		return d.namespace()
	case n < 6 && len(d.jobs) < 20:
		// So few jobs would not make MinDistinct queries.
		return and(d.job(), d.region())
	}
	return d.job()
}

// catalog draws the dashboards that people keep open, most popular first.
func (d *drawer) catalog() (fleetWide, filtered []dashboard) {
	distinct := map[Question]bool{}
	enter := func(b dashboard) dashboard {
		for _, q := range b.questions(Cached, Week) {
			distinct[*q], d.asked[q.Text] = true, true
		}
		return b
	}
	for range fleetDashboards {
		b := d.dashboard("")
		b.slots[0] = slot{Panels[0], FlagshipStep, false}
		fleetWide = append(fleetWide, enter(b))
	}
	for len(distinct) < MinDistinct {
		filtered = append(filtered, enter(d.dashboard(d.filter())))
	}
	return fleetWide, filtered
}

func (d *drawer) week() {
	fleetWide, filtered := d.catalog()
	for i, boards := range [][]dashboard{fleetWide, filtered} {
		var loads [][]*Question
		for _, b := range boards {
			loads = append(loads, b.questions(Cached, Week))
		}
		d.arrive(d.Rate*[]float64{fleetShare, 1 - fleetShare - newShare - unalignedShare}[i], zipf(d, loads))
	}
	d.arrive(d.Rate*newShare, func() []*Question {
		return []*Question{d.novel(New, d.job(), Panels)}
	})
	d.arrive(d.Rate*unalignedShare, func() []*Question {
		return []*Question{d.slot(Panels).question(Unaligned, d.job(), Week)}
	})
	for due := d.uniform(fleetNewPeriod); due < d.end; due += fleetNewPeriod {
		d.add(due, d.novel(FleetNew, "", Panels[:requestPanels]))
	}
}

// uncached has single panels over a week, which bypass every cache.
func (d *drawer) uncached() {
	d.arrive(d.Rate, func() []*Question {
		var filter string
		if d.rand.Float64() >= fleetShare {
			filter = d.filter()
		}
		q := d.slot(Panels).question(New, filter, Week)
		q.NoStore = true
		return []*Question{q}
	})
}

var novelGroupings = []string{"method", "cluster", "namespace", "method, status", "method, region", "method, route", "region, status"}

// novel draws a week's query that no one has asked: a panel with a new filter,
// grouping or range.
func (d *drawer) novel(class Class, filter string, panels []Panel) *Question {
	for {
		s := d.slot(panels)
		q := s.question(class, filter, Week)
		switch d.rand.IntN(3) {
		case 0:
			q.Text = s.question(class, and(filter, d.novelFilter()), Week).Text
		case 1:
			s.panel.Template = "sum by (" + pick(d, novelGroupings) + ") (rate(http_requests_total{$filter}[$range]))"
			q.Text = s.question(class, filter, Week).Text
		case 2:
			q.Text = s.panel.Text(filter, (2*time.Minute + d.uniform(18*time.Minute)).Round(time.Second))
		}
		if !d.asked[q.Text] {
			d.asked[q.Text] = true
			return q
		}
	}
}

// novelFilter leaves out two clusters, so the query reads nearly as much as without it.
func (d *drawer) novelFilter() string {
	return fmt.Sprintf(`cluster!~"%s|%s"`, dataset.Cluster(d.rand.IntN(dataset.Clusters)), dataset.Cluster(d.rand.IntN(dataset.Clusters)))
}

// day has viewers, each of whom keeps one dashboard open for a while. Half way
// through the measurement, an incident brings twice as many again to one job.
func (d *drawer) day() {
	fleetWide, filtered := d.catalog()
	popularFleetWide, popularFiltered := zipf(d, fleetWide), zipf(d, filtered)
	d.viewers(d.Rate*fleetShare, 0, d.end, Cached, popularFleetWide)
	d.viewers(d.Rate*(1-fleetShare), 0, d.end, Cached, popularFiltered)
	job, from := d.job(), d.WarmUp+max(0, d.Duration-incidentLength)/2
	d.viewers(2*d.Rate, from, from+incidentLength, New, func() dashboard { return d.dashboard(and(job, d.novelFilter())) })
}

// viewers adds viewers until they ask rate queries a second between from and to.
func (d *drawer) viewers(rate float64, from, to time.Duration, class Class, open func() dashboard) {
	for wanted := int(rate * (to - from).Seconds()); wanted > 0; {
		var showing []*Question
		for due := from + d.uniform(min(refreshPeriod, to-from)); due < to; due += refreshPeriod {
			if showing == nil || d.rand.IntN(meanRefreshes) == 0 {
				b, span := open(), d.span()
				showing = b.questions(class, span)
				d.add(due, variables(b, span)...)
			}
			d.add(due, showing...)
			wanted -= len(showing)
		}
	}
}

func (d *drawer) span() time.Duration {
	switch n := d.rand.IntN(100); {
	case n < 55:
		return pick(d, []time.Duration{15 * time.Minute, 30 * time.Minute, time.Hour})
	case n < 85:
		return pick(d, []time.Duration{3 * time.Hour, 6 * time.Hour, 12 * time.Hour, 24 * time.Hour})
	}
	return Week
}

// variables returns the look-ups that fill a dashboard's menus when it opens.
func variables(b dashboard, span time.Duration) []*Question {
	narrowed := Panel{Template: "up{$filter}"}.Text(b.filter, 0)
	return []*Question{
		{Class: Lookup, Label: "namespace", Text: "up", Span: span},
		{Class: Lookup, Label: "job", Text: "up", Span: span},
		{Class: Lookup, Label: "region", Text: narrowed, Span: span},
	}
}

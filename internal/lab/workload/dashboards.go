package workload

import (
	"fmt"
	"slices"
	"strings"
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
	scriptShare                          = 0.05 // of the day mix, in place of the last two

	fleetNewPeriod    = 30 * time.Second
	fleetScriptPeriod = 10 * time.Second
	refreshPeriod     = 30 * time.Second
	meanRefreshes     = 10 // before a viewer opens another dashboard
	incidentLength    = 2 * time.Minute
)

// In Grafana a panel's step follows from its width.
var weekSteps = []time.Duration{10 * time.Minute, 15 * time.Minute, 20 * time.Minute}

var flagship = slot{panel: Panels[0], weekStep: FlagshipStep}

// A dashboard is a set of panels with their filter.
type dashboard struct {
	uid    string
	filter string
	slots  []slot
}

type slot struct {
	panel        Panel
	weekStep     time.Duration
	rateInterval bool
	wild         bool
	// app, if it has a template, takes the panel's place on ranges of up to appSpan.
	app Panel
}

func (s slot) question(class Class, filter string, span time.Duration) *Question {
	step, window := max(scrapeInterval, (s.weekStep/(Week/span)).Round(scrapeInterval)), FlagshipWindow
	if s.rateInterval {
		window = RateInterval(step)
	}
	if s.app.Template != "" && span <= appSpan {
		s.panel = s.app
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
	b := dashboard{uid: uid(d.boards), filter: filter}
	d.boards++
	for i, p := range d.rand.Perm(len(Panels))[:minPanels+d.rand.IntN(maxPanels-minPanels+1)] {
		s := d.place(Panels[p], i%2 == 1)
		if !s.wild {
			s.app, _ = d.appInPlace(filter)
		}
		b.slots = append(b.slots, s)
	}
	return b
}

func (d *drawer) slot(from []Panel) slot {
	return d.place(pick(d, from), d.rand.IntN(2) == 1)
}

// place returns a slot with the given panel, unless it is the turn of a wild one.
func (d *drawer) place(p Panel, rateInterval bool) slot {
	wildPanel, wild := d.wild()
	if wild {
		p = wildPanel
	}
	return slot{panel: p, weekStep: pick(d, weekSteps), rateInterval: rateInterval, wild: wild}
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
		b.slots[0] = flagship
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
		loads := map[string][]*Question{}
		for _, b := range boards {
			loads[b.uid] = b.questions(Cached, Week)
		}
		open := zipf(d, boards)
		d.arrive(d.Rate*[]float64{fleetShare, 1 - fleetShare - newShare - unalignedShare}[i], func() (Asker, []*Question) {
			b := open()
			return Asker{d.user(), b.uid}, loads[b.uid]
		})
	}
	d.arrive(d.Rate*newShare, func() (Asker, []*Question) {
		return d.visitor(), []*Question{d.novel(New, d.job(), Panels)}
	})
	d.arrive(d.Rate*unalignedShare, func() (Asker, []*Question) {
		return d.visitor(), []*Question{d.slot(Panels).question(Unaligned, d.job(), Week)}
	})
	for due := d.uniform(fleetNewPeriod); due < d.end; due += fleetNewPeriod {
		d.add(due, d.visitor(), d.novel(FleetNew, "", Panels[:requestPanels]))
	}
}

// uncached has single panels over a week, which bypass every cache.
func (d *drawer) uncached() {
	d.arrive(d.Rate, func() (Asker, []*Question) {
		var filter string
		if d.rand.Float64() >= fleetShare {
			filter = d.filter()
		}
		q := d.slot(Panels).question(New, filter, Week)
		q.NoStore = true
		return d.visitor(), []*Question{q}
	})
}

var novelGroupings = []string{"method", "cluster", "namespace", "method, status", "method, region", "method, route", "region, status"}

// novel draws a week's query that no one has asked: a panel with a new filter,
// grouping or range.
func (d *drawer) novel(class Class, filter string, panels []Panel) *Question {
	for drawn, tries := d.slot(panels), 0; ; tries++ {
		s := drawn
		q := s.question(class, filter, Week)
		switch change := d.rand.IntN(3); {
		case change == 0 || s.wild:
			q.Text = s.question(class, and(filter, d.novelFilter()), Week).Text
		case change == 1:
			s.panel.Template = "sum by (" + pick(d, novelGroupings) + ") (rate(http_requests_total{$filter}[$range]))"
			q.Text = s.question(class, filter, Week).Text
		default:
			q.Text = s.panel.Text(filter, (2*time.Minute + d.uniform(18*time.Minute)).Round(time.Second))
		}
		if !d.asked[q.Text] {
			d.asked[q.Text] = true
			return q
		}
		if !drawn.wild || tries > 100 { // it may have no new form left
			drawn.panel, drawn.wild = pick(d, panels), false
		}
	}
}

// novelFilter leaves out two clusters, so the query reads nearly as much as without it.
func (d *drawer) novelFilter() string {
	return fmt.Sprintf(`cluster!~"%s|%s"`, dataset.Cluster(d.rand.IntN(dataset.Clusters)), dataset.Cluster(d.rand.IntN(dataset.Clusters)))
}

// day has viewers, each of whom keeps one dashboard open for a while, and scripts.
func (d *drawer) day() {
	fleetWide, filtered := d.catalog()
	share := 1 - fleetShare
	if d.Has(Scripts) {
		share -= scriptShare
		d.scripts(fleetWide, filtered)
	}
	d.viewers(d.Rate*fleetShare, 0, d.end, Cached, zipf(d, fleetWide))
	d.viewers(d.Rate*share, 0, d.end, Cached, zipf(d, filtered))
	d.incident()
}

// IncidentAt returns how long after the warm-up the incident begins.
func (c Config) IncidentAt() time.Duration { return max(0, c.Duration-incidentLength) / 2 }

// incident brings twice as many viewers again to one job, half way through the measurement.
func (d *drawer) incident() {
	job := d.jobs[len(d.jobs)/2]
	switch d.Incident {
	case "none":
		return
	case "largest":
		job = d.jobs[0]
	}
	from := d.WarmUp + d.IncidentAt()
	d.viewers(2*d.Rate, from, from+incidentLength, Incident, func() dashboard { return d.dashboard(and(equals("job", job.Name), d.novelFilter())) })
}

// scripts ask for single panels of the catalog, and do not align their steps as Grafana does.
func (d *drawer) scripts(fleetWide, filtered []dashboard) {
	panel := func(from []dashboard) *Question {
		b := pick(d, from)
		return pick(d, b.slots).question(Unaligned, b.filter, d.span())
	}
	ofJobOrNamespace := slices.DeleteFunc(slices.Clone(filtered), func(b dashboard) bool { return strings.HasPrefix(b.filter, "region") })
	if rate := d.Rate*scriptShare - 1/fleetScriptPeriod.Seconds(); rate > 0 {
		d.arrive(rate, func() (Asker, []*Question) { return Asker{}, []*Question{panel(ofJobOrNamespace)} })
	}
	for due := d.uniform(fleetScriptPeriod); due < d.end; due += fleetScriptPeriod {
		d.add(due, Asker{}, panel(fleetWide))
	}
}

// viewers adds viewers until they ask rate queries a second between from and to.
func (d *drawer) viewers(rate float64, from, to time.Duration, class Class, open func() dashboard) {
	for wanted := int(rate * (to - from).Seconds()); wanted > 0; {
		var showing []*Question
		by := Asker{User: d.user()}
		for due := from + d.uniform(min(refreshPeriod, to-from)); due < to; due += refreshPeriod {
			if showing == nil || d.rand.IntN(meanRefreshes) == 0 {
				b, span := open(), d.span()
				showing, by.Dashboard = b.questions(class, span), b.uid
				d.add(due, by, variables(b, span)...)
			}
			d.add(due, by, showing...)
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

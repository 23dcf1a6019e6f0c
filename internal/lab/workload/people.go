package workload

import (
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
)

// The variants of the mix that follows people through Grafana.
const (
	People       = "people"        // an ordinary day
	PeopleWeek   = "people-week"   // the same pages, opened on 7 days
	PeopleSLO    = "people-slo"    // a fifth of the people are on pages of 30 days
	PeopleOutage = "people-outage" // as many again come to look at the largest job
)

// FollowsPeople reports whether a mix is one of those variants.
func FollowsPeople(mix string) bool { return strings.HasPrefix(mix, People) }

const (
	// The mean times for which a person keeps a view that refreshes, and one of a fixed range.
	// They are set so that a fifth of the queries follow a change of view.
	liveStay, fixedStay = 190 * time.Second, 20 * time.Second
	// outageStay is liveStay for those who come to an outage, and the time between two typed queries.
	outageStay = 30 * time.Second

	sloEvery    = 5 // people to one on SLO pages
	typistEvery = 3 // newcomers to one who types queries
	// menuPeriod is how long a browser keeps a menu's values while the page refreshes.
	menuPeriod = time.Minute
)

var (
	screens        = []weight[int]{{1366, 10}, {1440, 15}, {1536, 15}, {1728, 10}, {1920, 35}, {2560, 15}}
	refreshPeriods = []weight[time.Duration]{{time.Minute, 32}, {30 * time.Second, 31}, {10 * time.Second, 19}, {0, 18}}
	utcOffsets     = []weight[time.Duration]{
		{-8 * time.Hour, 20}, {-5 * time.Hour, 20}, {0, 15}, {time.Hour, 20}, {330 * time.Minute, 15}, {8 * time.Hour, 10},
	}
)

// A crowd draws the people of one run, and has the pages that they share.
type crowd struct {
	*drawer
	targets    []labels.Labels // alive when the history ends
	fleetPage  func() *page
	popularJob func() dataset.Job
	jobPages   map[jobPage]*page
	menus      map[string][]string // by the choices before the variable, and its label
	people     int
}

type jobPage struct {
	kind *pageKind
	job  string
}

// A role says which pages a person opens.
type role uint8

const (
	regular  role = iota
	sloOwner      // only SLO pages
	newcomer      // only the largest job's
)

type person struct {
	role
	name               string
	screen             int
	utcOffset, refresh time.Duration
	view               view
	menusAt            time.Duration // when the menus were last filled
}

func (d *drawer) people() {
	c := d.crowd()
	for wanted := int(d.Rate * d.end.Seconds()); wanted > 0; {
		r := regular
		if d.Mix == PeopleSLO && c.people%sloEvery == 0 {
			r = sloOwner
		}
		// They came long before the run, so that its first seconds are like any others.
		wanted -= c.follow(c.person(r), -2*liveStay-d.uniform(liveStay), d.end)
	}
	if d.Mix != PeopleOutage {
		return
	}
	from := d.WarmUp + d.IncidentAt()
	to := min(from+incidentLength, d.end)
	for wanted := int(d.Rate * (to - from).Seconds()); wanted > 0; {
		act := c.follow
		if c.people%typistEvery == 0 {
			act = c.typeQueries
		}
		wanted -= act(c.person(newcomer), from+d.uniform((to-from)/4), to)
	}
}

func (d *drawer) crowd() *crowd {
	c := &crowd{drawer: d, jobPages: map[jobPage]*page{}, menus: map[string][]string{}}
	end := d.fleet.Spec().End
	for s := range d.fleet.Select(end-2*dataset.Interval, end, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "up")) {
		if s.Target.AliveAt(end) {
			c.targets = append(c.targets, s.Labels())
		}
	}
	var pages []*page
	for range fleetDashboards {
		pages = append(pages, d.page(fleetPage, dataset.Job{}))
	}
	jobs := byHalves(d.jobs)
	for _, job := range jobs {
		for _, kind := range []*pageKind{servicePage, instancePage, sloPage} {
			c.jobPages[jobPage{kind, job.Name}] = d.page(kind, job)
		}
	}
	c.fleetPage, c.popularJob = zipf(d, pages), zipf(d, jobs)
	return c
}

// byHalves orders jobs by popularity: the median in size, then the quartiles, and so on. In a
// random order, a run's cost would depend mostly on where the seed put the largest job.
func byHalves(jobs []dataset.Job) (ordered []dataset.Job) {
	for parts := [][]dataset.Job{jobs}; len(parts) > 0; parts = parts[1:] {
		if part := parts[0]; len(part) > 0 {
			middle := len(part) / 2
			ordered = append(ordered, part[middle])
			parts = append(parts, part[:middle], part[middle+1:])
		}
	}
	return ordered
}

func (c *crowd) person(r role) *person {
	c.people++
	return &person{
		role: r, name: userName(c.people % Users),
		screen: weighted(c.drawer, screens), utcOffset: weighted(c.drawer, utcOffsets), refresh: weighted(c.drawer, refreshPeriods),
	}
}

// follow schedules what a person asks between two times, and returns the number of panels' queries in the run.
func (c *crowd) follow(p *person, from, to time.Duration) (asked int) {
	class, firstMenu := c.open(p), 0
	for due := from; due < to; class, firstMenu = c.change(p, due) {
		asked += c.show(p, due, class, firstMenu)
		stay := liveStay
		if p.view.fixed {
			stay = fixedStay
		} else if p.role == newcomer {
			stay = outageStay
		}
		next := due + c.pause(stay)
		// Grafana does not refresh a fixed range.
		for at := due + p.refresh; p.refresh > 0 && !p.view.fixed && at < min(next, to); at += p.refresh {
			firstMenu = len(p.view.choices)
			if at-p.menusAt >= menuPeriod {
				firstMenu = 0
			}
			asked += c.show(p, at, Cached, firstMenu)
		}
		due = next
	}
	return asked
}

// pause draws the time until a person's next act, which is at least two seconds.
func (c *crowd) pause(mean time.Duration) time.Duration {
	const least = 2 * time.Second
	return least + time.Duration(c.rand.ExpFloat64()*float64(mean-least))
}

// show schedules one load of a person's view, with the menus from the first given on.
func (c *crowd) show(p *person, due time.Duration, class Class, firstMenu int) (asked int) {
	if firstMenu == 0 {
		p.menusAt = due
	}
	if due < 0 {
		return 0
	}
	panels := p.view.panels(class, p.screen)
	c.ask(p, due, append(p.view.menus(firstMenu), panels...))
	return len(panels)
}

func (c *crowd) ask(p *person, due time.Duration, questions []Question) {
	placed := make([]*Question, len(questions))
	for i := range questions {
		placed[i] = &questions[i]
		placed[i].UTCOffset = p.utcOffset
		p.view.place(placed[i], due)
	}
	c.add(due, Asker{p.name, p.view.uid}, placed...)
}

// open gives a person a new page.
func (c *crowd) open(p *person) Class {
	kind, job, span := weighted(c.drawer, pageKinds), c.popularJob(), c.span()
	switch {
	case p.role == sloOwner:
		kind, span = sloPage, month
	case p.role == newcomer:
		kind, job = pick(c.drawer, []*pageKind{servicePage, instancePage}), c.jobs[0]
	case c.Mix == PeopleWeek:
		span = Week
	}
	p.view = view{page: c.pageOf(kind, job), timeRange: timeRange{span: span}}
	c.choose(&p.view, 0, false)
	return NewPage
}

func (c *crowd) pageOf(kind *pageKind, job dataset.Job) *page {
	if kind == fleetPage {
		return c.fleetPage()
	}
	return c.jobPages[jobPage{kind, job.Name}]
}

// change has a person do something to the view. It returns the class of the queries
// that follow, and the first variable whose menu must be filled again.
func (c *crowd) change(p *person, now time.Duration) (class Class, firstMenu int) {
	const openPercent, variablePercent = 30, 30
	switch n := c.rand.IntN(100); {
	case n < openPercent:
		return c.open(p), 0
	case n < openPercent+variablePercent:
		variable := c.rand.IntN(len(p.view.choices))
		if p.role == newcomer {
			variable = max(variable, 1) // They stay on their job.
		}
		c.choose(&p.view, variable, true)
		return NewVariable, variable + 1
	}
	p.view.timeRange = c.otherRange(p, now)
	return NewRange, 0
}

// otherRange draws what a person does with the time picker or the mouse.
func (c *crowd) otherRange(p *person, now time.Duration) timeRange {
	r, longest := p.view.timeRange, Week
	if p.role == sloOwner {
		longest = month
	}
	switch n := c.rand.IntN(100); {
	case n < 30 && r.span > 10*time.Minute: // Drag over a twentieth to a half of a graph.
		span := r.span/20 + c.uniform(r.span*9/20)
		return r.moved(now, -c.uniform(r.span-span), span)
	case n < 40 && 2*r.span <= longest: // Zoom out about the middle.
		return r.moved(now, r.span/2, 2*r.span)
	case n < 55: // Pan back.
		return r.moved(now, -r.span/2, r.span)
	case n < 60: // Yesterday.
		return timeRange{span: fullDay - time.Millisecond, fixed: true, anchor: align(c.fleet.Spec().End, fullDay, p.utcOffset) - 1}
	case n < 65: // A link to some hours of the past week.
		return timeRange{span: time.Hour + c.uniform(5*time.Hour), fixed: true, anchor: c.fleet.Spec().End, end: -c.uniform(6 * fullDay)}
	case p.role == sloOwner:
		return timeRange{span: pick(c.drawer, []time.Duration{Week, month})}
	case c.Mix == PeopleWeek && r != timeRange{span: Week}:
		return timeRange{span: Week}
	}
	return timeRange{span: c.span()}
}

// typeQueries is follow for a person in Explore. The editor looks up names and values as they type.
func (c *crowd) typeQueries(p *person, from, to time.Duration) (asked int) {
	job := c.jobs[0]
	selector := "http_requests_total{" + equals("job", job.Name) + "}"
	suggestions := []Question{{Label: model.MetricNameLabel}, {Text: selector}}
	for due := from; due < to; due += c.pause(outageStay) {
		t := c.tile(servicePage, job)
		t.columns, t.halved, t.fixedWindow = gridColumns, false, pick(c.drawer, shortWindows)
		p.view = view{page: &page{pageKind: servicePage, job: job, tiles: []tile{t}, single: true}, timeRange: timeRange{span: c.span()}}
		c.choose(&p.view, 0, false)
		c.choose(&p.view, 1, c.chance(50))
		suggestions = append(suggestions, Question{Text: selector, Label: pick(c.drawer, []string{"route", "status", "region", "instance"})})
		for i := range suggestions {
			suggestions[i].Class, suggestions[i].Span, suggestions[i].Step = Lookup, p.view.span, time.Minute
		}
		c.ask(p, due, append(suggestions, p.view.panels(Typed, p.screen)...))
		suggestions = nil
		asked++
	}
	return asked
}

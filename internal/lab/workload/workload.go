// Package workload draws the requests of a load test: dashboards, the new
// queries among them, and alert rules.
//
// The schedule is a function of the seed and is drawn before the run, so
// nothing that a server does can change what it is asked, or when.
package workload

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
)

// The rates, a second, at which the promise is measured.
const (
	FullRate     = 600
	FullRuleRate = 25_000.0 / 60
)

// Users is the number of people who open dashboards.
const Users = 1800

// A Class is a kind of request, whose latency is reported by itself.
type Class uint8

// The classes. Those before Rule are the dashboard queries.
const (
	Cached      Class = iota // from the catalog: asked before, though not always for these steps
	New                      // never asked before, on one job
	Unaligned                // ends now, as a script's query does
	FleetNew                 // never asked before, on the whole fleet
	Incident                 // with new filters, on the job that is in trouble
	NewPage                  // a person has opened a page,
	NewRange                 // zoomed, panned or picked another range,
	NewVariable              // or changed a variable
	NewMonth                 // one of those three, with a range or a window of over a week
	Typed                    // into Explore
	Rule
	Lookup // of label names, or of a label's values
	// Probe is a rule evaluated a little in the past. It is extra load, there
	// because a rule at now has many right answers and this has one.
	Probe

	// The rest come in bursts.
	Surge   // a new week of one namespace, from anyone
	Greedy  // a new week of the whole fleet, from one user's dashboard
	Wide    // a result with a series for each shipment
	Leaving // the same, from a client that leaves after Patience
	Classes
)

func (c Class) String() string {
	return [Classes]string{
		"cached", "new", "unaligned", "fleet-wide new", "incident", "new page", "new range", "new variable", "new month", "typed",
		"rules", "look-ups", "probes", "surge", "greedy", "wide", "leaving",
	}[c]
}

// Dashboard reports whether the class counts towards the headline figure.
func (c Class) Dashboard() bool { return c < Rule }

// Change reports whether the class follows a person's change of view.
func (c Class) Change() bool { return NewPage <= c && c <= NewMonth }

// Burst reports whether the class comes on top of the mix, and may be refused.
func (c Class) Burst() bool { return c >= Surge }

// A Question is a query whose times slide with the clock.
type Question struct {
	Class      Class
	Text       string        // for a Lookup, the selector
	Label      string        // for a Lookup; empty if it is of label names
	Span, Step time.Duration // zero for an instant query. A Lookup is widened to whole steps, if it has any
	End        int64         // if not zero, it stands in for the clock
	Ago        time.Duration // how long before the clock it ends
	UTCOffset  time.Duration // of the time zone in which steps are aligned
	FleetWide  bool
	NoStore    bool
}

// probeAge is past the 30 s within which a sample may still be missing.
const probeAge = 40 * time.Second

func (q *Question) at(now time.Time) client.Query {
	if q.Class == Probe {
		now = now.Add(-probeAge)
	}
	if q.End != 0 {
		now = time.UnixMilli(q.End)
	}
	now = now.Add(-q.Ago)
	start, end := now.Add(-q.Span).UnixMilli(), now.UnixMilli()
	if q.Step > 0 && q.Class != Unaligned {
		start, end = align(start, q.Step, q.UTCOffset), align(end, q.Step, q.UTCOffset)
	}
	if q.Class != Lookup {
		return client.Query{Text: q.Text, Start: start, End: end, Step: q.Step.Milliseconds(), NoStore: q.NoStore}
	}
	query := client.Query{Lookup: "labels", Text: q.Text, Start: start, End: end + q.Step.Milliseconds()}
	if q.Label != "" {
		query.Lookup = "label/" + q.Label + "/values"
	}
	return query
}

// An Asker is who has a dashboard open, and which. Rules and scripts have none.
type Asker struct{ User, Dashboard string }

// A Request is a question that is due some time after the run begins.
type Request struct {
	Due time.Duration
	Asker
	*Question
}

// At returns the query that is sent at a given time.
func (r Request) At(now time.Time) client.Query {
	q := r.Question.at(now)
	q.User, q.Dashboard = r.User, r.Dashboard
	return q
}

// Mixes lists the kinds of dashboard traffic.
var Mixes = []string{"week", "day", People, PeopleWeek, PeopleSLO, PeopleOutage, "uncached"}

// The parts of the traffic that a run can go without.
const (
	WildShapes = "wild-shapes"
	LongRules  = "long-rules"
	Scripts    = "scripts"
	AppMetrics = "app-metrics"
)

// Parts lists them.
var Parts = []string{WildShapes, LongRules, Scripts, AppMetrics}

// Incidents lists the jobs that the day mix's incident can befall, by their size.
var Incidents = []string{"median", "largest", "none"}

// Headers lists what requests can tell of their Asker: all of it, only the dashboard, or nothing.
var Headers = []string{"named", "anonymous", "bare"}

// Config describes a run.
type Config struct {
	Mix            string // one of Mixes
	Seed           uint64
	Rate, RuleRate float64
	// Dashboard traffic rises to Rate over the first half of WarmUp.
	WarmUp, Duration time.Duration
	// After is how long the traffic goes on once the measurement is over.
	After time.Duration

	Without  []string // some of Parts
	Incident string   // one of Incidents; empty is the first
	Headers  string   // one of Headers; empty is the first
	Bursts   []Burst
}

// Has reports whether the run has one of Parts.
func (c Config) Has(part string) bool { return !slices.Contains(c.Without, part) }

// Schedule returns a run's requests, in the order that they are due.
func Schedule(fleet *dataset.Fleet, c Config) []Request {
	d := &drawer{
		Config: c, end: c.WarmUp + c.Duration + c.After,
		rand: rand.New(rand.NewPCG(c.Seed, 0)), fleet: fleet, jobs: fleet.Jobs(), asked: map[string]bool{},
	}
	d.drawn = d.rand.IntN(wildEvery * len(WildPanels))
	switch {
	case c.Rate == 0:
	case c.Mix == "day":
		d.day()
	case FollowsPeople(c.Mix):
		d.people()
	case c.Mix == "uncached":
		d.uncached()
	default:
		d.week()
	}
	d.rules()
	for _, b := range c.Bursts { // last, so that the others ask the same with them and without
		d.burst(b)
	}
	slices.SortStableFunc(d.requests, func(a, b Request) int { return cmp.Compare(a.Due, b.Due) })
	return d.requests
}

type drawer struct {
	Config
	end      time.Duration
	rand     *rand.Rand
	fleet    *dataset.Fleet
	jobs     []dataset.Job
	boards   int             // how many dashboards there are
	asked    map[string]bool // texts
	drawn    int             // panels and rules
	requests []Request
}

// wild returns the next of WildPanels if it is the turn of one. They take turns,
// since the few most popular dashboards would otherwise decide their share by chance.
func (d *drawer) wild() (p Panel, ok bool) {
	d.drawn++
	return WildPanels[d.drawn/wildEvery%len(WildPanels)], d.drawn%wildEvery == 0 && d.Has(WildShapes)
}

func (d *drawer) user() string { return userName(d.rand.IntN(Users)) }

func userName(user int) string { return fmt.Sprintf("user-%04d", user) }

// visitor is any user, on any dashboard.
func (d *drawer) visitor() Asker { return Asker{d.user(), uid(d.rand.IntN(max(1, d.boards)))} }

func uid(board int) string { return fmt.Sprintf("board-%04d", board) }

func pick[T any](d *drawer, from []T) T { return from[d.rand.IntN(len(from))] }

// A weight says how often a value is drawn, beside the others of its list.
type weight[T any] struct {
	value T
	parts int
}

func weighted[T any](d *drawer, from []weight[T]) (value T) {
	total := 0
	for _, w := range from {
		total += w.parts
		if d.rand.IntN(total) < w.parts {
			value = w.value
		}
	}
	return value
}

func (d *drawer) chance(percent float64) bool { return 100*d.rand.Float64() < percent }

func (d *drawer) uniform(below time.Duration) time.Duration {
	return time.Duration(d.rand.Int64N(int64(below)))
}

// add schedules questions that arrive together.
func (d *drawer) add(due time.Duration, by Asker, questions ...*Question) {
	if due < 0 || due >= d.end || 2*due < time.Duration(d.rand.Float64()*float64(d.WarmUp)) {
		return
	}
	switch d.Headers {
	case "anonymous":
		by.User = ""
	case "bare":
		by = Asker{}
	}
	for _, q := range questions {
		d.requests = append(d.requests, Request{due, by, q})
	}
}

// arrive schedules groups of questions at random times, at rate questions a second.
func (d *drawer) arrive(rate float64, draw func() (Asker, []*Question)) {
	for due := time.Duration(0); due < d.end; {
		by, questions := draw()
		d.add(due, by, questions...)
		due += time.Duration(d.rand.ExpFloat64() * float64(len(questions)) / rate * float64(time.Second))
	}
}

// zipf returns a draw from a list, whose i-th item is 1/i as likely as its first.
func zipf[T any](d *drawer, from []T) func() T {
	var total float64
	upTo := make([]float64, len(from))
	for i := range from {
		total += 1 / float64(i+1)
		upTo[i] = total
	}
	return func() T {
		i, _ := slices.BinarySearch(upTo, d.rand.Float64()*total)
		return from[i]
	}
}

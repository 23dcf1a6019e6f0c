// Package workload draws the requests of a load test: dashboards, the new
// queries among them, and alert rules.
//
// The schedule is a function of the seed and is drawn before the run, so
// nothing that a server does can change what it is asked, or when.
package workload

import (
	"cmp"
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

// A Class is a kind of request, whose latency is reported by itself.
type Class uint8

// The classes. Those before Rule are the dashboard queries.
const (
	Cached    Class = iota // from the catalog: asked before, though not always for these steps
	New                    // never asked before, on one job
	Unaligned              // ends now, on one job
	FleetNew               // never asked before, on the whole fleet
	Rule
	Lookup // of a label's values
	// Probe is a rule evaluated a little in the past. It is extra load, there
	// because a rule at now has many right answers and this has one.
	Probe
	Classes
)

func (c Class) String() string {
	return [Classes]string{"cached", "new", "unaligned", "fleet-wide new", "rules", "look-ups", "probes"}[c]
}

// Dashboard reports whether the class counts towards the headline figure.
func (c Class) Dashboard() bool { return c < Rule }

// A Question is a query whose times slide with the clock.
type Question struct {
	Class      Class
	Text       string        // for a Lookup, the selector
	Label      string        // for a Lookup
	Span, Step time.Duration // zero for an instant query
	FleetWide  bool
	NoStore    bool
}

// probeAge is past the 30 s within which a sample may still be missing.
const probeAge = 40 * time.Second

// At returns the query that is sent at a given time.
func (q *Question) At(now time.Time) client.Query {
	if q.Class == Probe {
		now = now.Add(-probeAge)
	}
	start, end, step := now.Add(-q.Span).UnixMilli(), now.UnixMilli(), q.Step.Milliseconds()
	if step > 0 && q.Class != Unaligned {
		start, end = start-start%step, end-end%step
	}
	return client.Query{Text: q.Text, Start: start, End: end, Step: step, NoStore: q.NoStore}
}

// A Request is a question that is due some time after the run begins.
type Request struct {
	Due time.Duration
	*Question
}

// Mixes lists the kinds of dashboard traffic.
var Mixes = []string{"week", "day", "uncached"}

// Config describes a run.
type Config struct {
	Mix            string // one of Mixes
	Seed           uint64
	Rate, RuleRate float64
	// Dashboard traffic rises to Rate over the first half of WarmUp.
	WarmUp, Duration time.Duration
}

// Schedule returns a run's requests, in the order that they are due.
func Schedule(fleet *dataset.Fleet, c Config) []Request {
	d := &drawer{
		Config: c, end: c.WarmUp + c.Duration,
		rand: rand.New(rand.NewPCG(c.Seed, 0)), jobs: fleet.Jobs(), asked: map[string]bool{},
	}
	switch {
	case c.Rate == 0:
	case c.Mix == "day":
		d.day()
	case c.Mix == "uncached":
		d.uncached()
	default:
		d.week()
	}
	d.rules()
	slices.SortStableFunc(d.requests, func(a, b Request) int { return cmp.Compare(a.Due, b.Due) })
	return d.requests
}

type drawer struct {
	Config
	end      time.Duration
	rand     *rand.Rand
	jobs     []dataset.Job
	asked    map[string]bool // texts
	requests []Request
}

func pick[T any](d *drawer, from []T) T { return from[d.rand.IntN(len(from))] }

func (d *drawer) uniform(below time.Duration) time.Duration {
	return time.Duration(d.rand.Int64N(int64(below)))
}

// add schedules questions that arrive together.
func (d *drawer) add(due time.Duration, questions ...*Question) {
	if due < 0 || due >= d.end || 2*due < time.Duration(d.rand.Float64()*float64(d.WarmUp)) {
		return
	}
	for _, q := range questions {
		d.requests = append(d.requests, Request{due, q})
	}
}

// arrive schedules groups of questions at random times, at rate questions a second.
func (d *drawer) arrive(rate float64, draw func() []*Question) {
	for due := time.Duration(0); due < d.end; {
		questions := draw()
		d.add(due, questions...)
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

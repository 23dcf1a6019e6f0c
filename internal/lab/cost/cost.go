// Package cost measures what uncached queries cost builds of Fanout,
// VictoriaMetrics and Prometheus's engine.
//
// All hold the same samples, and take turns at each query. Each is charged the
// CPU time of all its processes while it answers, idle work included. A figure of
// Fanout's counts only if its answer was right.
package cost

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/oracle"
	"github.com/fanoutdb/fanout/internal/lab/usage"
)

// A Subject is a system that holds a fleet's samples.
type Subject struct {
	Name  string
	Meter *usage.Meter
	// Ask runs a query. What is timed ends before the answer is decoded.
	Ask func(context.Context, client.Query) (decode func() (*client.Answer, error), err error)
	// Price, unless it is nil, returns the seconds of CPU at which the stores price a query, or 0.
	Price func(context.Context, client.Query) float64
	Close func()
}

// Server returns the subject that answers at some URLs, and whose processes meter follows.
func Server(name string, meter *usage.Meter, urls ...string) Subject {
	c := client.New(urls...)
	price := func(ctx context.Context, q client.Query) float64 {
		q.Stats = true
		if reply, err := c.Query(ctx, q); err == nil && reply.Stats() != nil {
			return reply.Stats().CPUSeconds
		}
		return 0
	}
	return Subject{Name: name, Meter: meter, Close: c.Close, Price: price, Ask: func(ctx context.Context, q client.Query) (func() (*client.Answer, error), error) {
		reply, err := c.Query(ctx, q)
		switch {
		case err != nil:
			return nil, err
		case q.Lookup != "":
			return reply.Found, reply.Err()
		}
		return reply.Answer, reply.Err()
	}}
}

// A Comparison says what is measured, and how thoroughly.
type Comparison struct {
	Fleet *dataset.Fleet
	Holds ledger.Progress // what every subject has of the fleet
	// Builds are Fanout, or any server that claims Prometheus's answers. All else is compared with the first.
	Builds []Subject
	// Peers are tried in order, until one has answered.
	Peers []Subject
	// EveryPeer times all of the peers instead.
	EveryPeer bool

	// Runs is the number of timed runs, after one that is not. Zero leaves it to enough.
	Runs        int
	CheckPoints int64 // of a larger query, only part is checked
	Progress    io.Writer
}

// A Row is what one case cost.
type Row struct {
	Group  string `json:"group"`
	Name   string `json:"name"`
	Points int64  `json:"points"` // live series times steps
	// Figures has an entry for each build, and then for each peer that was tried.
	Figures []Figures `json:"figures"`
}

// Figures are what one case cost one subject. The lists have an entry for each timed run, sorted.
type Figures struct {
	Subject     string    `json:"subject"`
	CPUSeconds  []float64 `json:"cpuSeconds"`
	WallSeconds []float64 `json:"wallSeconds"`
	// StoreSeconds is the stores' part of CPUSeconds, and PriceSeconds what they expected it to be.
	StoreSeconds []float64 `json:"storeSeconds,omitempty"`
	PriceSeconds float64   `json:"priceSeconds,omitempty"`
	Verdict      string    `json:"verdict"` // on the answer
	Failed       bool      `json:"failed"`
}

func median(sorted []float64) float64 { return sorted[len(sorted)/2] }

// Run measures the cases. One that fails is reported, and the rest go on.
func (c Comparison) Run(ctx context.Context, cases []Case) (*Report, error) {
	report := &Report{Began: time.Now().UTC().Truncate(time.Second), Hardware: usage.Hardware(), Dataset: c.Fleet.Spec(), Builds: len(c.Builds)}
	subjects := slices.Concat(c.Builds, c.Peers)
	for _, s := range subjects {
		s.Meter.Reset(ctx)
		report.Subjects = append(report.Subjects, Usage{Name: s.Name, IdleCores: s.idleCores(ctx)})
	}
	reference := oracle.New(c.Fleet, c.Progress)
	for i, one := range cases {
		row, err := c.measure(ctx, one, reference)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return report, err
		}
		fmt.Fprintf(c.Progress, "%d/%d %s: %s\n", i+1, len(cases), one.Name, row.brief())
		report.Rows = append(report.Rows, row)
	}
	for i, s := range subjects {
		report.Subjects[i].Memory = s.Meter.Poll(ctx)
	}
	return report, nil
}

func (c Comparison) measure(ctx context.Context, one Case, reference *oracle.Oracle) (row Row, err error) {
	q, row := one.Query, Row{Group: one.Group, Name: one.Name}
	if q.Lookup == "" {
		if row.Points, err = reference.Points(q); err != nil {
			return row, fmt.Errorf("%s: %w", one.Name, err)
		}
	}
	var right *client.Answer
	for _, s := range c.Builds {
		row.Figures = append(row.Figures, c.time(ctx, s, q, func(answer *client.Answer) (string, error) {
			verdict, err := c.check(ctx, reference, q, answer)
			if err == nil {
				right = answer
			}
			return verdict, err
		}))
	}
	if s := c.Builds[0]; s.Price != nil && q.Lookup == "" {
		row.Figures[0].PriceSeconds = s.Price(ctx, q)
	}
	for _, s := range c.Peers {
		f := c.time(ctx, s, q, func(answer *client.Answer) (string, error) { return deviation(answer, right) })
		if row.Figures = append(row.Figures, f); !f.Failed && !c.EveryPeer {
			break
		}
	}
	return row, nil
}

func (c Comparison) check(ctx context.Context, reference *oracle.Oracle, q client.Query, answer *client.Answer) (verdict string, err error) {
	if q.Lookup != "" {
		return fmt.Sprintf("right in all %d items", len(answer.Found)), reference.VerifyLookup(q, answer, c.Holds)
	}
	tally, err := reference.VerifyPart(ctx, q, answer, c.Holds, c.CheckPoints)
	if err == nil && (len(answer.Series) == 0 || tally.Exact == 0) {
		err = errors.New("the answer is empty, or no step of it is wholly written, so it proves nothing")
	}
	return fmt.Sprintf("right at %d of %d steps checked", tally.Exact, q.Steps()), err
}

// time runs a query several times, and has judge look at the last answer.
func (c Comparison) time(ctx context.Context, s Subject, q client.Query, judge func(*client.Answer) (verdict string, err error)) Figures {
	f := Figures{Subject: s.Name}
	runtime.GC() // so that this process is not collecting the oracle's garbage meanwhile
	answer, err := c.repeat(ctx, s, q, &f)
	if err == nil {
		f.Verdict, err = judge(answer)
	}
	if err != nil {
		f.Verdict, f.Failed = err.Error(), true
	}
	return f
}

func (c Comparison) repeat(ctx context.Context, s Subject, q client.Query, f *Figures) (*client.Answer, error) {
	for spent := time.Duration(0); ; {
		cpu, ofStores := s.cpuSeconds(ctx)
		stop := s.watchMemory(ctx)
		began := time.Now()
		decode, err := s.Ask(ctx, q)
		wall := time.Since(began)
		if stop(); err != nil {
			return nil, err
		}
		cpuAfter, ofStoresAfter := s.cpuSeconds(ctx)
		f.CPUSeconds, f.WallSeconds = append(f.CPUSeconds, cpuAfter-cpu), append(f.WallSeconds, wall.Seconds())
		f.StoreSeconds = append(f.StoreSeconds, ofStoresAfter-ofStores)
		if spent += wall; !c.enough(len(f.CPUSeconds)-1, spent) {
			continue
		}
		for _, times := range []*[]float64{&f.CPUSeconds, &f.WallSeconds, &f.StoreSeconds} {
			if len(*times) > 1 { // the first run warms the subject up, unless it is the only one
				*times = (*times)[1:]
			}
			slices.Sort(*times)
		}
		return decode()
	}
}

// enough reports whether a query has been timed often enough. Left to itself, it
// runs a quick query many times and a slow one once, so that a long list ends in minutes.
func (c Comparison) enough(timed int, spent time.Duration) bool {
	if c.Runs > 0 {
		return timed >= c.Runs
	}
	return spent >= 600*time.Millisecond || timed >= 3 && spent >= 150*time.Millisecond
}

func (s Subject) cpuSeconds(ctx context.Context) (total, ofStores float64) {
	roles := s.Meter.Poll(ctx)
	for _, role := range roles {
		total += role.CPUSeconds
	}
	return total, roles[string(topology.Store)].CPUSeconds
}

// idleCores returns the CPU that the subject uses in a second without queries.
func (s Subject) idleCores(ctx context.Context) float64 {
	before, _ := s.cpuSeconds(ctx)
	time.Sleep(time.Second)
	after, _ := s.cpuSeconds(ctx)
	return after - before
}

func (s Subject) watchMemory(ctx context.Context) (stop func()) {
	done := make(chan struct{})
	go func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(250 * time.Millisecond):
				s.Meter.Poll(ctx)
			}
		}
	}()
	return func() { close(done) }
}

// deviation says how far a peer's values are from the right ones, and fails if
// it has not answered the same question. Metric names are left aside, since
// VictoriaMetrics keeps some that Prometheus drops.
func deviation(got, right *client.Answer) (string, error) {
	if right == nil {
		return "not compared, since no build was right", nil
	}
	if 2*len(got.Found) < len(right.Found) {
		return "", fmt.Errorf("it has only %d of the %d items", len(got.Found), len(right.Found))
	}
	if len(right.Series) == 0 {
		return fmt.Sprintf("%d items, of which %d are wanted", len(got.Found), len(right.Found)), nil
	}
	type place struct {
		series uint64
		t      int64
	}
	hash := func(ls labels.Labels) uint64 { h, _ := ls.HashWithoutLabels(nil); return h }
	values := map[place]float64{}
	for _, s := range got.Series {
		for _, p := range s.Floats {
			values[place{hash(s.Metric), p.T}] = p.F
		}
	}
	var offsets []float64
	points := 0
	for _, s := range right.Series {
		for _, p := range s.Floats {
			points++
			if v, ok := values[place{hash(s.Metric), p.T}]; ok && v == p.F {
				offsets = append(offsets, 0)
			} else if ok {
				offsets = append(offsets, math.Abs(v-p.F)/max(math.Abs(v), math.Abs(p.F)))
			}
		}
	}
	if 2*len(offsets) <= points {
		return "", fmt.Errorf("it has only %d of the %d points", len(offsets), points)
	}
	slices.Sort(offsets)
	return fmt.Sprintf("off by %.2g%% at the median", 100*median(offsets)), nil
}

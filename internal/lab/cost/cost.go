// Package cost measures what uncached queries cost Fanout, VictoriaMetrics and
// Prometheus's engine.
//
// All three get the same queries over samples from the same generator, one
// query at a time, and are charged the CPU time of all their processes, idle
// work included. A figure counts only if Fanout's answer was right.
package cost

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/oracle"
	"github.com/fanoutdb/fanout/internal/lab/usage"
	"github.com/fanoutdb/fanout/internal/lab/workload"
)

// A Case is a query whose cost is measured.
type Case struct {
	Name  string
	Query client.Query
}

// Cases returns the flagship, its variants and one panel of each other kind,
// fleet-wide, over a week that ends no later than end.
func Cases(end int64) []Case {
	const step, window = workload.FlagshipStep, workload.FlagshipWindow
	end -= end % step.Milliseconds()
	week := func(name string, p workload.Panel, window, step, shift time.Duration) Case {
		last := end - shift.Milliseconds()
		return Case{name, client.Query{
			Text: p.Text("", window), Start: last - workload.Week.Truncate(step).Milliseconds(), End: last, Step: step.Milliseconds(), NoStore: true,
		}}
	}
	flagship := workload.Panels[0]
	cases := []Case{
		week("flagship", flagship, window, step, 0),
		week("flagship, unaligned", flagship, window, step, 277_123*time.Millisecond),
		week("flagship, odd step", flagship, window, 613*time.Second, 0),
		week("flagship, rate interval", flagship, workload.RateInterval(step), step, 0),
	}
	for _, p := range workload.Panels[1:workload.Kinds] {
		cases = append(cases, week(p.Name, p, window, step, 0))
	}
	return cases
}

// A Subject is a system that holds a fleet's samples.
type Subject struct {
	Name  string
	Fleet *dataset.Fleet
	Holds ledger.Progress
	// Exact says that the subject claims Prometheus's answers, so they are checked.
	Exact   bool
	Slow    bool   // only the first case is run
	Storage string // what a sample takes, in words
	Meter   *usage.Meter
	// Ask runs a query. What is timed ends before the answer is decoded.
	Ask   func(context.Context, client.Query) (decode func() (*client.Answer, error), err error)
	Close func()
}

// Over returns the Ask of a server.
func Over(c *client.Client) func(context.Context, client.Query) (func() (*client.Answer, error), error) {
	return func(ctx context.Context, q client.Query) (func() (*client.Answer, error), error) {
		reply, err := c.Query(ctx, q)
		if err != nil {
			return nil, err
		}
		return reply.Answer, reply.Err()
	}
}

// Options say how thorough a measurement is.
type Options struct {
	Runs        int   // timed, after one that is not
	CheckPoints int64 // of a larger query, only part is checked
	Progress    io.Writer
}

// A Result is what all cases cost one subject.
type Result struct {
	Subject   string                `json:"subject"`
	Dataset   string                `json:"dataset"`
	Storage   string                `json:"storage"`
	IdleCores float64               `json:"idleCores"`
	Memory    map[string]usage.Role `json:"memory"`
	Cases     []Figures             `json:"cases"`
}

// Figures are what one case cost one subject. The lists have an entry for each run, sorted.
type Figures struct {
	Name        string    `json:"name"`
	Points      int64     `json:"points"`
	CPUSeconds  []float64 `json:"cpuSeconds"`
	WallSeconds []float64 `json:"wallSeconds"`
	Verdict     string    `json:"verdict"` // on the answer
	Failed      bool      `json:"failed"`
}

func median(sorted []float64) float64 { return sorted[len(sorted)/2] }

// NanosPerPoint is the median CPU time for one series at one step.
func (f Figures) NanosPerPoint() float64 { return 1e9 * median(f.CPUSeconds) / float64(f.Points) }

// Measure runs the cases. One that fails is reported, and the rest go on.
func Measure(ctx context.Context, s Subject, cases []Case, o Options) (Result, error) {
	result := Result{Subject: s.Name, Dataset: s.Fleet.Spec().Size, Storage: s.Storage}
	s.Meter.Reset(ctx)
	result.IdleCores = s.idleCores(ctx)
	reference := oracle.New(s.Fleet, o.Progress)
	if s.Slow {
		cases = cases[:1]
	}
	for _, c := range cases {
		f := Figures{Name: c.Name}
		if err := s.measure(ctx, c.Query, reference, o, &f); err != nil {
			f.Verdict, f.Failed = err.Error(), true
		}
		if ctx.Err() != nil {
			return result, ctx.Err()
		}
		fmt.Fprintf(o.Progress, "%s: %s: %s\n", s.Name, c.Name, f.brief())
		result.Cases = append(result.Cases, f)
	}
	result.Memory = s.Meter.Poll(ctx)
	return result, nil
}

func (s Subject) measure(ctx context.Context, q client.Query, reference *oracle.Oracle, o Options, f *Figures) (err error) {
	if f.Points, err = reference.Points(q); err != nil {
		return err
	}
	var decode func() (*client.Answer, error)
	for run := range 1 + o.Runs {
		cpu := s.cpuSeconds(ctx)
		stop := s.watchMemory(ctx)
		began := time.Now()
		decode, err = s.Ask(ctx, q)
		wall := time.Since(began)
		if stop(); err != nil {
			return err
		}
		if run > 0 {
			f.CPUSeconds, f.WallSeconds = append(f.CPUSeconds, s.cpuSeconds(ctx)-cpu), append(f.WallSeconds, wall.Seconds())
		}
	}
	slices.Sort(f.CPUSeconds)
	slices.Sort(f.WallSeconds)
	answer, err := decode()
	if err != nil {
		return err
	}
	if s.Exact {
		tally, err := reference.VerifyPart(ctx, q, answer, s.Holds, o.CheckPoints)
		f.Verdict = fmt.Sprintf("right at %d of %d steps checked", tally.Exact, q.Steps())
		return err
	}
	want, err := reference.Answer(ctx, q, s.Holds.Acknowledged)
	if err != nil {
		return err
	}
	f.Verdict, err = deviation(answer, want)
	return err
}

func (s Subject) cpuSeconds(ctx context.Context) (total float64) {
	for _, role := range s.Meter.Poll(ctx) {
		total += role.CPUSeconds
	}
	return total
}

// idleCores returns the CPU that the subject uses in a second without queries.
func (s Subject) idleCores(ctx context.Context) float64 {
	before := s.cpuSeconds(ctx)
	time.Sleep(time.Second)
	return s.cpuSeconds(ctx) - before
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

// deviation says how far an inexact subject's values are from Prometheus's, and
// fails if it has not answered the same question.
func deviation(got, want *client.Answer) (string, error) {
	type place struct {
		series string
		t      int64
	}
	values := map[place]float64{}
	for _, s := range got.Series {
		for _, p := range s.Floats {
			values[place{s.Metric.String(), p.T}] = p.F
		}
	}
	var errors []float64
	points := 0
	for _, s := range want.Series {
		for _, p := range s.Floats {
			points++
			if v, ok := values[place{s.Metric.String(), p.T}]; ok && p.F != 0 {
				errors = append(errors, math.Abs(v/p.F-1))
			}
		}
	}
	if 2*len(errors) <= points {
		return "", fmt.Errorf("it has only %d of Prometheus's %d points", len(errors), points)
	}
	slices.Sort(errors)
	return fmt.Sprintf("off by %.2g%% at the median, %.2g%% at p99", 100*median(errors), 100*errors[len(errors)*99/100]), nil
}

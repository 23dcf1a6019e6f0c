// Package oracle says what a query's answer must be: that of Prometheus's
// engine over the generator's samples.
//
// It shares no code with Fanout's store, planner or evaluator, so a bug there
// cannot hide by being on both sides.
package oracle

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
)

const lookback = 5 * time.Minute

var (
	promParser = parser.NewParser(parser.Options{EnableExperimentalFunctions: true, EnableBinopFillModifiers: true})
	// engine has the Prometheus server's default options, but wider limits and all of PromQL.
	engine = promql.NewEngine(promql.EngineOpts{
		Parser:                   promParser,
		MaxSamples:               200_000_000,
		Timeout:                  time.Hour,
		LookbackDelta:            lookback,
		NoStepSubqueryIntervalFn: func(int64) int64 { return time.Minute.Milliseconds() },
		EnableAtModifier:         true,
		EnableNegativeOffset:     true,
	})
)

// Evaluate runs a query on Prometheus's engine, in one piece.
func Evaluate(ctx context.Context, source Source, q client.Query) (*client.Answer, error) {
	finish, err := Execute(ctx, source, q)
	if err != nil {
		return nil, err
	}
	return finish()
}

// Execute is the engine's own part of Evaluate. The rest, which turns its result
// into an Answer, is left to finish. That may be called once.
func Execute(ctx context.Context, source Source, q client.Query) (finish func() (*client.Answer, error), err error) {
	var query promql.Query
	if q.Step == 0 {
		query, err = engine.NewInstantQuery(ctx, source, nil, q.Text, time.UnixMilli(q.End))
	} else {
		step := time.Duration(q.Step) * time.Millisecond
		query, err = engine.NewRangeQuery(ctx, source, nil, q.Text, time.UnixMilli(q.Start), time.UnixMilli(q.End), step)
	}
	if err != nil {
		return nil, err
	}
	result := query.Exec(ctx)
	if result.Err != nil {
		query.Close()
		return nil, fmt.Errorf("the reference engine failed: %w", result.Err)
	}
	return func() (*client.Answer, error) {
		defer query.Close()
		return answerOf(result, q)
	}, nil
}

func answerOf(result *promql.Result, q client.Query) (answer *client.Answer, err error) {
	answer = &client.Answer{}
	answer.Warnings, _ = result.Warnings.AsStrings(q.Text, 0, 0)
	add := func(metric labels.Labels, points ...promql.FPoint) {
		// Close gives the engine's points to the next query.
		answer.Series = append(answer.Series, promql.Series{Metric: metric, Floats: slices.Clone(points)})
	}
	switch v := result.Value.(type) {
	case promql.Matrix:
		for _, s := range v {
			if err = errors.Join(err, answer.AddHistograms(s.Metric, s.Histograms...)); len(s.Floats) > 0 {
				add(s.Metric, s.Floats...)
			}
		}
	case promql.Vector:
		for _, s := range v {
			if s.H != nil {
				err = errors.Join(err, answer.AddHistograms(s.Metric, promql.HPoint{T: s.T, H: s.H}))
			} else {
				add(s.Metric, promql.FPoint{T: s.T, F: s.F})
			}
		}
	case promql.Scalar:
		add(labels.EmptyLabels(), promql.FPoint{T: v.T, F: v.V})
	}
	return answer, err
}

// An Oracle answers queries about one fleet. It is safe for concurrent use.
type Oracle struct {
	fleet    *dataset.Fleet
	progress io.Writer
	known    Knowledge
}

// Knowledge is what is known, beyond the frontiers, about the samples that one answer could read.
type Knowledge struct {
	// Acknowledged, unless nil, gives a time up to which the answer had to show a series, even past the frontier.
	Acknowledged func(dataset.Series) int64
	// RetainedFrom is a time before which samples may have expired. Steps that read those are not checked.
	RetainedFrom int64
}

// New returns an oracle that reports long work to progress.
func New(fleet *dataset.Fleet, progress io.Writer) *Oracle {
	return &Oracle{fleet: fleet, progress: progress}
}

// Knowing returns an oracle for checking one answer.
func (o Oracle) Knowing(known Knowledge) *Oracle {
	o.known = known
	return &o
}

// through returns the time up to which a series has samples, at a frontier.
func (o *Oracle) through(s dataset.Series, frontier *ledger.Frontier) int64 {
	if o.known.Acknowledged == nil {
		return frontier.Of(s)
	}
	return max(frontier.Of(s), o.known.Acknowledged(s))
}

// Answer evaluates a query over the samples behind a frontier.
func (o *Oracle) Answer(ctx context.Context, q client.Query, through ledger.Frontier) (*client.Answer, error) {
	s, err := o.survey(q)
	if err != nil {
		return nil, err
	}
	return o.answer(ctx, q, s.targets, through)
}

// Points returns the number of series that a query's selectors match at its
// last step, times its steps.
func (o *Oracle) Points(q client.Query) (int64, error) {
	s, err := o.survey(client.Instant(q.Text, q.End))
	if err != nil {
		return 0, err
	}
	return s.live * int64(q.Steps()), nil
}

// effort returns about what it costs the engine to answer a query, in points of
// a float series and a window of five minutes.
func (o *Oracle) effort(q client.Query) (int64, error) {
	s, err := o.survey(client.Instant(q.Text, q.End))
	if err != nil {
		return 0, err
	}
	const floatsPerHistogram = 20
	mint, maxt := s.window(q.End, q.End)
	windows := 1 + (maxt-mint)/time.Hour.Milliseconds() // the engine reads a sample much faster than it makes a point
	return (s.live + floatsPerHistogram*s.native) * int64(q.Steps()) * windows, nil
}

// Affordable reports whether the fewest steps that VerifyPart checks take at most about a minute of CPU time.
func (o *Oracle) Affordable(q client.Query) bool {
	if q.Lookup != "" {
		return q.Text != "" || !o.fleet.Dense()
	}
	const mostPoints = 3_000_000 // of one step
	points, err := o.effort(client.Instant(q.Text, q.End))
	return err != nil || points <= mostPoints // The check will report the error.
}

// A survey is what a query reads.
type survey struct {
	expr    parser.Expr
	targets []*dataset.Target // by region
	lanes   [ledger.Lanes]bool
	live    int64 // series, at the query's end
	native  int64 // of those, the native histograms
}

func (o *Oracle) survey(q client.Query) (*survey, error) {
	expr, err := promParser.ParseExpr(q.Text)
	if err != nil {
		return nil, err
	}
	if expr, err = promql.PreprocessExpr(expr, time.UnixMilli(q.Start), time.UnixMilli(q.End), time.Duration(q.Step)*time.Millisecond); err != nil {
		return nil, err
	}
	s := &survey{expr: expr}
	mint, maxt := s.window(q.Start, q.End)
	targets := slices.Collect(o.fleet.Targets(mint, maxt))
	selected := map[*dataset.Target]bool{}
	for _, matchers := range parser.ExtractSelectors(expr) {
		for series := range o.fleet.SelectFrom(targets, maxt, matchers...) {
			selected[series.Target] = true
			s.lanes[ledger.LaneOf(series.Target.Region, series.Family)] = true
			if series.Target.AliveAt(q.End) {
				if s.live++; series.Native() {
					s.native++
				}
			}
		}
	}
	s.targets = slices.DeleteFunc(targets, func(t *dataset.Target) bool { return !selected[t] })
	slices.SortStableFunc(s.targets, func(a, b *dataset.Target) int { return a.Region - b.Region })
	return s, nil
}

// window returns the samples that the steps from start to end can read.
func (s *survey) window(start, end int64) (mint, maxt int64) {
	return promql.FindMinMaxTime(&parser.EvalStmt{
		Expr: s.expr, Start: time.UnixMilli(start), End: time.UnixMilli(end), LookbackDelta: lookback,
	})
}

package oracle

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
)

// tolerance is the relative error that a value may have.
const tolerance = 1e-9

// ErrWrong is what Verify's error wraps when the fault lies with the answer.
var ErrWrong = errors.New("wrong answer")

func wrong(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrWrong, fmt.Sprintf(format, args...))
}

// A Tally counts an answer's steps by how strictly they could be checked.
type Tally struct {
	// Exact steps read no sample in doubt.
	Exact int `json:"exact"`
	// Bounded steps did, and lay between the least and the most that they could be.
	Bounded int `json:"bounded"`
	// Unchecked steps did, in a query for which no such bounds are known, or they read past retention.
	Unchecked int `json:"unchecked"`
}

// Add counts other's steps too.
func (t *Tally) Add(other Tally) {
	*t = Tally{t.Exact + other.Exact, t.Bounded + other.Bounded, t.Unchecked + other.Unchecked}
}

// Verify checks an answer to q, which had to show every sample behind
// seen.Acknowledged, and could show none past seen.Sent.
func (o *Oracle) Verify(ctx context.Context, q client.Query, answer *client.Answer, seen ledger.Progress) (Tally, error) {
	var tally Tally
	s, err := o.survey(q)
	if err != nil {
		return tally, err
	}
	if s.expr.Type() == parser.ValueTypeMatrix {
		return tally, fmt.Errorf("%s gives raw samples, which the oracle does not check: wrap it in a function", q.Text)
	}
	got, err := tabulate(q, answer)
	if err != nil {
		return tally, err
	}
	compare, warnings, err := o.comparison(ctx, q, s.targets, seen.Acknowledged)
	if err != nil {
		return tally, err
	}
	bounds := o.bounderOf(q.Text, s)
	for i := range q.Steps() {
		mint, maxt := s.window(q.Time(i), q.Time(i))
		switch doubt := visible(seen).within(mint, maxt); {
		case o.known.RetainedFrom > max(0, mint, o.fleet.Start(dataset.Requests)):
			tally.Unchecked++
		case doubt.cuts(s.lanes) == 1:
			tally.Exact++
			err = compare(got, i)
		case bounds != nil:
			tally.Bounded++
			err = checkBounds(ctx, got, i, bounds, doubt)
		default:
			tally.Unchecked++
		}
		if err != nil {
			return tally, fmt.Errorf("%s: at %d: %w", q, q.Time(i), err)
		}
	}
	if a, b := gist(answer.Warnings), gist(warnings); !slices.Equal(a, b) {
		return tally, wrong("%s: the warnings are %q, and should be %q", q, a, b)
	}
	return tally, nil
}

// readsItsRange matches the queries whose values change with their start and end.
var readsItsRange = regexp.MustCompile(`\b(start|end|range)\(\)`)

// VerifyPart is Verify for at most about so many points. Of a larger query it
// checks the last steps, where caches and writes meet, and a random stretch.
func (o *Oracle) VerifyPart(ctx context.Context, q client.Query, answer *client.Answer, seen ledger.Progress, points int64) (Tally, error) {
	all, err := o.effort(q)
	if err != nil {
		return Tally{}, err
	}
	const leastSteps = 4 // past the late region's last sample
	steps := max(leastSteps, int(int64(q.Steps())*points/max(all, 1)/2))
	if 2*steps >= q.Steps() || readsItsRange.MatchString(q.Text) {
		return o.Verify(ctx, q, answer, seen)
	}
	if _, err := tabulate(q, answer); err != nil {
		return Tally{}, err
	}
	var total Tally
	for _, first := range []int{q.Steps() - steps, rand.IntN(q.Steps() - 2*steps)} {
		part := q
		part.Start, part.End = q.Time(first), q.Time(first+steps-1)
		tally, err := o.Verify(ctx, part, between(answer, part.Start, part.End), seen)
		if total.Add(tally); err != nil {
			return total, err
		}
	}
	return total, nil
}

func between(answer *client.Answer, start, end int64) *client.Answer {
	part := &client.Answer{Warnings: answer.Warnings}
	for _, s := range answer.Series {
		s.Floats = slices.DeleteFunc(slices.Clone(s.Floats), func(p promql.FPoint) bool { return p.T < start || p.T > end })
		if len(s.Floats) > 0 {
			part.Series = append(part.Series, s)
		}
	}
	return part
}

// tabulate refuses an answer that no query of this shape can have.
func tabulate(q client.Query, answer *client.Answer) (*table, error) {
	for _, s := range answer.Series {
		if len(s.Floats) == 0 {
			return nil, wrong("%s: %s has no points", q, s.Metric)
		}
		for i, p := range s.Floats {
			onStep := q.Start <= p.T && p.T <= q.End && (p.T-q.Start)%max(q.Step, 1) == 0
			if !onStep || i > 0 && p.T <= s.Floats[i-1].T {
				return nil, wrong("%s: %s has a point at %d, off the steps or out of order", q, s.Metric, p.T)
			}
		}
	}
	t := newTable(q)
	t.add(answer, math.Max)
	if len(t.rows) < len(answer.Series) {
		return nil, wrong("%s: two series have the same labels", q)
	}
	return t, nil
}

// comparison evaluates q, and returns the check of one step against the result.
func (o *Oracle) comparison(ctx context.Context, q client.Query, targets []*dataset.Target, through ledger.Frontier) (compare func(got *table, step int) error, warnings []string, err error) {
	expr, err := promParser.ParseExpr(q.Text)
	if err != nil {
		return nil, nil, err
	}
	// Which of two equal series a topk keeps depends on their order in storage,
	// so it is checked against all that it could choose from.
	k := 0
	if agg, ok := expr.(*parser.AggregateExpr); ok && agg.Op == parser.TOPK && len(agg.Grouping) == 0 && !agg.Without {
		if n, ok := agg.Param.(*parser.NumberLiteral); ok && n.Val >= 1 {
			k, q.Text = int(n.Val), agg.Expr.String()
		}
	}
	answer, err := o.answer(ctx, q, targets, through)
	if err != nil {
		return nil, nil, err
	}
	want := newTable(q)
	want.add(answer, math.Max)
	return func(got *table, step int) error {
		if k > 0 {
			return compareTop(got, want, step, k)
		}
		if err := compareRows(got, want, step, got.rows); err != nil {
			return err
		}
		return compareRows(got, want, step, want.rows)
	}, answer.Warnings, nil
}

func compareRows(got, want *table, step int, rows map[string]*row) error {
	for key := range rows {
		if g, w := got.at(key, step), want.at(key, step); !near(g, w) {
			return wrong("%s is %s, and should be %s", key, show(g), show(w))
		}
	}
	return nil
}

func compareTop(got, candidates *table, step, k int) error {
	chosen := maps.Clone(got.rows)
	maps.DeleteFunc(chosen, func(_ string, r *row) bool { return isAbsent(r.values[step]) })
	if err := compareRows(got, candidates, step, chosen); err != nil {
		return err
	}
	g, w := got.ascending(step), candidates.ascending(step)
	if w = w[max(0, len(w)-k):]; !slices.EqualFunc(g, w, near) {
		return wrong("the top values are %v, and should be %v", g, w)
	}
	return nil
}

func (t *table) at(key string, step int) float64 {
	if r := t.rows[key]; r != nil {
		return r.values[step]
	}
	return absent
}

func (t *table) ascending(step int) (values []float64) {
	for _, r := range t.rows {
		if v := r.values[step]; !isAbsent(v) {
			values = append(values, v)
		}
	}
	slices.Sort(values)
	return values
}

func near(a, b float64) bool {
	if math.IsNaN(a) || math.IsNaN(b) {
		return math.IsNaN(a) && math.IsNaN(b) && isAbsent(a) == isAbsent(b)
	}
	return a == b || math.Abs(a-b) <= tolerance*min(math.Abs(a), math.Abs(b))
}

func show(v float64) string {
	if isAbsent(v) {
		return "absent"
	}
	return fmt.Sprint(v)
}

var position = regexp.MustCompile(` \(\d+:\d+\)$`)

// gist returns the distinct warnings without their places in the query's text,
// which batching moves.
func gist(warnings []string) (texts []string) {
	for _, w := range warnings {
		texts = append(texts, position.ReplaceAllString(w, ""))
	}
	slices.Sort(texts)
	return slices.Compact(texts)
}

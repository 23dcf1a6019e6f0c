package cost

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
)

const end = 1_800_000_000_000

func listed(t *testing.T) (*dataset.Fleet, []Case) {
	fleet, err := dataset.New(dataset.Spec{Size: dataset.Kinds, Seed: 1, End: end})
	require.NoError(t, err)
	cases, err := Cases(fleet, end)
	require.NoError(t, err)
	return fleet, cases
}

func TestTheListHasAllOfPromQL(t *testing.T) {
	_, cases := listed(t)
	called, tokens, names := map[string]bool{}, map[parser.ItemType]bool{}, map[string]bool{}
	sumsOfRates := 0
	for _, c := range cases {
		require.False(t, names[c.Name], "%s is listed twice", c.Name)
		if names[c.Name] = true; c.Query.Lookup != "" {
			continue
		}
		expr, err := promParser.ParseExpr(c.Query.Text)
		require.NoError(t, err, c.Name)
		sumsRates := false
		parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
			if call, ok := node.(*parser.Call); ok {
				called[call.Func.Name] = true
				if call.Func.Name == "rate" && len(path) > 0 {
					sum, ok := path[len(path)-1].(*parser.AggregateExpr)
					sumsRates = sumsRates || ok && sum.Op == parser.SUM
				}
			}
			return nil
		})
		if sumsRates {
			sumsOfRates++
		}
		var item parser.Item
		for lexer := parser.Lex(c.Query.Text); item.Typ != parser.EOF; tokens[item.Typ] = true {
			lexer.NextItem(&item)
		}
	}
	for name := range parser.Functions {
		require.True(t, called[name], "no shape calls %s", name)
	}
	for token, text := range parser.ItemTypeStr {
		if token.IsOperator() || token.IsAggregator() || token.IsKeyword() {
			require.True(t, tokens[token], "no shape has %s", text)
		}
	}
	require.LessOrEqual(t, 3*sumsOfRates, len(cases))
}

func TestTheListReadsEachKindAtEachStep(t *testing.T) {
	fleet, cases := listed(t)
	type use struct {
		job  string
		step int64
	}
	used, targets := map[use]bool{}, slices.Collect(fleet.Targets(end, end))
	selected := map[string][]dataset.Series{}
	for _, c := range cases {
		if c.Query.Lookup != "" {
			continue
		}
		expr, _ := promParser.ParseExpr(c.Query.Text)
		for _, matchers := range parser.ExtractSelectors(expr) {
			key := (&parser.VectorSelector{LabelMatchers: matchers}).String()
			if selected[key] == nil {
				selected[key] = slices.Collect(fleet.SelectFrom(targets, end, matchers...))
			}
			require.NotEmpty(t, selected[key], "%s selects nothing", key)
			require.Equal(t, c.Group == "one series", len(selected[key]) == 1, c.Name)
			used[use{selected[key][0].Labels().Get("job"), c.Query.Step}] = true
		}
	}
	for _, job := range fleet.Jobs() {
		for step := range rangeAtStep {
			require.True(t, used[use{job.Name, step.Milliseconds()}] || job.Name == "wide", "no shape reads %s at %s", job.Name, step)
		}
	}
}

// altered returns a subject that answers as another does, until change has been at the answer.
func altered(s Subject, name string, change func(client.Query, *client.Answer) error) Subject {
	ask := s.Ask
	s.Name, s.Ask = name, func(ctx context.Context, q client.Query) (func() (*client.Answer, error), error) {
		decode, err := ask(ctx, q)
		if err != nil {
			return nil, err
		}
		answer, err := decode()
		return func() (*client.Answer, error) { return answer, nil }, errors.Join(err, change(q, answer))
	}
	return s
}

func TestWrongAnswersDoNotCountAndPeersFallBack(t *testing.T) {
	fleet, cases := listed(t)
	cases = slices.DeleteFunc(cases, func(c Case) bool { return c.Group != "one series" })
	engine, err := Prometheus(fleet, end, cases)
	require.NoError(t, err)
	offAtTenMinutes := altered(engine, "off", func(q client.Query, a *client.Answer) error {
		if q.Step == 600_000 {
			a.Series[0].Floats[len(a.Series[0].Floats)-1].F *= 1 + 1e-8
		}
		return nil
	})
	floatsOnly := altered(engine, "floats only", func(q client.Query, a *client.Answer) error {
		if strings.Contains(q.Text, "histogram") {
			a.Series = nil
		}
		return nil
	})
	report, err := Comparison{
		Fleet: fleet, Holds: ledger.Settled(ledger.At(end)), Builds: []Subject{engine, offAtTenMinutes}, Peers: []Subject{floatsOnly, engine},
		Runs: 1, CheckPoints: 1000, Progress: io.Discard,
	}.Run(t.Context(), cases)
	require.NoError(t, err)
	require.Equal(t, 2, report.Failures())
	text := report.Text()
	for _, want := range []string{"over 4 shapes, off takes", "over 6 shapes, the peer takes", "over 5 shapes, floats only takes", "over 1 shapes, Prometheus's engine takes"} {
		require.Contains(t, text, want)
	}
}

func TestMeans(t *testing.T) {
	row := func(name string, ours, theirs float64) Row {
		return Row{Name: name, Figures: []Figures{
			{CPUSeconds: []float64{0, ours, math.Inf(1)}, WallSeconds: []float64{1}}, {CPUSeconds: []float64{theirs}, WallSeconds: []float64{3}},
		}}
	}
	report := Report{Subjects: []Usage{{Name: "new"}, {Name: "old"}}, Builds: 2, Rows: []Row{row("a", 1, 8), row("b", 2, 1)}}
	require.Contains(t, report.Text(), "over 2 shapes, old takes 2.00 times the CPU and 3.00 times the wall time of new, and less CPU in 1\n  worst 0.50: b\n  best 8.00: a\n")
}

func TestTheReportNamesWhatIsPricedBadly(t *testing.T) {
	report := &Report{Subjects: []Usage{{Name: "new"}}, Builds: 1}
	for name, price := range map[string]float64{"right": 1, "too low": 0.25, "a look-up": 0} {
		one := []float64{1}
		report.Rows = append(report.Rows, Row{Name: name, Figures: []Figures{{CPUSeconds: one, WallSeconds: one, StoreSeconds: one, PriceSeconds: price}}})
	}
	require.Contains(t, report.Text(), "over 2 shapes, the stores take 2.00 times their price, from 1.00 to 4.00; 1 are off by over a factor of 3\n  4.00: too low\n")
}

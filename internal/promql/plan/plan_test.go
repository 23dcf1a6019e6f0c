package plan

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

const minute = 60_000

// TestPlans checks the plans in testdata; -rewrite updates them. A range query
// has ten-minute steps, 1,009 unless steps=N says otherwise.
func TestPlans(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			count, step := 1009, map[string]int64{"instant": 0, "range": 10 * minute}[d.Cmd]
			d.MaybeScanArgs(t, "steps", &count)
			p, err := New(d.Input, 0, int64(count-1)*step, step, Options{Features: AllFeatures})
			require.NoError(t, err)
			return p.Explain().String()
		})
	})
}

func TestEveryFunctionIsClassified(t *testing.T) {
	require.Equal(t, slices.Sorted(maps.Keys(parser.Functions)), slices.Sorted(maps.Keys(classes)),
		"decide which series a new function must see together, and list it in functions.go and docs/internals/pushdown.md")
}

func TestEveryAggregatorIsKnown(t *testing.T) {
	var names []string
	for op, name := range parser.ItemTypeStr {
		if op.IsAggregator() {
			names = append(names, name)
		}
	}
	require.ElementsMatch(t, strings.Fields(
		"sum avg count min max group stddev stdvar topk bottomk limitk limit_ratio count_values quantile"), names,
		"give a new aggregator a state in package partial, or a place in builder.aggregate")
}

func TestAnUnknownFunctionIsNotPushedDown(t *testing.T) {
	delete(classes, "abs")
	defer func() { classes["abs"] = perSeries }()
	p, err := New("sum(abs(x))", 0, 0, 0, Options{})
	require.NoError(t, err)
	require.False(t, p.Root.Merges())
	require.Equal(t, Raw, p.Root.Operand().Kind)
}

func TestKeys(t *testing.T) {
	key := func(text string, step int64, o Options) Key {
		p, err := New(text, 0, 10*step, step, o)
		require.NoError(t, err)
		return Key{Text: p.Root.Key.Text, Back: p.Root.Key.Back, Ahead: p.Root.Key.Ahead}
	}
	want := Key{Text: `sum by (a, b) (rate(x{i="1",j="2"}[10m15s] offset 1m))`, Back: 11*minute + 14_999, Ahead: -minute}
	require.Equal(t, want, key(`(SUM(rate((x{j='2',i="1"}[615s] offset 60))) by (b,a))`, minute, Options{}))
	require.Equal(t, want, key(`sum by (a, b) (rate(x{i="1",j="2"}[step() + 15s] offset 1m))`, 10*minute, Options{}))

	require.Equal(t, Key{Text: "x smoothed # lookback=1m0s", Back: minute - 1, Ahead: minute}, key("x smoothed", minute, Options{Lookback: time.Minute}))
	require.Equal(t, "max_over_time(x[1h:1m])", key("max_over_time(x[1h:])", 10*minute, Options{}).Text)
}

func TestWhatALateSendersLabelSetsApart(t *testing.T) {
	for text, want := range map[string]struct{ ignores, separates bool }{
		`sum(rate(x[5m]))`:                                    {false, true},
		`sum(x{region="near"} / y{region!="far"})`:            {true, true},
		`sum(x{region="near"} / y)`:                           {false, true},
		`sum(x{host="a"})`:                                    {false, true},
		`sum(x or vector(0))`:                                 {false, false},
		`sum(x * on (host) group_left y)`:                     {false, false},
		`sum(x / on (host) y)`:                                {false, false},
		`sum(x > scalar(y))`:                                  {false, false},
		`sum(label_replace(x, "region", "far", "host", "a"))`: {false, false},
		`sum(info(x{region="near"}))`:                         {false, false},
	} {
		p, err := New(text, 0, minute, minute, Options{Features: AllFeatures})
		require.NoError(t, err)
		require.Equal(t, want.ignores, p.Root.Key != nil && p.Root.Key.Ignores(labels.FromStrings("region", "far")), text)
		require.Equal(t, want.separates, p.Root.Separates("region"), text)
	}
}

func TestBadQueries(t *testing.T) {
	for text, message := range map[string]string{
		"sum(":                                 "1:5: parse error: unclosed left parenthesis",
		"x[5m]":                                `invalid expression type "range vector" for range query`,
		"rate(x[step() - 1h])":                 "duration must be greater than 0",
		"limitk(1, x)":                         "--enable-feature=promql-experimental-functions",
		strings.Repeat("x+", maxDepth+1) + "x": "nested more than 1000 deep",
	} {
		_, err := New(text, 0, minute, minute, Options{})
		require.ErrorContains(t, err, message)
		require.Equal(t, failure.BadData, failure.KindOf(err))
	}
}

func TestMillisecondsGivenAsSecondsAreRefused(t *testing.T) {
	_, err := New("x", 1_800_000_000_000_000, 0, 0, Options{})
	require.ErrorContains(t, err, "times are in seconds")
}

func TestParseFeatures(t *testing.T) {
	features, err := ParseFeatures([]string{"promql-duration-expr,promql-experimental-functions", "promql-binop-fill-modifiers"})
	require.NoError(t, err)
	require.Equal(t, ExperimentalFunctions|FillModifiers, features)
	_, err = ParseFeatures([]string{"promql-delayed-name-removal"})
	require.ErrorContains(t, err, "--enable-feature takes promql-binop-fill-modifiers")
}

func FuzzDecodeFragment(f *testing.F) {
	queries, err := promqltest.GetBuiltInExprs()
	require.NoError(f, err)
	for i, text := range queries {
		if p, err := New(text, 0, 0, 0, Options{Features: AllFeatures}); err == nil && p.Root.Place != Root && i%20 == 0 {
			var e, lookup wire.Encoder
			NewFragment(&Program{Output: SendRows, Root: p.Root}, steps.Grid{Len: 1}, nil).Encode(&e)
			NewLookup(SendSeries, p.Root.Selects(p.Grid, p.Lookback)).Encode(&lookup)
			f.Add(e.B)
			f.Add(lookup.B)
		}
	}
	f.Fuzz(func(_ *testing.T, b []byte) {
		if fragment, err := DecodeFragment(b); err == nil {
			_ = fragment.String()
		}
	})
}

// Only a subexpression that is alone may be served stale.
func TestTheParameterOfARangeFunctionIsBesideItsSamples(t *testing.T) {
	for text, want := range map[string]Role{
		"predict_linear(x[1h], scalar(h))":                       Beside,
		"sum(predict_linear(x[1h], 2 * scalar(max(h))))":         Beside,
		"quantile_over_time(scalar(h), x[1h])":                   Beside,
		"double_exponential_smoothing(x[1h], 0.5, scalar(h))":    Beside,
		"predict_linear(x[1h:1m], scalar(h))":                    Beside,
		"max_over_time(predict_linear(x[1h], scalar(h))[1h:1m])": Beside,
		"predict_linear(vector(1)[1h:1m], scalar(h))":            InSubquery,
		"vector(scalar(h))":                                      Alone,
	} {
		p, err := New(text, 0, 0, 0, Options{Features: AllFeatures})
		require.NoError(t, err)
		var roles []Role
		for id := range p.Root.ID {
			if n := p.Node(id); n.Kind == Scan && n.Selector.Name == "h" {
				roles = append(roles, p.RoleOf(n))
			}
		}
		require.Equal(t, []Role{want}, roles, text)
	}
}

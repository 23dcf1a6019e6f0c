package root_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/test/suite"
)

func nest(form, inner string, times int) string {
	for range times {
		inner = fmt.Sprintf(form, inner)
	}
	return inner
}

// withLongLabel gives each series a label "a" of 256 KB.
func withLongLabel(inner, piece string) string {
	return nest(`label_join(%s, "a", "", "a", "a", "a", "a")`, fmt.Sprintf(`label_replace(%s, "a", %q, "", "")`, inner, strings.Repeat(piece, 1000/len(piece))), 4)
}

// Each of these queries would take half a minute or more, and stops within milliseconds. The limit leaves room for a busy machine.
func TestWorkStopsWithItsContext(t *testing.T) {
	const timeout, limit = 300 * time.Millisecond, 15 * time.Second
	samples := []promql.Sample{{Metric: labels.FromStrings("__name__", "wide", "a", strings.Repeat("z", 60_000))}}
	for i := range 200 {
		samples = append(samples, promql.Sample{Metric: labels.FromStrings("__name__", "x", "i", fmt.Sprint(i))})
	}
	for at := range int64(200_000) {
		samples = append(samples, promql.Sample{Metric: labels.FromStrings("__name__", "dense"), T: at, F: float64(at % 7)})
	}
	for at := range int64(200_000) {
		samples = append(samples, promql.Sample{Metric: labels.FromStrings("__name__", "wild"), T: at, F: []float64{1e200, 0.1}[at%2]})
	}
	c := loaded(t, 1, samples)
	c.Limits.KernelSamples = 1 << 16
	slowReplace := `count(label_replace(%s, "b", "x", "a", "` + strings.Repeat("a*", 10_000) + `b"))`
	slowSort := `sort_by_label(label_join(` + withLongLabel("%s", "1a") + `, "b", "", "a", "i"), "b")`
	for name, q := range map[string]suite.Query{
		"many operators":                 {Text: fmt.Sprintf("max_over_time((%s)[10d:1s])", nest("sin(1e30 * %s)", "vector(time())", 490))},
		"one operator":                   {Text: "max_over_time((vector(time() * 1e298) % 3e-300)[30d:1s])"},
		"one operator of two vectors":    {Text: "max_over_time((vector(time() * 1e298) % vector(3e-300))[30d:1s])"},
		"one operator on a store":        {Text: `max_over_time(((x{i="1"} @ 0 + time() * 1e298) % 3e-300)[30d:1s])`},
		"windows of the engine":          {Text: "quantile_over_time(0.5, sin(vector(time()))[1d:1s] offset 0.0005)", End: 10_000_000, Step: 1000},
		"windows of one stored series":   {Text: "max_over_time(double_exponential_smoothing(dense[1h], 0.5, 0.5)[50m:1ms])", Start: 3_200_000},
		"windows that cannot slide":      {Text: "max_over_time(stddev_over_time(wild[1h])[50m:1ms])", Start: 3_200_000},
		"sums that cannot slide":         {Text: "max_over_time(sum_over_time(wild[1h])[50m:1ms])", Start: 3_200_000},
		"resets in each window":          {Text: "max_over_time(rate(wild[1h])[50m:1ms])", Start: 3_200_000},
		"label_replace":                  {Text: fmt.Sprintf(slowReplace, withLongLabel("vector(1)", "a"))},
		"label_replace on a store":       {Text: fmt.Sprintf(slowReplace, withLongLabel(`x{i="1"}`, "a"))},
		"label_replace in the engine":    {Text: fmt.Sprintf(slowReplace, withLongLabel(`x{i="1"} offset 0.0005`, "a")), Start: 1000},
		"label_replace in a fixed order": {Text: "topk(1, " + fmt.Sprintf(slowReplace, "last_over_time(("+withLongLabel(`x{i="1"} @ 0 or x{i="2"} @ 0`, "a")+")[2s:1s])") + ")", End: 1000, Step: 1000},
		"sort_by_label":                  {Text: fmt.Sprintf(slowSort, "x")},
		"sort_by_label in the engine":    {Text: fmt.Sprintf(slowSort, `x{i=~"..?"} offset 0.0005`), Start: 1000},
		"one match of one value":         {Text: `wide{a=~"` + strings.Repeat("(?:.?.?)*", 10_000) + `[XY]."}`},
		"one match of a name, with info": {Text: `info(label_join(` + withLongLabel("vector(1)", "a") + `, "__name__", "", "a"), {__name__=~"` + strings.Repeat("a*", 10_000) + `[XY]."})`},
	} {
		t.Run(name, func(t *testing.T) {
			p, err := plan.New(q.Text, q.Start, q.End, q.Step, c.Options)
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			stores, account, ended := c.Stores(), c.Pool().Open(), make(chan error, 1)
			go func() {
				_, err := root.Query(ctx, p, root.Sources{Stores: stores}, account)
				ended <- err
			}()
			select {
			case err := <-ended:
				require.Equal(t, failure.Timeout, failure.KindOf(err), "%v", err)
			case <-time.After(limit):
				require.Fail(t, "the query is still running")
			}
		})
	}
}

func TestAMatchThatCanBeStoppedHasTheSameResult(t *testing.T) {
	long := strings.Repeat("z", 5000)
	samples := parseSamples(t, fmt.Sprintf("x{a=\"%s1\"} 1\nx{a=\"%[1]s\\n2\"} 2\nx{a=\"3\"} 3", long), minute)
	c, j := loaded(t, 2, samples), newJudge(t, samples)
	padding := "|" + strings.Repeat("y", 5000)
	for _, text := range []string{
		`x{a=~"z+.2` + padding + `"}`, `x{a!~"z+.2` + padding + `"}`, `x{a=~"z` + padding + `"}`,
		`label_replace(x, "b", "$2$1", "a", "(z)+?(z.?\\d)` + padding + `")`, `label_replace(x offset -0.0005, "__name__", "n$2", "a", "(z)+?(z.?\\d)` + padding + `")`,
	} {
		ask(t, c, j, suite.Query{Text: text})
	}
}

func TestManySlowMatchesStopInEachPartOfTheIndex(t *testing.T) {
	for _, flushed := range []bool{false, true} {
		var all []promql.Sample
		for i := range 2000 {
			all = append(all, promql.Sample{Metric: labels.FromStrings("__name__", "xy"[i%2:][:1], "a", fmt.Sprint(i))})
		}
		c := loaded(t, 1, all)
		if db := c.Shards[0].Samples; flushed {
			db.Cut(samples.Checkpoint{Applied: 1})
			require.NoError(t, db.Flush())
		}
		// The first tests each value of the label, and the second each row that has the name.
		for _, text := range []string{`{a=~"\\d+[XY]"}`, `x{a=~"\\d+[XY]"}`} {
			p, err := plan.New(text, 0, 0, 0, c.Options)
			require.NoError(t, err)
			_, err = root.Query(&countdown{Context: t.Context(), looks: 100}, p, root.Sources{Stores: c.Stores()}, nil)
			require.ErrorIs(t, err, context.Canceled, text)
		}
	}
}

// A countdown ends once it has been looked at so often.
type countdown struct {
	context.Context
	looks int
}

func (c *countdown) Err() error {
	if c.looks--; c.looks < 0 {
		return context.Canceled
	}
	return nil
}

// Moving each sample into its place would take minutes.
func TestAQuantileSortsAWindowThatHasMovedFar(t *testing.T) {
	const day = 24 * hour
	began := time.Now()
	_, err := loaded(t, 1, nil).Ask(suite.Query{Text: "quantile_over_time(0.5, vector(time() % 86400)[10d:1s])", End: 6 * day, Step: 6 * day})
	require.NoError(t, err)
	require.Less(t, time.Since(began), time.Minute)
}

package upgrade

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

// callsOf returns a call of each stable function, and some aggregations, of a metric.
func callsOf(metric string) (queries []string) {
	examples := map[parser.ValueType]string{parser.ValueTypeVector: metric, parser.ValueTypeMatrix: metric + "[5m]", parser.ValueTypeScalar: "0.7", parser.ValueTypeString: `"i"`}
	for name, f := range parser.Functions {
		var args []string
		for _, kind := range f.ArgTypes {
			args = append(args, examples[kind])
		}
		if !f.Experimental {
			queries = append(queries, fmt.Sprintf("%s(%s)", name, strings.Join(args, ", ")))
		}
	}
	for _, opening := range []string{"sum(", "avg(", "min(", "max(", "count(", "stddev(", "topk(3, ", "quantile(0.7, ", "(1.1 ^ "} {
		queries = append(queries, fmt.Sprintf("%srate(%s[5m]))", opening, metric))
	}
	return queries
}

func TestAnUpgradeFromVersion3ChangesNoSealedAnswer(t *testing.T) {
	t.Parallel()
	checkSealedAnswers(t, harness.Version3)
}

func TestAnUpgradeFromVersion4ChangesNoSealedAnswer(t *testing.T) {
	t.Parallel()
	checkSealedAnswers(t, harness.Version4)
}

// A release that changes a function on purpose leaves it out here, and names it in the changelog.
func checkSealedAnswers(t *testing.T, from harness.Release) {
	const scrapes = 40
	c, start := harness.UpInstalled(t, from.Program(t), t.TempDir(), "--stores=3"), time.Now().Add(-24*time.Hour).Truncate(time.Hour)
	var batch []prompb.TimeSeries
	for i := range 12 {
		floats := harness.Series(start, time.Minute, scrapes, func(j int) float64 { return float64((i+1)*(j%17)) / 97 }, "floats", "i", fmt.Sprint(i/4), "le", []string{"1", "2", "4", "+Inf"}[i%4])
		native := harness.Series(start, 0, 0, nil, "native", "i", fmt.Sprint(i))
		for j, s := range floats.Samples {
			native.Histograms = append(native.Histograms, prompb.FromIntHistogram(s.Timestamp, tsdbutil.GenerateTestHistogram(int64((i+1)*j))))
		}
		batch = append(batch, floats, native)
	}
	c.Backfill(batch...).OK()
	answers := func(node string) map[string]string {
		all := map[string]string{}
		for _, query := range append(callsOf("floats"), callsOf("native")...) {
			harness.Eventually(t, func() error {
				r := c.Via(node).Uncached().Post("/api/v1/query_range", "query", query, "start", harness.Seconds(start), "end", harness.Seconds(start.Add(scrapes*time.Minute)), "step", "70")
				all[query] = r.Body
				return r.Err()
			})
		}
		return all
	}
	before := answers("query-0")
	t.Log(len(before), "queries")
	for _, node := range []string{"store-0", "query-1", "store-1", "store-2"} {
		replace(c, harness.Program("fanout-quick"), node)
		require.Equal(t, before, answers("query-0"), "after %s", node)
		require.Equal(t, before, answers("query-1"), "after %s", node)
	}
}

func TestAnUpgradeFromVersion3KeepsTheCache(t *testing.T) {
	t.Parallel()
	checkKeptCache(t, harness.Version3)
}

func TestAnUpgradeFromVersion4KeepsTheCache(t *testing.T) {
	t.Parallel()
	checkKeptCache(t, harness.Version4)
}

func checkKeptCache(t *testing.T, from harness.Release) {
	const steps = 100
	c, start := harness.UpInstalled(t, from.Program(t), t.TempDir(), "--stores=3", "--queries=1"), time.Now().Add(-24*time.Hour).Truncate(time.Hour)
	c.Backfill(harness.Series(start, time.Minute, steps, func(i int) float64 { return float64(i*i) / 7 }, "requests_total")).OK()
	ask := func(client harness.Client) (r harness.Response) {
		harness.Eventually(t, func() error {
			r = client.WithParam("stats", "all").QueryRange("sum(rate(requests_total[5m]))", start, start.Add((steps-1)*time.Minute), time.Minute)
			return r.Err()
		})
		return r
	}
	// The first entry may rest on reports from before the backfill, and so be spoilt by it after a restart.
	harness.Eventually(t, func() error {
		ask(c.Via("query-0"))
		time.Sleep(2 * time.Second) // The files are written each second.
		replace(c, from.Program(t), "query-0")
		if cached := ask(c.Via("query-0")).Stats().CachedSteps; cached != steps {
			return fmt.Errorf("the last release has kept %d steps", cached)
		}
		return nil
	})
	replace(c, harness.Program("fanout-quick"), "query-0")
	kept := ask(c.Via("query-0"))
	require.EqualValues(t, steps, kept.Stats().CachedSteps)
	require.Equal(t, ask(c.Via("query-0").Uncached()).Result(), kept.Result())
}

// Version 4 shows both senders' spelling of the bound.
func TestAnUpgradeFromVersion4DropsTheCachedAnswersOfItsRuleForPairs(t *testing.T) {
	t.Parallel()
	const steps = 20
	old := harness.Version4.Program(t)
	c, start := harness.UpInstalled(t, old, t.TempDir(), "--stores=3", "--queries=1"), time.Now().Add(-time.Hour).Truncate(time.Minute)
	for sender, bound := range map[string]string{"a": "1800000", "b": "1.8e+06"} {
		c.Write(harness.Series(start, 15*time.Second, 4*steps, func(int) float64 { return 1 }, "b", "cluster", "c", "__replica__", sender, "le", bound)).OK()
	}
	ask := func(client harness.Client) (r harness.Response) {
		harness.Eventually(t, func() error {
			r = client.WithParam("stats", "all").QueryRange("count(b)", start, start.Add((steps-1)*time.Minute), time.Minute)
			return r.Err()
		})
		return r
	}
	harness.Eventually(t, func() error {
		ask(c.Via("query-0"))
		time.Sleep(2 * time.Second) // The files are written each second.
		replace(c, old, "query-0")
		if r := ask(c.Via("query-0")); r.Stats().CachedSteps != steps || !strings.Contains(r.Body, `"2"]`) {
			return fmt.Errorf("the last release has not kept its answer: %s", r.Body)
		}
		return nil
	})
	for _, node := range []string{"query-0", "store-0", "store-1", "store-2"} {
		replace(c, harness.Program("fanout-quick"), node)
		if body := ask(c.Via("query-0")).Body; node == "store-2" {
			require.NotContains(t, body, `"2"]`)
		}
	}
}

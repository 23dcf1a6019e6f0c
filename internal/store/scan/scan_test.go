package scan_test

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
	"github.com/fanoutdb/fanout/internal/promql/evidence"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/querytest"
	"github.com/fanoutdb/fanout/internal/storage/chunk/chunktest"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/scan"
	"github.com/fanoutdb/fanout/test/suite"
)

// A cluster has no cache on its query node, so that every query reaches the scans.
type cluster struct {
	*querytest.Cluster
	reference *suite.Prometheus // if not nil, it gets the same samples
}

func newCluster(t testing.TB, shards int, seed uint64) cluster {
	c := querytest.New(t, shards, seed)
	c.Uncached = true
	return cluster{Cluster: c}
}

// describe spells out all that the root can learn from a scan.
func describe(f *plan.Fragment, p *partial.Partial, err error) []string {
	switch {
	case err != nil:
		return []string{"an error"} // of several, any may come first
	case evidence.Unsafe(p):
		return []string{"doubt"}
	case f.Output == plan.SendBuildSide:
		return []string{fmt.Sprint(broadcast.New(p.Records()...))}
	}
	table, err := p.Finish()
	if err != nil {
		return []string{err.Error()}
	}
	var lines []string
	for _, anno := range table.Annotations {
		lines = append(lines, fmt.Sprint(anno))
	}
	for _, row := range table.Rows {
		line := row.Labels.String()
		for _, v := range row.Floats {
			if steps.IsAbsent(v) {
				line += " _"
			} else {
				line += fmt.Sprint(" ", v)
			}
		}
		lines = append(lines, line)
	}
	return lines
}

// programsSent returns the last query's fragments that evaluate something, as a store has them.
func (c cluster) programsSent(t *testing.T) (fragments []*plan.Fragment) {
	for _, sent := range c.Sent {
		var e wire.Encoder
		sent.Encode(&e)
		f, err := plan.DecodeFragment(e.B)
		require.NoError(t, err)
		if f.Root != nil && !f.SizeOnly {
			fragments = append(fragments, f)
		}
	}
	return fragments
}

// requireSameInPasses runs fragments in shared passes, in morsels that run all at once. Each must
// give what it gives when it runs alone and in one piece. It returns how many shared a pass.
func (c cluster) requireSameInPasses(t *testing.T, rng *rand.Rand, fragments []*plan.Fragment) (shared int) {
	pool := c.Pool()
	works, passes := make([]scan.Work, len(fragments)), map[any][]*scan.Scan{}
	for i, f := range fragments {
		w, err := scan.Prepare(t.Context(), f, c.Shards, pool.Open())
		require.NoError(t, err, f)
		works[i], passes[w.Pass] = w, append(passes[w.Pass], w.Scan)
	}
	var morsels sync.WaitGroup
	for _, w := range works {
		pass := passes[w.Pass]
		if w.Pass == nil {
			pass = []*scan.Scan{w.Scan}
		} else if w.Scan != pass[0] {
			shared++
			continue
		}
		for _, s := range pass {
			require.NoError(t, s.AddJobs(3))
		}
		for next := 0; next < w.Units; {
			from, to := next, next+1+rng.IntN(w.Units-next)
			morsels.Go(func() { scan.Morsel(from, to, pass...) })
			next = to
		}
	}
	morsels.Wait()
	for i, f := range fragments {
		whole, errWhole := scan.Answer(t.Context(), f, c.Shards, nil, scan.Inline)
		pieces, err := works[i].Scan.Result()
		require.ElementsMatch(t, describe(f, whole.Partial, errWhole), describe(f, pieces, err), "%s on %+v", f, f.Grid)
		if err == nil {
			pieces.Release()
		}
	}
	require.Zero(t, pool.Used())
	return shared
}

func (c cluster) loadFloats(series labels.Labels, ts []int64, vs []float64) {
	batch := make([]promql.Sample, len(ts))
	for i, t := range ts {
		batch[i] = promql.Sample{Metric: series, T: t, F: vs[i]}
	}
	if c.Load(batch); c.reference != nil {
		c.reference.Load(batch)
	}
}

// loadAwkward adds some series that have never been seen, and may move all into blocks.
func (c cluster) loadAwkward(t *testing.T, rng *rand.Rand, round int) {
	for i := range 12 {
		ts, vs := chunktest.Samples(rng, 1+rng.IntN(200), 15_000)
		for j, first := len(ts)-1, ts[0]-rng.Int64N(1e6); j >= 0; j-- {
			ts[j] -= first
		}
		name, pod := chunktest.Pick(rng, "x_total", "x_total", "y"), fmt.Sprint(rng.IntN(4))
		c.loadFloats(labels.FromStrings("__name__", name, "pod", pod, "zone", fmt.Sprint(i%3), "n", fmt.Sprint(round, i)), ts, vs)
	}
	// A pod changes teams, and has a gap in between.
	for i := range int64(200) {
		info := labels.FromStrings("__name__", "info", "pod", fmt.Sprint(round), "team", fmt.Sprint(i/100))
		c.loadFloats(info, []int64{i * 15_000}, []float64{[]float64{1, 1, 1, 5, steps.Absent}[i%100/20]})
	}
	for _, shard := range c.Shards[:rng.IntN(len(c.Shards)+1)] {
		shard.Samples.Cut(samples.Checkpoint{})
		require.NoError(t, shard.Samples.Flush())
	}
}

func drawPipeline(rng *rand.Rand) string {
	pick := func(from ...string) string { return chunktest.Pick(rng, from...) }
	wrap := func(q string, forms ...string) string { return strings.Replace(pick(forms...), "$", q, 1) }
	q := pick("x_total", "y", `x_total{zone!="1"}`, `{__name__="y",pod=~"1|2"}`)
	if offset := pick("", "", " offset 100s", " offset -1m"); rng.IntN(4) == 0 {
		q += offset
	} else {
		q = wrap(q+pick("[1m]", "[5m]", "[20m15s]")+offset, "rate($)", "rate($)", "increase($)", "delta($)", "irate($)",
			"last_over_time($)", "count_over_time($)", "avg_over_time($)", "max_over_time($)")
	}
	operators := []string{"$", "$", "$", "-($)", "($) * 8", "2 ^ ($)", "(-2) ^ ($)", "($) > 1", "1 < ($)", "($) == bool 0", "time() - ($)", "time() >= ($)", "($) / scalar(count(y))",
		"($) / x_total", "($) unless y > 5", "y or ($)", "($) or vector(1)", `label_replace($, "team", "t$1", "pod", "(.*)")`, "max_over_time(($)[5m:1m])"}
	q = wrap(wrap(q, operators...), "$", "$", "$", "($) * on (pod) group_left (team) info", "($) > on (pod) group_left () info",
		"info < on (pod) group_right (team) ($)", "info / ignoring (zone, n, team) group_right (team) ($)")
	return wrap(wrap(q, operators...), "$", "sum($)", "sum by (zone, team) ($)", "avg by (__name__, pod) ($)", "max without (n) ($)",
		"count by (team) ($)", `count_values by (zone) ("v", $)`, "quantile(0.5, $)", "stddev by (pod) ($)", "topk by (zone) (2, $)", "scalar($)")
}

// FuzzScans has awkward chunks, which the fuzzer of query/root lacks, and series that arrive between queries.
func FuzzScans(f *testing.F) {
	for seed := range uint64(30) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng, c := rand.New(rand.NewPCG(seed, 1)), newCluster(t, 2, seed)
		c.Limits.BatchPoints, c.reference = 1<<rng.IntN(12), new(suite.NewPrometheus(t))
		defer c.reference.Close()
		queries := make([]string, 20)
		for i := range queries {
			queries[i] = drawPipeline(rng)
		}
		// The same queries come again, so that kept selections and pairings must take in new series.
		for round := range 3 {
			c.loadAwkward(t, rng, round)
			var fragments []*plan.Fragment
			q := suite.Query{}
			for i, text := range queries {
				if q.Text = text; i%10 == 0 { // equal grids let selectors share rows
					q.Start, q.Step = rng.Int64N(2e6), chunktest.Pick[int64](rng, 0, 30_000, 61_000)
					q.End = q.Start + q.Step*rng.Int64N(60)
				}
				got, err := c.Query(q)
				if fragments = append(fragments, c.programsSent(t)...); selectorSum.MatchString(text) {
					require.NoError(t, err, q)
					c.requireExactSum(t, q, got)
				} else if exact.MatchString(text) {
					want, errWant := c.reference.Query(q)
					require.Equal(t, errWant != nil, err != nil, "%+v: %v, %v", q, err, errWant)
					require.Equal(t, linesOf(want), linesOf(got), q)
				}
			}
			require.Positive(t, c.requireSameInPasses(t, rng, fragments))
		}
	})
}

var (
	selectorSum = regexp.MustCompile(`^sum\(([\w{][^()]*)\)$`)
	// exact matches the other queries whose every digit is Prometheus's, whatever the order of series.
	exact = regexp.MustCompile(`^(max without|count|scalar|-|\(|\w+\(\w+[[{])`)
)

// requireExactSum compares the sum of a selector with that of the samples that Prometheus selects, rounded once.
// Prometheus's own sum rounds and overflows on the way, and so depends on the order of series.
func (c cluster) requireExactSum(t *testing.T, q suite.Query, got suite.Answer) {
	operand := q
	operand.Text = selectorSum.FindStringSubmatch(q.Text)[1]
	selected, err := c.reference.Query(operand)
	require.NoError(t, err, operand)
	terms, sums := floatsByTime(selected), floatsByTime(got)
	require.Len(t, sums, len(terms), q)
	for at, values := range terms {
		finite, want := new(big.Rat), 0.0
		for _, v := range values {
			if exactly := new(big.Rat).SetFloat64(v); exactly != nil {
				finite.Add(finite, exactly)
			} else {
				want += v
			}
		}
		if want == 0 {
			want, _ = finite.Float64()
		}
		require.Equal(t, fmt.Sprint([]float64{want}), fmt.Sprint(sums[at]), "%+v at %d", q, at)
	}
}

func floatsByTime(a suite.Answer) map[int64][]float64 {
	floats := map[int64][]float64{}
	switch v := a.Value.(type) {
	case promql.Vector:
		for _, s := range v {
			floats[s.T] = append(floats[s.T], s.F)
		}
	case promql.Matrix:
		for _, s := range v {
			for _, p := range s.Floats {
				floats[p.T] = append(floats[p.T], p.F)
			}
		}
	}
	return floats
}

func linesOf(a suite.Answer) []string {
	if a.Value == nil {
		return nil
	}
	text := strings.ReplaceAll(a.Value.String(), "=>\n", "=> ")
	text = strings.ReplaceAll(strings.ReplaceAll(text, "]\n", "] "), "] {", "]\n{")
	return slices.Sorted(slices.Values(slices.Concat(strings.Split(strings.ReplaceAll(text, "-0 ", "0 "), "\n"), a.Warnings, a.Infos)))
}

// livesStep and livesEnd are those of three days at ten minutes.
const livesStep, livesEnd = 600_000, 431 * livesStep

// pricesOfLives returns what prices the queries of 60 series of histograms that are lasting, and of 60 that are brief.
func pricesOfLives(t *testing.T) func(suite.Query) time.Duration {
	c := newCluster(t, 3, 1)
	var all []promql.Sample
	add := func(kind string, id int, t int64) {
		h := &histogram.FloatHistogram{Count: 1, Sum: 1, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{1}}
		all = append(all, promql.Sample{Metric: labels.FromStrings("__name__", kind, "id", fmt.Sprint(id), "digit", fmt.Sprint(id%10)), T: t, H: h})
	}
	for id := range 60 {
		for _, name := range []string{"up", "target_info"} { // for info
			all = append(all, promql.Sample{Metric: labels.FromStrings("__name__", name, "job", "a", "instance", fmt.Sprint(id)), T: livesStep, F: 1})
		}
		for i := range int64(livesEnd/livesStep + 1) {
			add("lasting", id, i*livesStep)
		}
		for i := range int64(16) {
			add("brief", id, int64(1+id)*livesStep-i*500)
		}
	}
	c.Load(all)
	for _, shard := range c.Shards {
		shard.Samples.Cut(samples.Checkpoint{Applied: 1})
		require.NoError(t, shard.Samples.Flush())
	}
	return func(q suite.Query) time.Duration {
		_, err := c.Ask(q)
		require.NoError(t, err)
		answer, err := scan.Answer(t.Context(), c.Sent[len(c.Sent)-1], c.Shards, nil, scan.Inline)
		require.NoError(t, err)
		return time.Duration(answer.Price.CPU * float64(time.Second))
	}
}

func TestASeriesIsPricedForTheTimeThatItIsSeen(t *testing.T) {
	price := pricesOfLives(t)
	ranged := func(text string) time.Duration { return price(suite.Query{Text: text, End: livesEnd, Step: livesStep}) }
	t.Run("BM2: histograms only at the steps that they live to see", func(t *testing.T) {
		require.Greater(t, ranged("avg by (digit) (increase(lasting[5s]))"), 50*time.Millisecond)
		require.Less(t, ranged("avg by (digit) (increase(brief[5s]))"), 5*time.Millisecond)
	})
	t.Run("BQ1: raw samples only while it lives", func(t *testing.T) {
		require.Greater(t, price(suite.Query{Text: "lasting[3d]", Start: livesEnd, End: livesEnd}), 20*time.Millisecond)
		require.Less(t, price(suite.Query{Text: "brief[3d]", Start: livesEnd, End: livesEnd}), time.Millisecond)
	})
	t.Run("BR1: but info looks at it for every step", func(t *testing.T) {
		require.Greater(t, ranged("info(up)"), 20*time.Millisecond)
	})
	for _, text := range []string{"sum by (id) (last_over_time(%s[3d]))", "sum by (id) (last_over_time(%s[3d:10m]))", "sum(predict_linear(%s[3d] @ 200000, 1))"} {
		t.Run("BQ2: every step sees a brief one in "+text, func(t *testing.T) {
			require.InEpsilon(t, ranged(fmt.Sprintf(text, "lasting")), ranged(fmt.Sprintf(text, "brief")), 0.25)
		})
	}
}

package root_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/query/querytest"
	"github.com/fanoutdb/fanout/test/suite"
)

var (
	firstWorld = flag.Uint64("fuzz.first", 0, "the seed of the first world of data to fuzz")
	worlds     = flag.Uint64("fuzz.worlds", 17, "how many worlds to fuzz, each with 250 queries")
)

// TestAgainstPrometheus is the differential fuzzer. Each query must have
// Prometheus's answer, and the same bytes from two clusters of different sizes.
func TestAgainstPrometheus(t *testing.T) {
	tally := map[verdict]int{}
	for seed := *firstWorld; seed < *firstWorld+*worlds; seed++ {
		fuzzWorld(t, seed, tally)
	}
	cases := int(*worlds) * queriesPerWorld
	t.Logf("%d cases: %v", cases, tally)
	require.Greater(t, tally[sameAnswer], cases*6/10, "too few queries test anything")
	require.Less(t, tally[partlyOpen]+tally[anotherError], 5+cases/500, "too many answers are excused")
	require.Less(t, tally[anotherOrder], 5+cases/200, "too many answers need another order or last bit")
}

const queriesPerWorld = 250

func newGenerator(seed uint64) generator {
	g := generator{Rand: rand.New(rand.NewPCG(seed, 1)), narrow: slices.Contains(onceFailed, seed)}
	g.natives = seed%4 == 3 && !g.narrow
	g.delicate = seed%13 == 12 && !g.narrow
	g.whole = seed%17 >= 13 && !g.narrow && !g.delicate
	// Around the epoch, around a midnight at which stores cut blocks, or neither.
	g.origin = pick[int64](g, -5*60_000, 86_400_000*20_000-600_000, 1_800_000_180_000)
	if g.whole { // Prometheus would end its chunks at the other two
		g.origin = 1_800_000_180_000
	}
	return g
}

// fuzzWorld draws data and queries from a seed, and checks the answers. It returns a line for
// each query, with its answers and the state of the random numbers.
func fuzzWorld(t *testing.T, seed uint64, tally map[verdict]int) (transcript []string) {
	g := newGenerator(seed)
	ours, twin := querytest.New(t, 2+g.IntN(6), seed), querytest.New(t, 1+g.IntN(12), ^seed)
	lookback := pick(g, 0, 0, 0, time.Minute)
	if g.whole {
		lookback = pick(g, 10*time.Second, 10*time.Second, 20*time.Second, 0)
	}
	samples, thresholds := g.samples(), lowThresholds(g.Rand)
	for _, c := range []*querytest.Cluster{ours, twin} {
		defer c.Close()
		c.Options.Lookback, c.Limits.Thresholds, c.Delayed = lookback, thresholds, true
	}
	twin.Limits.TaskBytes = 64 << (seed % 6) // so that it shuffles nearly everything
	if twin.Cramped = seed%5 == 4; twin.Cramped {
		twin.Limits.TaskBytes = 0
	}
	reference := suite.NewPrometheus(t)
	defer reference.Close()
	reference.Load(samples)
	j := judge{samples: reference.Storage(), lookback: lookback, exact: g.whole}
	queries := g.queries(j)

	bubble.Test(t, func(t *testing.T) {
		// One cluster caches every query before a minute of samples has arrived.
		gap := g.origin + ours.Rand.Int64N(dataSpan)
		late := func(s promql.Sample) bool { return gap <= s.T && s.T < gap+60_000 }
		ours.LoadInBlocks(slices.DeleteFunc(slices.Clone(samples), late))
		for _, q := range queries {
			_, _ = ours.Ask(q)
		}
		ours.Load(slices.DeleteFunc(slices.Clone(samples), func(s promql.Sample) bool { return !late(s) }))
		twin.LoadInBlocks(samples)

		for i, q := range queries {
			ask := ours.Query
			if i%2 == 0 { // with no more holes in the cache than the late samples have made
				ask = ours.Ask
			}
			answer, err := ask(q)
			v, problem := j.check(q, answer, err)
			again, errAgain := twin.Query(q)
			switch {
			case problem != nil:
			case bytesOf(again) != bytesOf(answer) || (err == nil) != (errAgain == nil):
				problem = fmt.Errorf("two clusters gave different bytes:\n%v %v\n\n%v %v", answer.Value, err, again.Value, errAgain)
			case fmt.Sprint(again.Warnings, again.Infos) != fmt.Sprint(answer.Warnings, answer.Infos):
				problem = fmt.Errorf("two clusters gave different annotations:\n%q %q\n%q %q", answer.Warnings, answer.Infos, again.Warnings, again.Infos)
			case fmt.Sprint(errAgain) != fmt.Sprint(err):
				_, problem = j.check(q, again, errAgain)
			}
			if tally[v]++; problem != nil {
				t.Errorf("go test ./internal/query/root -run AgainstPrometheus -fuzz.first %d -fuzz.worlds 1\n%+v\n%.1500v", seed, q, problem)
			}
			transcript = append(transcript, fmt.Sprintf("%+v: %x %v %v, then %d", q, xxhash.Sum64String(bytesOf(answer)), err, errAgain, ours.Rand.Int()^twin.Rand.Int()))
		}
	})
	return transcript
}

func (g generator) queries(j judge) (all []suite.Query) {
	var q suite.Query
	for range queriesPerWorld {
		// Some queries come again with another range, or inside another, for the cache's sake.
		next := g.query()
		for j.answersNothing(next) && !g.oneIn(4) {
			next = g.query()
		}
		if q.Text != "" && len(q.Text) < 200 && g.oneIn(6) {
			next.Text = fmt.Sprintf(pick(g, "%s", "%s", "\n  %s", "1 * (%s)"), q.Text)
			next.Start, next.End = q.Start, q.Start+next.End-next.Start
		}
		q, all = next, append(all, next)
	}
	return all
}

// lowThresholds make small data take the paths of large data.
func lowThresholds(r *rand.Rand) budget.Thresholds {
	batch := 1 << r.IntN(12)
	return budget.Thresholds{
		BatchPoints: batch, KernelSamples: 8 * batch, NarrowBytes: 1 + int64(r.IntN(2))<<20,
		BracketWidth: 0.1, // so that a handful of series are bracketed, and often missed
	}
}

func TestAWorldRepeatsFromItsSeed(t *testing.T) {
	require.Equal(t, fuzzWorld(t, *firstWorld, map[verdict]int{}), fuzzWorld(t, *firstWorld, map[verdict]int{}))
}

// bytesOf is as exact as the API's JSON: it has the order of series, and every bit.
func bytesOf(a suite.Answer) string {
	var e wire.Encoder
	switch v := a.Value.(type) {
	case promql.Vector:
		for _, s := range v {
			e.Labels(s.Metric)
			if e.String(fmt.Sprint(s.F)); s.H != nil {
				e.String(textOf(s.H))
			}
		}
	case promql.Matrix:
		for _, s := range v {
			e.Labels(s.Metric)
			e.String(fmt.Sprint(s.Floats))
			for _, p := range s.Histograms {
				e.String(fmt.Sprint(p.T, textOf(p.H)))
			}
		}
	default:
		return fmt.Sprint(v)
	}
	return string(e.B)
}

// textOf leaves out the mark that a counter was not reset. No answer of the API has it, and the
// cache does not watch the sample before a window, on which it depends.
func textOf(h *histogram.FloatHistogram) string {
	if h = h.Copy(); h.CounterResetHint == histogram.NotCounterReset {
		h.CounterResetHint = histogram.UnknownCounterReset
	}
	return h.TestExpression()
}

// These worlds once failed on the cluster that shuffles, which text cases do not use.
var onceFailed = []uint64{30036, 30241, 30414, 30630}

func TestWorldsThatOnceFailed(t *testing.T) {
	for _, seed := range onceFailed {
		fuzzWorld(t, seed, map[verdict]int{})
	}
}

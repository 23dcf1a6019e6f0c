package eval

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/wire"
	"github.com/fanoutdb/fanout/test/suite"
)

var (
	firstWorld = flag.Uint64("fuzz.first", 0, "the seed of the first world of data to fuzz")
	worlds     = flag.Uint64("fuzz.worlds", 12, "how many worlds to fuzz, each with 250 queries")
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

func fuzzWorld(t *testing.T, seed uint64, tally map[verdict]int) {
	g := generator{Rand: rand.New(rand.NewPCG(seed, 1)), narrow: slices.Contains(onceFailed, seed)}
	// Around the epoch, around a midnight at which stores cut blocks, or neither.
	g.origin = pick[int64](g, -5*60_000, 86_400_000*20_000-600_000, 1_800_000_180_000)
	whole, ours, twin := newCluster(t, 1, seed), newCluster(t, 2+g.IntN(6), seed), newCluster(t, 1+g.IntN(12), ^seed)
	lookback := pick(g, 0, 0, 0, time.Minute)
	samples := g.samples()
	for _, c := range []*cluster{whole, ours, twin} {
		defer c.Close()
		c.options.Lookback = lookback
	}
	whole.Load(samples)
	ours.LoadInBlocks(samples)
	twin.LoadInBlocks(samples)
	j := judge{samples: whole.shards[0].Samples, lookback: lookback, rand: rand.New(rand.NewPCG(seed, 2))}
	shrinkLimits(t, g.Rand)
	twin.limits.Piece = 64 << (seed % 6) // so that it shuffles nearly everything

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
		q = next

		answer, err := ours.Query(q)
		v, problem := j.check(q, answer, err)
		switch again, errAgain := twin.Query(q); {
		case problem != nil:
		case bytesOf(again) != bytesOf(answer) || (err == nil) != (errAgain == nil):
			problem = fmt.Errorf("two clusters gave different bytes:\n%v %v\n\n%v %v", answer.Value, err, again.Value, errAgain)
		case fmt.Sprint(again.Warnings, again.Infos) != fmt.Sprint(answer.Warnings, answer.Infos):
			problem = fmt.Errorf("two clusters gave different annotations:\n%q %q\n%q %q", answer.Warnings, answer.Infos, again.Warnings, again.Infos)
		case fmt.Sprint(errAgain) != fmt.Sprint(err):
			_, problem = j.check(q, again, errAgain)
		}
		if tally[v]++; problem != nil {
			t.Errorf("go test ./internal/eval -run AgainstPrometheus -fuzz.first %d -fuzz.worlds 1\n%+v\n%.1500v", seed, q, problem)
		}
	}
}

// bytesOf is as exact as the API's JSON: it has the order of series, and every bit.
func bytesOf(a suite.Answer) string {
	var e wire.Encoder
	switch v := a.Value.(type) {
	case promql.Vector:
		for _, s := range v {
			e.Labels(s.Metric)
			if e.String(fmt.Sprint(s.F)); s.H != nil {
				e.String(s.H.TestExpression())
			}
		}
	case promql.Matrix:
		for _, s := range v {
			e.Labels(s.Metric)
			e.String(fmt.Sprint(s.Floats))
			for _, p := range s.Histograms {
				e.String(fmt.Sprint(p.T, p.H.TestExpression()))
			}
		}
	default:
		return fmt.Sprint(v)
	}
	return string(e.B)
}

// shrinkLimits makes small data take the paths of large data.
func shrinkLimits(t *testing.T, r *rand.Rand) {
	batch, narrow, stretch := batchPoints, narrowAbove, stretchSamples
	t.Cleanup(func() { batchPoints, narrowAbove, stretchSamples = batch, narrow, stretch })
	width := bracketWidth
	t.Cleanup(func() { bracketWidth = width })
	bracketWidth = 0.1 // so that a handful of series are bracketed, and often missed
	batchPoints, narrowAbove = 1<<r.IntN(12), int64(r.IntN(2))<<20
	stretchSamples = 8 * batchPoints
}

// These worlds once failed on the cluster that shuffles, which text cases do not use.
var onceFailed = []uint64{30036, 30241, 30414, 30630}

func TestWorldsThatOnceFailed(t *testing.T) {
	for _, seed := range onceFailed {
		fuzzWorld(t, seed, map[verdict]int{})
	}
}

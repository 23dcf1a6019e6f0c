package scan_test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/scan"
	"github.com/fanoutdb/fanout/test/suite"
)

// A pairWeek is how 1,000 counters were sent to a shard over a week.
type pairWeek struct {
	name      string
	senders   []string
	takeovers int  // one a day, the last of them half an hour ago
	failOdds  int  // one scrape in so many fails, unless it is 0
	churns    bool // all but the first few series live for a day
}

// lastingSeries give the senders' pulses.
const lastingSeries = 20

// isDown reports whether a sender restarts at a time, which takes it two minutes.
func (w pairWeek) isDown(sender int, t int64) bool {
	const day = 24 * 60 * minute
	ago := benchEnd - 30*minute - t
	return ago >= 0 && ago%day < 2*minute && int(ago/day) < w.takeovers && (w.takeovers-1-int(ago/day))%2 == sender
}

// scrapes returns what a sender has of a series.
func (w pairWeek) scrapes(shard, series, sender int) (ts []int64, vs []float64) {
	const interval, start = 15_000, benchEnd - (7*24+1)*60*minute
	random := rand.New(rand.NewPCG(uint64(shard), uint64(series)))
	phase, most, v := random.Int64N(interval/2)+int64(sender)*interval/2, 2<<random.IntN(7), 0.0
	born, ends := int64(start), int64(benchEnd+interval)
	if w.churns && series >= lastingSeries {
		born += random.Int64N(benchEnd - start - 60*minute)
		ends = born + 24*60*minute
	}
	for t := born + phase; t <= benchEnd; t += interval {
		if t >= ends {
			return append(ts, t), append(vs, marker)
		}
		if v += float64(random.IntN(most)); w.isDown(sender, t) {
			continue
		}
		if ts, vs = append(ts, t), append(vs, v); w.failOdds > 0 && (random.Int()+sender)%w.failOdds == 0 {
			vs[len(vs)-1] = marker
		}
	}
	return ts, vs
}

// open stores each sender's copies. For a twin it stores only the leaders' samples, in series without a sender, as release 0.3.0 did.
func (w pairWeek) open(b *testing.B, shard int, isTwin bool) *samples.DB {
	const series = 1000
	dir := filepath.Join(b.TempDir(), "shard")
	builder, err := samples.NewBuilder(dir)
	require.NoError(b, err)
	var pulses pairs.Ledger
	for n, name := range w.senders {
		for i := range lastingSeries {
			ts, _ := w.scrapes(shard, i, n)
			pulses.Add(sourceOf("x", name).Sender, ts...)
		}
	}
	shown := func(i int) labels.Labels {
		return labels.FromStrings("__name__", "x_total", "instance", fmt.Sprint(shard, ":", i), "region", fmt.Sprint(i%5))
	}
	for i := 0; isTwin && i < series; i++ {
		var ts [2][]int64
		var vs [2][]float64
		var ledTs []int64
		var ledVs []float64
		for n := range w.senders {
			ts[n], vs[n] = w.scrapes(shard, i, n)
		}
		for t := pulses.Turns()[0].From; t <= benchEnd; {
			leader, _, until := pulses.Turns().Leader(t)
			n := slices.Index(w.senders, leader.Labels().Get(replicaLabel))
			first, _ := slices.BinarySearch(ts[n], t)
			end, _ := slices.BinarySearch(ts[n], until)
			ledTs, ledVs, t = append(ledTs, ts[n][first:end]...), append(ledVs, vs[n][first:end]...), until
		}
		require.NoError(b, builder.Add(shown(i), ledTs, ledVs))
	}
	for n := 0; !isTwin && n < len(w.senders); n++ {
		order := rand.New(rand.NewPCG(1, uint64(n))).Perm(series)
		if n == 0 {
			slices.Sort(order) // and the other has created its series in another order
		}
		for _, i := range order {
			ts, vs := w.scrapes(shard, i, n)
			require.NoError(b, builder.Add(copyOf(shown(i), sourceOf("x", w.senders[n])), ts, vs))
		}
		builder.Turns = &samples.Turns{Groups: map[pairs.Group]pairs.Turns{sourceOf("x", "a").Group: pulses.Turns()}, Horizon: benchEnd - 120*minute}
	}
	require.NoError(b, builder.Finish(samples.Checkpoint{}))
	db, err := samples.Open(dir, samples.Options{})
	require.NoError(b, err)
	b.Cleanup(func() { db.Close() })
	db.SetTurns(builder.Turns)
	require.Eventually(b, func() bool { return !db.Thinning() }, time.Minute, 10*time.Millisecond)
	return db
}

// BenchmarkPairs compares the series of an HA pair with their twins, which have the same samples and no sender. It asks the two in turn.
func BenchmarkPairs(b *testing.B) {
	const hour, flagship = 60 * minute, `sum by (region) (rate(x_total[5m]))`
	b.Run("fresh", func(b *testing.B) {
		const text = `sum by (region) (rate(http_requests_total[%s]))`
		both := freshPairs(b)
		b.Run("hour", func(b *testing.B) {
			timeInTurn(b, both, suite.Query{Text: fmt.Sprintf(text, "1m"), Start: benchEnd - hour, End: benchEnd, Step: minute / 4})
		})
		b.Run("instant", func(b *testing.B) {
			timeInTurn(b, both, suite.Query{Text: fmt.Sprintf(text, "5m"), Start: benchEnd, End: benchEnd})
		})
	})
	pair := []string{"a", "b"}
	for _, w := range []pairWeek{
		{name: "group_of_one", senders: pair[:1]}, {name: "healthy", senders: pair}, {name: "churn", senders: pair, churns: true},
		{name: "one_takeover", senders: pair, takeovers: 1}, {name: "daily_takeover", senders: pair, takeovers: 7}, {name: "failing", senders: pair, failOdds: 1000},
	} {
		b.Run(w.name, func(b *testing.B) {
			var both [2]cluster
			for i := range both {
				both[i] = newCluster(b, 0, 1)
				both[i].Summarized = false
				selections := scan.NewSelections(1 << 30)
				for shard := range topology.Replicas {
					both[i].Shards = append(both[i].Shards, scan.Shard{ID: shard, Samples: w.open(b, shard, i == 1), Selections: selections})
				}
				defer func() { both[i].Shards = nil }()
			}
			for _, q := range []struct {
				name string
				suite.Query
			}{
				{"week", suite.Query{Text: flagship, Start: benchEnd - 7*24*hour, End: benchEnd, Step: 10 * minute}},
				{"hour", suite.Query{Text: `sum by (region) (rate(x_total[1m]))`, Start: benchEnd - hour, End: benchEnd, Step: minute / 4}},
				{"instant", suite.Query{Text: flagship, Start: benchEnd, End: benchEnd}},
				{"instant_after_takeover", suite.Query{Text: flagship, Start: benchEnd - 29*minute, End: benchEnd - 29*minute}},
			} {
				b.Run(q.name, func(b *testing.B) { timeInTurn(b, both, q.Query) })
			}
		})
	}
}

// freshPairs returns the lab's fleet, with its late scrapes, failures and new targets, in heads and small blocks: from a pair, and without a sender.
func freshPairs(b *testing.B) (both [2]cluster) {
	fleet, err := dataset.New(dataset.Spec{Size: "small", Seed: 2, End: benchEnd})
	require.NoError(b, err)
	const from = benchEnd - 3*60*minute
	series := slices.Collect(fleet.Select(from, benchEnd, labels.MustNewMatcher(labels.MatchEqual, "__name__", "http_requests_total")))
	var copies, plain []history
	for _, sender := range ledger.Pair {
		for _, s := range series[:len(series)/topology.Replicas*topology.Replicas] { // so that copies are dealt alike
			ts, vs := sender.Floats(s, nil, nil, from, benchEnd-2_000)
			if copies = append(copies, history{copyOf(s.Labels(), sourceOf("x", sender.Replica)), ts, vs}); sender.Delay == 0 {
				plain = append(plain, history{s.Labels(), ts, vs})
			}
		}
	}
	both = [2]cluster{freshCluster(b, copies), freshCluster(b, plain)}
	turns := pairs.Healthy(from, benchEnd, sourceOf("x", "a").Sender, sourceOf("x", "b").Sender).Turns()
	for _, shard := range both[0].Shards {
		shard.Samples.SetTurns(&samples.Turns{Groups: map[pairs.Group]pairs.Turns{sourceOf("x", "a").Group: turns}})
	}
	return both
}

// timeInTurn reports the median CPU time of a query's fragments in two clusters, and the median of their ratio.
func timeInTurn(b *testing.B, both [2]cluster, q suite.Query) {
	var fragments [2][]*plan.Fragment
	for i, c := range both {
		_, err := c.Query(q)
		require.NoError(b, err)
		for _, sent := range c.Sent {
			fragments[i] = append(fragments[i], plan.NewFragment(sent.Program, sent.Grid, sent.Inputs))
		}
	}
	var took [2][]float64
	var ratios []float64
	for n := 0; b.Loop(); n++ {
		for i, c := range both {
			before := cpuTime(b)
			for _, f := range fragments[i] {
				if _, err := scan.Answer(b.Context(), f, c.Shards, nil, scan.Inline); err != nil {
					b.Fatal(err)
				}
			}
			took[i] = append(took[i], float64(cpuTime(b)-before)/1e6)
		}
		ratios = append(ratios, took[0][n]/took[1][n])
	}
	for unit, all := range map[string][]float64{"pair-ms": took[0], "twin-ms": took[1], "ratio": ratios} {
		slices.Sort(all)
		b.ReportMetric(all[len(all)/2], unit)
	}
}

// BenchmarkPairsUnkept is for what no kept selection serves, in a shard of 100,000 series that have an hour of samples.
func BenchmarkPairsUnkept(b *testing.B) {
	const series, start = 100_000, benchEnd - 60*minute
	for name, senders := range map[string][]string{"lone": {""}, "healthy": {"a", "b"}} {
		dir := filepath.Join(b.TempDir(), name)
		builder, err := samples.NewBuilder(dir)
		require.NoError(b, err)
		turns := pairs.Turns{{From: start}}
		for n, sender := range senders {
			source := sourceOf("x", sender)
			turns[0].Order = append(turns[0].Order, source.Sender)
			var ts []int64
			for t := int64(start + 7_000*n); t <= benchEnd; t += 15_000 {
				ts = append(ts, t)
			}
			for i := range series {
				shown := labels.FromStrings("__name__", fmt.Sprint("m", i%500), "instance", fmt.Sprint(i/500), "job", "j", "region", fmt.Sprint(i/500%5))
				if sender != "" {
					shown = copyOf(shown, source)
				}
				require.NoError(b, builder.Add(shown, ts, make([]float64, len(ts))))
			}
		}
		require.NoError(b, builder.Finish(samples.Checkpoint{}))
		db, err := samples.Open(dir, samples.Options{})
		require.NoError(b, err)
		defer db.Close()
		if len(senders) > 1 {
			db.SetTurns(&samples.Turns{Groups: map[pairs.Group]pairs.Turns{sourceOf("x", "a").Group: turns}})
		}
		p, err := plan.New(`count by (region) ({job="j"})`, benchEnd, benchEnd, 0, plan.Options{})
		require.NoError(b, err)
		lookup := func(output plan.Output, label string, matchers ...[]*labels.Matcher) *plan.Fragment {
			return plan.NewLookup(output, plan.Lookup{Name: label, Matchers: matchers, MinT: start, MaxT: benchEnd})
		}
		region := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "region", "1")}
		for what, f := range map[string]*plan.Fragment{
			"selection": plan.NewFragment(&plan.Program{Output: plan.SendState, Root: p.Root, Lookback: p.Lookback}, p.Grid, nil),
			"names":     lookup(plan.SendLabelNames, ""),
			"metrics":   lookup(plan.SendLabelValues, "__name__"),
			"instances": lookup(plan.SendLabelValues, "instance", region),
			"series":    lookup(plan.SendSeries, "", region),
		} {
			b.Run(what+"/"+name, func(b *testing.B) {
				for b.Loop() {
					_, err := scan.Answer(b.Context(), f, []scan.Shard{{Samples: db, Selections: scan.NewSelections(1 << 30)}}, nil, scan.Inline)
					require.NoError(b, err)
				}
			})
		}
	}
}

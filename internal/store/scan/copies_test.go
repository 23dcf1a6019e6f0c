package scan_test

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/chunk/chunktest"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/test/suite"
)

var (
	copySeeds     = flag.Uint64("pairs.seeds", 6, "how many stories FuzzCopies begins with")
	firstCopySeed = flag.Uint64("pairs.first-seed", 0, "the seed of the first of those")
)

const replicaLabel = "__replica__"

func sourceOf(cluster, replica string) pairs.Source {
	return pairs.SourceOf("", []labels.Label{{Name: "cluster", Value: cluster}}, []labels.Label{{Name: replicaLabel, Value: replica}})
}

func copyOf(shown labels.Labels, source pairs.Source) labels.Labels {
	return labels.NewBuilder(shown).Set(pairs.StoredLabel, source.Value()).Labels()
}

var marker = math.Float64frombits(value.StaleNaN)

// A copyStory has the samples that HA senders have stored over some hours around a midnight.
type copyStory struct {
	*rand.Rand
	start, end int64
	stored     [][]promql.Sample // series by series
	thins      bool              // No sample comes late, so those of the first round are sealed.
	horizon    int64
}

// A storySender is down in some times, and spells whole numbers in le with ".0" from a time on.
type storySender struct {
	pairs.Source
	down   [][2]int64
	dotted int64
}

func (s *copyStory) anyTime() int64 { return s.start + s.Int64N(s.end-s.start) }

func drawCopyStory(rng *rand.Rand, thins bool) *copyStory {
	const hours, day = 5, 24 * 60 * minute
	s := &copyStory{Rand: rng, thins: thins, start: 20_000*day - hours*30*minute, end: 20_000*day + hours*30*minute}
	hasNative := rng.IntN(2) == 0 && !thins // which all come late
	for _, cluster := range []string{"x", "y"} {
		var senders []storySender
		for _, name := range chunktest.Pick(rng, []string{"a"}, []string{"a", "b"}, []string{"a", "b"}, []string{"a", "b", "c"}, []string{"a", "b", "p-shard-1-0"}) {
			one := storySender{Source: sourceOf(cluster, name), dotted: chunktest.Pick(rng, s.start, s.end, s.anyTime())}
			for range rng.IntN(3) {
				from := s.anyTime()
				one.down = append(one.down, [2]int64{from, from + chunktest.Pick[int64](rng, 20_000, 2*minute, 40*minute)})
			}
			senders = append(senders, one)
		}
		copiesFrom := chunktest.Pick(rng, s.start, s.start, s.anyTime())
		for i, name := range []string{"up", "x_total", "x_total", "x_total", "x_total", "x_bucket", "x_bucket", "native", "ALERTS"} {
			b := labels.NewBuilder(labels.FromStrings("__name__", name, "cluster", cluster, "n", fmt.Sprint(i)))
			switch name {
			case "x_bucket":
				b.Set("le", "1")
			case "ALERTS":
				b.Set("alertstate", "pending")
			}
			if name != "native" || hasNative {
				s.drawSeries(b.Labels(), senders, copiesFrom)
			}
		}
	}
	s.drawCopy(labels.FromStrings("__name__", "x_total", "n", "plain"), storySender{}, s.start, s.end, 15_000, 0)
	s.drawCopy(labels.FromStrings("__name__", "x_total", "n", "own", replicaLabel, "a"), storySender{}, s.start, s.end, 15_000, 0)
	return s
}

func (s *copyStory) drawSeries(shown labels.Labels, senders []storySender, copiesFrom int64) {
	interval := chunktest.Pick[int64](s.Rand, 15_000, 15_000, 15_000, 5_000, 60_000, 150_000, 20*minute, 45*minute)
	born, ended := chunktest.Pick(s.Rand, s.start, s.start, s.anyTime()), chunktest.Pick(s.Rand, s.end, s.end, s.anyTime())
	born, ended = min(born, ended), max(born, ended)
	aligned := s.IntN(3) == 0 // as vmagent's scrapes are
	s.drawCopy(shown, storySender{dotted: math.MaxInt64}, born, min(ended, copiesFrom), interval, 0)
	for _, one := range senders {
		phase := s.Int64N(interval)
		if aligned {
			phase = 0
		}
		if s.IntN(12) > 0 {
			s.drawCopy(shown, one, max(born, copiesFrom), ended, interval, phase)
		}
	}
}

// drawCopy adds a counter with failed and lost scrapes.
func (s *copyStory) drawCopy(shown labels.Labels, sender storySender, from, to, interval, phase int64) {
	jitter, troubleOdds := chunktest.Pick(s.Rand, 1, 1, 40, interval/3), chunktest.Pick(s.Rand, 1e9, 1e9, 300, 30)
	source, spellings := sender.Source, map[labels.Labels][]promql.Sample{}
	var v float64
	var trouble int
	var failing bool
	for slot := from + phase; slot < to+interval && from < to && slot < s.end; slot += interval {
		v += float64(s.IntN(10))
		sample := promql.Sample{Metric: shown, T: slot + s.Int64N(jitter), F: v}
		if shown.Get("__name__") == "up" {
			sample.F = 1
		}
		if shown.Has("le") && slot >= sender.dotted {
			sample.Metric = labels.NewBuilder(shown).Set("le", "1.0").Labels()
		}
		if trouble--; trouble < 0 && s.IntN(int(troubleOdds)) == 0 {
			trouble, failing = chunktest.Pick(s.Rand, 1, 1, 2, 8), s.IntN(2) == 0
		}
		switch {
		case slices.ContainsFunc(sender.down, func(d [2]int64) bool { return d[0] <= slot && slot < d[1] }), trouble > 0 && !failing:
			continue
		case trouble > 0 && sample.F == 1:
			sample.F = 0
		case trouble > 0 || slot >= to && source.Sender != "":
			sample.F = marker
		case shown.Get("__name__") == "native":
			sample.H = &histogram.FloatHistogram{Count: v + 1, Sum: v, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []float64{v + 1}}
		}
		sample.Metric = copyOf(sample.Metric, source)
		spellings[sample.Metric] = append(spellings[sample.Metric], sample)
	}
	for _, l := range slices.SortedFunc(maps.Keys(spellings), labels.Compare) {
		s.stored = append(s.stored, spellings[l])
	}
	if source.Sender != "" && s.IntN(12) == 0 {
		source.StandIn = true
		standIns, at := []promql.Sample(nil), s.anyTime()
		for i := range int64(20) {
			standIns = append(standIns, promql.Sample{Metric: copyOf(shown, source), T: at + i*interval, F: 1})
		}
		standIns[s.IntN(len(standIns))].F = marker
		s.stored = append(s.stored, standIns)
	}
}

// turnsOf derives the turns from all that is stored.
func turnsOf(stored []promql.Sample) *samples.Turns {
	pulses := map[pairs.Source][]int64{}
	for _, s := range stored {
		if source := pairs.ParseSource(s.Metric.Get(pairs.StoredLabel)); source.Sender != "" {
			source.StandIn = false
			pulses[source] = append(pulses[source], s.T)
		}
	}
	ledgers, turns := map[pairs.Group]*pairs.Ledger{}, &samples.Turns{Groups: map[pairs.Group]pairs.Turns{}, ReplicaLabels: []string{replicaLabel}}
	for source, times := range pulses {
		if ledgers[source.Group] == nil {
			ledgers[source.Group] = new(pairs.Ledger)
		}
		ledgers[source.Group].Add(source.Sender, times...)
		turns.Groups[source.Group] = ledgers[source.Group].Turns()
	}
	return turns
}

// A copyView has series as a selector should see them.
type copyView map[labels.Labels][]promql.Sample

// viewsOf merges each series at one go, with no regard to how it is stored. It also returns what each sender has sent.
func viewsOf(stored []promql.Sample) (merged, sent copyView) {
	copies, turns := copyView{}, turnsOf(stored)
	for _, s := range slices.SortedFunc(slices.Values(stored), func(a, b promql.Sample) int { return int(a.T - b.T) }) {
		copies[s.Metric] = append(copies[s.Metric], s)
	}
	merged, sent = copyView{}, copyView{}
	for l, own := range copies {
		source, shown := pairs.ParseSource(l.Get(pairs.StoredLabel)), pairs.Shown(l)
		if source.StandIn {
			continue
		}
		b := labels.NewBuilder(shown)
		source.Sender.Labels().Range(func(l labels.Label) { b.Set(l.Name, l.Value) })
		if sent[b.Labels()] = own; merged[shown] != nil {
			continue
		}
		rival := labels.EmptyLabels()
		if other, ok := pairs.OtherSpelling(shown.Get("le")); ok {
			rival = labels.NewBuilder(shown).Set("le", other).Labels()
		}
		var family []pairs.Copy
		var lists [][]promql.Sample
		for other, list := range copies {
			c := pairs.Copy{Source: pairs.ParseSource(other.Get(pairs.StoredLabel))}
			if isRival := pairs.Shown(other) == rival && c.Sender != ""; isRival || pairs.Shown(other) == shown {
				c.StandIn, c.Turns = c.StandIn || isRival, turns.Of(c.Group)
				for _, s := range list {
					c.T, c.V = append(c.T, s.T), append(c.V, s.F)
				}
				family, lists = append(family, c), append(lists, list)
			}
		}
		for _, p := range new(pairs.Merger).Merge(nil, family, pairs.KindOf(shown.Get), 0, math.MaxInt64/4) {
			s := promql.Sample{T: p.T, F: marker}
			if p.Copy != pairs.Made {
				s = lists[p.Copy][p.Index]
			}
			merged[shown] = append(merged[shown], s)
		}
	}
	return merged, sent
}

func (v copyView) prometheus(t *testing.T) suite.Prometheus {
	reference := suite.NewPrometheus(t)
	var all []promql.Sample
	for l, list := range v {
		for _, s := range list {
			if s.Metric = l; s.H != nil {
				s.H = s.H.Copy()
			}
			all = append(all, s)
		}
	}
	slices.SortFunc(all, func(a, b promql.Sample) int { return int(a.T - b.T) })
	reference.Load(all)
	return reference
}

// within returns the text of each series that a look-up should find.
func (v copyView) within(l plan.Lookup) map[labels.Labels]string {
	found, matches := map[labels.Labels]string{}, pattern.AnyOf(l.Matchers)
	for series, list := range v {
		var one promql.Series
		for _, s := range list {
			switch {
			case s.T < l.MinT || s.T > l.MaxT:
			case s.H != nil:
				one.Histograms = append(one.Histograms, promql.HPoint{T: s.T, H: s.H})
			default:
				one.Floats = append(one.Floats, promql.FPoint{T: s.T, F: s.F})
			}
		}
		if len(one.Floats)+len(one.Histograms) > 0 && (len(l.Matchers) == 0 || matches(series)) {
			found[series] = pointsOf(one)
		}
	}
	return found
}

func pointsOf(s promql.Series) string {
	var text strings.Builder
	for _, p := range s.Histograms {
		fmt.Fprint(&text, p.T, p.H.Sum, ";")
	}
	return fmt.Sprint(s.Floats, &text)
}

// store writes the story's first hours to blocks that have tables, and returns those samples and the rest in two parts.
func (s *copyStory) store(t *testing.T, db *samples.DB) (rounds [3][]promql.Sample) {
	dir := filepath.Join(t.TempDir(), "built")
	builder, err := samples.NewBuilder(dir)
	require.NoError(t, err)
	require.NoError(t, builder.Add(labels.FromStrings("__name__", "later"), []int64{s.end + 48*60*minute}, []float64{1}))
	builtThrough := s.end - s.Int64N(60*minute)
	secondThrough := builtThrough + s.Int64N(s.end-builtThrough+1)
	lateOdds := chunktest.Pick(s.Rand, 1, 20, math.MaxInt32) // One late sample keeps all merged tables around it from being read.
	s.Shuffle(len(s.stored), func(i, j int) { s.stored[i], s.stored[j] = s.stored[j], s.stored[i] })
	for _, list := range s.stored {
		lateFrom := s.IntN(len(list))
		lateTo, lateRound := lateFrom+chunktest.Pick(s.Rand, 0, 0, 0, 0, 1, 30, len(list)), 1+s.IntN(2)
		if s.IntN(lateOdds) > 0 || s.thins {
			lateTo = lateFrom
		}
		var ts []int64
		var vs []float64
		for i, sample := range list {
			round := 0
			switch {
			case lateFrom <= i && i < lateTo:
				round = lateRound
			case sample.T > secondThrough:
				round = 2
			case sample.T > builtThrough || sample.H != nil:
				round = 1
			default:
				ts, vs = append(ts, sample.T), append(vs, sample.F)
			}
			rounds[round] = append(rounds[round], sample)
		}
		if len(ts) > 0 {
			require.NoError(t, builder.Add(list[0].Metric, ts, vs))
		}
	}
	if s.thins {
		s.horizon = pairs.Horizon(builtThrough - s.Int64N(60*minute))
	}
	builder.Turns = s.turnsOf(rounds[:1+s.IntN(3)])
	require.NoError(t, builder.Finish(samples.Checkpoint{}))
	require.NoError(t, db.Restore(dir))
	if s.thins {
		db.SetTurns(builder.Turns)
		db.Cut(samples.Checkpoint{})
		require.NoError(t, db.Flush())
		require.Eventually(t, func() bool { return !db.Thinning() }, time.Minute, time.Millisecond)
	}
	return rounds
}

func (s *copyStory) turnsOf(rounds [][]promql.Sample) *samples.Turns {
	turns := turnsOf(slices.Concat(rounds...))
	turns.Horizon = s.horizon
	return turns
}

// drawSelector also reports whether it asks for what senders have sent.
func (s *copyStory) drawSelector() (_ string, asSent bool) {
	name := chunktest.Pick(s.Rand, "x_total", "x_total", "x_total", "up", "x_bucket", "native", "ALERTS")
	switch s.IntN(8) {
	case 0:
		if s.thins {
			break
		}
		return name + chunktest.Pick(s.Rand, `{__replica__="a"}`, `{__replica__=~"a|b",cluster="x"}`, `{__replica__!=""}`), true
	case 1:
		return "x_bucket" + chunktest.Pick(s.Rand, `{le="1"}`, `{le="1.0"}`, `{le!="1"}`, `{le=~"1|2"}`), false
	case 2:
		return name + chunktest.Pick(s.Rand, `{__replica__!="a"}`, `{cluster="y"}`, `{`+pairs.StoredLabel+`=~".+"}`, `{`+pairs.StoredLabel+`!~".+"}`), false
	}
	return name, false
}

func (s *copyStory) drawQuery() (q suite.Query, asSent bool) {
	q.Text, asSent = s.drawSelector()
	width := chunktest.Pick(s.Rand, "[1m]", "[5m]", "[5m]", "[5m15s]", "[1h]")
	q.Text = strings.ReplaceAll(chunktest.Pick(s.Rand, "$", "$", "timestamp($)", "rate($W)", "rate($W)", "increase($W)", "count_over_time($W)", "resets($W)",
		"last_over_time($W offset 7s)", "count by (__replica__, le) ($)", "count without (n) ($)", "$ / $", "$ unless up", "count_over_time($[10m:1m])"), "$", q.Text)
	q.Text = strings.Replace(q.Text, "W", width, 1)
	switch q.Start = s.anyTime(); s.IntN(4) {
	case 0:
		q.Start = chunktest.Pick(s.Rand, q.Start, s.end-s.Int64N(minute)+20_000)
		q.End = q.Start
	case 1:
		q.Start = chunktest.Pick(s.Rand, q.Start, s.end-s.Int64N(60*minute)) // where the heads are
		q.Step, q.End = 7_000, q.Start+s.Int64N(chunktest.Pick[int64](s.Rand, 1, minute, 60*minute))
	case 2:
		q.Start, q.Step, q.End = s.start, 31_000, s.end+10*minute
	default:
		q.Start, q.Step, q.End = s.start, chunk.CellMillis, s.end+10*minute
	}
	return q, asSent
}

func (s *copyStory) checkLookUps(t *testing.T, c cluster, merged, sent copyView) {
	text, asSent := s.drawSelector()
	matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(text)
	require.NoError(t, err)
	l := plan.Lookup{Matchers: [][]*labels.Matcher{matchers}, MinT: s.anyTime()}
	l.MaxT = l.MinT + chunktest.Pick[int64](s.Rand, 0, 9_000, 3*minute, 100*minute)
	if asSent {
		merged = sent
	} else if s.IntN(3) == 0 {
		l.Matchers = nil
	}
	want := merged.within(l)
	lookUp := func(output plan.Output) (found []string) {
		result, err := root.LookUp(t.Context(), output, l, root.Sources{Stores: c.Stores()}, nil)
		require.NoError(t, err)
		for _, row := range result.Rows {
			if output == plan.SendSeries {
				found = append(found, row.Labels.String())
			} else {
				found = append(found, root.Text(row))
			}
		}
		return found
	}
	series, values := []string{}, map[string]map[string]bool{}
	for one := range want {
		series = append(series, one.String())
		one.Range(func(l labels.Label) {
			if values[l.Name] == nil {
				values[l.Name] = map[string]bool{}
			}
			values[l.Name][l.Value] = true
		})
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(values)), lookUp(plan.SendLabelNames), "names of %v", l)
	for _, l.Name = range []string{"n", "le", replicaLabel, pairs.StoredLabel} {
		require.ElementsMatch(t, slices.Collect(maps.Keys(values[l.Name])), lookUp(plan.SendLabelValues), "values of %v", l)
	}
	if l.Name = ""; l.Matchers == nil {
		return
	}
	require.ElementsMatch(t, series, lookUp(plan.SendSeries), "series of %v", l)
	raw, err := root.Samples(t.Context(), l, c.Stores(), nil)
	require.NoError(t, err)
	got := map[labels.Labels]string{}
	for _, one := range raw {
		got[one.Metric] = pointsOf(one)
	}
	require.Len(t, raw, len(want))
	require.Equal(t, want, got, "samples of %v", l)
}

// FuzzCopies holds all ways of reading copies, by stretches, tables, chunks and heads, at a pin and once thinned, to merging each series whole.
func FuzzCopies(f *testing.F) {
	for seed := range *copySeeds {
		f.Add(*firstCopySeed + seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		story, c := drawCopyStory(rand.New(rand.NewPCG(seed, 3)), seed%6 >= 4), newCluster(t, 1, seed)
		c.Limits.BatchPoints = 1 << story.IntN(14)
		db := c.Shards[0].Samples
		rounds := story.store(t, db)
		check := func(round int) {
			c.Shards[0].Pin = uint64(1 + round)
			merged, sent := viewsOf(slices.Concat(rounds[:round+1]...))
			references := map[bool]suite.Prometheus{false: merged.prometheus(t), true: sent.prometheus(t)}
			defer references[false].Close()
			defer references[true].Close()
			var fragments []*plan.Fragment
			for range 40 {
				q, asSent := story.drawQuery()
				if asSent && strings.Contains(q.Text, "unless") {
					continue
				}
				got, err := c.Query(q)
				require.NoError(t, err, q)
				want, err := references[asSent].Query(q)
				require.NoError(t, err, q)
				require.Equal(t, linesOf(want), linesOf(got), "round %d: %v", round, q)
				fragments = append(fragments, c.programsSent(t)...)
			}
			c.requireSameInPasses(t, story.Rand, slices.Concat(fragments, fragments))
			for range 10 {
				story.checkLookUps(t, c, merged, sent)
			}
		}
		db.KeepPins(1 << 50)
		for round := range rounds {
			if db.BeginEntry(uint64(1 + round)); round > 0 {
				c.Load(rounds[round])
			}
			if db.SetTurns(story.turnsOf(rounds[:round+1])); story.IntN(2) == 0 {
				db.Cut(samples.Checkpoint{})
				require.NoError(t, db.Flush())
			}
			check(max(round-story.IntN(2), 0))
		}
	})
}

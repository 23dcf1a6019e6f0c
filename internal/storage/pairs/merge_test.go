package pairs_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/pairs/pairstest"
)

var (
	seeds     = flag.Uint64("pairs.seeds", 200, "how many random series are held to the model")
	firstSeed = flag.Uint64("pairs.first-seed", 0, "the seed of the first of those")
)

const second = pairstest.Second

// A drawing is one series of some senders that stop, skip, end it and change their pace at random.
type drawing struct {
	*rand.Rand
	interval, length int64
	kind             pairs.Kind
	copies           map[pairs.Source]pairstest.History
	pulses           map[pairs.Group]map[pairs.Sender][]int64
}

func forDrawings(t *testing.T, test func(t *testing.T, d *drawing)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds && !t.Failed(); seed++ {
		t.Run(fmt.Sprint("first-seed=", seed), func(t *testing.T) { test(t, draw(seed)) })
	}
}

func draw(seed uint64) *drawing {
	d := &drawing{Rand: rand.New(rand.NewPCG(seed, 0)), copies: map[pairs.Source]pairstest.History{}, pulses: map[pairs.Group]map[pairs.Sender][]int64{}}
	d.interval, d.kind = []int64{2, 5, 15, 30, 60, 120, 240, 300, 600, 1200, 3600}[d.IntN(11)]*second, pairs.Kind(d.IntN(3))
	d.length = max(120*d.interval, 40*pairstest.Minute)
	for _, sender := range []pairs.Sender{"a", "b", "c"}[:2+d.IntN(2)] {
		d.add(pairs.Source{Group: 1, Sender: sender})
	}
	switch d.IntN(8) {
	case 0:
		d.add(pairs.Source{Group: 2, Sender: "a"})
		d.add(pairs.Source{Group: 2, Sender: "b"})
	case 1:
		d.add(pairs.Source{})
	case 2:
		clear(d.pulses)
	}
	return d
}

// drawCounter gives the senders' samples the values of a counter that each reads late, and that is now and then reset.
func (d *drawing) drawCounter() {
	period := 10*d.interval + d.Int64N(d.length)
	for i, source := range d.sources() {
		lag, refresh := d.Int64N(150*second), 1+d.Int64N(2)*d.Int64N(90*second)
		for n, s := range d.copies[source] {
			if !s.Ends() {
				d.copies[source][n].V = float64((s.T+period-lag)/refresh*refresh%period) + float64(1+i)/8
			}
		}
	}
}

// forCounters is forDrawings, and then runs the test on each drawing as a counter. prepare comes first, and may be nil.
func forCounters(t *testing.T, prepare func(*drawing), test func(t *testing.T, d *drawing)) {
	forDrawings(t, func(t *testing.T, d *drawing) {
		if prepare != nil {
			prepare(d)
		}
		counter := *d
		counter.copies = d.within(math.MinInt64, math.MaxInt64)
		test(t, d)
		counter.drawCounter()
		test(t, &counter)
	})
}

func (d *drawing) add(source pairs.Source) {
	var pulses []int64
	has, calm, stride, elsewhere := true, 3+d.IntN(30), []int64{second, 5 * second, 20 * second, d.interval}[d.IntN(4)], false
	for t := d.Int64N(d.interval) / 500 * 500; t < d.length; t += d.interval + int64(d.IntN(8)/7*d.IntN(3)*500) {
		if d.IntN(25) == 0 {
			t += d.Int64N(12*max(d.interval, 10*second)) / 500 * 500
		}
		had := has
		has = has != (d.IntN(calm) == 0)
		elsewhere = source.Sender != "" && elsewhere != (d.IntN(100) == 0)
		if has && d.IntN(20) > 0 {
			d.copies[source] = append(d.copies[source], pairstest.Sample{T: t, V: float64(min(d.IntN(3), 1)) * d.Float64(), Elsewhere: elsewhere})
		} else if had && d.IntN(4) > 0 {
			d.copies[source] = append(d.copies[source], pairstest.Sample{T: t, V: pairstest.Marker(t).V, Elsewhere: elsewhere})
		}
		for at := t; at < t+d.interval; at += stride {
			pulses = append(pulses, pairs.Pulse(at))
		}
	}
	if d.pulses[source.Group] == nil {
		d.pulses[source.Group] = map[pairs.Sender][]int64{}
	}
	if source.Sender != "" {
		d.pulses[source.Group][source.Sender] = slices.Compact(pulses)
	}
}

// turnsBy derives the turns from the pulses up to a time.
func (d *drawing) turnsBy(end int64) map[pairs.Group]pairs.Turns {
	turns := map[pairs.Group]pairs.Turns{}
	for group, pulses := range d.pulses {
		var ledger pairs.Ledger
		for sender, own := range pulses {
			n, _ := slices.BinarySearch(own, end+1)
			ledger.Add(sender, own[:n]...)
		}
		turns[group] = ledger.Turns()
	}
	return turns
}

func (d *drawing) within(from, through int64) map[pairs.Source]pairstest.History {
	copies := maps.Clone(d.copies)
	for source, own := range copies {
		copies[source] = own.Within(from, through)
	}
	return copies
}

func requireSame(t *testing.T, want, got pairstest.History) {
	t.Helper()
	if !want.Equal(got) {
		require.Equal(t, fmt.Sprintf("%v", want), fmt.Sprintf("%v", got))
	}
}

// Any window reads as in the model, from only the samples and pulses within its bounds.
func TestMergeEqualsTheModel(t *testing.T) {
	var merger pairs.Merger
	forCounters(t, nil, func(t *testing.T, d *drawing) {
		turns := d.turnsBy(d.length * 2)
		want := pairstest.View(d.copies, d.kind, turns)
		requireSame(t, want, pairstest.Merge(&merger, d.copies, d.kind, turns, math.MinInt64, math.MaxInt64))
		merger.Past = pairstest.Past(d.copies)
		defer func() { merger.Past = nil }()
		for i := range 20 {
			mint := d.Int64N(d.length)
			maxt := mint + d.Int64N(20*d.interval)
			known := turns
			if i%5 == 0 {
				known = d.turnsBy(maxt + pairs.Hindsight)
			}
			requireSame(t, want.Within(mint, maxt), pairstest.Merge(&merger, d.within(mint-pairs.Foresight, maxt+pairs.Hindsight), d.kind, known, mint, maxt))
		}
	})
}

func TestAViewHasOnlyWhatWasSentAndKeepsSendersApart(t *testing.T) {
	forDrawings(t, func(t *testing.T, d *drawing) {
		view := pairstest.Merge(new(pairs.Merger), d.copies, d.kind, d.turnsBy(d.length*2), math.MinInt64, math.MaxInt64)
		var before pairstest.Sample
		var beforeFrom pairs.Source
		for i, s := range view {
			require.True(t, i == 0 || view[i-1].T < s.T, "out of order at %d", s.T)
			if s.Ends() || s.V == 0 {
				continue
			}
			sources := slices.Collect(maps.Keys(d.copies))
			n := slices.IndexFunc(sources, func(source pairs.Source) bool { return d.copies[source].Last(s.T) == s })
			require.GreaterOrEqual(t, n, 0, "%v was not sent", s)
			if before.V != 0 && sources[n] != beforeFrom && sources[n].Sender != "" {
				require.GreaterOrEqual(t, s.T-before.T, int64(pairs.Spacing), "%v after %v", s, before)
			}
			before, beforeFrom = s, sources[n]
		}
		for _, s := range d.copies[pairs.Source{}] {
			require.True(t, view.Last(s.T).Equal(s), "%v has no sender, and does not show", s)
		}
	})
}

func TestALoneSenderReadsAsItSent(t *testing.T) {
	forDrawings(t, func(t *testing.T, d *drawing) {
		lone := pairs.Source{Group: 1, Sender: "a"}
		own := slices.DeleteFunc(d.copies[lone], func(s pairstest.Sample) bool { return s.Elsewhere })
		maps.DeleteFunc(d.pulses[1], func(s pairs.Sender, _ []int64) bool { return s != "a" })
		view := pairstest.Merge(new(pairs.Merger), map[pairs.Source]pairstest.History{lone: own}, d.kind, d.turnsBy(d.length*2), math.MinInt64, math.MaxInt64)
		requireSame(t, own.Between(0, d.length*2), view.Between(0, d.length*2))
		for at := int64(0); at < d.length; at += d.interval / 3 {
			require.Equal(t, own.At(at), view.At(at))
		}
	})
}

// Quick reads rest on this. A leader's copy is even if it has no marker, and gaps of up to 2 minutes that are within a quarter of each other.
func TestAnEvenLeaderReadsAsItSent(t *testing.T) {
	forDrawings(t, func(t *testing.T, d *drawing) {
		maps.DeleteFunc(d.copies, func(s pairs.Source, _ pairstest.History) bool { return s.Group != 1 })
		turns, step, start := d.turnsBy(d.length*2), (1+d.Int64N(96))*second, d.Int64N(d.length)
		sender, _, until := turns[1].Leader(start)
		var even pairstest.History
		for at := start; at < min(until, start+20*step); at += step + d.Int64N(step/4+1) {
			even = append(even, pairstest.Sample{T: at, V: 1})
		}
		if sender == "" || len(even) < 4 {
			return
		}
		leader, from, last := pairs.Source{Group: 1, Sender: sender}, even[2].T+pairs.Spacing, even[len(even)-1].T
		d.copies[leader] = slices.Concat(d.copies[leader].Within(0, start-1), even, d.copies[leader].Within(last+1, d.length*2))
		requireSame(t, even.Within(from, last), pairstest.Merge(new(pairs.Merger), d.copies, d.kind, turns, from, last))
		beyond := min(until-1, last+step*25/16)
		requireSame(t, even.Within(from, last), pairstest.Merge(new(pairs.Merger), d.within(0, last), d.kind, turns, from, beyond))
	})
}

func TestAStretchThatIsAloneReadsAsItIs(t *testing.T) {
	forCounters(t, nil, func(t *testing.T, d *drawing) {
		maps.DeleteFunc(d.copies, func(s pairs.Source, _ pairstest.History) bool { return s.Group != 1 })
		turns := d.turnsBy(d.length * 2)
		for range 50 {
			mint := d.Int64N(d.length)
			maxt, present := mint+d.Int64N(4*d.interval), mint+d.Int64N(8*d.interval)
			sender, from, until := turns[1].Leader(mint)
			copies, leader, others := d.within(mint-pairs.Foresight, present), pairs.Source{Group: 1, Sender: sender}, int64(0)
			own := copies[leader].Within(mint-pairs.Lead(d.interval+second)-d.interval, maxt+d.interval)
			isOdd := func(s pairstest.Sample) bool {
				isSingle := s.T > own[0].T && s.T < own[len(own)-1].T && !own.Last(s.T-1).Ends()
				return s.Ends() && !isSingle || d.kind == pairs.Up && s.V == 0
			}
			if len(own) < 2 || slices.ContainsFunc(own, isOdd) || slices.ContainsFunc(copies[leader], func(s pairstest.Sample) bool { return s.Elsewhere }) {
				continue
			}
			s := pairs.Stretch{First: own[0].T, Last: own[len(own)-1].T, MinGap: math.MaxInt64}
			for i := range own[1:] {
				s.MinGap, s.MaxGap = min(s.MinGap, own[i+1].T-own[i].T), max(s.MaxGap, own[i+1].T-own[i].T)
			}
			for _, h := range copies {
				others = max(others, h.Last(present).T)
			}
			if s.Alone(mint, maxt, from, until, others) {
				requireSame(t, own.Within(mint, maxt), pairstest.Merge(new(pairs.Merger), copies, d.kind, turns, mint, maxt))
			}
		}
	})
}

func TestAQuickMergeEqualsTheModel(t *testing.T) {
	var merger pairs.Merger
	told := 0
	t.Cleanup(func() { require.Greater(t, told, 20*int(*seeds), "it gives up too often for this to be a test") })
	forCounters(t, nil, func(t *testing.T, d *drawing) {
		turns := d.turnsBy(d.length * 2)
		want := pairstest.View(d.copies, d.kind, turns)
		for i := range 400 {
			mint := d.Int64N(d.length)
			if own := turns[1]; i%2 == 0 && len(own) > 0 {
				mint = own[d.IntN(len(own))].From + d.Int64N(4*d.interval) - 3*d.interval
			}
			known, maxt := mint-d.Int64N(8*max(d.interval, pairs.Spacing)), mint+d.Int64N(1+d.Int64N(12*d.interval))
			if got, ok := pairstest.Quick(&merger, d.within(known, maxt+pairs.Hindsight), d.kind, turns, known, mint, maxt); ok {
				told++
				requireSame(t, want.Within(mint, maxt), got)
			}
		}
	})
}

// Caches rest on this. Some samples from a time on are held back, a window is read, and then they come.
func TestLaterSamplesChangeNothingThatAMergeCallsSettled(t *testing.T) {
	forCounters(t, nil, func(t *testing.T, d *drawing) {
		turns := d.turnsBy(d.length * 2)
		after := pairstest.View(d.copies, d.kind, turns)
		for range 100 {
			merger, first, odds := pairs.Merger{Settled: pairs.Settled{Open: d.Int64N(d.length)}}, int64(math.MaxInt64), 1+d.IntN(3)
			copies, own := map[pairs.Source]pairstest.History{}, map[pairs.Group]pairs.Turns{}
			for _, source := range slices.SortedFunc(maps.Keys(d.copies), func(a, b pairs.Source) int { return cmp.Compare(a.Value(), b.Value()) }) {
				from := merger.Open + d.Int64N(3*d.interval)
				copies[source] = slices.DeleteFunc(slices.Clone(d.copies[source]), func(s pairstest.Sample) bool {
					isHeld := s.T >= from && d.IntN(odds) == 0
					if isHeld {
						first = min(first, s.T)
					}
					return isHeld
				})
			}
			// Later turns are a change of their own, and are nearly always absent at the present.
			for group, all := range turns {
				own[group] = slices.DeleteFunc(slices.Clone(all), func(turn pairs.Turn) bool { return turn.From > merger.Open+3*d.interval+2*pairs.Hindsight })
			}
			mint, maxt := merger.Open-pairs.Hindsight-d.Int64N(d.interval), merger.Open+d.Int64N(3*d.interval)-d.interval
			before, ok := pairstest.Quick(&merger, copies, d.kind, own, math.MinInt64, mint, maxt)
			if !ok || d.IntN(2) == 0 {
				before = pairstest.Merge(&merger, copies, d.kind, own, mint, maxt)
			}
			end := min(maxt, merger.Reach(first)-1)
			requireSame(t, after.Within(mint, end), before.Within(mint, end))
		}
	})
}

// A leader's sample shows for one lookback, and keeps no standby waiting after that.
func TestASlowStretchIsNotAloneOnceItsLastSampleIsStale(t *testing.T) {
	a, b := pairs.Source{Group: 1, Sender: "a"}, pairs.Source{Group: 1, Sender: "b"}
	copies := map[pairs.Source]pairstest.History{}
	for n := range int64(6) {
		copies[a] = append(copies[a], pairstest.Sample{T: 280 * second * n, V: 1})
		copies[b] = append(copies[b], pairstest.Sample{T: (1410 + 60*n) * second, V: 2})
	}
	s, mint, maxt := pairs.Stretch{Last: 1400 * second, MinGap: 280 * second, MaxGap: 280 * second}, 1000*second, 1710*second
	require.False(t, pairstest.View(copies, pairs.Ordinary, nil).Within(mint, maxt).Equal(copies[a].Within(mint, maxt)))
	require.False(t, s.Alone(mint, maxt, math.MinInt64, math.MaxInt64, maxt))
}

// Most of a real series is calm, which lets Merge leave out samples. So here each sender is steady but for a few minutes.
func TestAWindowAfterACalmReadsAsInTheModel(t *testing.T) {
	var merger pairs.Merger
	forDrawings(t, func(t *testing.T, d *drawing) {
		from := d.length/2 + d.Int64N(d.length/4)
		to := from + d.Int64N(20*d.interval)
		for _, source := range slices.SortedFunc(maps.Keys(d.copies), func(a, b pairs.Source) int { return cmp.Compare(a.Value(), b.Value()) }) {
			var steady pairstest.History
			calmTo := from - d.Int64N(3*d.interval)
			calmFrom := d.Int64N(calmTo)
			for at := calmFrom; at < calmTo; at += d.interval {
				steady = append(steady, pairstest.Sample{T: at, V: 1})
			}
			own := d.copies[source]
			d.copies[source] = slices.Concat(own.Within(0, calmFrom-1), steady, own.Within(calmTo, d.length))
			if pulses := d.pulses[source.Group]; pulses[source.Sender] != nil {
				for at := calmFrom; at < calmTo; at += second {
					pulses[source.Sender] = append(pulses[source.Sender], pairs.Pulse(at))
				}
				pulses[source.Sender] = slices.Compact(slices.Sorted(slices.Values(pulses[source.Sender])))
			}
		}
		turns := d.turnsBy(d.length * 2)
		for range 2 {
			want := pairstest.View(d.copies, d.kind, turns)
			for range 20 {
				mint := from - 5*d.interval + d.Int64N(to-from+5*d.interval)
				maxt := mint + d.Int64N(20*d.interval)
				requireSame(t, want.Within(mint, maxt), pairstest.Merge(&merger, d.copies, d.kind, turns, mint, maxt))
			}
			d.drawCounter()
		}
	})
}

func BenchmarkMerge(b *testing.B) {
	const samples = 1000
	copies := make([]pairs.Copy, 2)
	for i, sender := range []pairs.Sender{"a", "b"} {
		copies[i] = pairs.Copy{Source: pairs.Source{Group: 1, Sender: sender}, Turns: pairs.Turns{{Order: []pairs.Sender{"a", "b"}}}, V: make([]float64, samples)}
		for n := range int64(samples) {
			copies[i].T = append(copies[i].T, (15*n+7*int64(i))*second)
		}
	}
	var merger pairs.Merger
	var picks []pairs.Pick
	b.ReportAllocs()
	for b.Loop() {
		picks = merger.Merge(picks[:0], copies, pairs.Ordinary, 0, math.MaxInt64)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/samples, "ns/sample")
}

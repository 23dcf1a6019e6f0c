package dataset

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"
)

const (
	testEnd = 1_800_000_000_000
	day     = 24 * hour
)

func newFleet(t testing.TB, size string) *Fleet {
	f, err := New(Spec{Size: size, Seed: 7, End: testEnd})
	require.NoError(t, err)
	return f
}

func named(name string) *labels.Matcher {
	return labels.MustNewMatcher(labels.MatchRegexp, nameLabel, name)
}

func TestShape(t *testing.T) {
	f := newFleet(t, "small")
	seen, live := map[string]bool{}, 0
	for s := range f.Select(testEnd-hour, testEnd) {
		key := s.Labels().String()
		require.False(t, seen[key], "two series are %s", key)
		seen[key] = true
		require.True(t, slices.IsSortedFunc(s.AppendLabels(nil), func(a, b labels.Label) int {
			return slices.Compare([]string{a.Name}, []string{b.Name})
		}), key)
		if s.Target.AliveAt(testEnd) {
			live++
		}
	}
	require.Equal(t, 80_000, live)

	standin := newFleet(t, "standin")
	var series, native, pushers int
	for target := range standin.Targets(testEnd, testEnd) {
		if !target.AliveAt(testEnd) {
			continue
		}
		for _, family := range Families {
			series += target.seriesIn(family)
		}
		if native += target.seriesIn(RPCs); target.Pushes() {
			pushers++
		}
	}
	require.Equal(t, []int{20_000_000, 2_500, 750}, []int{series, native, pushers})
	require.Len(t, standin.Jobs(), 600)
	require.InEpsilon(t, 10, float64(standin.Jobs()[0].Targets)/float64(standin.Jobs()[9].Targets), 0.01)
	for _, size := range Sizes {
		jobs := newFleet(t, size).Jobs()
		require.GreaterOrEqual(t, jobs[len(jobs)-1].Targets, 4)
	}
}

func TestDenseFleetsHaveSixThousandSeriesATarget(t *testing.T) {
	for size, want := range map[string]int{"slice": 7_500_000, "full": 150_000_000} {
		f, series := newFleet(t, size), 0
		var last *Target
		for target := range f.Targets(testEnd, testEnd) {
			if !target.AliveAt(testEnd) {
				continue
			}
			last = target
			for _, family := range Families {
				series += target.seriesIn(family)
			}
		}
		require.Equal(t, want, series)
		distinct := map[string]bool{}
		for s := range f.SelectFrom([]*Target{last}, testEnd) {
			distinct[s.Labels().String()] = true
		}
		require.Len(t, distinct, 6_000)
	}
}

func TestAJobHasTheAppMetricsThatAreDrawnForIt(t *testing.T) {
	f, r := newFleet(t, "slice"), rand.New(rand.NewPCG(1, 2))
	for _, job := range f.Jobs() {
		name, counter := f.AppMetric(job, r)
		series := slices.Collect(f.Select(testEnd, testEnd, named(name), labels.MustNewMatcher(labels.MatchEqual, "job", job.Name)))
		require.NotEmpty(t, series, "%s of %s", name, job.Name)
		if _, values := series[0].Append(nil, nil, testEnd-8*Interval, testEnd); counter {
			require.True(t, slices.IsSorted(slices.DeleteFunc(values, math.IsNaN)), "%s falls", name)
		}
	}
}

func TestSelectAgreesWithLabels(t *testing.T) {
	f := newFleet(t, "small")
	all := slices.Collect(f.Select(testEnd-hour, testEnd))
	for _, matchers := range [][]*labels.Matcher{
		{named("up|app_metric_001.")},
		{named(".*_sum"), labels.MustNewMatcher(labels.MatchNotEqual, "region", "eu-west")},
		{labels.MustNewMatcher(labels.MatchEqual, "status", ""), labels.MustNewMatcher(labels.MatchEqual, "job", "service-007")},
	} {
		var want, got []string
		for _, s := range all {
			l := s.Labels()
			if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(l.Get(m.Name)) }) {
				want = append(want, l.String())
			}
		}
		for s := range f.Select(testEnd-hour, testEnd, matchers...) {
			got = append(got, s.Labels().String())
		}
		require.NotEmpty(t, want)
		require.Equal(t, want, got)
	}
}

// The seeder reads long stretches, the oracle short ones and the writer single
// scrapes. All three must see the same bits.
func TestEveryWayOfReadingAgrees(t *testing.T) {
	f, r := newFleet(t, "small"), rand.New(rand.NewPCG(1, 2))
	for s := range f.Select(math.MinInt64, testEnd+day) {
		if r.IntN(1000) != 0 && (s.Family != CPU || !s.Target.Pushes()) {
			continue
		}
		ts, vs := s.Append(nil, nil, math.MinInt64, testEnd+day)
		var pieceTimes []int64
		var pieceValues []float64
		for from := f.Start(Requests); from <= testEnd+day; {
			to := min(from+r.Int64N(Interval<<r.IntN(10)), testEnd+day)
			pieceTimes, pieceValues = s.Append(pieceTimes, pieceValues, from, to)
			from = to + 1
		}
		sameBits := func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }
		require.True(t, slices.Equal(ts, pieceTimes) && slices.EqualFunc(vs, pieceValues, sameBits), "pieces of %s", s.Labels())
	}
}

func TestTargetsAreUntidy(t *testing.T) {
	f := newFleet(t, "medium")
	var targets, replaced, scrapes, failed, restarts, exactTargets, wobbly float64
	for s := range f.Select(testEnd-7*day, testEnd, named("container_cpu.*")) {
		if s.Target.Pushes() {
			continue
		}
		ts, vs := s.Append(nil, nil, testEnd-7*day, testEnd)
		targets++
		scrapes += float64(len(ts))
		if s.Target.ended < testEnd/Interval-1 && len(vs) > 0 {
			replaced++
			require.True(t, value.IsStaleNaN(vs[len(vs)-1]))
		}
		offBeat, previous := 0, 0.0
		for i, v := range vs {
			if i > 0 && ts[i]-ts[i-1] != Interval {
				offBeat++
			}
			if value.IsStaleNaN(v) {
				failed++
				continue
			}
			if v < previous {
				restarts++
			}
			previous = v
		}
		if offBeat == 0 {
			exactTargets++
		} else if offBeat > len(ts)/2 {
			wobbly++
		}
	}
	slotDays := 7 * 0.97 * float64(f.Slots())
	require.InEpsilon(t, 0.10, replaced/slotDays, 0.1)
	require.InEpsilon(t, 1.0/3, restarts/slotDays, 0.1)
	require.InEpsilon(t, 0.001, failed/scrapes, 0.1)
	require.InDelta(t, 0.80, exactTargets/targets, 0.03)
	require.InDelta(t, 0.05, wobbly/targets, 0.015)
}

func TestPushersKeepToNoGrid(t *testing.T) {
	periods := map[int64]bool{}
	for s := range newFleet(t, "small").Select(testEnd-7*day, testEnd, named("container_cpu.*")) {
		ts, vs := s.Append(nil, nil, testEnd-7*day, testEnd)
		if !s.Target.Pushes() || len(ts) < 2000 {
			continue
		}
		require.False(t, slices.ContainsFunc(vs, math.IsNaN), "a pusher has a stale marker")
		periods[s.Target.pushPeriod] = true
		// The grid through the first and the last push is the one that fits best.
		gap, farthest := float64(ts[len(ts)-1]-ts[0])/float64(len(ts)-1), 0.0
		for i := 1; i < len(ts); i++ {
			require.GreaterOrEqual(t, ts[i]-ts[i-1], int64(LeastGap))
			farthest = max(farthest, math.Abs(float64(ts[i]-ts[0])-float64(i)*gap))
		}
		require.InEpsilon(t, s.Target.pushPeriod, gap, 0.01)
		require.Greater(t, farthest, 2.0*maxJitter)
	}
	require.Equal(t, map[int64]bool{10_000: true, 30_000: true, 60_000: true}, periods)
}

func TestAnAgedFleet(t *testing.T) {
	f, err := New(Spec{Size: "medium", Seed: 7, End: testEnd, Aged: true})
	require.NoError(t, err)
	require.EqualValues(t, testEnd-31*day, f.Start(Requests))
	replaced := len(slices.Collect(f.Targets(math.MinInt64, testEnd))) - f.Slots()
	require.InEpsilon(t, 0.5, float64(replaced)/float64(31*f.Slots()), 0.02)
}

func TestEachJobOfKindsHasOneKind(t *testing.T) {
	f := newFleet(t, Kinds)
	type kind struct {
		series, live int
		timing       timing
	}
	got := map[string]kind{}
	for s := range f.Select(math.MinInt64, testEnd) {
		k := got[s.Target.job.Name]
		if k.series++; s.Target.AliveAt(testEnd) {
			k.live++
		}
		got[s.Target.job.Name] = kind{k.series, k.live, max(k.timing, s.Target.timing)}
	}
	require.InEpsilon(t, 10_000, got["churned"].series, 0.1)
	require.Equal(t, map[string]kind{
		"regular": {4100, 4100, onTime}, "jittered": {2000, 2000, jittered}, "pushed": {2000, 2000, pushed},
		"churned": {got["churned"].series, 2000, onTime}, "floats": {4000, 4000, onTime},
		"classic": {1200, 1200, onTime}, "native": {200, 200, onTime}, "wide": {70_200, 70_200, onTime},
	}, got)
}

func TestNativeHistograms(t *testing.T) {
	var samples, buckets, stale, resets float64
	for s := range newFleet(t, "small").Select(testEnd-2*day, testEnd, named("rpc_duration_seconds")) {
		ts, hs := s.Histograms(testEnd-2*day, testEnd)
		var before *histogram.FloatHistogram
		for i, h := range hs {
			if value.IsStaleNaN(h.Sum) {
				stale++
				continue
			}
			if err := h.Validate(); err != nil {
				t.Fatal(s.Labels(), ts[i], err)
			}
			samples, buckets = samples+1, buckets+float64(len(h.PositiveBuckets))
			now := h.ToFloat(nil)
			if before != nil && now.DetectReset(before) {
				resets++
			}
			if before = now; i%500 == 0 {
				_, alone := s.Histograms(ts[i], ts[i])
				require.Equal(t, hs[i:i+1], alone)
				var least, most float64
				for it := now.PositiveBucketIterator(); it.Next(); {
					least, most = least+it.At().Count*it.At().Lower, most+it.At().Count*it.At().Upper
				}
				require.True(t, least <= h.Sum && h.Sum <= most, "the sum %v does not fit the buckets", h)
			}
		}
	}
	require.InDelta(t, 40, buckets/samples, 1)
	require.InEpsilon(t, 0.001, stale/samples, 0.4)
	require.True(t, 0 < resets && resets < 20, "%v resets", resets)
}

// Data that compressed better than a real fleet's would flatter every store.
func TestCountersAreNoEasierThanRealOnes(t *testing.T) {
	var samples, repeats, bytes float64
	for s := range newFleet(t, "medium").Select(testEnd-day, testEnd, named("http_requests_total")) {
		if hash(s.Target.key, int64(s.index))%40 != 0 {
			continue
		}
		ts, vs := s.Append(nil, nil, testEnd-day, testEnd)
		samples += float64(len(ts))
		for i := 1; i < len(vs); i++ {
			if vs[i] == vs[i-1] {
				repeats++
			}
		}
		for from := 0; from < len(ts); from += 120 {
			chunk := chunkenc.NewXORChunk()
			app, err := chunk.Appender()
			require.NoError(t, err)
			for i := from; i < min(from+120, len(ts)); i++ {
				app.Append(0, ts[i], vs[i])
			}
			bytes += float64(len(chunk.Bytes()))
		}
	}
	t.Logf("%.1f%% of samples repeat; %.2f bytes a sample in XOR chunks", 100*repeats/samples, bytes/samples)
	require.InDelta(t, 0.55, repeats/samples, 0.02)
	require.Greater(t, bytes/samples, 1.3) // Gorilla reports 1.37 in production
}

func TestHistogramsAreConsistent(t *testing.T) {
	for target := range newFleet(t, "small").Targets(testEnd-hour, testEnd) {
		var values [][]float64
		for s := range target.Series(Durations) {
			_, vs := s.Append(nil, nil, testEnd-hour, testEnd)
			values = append(values, vs)
		}
		infinite, count := values[len(bucketNames)-1], values[len(values)-1]
		for i := range count {
			for b := 1; b < len(bucketNames); b++ {
				require.False(t, values[b][i] < values[b-1][i])
			}
			require.Equal(t, math.Float64bits(infinite[i]), math.Float64bits(count[i]))
		}
	}
}

func BenchmarkAppend(b *testing.B) {
	series := slices.Collect(newFleet(b, "small").Select(testEnd-7*day, testEnd, named("http_req.*|container.*|up|kube.*")))
	var ts []int64
	var vs []float64
	samples := 0
	for i := 0; b.Loop(); i++ {
		ts, vs = series[i%len(series)].Append(ts[:0], vs[:0], testEnd-7*day, testEnd)
		samples += len(ts)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(samples), "ns/sample")
}

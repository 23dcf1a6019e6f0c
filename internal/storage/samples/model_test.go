package samples

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	promvalue "github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

var seeds = flag.Int("seeds", 12, "random histories for TestAgainstTwin")

// TestAgainstTwin interleaves every operation at random. The twin knows nothing
// of cuts, blocks or compaction, so agreeing with it shows that layout reaches
// no answer.
func TestAgainstTwin(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			m := &model{T: t, rand: rand.New(rand.NewPCG(seed, 0)), twin: newTwin(), durable: newTwin()}
			m.now = []int64{-2 * dayMillis, 1_800_000_000_000}[seed%2]
			m.open(t.TempDir())
			defer func() { require.NoError(t, m.db.Close()) }()
			for range 400 {
				m.step()
			}
		})
	}
}

type model struct {
	*testing.T
	rand *rand.Rand
	db   *DB
	now  int64

	twin, cut, durable *twin
	cuts, durableCuts  uint64
}

func (m *model) open(dir string) {
	var err error
	m.db, err = open(dir, Options{})
	require.NoError(m, err)
	m.db.quietFlushes, m.db.leastIdlePages = 6, 1
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func (m *model) step() {
	m.now += m.rand.Int64N(hourMillis)
	switch n := m.rand.IntN(100); {
	case n < 50:
		m.write()
	case n < 70:
		m.read()
	case n < 78:
		m.cuts++
		m.db.Cut(Checkpoint{m.cuts, []byte{byte(m.cuts)}})
		m.cut = m.twin.clone()
	case n < 88:
		m.flush()
	case n < 92:
		require.NoError(m, m.db.compact(m.Context()))
	case n < 97:
		before := m.now - dayMillis - m.rand.Int64N(dayMillis)
		hide := before + m.rand.Int64N(dayMillis) - hourMillis
		m.db.Expire(hide, before)
		m.twin.expire(hide, before)
	default:
		m.restart()
	}
}

func (m *model) flush() {
	m.db.extendSamples = []int{1, minCutSamples}[m.cuts%2]
	require.NoError(m, m.db.Flush())
	if m.cut != nil {
		m.durable, m.durableCuts, m.cut = m.cut, m.cuts, nil
	}
	var names []string
	entries, err := os.ReadDir(m.db.dir)
	require.NoError(m, err)
	for _, e := range entries {
		if e.Name() != manifestName {
			names = append(names, e.Name())
		}
	}
	require.ElementsMatch(m, m.db.durable.Load().files, names, "no file is left behind")
}

// restart goes back to the durable checkpoint: by reopening, or by way of a snapshot.
func (m *model) restart() {
	if m.rand.IntN(3) == 0 {
		require.NoError(m, m.db.Close())
		m.open(m.db.dir)
	} else {
		dir := filepath.Join(m.TempDir(), "snapshot")
		_, err := m.db.Snapshot(dir)
		require.NoError(m, err)
		if m.rand.IntN(2) == 0 {
			require.NoError(m, m.db.Close())
			m.open(m.TempDir())
		} else {
			m.write()
			m.db.Cut(Checkpoint{Applied: math.MaxUint64})
			require.NoError(m, m.db.Flush())
		}
		require.NoError(m, m.db.Restore(dir))
	}
	m.twin, m.cut = m.durable.clone(), nil
	require.Equal(m, m.durableCuts, m.db.Checkpoint().Applied)
	if m.durableCuts > 0 {
		require.Equal(m, []byte{byte(m.durableCuts)}, m.db.Checkpoint().Meta)
	}
	m.read()
}

var (
	testNames  = []string{"__name__", "job", "zone"}
	testValues = []string{"", "a", "ab", "b", "ü", string(slices.Repeat([]byte("long"), 50))}
)

func (m *model) labels() labels.Labels {
	b := labels.NewBuilder(labels.EmptyLabels())
	for _, name := range testNames {
		b.Set(name, pick(m.rand, testValues[:pick(m.rand, 2, len(testValues))]...))
	}
	return b.Labels()
}

func (m *model) matchers() (ms []*labels.Matcher) {
	for range m.rand.IntN(4) {
		kind, value := labels.MatchType(m.rand.IntN(4)), pick(m.rand, testValues...)
		if kind >= labels.MatchRegexp {
			value = pick(m.rand, value, "a|b", "a|a|x", "a|", "a.*", ".+", ".*", "(?i)AB")
		}
		ms = append(ms, labels.MustNewMatcher(kind, pick(m.rand, "__name__", "job", "zone", "absent"), value))
	}
	return ms
}

func (m *model) write() {
	ls := m.labels()
	id, ok := m.twin.create(ls, 45) // few series, so that they meet often
	if ok {
		got, err := m.db.Create(AppendKey(nil, ls))
		require.NoError(m, err)
		require.Equal(m, id, got)
	}
	if !ok || m.rand.IntN(10) == 0 {
		id = ID(m.rand.IntN(int(m.twin.next) + 2)) // perhaps forgotten, or not yet made
	}
	// Times are coarse, so that they collide.
	step := pick[int64](m.rand, 1, 600_000, 600_000, -600_000, 60*dayMillis)
	t := floorTo(m.now-pick(m.rand, 0, 0, m.rand.Int64N(3*dayMillis)), 600_000)
	n, histograms := pick(m.rand, 0, 1, 3, 25, 150), pick(m.rand, 0, 0, 0, 3, 10)
	if step > dayMillis {
		n = min(n, 2)
	}
	m.db.Prefetch([]ID{id}, []float64{1})
	for range n {
		m.append(id, t, m.rand.IntN(10) < histograms)
		t += step
	}
}

func (m *model) append(id ID, t int64, native bool) {
	stale := math.Float64frombits(promvalue.StaleNaN)
	v := pick(m.rand, 0, 0, 0, 1, math.Copysign(0, -1), math.NaN(), stale, m.rand.Float64())
	text := floatText(v)
	check := func() (Outcome, error) { return m.db.Check(id, t, v) }
	store := func() (Outcome, error) { return m.db.Append(id, t, v) }
	if native {
		h := pick(m.rand, tsdbutil.GenerateTestFloatHistogram, tsdbutil.GenerateTestGaugeFloatHistogram,
			tsdbutil.GenerateTestCustomBucketsFloatHistogram)(m.rand.Int64N(2))
		if h.Sum = v; !promvalue.IsStaleNaN(v) {
			text = histogramText(h)
		}
		check = func() (Outcome, error) { return m.db.CheckHistogram(id, t, h) }
		store = func() (Outcome, error) { return m.db.AppendHistogram(id, t, h) }
	}
	want := m.twin.append(id, t, text)
	for _, call := range []func() (Outcome, error){check, store} {
		got, err := call()
		require.NoError(m, err)
		require.Equal(m, want, got, "series %d at %d", id, t)
	}
}

func histogramText(h *histogram.FloatHistogram) string {
	return fmt.Sprint("histogram ", h.CounterResetHint == histogram.GaugeType, h.Schema, h.ZeroThreshold, h.ZeroCount, h.Count,
		floatText(h.Sum), h.PositiveSpans, h.NegativeSpans, h.PositiveBuckets, h.NegativeBuckets, h.CustomValues)
}

func (m *model) read() {
	mint := floorTo(m.now-m.rand.Int64N(3*dayMillis), 600_000) + m.rand.Int64N(2)
	maxt := mint + pick[int64](m.rand, -1, 0, 50, 599_998, hourMillis, dayMillis, 4*dayMillis)
	if m.rand.IntN(4) == 0 {
		mint, maxt = math.MinInt64, math.MaxInt64
	}
	ms := m.matchers()
	v := m.db.View()
	defer v.Close()
	if mint%2 == 0 {
		v.UseCache(modelCache)
	}
	if m.rand.IntN(4) == 0 { // a view outlives the layout that it began with
		m.flush()
		require.NoError(m, m.db.compact(m.Context()))
	}
	require.Equal(m, len(m.twin.series), m.db.Stats().Series)
	m.readView(v, ms, mint, maxt)

	selectors, matches := [][]*labels.Matcher{ms}, m.twin.match(ms)
	for range m.rand.IntN(3) {
		more := m.matchers()
		selectors, matches = append(selectors, more), append(matches, m.twin.match(more)...)
	}
	if len(ms) == 0 {
		selectors = nil
	}
	slices.Sort(matches)
	present := slices.DeleteFunc(slices.Compact(matches), func(id ID) bool { return len(m.twin.series[id].between(max(mint, m.twin.hidden), maxt)) == 0 })
	search := v.Search(selectors, mint, maxt, nil)
	m.readLabels(search, present)
	var it chunkenc.Iterator
	require.NoError(m, search.Series(m.Context(), func(id ID) error {
		require.Contains(m, present, id)
		series := v.Series(id, mint, maxt)
		require.Equal(m, m.twin.series[id].labels.String(), series.Labels().String())
		it, present = series.Iterator(it), slices.DeleteFunc(present, func(other ID) bool { return other == id })
		m.iterate(it, m.twin.series[id].between(max(mint, m.twin.hidden), maxt))
		return nil
	}))
	require.Empty(m, present)
}

var modelCache = index.NewCache(1<<20, func() {})

func (m *model) readView(v *View, ms []*labels.Matcher, mint, maxt int64) {
	want, from := m.twin.match(ms), ID(m.rand.IntN(int(m.twin.next)+1))
	before, _ := slices.BinarySearch(want, from)
	require.Equal(m, fmt.Sprint(want[before:]), fmt.Sprint(selected(v, from, ms...)), "%v from %d", ms, from)
	require.Equal(m, fmt.Sprint(want), fmt.Sprint(selected(v, 0, ms...)), "%v", ms)

	var r Reader
	r.Reset(v, mint, maxt)
	r.Prefetch(want)
	within := v.Within(nil, want, mint, maxt)
	for _, id := range slices.Concat(want, want[:min(len(want), 2)]) {
		s := m.twin.series[id]
		key := AppendKey(nil, s.labels)
		digest := DigestOf(key)
		v.Prefetch([]*Digest{&digest, {}})
		found, ok := v.Lookup(&digest)
		require.True(m, ok)
		require.Equal(m, id, found)
		require.Equal(m, s.labels.Get("job"), v.Label("job")(id))

		all := s.between(max(mint, m.twin.hidden), maxt)
		floats := slices.DeleteFunc(slices.Clone(all), func(s sample) bool { return s.Text[0] == 'h' })
		require.NoError(m, r.Read(id))
		require.True(m, slices.Equal(floats, readFloats(&r)), "series %d: want %v, got %v", id, floats, readFloats(&r))
		require.True(m, r.Histograms || len(floats) == len(all))
		require.True(m, len(all) == 0 || slices.Contains(within, id))
	}
}

// readFloats reads a series as a kernel does, trusting the order of its pieces.
func readFloats(r *Reader) (all []sample) {
	var (
		ts []int64
		vs []float64
	)
	for _, c := range r.Chunks {
		ts, vs = chunk.Decode(c.Data, r.MinT, r.MaxT, ts, vs)
	}
	ts, vs = append(ts, r.T...), append(vs, r.V...)
	for i, t := range ts {
		all = append(all, sample{t, floatText(vs[i])})
	}
	return all
}

func (m *model) readLabels(search *Search, present []ID) {
	names, jobs := map[string]bool{}, map[string]bool{}
	for _, id := range present {
		s := m.twin.series[id]
		s.labels.Range(func(l labels.Label) { names[l.Name] = true })
		jobs[s.labels.Get("job")] = true
	}
	delete(jobs, "")
	var got []string
	add := func(s string) error { got = append(got, s); return nil }
	require.NoError(m, search.LabelNames(m.Context(), add))
	require.ElementsMatch(m, slices.Collect(maps.Keys(names)), got)
	got = nil
	require.NoError(m, search.LabelValues(m.Context(), "job", add))
	require.ElementsMatch(m, slices.Collect(maps.Keys(jobs)), slices.Compact(slices.Sorted(slices.Values(got))))
}

// iterate walks want by a random mix of Next and Seek.
func (m *model) iterate(it chunkenc.Iterator, want []sample) {
	seeks := m.rand.IntN(3)
	for at := -1; at < len(want); {
		var kind chunkenc.ValueType
		if m.rand.IntN(4) < seeks {
			t := want[min(max(at+m.rand.IntN(30)-3, 0), len(want)-1)].T + m.rand.Int64N(2)
			for kind = it.Seek(t); at < 0 || at < len(want) && want[at].T < t; {
				at++
			}
		} else {
			kind, at = it.Next(), at+1
		}
		switch {
		case at == len(want):
			require.Equal(m, chunkenc.ValNone, kind)
		case kind == chunkenc.ValFloat:
			t, v := it.At()
			require.Equal(m, want[at], sample{t, floatText(v)})
		default:
			require.Equal(m, chunkenc.ValFloatHistogram, kind)
			_, h := it.AtFloatHistogram(tsdbutil.GenerateTestFloatHistogram(9))
			require.Equal(m, want[at], sample{it.AtT(), histogramText(h)})
		}
	}
	require.NoError(m, it.Err())
}

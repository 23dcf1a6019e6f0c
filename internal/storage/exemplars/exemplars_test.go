package exemplars

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A table is a ring with its limit.
type table struct {
	Ring
	limit int64
}

func newTable(limit int64) *table { return &table{limit: limit} }

func add(to *table, owner, metric string, series, t int) {
	key := samples.AppendKey(nil, labels.FromStrings("__name__", metric, tenant.StoredLabel, owner, "i", fmt.Sprint(series)))
	to.Add(Item{key, uint32(series), Exemplar{Labels: labels.FromStrings("trace_id", fmt.Sprintf("%032x", t)), T: int64(t)}}, to.limit)
}

func allOf(t *testing.T, owner string) Query {
	scope, err := tenant.Parse(owner, "")
	require.NoError(t, err)
	return Query{Tenants: scope, Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchRegexp, "i", ".+")}}, MaxT: math.MaxInt64}
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestARingStaysWithinItsMemory(t *testing.T) {
	const limit = 4 << 20
	for name, flood := range map[string]func(*table, int){
		"one series":  func(table *table, i int) { add(table, "a", "m", 0, i) },
		"steady":      func(table *table, i int) { add(table, "a", "m", i%500, i) },
		"new series":  func(table *table, i int) { add(table, "a", "m", i, i) },
		"new metrics": func(table *table, i int) { add(table, "a", fmt.Sprint("m", i), 0, i) },
		"new tenants": func(table *table, i int) { add(table, fmt.Sprint("t", i/50), "m", i%2, i) },
	} {
		before, table := liveHeap(), newTable(limit)
		for i := range 60_000 {
			flood(table, i)
		}
		held := liveHeap() - before
		require.True(t, limit/3 < held && held <= limit, "%s: %d bytes", name, held)
		runtime.KeepAlive(table)
	}
}

func TestAFloodPushesOutOnlyItsOwnTenantsOldest(t *testing.T) {
	table := newTable(256 << 10)
	add(table, "quiet", "m", 0, 1)
	for i := range 10_000 {
		add(table, "loud", "m", 0, i)
	}
	quiet, err := table.Find(allOf(t, "quiet"), math.MaxInt64, nil)
	require.NoError(t, err)
	require.Len(t, quiet.Series, 1)
	require.Equal(t, `{__name__="m", i="0"}`, quiet.Series[0].Labels.String())

	loud, err := table.Find(allOf(t, "loud"), math.MaxInt64, nil)
	require.NoError(t, err)
	kept := loud.Series[0].Exemplars
	require.EqualValues(t, 10_000-len(kept), kept[0].T)
	require.Positive(t, kept[0].T)

	thinned, err := table.Find(allOf(t, "loud"), 10<<10, nil)
	require.NoError(t, err)
	some := thinned.Series[0].Exemplars
	require.True(t, thinned.Thinned && len(some) < 100)
	require.InDelta(t, kept[0].T, some[0].T, 64)
	require.InDelta(t, 10_000, some[len(some)-1].T, 64)
}

func TestDroppingBesideWritesAndReadsLeavesNothingBehind(t *testing.T) {
	table, q := newTable(32<<10), allOf(t, "a|b")
	var work sync.WaitGroup
	for _, owner := range []string{"a", "b"} {
		work.Go(func() {
			for i := range 2000 {
				add(table, owner, fmt.Sprint("m", i%3), i%20, i)
				_, err := table.Find(q, 1<<10, nil)
				assert.NoError(t, err)
				if i%100 == 0 {
					table.Drop(all)
				}
			}
		})
	}
	work.Wait()
	table.Drop(all)
	require.Zero(t, table.bytes)
	require.Empty(t, table.shelves)
}

func all(Item) bool { return true }

func TestResentExemplarsAreKeptOnce(t *testing.T) {
	table := newTable(256 << 10)
	for i := range 100_000 {
		add(table, "a", "m", 0, i%500)
	}
	found, err := table.Find(allOf(t, "a"), 100<<10, nil)
	require.NoError(t, err)
	require.False(t, found.Thinned)
	require.Len(t, found.Series[0].Exemplars, 500)
}

func TestThinningLeavesSomeOfEveryBucket(t *testing.T) {
	const buckets = 16
	table := newTable(4 << 20)
	for i := range 10_000 {
		add(table, "a", "m", 0, i)
	}
	found, err := table.Find(allOf(t, "a"), 20<<10, nil)
	require.NoError(t, err)
	seen := map[int64]bool{}
	for _, e := range found.Series[0].Exemplars {
		seen[e.T%buckets] = true
	}
	require.Len(t, seen, buckets)
}

func TestBothSendersOfAPairShowAsOneSeries(t *testing.T) {
	ring := new(Ring)
	for _, sender := range []string{"0", "1"} {
		source := pairs.SourceOf("", []labels.Label{{Name: "cluster", Value: "c"}}, []labels.Label{{Name: "__replica__", Value: sender}})
		key := samples.AppendKey(nil, labels.FromStrings("__name__", "m", pairs.StoredLabel, source.Value()))
		for _, id := range []string{"both", "only " + sender} {
			ring.Add(Item{Series: key, Exemplar: Exemplar{Labels: labels.FromStrings("id", id)}}, 1<<20)
		}
	}
	find := func(matchers ...*labels.Matcher) string {
		found, err := ring.Find(Query{Selectors: [][]*labels.Matcher{matchers}}, 1<<20, nil)
		require.NoError(t, err)
		found, err = FoundOf(found.Proto())
		require.NoError(t, err)
		found, err = Merge([]Found{found}, nil)
		require.NoError(t, err)
		return fmt.Sprint(found.Series)
	}
	const merged = `[{{__name__="m"} [{{id="both"} 0 0} {{id="only 0"} 0 0} {{id="only 1"} 0 0}]}]`
	require.Equal(t, merged, find(labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")))
	require.Equal(t, merged, find(labels.MustNewMatcher(labels.MatchEqual, "__replica__", "")))
	require.Equal(t, `[{{__name__="m"} [{{id="both"} 0 0} {{id="only 1"} 0 0}]}]`, find(labels.MustNewMatcher(labels.MatchEqual, "__replica__", "1")))
	require.Equal(t, "[]", find(labels.MustNewMatcher(labels.MatchNotEqual, pairs.StoredLabel, "")))
}

func TestARingThatWasSavedGoesOnAsItsOriginal(t *testing.T) {
	original, loaded := newTable(64<<10), newTable(64<<10)
	for i := range 4000 {
		if i == 2000 {
			list := ListOf(original.All())
			require.NoError(t, Check(list, samples.ValidKey))
			for item := range Items(list) {
				loaded.Add(item, loaded.limit)
			}
			list.Places[0] = uint32(len(list.Series))
			require.Error(t, Check(list, samples.ValidKey))
		}
		add(original, fmt.Sprint("t", i%3), "m", i%17, i)
		if i >= 2000 {
			add(loaded, fmt.Sprint("t", i%3), "m", i%17, i)
		}
	}
	require.Equal(t, slices.Collect(original.All()), slices.Collect(loaded.All()))
}

func TestAFolderHasWhatWasLastWrittenUpToAnyDamage(t *testing.T) {
	dir, ring := filepath.Join(t.TempDir(), "exemplars"), newTable(8<<20)
	write := func() (path string) {
		unwritten, unremoved := WriteFolder(dir, &ring.Ring)
		require.NoError(t, unwritten)
		require.NoError(t, unremoved)
		paths, _ := filepath.Glob(filepath.Join(dir, "*"))
		return strings.Join(paths, " ")
	}
	read := func() (items []Item) {
		_, err := ReadFolder(dir, func(item Item) { items = append(items, item) })
		require.NoError(t, err)
		return items
	}
	for i := range 5000 {
		add(ring, "ab"[i%2:][:1], "m", i%10, i)
	}
	write()
	ring.Drop(func(item Item) bool { return item.Serial == 3 })
	path, want := write(), slices.Collect(ring.All())
	require.Len(t, want, 4500)
	require.Equal(t, want, read())

	text, err := os.ReadFile(path)
	require.NoError(t, err)
	text[len(text)-1] ^= 1
	require.NoError(t, os.WriteFile(path, text, 0o644))
	sound := read()
	require.True(t, 0 < len(sound) && len(sound) < len(want))
	require.Equal(t, want[:len(sound)], sound)

	ring.Clear()
	write()
	require.NoDirExists(t, dir)
}

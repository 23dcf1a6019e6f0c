package exemplars

import (
	"fmt"
	"math"
	"runtime"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

func add(table *Table, owner, metric string, series, t int) {
	key := samples.AppendKey(nil, labels.FromStrings("__name__", metric, tenant.StoredLabel, owner, "i", fmt.Sprint(series)))
	table.Add(key, Exemplar{Labels: labels.FromStrings("trace_id", fmt.Sprintf("%032x", t)), T: int64(t)})
}

func allOf(t *testing.T, owner string) Query {
	scope, err := tenant.Parse(owner, "")
	require.NoError(t, err)
	return Query{scope, [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchRegexp, "i", ".+")}}, 0, math.MaxInt64}
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestATableStaysWithinItsMemory(t *testing.T) {
	const limit = 4 << 20
	for name, flood := range map[string]func(*Table, int){
		"one series":  func(table *Table, i int) { add(table, "a", "m", 0, i) },
		"steady":      func(table *Table, i int) { add(table, "a", "m", i%500, i) },
		"new series":  func(table *Table, i int) { add(table, "a", "m", i, i) },
		"new metrics": func(table *Table, i int) { add(table, "a", fmt.Sprint("m", i), 0, i) },
		"new tenants": func(table *Table, i int) { add(table, fmt.Sprint("t", i/50), "m", i%2, i) },
	} {
		before, table := liveHeap(), NewTable(limit)
		for i := range 60_000 {
			flood(table, i)
		}
		held := liveHeap() - before
		require.True(t, limit/3 < held && held <= limit, "%s: %d bytes", name, held)
		runtime.KeepAlive(table)
	}
}

func TestAFloodPushesOutOnlyItsOwnTenantsOldest(t *testing.T) {
	table := NewTable(256 << 10)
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
	table, q := NewTable(32<<10), allOf(t, "a|b")
	var work sync.WaitGroup
	for _, owner := range []string{"a", "b"} {
		work.Go(func() {
			for i := range 2000 {
				add(table, owner, fmt.Sprint("m", i%3), i%20, i)
				_, err := table.Find(q, 1<<10, nil)
				assert.NoError(t, err)
				if i%100 == 0 {
					assert.NoError(t, table.Drop(q, noneStored, nil))
				}
			}
		})
	}
	work.Wait()
	require.NoError(t, table.Drop(q, noneStored, nil))
	require.Zero(t, table.bytes)
	require.Empty(t, table.shelves)
}

func noneStored([]labels.Labels) (map[labels.Labels]bool, error) { return nil, nil }

func TestDropKeepsTheSeriesThatAreStillStored(t *testing.T) {
	table, q, kept := NewTable(32<<10), allOf(t, "a"), labels.FromStrings("__name__", "m", "i", "1")
	add(table, "a", "m", 0, 1)
	add(table, "a", "m", 1, 1)
	require.NoError(t, table.Drop(q, func([]labels.Labels) (map[labels.Labels]bool, error) { return map[labels.Labels]bool{kept: true}, nil }, nil))
	found, err := table.Find(q, 1<<10, nil)
	require.NoError(t, err)
	require.Len(t, found.Series, 1)
	require.Equal(t, kept, found.Series[0].Labels)
}

func TestResentExemplarsAreKeptOnce(t *testing.T) {
	table := NewTable(256 << 10)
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
	table := NewTable(4 << 20)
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

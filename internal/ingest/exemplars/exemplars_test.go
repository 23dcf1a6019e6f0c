package exemplars

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

func add(table *Table, owner, metric string, series, t int) {
	key := samples.AppendKey(nil, labels.FromStrings("__name__", metric, tenant.StoredLabel, owner, "i", fmt.Sprint(series)))
	table.Add(key, Exemplar{Labels: labels.FromStrings("trace_id", fmt.Sprintf("%032x", t)), T: int64(t)}, write.Date{Next: write.Serial(t + 1)})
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

func TestDropCanTakeJustTheUndated(t *testing.T) {
	table, q := NewTable(32<<10), allOf(t, "a")
	for series := range 2 {
		key := samples.AppendKey(nil, labels.FromStrings("__name__", "m", tenant.StoredLabel, "a", "i", fmt.Sprint(series)))
		table.Add(key, Exemplar{T: 1}, write.Date{})
	}
	add(table, "a", "m", 1, 2)
	add(table, "a", "m", 2, 2)
	q.Undated = true
	require.NoError(t, table.Drop(q, noneStored, nil))
	found, err := table.Find(q, 1<<10, nil)
	require.NoError(t, err)
	require.Len(t, found.Series, 2)
	for _, series := range found.Series {
		require.Len(t, series.Exemplars, 1)
		require.EqualValues(t, 2, series.Exemplars[0].T)
	}
}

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

func findAll(t *testing.T, table *Table) []Series {
	found, err := table.Find(allOf(t, "a|b"), math.MaxInt64, nil)
	require.NoError(t, err)
	return Merge([]Found{found}).Series
}

func openIn(dir string, limit int64) *Table { return Open(dir, limit, slog.New(slog.DiscardHandler)) }

func textIn(t *testing.T, dir string) (all string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		all += string(text)
	}
	return all
}

func TestAFolderHasWhatWasSavedAndNothingThatWasPurged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
		table := openIn(dir, 1<<20)
		for round := range 20 {
			for i := range 200 {
				add(table, "ab"[i%2:][:1], fmt.Sprint("m", random.IntN(3)), random.IntN(10), round*200+random.IntN(200))
			}
			table.Save()
			if round%2 == 1 {
				series, from := table.Series(), round*200+random.IntN(200)
				table.DropBefore(series, slices.Repeat([]write.Date{{Next: write.Serial(from)}}, len(series)))
				table.Purge()
				require.Eventually(t, func() bool { return !table.Purging() }, time.Minute, time.Second)
				text := textIn(t, dir)
				for at := max(from-600, 0); at < from; at++ {
					require.False(t, strings.Contains(text, fmt.Sprintf("%032x", at)))
				}
			}
			synctest.Wait()
			killed, want := t.TempDir(), findAll(t, table)
			require.NotEmpty(t, want)
			require.NoError(t, os.CopyFS(killed, os.DirFS(dir)))
			table.Close()
			dir, table = killed, openIn(killed, 1<<20)
			require.Equal(t, want, findAll(t, table))
		}
		table.Close()
	})
}

func TestAFolderStaysSmall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const limit = 64 << 10
		dir := t.TempDir()
		table := openIn(dir, limit)
		defer table.Close()
		for i := range 10_000 {
			if add(table, "a", "m", i%50, i); i%100 == 0 {
				table.Save()
				time.Sleep(time.Second)
				synctest.Wait()
				require.Less(t, len(textIn(t, dir)), 2*limit)
			}
		}
	})
}

func TestADamagedFileOrAFailingDiskCostsOnlyTheCopy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		dir := filepath.Join(t.TempDir(), "exemplars")
		require.NoError(t, os.WriteFile(dir, []byte("in the way"), 0o644))
		table := openIn(dir, 1<<20)
		add(table, "a", "m", 0, 1)
		table.Save()
		want := findAll(t, table)
		require.NoError(t, os.Remove(dir))
		time.Sleep(time.Minute)
		add(table, "a", "m", 0, 2)
		table.Close()

		paths, _ := filepath.Glob(filepath.Join(dir, "*"))
		last, err := os.ReadFile(slices.Max(paths))
		require.NoError(t, err)
		last[len(last)-1] ^= 1
		require.NoError(t, os.WriteFile(slices.Max(paths), last, 0o644))
		table = openIn(dir, 1<<20)
		defer table.Close()
		require.Equal(t, want, findAll(t, table))
	})
}

// An interrupter is a file that calls a function after each write.
type interrupter struct {
	bytes.Buffer
	then func()
}

func (w *interrupter) Write(b []byte) (int, error) {
	defer w.then()
	return w.Buffer.Write(b)
}

func TestADeletionWhileATableIsWrittenLeavesTheOtherSeriesWhole(t *testing.T) {
	table, loaded := NewTable(8<<20), NewTable(8<<20)
	for i := range 10_000 {
		add(table, "a", "m", i%10, i)
	}
	deleted := table.Series()[:1]
	drop := func(from *Table) { from.DropBefore(deleted, []write.Date{{Next: math.MaxUint32}}) }
	file := &interrupter{then: func() { drop(table) }}
	require.NoError(t, table.dump(file))
	loaded.load(file)
	drop(loaded)
	require.Len(t, findAll(t, loaded), 9)
	require.Equal(t, findAll(t, table), findAll(t, loaded))
}

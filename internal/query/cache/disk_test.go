package cache

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// restart gives the world a new cache, which has only what it finds in dir.
func (w *world) restart(dir, cluster string) *folder {
	return w.restartAs(dir, Origin{Cluster: cluster})
}

func (w *world) restartAs(dir string, origin Origin) *folder {
	w.Cache = New(w.limit, time.Hour, nil)
	f := &folder{w.Cache, dir, origin, w.view, map[entryKey]file{}}
	f.load(context.Background())
	return f
}

func filesIn(t *testing.T, dir string) []string {
	names, err := filepath.Glob(filepath.Join(dir, "*"))
	require.NoError(t, err)
	return names
}

func TestARestartComputesOnlyWhatChangedMeanwhile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, g, dir := newWorld(), steps.Range(0, 1000, 10), t.TempDir()
		w.latency = time.Second // which allows staleness, though not across a restart
		f := w.restart(dir, "ours")
		w.computes(t, g)
		require.NoError(t, f.save(t.Context()))
		w.write(501, false)
		w.restart(dir, "ours")
		require.Equal(t, 3, w.computes(t, g))

		w.restart(dir, "another cluster's")
		require.Empty(t, filesIn(t, dir))
		require.Equal(t, g.Len, w.computes(t, g))
	})
}

func TestAMissingPanelWaitsForTheFilesButNotForLong(t *testing.T) {
	for loadsAfter, computed := range map[time.Duration]int{time.Second: 0, time.Minute: week.Len} {
		bubble.Test(t, func(t *testing.T) {
			w, dir := newWorld(), t.TempDir()
			f := w.restart(dir, "ours")
			w.computes(t, week)
			require.NoError(t, f.save(t.Context()))

			w.Cache = New(w.limit, time.Hour, nil)
			f = &folder{w.Cache, dir, Origin{Cluster: "ours"}, w.view, map[entryKey]file{}}
			heard, loaded := w.beginLoading()
			heard()
			defer time.AfterFunc(loadsAfter, func() { f.load(t.Context()); loaded() }).Stop()
			require.Equal(t, computed, w.computes(t, week))
		})
	}
}

func TestAPanelWaitsOnlyForItsOwnFiles(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const others, eachFile = 30, 100 * time.Millisecond
		w, dir := newWorld(), t.TempDir()
		f := w.restart(dir, "ours")
		ask := func(text string) (reused int) {
			_, reused, err := w.Reuse(t.Context(), w.reader(), plan.Key{Text: text}, week, w.compute)
			require.NoError(t, err)
			return reused
		}
		ask("cheapest")
		w.latency = time.Second
		for i := range others {
			ask(fmt.Sprint(i))
		}
		require.NoError(t, f.save(t.Context()))

		w.Cache, w.latency = New(w.limit, time.Hour, nil), 0
		f = &folder{w.Cache, dir, Origin{Cluster: "ours"}, func() *feed.View { time.Sleep(eachFile); return w.view() }, map[entryKey]file{}}
		_, loaded := w.beginLoading()
		go func() { f.load(t.Context()); loaded() }()
		for text, want := range map[string]int{"cheapest": week.Len, "never saved": 0} {
			began := time.Now()
			require.Equal(t, want, ask(text))
			require.LessOrEqual(t, time.Since(began), 2*eachFile)
		}
		time.Sleep((others + 1) * eachFile)
		for i := range others {
			require.Equal(t, week.Len, ask(fmt.Sprint(i)))
		}
	})
}

func TestTheFilesOfALaterEvaluatorAreDeleted(t *testing.T) {
	w, g, dir := newWorld(), steps.Range(0, 1000, 10), t.TempDir()
	f := w.restart(dir, "ours")
	w.computes(t, g)
	require.NoError(t, f.save(t.Context()))
	require.NotEmpty(t, filesIn(t, dir))
	for _, name := range filesIn(t, dir) {
		content, err := os.ReadFile(name)
		require.NoError(t, err)
		content = content[:len(content)-8]
		require.EqualValues(t, plan.EvaluatorVersion, content[1])
		content[1]++
		require.NoError(t, os.WriteFile(name, binary.LittleEndian.AppendUint64(content, xxhash.Sum64(content)), 0o600))
	}
	w.restart(dir, "ours")
	require.Empty(t, filesIn(t, dir))
	require.Equal(t, g.Len, w.computes(t, g))
}

func TestAnotherBuildKeepsTheFiles(t *testing.T) {
	w, g, dir := newWorld(), steps.Range(0, 1000, 10), t.TempDir()
	f := w.restartAs(dir, Origin{"ours", "1.0.0"})
	w.computes(t, g)
	require.NoError(t, f.save(t.Context()))
	w.write(501, false)
	w.restartAs(dir, Origin{"ours", "1.1.0"})
	require.Equal(t, 3, w.computes(t, g))
}

func TestWhatABuildInherits(t *testing.T) {
	const now, sum = plan.EvaluatorVersion, "sum(rate(x[5m]))"
	us, plain := Origin{"ours", "2.0.0"}, new(steps.Table)
	warned := &steps.Table{Annotations: steps.Annotations{{Warning: true}}}
	for _, c := range []struct {
		writer    string
		evaluator int
		key       string
		table     *steps.Table
		want      bool
	}{
		{"ours 2.0.0", now, "#sum by [] x", warned, true},
		{"ours 1.0.0", now, sum, plain, true},
		{"ours 1.0.0", now, tenantsMark + "a|b " + sum, plain, true},
		{"ours 1.0.0", now, sum, warned, false},
		{"ours 1.0.0", now, "#sum by [] x", plain, false},
		{"ours 1.0.0", now, tenantsMark + "a|b #sum by [] x", plain, false},
		{"ours 1.0.0", 6, sum, plain, false}, // version 7 may have changed any result
		{"ours 3.0.0", now + 1, sum, plain, false},
		{"ours too 2.0.0", now, sum, plain, false},
		{"theirs 2.0.0", now, sum, plain, false},
	} {
		require.Equal(t, c.want, us.inherits(c.writer, c.evaluator, c.key, c.table), "%+v", c)
	}
}

func TestAnyOldCopyOfTheFolderGivesTheTruth(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		random, w, dirs := rand.New(rand.NewPCG(1, 2)), newWorld(), []string{t.TempDir(), t.TempDir(), t.TempDir()}
		f := w.restart(dirs[0], "")
		for range 500 {
			w.write(random.Int64N(1000), false)
			start := random.Int64N(40) * 20
			w.computes(t, steps.Range(start, start+random.Int64N(600), 10+10*random.Int64N(2)))
			if require.NoError(t, f.save(t.Context())); random.IntN(4) == 0 {
				f = w.restart(dirs[random.IntN(len(dirs))], "")
			}
		}
	})
}

func TestEveryTornOrDamagedFileIsDropped(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, g, dir := newWorld(), steps.Range(0, 50, 10), t.TempDir()
		f := w.restart(dir, "")
		_, _, err := w.Reuse(t.Context(), w.reader(), count, g, w.compute)
		require.NoError(t, err)
		require.NoError(t, f.save(t.Context()))
		name := filesIn(t, dir)[0]
		sound, err := os.ReadFile(name)
		require.NoError(t, err)
		loads := func(content []byte) bool {
			require.NoError(t, os.WriteFile(name, content, 0o600))
			return len(w.restart(dir, "").entries) > 0
		}
		for i := range sound {
			damaged := slices.Clone(sound)
			damaged[i] ^= 1 << (i % 8)
			require.False(t, loads(damaged) || loads(sound[:i]), "byte %d", i)
		}
		require.True(t, loads(sound))
	})
}

func TestAFileIsUsedOnlyIfTheLogsContinueIt(t *testing.T) {
	saved := feed.Timeline{{ID: 1, Entries: 9}, {ID: 2, Entries: 5}}
	for name, c := range map[string]struct {
		first, then feed.Timeline
		used        bool
	}{
		"a restart of everything":       {then: append(slices.Clone(saved), feed.Era{ID: 3, Entries: 1}), used: true},
		"a laggard is heard first":      {first: saved[:1], then: saved, used: true},
		"old copies of all disks":       {then: feed.Timeline{{ID: 1, Entries: 9}, {ID: 2, Entries: 4}, {ID: 3, Entries: 7}}},
		"older ones":                    {then: feed.Timeline{{ID: 1, Entries: 3}, {ID: 3, Entries: 70}}},
		"a recovery, by a slower clock": {then: feed.Timeline{{ID: 3, Entries: 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w, dir := newWorld(), t.TempDir()
				w.timeline, w.stamp = saved, time.Now().Add(time.Hour).UnixMilli()
				f := w.restart(dir, "")
				w.computes(t, week)
				require.NoError(t, f.save(t.Context()))

				began := time.Now()
				w.Cache, w.generation = New(w.limit, time.Hour, nil), 3
				f = &folder{w.Cache, dir, Origin{}, func() *feed.View {
					if w.timeline = c.then; c.first != nil && time.Since(began) < time.Second {
						w.timeline = c.first
					}
					return w.view()
				}, map[entryKey]file{}}
				f.load(context.Background())
				require.Equal(t, c.used, len(filesIn(t, dir)) > 0)
				require.Equal(t, c.used, w.computes(t, week) == 0)
			})
		})
	}
}

func TestANewGenerationHasNoEntryFileOrFlightOfTheOld(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, dir := newWorld(), t.TempDir()
		f := w.restart(dir, "")
		w.write(500, false)
		w.computes(t, week)
		require.NoError(t, f.save(t.Context()))
		go w.Reuse(t.Context(), w.reader(), count, week.Slice(0, 300), w.slowly(new(atomic.Int32)))
		synctest.Wait()

		w.changes, w.generation = nil, 1 // the sample is lost, and no change says so
		require.NoError(t, f.save(t.Context()))
		require.Empty(t, filesIn(t, dir))
		began := time.Now()
		require.Equal(t, 300, w.computes(t, week.Slice(0, 300)))
		require.Zero(t, time.Since(began))

		time.Sleep(time.Minute) // The old flight lands.
		_, reused, err := w.Reuse(t.Context(), w.reader(), count, week, w.compute)
		require.NoError(t, err)
		require.Equal(t, week.Len, reused)
	})
}

func TestTheFolderIsBoundedAndASmallerCacheLoadsTheCostliest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, g, dir := newWorld(), steps.Range(0, 1000, 10), t.TempDir()
		w.limit = 128 << 10
		f := w.restart(dir, "")
		for i := range 300 {
			if w.latency = time.Millisecond; i == 150 {
				w.latency = time.Second
			}
			_, _, err := w.Reuse(t.Context(), w.reader(), plan.Key{Text: fmt.Sprint(i)}, g, w.compute)
			require.NoError(t, err)
			require.NoError(t, f.save(t.Context()))
			require.Equal(t, len(w.entries), len(filesIn(t, dir)))
		}
		w.limit /= 4
		w.restart(dir, "")
		require.LessOrEqual(t, w.size, w.limit)
		require.Contains(t, w.entries, entryKeyOf("150", g))
		require.Equal(t, len(w.entries), len(filesIn(t, dir)))
	})
}

func TestSavingResumesOnceTheDiskWorksAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, g, dir := newWorld(), steps.Range(0, 1000, 10), filepath.Join(t.TempDir(), "cache")
		require.NoError(t, os.WriteFile(dir, nil, 0o600))
		f := w.restart(dir, "")
		w.computes(t, g)
		require.Error(t, f.save(t.Context()))
		require.NoError(t, os.Remove(dir))
		require.NoError(t, f.save(t.Context()))
		w.restart(dir, "")
		require.Zero(t, w.computes(t, g))
	})
}

func TestAFileIsUsedOnlyIfTheLogsHaveWhatWasReadButNotHeardOf(t *testing.T) {
	for entries, computed := range map[uint64]int{9: week.Len, 10: 0} {
		bubble.Test(t, func(t *testing.T) {
			w, dir := newWorld(), t.TempDir()
			w.timeline, w.read = feed.Timeline{{ID: 1, Entries: 9}}, feed.Ends{{Era: feed.Era{ID: 1, Entries: 10}}}
			f := w.restart(dir, "")
			w.computes(t, week)
			require.NoError(t, f.save(t.Context()))

			w.timeline, w.read = feed.Timeline{{ID: 1, Entries: entries}, {ID: 2, Entries: 1}}, nil
			w.restart(dir, "")
			require.Equal(t, computed, w.computes(t, week))
		})
	}
}

func TestANodeThatIsStoppingLeavesItsFilesAlone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, dir := newWorld(), t.TempDir()
		w.timeline = feed.Timeline{{ID: 1, Entries: 9}}
		before, f := w.view(), w.restart(dir, "ours")
		w.timeline = feed.Timeline{{ID: 1, Entries: 10}}
		w.computes(t, steps.Range(0, 1000, 10))
		stopped, stop := context.WithCancel(t.Context())
		stop()
		require.NoError(t, f.save(stopped))
		require.Empty(t, filesIn(t, dir), "the node waits for each file that is written")
		require.NoError(t, f.save(t.Context()))
		saved := filesIn(t, dir)
		require.NotEmpty(t, saved)

		ctx, cancel := context.WithTimeout(t.Context(), laggardPatience/10)
		defer cancel()
		began := time.Now()
		New(w.limit, time.Hour, nil).Persist(ctx, dir, Origin{Cluster: "ours"}, func() *feed.View { return before }, slog.New(slog.DiscardHandler))
		require.Equal(t, saved, filesIn(t, dir), "it had no time to hear of the write")
		require.Less(t, time.Since(began), laggardPatience/2)
	})
}

func TestFilesThatTheCacheDidNotWriteStay(t *testing.T) {
	dir := t.TempDir()
	names := []string{"notes.txt", "pip/wheel.bin", "7fffffffffffffff-0123456789abcdef-10-0.bak", "7fffffffffffffff-0123456789abcdef-10-0/file"}
	for _, name := range names {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o750))
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte("mine"), 0o600))
	}
	newWorld().restart(dir, "ours")
	for _, name := range names {
		require.FileExists(t, filepath.Join(dir, name))
	}
}

func TestAnotherRuleForHAGroupsKeepsTheFilesOnlyWithoutCopies(t *testing.T) {
	before := plan.EvaluatorVersion
	for plan.MergesAlike(before) {
		before--
	}
	for _, replicaLabels := range [][]string{nil, {"replica"}} {
		w, g, dir := newWorld(), steps.Range(0, 1000, 10), t.TempDir()
		f := w.restartAs(dir, Origin{"ours", "1.0.0"})
		w.computes(t, g)
		require.NoError(t, f.save(t.Context()))
		for _, name := range filesIn(t, dir) {
			content, err := os.ReadFile(name)
			require.NoError(t, err)
			content[1], content = byte(before), content[:len(content)-8]
			require.NoError(t, os.WriteFile(name, binary.LittleEndian.AppendUint64(content, xxhash.Sum64(content)), 0o640))
		}

		w.Cache = New(w.limit, time.Hour, nil)
		view := func() *feed.View {
			v := w.view()
			v.ReplicaLabels = replicaLabels
			return v
		}
		f = &folder{w.Cache, dir, Origin{"ours", "1.1.0"}, view, map[entryKey]file{}}
		f.load(t.Context())
		require.Equal(t, len(replicaLabels)*g.Len, w.computes(t, g))
	}
}

package feed

import (
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// These are the Ancestors of a history that descends from 1, or from 2.
const ofFirst, ofSecond = "\x01\x00\x00\x00\x00\x00\x00\x00", "\x02\x00\x00\x00\x00\x00\x00\x00"

func TestARestartedNodeHoldsReplicasToWhatItHadHeard(t *testing.T) {
	heard := memory{history: 2, root: 1, timeline: Timeline{{1, 5}, {2, 5}}, ancestors: ofFirst}
	muchLater := erasFrom(100)
	lagging, parted, fork := memory{2, 1, Timeline{{1, 3}}, ofFirst, nil, nil}, memory{2, 1, Timeline{{1, 5}, {2, 4}, {3, 1}}, ofFirst, nil, nil}, memory{3, 1, Timeline{{9, 1}}, ofFirst + ofSecond, nil, nil}
	for name, c := range map[string]struct {
		reports []memory // by the shard's own stores in turn; the rest are out of reach
		problem string   // with the last
		keeps   bool     // the file still says what it did
	}{
		"the log has gone on":                    {reports: slices.Repeat([]memory{{2, 1, Timeline{{1, 5}, {2, 6}, {3, 1}}, ofFirst, nil, nil}}, 2)},
		"only one store says so":                 {reports: []memory{{2, 1, Timeline{{1, 5}, {2, 6}, {3, 1}}, ofFirst, nil, nil}}, keeps: true},
		"it has gone on for long":                {reports: slices.Repeat([]memory{{2, 1, muchLater, ofFirst, nil, nil}}, 2)},
		"the replica lags":                       {reports: []memory{lagging}, keeps: true},
		"old disks have gone on":                 {reports: []memory{parted}, problem: wentBack, keeps: true},
		"they are heard after one that lags":     {reports: []memory{lagging, parted}, problem: wentBack, keeps: true},
		"the shard has been founded again":       {reports: slices.Repeat([]memory{{7, 7, Timeline{{9, 1}}, "", nil, nil}}, 3), problem: otherRoot, keeps: true},
		"one store has a fork":                   {reports: []memory{fork}, problem: loneHistory, keeps: true},
		"two stores have a fork":                 {reports: []memory{fork, fork}},
		"two have been put back from before one": {reports: slices.Repeat([]memory{{1, 1, Timeline{{8, 1}}, "", nil, nil}}, 2), problem: notUndone, keeps: true},
		"all three have":                         {reports: slices.Repeat([]memory{{1, 1, Timeline{{8, 1}}, "", nil, nil}}, 3)},
		"old disks have gone on for long":        {reports: []memory{parted, {2, 1, muchLater, ofFirst, nil, nil}}, problem: wentBack, keeps: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w, own, _ := watcherOfFour()
				w.shards[0].recalled, w.shards[0].witnessed = heard, heard
				for _, s := range own {
					w.take(s, report{}, monotonic.Now(), io.EOF)
				}
				poll := func() {
					for i, m := range c.reports {
						r := Replica{History: m.history, Root: m.root, Ancestors: m.ancestors, Timeline: m.timeline, Progress: Progress{Serving: true, SafeTime: 1000}}
						w.take(own[i], report{replicas: []Replica{r}}, monotonic.Now(), nil)
					}
				}
				poll()
				last, want := own[len(c.reports)-1].replicas[0], c.reports[len(c.reports)-1]
				require.Equal(t, c.problem, last.Problem)
				require.Equal(t, c.problem == "", last.Serving)
				if c.keeps {
					want = heard
				} else if want.history != heard.history {
					want.left = []uint64{heard.history}
				}
				poll() // for the stores that were refused until the last was heard
				require.Equal(t, []memory{want}, w.memories())
			})
		})
	}
}

func TestOneFalseReportDoesNotOutliveARestart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, own, _ := watcherOfFour()
		hearLog(w, own[0], Timeline{{1, 4}})
		hearLog(w, own[1], Timeline{{1, 5}})
		hearLog(w, own[2], Timeline{{1, 500}})
		saved := w.memories()[0]
		require.Equal(t, Timeline{{1, 5}}, saved.timeline)

		w, own, _ = watcherOfFour()
		w.shards[0].recalled = saved
		for _, s := range own {
			hearLog(w, s, Timeline{{1, 6}, {2, 1}})
		}
		require.NoError(t, w.Loss())
	})
}

func hearLog(w *Watcher, s *store, l Timeline) {
	w.take(s, report{replicas: []Replica{{History: 1, Root: 1, Timeline: l, Progress: Progress{Serving: true, SafeTime: 1000}}}}, monotonic.Now(), nil)
}

// One store is down, and the node is cut off from another.
func TestTheFileFollowsTheOnlyStoreInReach(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, own, _ := watcherOfFour()
		for _, s := range slices.Concat(own, own) {
			hearLog(w, s, Timeline{{1, 5}})
		}
		savedAfter := func(entries uint64) uint64 {
			hearLog(w, own[0], Timeline{{1, entries}})
			w.memories()
			return w.memories()[0].timeline.End().Entries
		}
		require.EqualValues(t, 5, savedAfter(6))
		require.EqualValues(t, 5, savedAfter(7), "the others may yet gainsay it")
		time.Sleep(aloneAfter)
		savedAfter(8)
		require.EqualValues(t, 8, savedAfter(9))
		require.EqualValues(t, 9, savedAfter(500), "that report may be false")
		require.EqualValues(t, 9, savedAfter(10))
		require.EqualValues(t, 10, savedAfter(11))
	})
}

func TestTheFileHasWritesThatOnlyOneStoreInReachHas(t *testing.T) {
	var saved uint64
	bubble.Test(t, func(t *testing.T) {
		w, own, _ := watcherOfFour()
		for entries := range uint64(20) {
			hearLog(w, own[1], Timeline{{1, 5}}) // it is cut off from the other two, and this node from the third
			hearLog(w, own[0], Timeline{{1, 5 + entries}})
			saved = w.memories()[0].timeline.End().Entries
			time.Sleep(rememberEvery)
		}
		require.GreaterOrEqual(t, saved, uint64(5))
	})
	require.Greater(t, saved, uint64(20))
}

// The store has forked the shard with stores that it has left, so its log goes on.
func TestANodeIsNotHeldToAForkOfTheOnlyStoreInReach(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, own, _ := watcherOfFour()
		for entries := range uint64(10) {
			time.Sleep(rememberEvery)
			r := Replica{History: 2, Root: 1, Ancestors: ofFirst, Timeline: Timeline{{2, 1 + entries}}, Progress: Progress{Serving: true, SafeTime: 1000}}
			w.take(own[0], report{replicas: []Replica{r}}, monotonic.Now(), nil)
			w.memories()
		}
		time.Sleep(2 * Lease)
		for _, s := range slices.Concat(own[1:], own[1:]) {
			time.Sleep(time.Millisecond)
			hearLog(w, s, Timeline{{1, 5}})
		}
		require.NoError(t, w.Loss())
		require.EqualValues(t, 1, w.memories()[0].history)
	})
}

func TestOldReportsDoNotTakeTheFileBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, own, left := watcherOfFour()
		for _, s := range slices.Concat(own, w.stores) {
			hearLog(w, s, erasFrom(1))
		}
		require.True(t, left.replicas[0].Serving)
		for first := range uint64(2 * MostEras) {
			hearLog(w, own[0], erasFrom(first+2))
			hearLog(w, own[1], erasFrom(first+2))
			require.Equal(t, erasFrom(first+2), w.memories()[0].timeline)
		}
	})
}

// The first store that is heard decides the history that the node goes by, but the file waits for the second.
func TestAHistoryIsSavedAsSoonAsItIsSeconded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, own, _ := watcherOfFour()
		ctx, stop := context.WithCancel(t.Context())
		w.ctx = ctx
		path := filepath.Join(t.TempDir(), MemoryFile)
		w.polls.Go(func() { w.remember(path, "ours", nil) })
		defer w.polls.Wait()
		defer stop()
		time.Sleep(Lease + idleViewLife/2)
		for _, s := range own[:2] {
			hearLog(w, s, Timeline{{1, 5}})
			time.Sleep(2 * idleViewLife)
		}
		require.EqualValues(t, 1, recall(path, &topology.Topology{Cluster: "ours"})[0].history)
	})
}

// That store may have forked the shard with stores that it has left.
func TestANodeIsNotHeldToAForkThatOnlyOneStoreHasHad(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, own, _ := watcherOfFour()
		hear := func(s *store, history uint64, ancestors string) bool {
			r := Replica{History: history, Root: 1, Ancestors: ancestors, Timeline: Timeline{{history, 1}}, Progress: Progress{Serving: true, SafeTime: 1000}}
			w.take(s, report{replicas: []Replica{r}}, monotonic.Now(), nil)
			return !s.replicas[0].outvoted && w.shards[0].history == history
		}
		time.Sleep(Lease)
		require.True(t, hear(own[0], 1, ""))
		time.Sleep(2 * Lease)
		require.True(t, hear(own[0], 2, ofFirst))
		time.Sleep(2 * Lease)
		hear(own[1], 1, "")
		require.True(t, hear(own[2], 1, ""))
	})
}

// erasFrom returns a full timeline.
func erasFrom(first uint64) (l Timeline) {
	for id := range uint64(MostEras) {
		l = append(l, Era{first + id, 1})
	}
	return l
}

func TestARunningNodeRefusesOldDisksHoweverManyErasLieBetween(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, own, _ := watcherOfFour()
		problem := func(l Timeline) string {
			for range 2 {
				time.Sleep(2 * Lease)
				for _, s := range own {
					w.take(s, report{replicas: []Replica{{History: 1, Timeline: l, Progress: Progress{Serving: true, SafeTime: 1000}}}}, monotonic.Now(), nil)
				}
			}
			return own[0].replicas[0].Problem
		}
		require.Empty(t, problem(erasFrom(200)))
		require.Equal(t, wentBack, problem(erasFrom(100)), "they are older than all that it has heard")
		require.Equal(t, wentBack, problem(erasFrom(300)), "they have gone on for long")
		require.Empty(t, problem(erasFrom(201)), "the latest disks are back")
		require.Empty(t, problem(erasFrom(400)), "it has been cut off for long")
	})
}

func TestALossIsLoggedOnceIfItLasts(t *testing.T) {
	var log strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	bubble.Test(t, func(t *testing.T) {
		layout, err := topology.New(3, 1)
		require.NoError(t, err)
		layout.Nodes = nil
		w := Watch("query-0", "", layout, nil, time.Now)
		defer w.Close()
		refuse := func(why string, d time.Duration) {
			w.mu.Lock()
			w.stores = []*store{{replicas: []Replica{{Problem: why}}}}
			w.mu.Unlock()
			time.Sleep(d)
		}
		time.Sleep(Lease / 2)
		refuse(notUndone, Lease)
		refuse(wentBack, 10*Lease)
	})
	require.Equal(t, 1, strings.Count(log.String(), "refusing a replica"))
	require.Contains(t, log.String(), "has gone on without writes")
}

// Such a file may be one that could not be read just then, or the node may be about to refuse its flags.
func TestANodeThatHasHeardNothingLeavesTheFileAlone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		layout, err := topology.New(3, 1)
		require.NoError(t, err)
		layout.Nodes = nil
		path, theirs := filepath.Join(t.TempDir(), MemoryFile), encodeMemories([]memory{{1, 1, nil, "", nil, nil}}, "theirs")
		require.NoError(t, os.WriteFile(path, theirs, 0o600))
		w := Watch("query-0", path, layout, nil, time.Now)
		time.Sleep(2 * rememberEvery)
		w.Close()
		b, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, theirs, b)
	})
}

func TestOnlyASoundFileOfTheClusterIsRecalled(t *testing.T) {
	path, m := filepath.Join(t.TempDir(), MemoryFile), memory{2, 1, Timeline{{1, 5}}, ofFirst, []uint64{1, 3}, nil}
	sound := encodeMemories([]memory{m}, "ours")
	recalled := func(b []byte, cluster string) map[int]memory {
		require.NoError(t, os.WriteFile(path, b, 0o600))
		return recall(path, &topology.Topology{Cluster: cluster})
	}
	require.Equal(t, map[int]memory{0: m}, recalled(sound, "ours"))
	require.Empty(t, recalled(sound, "theirs"))
	for i := range sound {
		flipped := slices.Clone(sound)
		flipped[i] ^= 1
		require.Empty(t, recalled(flipped, "ours"))
		require.Empty(t, recalled(sound[:i], "ours"))
	}
}

// A node may be killed at any time.
func TestTheFileFollowsWhileTheNodeRuns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		layout, err := topology.New(3, 1)
		require.NoError(t, err)
		layout.Nodes = nil
		path := filepath.Join(t.TempDir(), MemoryFile)
		w := Watch("query-0", path, layout, nil, time.Now)
		defer w.Close()
		time.Sleep(idleViewLife * 3 / 2)
		for entries, wait := range []time.Duration{2 * idleViewLife, rememberEvery + idleViewLife} {
			m := memory{1, 1, Timeline{{1, uint64(entries + 1)}}, "", nil, nil}
			w.mu.Lock()
			w.shards[0].history, w.shards[0].root, w.shards[0].timeline = m.history, m.root, m.timeline
			w.stores = slices.Repeat([]*store{{replicas: []Replica{{History: 1, Root: 1, Timeline: m.timeline, Progress: Progress{Serving: true}}}}}, 2)
			w.mu.Unlock()
			time.Sleep(wait)
			require.Equal(t, m, recall(path, layout)[0])
		}
	})
}

// hearHistory reports whether the node goes by a history once some stores have told it of that, for a while.
func hearHistory(w *Watcher, history uint64, ancestors string, stores ...*store) bool {
	for range 2 {
		time.Sleep(2 * Lease)
		for _, s := range stores {
			r := Replica{History: history, Root: 1, Ancestors: ancestors, Timeline: Timeline{{history, 1}}, Progress: Progress{Serving: true, SafeTime: 1000}}
			w.take(s, report{replicas: []Replica{r}}, monotonic.Now(), nil)
		}
	}
	return w.shards[0].history == history
}

// Its last report is from before the fork, and says nothing of what it has now.
func TestAStoreThatIsOutOfReachHasNotGoneBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, own, _ := watcherOfFour()
		require.True(t, hearHistory(w, 1, "", own...))
		w.take(own[2], report{}, monotonic.Now(), io.EOF)
		require.True(t, hearHistory(w, 2, ofFirst, own[:2]...))
		require.False(t, hearHistory(w, 1, "", own[:2]...))
		require.Equal(t, notUndone, own[0].replicas[0].Problem)
		require.True(t, hearHistory(w, 1, "", own...))
	})
}

// The second fork binds the node to nothing yet, but the first still does.
func TestALoneForkDoesNotFreeANodeFromAnEarlierOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, back := range []memory{{history: 1}, {history: 2, ancestors: ofFirst}} {
			w, own, _ := watcherOfFour()
			require.True(t, hearHistory(w, 2, ofFirst, own...))
			for _, s := range own[:2] { // whose disks are lost
				w.take(s, report{}, monotonic.Now(), nil)
			}
			require.True(t, hearHistory(w, 3, ofFirst+ofSecond, own[2]))
			require.Equal(t, back.history == 2, hearHistory(w, back.history, back.ancestors, own[:2]...), "history %d", back.history)
		}
	})
}

// The second recovery is repeated on another store, so the last fork does not descend from the one that the node goes by.
func TestTwoLoneForksDoNotFreeANodeFromAnEarlierOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, own, _ := watcherOfFour()
		require.True(t, hearHistory(w, 2, ofFirst, own...))
		for i, history := range []uint64{3, 4} {
			for _, s := range own {
				w.take(s, report{}, monotonic.Now(), nil)
			}
			require.True(t, hearHistory(w, history, ofFirst+ofSecond, own[1+i]))
		}
		require.False(t, hearHistory(w, 1, "", own[:2]...))
		require.Equal(t, notUndone, own[0].replicas[0].Problem)
		require.True(t, hearHistory(w, 1, "", own...))
	})
}

// Each rollback is from a backup of the first history.
func TestANodeGoesBackToAnAncestorButToNoOtherHistoryThatItHasLeft(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, own, _ := watcherOfFour()
		for i, step := range []struct {
			history uint64
			follows bool
		}{{1, true}, {2, true}, {1, true}, {2, false}, {1, true}, {3, true}, {4, true}, {3, false}, {2, false}, {1, true}, {4, false}} {
			ancestors := ofFirst
			if step.history == 1 {
				ancestors = ""
			}
			hearHistory(w, step.history, ancestors, own...)
			require.Equal(t, step.follows, hearHistory(w, step.history, ancestors, own...), "step %d", i)
			require.Equal(t, step.follows, w.Loss() == nil, "step %d", i)
			w.memories()
		}
	})
}

func recall(path string, t *topology.Topology) map[int]memory {
	recalled, _ := readMemories(path, t)
	return recalled
}

// A link to itself cannot be read, even by root.
func TestAFileThatCannotBeReadIsNotReplaced(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		layout, err := topology.New(3, 1)
		require.NoError(t, err)
		layout.Nodes = nil
		path := filepath.Join(t.TempDir(), MemoryFile)
		require.NoError(t, os.Symlink(path, path))
		w := Watch("query-0", path, layout, nil, time.Now)
		w.mu.Lock()
		w.shards[0].witnessed = memory{history: 1, root: 1}
		w.mu.Unlock()
		time.Sleep(2 * rememberEvery)
		w.Close()
		_, err = os.Readlink(path)
		require.NoError(t, err, "it was replaced")
		require.ErrorContains(t, w.MemoryError(), path)
	})
}

func TestAMissingOrDamagedFileIsNoError(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "torn"), []byte("torn"), 0o600))
	for _, name := range []string{"missing", "torn", "."} {
		_, err := readMemories(filepath.Join(dir, name), &topology.Topology{})
		require.NoError(t, err, name)
	}
}

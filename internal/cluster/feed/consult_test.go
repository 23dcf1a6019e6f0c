package feed

import (
	"context"
	"encoding/binary"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/test/known"
)

var everyNode = map[string]string{"store-0": "store-0", "store-1": "store-1", "store-2": "store-2", "query-0": "query-0", "query-1": "query-1"}

func (s *split) setLog(l Timeline) {
	for _, store := range s.stores {
		store.change(func() { store.history, store.timeline, store.progress.SafeTime = 1, l, time.Now().UnixMilli() })
	}
	time.Sleep(2 * Lease)
}

// H19, LY2. The other node is slower to answer than the stores.
func TestANewNodeRefusesWhatAnotherRemembersToBeLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSplit(t)
		old := s.start("query-1", "elsewhere", everyNode)
		s.setLog(Timeline{{1, 5}})
		old.memories()
		s.setLog(Timeline{{1, 4}, {2, 1}})
		server := s.serve("query-1")
		server.Handle(MemoryMethod, func(ctx context.Context, request []byte) ([]byte, error) {
			time.Sleep(Lease / 2)
			return old.ServeMemory(ctx, request)
		})
		go server.Serve(s.network.Listen("query-1"))

		w := s.start("query-0", "query-0", everyNode)
		time.Sleep(2 * Lease)
		require.ErrorContains(t, w.Loss(), "has gone on without writes")
		require.Empty(t, w.Holders(0))
		require.Equal(t, old.memories(), w.memories(), "so it needs the other no more")

		s.setLog(Timeline{{1, 5}, {3, 1}})
		require.NoError(t, w.Loss())
		require.NoError(t, s.cover(w, 0, 0))
	})
}

// query-0 reaches only store-0, which misses the writes, and then goes on with two old disks.
func TestANodeThatHasMissedWritesRefusesWhatAnotherRemembersToBeLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSplit(t)
		s.stores[0].change(func() { s.stores[0].progress.Lag = 0 })
		s.setLog(Timeline{{1, 3}})
		other := s.start("query-1", "query-1", everyNode)
		w := s.start("query-0", "query-0", map[string]string{"store-0": "store-0", "query-1": "query-1"})
		s.setLog(Timeline{{1, 3}})
		require.NoError(t, s.cover(w, 0, 0))

		for _, store := range s.stores[1:] {
			store.change(func() { store.timeline = Timeline{{1, 5}} })
		}
		time.Sleep(2 * Lease)
		other.memories()
		s.setLog(Timeline{{1, 3}, {2, 1}})
		require.ErrorContains(t, s.cover(w, 0, 0), "has gone on without writes")
	})
}

func TestANodeServesThoughAnotherNeverTellsWhatItRemembers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSplit(t)
		s.setLog(Timeline{{1, 5}})
		server := s.serve("query-1")
		server.Handle(MemoryMethod, func(ctx context.Context, _ []byte) ([]byte, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		go server.Serve(s.network.Listen("query-1"))
		w := s.start("query-0", "query-0", everyNode)
		time.Sleep(2 * Lease)
		require.True(t, w.Ready())
	})
}

func TestANodeTakesOverOnlyALaterMemory(t *testing.T) {
	of := func(history uint64, l Timeline, left ...uint64) memory { return memory{history, 1, l, "", left, nil} }
	early, late, parted := Timeline{{1, 5}}, Timeline{{1, 6}, {2, 1}}, Timeline{{1, 4}, {3, 1}}
	for name, c := range map[string]struct {
		own, theirs, want memory
	}{
		"it has none":                   {theirs: of(2, late, 1), want: of(2, late, 1)},
		"the other has none":            {own: of(2, late), want: of(2, late)},
		"it was killed before it saved": {own: of(2, early, 1), theirs: of(2, late, 3), want: of(2, late, 3, 1)},
		"the other is behind":           {own: of(2, late), theirs: of(2, early), want: of(2, late)},
		"the other has missed a loss":   {own: of(2, late), theirs: of(2, parted), want: of(2, late)},
		"it has missed a recovery":      {own: of(1, late), theirs: of(2, early, 1), want: of(2, early, 1)},
		"the other has missed one":      {own: of(2, early, 1), theirs: of(1, late), want: of(2, early, 1)},
		"either has missed an undo":     {own: of(1, early, 2), theirs: of(2, late, 1), want: of(1, early, 2)},
	} {
		t.Run(name, func(t *testing.T) {
			w, _, _ := watcherOfFour()
			w.shards[0].recalled, w.shards[0].witnessed = c.own, c.own
			w.takeOver(map[int]memory{0: c.theirs}, []memory{c.own})
			saved := w.memories()
			saved[0].besides = nil
			require.Equal(t, []memory{c.want}, saved)
		})
	}
}

// The node that has seen the loss is younger than the recovery, so it has left no history.
func TestAMemoryIsLaterThanThoseOfItsAncestors(t *testing.T) {
	before := memory{history: 1, root: 1, timeline: Timeline{{1, 3}}}
	lost := memory{history: 2, root: 1, timeline: Timeline{{1, 3}, {2, 5}}, ancestors: string(binary.LittleEndian.AppendUint64(nil, 1))}
	require.Error(t, lossAfter(t, before, lost), "the node was down over the recovery")
	require.Error(t, lossAfter(t, memory{}, before, lost), "it is new, and such a node answers first")
	require.Error(t, lossAfter(t, memory{}, lost, before))

	undone := before
	undone.left = []uint64{2}
	require.True(t, lost.laterThan(before))
	require.False(t, lost.laterThan(undone))
}

// The shard was restored twice from one backup. One node has missed the second time, and the other is younger than that.
func TestANodeHeedsAMemoryOfASiblingHistory(t *testing.T) {
	ancestors := string(binary.LittleEndian.AppendUint64(nil, 1))
	first := memory{history: 3, root: 1, timeline: Timeline{{1, 3}, {4, 1}}, ancestors: ancestors, left: []uint64{1}}
	lost := memory{history: 2, root: 1, timeline: Timeline{{1, 3}, {2, 5}}, ancestors: ancestors}
	require.Error(t, lossAfter(t, memory{}, lost, first))
	require.Error(t, lossAfter(t, memory{}, first, lost))
	require.Error(t, lossAfter(t, first, lost))

	lost.timeline = Timeline{{1, 3}, {2, 4}}
	require.NoError(t, lossAfter(t, first, lost), "nothing is lost")
}

// One node has missed the undoing of a rollback, and the one that has seen the loss is younger than that.
func TestAMemoryOfADescendantHidesNoLoss(t *testing.T) {
	undone := memory{history: 3, root: 1, timeline: Timeline{{1, 3}, {4, 1}}, ancestors: string(binary.LittleEndian.AppendUint64(nil, 2))}
	lost := memory{history: 2, root: 1, timeline: Timeline{{1, 3}, {2, 5}}}
	require.ErrorContains(t, lossAfter(t, lost, undone), wentBack)
	require.ErrorContains(t, lossAfter(t, undone, lost), wentBack)
	require.ErrorContains(t, lossAfter(t, memory{}, lost, undone), wentBack)
	require.ErrorContains(t, lossAfter(t, memory{}, undone, lost), wentBack)
}

// The node that has missed the undoing asks next.
func TestANodeThatHearsItsHistoryStillTellsOfALoss(t *testing.T) {
	require.Equal(t, Timeline{{1, 5}}, toldAfterAnUndoneRollback(t, 2))
	require.Equal(t, Timeline{{1, 5}}, toldAfterAnUndoneRollback(t, 3))
}

// toldAfterAnUndoneRollback returns what a node saves and tells, if it has heard so many stores lack a write, and then of a later history.
func toldAfterAnUndoneRollback(t *testing.T, stores int) (told Timeline) {
	bubble.Test(t, func(t *testing.T) {
		w, own := newNodeThatIsTold(Timeline{{1, 5}})
		for _, s := range slices.Concat(own[:stores], own[:stores]) {
			hearLog(w, s, Timeline{{1, 4}, {2, 1}})
		}
		w.takeOver(map[int]memory{0: {history: 2, root: 1, timeline: Timeline{{3, 1}}, left: []uint64{1}}}, []memory{w.memoryOf(0)})
		saved, err := decodeMemories(encodeMemories(w.memories(), ""), "")
		require.NoError(t, err)
		fresh, _ := newNodeThatIsTold()
		fresh.takeOver(saved, []memory{{}})
		fresh.heedRivals(0, 1, Timeline{{1, 4}, {2, 1}})
		told = fresh.memories()[0].timeline
	})
	return told
}

// The node is running, and first hears once more of the history that it knows.
func TestARivalLastsUntilAnotherHistoryCommits(t *testing.T) {
	for lag, refused := range map[time.Duration]bool{0: false, 2 * liveLag: true} {
		bubble.Test(t, func(t *testing.T) {
			w, own, _ := watcherOfFour()
			w.shards[0].recalled = memory{}
			hear := func(r Replica) {
				for _, s := range slices.Concat(own, own) {
					time.Sleep(pollTime)
					w.take(s, report{replicas: []Replica{r}}, monotonic.Now(), nil)
				}
			}
			first := Replica{History: 3, Root: 1, Timeline: Timeline{{1, 3}, {4, 1}}, Progress: Progress{Serving: true, SafeTime: 1000, Lag: lag.Milliseconds()}}
			hear(first)
			w.takeOver(map[int]memory{0: {history: 2, root: 1, timeline: Timeline{{1, 3}, {2, 5}}}}, []memory{w.memoryOf(0)})
			hear(first)
			require.NoError(t, w.Loss())
			hear(Replica{History: 2, Root: 1, Timeline: Timeline{{1, 3}, {2, 4}, {3, 1}}, Progress: Progress{Serving: true, SafeTime: 9000}})
			require.Equal(t, refused, w.Loss() != nil)
		})
	}
}

// lossAfter returns what a node with that file, and those answers, makes of stores that have lost an entry of history 2.
func lossAfter(t *testing.T, file memory, told ...memory) (loss error) {
	bubble.Test(t, func(t *testing.T) {
		w, own, _ := watcherOfFour()
		w.shards[0].recalled, w.shards[0].witnessed = file, file
		for _, m := range told {
			w.takeOver(map[int]memory{0: m}, []memory{file})
		}
		r := Replica{History: 2, Root: 1, Timeline: Timeline{{1, 3}, {2, 4}, {3, 1}}, Progress: Progress{Serving: true, SafeTime: 1000}}
		for _, s := range slices.Concat(own, own) {
			w.take(s, report{replicas: []Replica{r}}, monotonic.Now(), nil)
		}
		loss = w.Loss()
	})
	return loss
}

// store-0 serves a fork, with stores that the shard has left, and answers first.
func TestANewNodeThatWaitsForAnotherStillHearsTwoStoresFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		own := Replica{History: 1, Root: 1, Timeline: Timeline{{1, 5}}, Progress: Progress{Serving: true, SafeTime: 1000}}
		fork := Replica{History: 2, Root: 2, Timeline: Timeline{{2, 5}}, Progress: own.Progress}
		w, stores, _ := watcherOfFour()
		for _, s := range stores {
			require.True(t, w.holdsBack(s, report{replicas: []Replica{own}}))
		}
		time.Sleep(Lease)
		for i, r := range []Replica{fork, own, own} {
			w.take(stores[i], report{replicas: []Replica{r}}, monotonic.Now(), nil)
		}
		require.False(t, stores[0].replicas[0].Serving)
		require.True(t, stores[2].replicas[0].Serving)
	})
}

// query-0 was cut off over the lost writes, and its links to the stores open before that to the other query node.
func TestANodeRefusesALossThatAnotherTellsOfLate(t *testing.T) {
	for name, c := range map[string]struct {
		fails, silent time.Duration
		usedMeanwhile bool
	}{
		"the first call fails": {fails: retryAfter / 2},
		"calls fail":           {fails: 2 * time.Second, usedMeanwhile: true},
		"the link is silent":   {silent: 2 * time.Second, usedMeanwhile: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := newSplit(t)
				s.stores[0].change(func() { s.stores[0].progress.Lag = 0 })
				s.setLog(Timeline{{1, 3}})
				w := s.start("query-0", "query-0", everyNode)
				s.setLog(Timeline{{1, 3}})
				time.Sleep(askFor)

				first, server := sync.OnceValue(time.Now), s.serve("query-1")
				server.Handle(MemoryMethod, func(context.Context, []byte) ([]byte, error) {
					if time.Since(first()) < c.fails {
						return nil, io.EOF
					}
					time.Sleep(c.silent)
					return encodeMemories([]memory{{history: 1, timeline: Timeline{{1, 5}}}}, s.layout.Cluster), nil
				})
				go server.Serve(s.network.Listen("query-1"))
				s.setLog(Timeline{{1, 3}, {2, 1}})
				require.ErrorContains(t, s.cover(w, 0, 0), "has gone on without writes")
				require.Equal(t, c.usedMeanwhile, w.View().Timelines[0].End().ID == 2)
				require.Equal(t, Timeline{{1, 5}}, w.memories()[0].timeline, "a restart would forget it")
			})
		})
	}
}

// The node has gone on since it asked.
func TestALateMemoryIsTakenOnlyIfItShowsALoss(t *testing.T) {
	of := func(history uint64, l Timeline) memory { return memory{history: history, timeline: l} }
	now := of(2, Timeline{{1, 5}, {3, 1}})
	for name, c := range map[string]struct {
		asked, theirs memory
		taken         bool
	}{
		"it has lost writes":              {asked: of(2, Timeline{{1, 4}}), theirs: of(2, Timeline{{1, 6}}), taken: true},
		"it has lost none":                {asked: of(2, Timeline{{1, 4}}), theirs: of(2, Timeline{{1, 5}})},
		"the other has a stale file":      {asked: now, theirs: of(2, Timeline{{1, 6}})},
		"the other has missed a recovery": {theirs: of(1, Timeline{{1, 6}})},
	} {
		t.Run(name, func(t *testing.T) {
			w, _, _ := watcherOfFour()
			w.shards[0].recalled, w.shards[0].history, w.shards[0].timeline, w.shards[0].witnessed = memory{}, now.history, now.timeline, now
			w.takeOver(map[int]memory{0: c.theirs}, []memory{c.asked})
			require.Equal(t, c.taken, w.shards[0].recalled.history != 0)
		})
	}
}

// One of the others has missed the loss, and goes by the stores' log.
func TestANewNodeRefusesALossWhicheverMemoryComesFirst(t *testing.T) {
	lost, since := Timeline{{1, 5}}, Timeline{{1, 4}, {2, 1}}
	for name, c := range map[string]struct {
		told    []Timeline
		refused bool
	}{
		"the loss comes first": {[]Timeline{lost, since}, true},
		"the loss comes last":  {[]Timeline{since, lost}, true},
		"nothing is lost":      {[]Timeline{since, {{1, 3}}, since}, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w, own := newNodeThatIsTold(c.told...)
				for _, s := range slices.Concat(own, own) {
					hearLog(w, s, since)
					require.False(t, c.refused && s.replicas[0].Serving)
				}
				require.Equal(t, c.refused, w.Loss() != nil)
				require.Equal(t, c.refused, w.memories()[0].timeline.End() == lost.End(), "a restart must not forget it")
			})
		})
	}
}

// One of the others has kept its file after a loss was accepted, or uses stores that the shard has left. It tells the same as one that has seen a loss.
func TestKnownANewNodeServesBesideOneWithAStaleMemory(t *testing.T) {
	var loss error
	bubble.Test(t, func(t *testing.T) {
		sound := Timeline{{1, 4}, {2, 1}}
		w, own := newNodeThatIsTold(sound, Timeline{{1, 5}})
		for _, s := range own {
			hearLog(w, s, sound)
		}
		loss = w.Loss()
	})
	known.Bug(t, "HT2", func(t known.T) { require.NoError(t, loss) })
}

func newNodeThatIsTold(logs ...Timeline) (*Watcher, []*store) {
	w, own, _ := watcherOfFour()
	w.shards[0].recalled = memory{}
	for _, l := range logs {
		w.takeOver(map[int]memory{0: {history: 1, root: 1, timeline: l}}, []memory{{}})
	}
	return w, own
}

// The old disks are heard before they have a leader, so their log merely lags. The node is then restarted, or asked.
func TestALogThatLagsErasesNoMemoryOfItsHistory(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		lost := Timeline{{1, 5}}
		w, own := newNodeThatIsTold(lost)
		w.takeOver(map[int]memory{0: {history: 2, root: 1, timeline: Timeline{{3, 1}}, ancestors: ofFirst}}, []memory{w.memoryOf(0)})
		for _, s := range slices.Concat(own, own) {
			hearLog(w, s, Timeline{{1, 4}})
		}
		require.True(t, own[0].replicas[0].Serving)
		require.Equal(t, lost, w.memories()[0].timeline)

		for _, s := range own {
			hearLog(w, s, Timeline{{1, 6}})
		}
		require.Equal(t, Timeline{{1, 6}}, w.memories()[0].timeline, "they had only lagged")
	})
}

func TestARestartedNodeHeedsItsMemoriesOfOtherHistories(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		layout, err := topology.New(3, 1)
		require.NoError(t, err)
		layout.Nodes = nil
		saved := memory{history: 2, root: 1, timeline: Timeline{{3, 1}}, besides: []memory{{history: 1, root: 1, timeline: Timeline{{1, 5}}}}}
		path := filepath.Join(t.TempDir(), MemoryFile)
		require.NoError(t, replaceFile(path, encodeMemories([]memory{saved}, layout.Cluster)))
		w := Watch("query-0", path, layout, nil, time.Now)
		defer w.Close()
		require.Equal(t, saved, w.memories()[0])
		w.mu.Lock()
		defer w.mu.Unlock()
		require.True(t, w.heedRivals(0, 1, Timeline{{1, 4}, {2, 1}}))
	})
}

func TestOneFalseReportIsNotSavedBesideAnotherHistory(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, own := newNodeThatIsTold()
		hearLog(w, own[0], Timeline{{1, 4}})
		hearLog(w, own[1], Timeline{{1, 5}})
		hearLog(w, own[2], Timeline{{1, 500}})
		w.memories()
		w.takeOver(map[int]memory{0: {history: 2, root: 1, timeline: Timeline{{3, 1}}, ancestors: ofFirst}}, []memory{w.memoryOf(0)})
		saved := w.memories()[0]
		require.Equal(t, Timeline{{1, 5}}, saved.besides[len(saved.besides)-1].timeline)

		w, own = newNodeThatIsTold()
		w.takeOver(map[int]memory{0: saved}, []memory{{}})
		for _, s := range slices.Concat(own, own) {
			hearLog(w, s, Timeline{{1, 6}, {2, 1}})
		}
		require.NoError(t, w.Loss())
	})
}

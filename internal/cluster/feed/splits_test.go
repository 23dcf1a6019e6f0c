package feed

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

var upperHalf = []topology.Birth{{Parent: 0, Child: 2, Range: topology.Range{First: 1 << 63, Last: math.MaxUint64}, Index: 11, Stamp: 1000}}

func servingAt(index uint64) Progress {
	return Progress{Serving: true, SafeTime: 100 * int64(index), Seal: int64(index), Settled: int64(index), Applied: index, Written: index}
}

// The replicas of shard 0 before it splits at its 11th entry, and of both shards after.
var (
	unsplit     = Replica{History: 1, Root: 1, Timeline: Timeline{{1, 10}}, Progress: servingAt(10)}
	splitParent = Replica{History: 1, Root: 1, Timeline: Timeline{{1, 12}}, Progress: servingAt(12), Children: 1, Births: upperHalf}
	splitChild  = Replica{
		Shard: 2, History: 2, Root: 1, Ancestors: string(binary.LittleEndian.AppendUint64(nil, 1)),
		Timeline: Timeline{{1, 10}, {5, 1}}, Progress: servingAt(12), Births: upperHalf,
	}
)

// beforeASplit returns a node that has heard all three stores, and a way to have it hear more.
func beforeASplit() (w *Watcher, own []*store, hear func(*store, ...Replica) *View) {
	w, own, _ = watcherOfFour()
	w.listed, w.heard = 1, math.MinInt64
	hear = func(s *store, replicas ...Replica) *View {
		time.Sleep(2 * viewLife)
		w.take(s, report{replicas: replicas}, monotonic.Now(), nil)
		return w.View()
	}
	for range 2 {
		for _, s := range own {
			hear(s, unsplit)
		}
	}
	return w, own, hear
}

func TestAChildBeginsWithAllThatWasHeardOfItsParent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, own, hear := beforeASplit()
		before := w.View()
		v := hear(own[0], splitParent)
		require.Equal(t, 2, v.Layout.Owner(math.MaxUint64))
		require.Equal(t, []int{2}, v.uncovered(Demand{}, monotonic.Now()), "and not shard 1, which has not been born")
		require.Equal(t, []int64{before.Heard, before.SealedThrough}, []int64{v.Heard, v.SealedThrough})

		v = hear(own[0], splitParent, splitChild)
		require.True(t, v.Covers(Demand{}))
		require.Equal(t, []any{before.Generation, int64(1200)}, []any{v.Generation, v.Heard})
		require.Greater(t, v.pin.Watermark, before.pin.Watermark)
		require.NotEqual(t, before.Histories, v.Histories)
	})
}

// It has the child's series too, and none of the child's writes.
func TestAReplicaThatHasYetToSplitVouchesForNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, own, hear := beforeASplit()
		hear(own[0], splitChild)
		v := hear(own[1], unsplit)
		require.Equal(t, []int{0}, v.uncovered(Demand{}, monotonic.Now()))
		require.True(t, v.awaitsSplit(0, monotonic.Now()))
		require.Zero(t, v.Generation)
	})
}

func TestARestoreFromBeforeASplitUndoesIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, own, hear := beforeASplit()
		for _, s := range own {
			hear(s, splitParent, splitChild)
		}
		restored := Replica{History: 7, Root: 1, Ancestors: splitChild.Ancestors, Timeline: Timeline{{9, 1}}, Progress: servingAt(9)}
		for range 3 {
			for _, s := range own {
				hear(s, restored)
			}
		}
		v := w.View()
		require.Equal(t, []any{1, uint64(1)}, []any{v.Layout.Len(), v.Generation})
		require.True(t, v.Covers(Demand{}))
	})
}

func TestAStoreOfAnotherHistoryCannotSplitAShard(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, own, hear := beforeASplit()
		parent, child := splitParent, splitChild
		parent.History, child.Ancestors = 7, string(binary.LittleEndian.AppendUint64([]byte(child.Ancestors), 7))
		v := hear(own[0], parent, child)
		require.Equal(t, 1, v.Layout.Len())
		require.True(t, v.Covers(Demand{}))
	})
}

func TestAFileFromBeforeASplitNeedsItsEntriesInTheChildToo(t *testing.T) {
	v := &View{Layout: topology.FirstLayout(1).With(upperHalf...), Timelines: []Timeline{splitParent.Timeline, nil, splitChild.Timeline}}
	ends := Ends{{0, unsplit.Timeline.End()}}
	require.True(t, v.Reaches(ends))
	v.Timelines[2] = Timeline{{9, 1}}
	require.False(t, v.Reaches(ends))
}

func TestTheErrorForAShardOnUnknownStoresBlamesTheTopology(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, own, hear := beforeASplit()
		v, now := hear(own[0], splitParent), monotonic.Now()
		require.ErrorContains(t, v.lost(v.uncovered(Demand{}, now), now), "shard 2 (no store in this node's topology has it")
	})
}

package feed

import (
	"encoding/binary"
	"io"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// watcherOfFour returns a node that polls nobody, the stores that should have its one shard, and one that the shard has left.
func watcherOfFour() (w *Watcher, own []*store, left *store) {
	now, own, left := monotonic.Now(), []*store{{}, {}, {}}, &store{node: topology.Node{Name: "left"}}
	w = &Watcher{
		now: time.Now, began: now, stores: append(own, left), frontier: NewFrontier([]Timeline{nil}),
		shards: []shardRecord{{placed: own, best: Progress{SafeTime: math.MinInt64}, seal: math.MinInt64}},
	}
	w.setLayout(topology.FirstLayout(1))
	return w, own, left
}

// The fourth store may have forked the shard under an old topology.
func TestAStoreThatShouldNotHaveAShardNeedsTheWordOfOneThatShould(t *testing.T) {
	for name, c := range map[string]struct {
		own  []uint64 // the histories that the shard's own stores report in turn, before they fail
		used bool
	}{
		"they are never heard":          {},
		"they have lost their disks":    {own: []uint64{1, 0}},
		"the shard is moving to them":   {own: []uint64{2}, used: true},
		"they have had it, and lost it": {own: []uint64{2, 0}, used: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w, own, left := watcherOfFour()
				hear := func(s *store, history uint64, err error) {
					w.take(s, report{replicas: []Replica{{History: history, Progress: Progress{Serving: history != 0, SafeTime: 1000}}}}, monotonic.Now(), err)
				}
				for _, history := range c.own {
					for _, s := range own {
						hear(s, history, nil)
					}
				}
				for _, s := range own {
					hear(s, 0, io.EOF)
				}
				hear(left, 2, nil)
				require.Equal(t, c.used, left.replicas[0].Serving)
			})
		})
	}
}

func TestARestartedNodeGoesOnWithTheHistoryThatItRemembers(t *testing.T) {
	for remembered, used := range map[uint64]bool{0: false, 1: false, 2: true} {
		bubble.Test(t, func(t *testing.T) {
			w, own, left := watcherOfFour()
			w.shards[0].recalled = memory{history: remembered, timeline: Timeline{{1, 1}}}
			for _, s := range own {
				w.take(s, report{}, monotonic.Now(), io.EOF)
			}
			w.take(left, report{replicas: []Replica{{History: 2, Timeline: Timeline{{1, 5}}, Progress: Progress{Serving: true, SafeTime: 1000}}}}, monotonic.Now(), nil)
			require.Equal(t, used, left.replicas[0].Serving)
		})
	}
}

// Old disks of stores that the shard has left go on in the same history, and one of those stores answers early.
func TestANewNodeGoesByTheLogOfTheShardsOwnStores(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, own, left := watcherOfFour()
		hear := func(s *store, era uint64) {
			w.take(s, report{replicas: []Replica{{History: 1, Timeline: Timeline{{1, 1}, {era, 1}}, Progress: Progress{Serving: true, SafeTime: 1000}}}}, monotonic.Now(), nil)
		}
		hear(own[0], 2)
		for _, s := range own[1:] {
			w.take(s, report{}, monotonic.Now(), io.EOF)
		}
		for range 2 {
			hear(left, 3)
			require.False(t, left.replicas[0].Serving)
			hear(own[0], 2)
			require.True(t, own[0].replicas[0].Serving)
		}
		require.True(t, w.Doubts(0, "left"), "nor is it written to")
	})
}

// One of the shard's own stores may serve a fork, with a quorum of stores that the shard has left. The other two are out of reach.
func TestANewNodeBelievesNoLoneStoreWithAFork(t *testing.T) {
	fork := Replica{History: 2, Root: 1, Ancestors: ofFirst, Progress: Progress{Serving: true, SafeTime: 1000}}
	hear := func(w *Watcher, s *store, r Replica) { w.take(s, report{replicas: []Replica{r}}, monotonic.Now(), nil) }
	for name, c := range map[string]struct {
		before func(w *Watcher, own []*store, left *store)
		used   bool
	}{
		"nobody agrees":           {before: func(*Watcher, []*store, *store) {}},
		"one that has left does":  {before: func(w *Watcher, _ []*store, left *store) { hear(w, left, fork) }},
		"a second store does":     {before: func(w *Watcher, own []*store, _ *store) { hear(w, own[1], fork) }, used: true},
		"another query node does": {before: func(w *Watcher, _ []*store, _ *store) { w.takeOver(map[int]memory{0: {history: 2, root: 1}}, nil) }, used: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w, own, left := watcherOfFour()
				for _, s := range own[1:] {
					w.take(s, report{}, monotonic.Now(), io.EOF)
				}
				hear(w, own[0], fork)
				require.Equal(t, loneFork, own[0].replicas[0].Problem)
				c.before(w, own, left)
				hear(w, own[0], fork)
				require.Equal(t, c.used, own[0].replicas[0].Serving)
			})
		})
	}
}

func TestASplitIsNotTakenForAFork(t *testing.T) {
	ancestors := func(histories ...uint64) (packed []byte) {
		for _, history := range histories {
			packed = binary.LittleEndian.AppendUint64(packed, history)
		}
		return packed
	}
	for name, c := range map[string]struct {
		shard     int
		ancestors []byte
		parent    uint64 // the history of shard 0, if the node knows it
		fork      bool
	}{
		"a child":                          {shard: 1, ancestors: ancestors(1)},
		"a grandchild":                     {shard: 2, ancestors: ancestors(1, 5)},
		"a child that was recovered":       {shard: 1, ancestors: ancestors(1, 5), parent: 1, fork: true},
		"a child of a fork":                {shard: 1, ancestors: ancestors(1, 2), fork: true},
		"a child of a fork that is known":  {shard: 1, ancestors: ancestors(1, 2), parent: 2},
		"a child from before a known fork": {shard: 1, ancestors: ancestors(1), parent: 2},
	} {
		w, _, _ := watcherOfFour()
		w.makeRecords(3)
		for parent := range 2 {
			half := w.Layout().Range(parent)
			half.First += (half.Last - half.First) / 2
			w.setLayout(w.Layout().With(topology.Birth{Parent: parent, Child: parent + 1, Range: half}))
		}
		w.shards[0].history = c.parent
		require.Equal(t, c.fork, w.isUnconfirmedFork(Replica{Shard: c.shard, History: 9, Root: 1, Ancestors: string(c.ancestors)}), name)
	}
}

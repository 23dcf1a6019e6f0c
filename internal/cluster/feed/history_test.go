package feed

import (
	"io"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/test/known"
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

// One of the shard's own stores serves a fork, with a quorum of stores that the shard has left. The other two have the writes, and are out of reach.
func TestKnownANewNodeBelievesNoLoneStoreWithAFork(t *testing.T) {
	var read bool
	bubble.Test(t, func(t *testing.T) {
		w, own, _ := watcherOfFour()
		for _, s := range own[1:] {
			w.take(s, report{}, monotonic.Now(), io.EOF)
		}
		w.take(own[0], report{replicas: []Replica{{History: 2, Root: 1, Progress: Progress{Serving: true, SafeTime: 1000}}}}, monotonic.Now(), nil)
		read = own[0].replicas[0].Serving
	})
	known.Bug(t, "HX3", func(t known.T) { require.False(t, read, "the fork is read") })
}

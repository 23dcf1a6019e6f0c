package feed

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/test/known"
)

// leftAlone has the query node lose all stores but the first, 5 s after that one's last entry. It returns
// the seal of that moment. before runs while all is well, and after once they are lost.
func leftAlone(t *testing.T, before, after func(*Watcher, []*fakeStore)) (w *Watcher, seal int64) {
	now := time.Now().UnixMilli()
	p := Progress{Serving: true, SafeTime: now, Seal: now - 3_600_000, HiddenBefore: now - 30*24*3_600_000}
	w, stores := watch(t, time.Now, p, p, p)
	stores[0].change(func() { stores[0].ceiling = p.Seal + 5000 })
	before(w, stores)
	time.Sleep(2 * pollTime)
	stores[1].server.Close()
	stores[2].server.Close()
	stores[0].change(func() { stores[0].progress.Lag = 5000 })
	after(w, stores)
	time.Sleep(5 * time.Second)
	return w, p.Seal
}

func nothing(*Watcher, []*fakeStore) {}

// strangerPolls has a query node that is in no topology poll a store.
func strangerPolls(t *testing.T, store int) func(*Watcher, []*fakeStore) {
	return func(_ *Watcher, stores []*fakeStore) {
		_, err := stores[store].Serve(t.Context(), "query-9", poll{}.encode())
		require.NoError(t, err)
	}
}

func coverAcross(t *testing.T, w *Watcher, seal int64) error {
	_, _, err := w.Cover(t.Context(), seal-1000, seal+1000, seal+1000)
	return err
}

func TestALoneReplicaReckonsWithAQueryNodeThatOnlyItsStoreKnows(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, seal := leftAlone(t, nothing, nothing)
		require.NoError(t, coverAcross(t, w, seal))
	})
	bubble.Test(t, func(t *testing.T) {
		w, seal := leftAlone(t, strangerPolls(t, 0), nothing)
		require.ErrorContains(t, coverAcross(t, w, seal), "may since have sealed")
	})
}

// besideSilentNode has the stores hear one last poll from another query node. Then some
// are lost, and the others' seal moves on. It returns the seal of that poll.
func besideSilentNode(t *testing.T, knows []string, lost int) (w *Watcher, seal int64) {
	p := Progress{Serving: true, SafeTime: 9000, Seal: 5000}
	w, stores := watch(t, time.Now, p, p, p)
	for _, s := range stores {
		_, err := s.Serve(t.Context(), "query-9", poll{knows: knows, learned: p.Seal}.encode())
		require.NoError(t, err)
	}
	for _, s := range stores[:lost] {
		s.server.Close()
	}
	time.Sleep(Lease)
	for _, s := range stores {
		s.change(func() { s.progress.Seal++ })
	}
	return w, p.Seal
}

// The silent node may be cut off with the lost store, and take itself for the only query node.
func TestANewNodeHoldsItsSealBackForOneThatHasNotHeardOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		knows []string
		lost  int
		holds bool
	}{
		"it is new, and a store is lost": {lost: 1, holds: true},
		"it has only restarted":          {knows: []string{"query-0"}, lost: 1},
		"every store can tell of it":     {},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w, seal := besideSilentNode(t, c.knows, c.lost)
				time.Sleep(mostBehind)
				require.Equal(t, c.holds, w.View().Seal == seal)
				time.Sleep(10 * time.Second)
				require.Greater(t, w.View().Seal, seal)
			})
		})
	}
}

func TestANodeTellsTheStoresWhomItReckonsWith(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := Progress{Serving: true, SafeTime: 9000, Seal: 5000}
		_, stores := watch(t, time.Now, p, p, p)
		for _, want := range []int64{p.Seal, math.MaxInt64} {
			time.Sleep(3 * pollTime)
			reply, err := stores[0].Serve(t.Context(), "query-9", poll{}.encode())
			require.NoError(t, err)
			r, err := decodeReport(reply)
			require.NoError(t, err)
			require.Equal(t, want, r.mostSeal)
		}
	})
}

// addedLate has the stores hear one last poll from another query node. A minute later the
// first store is lost, and this node starts. It returns the seal of that poll, which the stores have passed.
func addedLate(t *testing.T, other string, knows []string) (w *Watcher, seal int64) {
	p := Progress{Serving: true, SafeTime: 9000, Seal: 5001}
	stores, start := fakeStores(t, 2, p, p, p)
	for _, s := range stores {
		_, err := s.Serve(t.Context(), other, poll{knows: knows, learned: 5000}.encode())
		require.NoError(t, err)
	}
	time.Sleep(time.Minute)
	stores[0].server.Close()
	return start(time.Now), 5000
}

// The other node may have kept the first store, and be cut off with it now.
func TestANewNodeIsNotContradictedAfterACutInTwoStages(t *testing.T) {
	for name, c := range map[string]struct {
		other string
		knows []string
		holds bool
	}{
		"it is new":                   {other: "query-1", holds: true},
		"it has only restarted":       {other: "query-1", knows: []string{"query-0"}},
		"the other node was replaced": {other: "query-9"},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w, seal := addedLate(t, c.other, c.knows)
				time.Sleep(mostBehind)
				require.Equal(t, c.holds, w.View().Seal == seal)
				time.Sleep(10 * time.Second)
				require.Greater(t, w.View().Seal, seal)
			})
		})
	}
}

// The other node is cut off with the first store, and the rest have restarted since they last heard from it.
func TestKnownANewNodeCanBeContradictedIfNoStoreRemembersTheOld(t *testing.T) {
	var reported int64
	p := Progress{Serving: true, SafeTime: 9000, Seal: 5001}
	bubble.Test(t, func(t *testing.T) {
		stores, start := fakeStores(t, 2, p, p, p)
		_, err := stores[0].Serve(t.Context(), "query-1", poll{learned: p.Seal - 1}.encode())
		require.NoError(t, err)
		stores[0].server.Close()
		w := start(time.Now)
		time.Sleep(5 * time.Second)
		reported = w.View().Seal
	})
	known.Bug(t, "H14", func(t known.T) { require.Less(t, reported, p.Seal) })
}

// The others may be dead, or may have been cut off and have reported a later seal.
func TestKnownTheLastReplicaRefusesARangeAcrossTheSealIfAQueryNodeIsDown(t *testing.T) {
	var err error
	bubble.Test(t, func(t *testing.T) {
		w, seal := leftAlone(t, func(w *Watcher, _ []*fakeStore) {
			two, err := topology.New(3, 2)
			require.NoError(t, err)
			w.SetTopology(two)
		}, nothing)
		err = coverAcross(t, w, seal)
	})
	known.Bug(t, "Q18", func(t known.T) { require.NoError(t, err) })
}

// It cannot tell the cut from two dead zones, where it must answer.
func TestKnownANodeThatIsCutOffWithAZoneMissesWhatTheOthersDo(t *testing.T) {
	var late, old error
	var shown int64
	var retained Demand
	bubble.Test(t, func(t *testing.T) {
		at := time.Now().Add(-10 * time.Minute).UnixMilli()
		w, seal := leftAlone(t, nothing, func(_ *Watcher, stores []*fakeStore) {
			for _, s := range stores[1:] {
				s.change(func() {
					s.progress.SafeTime, s.progress.HiddenBefore = s.progress.SafeTime+1000, s.progress.Seal
					s.changes = Changes{{MinT: at, MaxT: at, Stamp: s.progress.SafeTime}}
				})
			}
		})
		_, _, late = w.Cover(t.Context(), at, at, at)
		_, retained, old = w.Cover(t.Context(), seal-2, seal-1, seal-1)
		shown = seal
	})
	t.Run("a late write", func(t *testing.T) {
		known.Bug(t, "A7", func(t known.T) { require.Error(t, late) })
	})
	t.Run("a shorter retention", func(t *testing.T) {
		known.Bug(t, "H12", func(t known.T) { require.True(t, old != nil || retained.HiddenBefore == shown) })
	})
}

package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// leftAlone has the query node lose all stores but the first, 5 s after that one's last entry. It returns
// the seal of that moment. before runs while all is well, and after once they are lost.
func leftAlone(t *testing.T, before, after func(*Watcher, []*fakeStore)) (w *Watcher, seal int64) {
	now := time.Now().UnixMilli()
	p := Progress{Serving: true, SafeTime: now, Seal: now - 3_600_000, HiddenBefore: now - 30*24*3_600_000}
	w, stores := watch(t, time.Now, p, p, p)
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

func TestTheLastReplicaAnswersARangeAcrossTheSealWhileAQueryNodeIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, seal := leftAlone(t, func(w *Watcher, _ []*fakeStore) {
			two, err := topology.New(3, 2)
			require.NoError(t, err)
			w.SetTopology(two)
		}, nothing)
		require.Equal(t, []string{"query-1"}, w.SilentQueryNodes())
		_, _, err := w.Cover(t.Context(), seal-1000, seal+1000, seal+1000)
		require.NoError(t, err)
	})
}

// It cannot tell the cut from two dead zones, where it must answer. The late write is not yet due, and the rest is outside the new retention.
func TestANodeThatIsCutOffWithAZoneAnswersByWhatItLastHeard(t *testing.T) {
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
	require.NoError(t, late)
	require.NoError(t, old)
	require.Less(t, retained.HiddenBefore, shown)
}

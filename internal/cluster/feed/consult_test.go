package feed

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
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

// HV1. query-0 reaches only store-0, which misses the writes, and then goes on with two old disks.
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
		time.Sleep(2*Lease + reportDelay)
		require.True(t, w.Ready())
	})
}

func TestANodeTakesOverOnlyALaterMemory(t *testing.T) {
	of := func(history uint64, l Timeline, left ...uint64) memory { return memory{history, 1, l, "", left} }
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
			w.recalled, w.witnessed[0] = map[int]memory{0: c.own}, c.own
			w.takeOver(map[int]memory{0: c.theirs})
			require.Equal(t, []memory{c.want}, w.memories())
		})
	}
}

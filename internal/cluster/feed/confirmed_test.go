package feed

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/test/known"
)

func TestANodeHoldsReplicasToAReceiptThatNoReportHasShown(t *testing.T) {
	for name, c := range map[string]struct {
		later Timeline
		lost  bool
	}{
		"the replica lags":               {later: Timeline{{1, 7}}},
		"the log has gone on":            {later: Timeline{{1, 9}, {2, 1}}},
		"it has gone on from the report": {later: Timeline{{1, 5}, {2, 1}}, lost: true},
		"it lacks only the last write":   {later: Timeline{{1, 8}, {2, 1}}, lost: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w, own, _ := watcherOfFour()
				for _, s := range own {
					hearLog(w, s, Timeline{{1, 5}})
				}
				w.usedAt = time.Now()
				require.True(t, w.Follows(t.Context(), 0, 1, 9))
				time.Sleep(2 * Lease)
				hearLog(w, own[0], c.later)
				require.Equal(t, c.lost, w.Loss() != nil)
				require.Equal(t, !c.lost, own[0].replicas[0].Serving)
			})
		})
	}
}

func TestAReceiptOutlastsACleanStop(t *testing.T) {
	for down, want := range []uint64{9, 9, 5} {
		bubble.Test(t, func(t *testing.T) {
			path, p := filepath.Join(t.TempDir(), MemoryFile), Progress{Serving: true, SafeTime: 1000}
			stores, start := fakeStoresOf(t, path, 1, p, p, p)
			commit := func(entries uint64) {
				for _, s := range stores {
					s.change(func() { s.history, s.timeline = 1, Timeline{{1, entries}} })
				}
			}
			commit(5)
			w := start(time.Now)
			time.Sleep(2*Lease + pollTime/4)
			commit(9)
			require.True(t, w.Follows(t.Context(), 0, 1, 9))
			for _, s := range stores[:down] {
				s.server.Close()
			}
			began := time.Now()
			w.Close()
			require.Less(t, time.Since(began), pollTime)
			require.Equal(t, Timeline{{1, want}}, recall(path, &topology.Topology{Cluster: w.cluster})[0].timeline, "%d stores are down", down)
		})
	}
}

func TestKnownAReceiptOutlastsAKill(t *testing.T) {
	var saved Timeline
	bubble.Test(t, func(t *testing.T) {
		w, own, _ := watcherOfFour()
		for _, s := range own {
			hearLog(w, s, Timeline{{1, 5}})
		}
		w.usedAt = time.Now()
		require.True(t, w.Follows(t.Context(), 0, 1, 9))
		saved = w.memories()[0].timeline
	})
	known.Bug(t, "SM1", func(t known.T) { require.Equal(t, Timeline{{1, 9}}, saved) })
}

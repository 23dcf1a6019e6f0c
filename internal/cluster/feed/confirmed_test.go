package feed

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/topology"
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

// The node dies before it has saved the file again. Its next process hears of a log that has gone on from somewhere.
func TestAReceiptOutlastsAKill(t *testing.T) {
	for name, c := range map[string]struct {
		acknowledged, later Timeline
		deleted, lost       bool
	}{
		"the log has it":                {acknowledged: Timeline{{1, 9}}, later: Timeline{{1, 9}, {3, 1}}},
		"the log lacks it":              {acknowledged: Timeline{{1, 9}}, later: Timeline{{1, 8}, {3, 1}}, lost: true},
		"the replicas lag":              {acknowledged: Timeline{{1, 7}, {2, 4}}, later: Timeline{{1, 6}}},
		"the log lacks a new era":       {acknowledged: Timeline{{1, 7}, {2, 4}}, later: Timeline{{1, 7}, {3, 1}}, lost: true},
		"an operator accepts that loss": {acknowledged: Timeline{{1, 9}}, later: Timeline{{1, 8}, {3, 1}}, deleted: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				shared, path, p := t.TempDir(), filepath.Join(t.TempDir(), MemoryFile), Progress{Serving: true, SafeTime: 1000}
				stores, start := fakeStoresOf(t, path, 1, p, p, p)
				commit := func(l Timeline) {
					for _, s := range stores {
						s.change(func() { s.history, s.timeline = 1, l })
					}
				}
				commit(Timeline{{1, 5}})
				w := start(time.Now)
				w.KeepReceipts(shared, path)
				time.Sleep(2*Lease + pollTime/4)
				saved, err := os.ReadFile(path)
				require.NoError(t, err)
				commit(c.acknowledged)
				end := c.acknowledged.End()
				for _, entries := range []uint64{end.Entries - 1, end.Entries} {
					require.True(t, w.Follows(t.Context(), 0, end.ID, entries))
				}
				w.Close()
				require.NoError(t, os.WriteFile(path, saved, 0o644))
				if c.deleted {
					require.NoError(t, os.Remove(path))
				}

				commit(c.later)
				w = start(time.Now)
				w.KeepReceipts(shared, path)
				time.Sleep(2 * Lease)
				require.Equal(t, c.lost, w.Loss() != nil)
			})
		})
	}
}

func TestTheLongestTimelineFitsItsSlotAndATornOneIsIgnored(t *testing.T) {
	known := shardRecord{history: math.MaxUint64}
	for id := range uint64(MostEras) {
		known.timeline = append(known.timeline, Era{id + 1, 1<<48 - 1})
	}
	var r receipts
	require.NoError(t, r.open(t.TempDir(), t.TempDir()))
	defer r.close()
	for _, shard := range []int{0, 1, 500} {
		r.note(shard, &known)
	}
	r.slots[slotBytes+100]++
	for shard, want := range map[int]Timeline{0: known.timeline, 1: nil, 2: nil, 500: known.timeline, 5000: nil} {
		_, l := r.read(shard)
		require.Equal(t, want, l, "shard %d", shard)
	}
}

func BenchmarkNoteAReceipt(b *testing.B) {
	known := shardRecord{history: 1, timeline: Timeline{{1, 1}}, confirmed: Era{1, 1}}
	var r receipts
	require.NoError(b, r.open(b.TempDir(), b.TempDir()))
	defer r.close()
	for b.Loop() {
		known.confirmed.Entries++
		r.note(0, &known)
	}
}

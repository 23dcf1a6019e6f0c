package shard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

func TestChangeLogCoversEveryWrite(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var log changeLog
	var all []Change
	stamp := epoch
	for range 3000 {
		stamp += random.Int64N(3) // some entries share a stamp
		backfill := random.IntN(4) == 0
		for range 3 {
			at := stamp - random.Int64N(24*hour)
			log.note(at, backfill)
			all = append(all, Change{MinT: at, Stamp: stamp, Backfill: backfill})
		}
		log.commit(stamp)
	}
	require.Len(t, log.kept, maxChanges)

	var e wire.Encoder
	log.encode(&e)
	var loaded changeLog
	loaded.decode(wire.NewDecoder(e.B))

	for _, since := range []int64{0, log.forgotten, log.forgotten + 1, stamp - 100, stamp} {
		changes := log.since(since)
		require.Equal(t, changes, loaded.since(since))
		for _, w := range all {
			covers := func(s Change) bool {
				return s.MinT <= w.MinT && w.MinT <= s.MaxT && s.Stamp >= w.Stamp && (s.Backfill || !w.Backfill)
			}
			if w.Stamp >= since && !slices.ContainsFunc(changes, covers) {
				t.Fatalf("since %d: nothing covers %+v", since, w)
			}
		}
	}
	require.Empty(t, log.since(stamp+1))
}

func TestLateSenderLeavesTheTimeBetweenAlone(t *testing.T) {
	var log changeLog
	for stamp := epoch; stamp <= epoch+10*minute; stamp += tick {
		log.note(stamp, false)
		log.note(stamp-20*minute, false)
		log.commit(stamp)
	}
	var covered int64
	for _, change := range log.since(epoch + 10*minute - second) {
		covered += change.MaxT - change.MinT
	}
	require.LessOrEqual(t, covered, int64(4*writeCellMillis))
}

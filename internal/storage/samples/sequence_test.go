package samples

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

func TestASequenceIsStoredWholeOnlyWhereTheSeriesHasNothing(t *testing.T) {
	random, db := rand.New(rand.NewPCG(8, 9)), openTest(t, t.TempDir(), Options{})
	var log []loggedSample
	stored := 0
	for index := uint64(1); index <= 150; index++ {
		db.BeginEntry(index)
		for range 3 {
			series, at := random.IntN(6), 1+random.Int64N(100_000)
			id, isNew := put(t, db, series, at, random.IntN(4) == 0)
			if isNew {
				log = append(log, loggedSample{index, id, at})
			}
			var times []int64
			var values []float64
			for range 1 + random.IntN(40) {
				at += pick[int64](random, 1, 15, 15, 15, 15, 15, 500) // so that later ones fit in its gaps
				times, values = append(times, at), append(values, float64(at))
			}
			c := chunk.Chunk{MinT: times[0], MaxT: at, Data: chunk.Encode(nil, times, values)}
			isFree := !slices.ContainsFunc(log, func(s loggedSample) bool { return s.id == id && c.MinT <= s.at && s.at <= c.MaxT })
			whole, err := db.AppendSequence(id, c, len(times))
			require.NoError(t, err)
			require.Equal(t, isFree, whole)
			clear(c.Data)
			for _, at := range times {
				if whole {
					log, stored = append(log, loggedSample{index, id, at}), stored+1
				}
			}
		}
		if random.IntN(25) == 0 {
			checkpoint(t, db, int(index))
			require.NoError(t, db.compact(t.Context()))
		}
		from := random.Int64N(100_000)
		checkPin(t, db, log, max(1, index-min(index, random.Uint64N(10))), from, from+random.Int64N(50_000))
	}
	require.Greater(t, stored, 1500)
}

func TestAHeadWithHistoryIsCutSoonButNotAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		db := openTest(t, t.TempDir(), Options{})
		id, _ := put(t, db, 0, 0, false)
		times := make([]int64, minCutSamples)
		for i := range times {
			times[i] = int64(1 + i)
		}
		stored, err := db.AppendSequence(id, chunk.Chunk{MinT: 1, MaxT: minCutSamples, Data: chunk.Encode(nil, times, make([]float64, len(times)))}, len(times))
		require.NoError(t, err)
		require.True(t, stored)
		require.False(t, db.Due())
		time.Sleep(burstWait)
		require.True(t, db.Due())
	})
}

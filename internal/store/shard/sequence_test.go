package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// As in TestRowsAreAppliedAsTheirRecordsWouldBe, the twin gets each sample as a record of its own.
func TestSequencesAreAppliedAsTheirRecordsWouldBe(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			limits := testLimits
			limits.MaxSeries, limits.ClusterVersion = 20, version.Newest // Before version 4, a leader unpacks sequences.
			random, l, twin := rand.New(rand.NewPCG(seed, 1)), newLeader(t, limits), found(t, limits)
			for range 120 {
				l.wait(second * random.Int64N(4))
				origin := write.Origin{Backfill: random.IntN(10) > 0, After: l.now - []int64{0, 0, 0, 0, 10 * minute}[random.IntN(5)]}
				entry, _, err := l.prepare(someHistory(random, l.now), origin)
				require.NoError(t, err)
				l.commit(entry)
			}
			again, stored := found(t, limits), 0
			for _, e := range l.log {
				got, err := again.Apply(e)
				require.NoError(t, err)
				want, err := twin.Apply(withSenders(e))
				require.NoError(t, err)
				require.Equal(t, want, got, "entry %d", e.Index)
				require.Equal(t, twin.shownHash.Load(), again.shownHash.Load())
				require.Equal(t, twin.changes.Since(0), again.changes.Since(0))
				require.Equal(t, twin.db.Stats().ActiveSeries, again.db.Stats().ActiveSeries)
				if stored += got.(outcome).stored; random.IntN(60) == 0 {
					checkpoint(t, again)
				}
			}
			require.Greater(t, stored, 5000)
			require.Equal(t, contents(t, twin), contents(t, again))
		})
	}
}

// someHistory returns a batch whose sequences often overlap earlier ones, or cross some bound.
func someHistory(random *rand.Rand, now int64) []byte {
	var batch write.RecordWriter
	for range 1 + random.IntN(4) {
		at := now - now%minute + []int64{-49 * hour, -48*hour - 10*minute, -15 * minute, 0, -random.Int64N(47) * hour, -random.Int64N(47) * hour}[random.IntN(6)]
		first, step := float(fmt.Sprint("m", random.IntN(30)), at, 0), []int64{15 * second, 15 * second, 7 * minute}[random.IntN(3)]
		if random.IntN(10) == 0 {
			first = buckets("m0", at+minute, 1)
		}
		batch.Write(&first)
		for range 1 + random.IntN(2) {
			var times []int64
			var values []float64
			for range 1 + random.IntN(80) {
				at += step
				times, values = append(times, at), append(values, float64(min(random.IntN(50), 1)))
			}
			batch.WriteSequence(times, values)
		}
		if random.IntN(3) == 0 {
			batch.Write(&write.Record{T: at + 1, F: 2})
		}
	}
	return batch.B
}

func TestALeaderTakesNoSequenceThatIsDamagedOrHasNoSeries(t *testing.T) {
	l, random := newestLeader(t), rand.New(rand.NewPCG(2, 3))
	var batch write.RecordWriter
	batch.WriteSequence([]int64{l.now - 2, l.now - 1}, []float64{1, 2})
	_, _, err := l.prepare(batch.B, write.Origin{Backfill: true, After: l.now})
	require.Error(t, err)
	for range 300 {
		damaged := someHistory(random, l.now)
		damaged[random.IntN(len(damaged))] ^= 1 << random.IntN(8)
		if entry, unknown, err := l.prepare(damaged, write.Origin{Backfill: true, After: l.now}); err == nil && len(unknown) == 0 {
			l.commit(entry)
		}
	}
}

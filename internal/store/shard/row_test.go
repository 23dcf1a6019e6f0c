package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
)

// A record with a sender is in no row, and SomeSender changes nothing else. So a twin that gets such records applies each by itself.
func TestRowsAreAppliedAsTheirRecordsWouldBe(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			limits := testLimits
			limits.MaxSeries, limits.ClusterVersion = 40, []version.Cluster{version.Oldest, version.Newest}[seed%2]
			random, l, twin := rand.New(rand.NewPCG(seed, 0)), newLeader(t, limits), found(t, limits)
			var delayed [][]byte
			for range 600 {
				l.wait(second * random.Int64N(4))
				if random.IntN(30) == 0 {
					l.delete(fmt.Sprintf("m%d_.*", random.IntN(targets)))
				}
				delayed = append(delayed, l.entry(random.IntN(6) == 0, someScrapes(random, l.now)...))
				if i := len(delayed) - 1; random.IntN(10) > 0 {
					l.commit(delayed[i])
				} else {
					l.commit(delayed[max(0, i-random.IntN(30))])
				}
			}
			again := found(t, limits)
			for _, e := range l.log {
				got, err := again.Apply(e)
				require.NoError(t, err)
				want, err := twin.Apply(withSenders(e))
				require.NoError(t, err)
				require.Equal(t, want, got, "entry %d", e.Index)
				require.Equal(t, twin.shownHash.Load(), again.shownHash.Load())
				require.Equal(t, twin.changes.Since(0), again.changes.Since(0))
				require.Equal(t, twin.db.Stats().ActiveSeries, again.db.Stats().ActiveSeries)
			}
			require.Equal(t, contents(t, twin), contents(t, again))
			if limits.ClusterVersion >= version.V4 { // Before that, the state says which series have senders.
				require.Equal(t, stateText(t, twin), stateText(t, again))
			}
		})
	}
}

// Each sample here is the newest of an active series, which is all that AppendRow asks.
func TestRowsAreLeftToAdmitInItsRareCases(t *testing.T) {
	t.Run("behind a tombstone", func(t *testing.T) {
		l := newestLeader(t)
		require.Empty(t, l.write(float("a", epoch, 1)))
		l.wait(second)
		l.delete("a")
		l.wait(second)
		require.Empty(t, l.backfill(float("a", epoch-2, 1)))
		require.Equal(t, []write.Refusal{{Record: 0, Reason: write.Deleted}}, l.write(float("a", epoch, 1)))
	})
	t.Run("delayed since before a limit had room", func(t *testing.T) {
		limits := testLimits
		limits.MaxSeries = 1
		l := newLeader(t, limits)
		require.Empty(t, l.write(float("a", epoch, 1)))
		delayed := l.entry(false, float("a", epoch+1, 1))
		require.NotEmpty(t, l.write(float("b", epoch, 1)))
		l.change(func(s *settings.Settings) { s.MaxSeries = 100 })
		require.True(t, l.commit(delayed).receipt.Again)
	})
	t.Run("but for being idle", func(t *testing.T) {
		l := newLeader(t, testLimits)
		require.Empty(t, l.write(float("a", l.now, 1)))
		l.wait(2*minute + second)
		require.Zero(t, l.db.Stats().ActiveSeries)
		require.Empty(t, l.write(float("a", l.now, 1)))
		require.Equal(t, 1, l.db.Stats().ActiveSeries)
	})
	t.Run("a backfill of history", func(t *testing.T) {
		limits := testLimits
		limits.LateWindow = time.Hour
		l := newLeader(t, limits)
		require.Empty(t, l.backfill(float("a", epoch-minute+second, 1)))
		require.Equal(t, 1, l.db.Stats().ActiveSeries)
		l.wait(minute + second)
		require.Empty(t, l.backfill(float("a", epoch-minute+2*second, 1)))
		l.wait(minute + second)
		require.Zero(t, l.db.Stats().ActiveSeries)
	})
}

const targets = 8

// someScrapes returns those of a few targets. Each target keeps near some bound on times, and some fall idle now and then.
func someScrapes(random *rand.Rand, now int64) (records []write.Record) {
	offsets := [targets]int64{0, 0, 0, -10 * second, -30 * second, -30 * second, -3 * minute, write.MaxAhead.Milliseconds()}
	for range 1 + random.IntN(4) {
		target := random.Int64N(targets)
		if target == now/(3*minute)%targets {
			continue
		}
		at := now + offsets[target] + random.Int64N(3) - 1
		if random.IntN(4) == 0 {
			at -= []int64{5 * second, 20 * second, 49 * hour}[random.IntN(3)]
		}
		for i := 0; i < 8; i += 1 + random.IntN(2) {
			name := fmt.Sprintf("m%d_%d", target, i)
			record := float(name, at, float64(random.IntN(2)))
			if random.IntN(100) == 0 {
				record = buckets(name, at, 1)
			}
			if records = append(records, record); random.IntN(50) == 0 {
				records = append(records, write.Record{T: at + 1, F: 1})
			}
		}
	}
	return records
}

func withSenders(e replica.Entry) replica.Entry {
	d := wire.NewDecoder(e.Data)
	if decodeHeader(d).kind != kindSamples {
		return e
	}
	var w write.RecordWriter
	w.B = append(w.B, e.Data[:len(e.Data)-len(d.B)]...)
	reader := write.NewRecordReader(d.B)
	defer reader.Release()
	for records := reader.Next(); len(records) > 0; records = reader.Next() {
		for _, r := range records {
			r.Sender = write.SomeSender
			w.Write(&r)
		}
	}
	e.Data = w.B
	return e
}

func stateText(t *testing.T, m *Machine) string {
	state, err := decodeState(m.encodeState())
	require.NoError(t, err)
	if deletion := state.LastDeletion; deletion != nil {
		deletion.Purging = false // Each replica purges in its own time.
	}
	return prototext.Format(state)
}

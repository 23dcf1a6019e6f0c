package shard

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
)

// A logOfV1 is a shard's log as release 0.1.0 wrote it, with hashes of what that release made of it.
type logOfV1 struct {
	Entries                      []replica.Entry
	Refusals, Samples, Elections string
}

func hashOf(v any) string { return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, v))) }

// logsOfV1 returns logs of HA groups by name. Their senders have faults, and in two the shard runs out of memory for elections.
func logsOfV1(t *testing.T) (logs map[string]logOfV1) {
	file, err := os.Open("testdata/ha-logs-0.1.0.json.zst")
	require.NoError(t, err)
	defer file.Close()
	text, err := zstd.NewReader(file)
	require.NoError(t, err)
	defer text.Close()
	require.NoError(t, json.NewDecoder(text).Decode(&logs))
	require.NotEmpty(t, logs)
	return logs
}

func TestLogsOfVersion1ReplayAsThatReleaseAppliedThem(t *testing.T) {
	for name, log := range logsOfV1(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := found(t, testLimits)
			var refusals [][]write.Refusal
			for i, e := range log.Entries {
				if i%7 == 0 { // The entry fails after its last record, and is applied again.
					broken := e
					broken.Data = append(slices.Clone(e.Data), 0)
					_, err := m.Apply(broken)
					require.Error(t, err)
				}
				result, err := m.Apply(e)
				require.NoError(t, err)
				refusals = append(refusals, result.(outcome).receipt.Refusals)
				if i == len(log.Entries)/2 {
					checkpoint(t, m)
					require.NoError(t, m.load())
				}
			}
			var elections wire.Encoder
			m.elections.Encode(&elections)
			require.Equal(t, log.Refusals, hashOf(refusals))
			require.Equal(t, log.Samples, hashOf(contents(t, m)))
			require.Equal(t, log.Elections, hashOf(elections.B))
		})
	}
}

// upgradedPair returns a shard on which version 1 has stored x and y from sender a, every 15 s for a minute.
// It has dropped those of b, which came 2 s later, and holds b's stale marker for y at 62 s.
func upgradedPair(t *testing.T) *leader {
	l := &leader{Machine: found(t, testLimits), t: t}
	for _, e := range logsOfV1(t)["a steady pair"].Entries {
		_, err := l.Apply(e)
		require.NoError(t, err)
		l.now = e.Stamp
	}
	return l
}

func fromPair(sender, name string, at int64, v float64) write.Record {
	record := float(name, epoch+at*second, v)
	record.Sender = write.SenderOf("pair", sender)
	return record
}

func TestAStandbysBacklogIsNotStoredBesideWhatVersion1Stored(t *testing.T) {
	l := upgradedPair(t)
	standby := []write.Refusal{{Reason: write.Standby}}
	require.Equal(t, standby, l.write(fromPair("b", "x", 17, 1)))
	require.Equal(t, standby, l.write(fromPair("b", "x", 62, 1)))
	require.Empty(t, l.write(fromPair("a", "x", 60, 1)), "a resend")
	require.Empty(t, l.write(fromPair("b", "x", 77, 1)), "later times are for the rulings to decide")
	require.Empty(t, l.write(fromPair("b", "new", 17, 1)))

	a, b := l.ruling.Book.State().Senders[uint64(write.SenderOf("pair", "a"))], l.ruling.Book.State().Senders[uint64(write.SenderOf("pair", "b"))]
	require.Less(t, a.Rank, b.Rank)
	require.True(t, a.Incumbent)
	require.False(t, b.Incumbent)
}

func TestAMarkerThatVersion1HeldIsSettled(t *testing.T) {
	l := upgradedPair(t)
	l.wait(minute)
	require.Contains(t, contents(t, l.Machine), fmt.Sprint("y@62000=", math.Float64frombits(value.StaleNaN)))

	l = upgradedPair(t)
	require.Empty(t, l.write(fromPair("a", "y", 75, 1)))
	l.wait(minute)
	require.NotContains(t, contents(t, l.Machine), "y@62000=NaN")
}

func TestElectionsAreDroppedOnceTheirSamplesAreSealed(t *testing.T) {
	l := upgradedPair(t)
	l.wait(25 * minute)
	require.False(t, l.elections.Empty())
	l.wait(10 * minute)
	require.True(t, l.elections.Empty())
}

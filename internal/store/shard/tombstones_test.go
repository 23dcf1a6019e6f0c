package shard

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

func newestLeader(t *testing.T) *leader {
	l := newLeader(t, testLimits)
	l.change(func(s *settings.Settings) { s.ClusterVersion = version.Newest })
	return l
}

func sampleOf(at int64, name string, others ...string) write.Record {
	return write.Record{Labels: samples.AppendKey(nil, labels.FromStrings(append(others, "__name__", name)...)), T: at, F: 1}
}

// verdict writes one sample, a moment after all that came before.
func (l *leader) verdict(r write.Record) write.Reason {
	l.now++
	receipt := l.commit(l.entry(false, r)).receipt
	require.False(l.t, receipt.Again)
	if len(receipt.Refusals) == 0 {
		return write.Accepted
	}
	return receipt.Refusals[0].Reason
}

func (l *leader) restart() {
	checkpoint(l.t.(*testing.T), l.Machine)
	require.NoError(l.t, l.Reload())
}

// The model has a tombstone for every deleted series, for ever. With little room the shard may refuse more, but never less.
func TestRemoteWriteIsRefusedUpToADeletedSeriesLastSample(t *testing.T) {
	usual := mostTombstones
	defer func() { mostTombstones = usual }()
	for seed := range uint64(12) {
		random, l, exact := rand.New(rand.NewPCG(seed, 0)), newestLeader(t), seed%2 == 0
		if mostTombstones = usual; !exact {
			mostTombstones = [levels]int{2, random.IntN(3), random.IntN(2), 1}
		}
		stored, deletedThrough, outlived := map[string]map[int64]bool{}, map[string]int64{}, map[string]bool{}
		refused := 0
		for range 400 {
			name, at := fmt.Sprint("m", random.IntN(8)), l.now/second*second+int64(random.IntN(50)-40)*second
			switch dice := random.IntN(40); {
			case dice < 2:
				l.delete(name + "|m0|m1")
				for _, name := range []string{name, "m0", "m1"} {
					for at := range stored[name] {
						deletedThrough[name] = max(deletedThrough[name], at)
					}
					delete(stored, name)
					delete(outlived, name)
				}
				continue
			case dice < 6:
				l.wait(3 * second)
				continue
			case dice == 6:
				l.restart()
				continue
			case dice < 10:
				l.now++
				require.Empty(t, l.backfill(sampleOf(at, name)))
			default:
				switch got := l.verdict(sampleOf(at, name)); {
				case stored[name][at]:
					require.Equal(t, write.Accepted, got, "seed %d: a duplicate", seed)
				case at <= l.seal.Through:
					require.Equal(t, write.Sealed, got, "seed %d", seed)
					continue
				case at <= deletedThrough[name]:
					require.Equal(t, write.Deleted, got, "seed %d", seed)
					refused++
					continue
				case got != write.Accepted:
					require.False(t, exact || outlived[name], "seed %d: refused for no reason", seed)
					continue
				}
			}
			if stored[name] == nil {
				stored[name], outlived[name] = map[int64]bool{}, len(deletedThrough) == 0
			}
			stored[name][at] = true
			for level, some := range l.tombstones.byHash {
				require.LessOrEqual(t, len(some), mostTombstones[level])
			}
		}
		require.Positive(t, refused)
		l.wait(5 * 60 * second)
		require.Empty(t, l.state().Tombstones, "the seal has passed them")
	}
}

func TestTheTombstonesOfAFloodSpareOtherMetricsJobsAndTenants(t *testing.T) {
	l := newestLeader(t)
	var flood []write.Record
	for i := range mostTombstones[ofSeries] + 100 {
		flood = append(flood, sampleOf(epoch, "flood", "job", "j", "token", fmt.Sprint("secret", i)))
	}
	require.Empty(t, l.write(flood...))
	require.EqualValues(t, len(flood), l.delete("flood"))
	l.restart()
	require.NotContains(t, string(l.encodeState()), "secret")
	l.now++
	require.Len(t, l.write(flood...), len(flood))
	require.Empty(t, contents(t, l.Machine))
	for _, other := range []write.Record{
		sampleOf(epoch, "other", "job", "j"), sampleOf(epoch, "flood", "job", "k"),
		sampleOf(epoch, "flood", "job", "j", tenant.StoredLabel, "b"), sampleOf(epoch+1, "flood", "job", "j"),
	} {
		require.Equal(t, write.Accepted, l.verdict(other), samples.KeyLabels(other.Labels))
	}
}

func TestATombstoneStopsEverySendersCopy(t *testing.T) {
	l := newestLeader(t)
	from := func(sender string) string {
		return pairs.SourceOf("", []labels.Label{{Name: "cluster", Value: "c"}}, []labels.Label{{Name: "__replica__", Value: sender}}).Value()
	}
	require.Empty(t, l.write(sampleOf(epoch, "a", "le", "1", pairs.StoredLabel, from("0"))))
	require.EqualValues(t, 1, l.delete("a"))
	for _, copied := range [][]string{{"le", "1", pairs.StoredLabel, from("1")}, {"le", "1.0", pairs.StoredLabel, from("1")}, {"le", "1e0", pairs.StoredLabel, from("1")}, {"le", "1"}} {
		require.Equal(t, write.Deleted, l.verdict(sampleOf(epoch-second, "a", copied...)))
		require.Equal(t, write.Accepted, l.verdict(sampleOf(epoch+second, "a", copied...)))
		require.Equal(t, write.Deleted, l.verdict(sampleOf(epoch, "a", copied...)), "though the series has begun again")
	}
}

// Replicas of release 0.3.0 would store the sample.
func TestAShardOfVersion3KeepsNoTombstones(t *testing.T) {
	l := newLeader(t, testLimits)
	require.Empty(t, l.write(sampleOf(epoch, "a")))
	_, entry := l.deletionOf("a", math.MinInt64, math.MaxInt64, math.MaxUint32)
	l.commit(entry)
	require.Empty(t, l.state().Tombstones)
	require.Equal(t, write.Accepted, l.verdict(sampleOf(epoch, "a")))
}

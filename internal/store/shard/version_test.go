package shard

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/test/known"
)

func TestAReplicaNoticesThatItHasAppliedAnEntryDifferently(t *testing.T) {
	l := newLeader(t, testLimits)
	require.Empty(t, l.write(float("a", epoch, 1)))
	require.NotEmpty(t, l.write(float("a", epoch+hour, 1)), "it is too new")
	disputed := l.applied
	l.wait(3 * second)

	for _, c := range []struct{ wallAhead, disagreements int64 }{{0, 0}, {2 * hour, 3}} {
		follower := found(t, testLimits)
		follower.config.Metrics = NewMetrics(nil)
		for _, e := range l.log {
			if e.Index == disputed {
				e.Wall += c.wallAhead // as if this build took newer samples
			}
			_, err := follower.Apply(e)
			require.NoError(t, err)
		}
		require.EqualValues(t, c.disagreements, testutil.ToFloat64(follower.config.Metrics.disagreements))
	}
}

// That happens if a node is rolled back just as the upgrade is finished.
func TestAReplicaStopsAtAnUpgradeThatItsBuildLacks(t *testing.T) {
	l := newLeader(t, testLimits)
	before, next := l.settings, l.settings
	next.Version, next.ClusterVersion = next.Version+1, version.Newest+1
	_, err := l.Apply(replica.Entry{Index: l.applied + 1, Stamp: l.now, Wall: l.now, Data: l.tickOffering(next)})
	require.ErrorContains(t, err, "run the newer release")
	require.Equal(t, before, l.settings)
	require.Equal(t, version.Oldest, l.Version())
}

// The node had answered `--finish` with a newer build, and was given this one before the entry came.
func TestKnownAStoreThatIsRolledBackDuringFinishGoesOn(t *testing.T) {
	l := newLeader(t, testLimits)
	next := l.settings
	next.Version, next.ClusterVersion = next.Version+1, version.Newest+1
	_, err := l.Apply(replica.Entry{Index: l.applied + 1, Stamp: l.now, Wall: l.now, Data: l.tickOffering(next)})
	known.Bug(t, "K49", func(t known.T) { require.NoError(t, err) })
}

func TestAReplicaNoticesThatItHasStoredAnotherSample(t *testing.T) {
	l := newLeader(t, testLimits)
	l.change(func(s *settings.Settings) { s.ClusterVersion = version.V3 })
	entryOf := func(r write.Record) []byte {
		var e wire.Encoder
		var batch write.RecordWriter
		l.header(write.Origin{After: l.now}).encode(&e)
		batch.Write(&r)
		return append(e.B, batch.B...)
	}
	// As if other builds read the entry so.
	readings := [][]byte{entryOf(float("a", epoch, 1)), entryOf(float("a", epoch, 2)), entryOf(float("a", epoch+1, 1))}
	require.Equal(t, 1, l.commit(readings[0]).stored)
	disputed := l.applied
	l.wait(second)
	for i, reading := range readings {
		follower := found(t, testLimits)
		for _, e := range l.log {
			if e.Index == disputed {
				e.Data = reading
			}
			_, err := follower.Apply(e)
			require.NoError(t, err)
		}
		require.EqualValues(t, min(i, 1), testutil.ToFloat64(follower.config.Metrics.disagreements))
	}
}

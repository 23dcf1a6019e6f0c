package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// One metric may have 70 active series. Its sender starts 20 a minute, so it has at most 40.
func TestABacklogPassesNoLimitThatItsSenderKeptTo(t *testing.T) {
	for name, pass := range map[string]func(*leader){
		"the cluster is down":      func(l *leader) { l.now += 10 * minute; l.wait(second) },
		"its end is not yet known": func(l *leader) { l.now += 10 * minute },
		"the sender is away":       func(l *leader) { l.wait(10 * minute) },
	} {
		t.Run(name, func(t *testing.T) {
			l := limitedAtV5(t, 140)
			l.change(func(s *settings.Settings) { s.LateWindow = time.Hour })
			l.wait(hour / 2)
			require.Empty(t, l.write(many("j", "m", 0, 20, l.now)...))
			began := l.now
			pass(l)
			for i := range 10 {
				require.Empty(t, l.write(many("j", "m", 20+20*i, 20, began+int64(i)*minute+second)...), i)
			}
			require.Empty(t, l.write(many("j", "m", 300, 10, l.now)...))
			require.Len(t, contents(t, l.Machine), 230)
		})
	}
}

func TestARunawayInABacklogIsStopped(t *testing.T) {
	l := limitedAtV5(t, 100)
	l.change(func(s *settings.Settings) { s.MaxSeriesPerJob = 20 })
	require.Empty(t, l.write(many("good", "m", 0, 10, l.now)...))
	l.now += 10 * minute
	l.wait(second)
	requireAdmits(t, 20+20, 50, samples.ActiveSeries, write.JobScope, l.write(many("bad", "m", 0, 50, epoch+minute)...))

	checkpoint(t, l.Machine)
	require.NoError(t, l.Close())
	l.Machine = open(t, l.config.Dir, l.settings)
	defer l.Close()
	require.Len(t, l.write(many("bad", "m", 50, 5, epoch+minute)...), 5, "a restart makes no room")
	require.Empty(t, l.write(many("good", "m", 10, 15, epoch+minute)...))
}

func TestDelayedCopyNeverBecomesABacklog(t *testing.T) {
	l := limitedAtV5(t, 2)
	require.Empty(t, l.write(many("j", "m", 0, 1, epoch)...))
	delayed := l.entry(false, many("j", "m", 1, 1, epoch)...)
	require.Len(t, l.commit(delayed).receipt.Refusals, 1)
	l.now += minute
	l.wait(second)
	require.True(t, l.commit(delayed).receipt.Again)
}

func limitedAtV5(t *testing.T, maxSeries int64) *leader {
	l := limitedTo(t, maxSeries)
	l.change(func(s *settings.Settings) { s.ClusterVersion = version.V5 })
	return l
}

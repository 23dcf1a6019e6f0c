package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/test/known"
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

func TestAJobThatStaysLateKeepsToItsLimitAndHoldsItsRoom(t *testing.T) {
	l := limitedAtV5(t, 100)
	l.change(func(s *settings.Settings) { s.LateWindow, s.MaxSeriesPerJob = time.Hour, 20 })
	l.wait(hour / 2)
	stored := 0
	for sent := 10; sent <= 100; sent += 10 {
		l.wait(minute)
		require.Empty(t, l.write(many("timely", "m", 0, 10, l.now)...))
		stored = sent - len(l.write(many("late", "n", 0, sent, l.now-10*minute)...))
	}
	require.LessOrEqual(t, stored, 20+10, "its limit, and those that have just begun")
	require.EqualValues(t, 10+20, l.db.Count(samples.ActiveSeries))
}

// The job has 40 series at any time, and may have 60.
func TestKnownSeriesThatEndedInAnOutageLeaveTheirRoom(t *testing.T) {
	l := limitedAtV5(t, 1000)
	l.change(func(s *settings.Settings) { s.LateWindow, s.MaxSeriesPerJob = time.Hour, 60 })
	l.wait(hour / 2)
	require.Empty(t, l.write(many("j", "m", 0, 40, l.now)...))
	l.now += 10 * minute
	l.wait(second)
	require.Empty(t, l.write(many("j", "m", 40, 40, l.now-5*minute)...))
	refused := l.write(many("j", "m", 40, 40, l.now)...)
	known.Bug(t, "YS2", func(t known.T) { require.Empty(t, refused) })
}

// Five tasks of 20 series take turns, each with the same labels every time. The job may have 50.
func backlogOfReturningSeries(t *testing.T, pass func(*leader)) (refused []write.Refusal) {
	l := limitedAtV5(t, 1000)
	l.change(func(s *settings.Settings) { s.LateWindow, s.MaxSeriesPerJob = time.Hour, 50 })
	l.wait(hour / 2)
	for task := range 5 {
		l.wait(3 * minute)
		require.Empty(t, l.write(many("j", "m", 20*task, 20, l.now)...))
	}
	began := l.now
	pass(l)
	for task := range 4 {
		refused = append(refused, l.write(many("j", "m", 20*task, 20, began+int64(task+1)*3*minute)...)...)
	}
	return refused
}

func TestSeriesThatReturnInAnOutagePassNoLimit(t *testing.T) {
	require.Empty(t, backlogOfReturningSeries(t, func(l *leader) { l.now += 15 * minute; l.wait(second) }))
}

func TestKnownSeriesThatReturnWhileTheirSenderIsAwayPassNoLimit(t *testing.T) {
	refused := backlogOfReturningSeries(t, func(l *leader) { l.wait(15 * minute) })
	known.Bug(t, "YZ2", func(t known.T) { require.Empty(t, refused) })
}

package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

// These are also the first four samples of a healthy pair that scrapes every ten minutes.
func TestKnownLoneSamplesOfBothSendersAreKept(t *testing.T) {
	s := newScene(t)
	for i, sender := range []string{"a", "b", "a"} {
		require.True(t, s.tell(sender, "i", "x", int64(i)*300))
	}
	known.Bug(t, "IX1", func(t known.T) {
		require.True(t, s.tell("b", "i", "x", 900), "its nearest neighbour is 5 minutes away")
	})
}

// One of the elected sender's queues is stuck. Dropping the standby's sample would lose it, if that queue never came back.
func TestKnownATargetsSeriesChangeHandsTogether(t *testing.T) {
	s := newScene(t)
	s.scrapes("stuck", 0, 60)
	s.scrapes("other", 0, 60)
	require.True(t, s.tell("a", "i", "other", 60))
	known.Bug(t, "I15", func(t known.T) { require.Equal(t, s.tell("b", "i", "other", 67), s.tell("b", "i", "stuck", 67)) })
}

func TestKnownACounterSurvivesClocksThatDiffer(t *testing.T) {
	s := newScene(t)
	for at := int64(0); at < 180; at += 15 {
		if at < 60 {
			s.write(reading{series: "x", instance: "i", sender: "a", t: at*second - hour, readAt: at + 30}.record()) // Its clock is 30 s slow.
		}
		s.write(reading{series: "x", instance: "i", sender: "b", t: (at+7)*second - hour, readAt: at + 7}.record())
	}
	var values []float64
	for _, p := range histories(t, []*leader{s.leader})["x@i"] {
		values = append(values, p.f)
	}
	require.Greater(t, len(values), 8)
	known.Bug(t, "I15", func(t known.T) { require.IsNonDecreasing(t, values) })
}

// The job is scraped every minute, and the standby's scrape fails. In a quick job this would be the end of a dead sender's series.
func TestKnownAStandbysFailedScrapeCutsNoHoleIntoANewJob(t *testing.T) {
	s := newScene(t)
	require.True(t, s.tell("a", "i", "x", 60))
	known.Bug(t, "I15", func(t known.T) { require.False(t, s.tell("b", "i", "x", -95)) })
}

func TestKnownAFloodOfJobsAndNamesLeavesRoom(t *testing.T) {
	l := limitedTo(t, 100)
	for i := range 200 {
		l.write(many(fmt.Sprint("job", i), fmt.Sprint("metric", i), 0, 1, l.now)...)
	}
	known.Bug(t, "I15", func(t known.T) { require.Empty(t, l.write(many("web", "up", 0, 1, l.now)...)) })
}

// It may as well be a version of a pod that came and went between two of the elected sender's scrapes, and would count twice.
func TestKnownASeriesThatOnlyTheStandbySawOnceIsKept(t *testing.T) {
	s := newScene(t)
	s.scrapes("up", 0, 60)
	known.Bug(t, "IX4", func(t known.T) { require.True(t, s.tell("b", "i", "brief", 52)) })
}

// Keeping the idle series' election instead would have the runaway's neighbours refused.
func TestKnownABacklogForAnIdleSeriesIsNotStoredTwice(t *testing.T) {
	l := leadersWith(t, 1, 1<<20)[0]
	start := l.now - 5*minute
	l.send("a", "x", start, start+15*second, start+30*second)
	l.wait(3 * minute)
	l.offer("a", many("runaway", "m", 0, 1500, l.now))
	l.wait(second)
	l.send("b", "x", start+3*second, start+18*second, start+33*second)
	known.Bug(t, "IX10", func(t known.T) { require.Len(t, l.stored("x"), 3) })
}

// If the standby waited again, a series that only it sees now and then would never be stored.
func TestKnownAStandbyWaitsForASeriesThatItOnceSawAlone(t *testing.T) {
	s := newScene(t)
	s.scrapes("up", 0, 300)
	require.False(t, s.tell("b", "i", "version", 52))
	require.False(t, s.tell("b", "i", "version", -67))
	known.Bug(t, "IX11", func(t known.T) { require.False(t, s.tell("b", "i", "version", 232)) })
}

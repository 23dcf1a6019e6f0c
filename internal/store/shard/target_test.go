package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/test/known"
)

// A scene is one shard, and samples of one job that are given in seconds after an hour ago.
type scene struct{ *leader }

func newScene(t *testing.T) scene {
	patient := testLimits
	patient.LateWindow = 10 * time.Hour
	return scene{newLeader(t, patient)}
}

// tell sends a sample, or a stale marker if the time is negative, and reports whether it is stored.
func (s scene) tell(sender, instance, series string, at int64) bool {
	r := reading{series: series, instance: instance, sender: sender, t: max(at, -at)*second - hour, readAt: 1, marker: at < 0}
	return len(s.write(r.record())) == 0
}

// scrapes has both senders scrape a series every 15 s, b 7 s after a.
func (s scene) scrapes(series string, from, to int64) {
	for at := from; at < to; at += 15 {
		s.tell("a", "i", series, at)
		s.tell("b", "i", series, at+7)
	}
}

func TestRanksFollowNames(t *testing.T) {
	for _, names := range [][2]string{{"a", "b"}, {"0", "1"}, {"first", "second"}, {"prometheus-k8s-0", "prometheus-k8s-1"}, {"eu-west-1a/0", "eu-west-1b/0"}} {
		for _, group := range []string{"eu", "us", "asia"} {
			require.True(t, write.SenderOf(group, names[0]).Outranks(write.SenderOf(group, names[1])), names)
		}
	}
}

func TestAStandbyStartsNoSeriesForOneReach(t *testing.T) {
	s := newScene(t)
	s.scrapes("up", 0, 300)
	require.False(t, s.tell("b", "i", "new", 112))
	require.False(t, s.tell("b", "i", "new", 127))
	require.True(t, s.tell("b", "i", "new", 142), "the better sender does not have it")

	require.False(t, s.tell("b", "i", "seldom", 112))
	require.False(t, s.tell("b", "i", "seldom", -127))
	for at := int64(157); at < 280; at += 45 {
		require.True(t, s.tell("b", "i", "seldom", at), "it waits only once")
		require.True(t, s.tell("b", "i", "seldom", -at-15))
	}

	require.False(t, s.tell("b", "other", "new", 112), "the better sender has the job, and may be about to scrape this target")
	require.True(t, s.tell("b", "other", "new", 142))
	require.True(t, s.tell("b", "other", "newer", 157), "the better sender does not have that target")
	require.True(t, s.tell("b", "i", "later", 322), "the better sender is overdue")
	require.True(t, s.tell("c", "i", "unrelated", 112), "it has no series in common with the others")

	s.tell("d", "i", "unrelated", 113)
	require.True(t, s.tell("c", "i", "of another pair", 127))

	foreign := reading{series: "foreign", instance: "i", sender: "b", t: 112*second - hour}.record()
	foreign.Group++
	require.Empty(t, s.write(foreign), "another group has a target of that name")
	require.Empty(t, s.backfill(reading{series: "imported", instance: "i", sender: "b", t: 112*second - hour}.record()))
}

// CY6.
func TestAStandbyWaitsForABetterSenderThatHasJustResumed(t *testing.T) {
	s := newScene(t)
	s.scrapes("old", 0, 90)
	require.True(t, s.tell("a", "i", "new", 113))
	require.False(t, s.tell("b", "i", "newer", 112))
}

// CY6. The pod that this one replaces is on another shard, where the better sender still has it.
func TestAStandbyWaitsWhereAShardHasOnlyOtherJobs(t *testing.T) {
	s := newScene(t)
	s.scrapes("up", 0, 900)
	require.False(t, s.tell("b", "small/new", "x", 112))
	require.False(t, s.tell("b", "small/new", "x", 127))
	require.True(t, s.tell("b", "small/new", "x", 142), "the better sender does not have it")
	require.True(t, s.tell("b", "small/newer", "x", 600), "the job is the standby's own")

	require.True(t, s.tell("a", "shared/old", "x", 100))
	require.False(t, s.tell("b", "shared/new", "x", 600), "the job's pods have been on other shards since")
	require.False(t, s.tell("b", "i", "job:x:sum", 600), "a rule's series waits too")

	require.False(t, s.tell("b", "slow/i", "x", 100))
	require.True(t, s.tell("b", "slow/i", "x", 160), "a job that is scraped less often loses one sample")
	require.True(t, s.tell("c", "unrelated/i", "x", 112))
	require.True(t, s.tell("b", "later/i", "x", 922), "the better sender is overdue")
}

// IU1. The shard's other job is scraped every five minutes, and this one every 10 s.
func TestAWaitEndsInTimeThoughItsFirstSenderHasGone(t *testing.T) {
	s := newScene(t)
	for at := int64(0); at < 2400; at += 300 {
		for i, sender := range []string{"a", "b", "c"} {
			s.tell(sender, "i", "up", at+int64(i))
		}
	}
	require.False(t, s.tell("b", "quick/i", "x", 2110))
	require.False(t, s.tell("c", "quick/i", "x", 2113))
	require.False(t, s.tell("c", "quick/i", "x", 2123))
	require.True(t, s.tell("c", "quick/i", "x", 2133))
}

// To this shard the standby is a lone sender, whose first samples must be kept.
func TestKnownAStandbyWaitsWhereAShardHasNothingOfTheGroup(t *testing.T) {
	s := newScene(t)
	known.Bug(t, "CY6", func(t known.T) { require.False(t, s.tell("b", "i", "new", 112)) })
}

func TestASenderThatCannotReachItsTargetHoldsNobodyUp(t *testing.T) {
	s := newScene(t)
	for at := int64(0); at < 300; at += 15 {
		require.Empty(t, s.write(reading{series: "up", instance: "i", sender: "a", t: at*second - hour}.record()))
		s.tell("b", "i", "up", at+7)
	}
	s.scrapes("scrape_duration_seconds", 0, 300)
	require.True(t, s.tell("b", "i", "new", 112))
}

func TestStepsAreOutagesIfTheTargetIsScrapedMoreOften(t *testing.T) {
	s := newScene(t)
	s.scrapes("up", 0, 90)
	for i, sender := range []string{"a", "b", "a", "b", "a", "b"} {
		require.True(t, s.tell(sender, "i", "lone", 600+int64(i)*300), i)
	}
}

func TestANewSeriesHasItsTargetsInterval(t *testing.T) {
	s := newScene(t)
	for at := int64(0); at < 300; at += 60 {
		s.tell("a", "i", "up", at)
		s.tell("b", "i", "up", at+40)
	}
	require.True(t, s.tell("a", "i", "new", 300))
	require.False(t, s.tell("b", "i", "new", 340))
	require.True(t, s.tell("a", "new", "up", 300))
	require.False(t, s.tell("b", "new", "up", 340), "and a new target its job's")
}

// The scrape at 60 s takes long, and so reads its counters after the standby's.
func TestASlowScrapeFillsNoHole(t *testing.T) {
	for interval, offset := range map[int64]int64{15: 6, 30: 20, 60: 45} {
		s := newScene(t)
		for at := int64(0); at < 5*interval; at += interval {
			s.tell("a", "i", "x", at)
			s.tell("b", "i", "x", at+offset)
		}
		require.True(t, s.tell("b", "i", "x", 5*interval+offset))
		require.False(t, s.tell("a", "i", "x", 5*interval), interval)
	}
}

func TestAStoredSampleIsNeverReportedAsDropped(t *testing.T) {
	s := newScene(t)
	require.True(t, s.tell("b", "i", "x", 25))
	require.True(t, s.tell("c", "i", "x", 12))
	s.tell("c", "i", "x", 72) // It shows the interval, by which its first sample is a duplicate.
	require.True(t, s.tell("c", "i", "x", 12))
}

func TestOneFailedScrapeCostsNoGraceForGood(t *testing.T) {
	s := newScene(t)
	for at := int64(0); at < 600; at += 15 {
		if at == 60 {
			s.tell("b", "i", "x", at+2)
			s.tell("a", "i", "x", -at)
			continue
		}
		s.tell("a", "i", "x", at)
		require.False(t, s.tell("b", "i", "x", at+2))
	}
	require.False(t, s.tell("b", "i", "x", 602), "it has only overtaken the elected sender's")
}

// The standby's scrape fails just before the series ends, and a third sender's marker comes long after.
func TestAHeldMarkerYieldsToTheFirstThatIsStored(t *testing.T) {
	s := newScene(t)
	s.scrapes("x", 0, 60)
	s.tell("a", "i", "x", 60)
	require.False(t, s.tell("b", "i", "x", -61))
	require.True(t, s.tell("a", "i", "x", -75))
	require.True(t, s.tell("c", "i", "x", -85))
	s.wait(minute)
	require.Len(t, contents(t, s.Machine), 7)
}

// A target may have an interval of its own, and so may one of its endpoints.
func TestAWaitLastsNoLongerThanItsOwnStepsAllow(t *testing.T) {
	for _, instance := range []string{"i", "other"} {
		s := newScene(t)
		for at := int64(0); at < 3000; at += 300 {
			s.tell("a", "i", "up", at)
			s.tell("b", "i", "up", at+7)
		}
		var stored []bool
		for at := int64(1000); at < 1060; at += 15 {
			stored = append(stored, s.tell("b", instance, "often", at))
		}
		require.Equal(t, []bool{false, false, true, true}, stored, instance)
	}
}

func TestASeriesThatTheBetterSenderNoLongerSeesWaitsOnlyOnce(t *testing.T) {
	s := newScene(t)
	s.scrapes("up", 0, 1200)
	require.True(t, s.tell("a", "i", "seldom", 60))
	require.True(t, s.tell("a", "i", "seldom", -75))
	for at := int64(157); at < 1000; at += 120 {
		require.Equal(t, at > 157, s.tell("b", "i", "seldom", at), at)
		s.tell("b", "i", "seldom", -at-15)
	}
	require.True(t, s.tell("a", "i", "seldom", 1080))
	require.True(t, s.tell("a", "i", "seldom", -1095))
	require.False(t, s.tell("b", "i", "seldom", 1177), "the better sender has had it again")
}

// Two servers shared a job's targets, and now each has its own.
func TestSendersThatNoLongerShareSeriesWaitForNobody(t *testing.T) {
	s := newScene(t)
	s.scrapes("up", 0, 60)
	for at := int64(60); at < 1500; at += 15 {
		s.tell("a", "i", "up", at)
		s.tell("b", "other", "up", at+7)
	}
	require.True(t, s.tell("b", "new", "up", 1492))
}

func TestStepsAreOutagesIfTheJobIsScrapedMoreOften(t *testing.T) {
	s := newScene(t)
	s.scrapes("up", 0, 90)
	for i, sender := range []string{"a", "b", "a", "b", "a", "b"} {
		require.True(t, s.tell(sender, "other", "lone", 600+int64(i)*300), i)
	}
}

// IX1.
func TestStepsAreOutagesIfTheGroupIsScrapedMoreOften(t *testing.T) {
	s := newScene(t)
	s.scrapes("up", 0, 90)
	for i, sender := range []string{"a", "b", "a", "b", "a", "b"} {
		require.True(t, s.tell(sender, "sparse/i", "lone", 600+int64(i)*300), i)
	}
	for n := range int64(6) {
		require.True(t, s.tell("a", "slow/i", "x", 100+n*400))
		require.Equal(t, n < 3, s.tell("b", "slow/i", "x", 140+n*400), "a slow job settles all the same")
	}
	require.True(t, s.tell("a", "slow/new", "x", 2500))
	require.False(t, s.tell("b", "slow/new", "x", 2540), "and then lends its own interval")
}

// IN2.
func TestAQuickJobDoesNotUnsettleANewOneWithALikelyInterval(t *testing.T) {
	for _, interval := range []int64{60, 120, 300} {
		s := newScene(t)
		s.scrapes("up", 0, 90)
		for n := range int64(8) {
			require.True(t, s.tell("a", "slow/i", "x", 100+n*interval))
			require.Equal(t, n == 0, s.tell("b", "slow/i", "x", 140+n*interval), "scrape %d at %d s", n, interval)
		}
	}
}

// IM2. Each sender went down before it could send a marker.
func TestOneLongStepOfThreeSendersIsNoInterval(t *testing.T) {
	s := newScene(t)
	for i, sender := range []string{"c", "b", "a"} {
		require.True(t, s.tell(sender, "i", "x", int64(i)*600))
	}
	require.True(t, s.tell("c", "i", "x", 3000), "its nearest neighbour is half an hour away")
}

func TestALargeGroupSettlesOnItsBestSender(t *testing.T) {
	for _, interval := range []int64{15, 60, 300} {
		for _, order := range []string{"abcde", "edcba", "hcafbgde"} {
			s := newScene(t)
			for n := range int64(12) {
				for i, sender := range order {
					stored := s.tell(string(sender), "i", "x", n*interval+int64(i)*interval/int64(len(order)))
					require.True(t, n < 7 || stored == (sender == 'a'), "%c of %s, in scrape %d at %d s", sender, order, n, interval)
				}
			}
		}
	}
}

// RY3. The series has yet to show its interval as the marker comes, but its target has.
func TestAStandbysFailedScrapeCutsNoHoleIntoANewSeries(t *testing.T) {
	s := newScene(t)
	for at := int64(60); at <= 600; at += 60 {
		s.tell("a", "i", "up", at)
		s.tell("b", "i", "up", at+3)
	}
	require.True(t, s.tell("a", "i", "new", 540))
	require.False(t, s.tell("b", "i", "new", -603))
	require.True(t, s.tell("a", "i", "new", 600))
	s.wait(62 * second)
	require.True(t, s.tell("a", "i", "new", 660))
	s.wait(5 * minute)
	require.Len(t, histories(t, []*leader{s.leader})["new@i"], 3)
}

// RZ5. The first sender's last batch was lost with the outage, and it tries again later than the standby.
func TestAHealthyPairKeepsItsSenderThroughAShortOutage(t *testing.T) {
	l := newLeader(t, testLimits)
	var last int64
	for range 6 {
		l.wait(5 * second)
		last = l.now - 4*second
		l.send("a", "x", last)
		l.send("b", "x", last+2*second)
	}
	l.wait(4 * second)
	l.now += 8 * second
	l.wait(2 * second)
	require.Equal(t, []write.Reason{write.Standby}, l.send("b", "x", last+12*second))
	require.Equal(t, []write.Reason{write.TakeoverWaits}, l.send("b", "x", last+17*second))
	require.Equal(t, []write.Reason{write.Accepted, write.Accepted}, l.send("a", "x", last+5*second, last+10*second))
}

// IU1. The shard's other job is scraped every five minutes, and this one every 10 s. Each story ends with the second sample of some sender.
func TestAWaitEndsInTimeWhicheverSendersFeedIt(t *testing.T) {
	type sample struct {
		sender string
		at     int64
	}
	for name, story := range map[string][]sample{
		"two take turns after a third":  {{"b", 0}, {"c", 13}, {"d", 16}, {"c", 23}},
		"a backlog within the wait":     {{"b", 0}, {"c", 250}, {"b", 10}},
		"another's backlog":             {{"b", 0}, {"c", 250}, {"d", 10}, {"d", 20}},
		"the first step is a long hole": {{"b", 0}, {"b", 250}, {"b", 240}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			for at := int64(0); at < 2400; at += 300 {
				for i, sender := range []string{"a", "b", "c", "d"} {
					s.tell(sender, "i", "up", at+int64(i))
				}
			}
			for i, o := range story {
				require.Equal(t, i == len(story)-1, s.tell(o.sender, "quick/i", "x", 2110+o.at), o)
			}
		})
	}
}

// The job's last pod on this shard ended while the better sender was away. A job that only the standby has looks the same.
func TestKnownAStandbyWaitsWhereItHadTheJobLast(t *testing.T) {
	s := newScene(t)
	s.scrapes("up", 0, 90)
	for at := int64(0); at < 150; at += 15 {
		if at < 90 {
			s.tell("a", "shared/old", "x", at)
		}
		require.Equal(t, at >= 90, s.tell("b", "shared/old", "x", at+7), at)
	}
	require.True(t, s.tell("b", "shared/old", "x", -157))
	s.scrapes("up", 300, 900)
	require.False(t, s.tell("b", "other/new", "x", 607))
	known.Bug(t, "CY6", func(t known.T) { require.False(t, s.tell("b", "shared/new", "x", 607)) })
}

// IP1. The better sender is just back, and waits because the standby has the job. So the standby must not wait for it in turn.
func TestTwoSendersDoNotWaitForEachOther(t *testing.T) {
	s := newScene(t)
	s.scrapes("up", 0, 90)
	for at := int64(0); at < 150; at += 15 {
		if at < 90 {
			s.tell("a", "shared/old", "x", at)
		}
		s.tell("b", "shared/old", "x", at+7)
	}
	require.True(t, s.tell("b", "shared/old", "x", -157))
	require.True(t, s.tell("a", "i", "up", 159))
	a, b := s.tell("a", "shared/brief", "x", 160), s.tell("b", "shared/brief", "x", 167)
	require.True(t, a || b, "both senders saw the series")
}

// The job changes hands between the two scrapes of a brief series, so each sender is the standby at the time of its own.
func TestKnownABriefSeriesSurvivesAHandover(t *testing.T) {
	s := newScene(t)
	for at := int64(0); at < 150; at += 15 {
		if at < 90 {
			s.tell("a", "shared/old", "x", at)
		}
		s.tell("b", "shared/old", "x", at+7)
	}
	a := s.tell("a", "shared/brief", "x", 160)
	require.True(t, s.tell("a", "shared/old", "x", 165))
	b := s.tell("b", "shared/brief", "x", 167)
	known.Bug(t, "IP2", func(t known.T) { require.True(t, a || b, "both senders saw the series") })
}

// Only the standby's samples of the job are being stored, so the better sender waits as a standby does.
func TestKnownABriefSeriesOfTheBestSenderSurvivesAHandover(t *testing.T) {
	s := newScene(t)
	for at := int64(0); at < 150; at += 15 {
		if at < 90 {
			s.tell("a", "shared/old", "x", at)
		}
		s.tell("b", "shared/old", "x", at+7)
	}
	stored := s.tell("a", "shared/brief", "x", 160)
	known.Bug(t, "IP2", func(t known.T) { require.True(t, stored) })
}

// IN1. The better sender stays, and loses one job. Its later pods are too brief to outlast a wait.
func TestAJobThatMovesToTheStandbyLosesNoBriefSeries(t *testing.T) {
	s := newScene(t)
	for at := int64(0); at < 900; at += 15 {
		s.scrapes("up", at, at+15)
		if at < 90 {
			s.tell("a", "moved/old", "x", at)
		}
		if at < 150 {
			s.tell("b", "moved/old", "x", at+7)
		} else if at%150 == 0 {
			require.True(t, s.tell("b", fmt.Sprint("moved/new", at), "x", at+7), at)
		}
	}
}

// startsEarly has so many standbys scrape every minute, and each see a new series before the best sender does.
func startsEarly(t *testing.T, standbys int) (stored bool) {
	s := newScene(t)
	for at := int64(0); at <= 600; at += 60 {
		s.tell("a", "i", "up", at)
		for i := range standbys {
			sender, own := string(rune('b'+i)), at+10+int64(36*i/(standbys-1))
			s.tell(sender, "i", "up", own)
			stored = at == 600 && s.tell(sender, "i", "new", own) || stored
		}
	}
	return stored
}

// CY6.
func TestSevenStandbysWaitForOneScrape(t *testing.T) {
	for standbys := 2; standbys <= 7; standbys++ {
		require.False(t, startsEarly(t, standbys), standbys)
	}
}

func TestKnownEightStandbysWaitForOneScrape(t *testing.T) {
	stored := startsEarly(t, 8)
	known.Bug(t, "CY6", func(t known.T) { require.False(t, stored) })
}

// CY6. Four pairs divide a job's targets, as prometheus-operator's shards do, and are one group.
func TestAStandbyWaitsBesideOtherPairsOfItsGroup(t *testing.T) {
	s := newScene(t)
	for at := int64(0); at <= 300; at += 15 {
		for i, sender := range "acegbdfh" {
			if at == 300 && i >= 4 {
				require.False(t, s.tell(string(sender), fmt.Sprint("new", i), "up", at+int64(i)), "%c", sender)
			}
			require.Equal(t, i < 4, s.tell(string(sender), fmt.Sprint("old", i%4), "up", at+int64(i)))
		}
	}
}

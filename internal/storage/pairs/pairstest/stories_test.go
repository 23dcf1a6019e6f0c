package pairstest

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/test/known"
)

var (
	seeds     = flag.Uint64("pairs.seeds", 1, "how many stories and worlds of each kind are judged")
	firstSeed = flag.Uint64("pairs.first-seed", 0, "the seed of the first of those")
)

// realViews returns the model's views of a cluster, after checking that package pairs gives the same.
func realViews(t *testing.T, c *Cluster) map[string]History {
	views, turns := c.Views(), map[pairs.Group]pairs.Turns{}
	for group, pulses := range c.pulses {
		var ledger pairs.Ledger
		for sender, own := range pulses {
			ledger.Add(sender, own...)
		}
		turns[group] = ledger.Turns()
	}
	var merger pairs.Merger
	for name, s := range c.series {
		if got := Merge(&merger, c.copiesOf(s), pairs.KindOf(s.labels.Get), turns, math.MinInt64, math.MaxInt64); !got.Equal(views[name]) {
			t.Fatalf("%s reads %v, and in the model %v", name, got, views[name])
		}
	}
	return views
}

func (s *story) flaws(t *testing.T) map[string][]string {
	c := s.addFleet().cluster(forever)
	return s.judge(byStoryName(c, realViews(t, c)))
}

// forStories runs a parallel test for each interval, fault and seed.
func forStories(t *testing.T, intervals []int64, faults []string, test func(t *testing.T, seed uint64, interval int64, fault string)) {
	t.Parallel()
	for _, interval := range intervals {
		for _, fault := range faults {
			for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
				t.Run(fmt.Sprintf("%ds,%s,seed=%d", interval/Second, fault, seed), func(t *testing.T) {
					t.Parallel()
					test(t, seed, interval, fault)
				})
			}
		}
	}
}

func TestAPairReadsAsOneSender(t *testing.T) {
	intervals := []int64{2 * Second, 5 * Second, 15 * Second, 30 * Second, Minute, 4 * Minute}
	forStories(t, intervals, senderFaults, func(t *testing.T, seed uint64, interval int64, fault string) {
		require.Empty(t, newStory(seed, interval, 2, fault).unexcusedFlaws(t))
	})
}

// unexcusedFlaws leaves out what docs/known-issues.md admits for failed scrapes. The test below has that.
func (s *story) unexcusedFlaws(t *testing.T) map[string][]string {
	s.excusesFailedScrapes = s.fault == "failed scrapes"
	flaws := s.flaws(t)
	if s.excusesFailedScrapes {
		delete(flaws, "mixes senders")
	}
	return flaws
}

// One series cannot tell a failed scrape from its own end, so each changes hands by itself.
func TestKnownATargetThatTheLeaderFailsToScrapeReadsAsOneSender(t *testing.T) {
	t.Parallel()
	flaws := newStory(7006, Minute, 2, "failed scrapes").flaws(t)
	known.Bug(t, "HL1", func(t known.T) { require.Empty(t, flaws) })
}

func TestKnownATakeoverInASlowPairMixesNoSenders(t *testing.T) {
	t.Parallel()
	flaws := newStory(10302, Minute, 2, "dies").flaws(t)
	known.Bug(t, "HL3", func(t known.T) { require.Empty(t, flaws) })
}

// The leader restarts so quickly that it keeps the lead, and has no markers for the series that have ended meanwhile.
func TestKnownAQuickRestartOfTheLeaderDoublesNoState(t *testing.T) {
	t.Parallel()
	flaws := newStory(1, 15*Second, 2, "restart").flaws(t)
	known.Bug(t, "K4", func(t known.T) { require.Empty(t, flaws) })
}

// An earlier design had flaws in these.
func TestAPairReadsAsOneSenderInRareStories(t *testing.T) {
	t.Parallel()
	for _, s := range []*story{
		newStory(12, 4*Minute, 2, "stuck queue"), newStory(23, 30*Second, 2, "stuck queue"), newStory(13, 15*Second, 2, "lags for good"),
		newStory(11, 15*Second, 2, "lags and dies"), newStory(9, 30*Second, 2, "lags and dies"), newStory(12, Minute, 2, "lags and dies"),
		newStory(22, Minute, 2, "restart"), newStory(23, 2*Second, 2, "restart"),
		newStory(2, 30*Second, 2, "failed scrapes"), newStory(6, 2*Second, 2, "failed scrapes"), newStory(4, Minute, 2, "failed scrapes"),
		newStory(15, 2*Second, 2, "failed scrapes"), newStory(33, 2*Second, 2, "failed scrapes"), newStory(41, 5*Second, 2, "failed scrapes"),
		// And a first form of this rule in these.
		newStory(100, 4*Minute, 2, "dies"), newStory(103, 4*Minute, 2, "dies"), newStory(100, 4*Minute, 2, "lags and dies"),
		newStory(7001, Minute, 2, "none"), newStory(7002, Minute, 2, "restart"), newStory(7006, Minute, 2, "restart"),
	} {
		require.Empty(t, s.unexcusedFlaws(t), "%s at %d s", s.fault, s.interval/Second)
	}
}

func TestATakeoverLeavesAGapOfAtMostTwoScrapesAnd30Seconds(t *testing.T) {
	t.Parallel()
	for _, interval := range []int64{Second, 5 * Second, 15 * Second, 20 * Second, 30 * Second, 45 * Second, Minute, 2 * Minute} {
		for offset := range int64(24) {
			c := &Cluster{}
			for n := range int64(60) {
				if n < 20 {
					c.Write(Sent{Sample: Sample{T: n * interval, V: 1}, Labels: seriesLabels("x", "a")})
				}
				c.Write(Sent{Sample: Sample{T: (n+1)*interval + offset*interval/24, V: 2}, Labels: seriesLabels("x", "b")})
			}
			view := realViews(t, c)[Name("", seriesLabels("x", ""))]
			require.Equal(t, 2.0, view[len(view)-1].V)
			for i := range view[1:] {
				require.LessOrEqual(t, view[i+1].T-view[i].T, 2*interval+30*Second, "at %d s, with offset %d", interval/Second, offset)
			}
		}
	}
}

// The death is found so late that the hindsight does not reach the standby's first sample.
func TestKnownATakeoverAtAnIntervalOfMinutesLeavesNoLongerGap(t *testing.T) {
	t.Parallel()
	flaws := newStory(105, 4*Minute, 2, "lags and dies").flaws(t)
	known.Bug(t, "HL3", func(t known.T) { require.Empty(t, flaws) })
}

func TestALargeGroupReadsAsOneSender(t *testing.T) {
	forStories(t, []int64{15 * Second, Minute}, []string{"none", "dies", "cut off"}, func(t *testing.T, seed uint64, interval int64, fault string) {
		for _, senders := range []int{3, 10} {
			require.Empty(t, newStory(seed, interval, senders, fault).flaws(t))
		}
	})
}

// hidesBriefSeries lists the kinds of worlds in which a sender is behind one that scrapes other targets, unless their sites are declared.
var hidesBriefSeries = []string{"sites", "sites behind a relay", "shards"}

func TestWorldsKeepTheInvariants(t *testing.T) {
	t.Parallel()
	for kind, draw := range worldKinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+6**seeds; seed++ {
				w := newWorld(seed, kind)
				draw(w)
				flaws := w.audit(realViews(t, w.cluster(forever)))
				if slices.Contains(hidesBriefSeries, kind) {
					flaws = slices.DeleteFunc(flaws, func(f string) bool { return strings.HasPrefix(f, "brief") || strings.HasPrefix(f, "no one view") })
				}
				require.Empty(t, flaws, "seed %d", seed)
				if strings.Contains(kind, "site") {
					require.Empty(t, w.audit(realViews(t, w.cluster(forever, "site"))), "seed %d, with sites declared", seed)
				}
			}
		})
	}
}

// The first sender of one site is dead, and its namesake in the other lives.
func TestKnownABriefSeriesOfAnUndeclaredSiteShows(t *testing.T) {
	const kind = "sites behind a relay"
	w := newWorld(7004, kind)
	worldKinds[kind](w)
	flaws := w.audit(realViews(t, w.cluster(forever)))
	known.Bug(t, "HL2", func(t known.T) { require.Empty(t, flaws) })
}

// A query for the present has only what has been delivered by then.
func TestATakeoverNeverShowsTwoVersions(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		w := newWorld(seed, "takeover")
		pair := w.site("", "", "0", "1")
		for _, s := range pair {
			s.flushes = s.flushes[:1] // With more queues, a sender's own marker may come after the next version.
		}
		w.afflict(pair[0], "dies")
		w.scrape(source{up: "up job=app instance=shop", exposes: func(_ *server, t int64) ([]string, bool) {
			return []string{fmt.Sprint("state job=app instance=shop new=", t >= pair[0].from)}, true
		}}, pair...)
		for now := pair[0].from; now < pair[0].from+3*Minute; now += Second {
			versions := 0
			for name, h := range realViews(t, w.cluster(now)) {
				if strings.Contains(name, "state") && h.Shows(now) {
					versions++
				}
			}
			require.Equal(t, 1, versions, "seed %d, %d ms after the death", seed, now-pair[0].from)
		}
	}
}

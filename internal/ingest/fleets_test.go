package ingest

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
)

// This file holds HA groups to their promises on series as real exporters and rules name them.

// A fleet is a scene whose series have any labels.
type fleet struct{ scene }

func newFleet(t *testing.T) fleet {
	s := newScene(t)
	s.nameOf = labels.Labels.String
	return fleet{s}
}

// fleetLabels parses a series of group c, such as "up job=node instance=1".
func fleetLabels(series string, more ...string) labels.Labels {
	own := strings.FieldsFunc("__name__="+series, func(r rune) bool { return r == ' ' || r == '=' })
	return labels.FromStrings(slices.Concat(own, more, []string{"cluster", "c"})...)
}

// write sends one request, no earlier than at its samples' time.
func (f fleet) write(sender string, at int64, value float64, series ...string) {
	f.wait(f.start + at*second - f.clock)
	f.writeNow(sender, at, value, series...)
}

func (f fleet) writeNow(sender string, at int64, value float64, series ...string) {
	for f.offer(sender, at, value, series...) == http.StatusServiceUnavailable {
		f.wait(second)
	}
}

func (f fleet) offer(sender string, at int64, value float64, series ...string) (status int) {
	var request []prompb.TimeSeries
	for _, s := range series {
		request = append(request, prompb.TimeSeries{
			Labels:  prompb.FromLabels(fleetLabels(s, "__replica__", sender), nil),
			Samples: []prompb.Sample{{Timestamp: f.start + at*second, Value: value}},
		})
	}
	return f.send(request)
}

func (f fleet) history(series string) history { return f.samples[fleetLabels(series).String()] }

// reads returns what a query sees of a series at a time, or 0.
func (f fleet) reads(series string, at int64) float64 {
	return f.history(series).at(f.start + at*second).f
}

// longestGap returns the most seconds for which a series has no sample or stale marker, from the start until some time.
func (f fleet) longestGap(series string, until int64) (longest int64) {
	last := f.start
	for _, p := range f.history(series) {
		longest, last = max(longest, p.t-last), p.t
	}
	return max(longest, f.start+until*second-last) / second
}

// scrapeVLLM has a pair scrape two servers whose metrics have colons in their names, as those of rules do.
// For a while, only b reaches one of them. With upFirst, b sends an up before any other series.
func scrapeVLLM(t *testing.T, upFirst bool) fleet {
	f := newFleet(t)
	for at := int64(0); at < 900; at += 15 {
		f.write("a", at, 1, "vllm:running job=llm instance=1")
		f.write("a", at, 1, "up job=llm instance=1")
		if at < 150 || at >= 600 {
			f.write("a", at+1, 1, "vllm:running job=llm instance=2", briefVersion(at)+"a")
			if at > 0 && at%30 == 0 {
				f.write("a", at+1, math.Float64frombits(value.StaleNaN), briefVersion(at-30)+"a")
			}
			f.write("a", at+1, 1, "up job=llm instance=2")
		} else {
			f.write("a", at+1, 0, "up job=llm instance=2")
		}
		if at == 0 && upFirst {
			f.write("b", at+7, 1, "up job=llm instance=1")
		}
		f.write("b", at+7, 2, "vllm:running job=llm instance=1", "vllm:running job=llm instance=2", briefVersion(at))
		if at > 0 && at%30 == 0 {
			f.write("b", at+7, math.Float64frombits(value.StaleNaN), briefVersion(at-30))
		}
		f.write("b", at+7, 1, "up job=llm instance=1", "up job=llm instance=2")
	}
	require.LessOrEqual(t, f.longestGap("vllm:running job=llm instance=2", 900), int64(60))
	for at := int64(1); at < 900; at++ {
		require.Equal(t, 1.0, f.reads("vllm:running job=llm instance=1", at))
	}
	return f
}

// briefVersion lasts for two scrapes. One that lasted would be stored, whoever sent it.
func briefVersion(at int64) string { return fmt.Sprint("vllm:info job=llm instance=2 v=", at/30) }

func requireOneVersionOfVLLM(t *testing.T, f fleet) {
	f.wait(10 * minute)
	for at := int64(1); at < 900; at++ {
		versions := 0.0
		for from := int64(0); from <= at; from += 30 {
			versions += f.reads(briefVersion(from)+"a", at) + f.reads(briefVersion(from), at)
		}
		require.Equal(t, f.reads("vllm:running job=llm instance=2", at), versions, "at %d", at)
	}
}

func TestScrapedNamesWithColonsFollowTheirTarget(t *testing.T) {
	requireOneVersionOfVLLM(t, scrapeVLLM(t, true))
}

// Until its first up, a sender with a series of its own may be unrelated.
func TestAVersionBeforeAStandbysFirstUpCountsOnce(t *testing.T) {
	requireOneVersionOfVLLM(t, scrapeVLLM(t, false))
}

func TestScrapedNamesWithColonsReadAsOneSender(t *testing.T) {
	forStories(t, []int64{5 * second, minute}, senderFaults, func(t *testing.T, seed uint64, interval int64, fault string) {
		s := newStory(seed, interval, 2, fault)
		for i := range 3 {
			s.add(fmt.Sprint(colons, "/", i), s.states())
		}
		s.requireNoFlaws(t, newQuickStage(t))
	})
}

// A rule's series keep to their own timing, though they have a job and an instance.
func TestARuleOnAnInstanceChangesHandsByItself(t *testing.T) {
	f := newFleet(t)
	for at := int64(0); at < 900; at += 5 {
		for i, sender := range []string{"a", "b"} {
			if sender == "b" || at < 370 {
				if at%120 == 0 {
					f.write(sender, at, 1, "up job=node instance=1")
				}
				f.write(sender, at+1, float64(1+i), "instance:load:rate job=node instance=1")
			}
		}
	}
	require.LessOrEqual(t, f.longestGap("instance:load:rate job=node instance=1", 900), int64(40))
}

// The rule keeps the job and the instance, has no colon in its name, and has a result while the scrapes fail.
func TestARuleDoesNotHoldATargetThatItsSenderCannotReach(t *testing.T) {
	for _, ruleOffset := range []int64{1, 8, 14} {
		t.Run(fmt.Sprint(ruleOffset), func(t *testing.T) {
			f := newFleet(t)
			for at := range int64(900) {
				switch reaches := at < 150 || at >= 600; {
				case at%15 == 0 && reaches:
					f.write("a", at, 1, "up job=node instance=1", "x job=node instance=1")
				case at%15 == 0:
					f.write("a", at, 0, "up job=node instance=1")
					if at == 150 {
						f.write("a", at, math.Float64frombits(value.StaleNaN), "x job=node instance=1")
					}
				case at%15 == 7:
					f.write("b", at, 2, "up job=node instance=1", "x job=node instance=1")
				case at%15 == ruleOffset:
					f.write("a", at, 1, "availability job=node instance=1")
					f.write("b", at, 2, "availability job=node instance=1")
				}
			}
			require.LessOrEqual(t, f.longestGap("x job=node instance=1", 900), int64(60))
			require.Equal(t, 1.0, f.reads("x job=node instance=1", 800))
		})
	}
}

func TestARuleMakesNoTakeoverLonger(t *testing.T) {
	f := newFleet(t)
	for at := int64(0); at < 1200; at += 60 {
		if at <= 600 {
			f.write("a", at, 1, "up job=node instance=1")
		}
		f.write("b", at+5, 2, "up job=node instance=1")
		if at <= 600 {
			f.write("a", at+50, 1, "availability job=node instance=1")
		}
		f.write("b", at+50, 2, "availability job=node instance=1")
	}
	require.LessOrEqual(t, f.longestGap("up job=node instance=1", 1200), int64(150))
}

func TestARuleCutsNoHoleIntoItsTargetAtAnUpgrade(t *testing.T) {
	f := newFleet(t)
	for _, series := range []string{"x job=node instance=1", "gone job=node instance=1"} {
		stored := fleetLabels(series)
		f.series[stored.String()] = stored
		f.store(stored.String(), timedValue{f.start - 10*second, 1})
	}
	f.book.Inherit(f.start, nil)
	f.write("a", 5, 1, "up job=node instance=2")
	f.write("a", 15, 1, "availability job=node instance=1")
	f.write("a", 50, 1, "up job=node instance=1", "x job=node instance=1")
	f.wait(minute)
	require.Equal(t, 1.0, f.reads("x job=node instance=1", 30))
	require.Zero(t, f.reads("gone job=node instance=1", 50))
}

// An hour is sent at once, in requests of several scrapes. Half way through, a stops.
func TestOldScrapesThatAreSentQuickly(t *testing.T) {
	for _, interval := range []int64{1, 15, 60, 300} {
		for _, scrapes := range []int64{1, 7, 3600} {
			t.Run(fmt.Sprint(interval, "s,", scrapes), func(t *testing.T) {
				s := newScene(t)
				s.wait(70 * minute)
				for from := int64(0); from < 3600; from += scrapes * interval {
					for i, sender := range []string{"a", "b"} {
						var request []prompb.TimeSeries
						for at := from; at < min(from+scrapes*interval, 1800*int64(1+i)); at += interval {
							at := at*second + int64(i)*interval*second/3
							request = append(request, reading{target: host, series: "x", sender: sender, t: at, readAt: at}.timeSeries(s.start))
						}
						for s.send(request) == http.StatusServiceUnavailable {
							s.wait(second)
						}
					}
				}
				turns, stored := s.turns("x@"+host), s.samples["x@"+host]
				require.Len(t, turns, 2)
				require.Equal(t, fmt.Sprint("a:0-", 1800-interval), turns[0])
				for i, p := range stored[1:] {
					require.LessOrEqual(t, p.t-stored[i].t, (30+2*interval)*second)
				}
			})
		}
	}
}

func TestASenderThatFailsEveryOtherScrapeIsDeposed(t *testing.T) {
	for _, interval := range []int64{5, 15, 60} {
		for _, offset := range []int64{0, 3} {
			t.Run(fmt.Sprint(interval, "s,", offset), func(t *testing.T) {
				s := newScene(t)
				for i := range int64(24) {
					if i < 4 || i%2 == 0 {
						s.scrape("a", host, i*interval, "up", "x")
					} else {
						s.scrape("a", host, i*interval, "down", "-x")
					}
					kept := s.scrape("b", host, i*interval+offset, "up", "x")
					require.True(t, kept || i*interval < 9*interval+30, "scrape %d", i) // a takeover after the second failure
				}
			})
		}
	}
}

// The preferred sender comes back, and dies again while the standby gives way to it. A pod is replaced just then.
func TestATargetIsSweptThoughItsHeirNeverComes(t *testing.T) {
	s := newScene(t)
	for at := range int64(300) {
		if at < 100 || 150 <= at && at < 160 {
			s.scrape("a", host, at, "up", "pod_v1")
		}
		switch {
		case at < 175:
			s.scrape("b", host, at, "up", "pod_v1")
		case at == 175:
			require.False(t, s.scrape("b", host, at, "up", "-pod_v1", "pod_v2"))
		default:
			s.scrape("b", host, at, "up", "pod_v2")
		}
	}
	require.Equal(t, []string{"pod_v2"}, s.shows(220))
}

func TestAResentOutageIsNotTakenForTheInterval(t *testing.T) {
	s := newScene(t)
	for range 3 {
		s.scrape("a", host, 0, "up", "x")
		s.scrape("a", host, 300, "up", "x")
	}
	for at := int64(307); at < 400; at += 15 {
		s.scrape("b", host, at, "up", "x")
	}
	require.Equal(t, []string{"a:0-300", "b:337-397"}, s.turns("x@"+host))
}

// Their first requests race, so that each is the first to bring one of two targets. A third sender is unrelated.
func TestAPairThatStartsTogetherDoesNotDivideItsTargets(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c, now := startCluster(t), time.Now().UnixMilli()
		requireStatus(t, http.StatusNoContent, c.write(from("east", "a", point("first", now, 1))...))
		raced := make(chan int)
		go func() { raced <- c.write(from("east", "b", point("second", now, 2))...).Code }()
		time.Sleep(time.Second)
		status := c.write(from("east", "a", point("second", now, 1))...).Code
		require.Equal(t, []int{http.StatusNoContent, http.StatusAccepted}, []int{status, <-raced})
		requireStatus(t, http.StatusNoContent, c.write(from("east", "c", point("third", now, 3))...))
		c.requireStored(map[string][]float64{"first": {1}, "second": {1}, "third": {3}})
	})
}

// Two of prometheus-operator's shards are one group. They have different targets, and both have the alert Watchdog.
func TestSendersThatShareOnlyARuleAreBothStoredWhole(t *testing.T) {
	f := newFleet(t)
	for at := int64(0); at < 600; at += 15 {
		for _, sender := range []string{"a", "b"} {
			f.write(sender, at, 1, "up job=node instance="+sender)
			f.write(sender, at+1, 1, "ALERTS alertname=Watchdog")
			if at >= 60 {
				f.write(sender, at+2, 1, "instance:load:rate job=node instance="+sender)
			}
			if at >= 300 {
				f.write(sender, at+3, 1, "up job=node instance=new"+sender)
			}
		}
	}
	for _, sender := range []string{"a", "b"} {
		require.Len(t, f.history("up job=node instance=new"+sender), 20)
		require.Len(t, f.history("instance:load:rate job=node instance="+sender), 36)
	}
}

// From some time on, the exporter stamps a series by a clock that is two minutes fast. The standby sees that first.
func TestTimestampsAheadOfTheirScrapesMoveNoTarget(t *testing.T) {
	f := newFleet(t)
	for at := int64(0); at < 1200; at += 15 {
		for i, sender := range []string{"a", "b"} {
			if at := at + 7*int64(i); sender == "b" || at < 600 {
				f.write(sender, at, float64(1+i), "up job=node instance=1", "x job=node instance=1")
				if at > 150 {
					f.writeNow(sender, at+120, float64(1+i), "fast job=node instance=1")
				}
			}
		}
	}
	for at := range int64(600) {
		require.Equal(t, 1.0, f.reads("x job=node instance=1", at), "at %d", at)
	}
	require.LessOrEqual(t, f.longestGap("x job=node instance=1", 1200), int64(60))
	require.Greater(t, len(f.history("fast job=node instance=1")), 65)
}

func TestAStandbysFailedScrapeEndsNoTargetWithALongInterval(t *testing.T) {
	f := newFleet(t)
	for at := int64(0); at < 960; at += 240 {
		f.write("a", at, 1, "up job=node instance=1", "x job=node instance=1")
		f.write("b", at+5, 0, "up job=node instance=1")
	}
	for at := range int64(960) {
		require.Equal(t, 1.0, f.reads("x job=node instance=1", at), "at %d", at)
	}
}

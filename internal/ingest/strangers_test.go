package ingest

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/test/known"
)

// In this file, unrelated senders share an up.

// addFor is story.add for only some of the senders, which start at some time.
func (s *story) addFor(senders []string, from int64, target string, exposed func(int64) []string) {
	all := s.senders
	s.senders = senders
	s.add(target, func(t int64) []string {
		if t < from {
			return nil
		}
		return exposed(t)
	})
	s.senders = all
}

// addSite has some senders scrape targets of their own, and an exporter on their own machine. They have the same rules as any other site.
// The names of the series that no other site has contain "own".
func (s *story) addSite(senders []string, from int64) {
	site, later := "own"+senders[0], s.length/2+s.random.Int64N(s.length/4)
	steady := func(int64) []string { return []string{"x", "y", "z"} }
	mixed := func(from int64) func(int64) []string {
		return func(t int64) []string {
			names := []string{"x", "y", "z"}
			if t >= from {
				names = append(names, site)
			}
			if t >= later {
				names = append(names, site+"later")
			}
			return names
		}
	}
	for i := range 2 + s.random.IntN(3) {
		s.addFor(senders, from, fmt.Sprint(exporter, "/", site, i), steady)
	}
	s.addFor(senders, later, exporter+"/"+site+"later", steady)
	s.addFor(senders, from, rule+"/"+site, steady)
	s.addFor(senders, from, exporter+"/localhost", mixed([]int64{0, later}[s.random.IntN(2)]))
	s.addFor(senders, from, rule+"/sum", mixed(0))
	s.addFor(senders, from, rule+"/alerts", mixed(later))
}

// requireOwnSeriesWhole demands every sample of the series that only one sender has.
func (s *story) requireOwnSeriesWhole(t *testing.T, stored map[string]history) {
	lost := map[string][]int64{}
	for _, r := range s.readings {
		if p := stored[r.name()].last(r.t); strings.Contains(r.name(), "own") && (p.t != r.t || math.Float64bits(p.f) != math.Float64bits(r.value())) {
			lost[r.name()] = append(lost[r.name()], r.t)
		}
	}
	require.Empty(t, lost, "%s had the fault from %d to %d", s.victim, s.from, s.to)
}

// requireOneAtATime holds some targets to all that is promised of a pair, except that one sender has them all.
func (s *story) requireOneAtATime(t *testing.T, stored map[string]history, chosen func(reading) bool) {
	part := *s
	part.readings = slices.DeleteFunc(slices.Clone(s.readings), func(r reading) bool { return !chosen(r) })
	flaws := part.judge(stored)
	maps.DeleteFunc(flaws, func(kind string, _ []string) bool { return kind == "is no one sender" })
	require.Empty(t, flaws, "%s had the fault from %d to %d", s.victim, s.from, s.to)
}

// addStrangers makes two senders unrelated. Both also scrape one and the same exporter, whose states flap.
func (s *story) addStrangers() *story {
	s.addSite(s.senders[:1], 0)
	s.addSite(s.senders[1:], s.random.Int64N(2)*s.random.Int64N(s.length/6))
	s.add(exporter+"/common", s.states())
	return s
}

func (s *story) requireStrangersWhole(t *testing.T, to stage) {
	stored := s.tell(t, to)
	s.requireOwnSeriesWhole(t, stored)
	s.requireOneAtATime(t, stored, func(r reading) bool { return r.target == exporter+"/common" })
}

func TestStrangersThatShareAnUpLoseNothing(t *testing.T) {
	forStories(t, []int64{2 * second, 15 * second, minute}, []string{"none", "dies", "restart", "cut off", "stuck queue"}, func(t *testing.T, seed uint64, interval int64, fault string) {
		newStory(seed, interval, 2, fault).addStrangers().requireStrangersWhole(t, newQuickStage(t))
	})
}

func TestTwoPairsThatShareAnUpEachReadAsOneSender(t *testing.T) {
	forStories(t, []int64{5 * second, 30 * second}, []string{"none", "dies", "restart"}, func(t *testing.T, seed uint64, interval int64, fault string) {
		s := newStory(seed, interval, 4, fault)
		s.addSite([]string{"a", "c"}, 0)
		s.addSite([]string{"b", "d"}, s.random.Int64N(2)*s.random.Int64N(10*s.unit()))
		stored := s.tell(t, newQuickStage(t))
		for _, site := range []string{"owna", "ownb"} {
			s.requireOneAtATime(t, stored, func(r reading) bool { return strings.Contains(r.name(), site) })
		}
		for name, h := range stored {
			h = slices.DeleteFunc(h, func(p timedValue) bool { return math.IsNaN(p.f) })
			for i := 1; i < len(h) && strings.Contains(name, "own"); i++ {
				require.GreaterOrEqual(t, h[i].t-h[i-1].t, min(interval, 10*second), "%s has both senders' samples at %d", name, h[i].t)
			}
		}
	})
}

func TestStrangersAreToldByTheLeastThatTheyMaySend(t *testing.T) {
	for name, own := range map[string]string{
		"a target": "up job=node instance=", "a target without an up": "x job=node instance=", "a rule": "x:sum site=", "a series of the target": "x job=self instance=localhost site=",
	} {
		for _, interval := range []int64{1, 15, 60} {
			t.Run(fmt.Sprint(name, ",", interval, "s"), func(t *testing.T) {
				f := newFleet(t)
				scrapes := int(1500 / interval)
				for i := range int64(scrapes) {
					f.write("a", i*interval, 1, "up job=self instance=localhost", own+"a")
					f.write("c", i*interval+interval/2, 3, "up job=self instance=localhost", own+"c")
				}
				f.requireAll(scrapes, 1, "up job=self instance=localhost", own+"a")
				f.requireAll(scrapes, 3, own+"c")
			})
		}
	}
}

// Two sites probe the same list of addresses.
func TestStrangersThatShareManyUpsLoseNoFirstScrapes(t *testing.T) {
	for _, from := range []int64{0, 150} {
		t.Run(fmt.Sprint("from=", from), func(t *testing.T) {
			f, probes := newFleet(t), numbered("up job=probe instance=%d", 256)
			own := func(site string) []string {
				return append(numbered("up job=node instance=%d"+site, 128), "x:sum site="+site, "x job=probe instance=0 site="+site)
			}
			for at := int64(0); at < from+300; at += 15 {
				f.write("a", at, 1, slices.Concat(probes, own("a"))...)
				if at >= from {
					f.write("c", at+7, 3, slices.Concat(probes, own("c"))...)
				}
			}
			f.requireAll(int(from/15+20), 1, slices.Concat(probes, own("a"))...)
			f.requireAll(20, 3, own("c")...)
		})
	}
}

func TestStrangersKeepToTheRoomOfTheirShard(t *testing.T) {
	f := newFleet(t)
	f.room = 400 << 10
	for at := int64(0); at < 300; at += 15 {
		for _, sender := range []string{"a", "c"} {
			f.write(sender, at, 1, append(numbered(sender+"%d job=self instance=localhost", 600), "up job=self instance=localhost", "up job=node instance="+sender)...)
			require.LessOrEqual(t, f.book.Bytes(), f.room)
		}
	}
	f.requireAll(20, 1, "a0 job=self instance=localhost")
	require.NotEmpty(t, f.history("c0 job=self instance=localhost"))
	f.wait(200 * minute)
	require.Zero(t, f.book.Bytes())
}

// A pair with few targets is the likeliest to be taken for strangers.
func TestASmallPairWhosePodsChurnReadsAsOneSender(t *testing.T) {
	forStories(t, []int64{5 * second, 30 * second}, senderFaults, func(t *testing.T, seed uint64, interval int64, fault string) {
		s := newStory(seed, interval, 2, fault)
		s.add(exporter+"/0", s.states())
		s.add(rule+"/0", s.states())
		for pod := range 12 {
			from := 5*s.unit() + s.random.Int64N(s.length)
			to := from + 13*s.unit()
			s.add(fmt.Sprint(exporter, "/pod", pod), func(t int64) []string {
				if t < from || t >= to {
					return nil
				}
				return []string{"info"}
			})
		}
		s.requireNoFlaws(t, newQuickStage(t))
	})
}

// Each scrapes itself and its machine under its own name, so by their targets they are strangers.
func TestASmallPairWithTargetsOfItsOwnCountsNothingTwice(t *testing.T) {
	forStories(t, []int64{5 * second, 15 * second, minute}, []string{"none", "dies", "restart", "cut off", "stuck queue", "failed scrapes", "lags for good"}, tellOfASmallPair)
}

// A stuck queue must not make them unrelated, nor a handover give a common series turns of its own.
func TestASmallPairCountsNothingTwiceInRareStories(t *testing.T) {
	t.Parallel()
	for seed, fault := range map[uint64]string{1: "stuck queue", 2: "stuck queue", 6: "lags for good", 11: "failed scrapes"} {
		tellOfASmallPair(t, seed, 5*second, fault)
	}
}

func tellOfASmallPair(t *testing.T, seed uint64, interval int64, fault string) {
	s := newStory(seed, interval, 2, fault)
	for i := range 4 {
		s.addFor(s.senders[i%2:][:1], 0, fmt.Sprint(exporter, "/own", i), func(int64) []string { return []string{"x"} })
	}
	s.add(exporter+"/0", s.states())
	s.add(rule+"/0", s.states())
	s.add(bare+"/0", s.states())
	s.addFor(s.senders, 10*s.unit(), rule+"/later", s.states())
	s.addFor(s.senders, 10*s.unit(), bare+"/later", s.states())
	s.addFor(s.senders, 10*s.unit(), exporter+"/later", s.states())
	s.requireOneAtATime(t, s.tell(t, newQuickStage(t)), func(r reading) bool { return !strings.Contains(r.target, "own") })
}

// requireOneVersionOfASmallPair has two senders scrape themselves and one common target. The standby's rule changes its result first.
func requireOneVersionOfASmallPair(t require.TestingT, f fleet, own ...string) {
	for at := int64(0); at < 600; at += 15 {
		for i, sender := range []string{"a", "b"} {
			series, changes := []string{"up job=node instance=1", "up job=self instance=" + sender, "top:pod job=node v=old"}, 315-15*int64(i)
			if at == changes {
				f.write(sender, at, math.Float64frombits(value.StaleNaN), series[2])
			}
			if at >= changes {
				series[2] = "top:pod job=node v=new"
			}
			for _, name := range own {
				series = append(series, name+sender)
			}
			f.write(sender, at, 1, series...)
		}
	}
	for at := range int64(600) {
		require.Equal(t, 1.0, f.reads("top:pod job=node v=old", at)+f.reads("top:pod job=node v=new", at), "at %d", at)
	}
}

func TestASmallPairsRuleHasOneResult(t *testing.T) { requireOneVersionOfASmallPair(t, newFleet(t)) }

// Two unrelated sites send just the same.
func TestKnownASmallPairThatDiffersInACommonTargetCountsNothingTwice(t *testing.T) {
	f := newFleet(t)
	known.Bug(t, "K7", func(t known.T) { requireOneVersionOfASmallPair(t, f, "memory:sum job=self host=") })
}

// A splittingStage is a troubledStage whose senders are a tenant's, and whose shards all split at some time.
type splittingStage struct {
	troubledStage
	splitAt int64
}

func (s *splittingStage) wait(millis int64) {
	if s.troubledStage.wait(millis); s.now() >= s.splitAt && s.down == 0 {
		s.splitAt = math.MaxInt64
		s.SplitTo(s.t, 6)
	}
}

func (s *splittingStage) send(series []prompb.TimeSeries) int {
	s.requests++
	return s.nodes[s.requests%len(s.nodes)].writeAs("team", series...).Code
}

func TestStrangersLoseNothingWhileNodesFailAndShardsSplit(t *testing.T) {
	forStories(t, []int64{5 * second}, []string{"none"}, func(t *testing.T, seed uint64, interval int64, fault string) {
		bubble.Test(t, func(t *testing.T) {
			s, stores := newStory(seed, interval, 2, fault), newRealStage(t)
			s.length, stores.shown = 150*second, named("team")
			stores.adjust = func(r *Router) { r.tenants, r.leaders.Splits = byHeader{}, plannedSplits(t, stores.Layout, 6) }
			stores.nodes = [2]*cluster{stores.withRouter(), stores.withRouter()}
			troubled := troubledStage{realStage: stores, random: s.random, next: stores.now() + s.random.Int64N(30*second)}
			s.addStrangers().requireStrangersWhole(t, &splittingStage{troubled, stores.now() + s.random.Int64N(s.length/2)})
			stores.shown = tenant.Scope{}
			require.Empty(t, stores.stored())
		})
	})
}

// knownSplits is a lateSplits that needs no store to be running.
type knownSplits struct {
	lateSplits
	births map[int]topology.Birth // by parent
}

// plannedSplits returns the splits by which a cluster's first shards double.
func plannedSplits(t *testing.T, from *topology.Topology, shards int) *knownSplits {
	next, err := from.SplitTo(shards)
	require.NoError(t, err)
	ranges, err := next.Ranges()
	require.NoError(t, err)
	s := &knownSplits{lateSplits{layout: topology.FirstLayout(next.FirstShards())}, map[int]topology.Birth{}}
	for child := next.FirstShards(); child < shards; child++ {
		parent := next.SplitOf(child).Parent
		s.births[parent] = topology.Birth{Parent: parent, Child: child, Range: ranges[child]}
	}
	return s
}

func (s *knownSplits) AwaitSplit(_ context.Context, shard int, _ topology.Range) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.layout = s.layout.With(s.births[shard])
	return nil
}

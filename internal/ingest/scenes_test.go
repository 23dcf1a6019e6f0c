package ingest

import (
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/test/known"
)

// A scene is a few scrapes of an HA group, at times in seconds after its start.
type scene struct {
	*quickStage
	start int64
}

func newScene(t *testing.T) scene {
	t.Parallel()
	s := newQuickStage(t)
	return scene{s, s.clock}
}

const host = exporter + "/host"

// scrape sends some series of one scrape, no earlier than at its time, and reports whether they are stored.
// A series with a minus before its name is a stale marker, and "down" is an up of 0.
func (s scene) scrape(sender, target string, at int64, series ...string) bool {
	status := s.try(sender, target, at, series...)
	for ; status == http.StatusServiceUnavailable; status = s.try(sender, target, at, series...) {
		s.wait(second)
	}
	require.NotEqual(s.t, http.StatusBadRequest, status)
	return status == http.StatusNoContent
}

func (s scene) try(sender, target string, at int64, series ...string) (status int) {
	s.wait(s.start + at*second - s.clock)
	var request []prompb.TimeSeries
	for _, name := range series {
		r := reading{target: target, series: name, sender: sender, t: at * second, readAt: at * second}
		switch {
		case name == "up":
			r.readAt = 1
		case name == "down":
			r.series, r.readAt = "up", 0
		case name[0] == '-':
			r.series, r.marker = name[1:], true
		}
		request = append(request, r.timeSeries(s.start))
	}
	return s.send(request)
}

// both has a and b scrape the host every 15 s, b 7 s after a.
func (s scene) both(from, to int64, series ...string) {
	for at := from; at < to; at += 15 {
		s.scrape("a", host, at, append(series, "up")...)
		s.scrape("b", host, at+7, append(series, "up")...)
	}
}

// shows returns the host's series that a query sees at a time, once all sweeps are done.
func (s scene) shows(at int64) (names []string) {
	s.wait(2 * minute)
	for name, h := range s.samples {
		if h.shows(s.start+at*second) && s.series[name].Get("instance") == "host" && name != "up@"+host {
			names = append(names, s.series[name].Get("series"))
		}
	}
	slices.Sort(names)
	return names
}

// turns returns each run of one sender's samples of a series, as sender:first-last.
func (s scene) turns(name string) (runs []string) {
	var sender byte
	var first int64
	for _, p := range s.samples[name] {
		if math.IsNaN(p.f) {
			continue
		}
		if from := 'a' + byte(16*(p.f-math.Floor(p.f))); from != sender {
			sender, first, runs = from, p.t, append(runs, "")
		}
		runs[len(runs)-1] = fmt.Sprintf("%c:%d-%d", sender, (first-s.start)/second, (p.t-s.start)/second)
	}
	return runs
}

func TestTurns(t *testing.T) {
	// A scraper sends once a second, unless it is away. It then keeps its samples.
	type scraper struct {
		name                             string
		next, interval, awayFrom, awayTo int64
	}
	const never = math.MaxInt64
	every := func(name string, first, interval int64) scraper { return scraper{name, first, interval, 0, 0} }
	away := func(s scraper, from, to int64) scraper { return scraper{s.name, s.next, s.interval, from, to} }
	a, b := every("a", 0, 1), every("b", 1, 1)
	for name, c := range map[string]struct {
		scrapers []scraper
		want     []string
	}{
		"both are well":                 {[]scraper{a, b}, []string{"a:0-299"}},
		"the other starts first":        {[]scraper{every("a", 100, 1), b}, []string{"b:1-299"}},
		"the elected dies":              {[]scraper{away(a, 100, never), b}, []string{"a:0-99", "b:120-299"}},
		"it is briefly away":            {[]scraper{away(a, 100, 114), b}, []string{"a:0-299"}},
		"it comes back with its buffer": {[]scraper{away(a, 100, 200), b}, []string{"a:0-109", "b:120-209", "a:220-299"}},
		"it comes back and dies":        {[]scraper{away(a, 100, never), away(every("a", 150, 1), 160, never), b}, []string{"a:0-99", "b:120-299"}},
		"both die in turn":              {[]scraper{away(a, 100, 150), away(b, 200, never)}, []string{"a:0-109", "b:120-159", "a:170-299"}},
		"the standby comes back":        {[]scraper{away(a, 200, never), away(b, 50, 100)}, []string{"a:0-199", "b:220-299"}},
		"both are cut off":              {[]scraper{away(a, 100, 209), away(b, 102, 200)}, []string{"a:0-299"}},
		"only the standby comes back":   {[]scraper{away(a, 100, never), away(b, 102, 200)}, []string{"a:0-99", "b:120-299"}},
		"it restarts under a new name":  {[]scraper{away(a, 100, never), every("c", 130, 1)}, []string{"a:0-99", "c:130-299"}},
		"one target at 15 s":            {[]scraper{away(every("a", 0, 15), 100, never), every("b", 7, 15)}, []string{"a:0-90", "b:127-292"}},
		"one target at 60 s":            {[]scraper{every("a", 0, 60), every("b", 10, 60)}, []string{"a:0-240"}},
		"the same, far apart":           {[]scraper{every("a", 0, 60), every("b", 45, 60)}, []string{"a:0-240"}},
		"three at 2 minutes":            {[]scraper{every("a", 0, 120), every("b", 40, 120), every("c", 80, 120)}, []string{"a:0-240"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			for now := range int64(300) {
				for i := range c.scrapers {
					p := &c.scrapers[i]
					for (now < p.awayFrom || now >= p.awayTo) && p.next <= now && s.try(p.name, host, p.next, "up", "x") != http.StatusServiceUnavailable {
						p.next += p.interval
					}
				}
				s.wait(second)
			}
			require.Equal(t, c.want, s.turns("x@"+host))
		})
	}
}

func TestASteadyPairWaitsForNoLogEntry(t *testing.T) {
	forStories(t, []int64{second, 15 * second, 2 * minute}, []string{"none"}, func(t *testing.T, seed uint64, interval int64, fault string) {
		s, stage := newStory(seed, interval, 2, fault), newQuickStage(t)
		for _, kind := range []string{exporter, bare, rule} {
			s.add(kind+"/0", s.states())
		}
		settled := stage.clock + 45*second + 10*interval
		s.requireNoFlaws(t, stage)
		require.Less(t, slices.Max(stage.waits), settled)
		for _, plea := range stage.pleas { // Only a standby waits, and only with a series that the holder has not just had.
			for _, g := range stage.book.State().Groups {
				preferred := !slices.ContainsFunc(slices.Collect(maps.Values(g.Senders)), func(s *ha.Sender) bool { return s.Rank < g.Senders[plea.Sender].Rank })
				for i, at := range plea.Times {
					require.True(t, at < settled || plea.Parcel != 0 || !preferred && plea.Newest[i] < at-10*second)
				}
			}
		}
	})
}

func TestATargetThatIsDownWaitsForNoLogEntry(t *testing.T) {
	s := newScene(t)
	s.both(0, 60, "x")
	for at := int64(60); at < 600; at += 15 {
		require.True(t, s.scrape("a", host, at, "down"))
		require.False(t, s.scrape("b", host, at+7, "down"))
	}
	require.Less(t, slices.Max(s.waits), s.start+minute)
	require.Empty(t, s.pleas)
	require.True(t, s.scrape("a", host, 600, "down"))
	require.False(t, s.scrape("b", host, 607, "up", "x"), "the standby is only the first to see it recover")
	require.True(t, s.scrape("a", host, 615, "up", "x"))
}

func TestALoneSampleOfASparseSeriesIsKept(t *testing.T) {
	s := newScene(t)
	for i, sender := range []string{"a", "b", "a", "b"} { // Only one of them is ever up.
		for at := int64(i) * 300; at < int64(i+1)*300; at += 15 {
			s.scrape(sender, host, at, "up")
			require.True(t, at%300 != 150 || s.scrape(sender, host, at, "lone"), at)
		}
	}
}

func TestATargetsSeriesChangeHandsTogether(t *testing.T) {
	s := newScene(t)
	s.both(0, 60, "stuck", "other")
	for at := int64(60); at < 200; at += 15 {
		require.True(t, s.scrape("a", host, at, "other"))
		require.False(t, s.scrape("b", host, at+7, "stuck"))
	}
	require.True(t, s.scrape("a", host, 75, "up", "stuck"))
}

func TestAStandbysFailedScrapeCutsNoHoleIntoANewJob(t *testing.T) {
	s := newScene(t)
	require.True(t, s.scrape("a", host, 60, "up", "x"))
	require.False(t, s.scrape("b", host, 95, "-x"))
	require.False(t, s.scrape("b", host, 95, "down"))
	require.True(t, s.scrape("a", host, 120, "up", "x"))
	require.Equal(t, []string{"x"}, s.shows(119))
}

func TestAStandbyStoresNoSeriesThatItOnceSawAlone(t *testing.T) {
	s := newScene(t)
	for at := int64(0); at < 300; at += 15 {
		s.both(at, at+15)
		if at%90 == 45 {
			require.False(t, s.scrape("b", host, at+7, "version"))
		}
	}
}

func TestABriefSeriesSurvivesAHandover(t *testing.T) {
	s := newScene(t)
	for at := int64(0); at < 450; at += 15 { // a is away for a while, and each scrape has a series of its own.
		series := []string{"up", fmt.Sprint("brief", at), fmt.Sprint("-brief", at-15)}
		if at < 90 || at >= 195 {
			s.scrape("a", host, at, series...)
		}
		s.scrape("b", host, at+7, series...)
	}
	kept := s.samples["up@"+host]
	require.Greater(t, len(kept), 26)
	for _, p := range kept {
		at := (p.t - s.start) / second
		require.Equal(t, []string{fmt.Sprint("brief", at/15*15)}, s.shows(at))
	}
}

func TestAStandbyWaitsForThePreferredSenderAtANewTarget(t *testing.T) {
	s := newScene(t)
	for at := int64(0); at < 600; at += 15 {
		s.both(at, at+15)
		if at >= 90 && at < 210 {
			require.Equal(t, at >= 120, s.scrape("b", exporter+"/old", at+8, "up"), "only b reaches it, at %d", at)
		}
	}
	require.False(t, s.scrape("b", exporter+"/new", 598, "up"), "b had the job's last pod")
	require.True(t, s.scrape("a", exporter+"/new", 610, "up"))
	require.True(t, s.scrape("c", exporter+"/unrelated", 611, "up"), "c shares no series with the others")
}

func TestATargetThatOnlyTheStandbyReachesIsStored(t *testing.T) {
	s := newScene(t)
	s.both(0, 60, "x")
	s.scrape("a", host, 60, "-x")
	for at := int64(60); at < 300; at += 15 {
		s.scrape("a", host, at, "down")
		s.scrape("b", host, at+7, "up", "x")
	}
	require.Equal(t, []string{"a:0-45", "b:82-292"}, s.turns("x@"+host))
	require.False(t, s.scrape("a", host, 300, "down"))
}

func TestATargetEndsThoughItsHolderDiesAsItGoes(t *testing.T) {
	s := newScene(t)
	s.both(0, 60, "x")
	require.False(t, s.scrape("b", host, 67, "-up", "-x"))
	require.Equal(t, []string{"x"}, s.shows(60))
	require.Empty(t, s.shows(70))
}

func TestASweepIsRepeatedForTheOldSendersBacklog(t *testing.T) {
	s := newScene(t)
	s.both(0, 60, "x")
	for at := int64(67); at < 200; at += 15 {
		s.scrape("b", host, at, "up", "x", "pod_v2")
	}
	require.True(t, s.scrape("a", host, 60, "up", "x", "pod_v1"))
	require.Equal(t, []string{"pod_v1", "x"}, s.shows(81))
	require.Equal(t, []string{"pod_v2", "x"}, s.shows(82))
}

func TestASweepGivesWayToTheNewSendersBacklog(t *testing.T) {
	s := newScene(t)
	s.both(0, 60, "x")
	for at := int64(67); at < 200; at += 15 {
		s.scrape("b", host, at, "up")
	}
	require.Empty(t, s.shows(82))
	require.True(t, s.scrape("b", host, 82, "x"))
	require.Equal(t, []string{"x"}, s.shows(82))
}

// The exporter stamps x ten minutes back, as CloudWatch's does.
func TestSamplesFarOlderThanTheirScrapesOutlastAHandover(t *testing.T) {
	s := newScene(t)
	for at := int64(600); at < 2400; at += 15 {
		for i, sender := range []string{"a", "b"} {
			if sender == "b" || at < 1200 {
				s.scrape(sender, host, at+7*int64(i), "up")
				s.scrape(sender, host, at-600, "x")
			}
		}
	}
	require.Equal(t, []string{"a:0-585", "b:615-1785"}, s.turns("x@"+host))
}

func TestAChangedIntervalSettles(t *testing.T) {
	s, at := newScene(t), int64(0)
	for _, interval := range []int64{10, 120, 4, 900} {
		for n := range 20 {
			a, b := s.scrape("a", host, at, "up"), s.scrape("b", host, at+interval/2, "up")
			require.True(t, n < 4 || a && !b, "scrape %d at %d s", n, interval)
			at += interval
		}
	}
}

func TestAnOutageIsNotTakenForTheInterval(t *testing.T) {
	s := newScene(t)
	s.scrape("a", host, 0, "up", "x")
	s.scrape("a", host, 600, "up", "x")
	for at := int64(7); at < 700; at += 15 {
		s.scrape("b", host, at, "up", "x")
	}
	require.Equal(t, []string{"a:0-0", "b:37-577", "a:600-600", "b:637-697"}, s.turns("x@"+host))
}

// The preferred sender does not reach the target. After an outage, the standby's requests overtake each other.
func TestATargetsLastHolderWaitsForNobody(t *testing.T) {
	s := newScene(t)
	s.both(0, 600)
	for at := int64(0); at < 100; at += 15 {
		s.scrape("b", exporter+"/far", at, "up")
	}
	for at := int64(585); at >= 555; at -= 15 {
		require.True(t, s.scrape("b", exporter+"/far", at, "up"), at)
	}
}

func TestOneSendersEqualOutagesDoNotRaiseTheInterval(t *testing.T) {
	s := newScene(t)
	s.scrape("b", host, 0, "up", "x")
	s.scrape("b", host, 15, "up", "x")
	for at := int64(600); at <= 4800; at += 600 {
		require.True(t, s.scrape("a", host, at, "up", "x"))
	}
	require.True(t, s.scrape("b", host, 5100, "up", "x"))
}

// A flood of targets takes all the memory for rulings.
func TestARunawayCostsNoTargetItsRulings(t *testing.T) {
	s := newScene(t)
	s.room = 1 << 20
	s.both(0, 30)
	for at := int64(30); at < 75; at += 15 {
		s.scrape("a", exporter+"/idle", at, "up", "x")
	}
	s.both(75, 300)
	for i := range 2000 {
		target := fmt.Sprint(exporter, "/", i)
		require.True(t, s.scrape("a", target, 300, "up"), "nothing is refused")
		require.False(t, s.scrape("b", target, 301, "up"))
	}
	require.LessOrEqual(t, s.book.Bytes(), s.room)
	for at := int64(33); at < 75; at += 15 {
		require.False(t, s.scrape("b", exporter+"/idle", at, "up", "x"))
	}
	s.wait(182 * minute)
	require.Zero(t, s.book.Bytes())
}

// Each cluster's pair has prometheus-operator's labels, and so the same names. In one, the first replica dies.
func TestClustersThatShareTheOperatorsLabelsAreBothStoredWhole(t *testing.T) {
	for name, sites := range map[string][2][]string{
		"cluster":            {{"cluster", "east"}, {"cluster", "west"}},
		"any other label":    {{"env", "east"}, {"env", "west"}},
		"only one has it":    {{}, {"env", "west"}},
		"only the other has": {{"env", "east"}, {}},
	} {
		for _, withUp := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", up=", withUp), func(t *testing.T) {
				s := newScene(t)
				s.nameOf = labels.Labels.String
				for at := int64(0); at < 300; at += 15 {
					for i := range 4 {
						site, replica := i%2, i/2
						if s.wait(3750); site == 1 && replica == 0 && at >= 150 {
							continue
						}
						series := [][]string{{"__name__", "job:x:sum"}, {"__name__", "x", "instance", "10.0.0.1", "cpu", "0"}, {"__name__", "x", "instance", "10.0.0.1", "cpu", "1"}}
						if withUp {
							series = append(series, []string{"__name__", "up", "instance", "10.0.0.1"})
						}
						var request []prompb.TimeSeries
						for _, own := range series {
							all := slices.Concat(own, sites[site], []string{"job", "node", "prometheus", "monitoring/k8s", "prometheus_replica", fmt.Sprint("prometheus-k8s-", replica)})
							request = append(request, prompb.TimeSeries{Labels: prompb.FromLabels(labels.FromStrings(all...), nil), Samples: []prompb.Sample{{Timestamp: s.clock, Value: float64(1 + site)}}})
						}
						s.send(request)
					}
				}
				s.wait(minute)
				var counts [2]int
				for name, h := range s.samples {
					site := int(h[0].f) - 1
					counts[site]++
					require.NotContains(t, name, "prometheus_replica")
					require.Len(t, h, []int{20, 19}[site], name)
				}
				require.Equal(t, counts[0], counts[1])
				require.GreaterOrEqual(t, counts[0], 3)
			})
		}
	}
}

func TestUnrelatedSendersWithOneInstanceAreBothStored(t *testing.T) {
	s := newScene(t)
	for at := int64(0); at < 300; at += 15 {
		require.True(t, s.scrape("a", bare+"/0", at, "x1", "x2"))
		require.True(t, s.scrape("c", bare+"/0", at+1, "x3", "x4") || at < 45) // The first wait in parcels.
		require.False(t, s.scrape("d", bare+"/0", at+2, "x3", "x4"))
	}
	for _, name := range []string{"x3@" + bare + "/0", "x4@" + bare + "/0"} {
		require.Len(t, s.stored()[name], 20)
		require.Equal(t, []string{"c:1-286"}, s.turns(name))
	}
}

// It may as well be a version of a pod that came and went between two of the elected sender's scrapes, and would count twice.
func TestKnownASeriesThatOnlyTheStandbySawOnceIsKept(t *testing.T) {
	s := newScene(t)
	s.both(0, 60)
	known.Bug(t, "IX4", func(t known.T) { require.True(t, s.scrape("b", host, 52, "brief")) })
}

func TestKnownACounterSurvivesClocksThatDiffer(t *testing.T) {
	s := newScene(t)
	for at := 60 * second; at < 240*second; at += 15 * second {
		s.wait(s.start + at - s.clock)
		if at < 120*second { // Its clock is a minute slow.
			s.send([]prompb.TimeSeries{reading{target: host, series: "x", sender: "a", t: at - minute, readAt: at}.timeSeries(s.start)})
		}
	}
	for at := int64(7); at < 240; at += 15 {
		s.scrape("b", host, at, "x")
	}
	var values []float64
	for _, p := range s.samples["x@"+host] {
		values = append(values, p.f)
	}
	require.Greater(t, len(values), 8)
	known.Bug(t, "I15", func(t known.T) { require.IsNonDecreasing(t, values) })
}

package ingest

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
	"github.com/fanoutdb/fanout/test/known"
)

// In this file, a new sender with one queue brings some of another's series and some of its own.

func TestALargeFirstScrapeOfAStandbyLeavesNoVersions(t *testing.T) {
	for _, interval := range []int64{2, 15, 60} {
		t.Run(fmt.Sprint(interval, "s"), func(t *testing.T) {
			s := newScene(t)
			requests := [][]string{{"x", "pod1_vb"}, {"pod2_vb"}, {"y"}, {"pod3_vb", "up"}}
			for now := range 5*interval + 200 {
				if now%interval == 0 {
					require.True(t, s.scrape("a", host, now, "up", "x", "y", "pod1_va", "pod2_va", "pod3_va"))
				}
				if now > 5*interval && len(requests) > 0 && s.try("b", host, 5*interval+1, requests[0]...) == http.StatusAccepted {
					requests = requests[1:]
				}
				s.wait(second)
			}
			require.Empty(t, requests)
			require.Len(t, s.stored(), 6)
		})
	}
}

func TestABriefVersionOfANewStandbyWithoutAnUpIsNotStored(t *testing.T) {
	s, target := newScene(t), bare+"/0"
	scrapes := [][]string{{"x", "pod_vb"}, {"x", "pod_va", "-pod_vb"}, {"x", "pod_va"}}
	sent := 0
	for now := range int64(300) {
		if now%15 == 0 {
			require.True(t, s.scrape("a", target, now, "x", "pod_va"))
		}
		if at := 67 + 15*int64(sent); at <= now && s.try("b", target, at, scrapes[min(sent, 2)]...) == http.StatusAccepted {
			sent++
		}
		s.wait(second)
	}
	require.Equal(t, 16, sent)
	require.Len(t, s.stored(), 2)
}

func TestAnUnrelatedSendersFirstScrapesAreStoredHoweverFewOrLarge(t *testing.T) {
	for name, c := range map[string]struct{ scrapes, series, room int }{
		"one scrape": {1, 3, 1 << 30}, "two scrapes": {2, 3, 1 << 30}, "many scrapes": {9, 3, 1 << 30}, "too large": {2, 3000, 1 << 30}, "no room": {3, 50, 200 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			f.room = int64(c.room)
			own := numbered("own%d job=node instance=1 text="+strings.Repeat("x", 200), c.series)
			for i := range int64(20) {
				f.write("a", 15*i, 1, "up job=node instance=1", "x job=node instance=1")
				if 4 <= i && int(i) < 4+c.scrapes {
					f.write("c", 15*i+7, 3, append(slices.Clip(own), "x job=node instance=1")...)
				}
			}
			f.requireAll(20, 1, "x job=node instance=1")
			f.requireAll(c.scrapes, 3, own...)
			require.Empty(t, f.book.Orders(1))
			require.Len(t, f.stored(), 2+c.series)
		})
	}
}

// A parcel repeats the labels for each sample, so it can be many times as large as its request. A sender drops a request that is too large.
func TestParcelsMakeNoRequestTooLarge(t *testing.T) {
	f := newFleet(t)
	f.memory = 4 << 20
	own := numbered("own%d job=node instance=1 text="+strings.Repeat("x", 1000), 200)
	for at := int64(0); at < 300; at += 15 {
		f.write("a", at, 1, "up job=node instance=1", "x job=node instance=1")
	}
	var request []prompb.TimeSeries
	for _, name := range append(slices.Clip(own), "x job=node instance=1") {
		series := prompb.TimeSeries{Labels: prompb.FromLabels(fleetLabels(name, "__replica__", "c"), nil)}
		for at := range int64(20) {
			series.Samples = append(series.Samples, prompb.Sample{Timestamp: f.start + (260+at)*second, Value: 3})
		}
		request = append(request, series)
	}
	for f.send(request) == http.StatusServiceUnavailable {
		f.wait(second)
	}
	f.wait(2 * minute)
	f.requireAll(20, 3, own...)
}

func TestASlowUnrelatedSenderKeepsTheSeriesThatWereSetAside(t *testing.T) {
	f := newFleet(t)
	for at := int64(0); at < 660; at += 15 {
		f.write("a", at, 1, "up job=node instance=1", "x job=node instance=1")
		if at%60 == 30 {
			f.write("c", at+7, 3, "own job=node instance=1", "x job=node instance=1")
		}
		if at == 75 { // It comes late, just after the first has been stored.
			f.wait(10 * second)
			f.write("c", 52, 3, "own job=node instance=1", "x job=node instance=1")
		}
	}
	f.requireAll(12, 3, "own job=node instance=1")
}

// Both have made one scrape, so nothing has shown how long the standby's up may take.
func TestAVersionWaitsForAMinuteWhileTheIntervalIsUnknown(t *testing.T) {
	f := newFleet(t)
	for at := int64(0); at < 300; at += 60 {
		f.write("a", at+8, 1, "up job=node instance=1")
		f.write("a", at+12, 1, "x job=push instance=1", "y job=push instance=1", "state job=push instance=1 v=a")
		f.write("b", at+30, 2, "x job=push instance=1", "y job=push instance=1", fmt.Sprint("state job=push instance=1 v=", at))
		f.wait(20 * second)
		f.write("b", at+53, 1, "up job=node instance=1")
	}
	require.Len(t, f.stored(), 4)
}

func TestAnyTargetsUpEndsTheDoubtAboutAStandby(t *testing.T) {
	f := newFleet(t)
	for at := int64(0); at < 300; at += 15 {
		f.write("a", at, 1, "up job=node instance=1", "ALERTS alertname=Watchdog", "ALERTS alertname=Slow state=firing")
		if at == 60 {
			f.write("b", at+7, 2, "ALERTS alertname=Watchdog", "ALERTS alertname=Slow state=pending")
			f.write("b", at+7, 1, "up job=node instance=1")
			f.wait(minute) // The holder's next request would merge the two targets.
		}
	}
	require.Len(t, f.stored(), 3)
}

func TestAParcelGivesBackItsTenantsSamples(t *testing.T) {
	empty := func() *request {
		r := newRequest(topology.FirstLayout(1), budget.NewPool("query-0", 1<<30).Open())
		t.Cleanup(r.release)
		return r
	}
	contents := func(r *request) (all []string) {
		for _, s := range r.samples {
			all = append(all, fmt.Sprint(r.at(r.series[s.series].key), r.series[s.series].hash, s.t, s.f, r.at(s.histogram)))
		}
		return all
	}
	series := reading{target: host, series: "x", sender: "b", t: -1}.timeSeries(0)
	series.Histograms = []prompb.Histogram{prompb.FromIntHistogram(2, tsdbutil.GenerateTestHistogram(1))}
	message, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{series}}).Marshal()
	require.NoError(t, err)
	sent, got := empty(), empty()
	d := decode.New(sent, decode.Source{HA: defaultHALabels, Owner: "team"})
	require.NoError(t, sent.Fill(func() error { return d.Version1(message) }))

	pieces := sent.cut()
	pieces[0].packing = toPack
	require.NoError(t, sent.pack(pieces))
	c := pieces[0].claim("cluster", pieces[0].scrapes)
	_, err = got.unpack(&ha.Order{Labels: c.Family, Parcel: &ha.Parcel{Samples: c.Samples, Series: c.Series, Times: c.Times}}, nil)
	require.NoError(t, err)
	require.Len(t, got.samples, 2)
	require.Equal(t, contents(sent), contents(got))
}

// Sender b is a standby, and c is unrelated. Both query nodes and the deciding leader are lost before either has shown that.
func TestSamplesThatAreSetAsideOutliveTheirNodes(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		s := newRealStage(t)
		start := s.now()
		send := func(sender, target string, at int64, names ...string) (status int) {
			var series []prompb.TimeSeries
			for _, name := range names {
				series = append(series, reading{target: exporter + target, series: name, sender: sender, t: at * second, readAt: 1}.timeSeries(start))
			}
			for status = s.send(series); status == http.StatusServiceUnavailable; status = s.send(series) {
				s.wait(second)
			}
			return status
		}
		for _, at := range []int64{-240, -120, 0} {
			require.Equal(t, http.StatusNoContent, send("a", "/1", at, "up", "x", "pod_va"))
			require.Equal(t, http.StatusNoContent, send("a", "/2", at, "up", "x"))
		}
		require.Equal(t, http.StatusAccepted, send("b", "/1", 1, "x", "pod_vb"))
		require.Equal(t, http.StatusAccepted, send("c", "/2", 2, "x", "own"))
		require.Len(t, s.stored(), 5)

		for i, node := range s.nodes {
			node.router.Close()
			s.nodes[i] = s.withRouter()
		}
		leader := s.leaderOf(decidingShard("c"))
		leader.Stop()
		s.Restart(t, slices.Index(s.Stores, leader), leader.Folder)

		require.Equal(t, http.StatusAccepted, send("b", "/1", 1, "up"))
		s.wait(4 * minute)
		stored := s.stored()
		require.Equal(t, history{{start + 2*second, reading{sender: "c", readAt: 1}.value()}}, stored["own@"+exporter+"/2"])
		require.Len(t, stored, 6)
	})
}

// The standby's first request has nothing that its twin has. It sends the next only after an answer, and some seconds later.
func TestAStandbyThatFirstSendsOnlyVersionsCountsOnce(t *testing.T) {
	const up, x, scraped, ruled = "up job=node instance=1", "x job=node instance=1", "state job=node instance=1 v=", "ALERTS alertname=Slow state="
	large := numbered(scraped+"b%d text="+strings.Repeat("x", 200), 5000)
	for name, c := range map[string]struct {
		held  []string
		first [][]string
	}{
		"beside an up":       {[]string{up, x, scraped + "a"}, [][]string{{scraped + "b"}, {up, x}}},
		"without an up":      {[]string{x, scraped + "a"}, [][]string{{scraped + "b"}, {x}}},
		"of a rule":          {[]string{up, ruled + "firing"}, [][]string{{ruled + "pending"}, {up}}},
		"after a new target": {[]string{up, ruled + "firing"}, [][]string{{"up job=node instance=new"}, {ruled + "pending"}, {up}}},
		"of over a megabyte": {[]string{up, x, scraped + "a text=x"}, [][]string{append(large, x), {up}}},
	} {
		for _, interval := range []int64{15, 60} {
			t.Run(fmt.Sprint(name, ",", interval, "s"), func(t *testing.T) {
				f, requests, next := newFleet(t), c.first, int64(607)
				for now := range int64(900) {
					if now%interval == 0 {
						f.write("a", now, 1, c.held...)
					}
					if now >= next && now%3 == 0 && f.offer("b", next, 2, requests[0]...) != http.StatusServiceUnavailable {
						if requests = requests[1:]; len(requests) == 0 {
							requests, next = [][]string{c.held}, next+interval
						}
					}
					if now == 610+interval && !slices.Contains(c.held, up) {
						f.offer("b", 607+interval, math.Float64frombits(value.StaleNaN), scraped+"b")
					}
					f.wait(second)
				}
				require.Greater(t, next, int64(850))
				delete(f.samples, fleetLabels("up job=node instance=new").String())
				require.Equal(t, len(c.held), len(f.stored()))
			})
		}
	}
}

func TestADeletionForgetsOnlyTargetsThatNeedNoTurns(t *testing.T) {
	for name, c := range map[string]struct {
		selector           string
		standbyStops, from int64
		forgotten          bool
	}{
		"its job":                              {"job=node", 60, 0, true},
		"its job, at other times":              {"job=node", 150, 200, false},
		"a label of all its series":            {"pod=secret", 60, 0, true},
		"another job":                          {"job=app", 150, 0, false},
		"one metric, by a label of its up":     {"__name__=x pod=secret", 150, 0, false},
		"that label, with a standby that lags": {"__name__=x pod=secret", 60, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			for at := int64(0); at < 150; at += 15 {
				if f.write("a", at, 1, nodeUp+" pod=secret", nodeX+" pod=secret"); at < c.standbyStops {
					f.write("b", at+7, 2, nodeUp+" pod=secret", nodeX+" pod=secret")
				}
			}
			f.wait(minute)
			var selector []*labels.Matcher
			for _, pair := range strings.Fields(c.selector) {
				name, value, _ := strings.Cut(pair, "=")
				selector = append(selector, labels.MustNewMatcher(labels.MatchEqual, name, value))
			}
			f.commit(&ha.Request{Erased: f.book.Deleted(selector, &ha.Span{From: f.start + c.from*second, Through: f.now()})})
			require.Len(t, f.stored(), 2)
			require.Equal(t, !c.forgotten, strings.Contains(f.book.State().String(), "secret"))
		})
	}
}

// The standby is cut off for the whole life of a pod.
func TestDeletingOneMetricDoublesNoOther(t *testing.T) {
	const up, junk, kept = "up job=pod instance=1", "junk job=pod instance=1", "m job=pod instance=1"
	f := newFleet(t)
	seriesAt := func(at int64) []string {
		if 25 <= at && at < 60 {
			return []string{nodeUp, up, junk, kept}
		}
		return []string{nodeUp}
	}
	for at := int64(0); at < 100; at += 5 {
		if f.write("a", at, 1, seriesAt(at)...); at < 20 {
			f.write("b", at+2, 2, seriesAt(at)...)
		}
	}
	selector := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "junk"), labels.MustNewMatcher(labels.MatchEqual, "job", "pod")}
	f.commit(&ha.Request{Erased: f.book.Deleted(selector, &ha.Span{Through: f.now()})})
	for at := int64(20); at < 100; at += 5 {
		f.writeNow("b", at+2, 2, seriesAt(at)...)
	}
	f.wait(2 * minute)
	f.requireAll(7, 1, kept)
}

// forgetsItsPod reports whether a deletion by a label of a target's up takes that out of the book. A pair has sent each series in a request of its own.
func forgetsItsPod(t *testing.T, series ...string) bool {
	f := newFleet(t)
	for at := int64(0); at < 150; at += 15 {
		for _, one := range series[:min(len(series), 2+int(at/90))] {
			f.write("a", at, 1, one, "up job=other instance=2")
			f.write("b", at+7, 2, one, "up job=other instance=2")
		}
	}
	f.wait(10 * minute)
	f.commit(&ha.Request{Erased: f.book.Deleted([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "pod", "secret")}, &ha.Span{Through: f.now()})})
	require.Len(t, f.stored(), len(series)+1)
	return !strings.Contains(f.book.State().String(), "secret")
}

func TestADeletionByALabelOfAllItsSeriesForgetsATarget(t *testing.T) {
	const up, x = nodeUp + " pod=secret", nodeX + " pod=secret"
	t.Run("up first", func(t *testing.T) { require.True(t, forgetsItsPod(t, up, x)) })
	t.Run("up last", func(t *testing.T) { require.True(t, forgetsItsPod(t, x, up)) })
}

// A series with a pod of its own stays, and needs the target's turns.
func TestKnownADeletionTakesItsLabelOutOfATargetThatStays(t *testing.T) {
	forgotten := forgetsItsPod(t, nodeUp+" pod=secret", nodeX+" pod=secret", nodeX+" pod=honored")
	known.Bug(t, "K52", func(t known.T) { require.True(t, forgotten) })
}

// The standby is cut off meanwhile.
func TestDeletingByALabelOfAnUpDoublesNoSeriesThatLacksIt(t *testing.T) {
	const up, honored = nodeUp + " pod=secret", nodeX + " pod=honored"
	f := newFleet(t)
	for at := int64(0); at < 100; at += 5 {
		if f.write("a", at, 1, up, "up job=other instance=2"); at < 30 {
			f.write("b", at+2, 2, up, "up job=other instance=2")
		} else if at >= 50 {
			f.write("a", at, 1, honored, "up job=other instance=2")
		}
	}
	f.commit(&ha.Request{Erased: f.book.Deleted([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "pod", "secret")}, &ha.Span{Through: f.now()})})
	for at := int64(50); at < 100; at += 5 {
		f.writeNow("b", at+2, 2, up, honored)
	}
	f.wait(2 * minute)
	f.requireAll(10, 1, honored)
}

package ingest

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/test/known"
)

// This file is about series that end while their pair is upgraded, restarted or cut off.

// evaluator returns a function that writes a sender's results, with stale markers for those of its last call that they lack.
func (f fleet) evaluator() func(sender string, at int64, results ...string) {
	last := map[string][]string{}
	return func(sender string, at int64, results ...string) {
		f.write(sender, at, 1, results...)
		for _, series := range last[sender] {
			if !slices.Contains(results, series) {
				f.write(sender, at, math.Float64frombits(value.StaleNaN), series)
			}
		}
		last[sender] = results
	}
}

const (
	watchdogAlert, endingAlert = "ALERTS alertname=Watchdog alertstate=firing", "ALERTS alertname=Ends alertstate=firing"
	pendingAlert, firingAlert  = "ALERTS alertname=Starts alertstate=pending", "ALERTS alertname=Starts alertstate=firing"
)

func newFleetOfV2(t *testing.T) fleet {
	f := newFleet(t)
	f.version = version.V2
	f.book.Load(nil)
	f.follower.Load(nil)
	return f
}

// The elected sender dies at 100 s. One alert then ends, and another, which has only just begun, fires.
func TestAlertsEndThoughTheirHolderDiesAtTheUpgrade(t *testing.T) {
	for finish := int64(95); finish <= 130; finish += 5 {
		t.Run(fmt.Sprint(finish), func(t *testing.T) {
			f := newFleetOfV2(t)
			evaluate := f.evaluator()
			for at := int64(0); at < 220; at += 5 {
				if at == finish {
					f.version = version.V3
				}
				for i, sender := range []string{"a", "b"} {
					if sender == "a" && at >= 100 {
						continue
					}
					f.write(sender, at+2*int64(i), 1, nodeUp)
					switch at := at + 2*int64(i); {
					case at < 90:
						evaluate(sender, at, watchdogAlert, endingAlert)
					case at < 100:
						evaluate(sender, at, watchdogAlert, endingAlert, pendingAlert)
					default:
						evaluate(sender, at, watchdogAlert, firingAlert)
					}
				}
			}
			require.Zero(t, f.reads(endingAlert, 140))
			require.Equal(t, 1.0, f.reads(firingAlert, 140))
			for at := int64(90); at < 220; at++ {
				require.Equal(t, 1.0, f.reads(watchdogAlert, at), "at %d", at)
				require.LessOrEqual(t, f.reads(pendingAlert, at)+f.reads(firingAlert, at), 1.0, "at %d", at)
			}
		})
	}
}

// The preferred sender is back just before the upgrade, with an alert that is still pending in the standby.
func TestAnAlertThatReturnsToThePreferredSenderAtTheUpgradeCountsOnce(t *testing.T) {
	f := newFleetOfV2(t)
	evaluate := f.evaluator()
	for at := int64(0); at < 300; at += 5 {
		if at == 150 {
			f.version = version.V3
		}
		for i, sender := range []string{"a", "b"} {
			if sender == "a" && 60 <= at && at < 145 {
				continue
			}
			state := pendingAlert
			if at >= 145+10*int64(i) {
				state = firingAlert
			}
			f.write(sender, at+2*int64(i), 1, nodeUp)
			evaluate(sender, at+2*int64(i), watchdogAlert, state)
		}
	}
	for at := range int64(300) {
		require.Equal(t, 1.0, f.reads(pendingAlert, at)+f.reads(firingAlert, at), "at %d", at)
	}
}

func TestTheUpgradeEndsNoAlertOfAHealthyPair(t *testing.T) {
	f, every := newFleetOfV2(t), map[string]int64{watchdogAlert: 5, endingAlert: 60, firingAlert: 240}
	for at := int64(0); at < 1200; at += 5 {
		if at == 730 {
			f.version = version.V3
		}
		due := slices.DeleteFunc([]string{watchdogAlert, endingAlert, firingAlert}, func(alert string) bool { return at%every[alert] != 0 })
		for i, sender := range []string{"a", "b"} {
			f.write(sender, at+2*int64(i), 1, nodeUp)
			f.write(sender, at+2*int64(i), float64(1+i), due...)
		}
	}
	for alert, interval := range every {
		require.Len(t, f.history(alert), int(1200/interval), alert)
	}
}

const pendingPods, runningPods, stuckAlert = "phase:pods phase=Pending", "phase:pods phase=Running", "ALERTS alertname=Stuck alertstate="

// A pod changes its phase at 100 s, and the standby's rules go on seeing the old one as well, until some time.
// The standby is down for 10 s from restart, if that is not 0.
func repeatOldPhase(t *testing.T, restart, until int64) fleet {
	f := newFleet(t)
	evaluate := f.evaluator()
	for at := int64(0); at < 600; at += 5 {
		f.write("a", at, 1, nodeUp)
		results := []string{runningPods}
		if at < 100 {
			results = []string{pendingPods, stuckAlert + "pending"}
		}
		evaluate("a", at+1, results...)
		switch {
		case restart != 0 && restart <= at && at < restart+10:
			continue
		case 100 <= at && at < 200:
			results = append(results, pendingPods, stuckAlert+"pending")
		case 200 <= at && at < until:
			results = append(results, pendingPods, stuckAlert+"firing")
		}
		f.write("b", at+2, 1, nodeUp)
		evaluate("b", at+3, results...)
	}
	f.wait(10 * minute)
	return f
}

func TestKnownARestartOfTheStandbyDoublesNoResultOfARule(t *testing.T) {
	f := repeatOldPhase(t, 100, 395)
	known.Bug(t, "HZ5", func(t known.T) {
		for at := int64(1); at < 600; at++ {
			require.Equal(t, 1.0, f.reads(pendingPods, at)+f.reads(runningPods, at), "at %d", at)
		}
	})
}

func TestAStandbysLastingResultIsStoredAcrossItsRestart(t *testing.T) {
	for restart, from := range map[int64]int64{0: 125, 50: 125, 150: 125, 100: 420} {
		t.Run(fmt.Sprint(restart), func(t *testing.T) {
			f := repeatOldPhase(t, restart, 600)
			for at := from; at < 600; at++ {
				require.Equal(t, 1.0, f.reads(pendingPods, at), "at %d", at)
			}
		})
	}
}

func TestKnownARestartOfTheStandbyFiresNoAlert(t *testing.T) {
	f := repeatOldPhase(t, 100, 395)
	known.Bug(t, "HZ5", func(t known.T) { require.Empty(t, f.history(stuckAlert+"firing")) })
}

// The elected sender dies at 100 s, and a pod ends at 110 s. Its series are even, uneven, new and slow.
func TestAPodThatEndsAsItsHolderDiesIsSweptWhole(t *testing.T) {
	const pod = " job=pods instance=1"
	f, skips := newFleet(t), map[string][]int64{"up": nil, "uneven": {75}, "new": {0, 15, 30, 45, 60, 75}, "slow": {15, 30, 60, 75}}
	for at := int64(0); at < 300; at += 15 {
		series := []string{nodeUp}
		for name, skipped := range skips {
			if at < 110 && !slices.Contains(skipped, at) {
				series = append(series, name+pod)
			}
		}
		if at < 100 {
			f.write("a", at, 1, series...)
		}
		if f.write("b", at+2, 2, series...); at == 120 {
			f.write("b", at+2, math.Float64frombits(value.StaleNaN), "up"+pod)
		}
	}
	for name := range skips {
		require.Equal(t, 1.0, f.reads(name+pod, 104), name)
		require.Zero(t, f.reads(name+pod, 115), name)
	}
}

// The elected sender is cut off from 100 s to 220 s, and a pod ends in both senders at 130 s.
func TestAPodThatEndsDuringACutHasNoHole(t *testing.T) {
	const podUp, podX = "up job=pods instance=1", "x job=pods instance=1"
	f := newFleet(t)
	scrape := f.evaluator()
	var backlog []func()
	for at := int64(0); at < 300; at += 15 {
		series := []string{nodeUp}
		if at < 130 {
			series = append(series, podUp, podX)
		}
		if backlog = append(backlog, func() { scrape("a", at, series...) }); at < 100 || at >= 220 {
			for _, deliver := range backlog {
				deliver()
			}
			backlog = nil
		}
		scrape("b", at+2, series...)
	}
	require.Len(t, f.history(podX).between(0, math.MaxInt64), 9)
	for at := range int64(130) {
		require.Equal(t, 1.0, f.reads(podX, at), "at %d", at)
	}
}

// scrapeAsVMAgent replaces a series at each scrape of 15 s, and dates its stale marker just after that scrape. The marker may be sent first.
func (f fleet) scrapeAsVMAgent(sender string, at int64, markerFirst bool) {
	f.wait(f.start + at*second - f.clock)
	marker := scrapedNow(sender, stateAt(at/15-1))
	marker.Samples[0] = prompb.Sample{Timestamp: f.start + at*second + 1, Value: math.Float64frombits(value.StaleNaN)}
	if !markerFirst {
		f.write(sender, at, 1, nodeUp, nodeX, stateAt(at/15))
	}
	for f.send([]prompb.TimeSeries{marker}) == http.StatusServiceUnavailable {
		f.wait(second)
	}
	if markerFirst {
		f.write(sender, at, 1, nodeUp, nodeX, stateAt(at/15))
	}
}

// The holder dies after its scrape at 105 s, and the target then leaves the standby's discovery.
func TestATargetEndsThoughItsDeadHoldersLastMarkerFollowsItsScrape(t *testing.T) {
	for _, markerFirst := range []bool{false, true} {
		t.Run(fmt.Sprint(markerFirst), func(t *testing.T) {
			f := newFleet(t)
			for at := int64(0); at <= 105; at += 15 {
				f.scrapeAsVMAgent("a", at, markerFirst && at > 0)
				f.scrapeAsVMAgent("b", at+7, markerFirst && at > 0)
			}
			f.write("b", 114, math.Float64frombits(value.StaleNaN), nodeUp, nodeX, stateAt(7))
			f.wait(2 * minute)
			for _, series := range []string{nodeUp, nodeX, stateAt(7)} {
				require.Equal(t, 1.0, f.reads(series, 114), series)
				require.Zero(t, f.reads(series, 135), series)
			}
		})
	}
}

// Only the standby's scrapes fail, or only its discovery loses the target.
func TestAHolderWhoseMarkersFollowItsScrapesIsNotDoubted(t *testing.T) {
	for _, markerFirst := range []bool{false, true} {
		for _, up := range []float64{0, math.Float64frombits(value.StaleNaN)} {
			t.Run(fmt.Sprint(markerFirst, up), func(t *testing.T) {
				f := newFleet(t)
				for at := int64(0); at < 400; at += 15 {
					if f.scrapeAsVMAgent("a", at, markerFirst && at > 0); at < 105 {
						f.scrapeAsVMAgent("b", at+7, false)
					} else if at == 105 || up == 0 {
						f.write("b", at+7, up, nodeUp)
					}
				}
				require.Len(t, f.history(nodeX), 27)
			})
		}
	}
}

// One series is replaced at each scrape, and its stale marker is dated just after that scrape, as vmagent's is. Both senders are cut off for 90 s.
func TestAnOutageEndsNoTargetWhoseMarkersFollowItsScrapes(t *testing.T) {
	for _, offset := range []int64{2, 7, 13} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			f := newFleet(t)
			for at := int64(0); at < 300; at += 15 {
				if at == 105 {
					f.wait(90 * second)
				}
				f.scrapeAsVMAgent("a", at, false)
				f.scrapeAsVMAgent("b", at+offset, false)
			}
			f.wait(2 * minute)
			for at := range int64(300) {
				require.Equal(t, 1.0, f.reads(nodeX, at), "at %d", at)
			}
		})
	}
}

// doubledInAHandback returns the seconds with two states. A pair replaces one every 5 s, and dates its marker some milliseconds late.
// The preferred sender is down from 40 s to 85 s, and then gets the target back.
func doubledInAHandback(t *testing.T, offset, late int64) (seconds []int64) {
	f := newFleet(t)
	scrape := func(sender string, at int64, replaces bool) {
		if f.write(sender, at, 1, nodeUp, stateAt(at/5)); !replaces {
			return
		}
		marker := scrapedNow(sender, stateAt(at/5-1))
		marker.Samples[0] = prompb.Sample{Timestamp: f.start + at*second + late, Value: math.Float64frombits(value.StaleNaN)}
		require.Contains(t, []int{http.StatusNoContent, http.StatusAccepted}, f.send([]prompb.TimeSeries{marker}))
	}
	for at := int64(0); at < 170; at += 5 {
		if at < 40 || at >= 85 {
			scrape("a", at, at != 0 && at != 85)
		}
		scrape("b", at+offset, at != 0)
	}
	for at := int64(85); at < 150; at++ {
		if at%5 == 0 || at%5 == offset { // A late marker is not yet due.
			continue
		}
		states := 0.0
		for i := range int64(34) {
			states += f.reads(stateAt(i), at)
		}
		if states > 1 {
			seconds = append(seconds, at)
		}
	}
	return seconds
}

func TestAStateCountsOnceInAHandback(t *testing.T) {
	for offset := int64(1); offset < 5; offset++ {
		t.Run(fmt.Sprint(offset), func(t *testing.T) { require.Empty(t, doubledInAHandback(t, offset, 0)) })
	}
}

func TestKnownAStateCountsOnceInAHandbackThoughItsMarkerFollowsItsScrape(t *testing.T) {
	for offset := int64(1); offset < 5; offset++ {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			doubled := doubledInAHandback(t, offset, 1)
			known.Bug(t, "XL3", func(t known.T) { require.Empty(t, doubled) })
		})
	}
}

package ingest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

// This file is about series that, at least for a while, only one sender of a pair has.

// Each sender has its own version of a series. For a while, only b reaches that server.
func TestKnownALastingVersionCountsOnce(t *testing.T) {
	for _, upFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("upFirst=", upFirst), func(t *testing.T) {
			f := newFleet(t)
			for at := int64(0); at < 900; at += 15 {
				f.write("a", at, 1, "vllm:running job=llm instance=1")
				f.write("a", at, 1, "up job=llm instance=1")
				if at < 150 || at >= 600 {
					f.write("a", at+1, 1, "vllm:running job=llm instance=2", "vllm:info job=llm instance=2 v=a")
					f.write("a", at+1, 1, "up job=llm instance=2")
				} else {
					f.write("a", at+1, 0, "up job=llm instance=2")
				}
				if at == 0 && upFirst {
					f.write("b", at+7, 1, "up job=llm instance=1")
				}
				f.write("b", at+7, 2, "vllm:running job=llm instance=1", "vllm:running job=llm instance=2", "vllm:info job=llm instance=2 v=b")
				f.write("b", at+7, 1, "up job=llm instance=1", "up job=llm instance=2")
			}
			require.LessOrEqual(t, f.longestGap("vllm:running job=llm instance=2", 900), int64(60))
			for at := int64(1); at < 900; at++ {
				require.Equal(t, 1.0, f.reads("vllm:running job=llm instance=1", at))
			}
			known.Bug(t, "HY4", func(t known.T) {
				for at := int64(1); at < 900; at++ {
					versions := f.reads("vllm:info job=llm instance=2 v=a", at) + f.reads("vllm:info job=llm instance=2 v=b", at)
					require.Equal(t, f.reads("vllm:running job=llm instance=2", at), versions, "at %d", at)
				}
			})
		})
	}
}

// The standby restarts on an empty disk, so its alert is pending again for 80 s.
func TestAnAlertThatIsPendingAgainInTheStandbyCountsOnce(t *testing.T) {
	const alert = "ALERTS alertname=DiskFull job=node instance=1 alertstate="
	f := newFleet(t)
	for at := int64(0); at < 300; at += 5 {
		f.write("a", at, 1, nodeUp, nodeX)
		f.write("a", at+1, 1, alert+"firing")
		f.write("b", at+2, 1, nodeUp, nodeX)
		if at == 180 {
			f.write("b", at+3, math.Float64frombits(value.StaleNaN), alert+"pending")
		}
		if 100 <= at && at < 180 {
			f.write("b", at+3, 1, alert+"pending")
		} else {
			f.write("b", at+3, 1, alert+"firing")
		}
	}
	f.requireAll(60, 1, alert+"firing")
	require.Empty(t, f.history(alert+"pending"))
}

// Its own pending state is no proof against its firing one.
func TestAnAlertThatOnlyTheStandbyHasIsStoredInBothStates(t *testing.T) {
	const common, own = "ALERTS alertname=Down job=node instance=1 alertstate=firing", "ALERTS alertname=Down job=node instance=2 alertstate="
	f := newFleet(t)
	for at := int64(0); at < 300; at += 5 {
		f.write("a", at, 1, nodeUp, common)
		series := []string{nodeUp, common}
		if at >= 180 {
			series = append(series, own+"firing")
		} else if at >= 100 {
			series = append(series, own+"pending")
		}
		if f.write("b", at+2, 2, series...); at == 180 {
			f.write("b", at+2, math.Float64frombits(value.StaleNaN), own+"pending")
		}
	}
	f.requireAll(24, 2, own+"firing")
	require.Len(t, f.history(own+"pending"), 17)
}

// The standby has four series from 30 s on. The elected sender gets the first with it, and the others just before all end.
func TestASeriesEndsThoughTheElectedSenderGotItLate(t *testing.T) {
	f, states := newFleet(t), numbered("state%d job=node instance=1", 4)
	for at := int64(0); at < 300; at += 5 {
		for i, sender := range []string{"a", "b"} {
			series := []string{nodeUp, nodeX}
			for n, from := range []int64{30, 115, 120, 125} {
				if (at >= from || sender == "b" && at >= 30) && at < 130 {
					series = append(series, states[n])
				}
			}
			f.write(sender, at+2*int64(i), 1, series...)
			if at == 130 {
				f.write(sender, at+2*int64(i), math.Float64frombits(value.StaleNaN), states...)
			}
		}
	}
	require.Zero(t, f.reads(states[0], 230))
	shown := 0.0
	for _, series := range states {
		require.NotZero(t, f.reads(series, 100))
		shown += f.reads(series, 230)
	}
	require.Zero(t, shown)
}

// Whenever the elected sender has a lasting series of the standby too, that ends when both have ended it, and has no hole before.
func TestASeriesThatChangesHandsByItselfEnds(t *testing.T) {
	t.Parallel()
	for aEnds := int64(105); aEnds <= 160; aEnds += 5 {
		for bEnds := int64(100); bEnds <= 180; bEnds += 5 {
			t.Run(fmt.Sprint(aEnds, ",", bEnds+2), func(t *testing.T) {
				f := newFleet(t)
				scrape := func(sender string, at, from, to int64) {
					if from <= at && at < to {
						f.write(sender, at, 1, nodeUp, nodeX, nodeOwn)
					} else if f.write(sender, at, 1, nodeUp, nodeX); at == to {
						f.write(sender, at, math.Float64frombits(value.StaleNaN), nodeOwn)
					}
				}
				for at := int64(0); at < 300; at += 5 {
					scrape("a", at, 100, aEnds)
					scrape("b", at+2, 30, bEnds+2)
				}
				require.Zero(t, f.reads(nodeOwn, max(aEnds, bEnds+2)))
				if aEnds == 105 {
					require.Len(t, f.history(nodeOwn).between(0, math.MaxInt64), int(bEnds-30)/5)
				}
			})
		}
	}
}

func TestADeadStandbysOwnSeriesAreSwept(t *testing.T) {
	f := newFleet(t)
	for at := int64(0); at < 200; at += 5 {
		if f.write("a", at, 1, nodeUp, nodeX); at < 150 {
			f.write("b", at+2, 2, nodeUp, nodeX, nodeOwn)
		}
	}
	f.wait(10 * second)
	f.requireAll(40, 1, nodeUp, nodeX)
	require.Equal(t, 2.0, f.reads(nodeOwn, 155))
	require.Zero(t, f.reads(nodeOwn, 160))

	for at := int64(150); at < 200; at += 5 { // It was only cut off.
		f.writeNow("b", at+2, 2, nodeUp, nodeX, nodeOwn)
	}
	for at := int64(2); at < 200; at++ {
		require.Equal(t, 2.0, f.reads(nodeOwn, at), "at %d", at)
	}
}

func TestAnAlertThatOnlyADeadSenderHadIsSwept(t *testing.T) {
	const common, own = "ALERTS alertname=Always job=node instance=1", "ALERTS alertname=TargetDown job=node instance=2"
	f := newFleet(t)
	for at := int64(0); at < 300; at += 5 {
		if at < 100 {
			f.write("a", at, 1, nodeUp, nodeX)
			f.write("a", at+1, 1, common)
			if at >= 50 {
				f.write("a", at+1, 1, own)
			}
		}
		f.write("b", at+2, 2, nodeUp, nodeX)
		f.write("b", at+3, 2, common)
	}
	require.Equal(t, 1.0, f.reads(own, 99))
	require.Equal(t, 2.0, f.reads(common, 220))
	require.Zero(t, f.reads(own, 120))
}

// The elected sender is silent from 200 s on, and in the end delivers its backlog.
func TestADeadSendersAlertIsSweptAtAnyQueryOffset(t *testing.T) {
	for _, offset := range []int64{0, 10, 30, 120} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			f := newFleet(t)
			evaluate := func(at int64) {
				f.write("a", at, 1, nodeUp)
				f.write("a", at+1-offset, 1, watchdogAlert, ownAlert)
			}
			for at := int64(0); at < 400; at += 10 {
				if at < 200 {
					evaluate(at)
				}
				f.write("b", at+2, 2, nodeUp)
				f.write("b", at+3-offset, 2, watchdogAlert)
			}
			require.Equal(t, 1.0, f.reads(ownAlert, 200-offset))
			require.Zero(t, f.reads(ownAlert, 220-offset))
			require.Equal(t, f.history(watchdogAlert).between(0, math.MaxInt64), f.history(watchdogAlert))
			for at := int64(200); at < 400; at += 10 {
				evaluate(at)
			}
			for at := int64(1); at < 400; at++ {
				require.Equal(t, 1.0, f.reads(ownAlert, at-offset), "at %d", at)
			}
		})
	}
}

// ownSeries has one sender of a pair send a series of its own, with timestamps of some age.
type ownSeries struct {
	sender, series   string
	from, every, age int64
}

// cutOff plays 138 s, of which the series' sender is cut off for the last 70. It returns that one's backlog.
func (o ownSeries) cutOff(f fleet) (backlog []func()) {
	for at := range int64(138) {
		send := func(sender string, stamp int64, series ...string) {
			if sender == o.sender && at >= 68 {
				backlog = append(backlog, func() { f.writeNow(sender, stamp, 1, series...) })
			} else {
				f.write(sender, stamp, 1, series...)
			}
		}
		if sender, scrapes := map[int64]string{0: "a", 2: "b"}[at%5]; scrapes {
			send(sender, at, nodeUp, nodeX)
		}
		if at >= o.from && (at-o.from)%o.every == 0 {
			send(o.sender, at-o.age, o.series)
		}
	}
	return backlog
}

const ownAlert = "ALERTS alertname=Own job=node instance=1"

func TestASweepLeavesNoHoleIfTheSenderWasOnlyCutOff(t *testing.T) {
	for name, own := range map[string]ownSeries{
		"an alert every 5 s":          {"a", ownAlert, 11, 5, 0},
		"an alert every 15 s":         {"a", ownAlert, 11, 15, 0},
		"an alert with one sample":    {"a", ownAlert, 41, 60, 0},
		"the standby's alert":         {"b", ownAlert, 11, 15, 0},
		"a series with its own times": {"b", nodeOwn, 7, 5, 2},
		"a slow series":               {"b", nodeOwn, 7, 15, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			for _, deliver := range own.cutOff(f) {
				deliver()
			}
			f.wait(2 * minute)
			for at := int64(45); at < 138; at++ {
				require.Equal(t, 1.0, f.reads(own.series, at), "at %d", at)
			}
		})
	}
}

// Nothing tells when its next sample is due, so any marker could cut a hole.
func TestKnownADeadSendersNewAlertIsSwept(t *testing.T) {
	f := newFleet(t)
	ownSeries{"a", ownAlert, 41, 60, 0}.cutOff(f)
	require.Equal(t, 1.0, f.reads(ownAlert, 45))
	known.Bug(t, "HY3", func(t known.T) { require.Zero(t, f.reads(ownAlert, 135)) })
}

func TestKnownABacklogWithdrawsASweepsMarker(t *testing.T) {
	f := newFleet(t)
	for _, deliver := range (ownSeries{"a", ownAlert, 11, 5, 0}).cutOff(f) {
		deliver()
	}
	f.wait(2 * minute)
	require.Len(t, f.history(ownAlert).between(0, math.MaxInt64), 26)
	known.Bug(t, "NF3", func(t known.T) { require.Equal(t, 26, len(f.history(ownAlert))) })
}

// Each series has 20 samples. The first begins long before the elected sender dies.
func lostAtATakeover(t *testing.T, begins ...int64) (lost int) {
	f, own := newFleet(t), numbered("own%d job=node instance=1", len(begins))
	for at := int64(0); at < 450; at += 5 {
		if at < 90 {
			f.write("a", at, 1, nodeUp, nodeX)
		}
		series := []string{nodeUp, nodeX}
		for n, from := range begins {
			if from <= at && at < from+100 {
				series = append(series, own[n])
			}
		}
		f.write("b", at+2, 2, series...)
	}
	f.requireAll(20, 2, own[0])
	for _, series := range own {
		lost += 20 - len(f.history(series))
	}
	return lost
}

func TestALastingSeriesThatBeginsBeforeATakeoverIsStoredWhole(t *testing.T) {
	require.Zero(t, lostAtATakeover(t, 30, 70, 75, 80))
}

func TestKnownALastingSeriesThatBeginsAtATakeoverIsStoredWhole(t *testing.T) {
	lost := lostAtATakeover(t, 30, 75, 80, 85, 90, 95, 100)
	known.Bug(t, "HY6", func(t known.T) { require.Zero(t, lost) })
}

func TestAStallCutsNoHoleInASeriesThatOnlyThePreferredSenderHas(t *testing.T) {
	t.Parallel()
	for stall := int64(10); stall <= 50; stall += 2 {
		t.Run(fmt.Sprint(stall), func(t *testing.T) {
			f := newFleet(t)
			for now, next := int64(0), int64(0); now < 500; now++ {
				for ; next <= now && (now < 100 || now >= 100+stall) && f.offer("a", next, 1, nodeUp, nodeX, nodeOwn) != http.StatusServiceUnavailable; next += 5 {
				}
				if now%5 == 2 {
					f.offer("b", now, 2, nodeUp, nodeX)
				}
				f.wait(second)
			}
			require.Len(t, f.history(nodeOwn).between(0, math.MaxInt64), 100)
		})
	}
}

// stallBesideOwnSeries has the preferred sender stall from 52 to 83 s, and then deliver everything. Each sender has lasting series of its own.
// It returns the times at which each of those lacks its sample, or does not show. Each scrape also replaces some series that both have.
func stallBesideOwnSeries(f fleet, replaced int) (lost, holes map[string][]int64) {
	lives := map[string][2]int64{"a_ends": {0, 80}, "a_lasts": {0, 145}, "b_early": {51, 106}, "b_ends": {71, 116}, "b_lasts": {71, 146}}
	const target = " job=node instance=1"
	versions := func(at int64) []string { return numbered("pod%d v="+fmt.Sprint(at/5, target), replaced) }
	scrape := func(sender string, at int64) {
		series := append(versions(at), nodeUp, nodeX)
		for name, life := range lives {
			if name[:1] == sender && life[0] <= at && at < life[1] {
				series = append(series, name+target)
			}
		}
		if f.write(sender, at, 1, series...); replaced > 0 && at >= 5 {
			f.write(sender, at, math.Float64frombits(value.StaleNaN), versions(at-5)...)
		}
		for name, life := range lives {
			if name[:1] == sender && at == life[1] {
				f.write(sender, at, math.Float64frombits(value.StaleNaN), name+target)
			}
		}
	}
	for at := int64(0); at < 300; at += 5 {
		if at < 52 || at > 82 {
			scrape("a", at)
		}
		if scrape("b", at+1); at == 80 {
			f.wait(2 * second)
			for late := int64(55); late <= at; late += 5 {
				scrape("a", late)
			}
		}
	}
	lost, holes = map[string][]int64{}, map[string][]int64{}
	for name, life := range lives {
		for at := life[0]; at < life[1]; at++ {
			ms := f.start + at*second
			if (at-life[0])%5 == 0 && f.history(name+target).last(ms).t != ms {
				lost[name] = append(lost[name], at)
			} else if f.reads(name+target, at) == 0 {
				holes[name] = append(holes[name], at)
			}
		}
	}
	return lost, holes
}

func TestOneSendersSeriesKeepTheirLastSamplesAfterAHandover(t *testing.T) {
	lost, _ := stallBesideOwnSeries(newFleet(t), 0)
	require.Empty(t, lost)
}

// The target cannot remember so many stale markers.
func TestOneSendersSeriesKeepTheirLastSamplesWhileManyOthersEnd(t *testing.T) {
	lost, _ := stallBesideOwnSeries(newFleet(t), 70)
	require.Empty(t, lost)
}

func TestKnownOneSendersLastingSeriesShowThroughHandovers(t *testing.T) {
	_, holes := stallBesideOwnSeries(newFleet(t), 0)
	known.Bug(t, "NF6", func(t known.T) { require.Empty(t, holes) })
}

// troubledPair has each sender keep stalling and restarting, and each has a lasting series of its own.
// It returns the times of the samples that those series lack between their first stored sample and their last.
func troubledPair(t *testing.T, seed uint64) (lost map[string][]int64) {
	const length = 400
	f, random := newFleet(t), rand.New(rand.NewPCG(seed, 0))
	interval, sent := []int64{4, 5, 15}[seed%3], map[string][]int64{}
	senders := []*struct {
		name                string
		next, back, trouble int64
	}{{"a", 0, 0, 90 + random.Int64N(60)}, {"b", 2, 0, 90 + random.Int64N(60)}}
	for now := range int64(length + 120) {
		for i, s := range senders {
			if now == s.trouble && now < length {
				s.back = now + 5 + random.Int64N(55)
				if restarts := random.IntN(3) > 0; restarts {
					s.next += (s.back - s.next) / interval * interval
				}
				s.trouble = s.back + 40 + random.Int64N(100)
			}
			for ; s.next <= now && now >= s.back && f.offer(s.name, s.next, float64(i+1), nodeUp, nodeX, nodeOwn+" of="+s.name) != http.StatusServiceUnavailable; s.next += interval {
				sent[s.name] = append(sent[s.name], s.next)
			}
		}
		f.wait(second)
	}
	f.wait(7 * minute)
	lost = map[string][]int64{}
	for sender, times := range sent {
		h := f.history(nodeOwn+" of="+sender).between(0, math.MaxInt64)
		for _, at := range times {
			if ms := f.start + at*second; h[0].t < ms && ms < h[len(h)-1].t && h.last(ms).t != ms {
				lost[sender] = append(lost[sender], at)
			}
		}
	}
	return lost
}

func TestStallsAndRestartsCutNoHoleInOneSendersSeries(t *testing.T) {
	t.Parallel()
	for seed := range 10 * *haWorlds {
		t.Run(fmt.Sprint(*haFirstWorld+seed), func(t *testing.T) { require.Empty(t, troubledPair(t, *haFirstWorld+seed)) })
	}
}

// After the restart, the preferred sender scrapes a second before the standby, but its request comes after that one's.
func TestAPairThatRestartsTogetherLosesNothingOfOneSendersSeries(t *testing.T) {
	t.Parallel()
	for _, interval := range []int64{4, 5, 10, 15} {
		t.Run(fmt.Sprint(interval), func(t *testing.T) {
			f, sent := newFleet(t), 0
			for at := int64(0); at < 330; at += interval {
				switch {
				case at < 30:
					f.write("a", at, 1, nodeUp, nodeX)
					f.write("b", at+1, 2, nodeUp, nodeX)
				case at == 180:
					f.write("b", at+1, 2, nodeUp, nodeX)
					f.wait(second)
					f.write("a", at, 1, nodeUp, nodeX, nodeOwn)
					sent++
				case at < 120 || at > 180:
					f.write("a", at, 1, nodeUp, nodeX, nodeOwn)
					f.write("b", at+1, 2, nodeUp, nodeX)
					sent++
				}
			}
			f.wait(2 * minute)
			require.Equal(t, sent, len(f.history(nodeOwn).between(0, math.MaxInt64)))
		})
	}
}

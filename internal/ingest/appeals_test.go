package ingest

import (
	"cmp"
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

// This file is about samples that are set aside, and fall due after something has happened to their target.

// A period is the seconds from one time until just before another.
type period [2]int64

func (s period) has(at int64) bool { return s[0] <= at && at < s[1] }

// A duet is a pair that scrapes one target, and sends stale markers as Prometheus does. Its first sender is preferred. Times are seconds.
type duet struct {
	interval, offset, length int64 // the offset is the second sender's
	down, cut, fails         [2]period
	downAgain                period // of the first sender
	upgradeAt                int64  // unless 0, the newest rules come into force then
	// exposes returns a sender's series beside nodeUp and nodeX.
	exposes func(sender int, at int64) []string
}

// play returns the times of the samples that were sent of each series.
func (d duet) play(f fleet) (sent map[string][]int64) {
	var before [2][]string
	var queues [2][][]prompb.TimeSeries
	sent = map[string][]int64{}
	scrape := func(sender int, at int64) (request []prompb.TimeSeries) {
		now, reading := []string{nodeUp}, 0.0
		if !d.fails[sender].has(at) {
			now, reading = append(d.exposes(sender, at), nodeUp, nodeX), float64(sender+1)
		}
		for _, series := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(now, before[sender])))) {
			sample := prompb.Sample{Timestamp: f.start + at*second, Value: math.Float64frombits(value.StaleNaN)}
			if slices.Contains(now, series) {
				sample.Value, sent[series] = reading, append(sent[series], at)
			}
			own := fleetLabels(series, "__replica__", "ab"[sender:sender+1])
			request = append(request, prompb.TimeSeries{Labels: prompb.FromLabels(own, nil), Samples: []prompb.Sample{sample}})
		}
		before[sender] = now
		return request
	}
	for at := range d.length {
		if at == d.upgradeAt && at != 0 {
			f.version = version.Newest
		}
		for sender, first := range []int64{0, d.offset} {
			if d.down[sender].has(at) || sender == 0 && d.downAgain.has(at) {
				before[sender] = nil
			} else if at%d.interval == first {
				queues[sender] = append(queues[sender], scrape(sender, at))
			}
			for !d.cut[sender].has(at) && len(queues[sender]) > 0 && f.send(queues[sender][0]) != http.StatusServiceUnavailable {
				queues[sender] = queues[sender][1:]
			}
		}
		f.wait(second)
	}
	return sent
}

// lacks returns those of some times at which a series has no sample.
func (f fleet) lacks(series string, times []int64) []int64 {
	return slices.DeleteFunc(slices.Clone(times), func(at int64) bool {
		return len(f.history(series).between(f.start+at*second, f.start+at*second)) > 0
	})
}

func TestOneSendersLastingSeriesIsStoredWhateverFollows(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		owner int
		life  period
		duet
	}{
		"nothing":                            {1, period{40, 60}, duet{}},
		"the target fails":                   {1, period{40, 60}, duet{fails: [2]period{{63, 73}, {63, 73}}}},
		"the target fails before its end":    {1, period{40, 90}, duet{fails: [2]period{{73, 83}, {73, 83}}}},
		"the holder dies near its end":       {1, period{64, 111}, duet{interval: 15, offset: 13, down: [2]period{{101, 420}}}},
		"the holder restarts after it":       {1, period{40, 70}, duet{down: [2]period{{68, 78}}}},
		"the holder restarts near its end":   {1, period{40, 80}, duet{down: [2]period{{66, 76}}}},
		"the holder restarts in its middle":  {1, period{40, 70}, duet{down: [2]period{{48, 58}}}},
		"the holder restarts as it begins":   {1, period{40, 70}, duet{down: [2]period{{38, 48}}}},
		"the holder gives way to its sender": {0, period{80, 110}, duet{down: [2]period{{30, 78}}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			c.interval, c.offset, c.length = cmp.Or(c.interval, 5), cmp.Or(c.offset, 2), 420
			c.exposes = func(sender int, at int64) []string {
				if sender == c.owner && c.life.has(at) {
					return []string{nodeOwn}
				}
				return nil
			}
			sent := c.play(f)[nodeOwn]
			require.NotEmpty(t, sent)
			require.Empty(t, f.lacks(nodeOwn, sent))
			require.Zero(t, f.reads(nodeOwn, c.life[1]+c.interval))
		})
	}
}

func stateAt(n int64) string { return fmt.Sprint("state job=node instance=1 v=", n) }

// miscounted plays a duet whose one state keeps being replaced. It returns the times at which that does not count once, or the steady series is hidden.
func (d duet) miscounted(f fleet, lasts, phase int64) (times []int64) {
	others := d.exposes
	d.exposes = func(sender int, at int64) (series []string) {
		if others != nil {
			series = others(sender, at)
		}
		return append(series, stateAt((at+phase)/lasts))
	}
	d.play(f)
	for at := range d.length - 2*d.interval - 40 {
		shown := 0
		for n := range d.length/lasts + 2 {
			if f.reads(stateAt(n), at) != 0 {
				shown++
			}
		}
		if shown != 1 || f.reads(nodeX, at) == 0 {
			times = append(times, at)
		}
	}
	return times
}

// The preferred sender is back at 140 s. Both are then cut off for 75 s, at any moment of the handback.
func TestAnOutageInAHandbackEndsWhatWasReplaced(t *testing.T) {
	t.Parallel()
	for from := int64(175); from < 195; from += 3 {
		for _, phase := range []int64{0, 10} {
			t.Run(fmt.Sprint(from, ",", phase), func(t *testing.T) {
				cut := period{from, from + 75}
				d := duet{interval: 10, offset: 6, length: 450, down: [2]period{{100, 140}}, cut: [2]period{cut, cut}}
				require.Empty(t, d.miscounted(newFleet(t), 20, phase))
			})
		}
	}
}

// The holder goes on, since its heir is cut off. The heir's backlog has scrapes for the times at which the holder gave way.
func TestALateHeirAddsNoStateToScrapesThatAreStored(t *testing.T) {
	d := duet{interval: 5, offset: 2, length: 400, down: [2]period{{79, 154}}, cut: [2]period{{179, 223}}}
	require.Empty(t, d.miscounted(newFleet(t), 10, 0))
}

// The heir restarts again as its handback begins. The last scrape that gave way has a state's stale marker, which is dropped.
func TestASecondRestartInAHandbackEndsWhatWasReplaced(t *testing.T) {
	d := duet{interval: 5, offset: 4, length: 300, down: [2]period{{78, 117}}, downAgain: period{132, 171}}
	require.Empty(t, d.miscounted(newFleet(t), 10, 3))
}

// The heir restarts in its handback. Of the first scrape that gave way, only the steady series are stored. The next is stored whole.
func TestAScrapeThatIsStoredInPartLeavesNoStateBesideItsSuccessor(t *testing.T) {
	d := duet{interval: 10, offset: 6, length: 330, cut: [2]period{{67, 103}}, downAgain: period{122, 150}}
	require.Empty(t, d.miscounted(newFleet(t), 20, 9))
}

// ownLives gives the first sender and the second, in turn, a series with each life.
func ownLives(lives [4]period) func(int, int64) []string {
	return func(sender int, at int64) (series []string) {
		for n, life := range lives {
			if n%2 == sender && life.has(at) {
				series = append(series, fmt.Sprint(nodeOwn, " k=", n))
			}
		}
		return series
	}
}

// The heir restarts in its handback, and both senders have series of their own.
func TestKnownAFailedHandbackBesideOwnSeriesDoublesNoState(t *testing.T) {
	d := duet{interval: 10, offset: 7, length: 330, cut: [2]period{{123, 153}}, downAgain: period{163, 211}}
	d.exposes = ownLives([4]period{{79, 169}, {73, 330}, {139, 274}, {156, 330}})
	miscounted := d.miscounted(newFleet(t), 27, 12)
	known.Bug(t, "WH8", func(t known.T) { require.Empty(t, miscounted) })
}

// Both senders have lasting series of their own, which are stored also from the scrapes that give way. The rest of those is dropped.
func TestOwnSeriesInAHandbackHideAndDoubleNothing(t *testing.T) {
	for _, c := range []struct {
		duet
		lasts, phase int64
		own          [4]period
	}{
		{duet{interval: 15, offset: 8, cut: [2]period{{134, 178}}}, 22, 2, [4]period{{79, 214}, {90, 225}, {114, 330}, {119, 209}}},
		{duet{interval: 5, offset: 4, cut: [2]period{{121, 164}}}, 19, 3, [4]period{{90, 180}, {61, 330}, {124, 259}, {109, 330}}},
		{duet{interval: 5, offset: 2, cut: [2]period{{124, 170}}}, 17, 7, [4]period{{172, 262}, {106, 196}, {142, 232}, {106, 330}}},
	} {
		t.Run(fmt.Sprint(c.cut[0]), func(t *testing.T) {
			c.length, c.exposes = 330, ownLives(c.own)
			require.Empty(t, c.miscounted(newFleet(t), c.lasts, c.phase))
		})
	}
}

// The heir dies in its handback. Cluster version 2 drops the first scrapes that give way, and version 3 stores the others.
func TestAnUpgradeInAFailedHandbackEndsWhatWasReplaced(t *testing.T) {
	t.Parallel()
	for back := int64(74); back <= 94; back += 5 {
		t.Run(fmt.Sprint(back), func(t *testing.T) {
			f := newFleet(t)
			f.version = version.V2
			f.book.Load(nil)
			f.follower.Load(nil)
			d := duet{interval: 5, offset: 3, length: 260, down: [2]period{{39, back}}, downAgain: period{back + 12, 260}, upgradeAt: 120}
			require.Empty(t, d.miscounted(f, 20, 5))
		})
	}
}

// ownFrom exposes nodeOwn in one sender from some time on.
func ownFrom(owner int, born int64) func(int, int64) []string {
	return func(sender int, at int64) []string {
		if sender == owner && at >= born {
			return []string{nodeOwn}
		}
		return nil
	}
}

// The heir is cut off as its handback begins, and the holder 20 s later. The series begins among the scrapes that gave way, which are stored.
func TestAnHeirsSeriesThatBeginsInAProlongedTurnIsStoredWhole(t *testing.T) {
	f := newFleet(t)
	d := duet{interval: 5, offset: 4, length: 400, down: [2]period{{77, 134}}, cut: [2]period{{158, 236}, {178, 240}}, exposes: ownFrom(0, 163)}
	require.Empty(t, f.lacks(nodeOwn, d.play(f)[nodeOwn]))
}

// The holder restarts, and the standby alone sees a state come and go meanwhile.
func TestAStateInTheHoldersLapseIsNoLastingSeries(t *testing.T) {
	f, d := newFleet(t), duet{interval: 2, offset: 1, length: 300, down: [2]period{{101, 118}}}
	d.exposes = func(_ int, at int64) []string {
		if (period{101, 116}).has(at) {
			return []string{stateAt(1)}
		}
		return []string{stateAt(0)}
	}
	d.play(f)
	require.Equal(t, 1.0, f.reads(stateAt(0), 110))
	require.Zero(t, f.reads(stateAt(1), 110))
}

// The preferred sender begins a series while it is cut off. That lasts through the standby's whole turn, and beyond.
func TestASeriesThatSpansTheStandbysTurnIsStoredWhole(t *testing.T) {
	t.Parallel()
	for back := int64(81); back <= 96; back += 5 {
		for _, born := range []int64{70, 75, 80} {
			t.Run(fmt.Sprint(back, ",", born), func(t *testing.T) {
				f, d := newFleet(t), duet{interval: 5, offset: 2, length: 250, cut: [2]period{{61, back}}}
				d.exposes = ownFrom(0, born)
				require.Empty(t, f.lacks(nodeOwn, d.play(f)[nodeOwn]))
			})
		}
	}
}

// The heir's backlog gets a turn of one scrape, just before the standby's next. The state changes in the gap before it.
func TestAShortTurnIsSweptThoughTheNextHasBeen(t *testing.T) {
	d := duet{interval: 30, offset: 14, length: 620, down: [2]period{{152, 260}}, cut: [2]period{{390, 445}}}
	require.Empty(t, d.miscounted(newFleet(t), 139, 65))
}

// The scrapes that gave way fall due just as the heir's backlog comes, whose new state waits for the sweep.
func TestAStateThatWaitsForItsSweepIsNotStoredFromTheTwin(t *testing.T) {
	d := duet{interval: 10, offset: 6, length: 400, down: [2]period{{96, 156}}, cut: [2]period{{207, 245}}}
	require.Empty(t, d.miscounted(newFleet(t), 41, 13))
}

// The series begins just before the holder's last scrape, and ends soon after the takeover.
func TestAShortSeriesThatRunsThroughATakeoverIsStoredWhole(t *testing.T) {
	f, d := newFleet(t), duet{interval: 5, offset: 2, length: 450, down: [2]period{{101, 450}}}
	d.exposes = func(sender int, at int64) []string {
		if sender == 1 && (period{95, 130}).has(at) {
			return []string{nodeOwn}
		}
		return nil
	}
	require.Empty(t, f.lacks(nodeOwn, d.play(f)[nodeOwn]))
}

// The standby takes over at 82 s, and dies after its second scrape. The preferred sender's series began while that was cut off.
func TestKnownASeriesThatSpansAVeryShortTurnIsStoredWhole(t *testing.T) {
	f := newFleet(t)
	d := duet{interval: 5, offset: 2, length: 250, cut: [2]period{{61, 86}}, down: [2]period{1: {88, 250}}, exposes: ownFrom(0, 75)}
	sent := d.play(f)[nodeOwn]
	require.Equal(t, 2.0, f.reads(nodeX, 87))
	require.Empty(t, f.lacks(nodeOwn, []int64{150, 245}))
	known.Bug(t, "HY6", func(t known.T) { require.Empty(t, f.lacks(nodeOwn, sent)) })
}

// Only the standby has the series. It has two scrapes before the target fails, and two after.
func TestKnownASeriesThatFailedScrapesCutIntoBriefPartsIsStored(t *testing.T) {
	f, d := newFleet(t), duet{interval: 5, offset: 2, length: 250, fails: [2]period{{50, 60}, {50, 60}}}
	d.exposes = func(sender int, at int64) []string {
		if sender == 1 && (period{40, 70}).has(at) {
			return []string{nodeOwn}
		}
		return nil
	}
	sent := d.play(f)[nodeOwn]
	require.Equal(t, []int64{42, 47, 62, 67}, sent)
	known.Bug(t, "IX4", func(t known.T) { require.Empty(t, f.lacks(nodeOwn, sent)) })
}

package shard

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// A scraper takes a sample every interval, and sends one request a second while it can. Its times are seconds after epoch.
type scraper struct {
	name             string
	first, interval  int64
	awayFrom, awayTo int64 // it cannot send, and keeps its samples
	next             int64
}

// play returns each run of samples that are kept, as sender:first-last.
func play(t *testing.T, seconds int64, scrapers ...scraper) (runs []string) {
	patient := testLimits
	patient.LateWindow = time.Hour
	l, kept := newLeader(t, patient), make([]string, seconds)
	for now := range seconds {
		for i := range scrapers {
			s := &scrapers[i]
			if s.next = max(s.next, s.first); s.awayFrom <= now && now < s.awayTo {
				continue
			}
			for ; s.next <= now; s.next += s.interval {
				reason := l.send(s.name, "x", epoch+s.next*second)[0]
				if reason == write.TakeoverWaits {
					break
				}
				if reason == write.Accepted {
					kept[s.next] += s.name
				}
			}
		}
		l.wait(second)
	}
	var sender string
	var first int
	for t, name := range kept {
		if name == "" {
			continue
		}
		if name != sender {
			sender, first, runs = name, t, append(runs, "")
		}
		runs[len(runs)-1] = fmt.Sprintf("%s:%d-%d", name, first, t)
	}
	return runs
}

func TestElections(t *testing.T) {
	const never = math.MaxInt64
	every := func(name string, first, interval int64) scraper {
		return scraper{name: name, first: first, interval: interval}
	}
	away := func(s scraper, from, to int64) scraper { s.awayFrom, s.awayTo = from, to; return s }
	a, b := every("a", 0, 1), every("b", 1, 1)
	for name, c := range map[string]struct {
		scrapers []scraper
		want     []string
	}{
		"both are well":                 {[]scraper{a, b}, []string{"a:0-299"}},
		"the elected dies":              {[]scraper{away(a, 100, never), b}, []string{"a:0-99", "b:115-299"}},
		"it is briefly away":            {[]scraper{away(a, 100, 114), b}, []string{"a:0-299"}},
		"it comes back with its buffer": {[]scraper{away(a, 100, 200), b}, []string{"a:0-109", "b:115-199", "a:205-299"}},
		"both die in turn":              {[]scraper{away(a, 100, 150), away(b, 200, never)}, []string{"a:0-109", "b:115-149", "a:155-299"}},
		"the better one starts later":   {[]scraper{every("a", 100, 1), b}, []string{"b:1-99", "a:105-299"}},
		"and dies at once":              {[]scraper{away(every("a", 100, 1), 102, never), b}, []string{"b:1-299"}},
		"the worse one comes back":      {[]scraper{away(a, 200, never), away(b, 50, 100)}, []string{"a:0-199", "b:215-299"}},
		"both are cut off":              {[]scraper{away(a, 100, 209), away(b, 102, 200)}, []string{"a:0-299"}},
		"only the standby comes back":   {[]scraper{away(a, 100, never), away(b, 102, 200)}, []string{"a:0-99", "b:115-299"}},
		"it restarts under a new name":  {[]scraper{away(a, 100, never), every("c", 130, 1)}, []string{"a:0-99", "c:130-299"}},
		"one target at 15 s":            {[]scraper{away(every("a", 0, 15), 100, never), every("b", 7, 15)}, []string{"a:0-90", "b:112-292"}},
		"one target at 60 s":            {[]scraper{every("a", 0, 60), every("b", 10, 60)}, []string{"a:0-240"}},
		"the same, far apart":           {[]scraper{every("a", 0, 60), every("b", 30, 60)}, []string{"a:0-240"}},
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, c.want, play(t, 300, c.scrapers...)) })
	}
}

// send writes samples of one series from a member of an HA group, and returns what became of each.
func (l *leader) send(sender, name string, times ...int64) []write.Reason {
	return l.deliver(sender, name, times, nil)
}

// deliver is send, with stale markers at some of the times.
func (l *leader) deliver(sender, name string, times, markers []int64) []write.Reason {
	records, reasons := make([]write.Record, len(times)), make([]write.Reason, len(times))
	for i, t := range times {
		records[i] = float(name, t, 1)
		if slices.Contains(markers, t) {
			records[i].F = math.Float64frombits(value.StaleNaN)
		}
		records[i].Sender = write.SenderOf("pair", sender)
	}
	for _, refusal := range l.write(records...) {
		reasons[refusal.Record] = refusal.Reason
	}
	return reasons
}

// mark writes a stale marker from a member of an HA group.
func (l *leader) mark(sender, name string) []write.Refusal {
	marker := float(name, l.now, math.Float64frombits(value.StaleNaN))
	marker.Sender = write.SenderOf("pair", sender)
	return l.write(marker)
}

func TestStandbyWaitsWhileAShardTakesNoWrites(t *testing.T) {
	l := newLeader(t, testLimits)
	l.wait(second)
	l.send("a", "x", l.now-second, l.now)
	l.now += 15 * second
	for range 60 {
		l.now += second
		require.Equal(t, write.TakeoverWaits, l.send("b", "x", l.now)[0])
	}
	waiting := l.now
	l.wait(9 * second)
	require.Equal(t, write.TakeoverWaits, l.send("b", "x", waiting)[0], "the elected sender gets time to try again")
	l.wait(second)
	require.Equal(t, write.Accepted, l.send("b", "x", waiting)[0])
}

func TestStandbyWhoseTriesAreFarApartWaitsOnce(t *testing.T) {
	patient := testLimits
	patient.LateWindow = time.Hour
	l := newLeader(t, patient)
	l.send("a", "x", epoch-second, epoch)
	l.send("b", "x", epoch+1)
	l.wait(minute)
	require.Equal(t, write.TakeoverWaits, l.send("b", "x", epoch+20*second)[0])
	l.wait(minute)
	require.Equal(t, write.Accepted, l.send("b", "x", epoch+20*second)[0])
}

func TestStandbyDoesNotWaitForTheSeal(t *testing.T) {
	l := newLeader(t, testLimits)
	l.send("a", "x", epoch-second, epoch)
	l.send("b", "x", epoch+1)
	l.wait(45 * second)
	require.Equal(t, []write.Reason{write.Accepted}, l.send("b", "x", epoch+20*second))
}

func TestRefusedSamplesWinNothing(t *testing.T) {
	l := newLeader(t, testLimits)
	l.send("a", "x", l.now)
	for i := range 20 {
		l.wait(2 * second)
		require.Equal(t, []write.Reason{write.Sealed, write.TooNew}, l.send("a", "x", l.now-3*hour, l.now+hour))
		require.Equal(t, i >= 7, l.send("b", "x", l.now)[0] == write.Accepted, i)
	}
}

func TestStaleMarkerEndsOnlyItsOwnSendersSamples(t *testing.T) {
	l := newLeader(t, testLimits)
	l.send("a", "x", l.now)
	l.wait(minute)
	l.send("a", "x", l.now)
	l.wait(minute)
	require.Empty(t, l.mark("a", "x"))
	l.wait(5 * second)
	require.Equal(t, []write.Refusal{{Reason: write.Standby}}, l.mark("b", "x"))
	l.wait(5 * second)
	require.Equal(t, write.Accepted, l.send("b", "x", l.now)[0], "the marker keeps nobody out")
}

func TestResentOutageIsNotTakenForTheInterval(t *testing.T) {
	l := newLeader(t, testLimits)
	for range 3 {
		l.send("a", "x", epoch, epoch+5*minute)
	}
	require.Equal(t, []write.Reason{write.Standby, write.Accepted}, l.send("b", "x", epoch+7*second, epoch+22*second))
}

func TestThreeSendersAtALongIntervalSettle(t *testing.T) {
	every := func(name string, first int64) scraper { return scraper{name: name, first: first, interval: 300} }
	require.Equal(t, []string{"a:0-0", "b:100-100", "c:200-200", "a:300-1200"}, play(t, 1500, every("a", 0), every("b", 100), every("c", 200)))
}

func TestScrapeIntervalMayBeRaised(t *testing.T) {
	l := newLeader(t, testLimits)
	for _, interval := range []int64{10 * second, 2 * minute} {
		var kept int
		for i := range 8 {
			for _, sender := range []string{"a", "b"} {
				l.wait(interval / 2)
				if l.send(sender, "x", l.now)[0] == write.Accepted && i >= 4 {
					kept++
				}
			}
		}
		require.Equal(t, 4, kept)
	}
}

func TestTwoSendersWithoutALabelAreNoticed(t *testing.T) {
	for name, c := range map[string]struct {
		gaps    []int64 // repeated
		noticed bool
	}{
		"one sender":            {[]int64{15_000}, false},
		"a late scrape":         {[]int64{15_500, 14_500}, false},
		"a missed scrape":       {[]int64{15_000, 30_000, 15_000}, false},
		"two, 1 ms apart":       {[]int64{1, 14_999}, true},
		"two, at their offsets": {[]int64{4_000, 11_010, 3_990, 11_000}, true},
	} {
		for _, swapped := range []bool{false, true} { // one sender's samples may arrive later than the other's
			l, at := newLeader(t, testLimits), epoch
			for gaps := range slices.Chunk(slices.Repeat(c.gaps, 12/len(c.gaps)), 2) {
				times := []int64{at + gaps[0], at + gaps[0] + gaps[1]}
				if at = times[1]; swapped {
					slices.Reverse(times)
				}
				l.write(float("x", times[0], 1))
				l.write(float("x", times[1], 1))
			}
			require.Equal(t, c.noticed, testutil.ToFloat64(l.config.Metrics.interleaved) > 0, name)
		}
	}
}

func TestStandbyEndsASeriesWhoseElectedSenderIsOverdue(t *testing.T) {
	l := newLeader(t, testLimits)
	for range 2 {
		l.send("a", "x", l.now)
		l.wait(7 * second)
		require.Equal(t, write.Standby, l.send("b", "x", l.now)[0])
		l.wait(8 * second)
	}
	l.wait(7 * second)
	require.Empty(t, l.mark("b", "x"))
}

// The elected sender has scraped at 0 and 15 s, and the standby at 2 and 17 s. The standby's scrape at 32 s fails.
func TestAStandbysMarkerIsHeld(t *testing.T) {
	sample := func(l *leader) { l.send("a", "x", epoch+30*second) }
	for name, c := range map[string]struct {
		lateWindow time.Duration
		then       func(*leader)
		want       []string // after the first two samples
	}{
		"the elected sender has died":     {time.Hour, func(*leader) {}, []string{"x@32000=NaN"}},
		"and the marker's time is sealed": {settings.MinLateWindow, func(*leader) {}, []string{"x@42001=NaN"}},
		"and the store restarts": {time.Hour, func(l *leader) {
			require.NoError(t, l.Checkpoint())
			l.flusher.Wait()
			require.NoError(t, l.load())
		}, []string{"x@32000=NaN"}},
		"it goes on, but late": {time.Hour, func(l *leader) {
			l.wait(35 * second)
			sample(l)
			l.send("a", "x", epoch+45*second)
		}, []string{"x@30000=1", "x@45000=1"}},
		"it goes on after an outage": {time.Hour, func(l *leader) {
			l.now += 5 * minute
			l.wait(8 * second)
			l.send("a", "x", epoch+30*second, epoch+45*second)
		}, []string{"x@30000=1", "x@45000=1"}},
		"it ends the series itself": {time.Hour, func(l *leader) {
			sample(l)
			l.wait(13 * second)
			l.mark("a", "x")
		}, []string{"x@30000=1", "x@45000=NaN"}},
	} {
		t.Run(name, func(t *testing.T) {
			limits := testLimits
			limits.LateWindow = c.lateWindow
			l := newLeader(t, limits)
			for range 2 {
				l.send("a", "x", l.now)
				l.wait(2 * second)
				l.send("b", "x", l.now)
				l.wait(13 * second)
			}
			l.wait(2 * second)
			require.Equal(t, []write.Refusal{{Reason: write.Standby}}, l.mark("b", "x"))
			c.then(l)
			l.wait(minute)
			require.Equal(t, c.want, contents(t, l.Machine)[2:])
		})
	}
}

func TestASenderThatFailsEveryOtherScrapeIsDeposed(t *testing.T) {
	for _, interval := range []int64{5 * second, 15 * second, minute} {
		for _, offset := range []int64{100, 3 * second} {
			l := newLeader(t, testLimits)
			for i := range 12 {
				if i%2 == 0 {
					l.send("a", "x", l.now)
				} else {
					l.mark("a", "x")
				}
				l.wait(offset)
				if reason := l.send("b", "x", l.now)[0]; i >= 2 {
					require.Equal(t, write.Accepted, reason, "scrape %d, at an interval of %d ms and an offset of %d", i, interval, offset)
				}
				l.wait(interval - offset)
			}
		}
	}
}

func TestOneSendersEqualOutagesDoNotRaiseTheInterval(t *testing.T) {
	patient := testLimits
	patient.LateWindow = 10 * time.Hour
	l, at := newLeader(t, patient), epoch-2*hour
	l.send("b", "x", at, at+15*second)
	for range 8 {
		at += 10 * minute
		require.Equal(t, write.Accepted, l.send("a", "x", at)[0])
	}
	require.Equal(t, write.Accepted, l.send("b", "x", at+5*minute)[0])
}

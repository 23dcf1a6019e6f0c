package shard

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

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
func play(seconds int64, scrapers ...scraper) (runs []string) {
	es, kept := elections{}, make([]string, seconds)
	for now := range seconds {
		for i := range scrapers {
			s := &scrapers[i]
			if s.next = max(s.next, s.first); s.awayFrom <= now && now < s.awayTo {
				continue
			}
			for ; s.next <= now; s.next += s.interval {
				t, stamp := epoch+s.next*second, epoch+now*second
				ruling, _ := es.rule(write.Claim{Sender: s.name, Newest: t}, claimContext{stamp: stamp, latest: stamp + minute})
				if ruling.Verdict == write.Undecided {
					break
				}
				if ruling.Tenures.Keeps(s.name, t) {
					kept[s.next] += s.name
				}
			}
		}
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
		"it comes back with its buffer": {[]scraper{away(a, 100, 200), b}, []string{"a:0-109", "b:115-299"}},
		"both die in turn":              {[]scraper{away(a, 100, 150), away(b, 200, never)}, []string{"a:0-109", "b:115-199", "a:215-299"}},
		"both are cut off":              {[]scraper{away(a, 100, 209), away(b, 102, 200)}, []string{"a:0-299"}},
		"only the standby comes back":   {[]scraper{away(a, 100, never), away(b, 102, 200)}, []string{"a:0-99", "b:115-299"}},
		"it restarts under a new name":  {[]scraper{away(a, 100, never), every("c", 130, 1)}, []string{"a:0-99", "c:130-299"}},
		"one target at 15 s":            {[]scraper{away(every("a", 0, 15), 100, never), every("b", 7, 15)}, []string{"a:0-90", "b:112-292"}},
		"one target at 60 s":            {[]scraper{every("a", 0, 60), every("b", 10, 60)}, []string{"a:0-240"}},
		"the same, far apart":           {[]scraper{every("a", 0, 60), every("b", 30, 60)}, []string{"a:0-0", "b:30-270"}},
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, c.want, play(300, c.scrapers...)) })
	}
}

func (l *leader) claim(group, sender string, newest int64) write.Ruling {
	entry, _, err := l.prepare(nil, write.Origin{Claims: []write.Claim{{Group: group, Sender: sender, Newest: newest}}})
	require.NoError(l.t, err)
	return l.commit(entry).receipt.Rulings[0]
}

func TestStandbyWaitsWhileAShardTakesNoWrites(t *testing.T) {
	l := newLeader(t, testLimits)
	l.wait(second)
	l.claim("pair", "a", l.now)
	l.now += 15 * second
	for range 60 {
		l.now += second
		require.Equal(t, write.Undecided, l.claim("pair", "b", l.now).Verdict)
	}
	waiting := l.now
	l.wait(9 * second)
	require.Equal(t, write.Undecided, l.claim("pair", "b", waiting).Verdict, "the elected sender gets time to try again")
	l.wait(second)
	require.True(t, l.claim("pair", "b", waiting).Tenures.Keeps("b", waiting))
}

func TestElectionsAreBounded(t *testing.T) {
	l := newLeader(t, testLimits)
	require.Equal(t, write.ClaimTooNew, l.claim("0", "a", epoch+hour).Verdict)
	for i := range 2 * write.MaxTenures {
		l.wait(16 * second)
		tenures := l.claim("0", strconv.Itoa(i), l.now).Tenures
		require.True(t, tenures.Keeps(strconv.Itoa(i), l.now))
		require.Len(t, tenures, min(i+1, write.MaxTenures))
	}
	for i := range write.MaxGroups {
		require.Equal(t, write.Decided, l.claim(strconv.Itoa(i), "a", l.now).Verdict)
	}
	require.Equal(t, write.TooManyGroups, l.claim("more", "a", l.now).Verdict)
	l.idle(25)
	l.wait(2 * minute)
	require.Equal(t, write.Decided, l.claim("more", "a", l.now).Verdict)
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

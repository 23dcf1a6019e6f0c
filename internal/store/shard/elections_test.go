package shard

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
)

// A delivery is a request of one sender, which is repeated while it gets 503.
type delivery struct {
	at      int64
	sender  string
	series  int
	times   []int64
	markers []int64 // those of times that are stale markers
	repeats bool    // its answer was lost, so it comes twice
}

// A story is some targets, each with an interval of its own, and what two or three senders make of them.
type story struct {
	intervals  []int64
	deliveries []delivery
}

// drawStory gives each sender its own offsets, times at which it is down or cannot reach a target,
// and times at which it keeps its samples for later. Each series has a queue, with delays of its own.
func drawStory(random *rand.Rand, troubled bool) (s story) {
	const scrapes = 120
	type stretch struct{ from, to int64 }
	draw := func(length int64, most int) (all []stretch) {
		for n := random.IntN(most + 1); troubled && n > 0; n-- {
			from := epoch + random.Int64N(length)
			all = append(all, stretch{from, from + random.Int64N(length>>random.IntN(6))})
		}
		return all
	}
	for range 1 + random.IntN(4) {
		s.intervals = append(s.intervals, []int64{1, 2, 5, 10, 15, 30, 60, 60, 120, 300}[random.IntN(10)]*second)
	}
	length := scrapes * slices.Max(s.intervals)
	for _, sender := range []string{"a", "b", "c"}[:2+random.IntN(4)/3] {
		down, away := draw(length, 2), draw(length, 2)
		for series, interval := range s.intervals {
			missed, stuck := append(draw(scrapes*interval, 6), down...), append(draw(scrapes*interval, 2), away...)
			lag, batch, backwards := int64(2*second), 1, false
			if troubled {
				lag, batch, backwards = 1+random.Int64N(5*minute>>random.IntN(8)), 1+random.IntN(8), random.IntN(8) == 0
			}
			var times []int64
			for t := epoch + random.Int64N(interval); t < epoch+scrapes*interval; t += interval {
				if !slices.ContainsFunc(missed, func(m stretch) bool { return m.from <= t && t < m.to }) {
					times = append(times, t+random.Int64N(50))
				}
			}
			var at int64
			for times := range slices.Chunk(times, batch) {
				at = max(at, times[len(times)-1]+random.Int64N(lag))
				for _, m := range stuck {
					if m.from <= at && at < m.to {
						at = m.to
					}
				}
				if backwards {
					slices.Reverse(times)
				}
				s.deliveries = append(s.deliveries, delivery{at, sender, series, times, nil, troubled && random.IntN(10) == 0})
			}
		}
	}
	slices.SortStableFunc(s.deliveries, func(a, b delivery) int { return cmp.Compare(a.at, b.at) })
	return s
}

// A fate is what became of a sample.
type fate struct {
	t      int64
	sender string
	stored bool
}

// tell delivers a story, and returns each series' samples in order. A 503 holds up the queue that got it.
func (s story) tell(l *leader) [][]fate {
	fates, queue := make([]map[fate]bool, len(s.intervals)), slices.Clone(s.deliveries)
	for i := range fates {
		fates[i] = map[fate]bool{}
	}
	for len(queue) > 0 {
		d := queue[0]
		for l.now < d.at-5*second { // so that it does not look like an outage
			l.now += 5 * second
			l.commit(l.Tick())
		}
		l.now = max(l.now, d.at)
		reasons := l.deliver(d.sender, fmt.Sprint("x", d.series), d.times, d.markers)
		if slices.Contains(reasons, write.TakeoverWaits) {
			for i := range queue {
				if q := &queue[i]; q.sender == d.sender && q.series == d.series {
					q.at = max(q.at, l.now+second)
				}
			}
			slices.SortStableFunc(queue, func(a, b delivery) int { return cmp.Compare(a.at, b.at) })
			continue
		}
		if queue[0].repeats = false; !d.repeats {
			queue = queue[1:]
		}
		for i, t := range d.times {
			require.Contains(l.t, []write.Reason{write.Accepted, write.Standby}, reasons[i])
			if sample := (fate{t: t, sender: d.sender}); !slices.Contains(d.markers, t) {
				fates[d.series][sample] = fates[d.series][sample] || reasons[i] == write.Accepted
			}
		}
	}
	all := make([][]fate, len(fates))
	for i := range fates {
		for _, f := range slices.SortedFunc(maps.Keys(fates[i]), func(a, b fate) int { return cmp.Compare(a.t, b.t) }) {
			all[i] = append(all[i], fate{f.t, f.sender, fates[i][f]})
		}
	}
	return all
}

// requirePromise holds one series to the promise, and returns the number of its takeovers.
func requirePromise(t *testing.T, fates []fate, interval int64) (takeovers int) {
	require.NoError(t, breach(fates, interval, nil))
	var last *fate // stored
	for i, f := range fates {
		if !f.stored {
			continue
		}
		if last != nil && last.sender != f.sender {
			require.Greater(t, f.t-last.t, int64(5*second), "a counter could fall at %d", f.t-epoch)
			takeovers++
		}
		last = &fates[i]
	}
	return takeovers
}

// requireSettled demands that a healthy series changes hands at most twice before it is with the best sender for good.
func requireSettled(t *testing.T, fates []fate) {
	var turns []string
	for _, f := range fates {
		if f.stored {
			turns = slices.Compact(append(turns, f.sender))
		}
	}
	require.Equal(t, "a", turns[len(turns)-1])
	require.LessOrEqual(t, len(turns), 4, "healthy senders take turns: %v", turns)
}

func TestEverySeriesKeepsThePromise(t *testing.T) {
	patient := testLimits
	patient.LateWindow, patient.SeriesIdleAfter = 40*time.Hour, time.Hour
	for seed := range uint64(300) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			troubled := seed%3 != 0
			s, l := drawStory(rand.New(rand.NewPCG(seed, 0)), troubled), newLeader(t, patient)
			stored := 0
			for series, fates := range s.tell(l) {
				takeovers := requirePromise(t, fates, s.intervals[series])
				kept := len(slices.DeleteFunc(slices.Clone(fates), func(f fate) bool { return !f.stored }))
				if !troubled {
					requireSettled(t, fates)
				}
				require.LessOrEqual(t, kept, 120+takeovers, "a scrape is stored twice")
				stored += kept
			}
			require.Len(t, contents(t, l.Machine), stored)
		})
	}
}

// A replica that restarts from a checkpoint, or has to apply an entry twice, decides as the others do.
func TestReplicasHoldTheSameElections(t *testing.T) {
	patient := testLimits
	patient.LateWindow = 40 * time.Hour
	var stories []story
	for seed := range uint64(10) {
		stories = append(stories, drawStory(rand.New(rand.NewPCG(seed, 1)), true), drawThinStory(seed, thinnings["each sender has few scrapes"], true))
	}
	for _, s := range stories {
		l, follower := newLeader(t, patient), found(t, patient)
		s.tell(l)
		for i, e := range l.log {
			if i%7 == 0 { // The entry fails after its last record.
				_, err := follower.Apply(replica.Entry{Index: e.Index, Stamp: e.Stamp, Wall: e.Wall, AppliedByAll: e.AppliedByAll, Data: append(slices.Clone(e.Data), 0)})
				require.Error(t, err)
			}
			_, err := follower.Apply(e)
			require.NoError(t, err)
			if i%(len(l.log)/3) == 0 {
				follower.flusher.Wait()
				require.NoError(t, follower.Checkpoint())
				follower.flusher.Wait()
				require.NoError(t, follower.load())
			}
		}
		require.Equal(t, contents(t, l.Machine), contents(t, follower))
		require.Equal(t, l.encodeState(), follower.encodeState())
	}
}

// A series begins with a stale marker, in an entry that one replica has to apply again. The second try finds the series there.
func TestAnEntryThatStartsASeriesMayBeAppliedTwice(t *testing.T) {
	l := newLeader(t, testLimits)
	l.wait(second)
	l.mark("a", "x")
	for range 2 {
		l.wait(15 * second)
		l.send("a", "x", l.now)
	}
	l.wait(16 * second)
	l.send("b", "x", l.now)
	follower := found(t, testLimits)
	for _, e := range l.log {
		broken := e
		broken.Data = append(slices.Clone(e.Data), 0)
		_, err := follower.Apply(broken)
		require.Error(t, err)
		_, err = follower.Apply(e)
		require.NoError(t, err)
	}
	require.Equal(t, contents(t, l.Machine), contents(t, follower))
	require.Equal(t, l.encodeState(), follower.encodeState())
}

func TestElectionsStayWithinTheirMemory(t *testing.T) {
	l, pool := newLeader(t, testLimits), budget.NewPool("store", 256<<10)
	l.config.Elections = pool.Share(0)
	series := 0
	for ; l.send("a", fmt.Sprint("x", series), l.now)[0] == write.Accepted; series++ {
		require.Less(t, series, 1000)
	}
	require.Greater(t, series, 100)
	require.Equal(t, write.HALimit, l.send("a", "new", l.now)[0], "a 503 would hold up the sender for hours")
	refusedAt := l.now
	require.Equal(t, write.Accepted, l.send("a", "x0", l.now+1)[0])
	require.Empty(t, l.write(float("of no group", l.now, 1)))

	l.idle(25)
	l.wait(2 * minute)
	require.Zero(t, pool.Used())
	require.Equal(t, write.Accepted, l.send("a", "new", l.now)[0])
	require.Equal(t, refusedAt, l.lapsed, "a delayed copy of the refused batch must not be stored")
}

func TestQueriesThatHoldTheMemoryCostNoSeries(t *testing.T) {
	l, pool := newLeader(t, testLimits), budget.NewPool("store", 100<<10)
	l.config.Elections = pool.Share(0)
	var queries []*budget.Account
	for query := pool.Open(); query.Reserve(100) == nil; query = pool.Open() {
		queries = append(queries, query)
	}
	l.send("a", "first", l.now)
	require.Equal(t, write.NoMemory, l.send("a", "second", l.now)[0])
	for _, query := range queries {
		query.Close()
	}
	l.wait(second)
	require.Equal(t, write.Accepted, l.send("a", "second", l.now)[0])
}

// The elected sender reaches its target so seldom, and so regularly, that this looks like a long interval.
func TestBacklogFillsRegularOutages(t *testing.T) {
	patient := testLimits
	patient.LateWindow = 10 * time.Hour
	const interval = 15 * second
	every := func(from, step, to int64) (times []int64) {
		for t := from; t <= to; t += step {
			times = append(times, epoch+t)
		}
		return times
	}
	for name, elected := range map[string][]int64{
		"from the start":      every(0, 10*minute, hour),
		"after a steady time": append(every(0, interval, 10*minute), every(15*minute, 5*minute, hour)...),
	} {
		for offset := second; offset < interval; offset += 3 * second {
			backlog := every(offset, interval, hour)
			s := story{[]int64{interval}, []delivery{{at: epoch + hour, sender: "a", times: elected}, {at: epoch + hour + minute, sender: "b", times: backlog}}}
			t.Run(fmt.Sprint(name, ", offset ", offset), func(t *testing.T) { requirePromise(t, s.tell(newLeader(t, patient))[0], interval) })
		}
	}
}

// The elected sender's only step was an outage. The others take turns, and must still show the true interval.
func TestTwoStandbysTakeOverFromASenderThatWasSeenTwice(t *testing.T) {
	s := story{intervals: []int64{15 * second}}
	deliver := func(sender string, t int64) {
		s.deliveries = append(s.deliveries, delivery{at: epoch + t, sender: sender, times: []int64{epoch + t}})
	}
	deliver("a", 0)
	deliver("a", 10*minute)
	for t := 10 * minute; t < 15*minute; t += 15 * second {
		deliver("b", t+4*second)
		deliver("c", t+9*second)
	}
	requirePromise(t, s.tell(newLeader(t, testLimits))[0], 15*second)
}

// A series that lasts for one scrape at a time makes no step of one interval, but to its stale marker.
func TestASparseSeriesLosesNoAppearance(t *testing.T) {
	l := newLeader(t, testLimits)
	for _, sender := range []string{"a", "a", "b", "a", "b"} {
		require.Equal(t, write.Accepted, l.send(sender, "x", l.now)[0])
		l.wait(15 * second)
		require.Empty(t, l.mark(sender, "x"))
		l.wait(5 * minute)
	}
}

// The standby's backlog is from before the interval was lowered, and the elected sender's new samples come in between.
func TestALoweredIntervalOpensNoOldTenure(t *testing.T) {
	patient := testLimits
	patient.LateWindow = 10 * time.Hour
	l, stored := newLeader(t, patient), 0
	for i := range int64(60) {
		l.send("a", "x", epoch-2*hour+i*minute)
	}
	for i := range int64(60) {
		l.send("a", "x", epoch-hour+i*15*second)
		if l.send("b", "x", epoch-2*hour+i*minute+30*second)[0] == write.Accepted {
			stored++
		}
	}
	require.LessOrEqual(t, stored, 3)
}

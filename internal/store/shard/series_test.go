package shard

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/cluster/rulestate"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

var shardIsFull = write.LimitReason(samples.ActiveSeries, write.ShardScope)

func limitedTo(t *testing.T, maxSeries int64) *leader {
	s := testLimits
	s.MaxSeries = maxSeries
	return newLeader(t, s)
}

// many returns a sample each of series first to first+n-1. A * in the job or the
// metric stands for the series' number, and an empty job is no label.
func many(job, metric string, first, n int, t int64) []write.Record {
	records := make([]write.Record, n)
	for i := range records {
		id := fmt.Sprint(first + i)
		ls := labels.FromStrings("__name__", strings.ReplaceAll(metric, "*", id), "id", id, "job", strings.ReplaceAll(job, "*", id))
		records[i] = write.Record{Labels: samples.AppendKey(nil, ls.WithoutEmpty()), T: t, F: 1}
	}
	return records
}

// requireAdmits checks that just the first n of the records were stored, and the rest refused for one reason.
func requireAdmits(t *testing.T, n, of int, p samples.Population, scope write.Scope, refusals []write.Refusal) {
	t.Helper()
	var want []write.Refusal
	for i := n; i < of; i++ {
		want = append(want, write.Refusal{Record: i, Reason: write.LimitReason(p, scope)})
	}
	require.Len(t, refusals, len(want))
	require.Equal(t, want, refusals)
}

func TestARunawayStopsOnlyItself(t *testing.T) {
	type name struct{ job, metric string }
	for _, c := range []struct {
		runaway   name
		scope     write.Scope
		sixths    int // of the room, that it gets
		innocents []name
	}{
		{name{"bad", "m"}, write.JobMetricScope, 3, []name{{"good", "m"}, {"bad", "other"}, {"", "other"}}},
		{name{"", "m"}, write.JobMetricScope, 3, []name{{"good", "m"}, {"", "other"}}},
		{name{"bad", "m*"}, write.JobScope, 4, []name{{"good", "m1"}, {"", "other"}}},
		{name{"", "m*"}, write.JobScope, 4, []name{{"good", "m1"}}},
		{name{"j*", "m"}, write.MetricScope, 4, []name{{"j1", "other"}, {"", "other"}}},
	} {
		for _, before := range []int{0, 540} {
			t.Run(fmt.Sprint(c.runaway, before), func(t *testing.T) {
				l := limitedTo(t, 600)
				require.Empty(t, l.write(many("old*", "old*", 0, before, epoch)...))
				share := (600 - before) * c.sixths / 6
				refusals := l.write(many(c.runaway.job, c.runaway.metric, 0, 1000, epoch)...)
				if c.scope != write.JobMetricScope { // since its largest group does not count
					require.InEpsilon(t, share, 1000-len(refusals), 0.08)
					share = 1000 - len(refusals)
				}
				requireAdmits(t, share, 1000, samples.ActiveSeries, c.scope, refusals)
				for _, innocent := range c.innocents {
					require.Empty(t, l.write(many(innocent.job, innocent.metric, 1000, 3, epoch)...), innocent)
				}
				require.Empty(t, l.write(many(c.runaway.job, c.runaway.metric, 0, share, epoch+1)...), "its active series go on")
				require.Empty(t, l.write(many("old*", "old*", 0, before, epoch+1)...))
			})
		}
	}
}

func TestLaterRunawaysCloseNeitherTheMetricNorTheJobOfTheFirst(t *testing.T) {
	l := limitedTo(t, 1000)
	for i, runaway := range [][2]string{{"a", "m"}, {"b", "m*"}, {"c", "n"}, {"d", "m"}} {
		require.NotEmpty(t, l.write(many(runaway[0], runaway[1], 0, 1000, epoch)...))
		require.Empty(t, l.write(many("good", "m", i, 1, epoch)...), runaway)
		require.Empty(t, l.write(many("a", "up", i, 1, epoch)...), runaway)
	}
}

func TestLimitsThatAreSetReplaceTheShares(t *testing.T) {
	l := limitedTo(t, 1000)
	l.change(func(s *settings.Settings) { s.MaxSeriesPerJob, s.MaxSeriesPerMetric = 900, 40 })
	requireAdmits(t, 30, 50, samples.ActiveSeries, write.JobMetricScope, l.write(many("a", "m", 0, 50, epoch)...))
	requireAdmits(t, 10, 50, samples.ActiveSeries, write.MetricScope, l.write(many("b", "m", 0, 50, epoch)...))
	requireAdmits(t, 900, 950, samples.ActiveSeries, write.JobScope, l.write(many("c", "m*", 0, 950, epoch)...))
	requireAdmits(t, 60, 70, samples.ActiveSeries, write.ShardScope, l.write(many("d", "m*", 0, 70, epoch)...))
}

func TestTheStateOfRulesHasRoomOfItsOwn(t *testing.T) {
	s := testLimits
	s.MaxSeries, s.MaxSeriesPerJob, s.MaxSeriesPerMetric = 800, 800, 20
	l := newLeader(t, s)
	require.Empty(t, l.write(many("", samples.RuleState, 0, 50, epoch)...), "beyond the limit of one metric")
	require.NotEmpty(t, l.write(many("j*", "m*", 0, 1000, epoch)...))
	requireAdmits(t, 50, 60, samples.ActiveSeries, write.ShardScope, l.write(many("", samples.RuleState, 50, 60, epoch)...))
}

func TestAStormLeavesRoomForTheStateOfOtherRules(t *testing.T) {
	l := limitedTo(t, 8000)
	require.NotEmpty(t, l.write(many("j*", "m*", 0, 9000, epoch)...))
	require.NotEmpty(t, l.write(many("storm", samples.RuleState, 0, 2000, epoch)...))
	require.Empty(t, l.write(many("other", samples.RuleState, 0, 30, epoch)...))
}

func TestIdleSeriesStopCountingUntilTheyComeBack(t *testing.T) {
	l := limitedTo(t, 20)
	require.Empty(t, l.write(many("j", "m", 0, 10, epoch)...))
	l.wait(minute)
	require.Len(t, l.write(many("j", "m", 10, 10, l.now)...), 10, "they are active for a whole period")
	l.wait(minute)
	require.Zero(t, l.db.Stats().ActiveSeries)

	require.Empty(t, l.write(many("j", "m", 0, 4, l.now)...))
	requireAdmits(t, 6, 10, samples.ActiveSeries, write.JobMetricScope, l.write(many("j", "m", 10, 10, l.now)...))
	require.Len(t, l.write(many("j", "m", 4, 6, l.now)...), 6, "an idle series is judged as a new one is")
	require.Empty(t, l.write(many("j", "m", 0, 10, epoch)...), "but a resend is never refused")
}

func TestResendToAnIdleSeriesIsNeverRefused(t *testing.T) {
	l := limitedTo(t, 2)
	ahead := many("j", "m", 0, 1, epoch+5*minute) // which the seal will not have reached
	require.Empty(t, l.write(ahead...))
	l.wait(2 * minute)
	require.Empty(t, l.write(many("j", "m", 1, 1, l.now)...))
	require.Len(t, l.write(many("j", "m", 0, 1, l.now)...), 1)
	require.Empty(t, l.write(ahead...))
}

// The shard ticks on, but no query node is there to write through, or to say that all shards take writes.
func TestNoSeriesGoesIdleWhileNobodyCanWrite(t *testing.T) {
	l := limitedTo(t, 20)
	l.wait(second)
	require.Empty(t, l.write(many("j", "m", 0, 10, l.now)...))
	for range 5 * 60 {
		l.now += second
		l.commit(l.Tick())
	}
	l.wait(10 * second)
	require.Len(t, l.write(many("j", "m", 10, 10, l.now)...), 10)
	require.Empty(t, l.write(many("j", "m", 0, 10, l.now)...))
}

func TestNoSeriesGoesIdleDuringAnOutage(t *testing.T) {
	l := limitedTo(t, 20)
	require.Empty(t, l.write(many("j", "m", 0, 10, epoch)...))
	l.wait(minute)
	l.now += hour
	l.wait(10 * second)
	require.Equal(t, 10, l.db.Stats().ActiveSeries)
}

func TestChurnIsLimitedUntilRetentionEnds(t *testing.T) {
	l := limitedTo(t, 20)
	for round := range int(storedPerActive(testLimits.Retention)) {
		require.Empty(t, l.write(many("bad", "m", 10*round, 10, l.now)...))
		l.wait(2 * minute)
	}
	requireAdmits(t, 0, 10, samples.StoredSeries, write.JobMetricScope, l.write(many("bad", "m", 100, 10, l.now)...))
	require.Empty(t, l.write(many("bad", "m", 0, 1, l.now)...), "a stored series can come back")
	require.Empty(t, l.write(many("good", "m", 0, 5, l.now)...))
	for range 5 { // retention, and the day for which expired samples are kept
		l.now += 20 * hour
		l.wait(second)
	}
	require.Empty(t, l.write(many("bad", "m", 100, 10, l.now)...))
}

func TestHistoryCrowdsOutNoSender(t *testing.T) {
	l := limitedTo(t, 20)
	requireAdmits(t, 100, 110, samples.StoredSeries, write.JobMetricScope, l.backfill(many("old", "m", 0, 110, epoch-hour)...))
	require.Zero(t, l.db.Stats().ActiveSeries)
	requireAdmits(t, 10, 20, samples.ActiveSeries, write.JobMetricScope, l.backfill(many("new", "m", 0, 20, epoch)...))
	require.Len(t, l.write(many("new", "m", 20, 5, epoch-20*second)...), 5)
}

func TestDelayedCopyNeverUsesTheRoomThatIdleSeriesLeave(t *testing.T) {
	l := limitedTo(t, 2)
	require.Empty(t, l.write(many("j", "m", 0, 1, epoch)...))
	delayed := l.entry(false, many("j", "m", 1, 1, epoch+5*minute)...)
	require.Len(t, l.commit(delayed).receipt.Refusals, 1)
	l.wait(2 * minute)
	require.True(t, l.commit(delayed).receipt.Again)
	require.Equal(t, []string{"m@0=1"}, contents(t, l.Machine))
}

func TestUsageNamesTheCulpritBeforeAnyRefusal(t *testing.T) {
	l := limitedTo(t, 1000)
	require.Empty(t, l.write(many("good", "up", 0, 100, epoch)...))
	require.Len(t, *l.limiter.usage.Load(), 2, "far from the limits, only the shard's own are shown")
	require.Empty(t, l.write(many("bad", "m", 0, 400, epoch)...))
	require.Contains(t, *l.limiter.usage.Load(), Usage{Population: samples.ActiveSeries, Scope: write.JobMetricScope, Job: "bad", Metric: "m", Series: 400, Limit: 450})
	l.wait(2 * minute)
	require.Len(t, *l.limiter.usage.Load(), 2)
}

func TestATallyIsSmallAndNearlyExactAmongAMillionNames(t *testing.T) {
	const names = 1_000_000
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	counts := new(tally)
	for i := range names {
		name := fmt.Sprint(i)
		counts.add(newOwner(name, name), 1)
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	require.Less(t, int64(after.HeapAlloc)-int64(before.HeapAlloc), int64(4<<20))
	for scope := range write.ShardScope {
		require.Less(t, counts.count(scope, newOwner("good", "up")), int64(names/10_000))
	}
}

// A naiveShard is the plain twin of the limiter: it counts by looking at every series.
type naiveShard struct {
	limit       int
	lastWritten map[[3]string]int // the period, by job, metric and id
	period      int
}

func (n *naiveShard) admits(series [3]string) bool {
	active := func(s [3]string) bool { p, ok := n.lastWritten[s]; return ok && p >= n.period-1 }
	fits := func(limit int, counts func([3]string) bool) bool {
		var both, job, metric int
		var ofJob, ofMetric [groups]int
		free := limit
		for s := range n.lastWritten {
			if !counts(s) {
				continue
			}
			if free--; s[0] == series[0] {
				job++
				ofJob[xxhash.Sum64String(s[1])%groups]++
			}
			if s[1] == series[1] {
				metric++
				ofMetric[xxhash.Sum64String(s[0])%groups]++
			}
			if s[0] == series[0] && s[1] == series[1] {
				both++
			}
		}
		return counts(series) || both < free && job-slices.Max(ofJob[:]) < 2*free && metric-slices.Max(ofMetric[:]) < 2*free
	}
	stored := func(s [3]string) bool { _, ok := n.lastWritten[s]; return ok }
	ok := fits(n.limit, active) && fits(int(storedPerActive(testLimits.Retention))*n.limit, stored)
	if ok {
		n.lastWritten[series] = n.period
	}
	return ok
}

// The leader decides as the twin does. So does a follower that restarts, replays and is copied at random.
func TestReplicasAgreeOnLimits(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	l, follower := limitedTo(t, 60), found(t, testLimits)
	defer func() { require.NoError(t, follower.Close()) }()
	twin := naiveShard{limit: 60, lastWritten: map[[3]string]int{}}
	receipts, seen := map[uint64]write.Receipt{}, map[write.Reason]bool{}
	for round := range 200 {
		l.wait((1 + random.Int64N(30)) * second)
		twin.period = int((l.now - epoch) / minute)
		var batch []write.Record
		var want []int
		for i := range 15 {
			job, metric, id := fmt.Sprint("j", random.IntN(1+round/20%3*3)), fmt.Sprint("m", random.IntN(1+round/10%2*5)), round/8+random.IntN(25)
			if batch = append(batch, many(job, metric, id, 1, l.now)...); !twin.admits([3]string{job, metric, fmt.Sprint(id)}) {
				want = append(want, i)
			}
		}
		receipt := l.commit(l.entry(false, batch...)).receipt
		var got []int
		for _, r := range receipt.Refusals {
			got, seen[r.Reason] = append(got, r.Record), true
		}
		require.Equal(t, want, got, "round %d", round)
		receipts[receipt.Index] = receipt

		follower = l.disturb(follower, random.IntN(12))
		for _, e := range l.log[follower.applied-replica.FoundingIndex:] {
			result, err := follower.Apply(e)
			require.NoError(t, err)
			if want, ok := receipts[e.Index]; ok {
				require.Equal(t, want, result.(outcome).receipt, "round %d", round)
			}
		}
		require.Equal(t, slices.Collect(l.db.Members(samples.ActiveSeries)), slices.Collect(follower.db.Members(samples.ActiveSeries)))
	}
	require.GreaterOrEqual(t, len(seen), 5, "too few of the limits were met")
	require.True(t, seen[write.LimitReason(samples.StoredSeries, write.ShardScope)] || seen[write.LimitReason(samples.StoredSeries, write.JobScope)], "no limit on stored series was met")
}

// Writes wait for the count, in every period. Each sector that has to be copied again is garbage.
func TestCountingSeriesReadsNoOtherLabels(t *testing.T) {
	const series = 20_000
	dir, rng := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	b, err := samples.NewBuilder(dir)
	require.NoError(t, err)
	for i := range series {
		l := labels.FromStrings("__name__", "m", "container", fmt.Sprint(rng.Uint64()), "id", fmt.Sprint(rng.Uint64()), "job", fmt.Sprint(i%2))
		require.NoError(t, b.Add(l, []int64{0}, []float64{1}))
	}
	require.NoError(t, b.Finish(samples.Checkpoint{}))
	db, err := samples.Open(dir, samples.Options{})
	require.NoError(t, err)
	defer db.Close()
	defer mapped.LimitCopies(mapped.LimitCopies(128 << 10))

	l := limiter{db: db}
	l.limits[samples.StoredSeries].Shard = series
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	counts := l.tally(samples.StoredSeries)
	runtime.ReadMemStats(&after)
	require.EqualValues(t, series/2, counts.count(write.JobMetricScope, newOwner("1", "m")))
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc), 400*series)
}

func TestAStormLeavesRoomForOtherRulesThoughTheirStateHasNoJob(t *testing.T) {
	members := func(rule string, n int) []write.Record {
		records := make([]write.Record, n)
		for i := range records {
			own := labels.FromStrings("__name__", samples.RuleState, rulestate.JobLabel, rule, "id", fmt.Sprint(i))
			records[i] = write.Record{Labels: samples.AppendKey(nil, own), T: epoch, F: 1}
		}
		return records
	}
	l := limitedTo(t, 8000)
	require.Empty(t, l.write(members("storm", 500)...))
	require.NotEmpty(t, l.write(many("j*", "m*", 0, 9000, epoch)...))
	require.NotEmpty(t, l.write(members("storm", 2000)...))
	require.Empty(t, l.write(members("other", 30)...))
}

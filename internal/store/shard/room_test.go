package shard

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// leadersWith returns shards of one node, whose elections have so many bytes between them.
func leadersWith(t *testing.T, shards int, bytes int64) (all []*leader) {
	patient := testLimits
	patient.LateWindow = 10 * time.Hour
	share := budget.NewPool("store", 2*bytes).Share(0)
	for range shards {
		l := newLeader(t, patient)
		l.config.Elections, l.reserved = share, 0
		l.wait(2 * second)
		all = append(all, l)
	}
	return all
}

// offer writes records from a member of an HA group, again after a 503, and returns how many got a 400.
func (l *leader) offer(sender string, records []write.Record) (refused int) {
	for i := range records {
		records[i].Sender = write.SenderOf("pair", sender)
	}
	for range 3 {
		reasons := map[write.Reason]int{}
		for _, refusal := range l.write(records...) {
			reasons[refusal.Reason]++
		}
		if reasons[write.NoMemory] == 0 {
			return reasons[write.HALimit]
		}
		l.wait(second)
	}
	l.t.Fatal("the sender is held up")
	return 0
}

func TestUnevenStepsCostNoSeries(t *testing.T) {
	shards, random := leadersWith(t, 3, 1<<20), rand.New(rand.NewPCG(1, 1))
	for at := epoch - 2*hour; at < epoch; at += 20*second + random.Int64N(20*second) {
		for _, l := range shards {
			require.Zero(t, l.offer("a", many("cadvisor", "m", 0, 100, at)))
		}
	}
	for _, l := range shards {
		require.Zero(t, l.offer("a", many("web", "up", 0, 100, l.now)))
	}
	shards[0].requireFollowerAgrees(random)
}

func TestARunawayLeavesOtherJobsRoomForElections(t *testing.T) {
	shards := leadersWith(t, 3, 1<<20)
	for first := 0; first < 2000; first += 20 {
		for _, l := range shards {
			l.offer("a", many("runaway", "m", first, 20, l.now))
		}
	}
	for _, l := range shards {
		l.wait(second)
		require.Equal(t, 100, l.offer("a", many("runaway", "m", 2000, 100, l.now)))
		require.Zero(t, l.offer("a", many("web", "up", 0, 30, l.now)))
		require.Zero(t, l.offer("a", many("runaway", "other", 0, 30, l.now)), "its job's other metrics")
		require.LessOrEqual(t, l.elections.bytes(), l.reserved)
	}
	shards[0].requireFollowerAgrees(rand.New(rand.NewPCG(1, 1)))
}

// In large batches one shard's runaway gets ahead of the others', and may have all of its job's share there.
func TestARunawayInLargeBatchesLeavesOtherJobsRoom(t *testing.T) {
	shards := leadersWith(t, 3, 1<<20)
	for first := 0; first < 2000; first += 100 {
		for _, l := range shards {
			l.offer("a", many("runaway", "m", first, 100, l.now))
		}
	}
	for _, l := range shards {
		l.wait(second)
		require.Equal(t, 100, l.offer("a", many("runaway", "m", 2000, 100, l.now)))
		require.Zero(t, l.offer("a", many("web", "up", 0, 30, l.now)))
		require.LessOrEqual(t, l.elections.bytes(), l.reserved)
	}
}

func TestIdleSeriesGiveUpTheirElections(t *testing.T) {
	l := leadersWith(t, 1, 1<<20)[0]
	for rollout := range 10 {
		require.Zero(t, l.offer("a", many("web", "m", rollout*1000, 1000, l.now)), rollout)
		l.wait(2*minute + 5*second)
	}
	l.requireFollowerAgrees(rand.New(rand.NewPCG(1, 1)))
}

// The elected sender misses one scrape in ten, and once is down for long. Then the standby delivers its backlog.
func TestABacklogIsNotStoredTwiceWhenTenuresAreShort(t *testing.T) {
	for _, interval := range []int64{15 * second, 30 * second, minute} {
		l, start := leadersWith(t, 1, 1<<20)[0], epoch-5*hour
		l.elections.shared += sharedTenures // as if other series had them
		var fates []fate
		for _, sender := range []string{"a", "b"} {
			for n := range int64(200) {
				at := start + n*interval
				if sender == "b" {
					at += 12 * second
				} else if n%10 == 9 || n/10 == 12 {
					continue
				}
				fates = append(fates, fate{at, sender, l.send(sender, "x", at)[0] == write.Accepted})
			}
		}
		slices.SortFunc(fates, func(a, b fate) int { return cmp.Compare(a.t, b.t) })
		require.NoError(t, breach(fates, interval, nil))
		require.LessOrEqual(t, len(contents(t, l.Machine)), 200)
	}
}

func TestWaitsAreBounded(t *testing.T) {
	l := leadersWith(t, 1, 1<<20)[0]
	l.offer("a", many("web", "m", 0, 1, l.now))
	l.offer("b", many("web", "m", 0, 4000, l.now+1))
	require.Greater(t, len(l.elections.waits), 1000)
	require.LessOrEqual(t, l.elections.bytes(), int64(1<<20))
	require.Greater(t, l.elections.count, 500, "the others are stored at once")
	l.requireFollowerAgrees(rand.New(rand.NewPCG(1, 1)))
}

// A series follows more than four senders only with memory to spare, and gives that back to series that need it.
func TestLargeGroupsCostNoSeries(t *testing.T) {
	l := leadersWith(t, 1, 1<<20)[0]
	scrape := func() {
		for _, sender := range "abcdefgh" {
			l.wait(second)
			require.Zero(t, l.offer(string(sender), many("web", "m", 0, 1000, l.now)))
			require.LessOrEqual(t, l.elections.bytes(), int64(1<<20))
		}
	}
	scrape()
	crowded := l.elections.crowded
	require.Greater(t, crowded, 500)
	require.Less(t, crowded, 1000)
	for job := range 5 {
		require.Zero(t, l.offer("a", many(fmt.Sprint("job", job), fmt.Sprint("m", job), 0, 200, l.now)))
		scrape()
	}
	require.Less(t, l.elections.crowded, crowded/2)
	l.requireFollowerAgrees(rand.New(rand.NewPCG(1, 1)))
}

// IM1. At the first count a map has just doubled, and at the second it is about to.
func TestWaitsAndTargetsTakeWhatTheyAreCharged(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // The first only moves what pools hold.
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	var w wait
	var tg target
	for i := range tg.members {
		tg.members[i] = member{write.SenderOf("pair", fmt.Sprint(i)), epoch, epoch, epoch, 1, 1}
		w.extend(offer{sender: tg.members[i].sender, t: epoch + int64(i)*second}, minute)
	}
	for name, add := range map[string]func(*elections, uint64){
		"waits":   func(es *elections, key uint64) { es.waits[key] = &datedWait{w, epoch} },
		"targets": func(es *elections, key uint64) { es.targets[key] = new(tg) },
	} {
		for _, count := range []int{30_000, 54_000} {
			es, random, before := newElections(), rand.New(rand.NewPCG(1, 1)), heap()
			for range count {
				add(&es, random.Uint64())
			}
			taken := heap() - before
			var checkpoint wire.Encoder
			es.encode(&checkpoint)
			require.LessOrEqual(t, taken+int64(len(checkpoint.B)), es.bytes(), "%d %s", count, name)
		}
	}
}

func TestElectionsThatABacklogNeedsAreGivenUpLast(t *testing.T) {
	l := leadersWith(t, 1, 1<<20)[0]
	start := l.now - 5*minute
	l.send("b", "x", start-12*second)
	l.send("a", "x", start, start+15*second, start+30*second)
	for rollout := range 3 {
		l.wait(2*minute + 5*second)
		require.Zero(t, l.offer("a", many("web", "m", rollout*700, 700, l.now)))
	}
	l.wait(second)
	require.Less(t, l.elections.count, 1400)
	l.send("b", "x", start+3*second, start+18*second, start+33*second)
	require.Len(t, l.stored("x"), 4)
	l.requireFollowerAgrees(rand.New(rand.NewPCG(1, 1)))
}

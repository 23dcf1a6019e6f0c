package shard

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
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

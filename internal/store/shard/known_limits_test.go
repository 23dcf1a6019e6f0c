package shard

import (
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/test/known"
)

const smallHAShare = 64 << 10

// cramp leaves the shard smallHAShare bytes for its HA groups, and for what is counted with them.
func (l *leader) cramp() *leader {
	l.config.HA, l.reserved = budget.NewPool("the store", 0).Share(smallHAShare), 0
	l.commit(l.Tick())
	return l
}

// heapTakenBy returns how many objects and bytes some work allocates.
func heapTakenBy(work func()) (objects, bytes int64) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int64(after.Mallocs - before.Mallocs), int64(after.TotalAlloc - before.TotalAlloc)
}

// One tenant's groups fill the room of one of two shards. Then another tenant's pair begins, and b has been alive longer.
func TestKnownShardsFollowOneLeaderThoughOneLacksRoom(t *testing.T) {
	var leaders []pairs.Sender
	for _, l := range []*leader{newLeader(t, testLimits), newLeader(t, testLimits).cramp()} {
		var crowd []*write.Pulses
		for i := range 1000 {
			crowd = append(crowd, pulsesOf(pairs.Source{Group: pairs.Group(100 + i), Sender: senderA.Sender}, l.now))
			crowd[i].Tenant = 1
		}
		l.pulse(crowd)
		l.scrape("m", minute, senderB)
		l.scrape("m", minute, senderA, senderB)
		leaders = append(leaders, leaderAt(l.Machine, l.now))
	}
	require.Equal(t, senderB.Sender, leaders[0])
	known.Bug(t, "SE9", func(t known.T) { require.Equal(t, leaders[0], leaders[1]) })
}

// All senders are admitted while there is room. They report so seldom that each dies in between.
func TestKnownTheTurnsOfAdmittedSendersKeepToTheirRoom(t *testing.T) {
	limits := testLimits
	limits.LateWindow = 24 * time.Hour
	l := newLeader(t, limits).cramp()
	for round := range int64(10) {
		var all []*write.Pulses
		for i := range int64(40) {
			all = append(all, pulsesOf(pairs.Source{Group: 1, Sender: pairs.Sender(fmt.Sprint("replica=", i))}, l.now-(10-round)*2*hour+2*i*second))
		}
		require.False(t, l.pulse(all).LacksPulses && round == 0)
	}
	known.Bug(t, "XM3", func(t known.T) { require.LessOrEqual(t, l.groups.bytes, int64(smallHAShare)) })
}

func TestKnownRowsOfPlacementLeaveRoomForAnHASender(t *testing.T) {
	l := newPlacing(t, allHashes).cramp()
	require.False(t, l.pulse([]*write.Pulses{pulsesOf(senderA, l.now)}).LacksPulses)
	var rows []*placement.Row
	var records []write.Record
	for i := range 1000 {
		job := fmt.Sprint("job", i)
		rows = append(rows, &placement.Row{ID: placement.Key{Job: job}.ID(), Windows: []placement.Window{here}})
		records = append(records, sampleOf(l.now, "up", "job", job))
	}
	l.place(by(rows...), records...)
	refused := l.pulse([]*write.Pulses{pulsesOf(senderB, l.now)}).LacksPulses
	known.Bug(t, "XW4", func(t known.T) {
		require.False(t, refused, "the fence takes %d bytes of a share of %d", l.fence.bytes(), smallHAShare)
	})
}

// A selection by a regular expression allocates scores of objects, so their number tells whether each group has one.
func TestKnownADeletionSelectsNoMoreOftenForManyHAGroups(t *testing.T) {
	const series = 500
	objectsFor := func(groups int) int64 {
		l := newLeader(t, testLimits)
		for i := range series {
			require.Empty(t, l.send(pairs.Source{Group: pairs.Group(1 + i%groups), Sender: senderA.Sender}, many("j", "m", i, 1, l.now)...))
		}
		checkpoint(t, l.Machine)
		_, entry := l.deletionOf("m", math.MinInt64, math.MaxInt64, math.MaxUint32)
		objects, _ := heapTakenBy(func() {
			require.EqualValues(t, series, l.commit(entry).deleted.GetSeries())
			l.flusher.Wait()
		})
		return objects
	}
	one, each := objectsFor(1), objectsFor(series)
	known.Bug(t, "XT5", func(t known.T) { require.Less(t, (each-one)/series, int64(10), "more objects for each group") })
}

// No later write is applied before the deletion is.
func TestKnownADeletionIsAppliedWhileACheckpointIsWritten(t *testing.T) {
	var waited time.Duration
	bubble.Test(t, func(t *testing.T) {
		l := newLeader(t, testLimits)
		require.Empty(t, l.write(float("a", l.now, 1), float("b", l.now, 1)))
		began := time.Now()
		l.flusher.Go(func() { time.Sleep(time.Second) })
		require.EqualValues(t, 1, l.delete("a"))
		waited = time.Since(began)
		l.flusher.Wait()
	})
	known.Bug(t, "XM8", func(t known.T) { require.Zero(t, waited, "on the fake clock") })
}

func TestKnownAVeryWideHistogramIsReservedOrRefused(t *testing.T) {
	const width, decodedBytes = 250_000, 8 * 250_000
	pool, config := budget.NewPool("the store", 1<<30), found(t, testLimits)
	require.NoError(t, config.Close())
	config.config.Memory = pool.Share(0)
	l := &leader{Machine: reopen(t, config.config), t: t, now: epoch}
	l.commit(l.Tick())
	wide := prompb.Histogram{Timestamp: l.now, Count: &prompb.Histogram_CountInt{CountInt: width}, PositiveSpans: []prompb.BucketSpan{{Length: width}}, PositiveDeltas: make([]int64, width)}
	wide.PositiveDeltas[0] = 1
	record := float("h", l.now, 0)
	record.Histogram, _ = wide.Marshal()
	var refusals []write.Refusal
	_, taken := heapTakenBy(func() { refusals = l.write(record) })
	known.Bug(t, "XS3", func(t known.T) {
		require.True(t, len(refusals) > 0 || pool.Peak() >= decodedBytes, "applying it allocates %d bytes, and reserves %d", taken, pool.Peak())
	})
}

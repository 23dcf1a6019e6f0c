package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWriteWaitsForTwoSyncsAtMostAndAReadIndexForNone(t *testing.T) {
	t.Parallel()
	const syncTime, network = 100 * time.Millisecond, 15 * time.Millisecond
	w := worldWithLongLogs(t, 1)
	a := w.store("a")
	a.syncsIn(syncTime / 2)
	w.store("b").syncsIn(syncTime)
	w.store("c").syncsIn(syncTime)
	for range 30 {
		w.run(w.upTo(syncTime))
		var written, read bool
		a.process.do(func() {
			g := a.process.group(0)
			g.propose([]byte("x"), func(_ uint64, _ any, err error) { written = err == nil })
			g.readIndex(&waiter{ctx: t.Context(), done: func(err error) { read = err == nil }})
		})
		w.run(network)
		require.True(t, read)
		w.run(syncTime - 2*network)
		require.False(t, written, "no follower has synced it")
		w.run(syncTime + 2*network)
		require.True(t, written)
	}
}

func TestALeaderAcknowledgesNothingThatItHasNotSynced(t *testing.T) {
	t.Parallel()
	w := worldWithLongLogs(t, 1)
	w.store("a").syncsIn(time.Minute)
	w.run(10 * time.Millisecond)
	acked, commit := w.acked(), w.store("b").process.group(0).log.commit
	w.write(0)
	w.run(3 * tick)
	require.Greater(t, w.store("b").process.group(0).log.commit, commit)
	require.Equal(t, acked, w.acked())
}

func TestALeaderWhoseDiskHangsHandsOverEveryShard(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w := worldWithLongLogs(t, seed)
		b := w.store("b")
		w.run(w.upTo(time.Second))
		w.store("a").syncsIn(time.Minute)
		w.write(0)
		w.until("b leads", (syncLagTicks+1)*tick, func() bool { return b.status(0).Leader && b.status(1).Leader && b.status(2).Leader })
	}
}

// The leader commits the entry once its own sync ends, by the acknowledgement that b has forgotten.
func TestARepairCopiesWhatTheLeaderWasStillSyncing(t *testing.T) {
	t.Parallel()
	w := worldWithLongLogs(t, 1)
	a, b, c := w.stores[0], w.stores[1], w.stores[2]
	w.cutBetween(a, c)
	a.syncsIn(500 * time.Millisecond)
	w.write(0)
	w.run(tick)
	acknowledged := b.process.group(0).log.last()
	require.True(t, a.process.group(0).log.last().before(acknowledged))
	b.restartWith(emptyDisk())
	g := b.process.group(0)
	w.until("b has polled", 5*time.Second, func() bool { return g.rejoinAt.index > 0 })
	require.False(t, g.rejoinAt.before(acknowledged))
}

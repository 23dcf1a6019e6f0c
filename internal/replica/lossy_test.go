package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TCP turns a high loss of packets into spells of silence, each about twice the last. This has
// only the stores' side, and not the query node's search for the leader.
func TestALossyStoreHoldsNoWriteForLong(t *testing.T) {
	t.Parallel()
	var longest time.Duration
	for seed := range uint64(2) {
		w, a, b, c := busyWorld(t, seed)
		for _, other := range []*store{b, c} {
			var spell func()
			spell = func() {
				silence := 200 * time.Millisecond
				for w.chance(0.5) && silence < 5*time.Second {
					silence *= 2
				}
				w.cutBetween(a, other)
				w.after(silence, func() {
					delete(w.cut, [2]string{a.name, other.name})
					delete(w.cut, [2]string{other.name, a.name})
					w.after(w.upTo(500*time.Millisecond), spell)
				})
			}
			spell()
		}
		acked, at := 0, w.time
		for range 300 {
			if w.run(100 * time.Millisecond); w.acked()[0] > acked {
				acked, at = w.acked()[0], w.time
			}
			longest = max(longest, w.time-at)
		}
	}
	require.Less(t, longest, 5*time.Second)
}

// On a link that comes and goes, an old connection can deliver its reports after a new one has told of a later commit.
func TestOldReportsAreNotTakenForLostDisks(t *testing.T) {
	t.Parallel()
	w, _, _, c := busyWorld(t, 1)
	old := map[*peer]*report{}
	for _, p := range c.process.peers {
		old[p] = p.reports[0]
	}
	c.disk.log.Full = true // so that it hears of commits that it lacks
	w.run(2 * time.Second)
	w.isolate("c", true, true)
	w.run(tick)
	c.disk.log.Full = false
	for p, r := range old {
		p.reports[0] = r
	}
	w.run(5 * time.Second)
	require.NotContains(t, c.status(0).Problem, "disks")
}

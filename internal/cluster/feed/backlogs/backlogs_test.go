package backlogs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

// The tests of package seal race whole backlogs against it.

func TestOnlySoManyQueuesAreWatched(t *testing.T) {
	var b Tracker
	s := Sealing{Now: 1_000_000, Window: 30_000}
	for queue := range uint64(2 * mostWatched) {
		b.Reached(s, "", 2*mostWatched-queue, s.Now-100_000)
	}
	require.Len(t, b.queues, mostWatched)
	require.True(t, b.Reached(s, "", 1, s.Now-90_000), "the one that comes up most is among them")
	s.Now += 2 * forgetAfter
	b.Reached(s, "", 1, s.Now)
	require.Empty(t, b.queues)
}

// One sender of a tenant is timely. The other gets only 503, with samples from the start.
func TestKnownTheSealWaitsForASenderThatItsRateStarves(t *testing.T) {
	const start, window = 1_000_000, 30_000
	var b Tracker
	waits := false
	b.Reached(Sealing{start, start - window, window}, "team", 2, start)
	for now := int64(start); now < start+window; now += 1000 {
		s := Sealing{now, now - window, window}
		b.Reached(s, "team", 1, now)
		waits = b.HeldBack(s, "team")
	}
	known.Bug(t, "YC2", func(t known.T) { require.True(t, waits) })
}

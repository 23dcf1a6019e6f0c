package backlogs

import (
	"testing"

	"github.com/stretchr/testify/require"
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

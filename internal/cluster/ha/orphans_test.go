package ha

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Each of four scrapes is up to 20 ms late. The last is in the backlog, one or two intervals after the third.
func TestAPacedMarkerStandsBeforeTheBacklogsSample(t *testing.T) {
	const interval, third, ways = 15 * second, 10 * minute, 21
	for _, due := range []int64{third + interval, third + 2*interval} {
		sweep, placed := &Sweep{After: third + ways, At: due + interval/2, Paced: true}, 0
		for n := range int64(ways * ways * ways) {
			latest := Latest{third - 2*interval + n%ways, third - interval + n/ways%ways, third + n/ways/ways}
			if at, ok := sweep.MarkerTime(latest, 0); ok {
				require.Less(t, at, due, "after %v", latest)
				require.Greater(t, at, due-100, "after %v", latest)
				placed++
			}
		}
		require.Greater(t, placed, ways*ways*ways*3/4)
	}
}

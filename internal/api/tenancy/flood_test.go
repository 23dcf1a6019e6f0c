package tenancy

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// floodOneCore runs a surge for a minute on stores that any one read fills, beside a tenant that reads every so often. It
// returns how many of the surge's reads were answered.
func (w *world) floodOneCore(othersEvery, surgeEvery time.Duration) (answered int) {
	w.reads("steady", 10*ms, ms, 30*time.Second)
	var surging sync.WaitGroup
	surging.Go(func() {
		took, _ := w.reads("surge", surgeEvery, 11*ms, time.Minute)
		answered = len(took)
	})
	w.reads("steady", 10*ms, ms, 3*time.Second) // by which the window has closed
	_, refused := w.reads("steady", othersEvery, ms, 57*time.Second)
	surging.Wait()
	require.Zero(w.t, refused)
	return answered
}

func TestASurgeThatOnePlaceServesIsAnsweredInFull(t *testing.T) {
	inWorld(t, 1, 1, nil, func(t *testing.T, w *world) {
		answered := w.floodOneCore(10*ms, 20*ms)
		require.Equal(t, 50*60, answered)
	})
}

func TestAFloodKeepsAQuarterOnceOthersAreNearlyIdle(t *testing.T) {
	inWorld(t, 1, 1, nil, func(t *testing.T, w *world) {
		answered := w.floodOneCore(5*time.Second, 2*ms)
		require.Greater(t, answered, int(time.Minute/(11*ms))/4)
	})
}

func TestAFloodIsNotHeldBackForATailThatIsUsual(t *testing.T) {
	inWorld(t, 1, 1, nil, func(t *testing.T, w *world) {
		var reads atomic.Int64
		w.lag = func() time.Duration {
			if reads.Add(1)%20 == 0 {
				return 30 * ms
			}
			return 0
		}
		answered := w.floodOneCore(10*ms, 2*ms)
		require.Greater(t, answered, int(time.Minute/(11*ms))*3/4)
	})
}

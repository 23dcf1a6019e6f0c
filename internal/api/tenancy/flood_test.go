package tenancy

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// floodOneCore runs a surge for a minute on stores that any one read fills, beside a tenant that reads every so often. It
// returns the share of that one's reads that took over three times their cost, and how many of the surge's were answered.
func (w *world) floodOneCore(othersEvery, surgeEvery time.Duration) (slowed float64, answered int) {
	w.reads("steady", 10*ms, ms, 30*time.Second)
	var surging sync.WaitGroup
	surging.Go(func() {
		took, _ := w.reads("surge", surgeEvery, 11*ms, time.Minute)
		answered = len(took)
	})
	w.reads("steady", 10*ms, ms, 3*time.Second) // by which the window has closed
	took, refused := w.reads("steady", othersEvery, ms, 57*time.Second)
	surging.Wait()
	require.Zero(w.t, refused)
	for _, one := range took {
		if one > 3*ms {
			slowed += 1 / float64(len(took))
		}
	}
	w.t.Logf("%.3f slowed, %d answered", slowed, answered)
	return slowed, answered
}

func TestAFloodRestsIfOneReadAtATimeSlowsOthers(t *testing.T) {
	inWorld(t, 1, 1, nil, func(t *testing.T, w *world) {
		var third sync.WaitGroup
		defer third.Wait()
		third.Go(func() {
			time.Sleep(time.Minute)
			_, refused := w.reads("dashboard", ms, ms, 100*ms)
			assert.Zero(t, refused, "another tenant's surge does not wait for the flood's rests")
		})
		slowed, answered := w.floodOneCore(10*ms, 2*ms)
		require.Less(t, slowed, 0.1)
		require.Greater(t, answered, 5*60, "it keeps a sixteenth of the time")

		_, refused := w.reads("surge", ms, 11*ms, 90*ms)
		require.Zero(t, refused, "the rests end with the flood")
	})
}

func TestASurgeThatOnePlaceServesDoesNotRest(t *testing.T) {
	inWorld(t, 1, 1, nil, func(t *testing.T, w *world) {
		_, answered := w.floodOneCore(10*ms, 20*ms)
		require.Equal(t, 50*60, answered)
	})
}

func TestAFloodRestsLessOnceOthersAreNearlyIdle(t *testing.T) {
	inWorld(t, 1, 1, nil, func(t *testing.T, w *world) {
		_, answered := w.floodOneCore(5*time.Second, 2*ms)
		require.Greater(t, answered, int(time.Minute/(11*ms))/4)
	})
}

func TestAFloodDoesNotRestForATailThatIsUsual(t *testing.T) {
	inWorld(t, 1, 1, nil, func(t *testing.T, w *world) {
		var reads atomic.Int64
		w.lag = func() time.Duration {
			if reads.Add(1)%20 == 0 {
				return 30 * ms
			}
			return 0
		}
		_, answered := w.floodOneCore(10*ms, 2*ms)
		require.Greater(t, answered, int(time.Minute/(11*ms))*3/4)
	})
}

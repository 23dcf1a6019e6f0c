package monotonic

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStopwatchLeavesOutTheTimeThatItsThreadDoesNotRun(t *testing.T) {
	const pause = 20 * time.Millisecond
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	watch := StartStopwatch()
	time.Sleep(pause)
	took, ran, ok := watch.Read()
	require.True(t, ok)
	require.Greater(t, took-ran, pause/2)
}

func BenchmarkStopwatch(b *testing.B) {
	for b.Loop() {
		StartStopwatch().Read()
	}
}

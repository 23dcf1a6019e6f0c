package budget

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

// The runtime's limit stays far away, so that it never collects by itself. A negative Overshoot makes up for that.
func TestGarbageStaysUnderTheLimitWhileTheCollectorLags(t *testing.T) {
	const request, slack, far = 8 << 20, 4 << 20, 1 << 40
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(far))
	for name, c := range map[string]struct {
		atOnce  int   // requests that all reserve before any allocates
		offHeap int64 // bytes by which the runtime's limit then shrinks
	}{
		"one at a time":    {atOnce: 1},
		"several at once":  {atOnce: 4},
		"outside the heap": {atOnce: 1, offHeap: 3 * request},
	} {
		t.Run(name, func(t *testing.T) {
			debug.SetMemoryLimit(far)
			debug.FreeOSMemory()
			pool := NewPool("node", 5*request)
			most := runtimeBytes() + 6*request
			pool.Overshoot = most - far
			debug.SetMemoryLimit(far - c.offHeap)
			for range 10 {
				accounts := make([]*Account, c.atOnce)
				for i := range accounts {
					accounts[i] = pool.Open()
					require.NoError(t, accounts[i].Reserve(request))
				}
				for _, account := range accounts {
					runtime.KeepAlive(make([]byte, request))
					require.Less(t, runtimeBytes()+c.offHeap, most+slack)
					account.Close()
				}
			}
		})
	}
}

func runtimeBytes() int64 {
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int64(m.Sys - m.HeapReleased)
}

func TestLitterIsCollectedToo(t *testing.T) {
	const piece, room, far = 1 << 20, 16 << 20, 1 << 40
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(far))
	debug.FreeOSMemory()
	pool, most := NewPool("node", room), runtimeBytes()+room
	pool.Overshoot = most - far
	for account, i := pool.Open(), 0; i < 100; i++ {
		account.Litter(piece)
		runtime.KeepAlive(make([]byte, piece))
		require.Less(t, runtimeBytes(), most+room)
	}
}

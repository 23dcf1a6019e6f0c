package budget

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGarbageStaysUnderTheCeilingWhileTheCollectorLags(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	const request, slack = 16 << 20, 4 << 20
	debug.FreeOSMemory()
	pool := NewPool("node", 2*request)
	pool.Ceiling = runtimeBytes() + 3*request
	for range 10 {
		account := pool.Open()
		require.NoError(t, account.Reserve(request))
		runtime.KeepAlive(make([]byte, request))
		require.Less(t, runtimeBytes(), pool.Ceiling+slack)
		account.Close()
	}
}

package replica

import (
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARequestAtAStoresStartDoesNotStopIt(t *testing.T) {
	dir := t.TempDir()
	var done atomic.Bool
	var asking sync.WaitGroup
	defer asking.Wait()
	defer done.Store(true)
	asking.Go(func() {
		for !done.Load() {
			_ = os.WriteFile(requestFile(dir, 0, "asked"), nil, 0o666) // as Recover does
		}
	})
	for range 2000 {
		require.NoError(t, clearRequests(dir))
	}
}

package bubble

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTestsThatRunAtOnceEachHaveOneThread(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	var all sync.WaitGroup
	for i := range 8 {
		all.Go(func() {
			t.Run("", func(t *testing.T) {
				Test(t, func(t *testing.T) {
					for range 100 << i {
						runtime.Gosched()
						require.Equal(t, 1, runtime.GOMAXPROCS(0))
					}
				})
			})
		})
	}
	all.Wait()
	require.Equal(t, 2, runtime.GOMAXPROCS(0))
}

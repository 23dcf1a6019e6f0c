package load

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpareThreadsAreNoCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for cores, threads := range map[int]int{1: 3, 2: 4, 8: 12} {
		runtime.GOMAXPROCS(cores)
		AddSpareThreads()
		AddSpareThreads()
		require.Equal(t, []int{cores, threads}, []int{Cores(), runtime.GOMAXPROCS(0)})
		spareThreads.Store(0)
	}
}

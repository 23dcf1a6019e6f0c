package hugepages

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func memory(t *testing.T, kind string) (bytes int) {
	text, err := os.ReadFile("/proc/self/smaps_rollup")
	require.NoError(t, err)
	_, rest, _ := strings.Cut(string(text), "\n"+kind+":")
	_, err = fmt.Sscan(rest, &bytes)
	require.NoError(t, err)
	return bytes << 10
}

func TestAPassMovesWhatIsInUseAndTakesNoMoreMemory(t *testing.T) {
	dense, sparse := make([]byte, 8*size), make([]byte, 32*size)
	for i := 0; i < len(dense); i += smallPage {
		dense[i] = 1
	}
	for i := 0; i < len(sparse); i += size / 2 {
		sparse[i] = 1
	}
	if !enabled() || collapse(uintptr(unsafe.Pointer(&dense[size]))&^(size-1), size) != nil {
		t.Skip("this system gives no huge pages")
	}
	before := memory(t, "Anonymous")
	require.Eventually(t, func() bool {
		pass(time.Now().Add(time.Minute))
		return memory(t, "AnonHugePages") >= len(dense)/2
	}, time.Minute, 10*time.Millisecond)
	require.Less(t, memory(t, "Anonymous"), before+len(sparse)/8)
	runtime.KeepAlive(dense)
	runtime.KeepAlive(sparse)
}

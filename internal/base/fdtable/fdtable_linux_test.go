package fdtable

import (
	"os"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheTableStaysGrown(t *testing.T) {
	Grow()
	var files syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files))
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	slots, err := strconv.ParseUint(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]), 10, 64)
	require.NoError(t, err)
	require.GreaterOrEqual(t, slots, min(files.Cur, size))
}

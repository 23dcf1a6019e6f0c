package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fanoutdb/fanout/test/harness"
)

// A limit on the size of files fails writes as a full disk does, and needs no root.
func TestFullDisksRefuseWritesAndLoseNothing(t *testing.T) {
	c := small(t)
	limit := func(bytes uint64) {
		for _, name := range c.Shards[0] {
			require.NoError(t, unix.Prlimit(c.Node(name).PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil))
		}
	}
	now := time.Now()
	c.Write(harness.Sample(now, 1, "before")).OK()

	limit(0)
	refused := c.Write(harness.Sample(now, 2, "during"))
	require.Equal(t, 503, refused.Code)
	require.Contains(t, refused.Body, "cannot write the log")
	c.Query("before", now).OK()

	limit(unix.RLIM_INFINITY)
	harness.Eventually(t, func() error { return c.Write(harness.Sample(now, 2, "during")).Err() })
	require.Contains(t, c.Strong().Query("before + during", now.Add(time.Second)).Result(), `"3"`)
}

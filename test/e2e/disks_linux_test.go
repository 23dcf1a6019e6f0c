package e2e

import (
	"errors"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fanoutdb/fanout/internal/lab/faults"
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
	if stateOfGrowth(t) == "retired" { // The refusal has the latest problem of any store.
		require.Regexp(t, "cannot write the log|cannot reach new-", refused.Body)
	} else {
		require.Contains(t, refused.Body, "cannot write the log")
	}
	c.Query("before", now).OK()

	limit(unix.RLIM_INFINITY)
	harness.Eventually(t, func() error { return c.Write(harness.Sample(now, 2, "during")).Err() })
	require.Contains(t, c.Strong().Query("before + during", now.Add(time.Second)).Result(), `"3"`)
}

func TestStatusNamesAPurgeThatKeepsFailing(t *testing.T) {
	t.Parallel()
	c, now := small(t, "--web.enable-admin-api"), time.Now()
	for batch := range slices.Chunk(slices.Concat(flood(now, 60_000, "kept-*", "m"), flood(now, 30, "first", "m"), flood(now, 30, leak, "m")), 2000) {
		c.Write(batch...).OK()
	}
	deleteSeries(t, c.Client, "match[]", `{job="first"}`)
	c.Post(cleanPath).OK() // All is now in the index, and the logs are short.
	limit := func(bytes uint64) {
		require.NoError(t, unix.Prlimit(c.Node("store-2").PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil))
	}
	limit(300 << 10)
	deleteSeries(t, c.Client, "match[]", `{job=~"leaked.+"}`)
	harness.Eventually(t, func() error {
		if out, err := harness.Run(t, fanout("status", "--url", c.URL)...); err == nil || !regexp.MustCompile("store-2: .*its purge").MatchString(out) {
			return errors.New(out)
		}
		return nil
	})
	limit(unix.RLIM_INFINITY)
	c.Post(cleanPath).OK()
	require.Empty(t, faults.FilesWith(c.Node("store-2").Data, leak))
}

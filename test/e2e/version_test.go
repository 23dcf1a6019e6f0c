package e2e

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

// Version 3 would store the sender's samples without their sender, and so leave out those that follow closely.
func TestANodeWithAnEmptyFolderNamesASenderAsTheOthersDo(t *testing.T) {
	skipAmid(t, "retired", newQueryNodeWaits)
	t.Parallel()
	c, stores := small(t), []string{"store-0", "store-1", "store-2"}
	last := time.Now()
	send := func(at time.Time) error {
		return c.Write(harness.Sample(at, 1, "up", "__replica__", "a", "cluster", "eu", "instance", "i", "job", "j", "prometheus", "p", "prometheus_replica", "pod-1")).Err()
	}
	harness.Eventually(t, func() error { return send(last.Add(-10 * time.Second)) })
	c.Signal(syscall.SIGKILL, "query-0")
	harness.Eventually(t, func() error { return os.RemoveAll(c.Node("query-0").Data) })
	c.Signal(syscall.SIGSTOP, stores...)
	c.Start("query-0")
	harness.Eventually(t, func() error {
		err := send(last.Add(-5 * time.Second))
		require.Error(t, err, "a write was taken under a guessed version")
		if !strings.Contains(err.Error(), "the cluster's version") {
			return fmt.Errorf("a write under a guessed version got %w", err)
		}
		return nil
	})
	c.Signal(syscall.SIGCONT, stores...)
	harness.Eventually(t, func() error { return send(last.Add(-5 * time.Second)) })
	harness.Eventually(t, func() error { return send(last) })
	var count harness.Response
	harness.Eventually(t, func() error {
		count = c.Strong().Query("sum(count_over_time(up[1m]))", last)
		return count.Err()
	})
	require.EqualValues(t, 3, count.Vector()[0].Value)
}

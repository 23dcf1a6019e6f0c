package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

// awaitCacheFiles returns the files of a query node's cache, once it has so many.
func awaitCacheFiles(t *testing.T, c *harness.Cluster, node string, count int) (files []string) {
	harness.Eventually(t, func() error {
		if files, _ = filepath.Glob(filepath.Join(c.Node(node).Data, "cache", "*-*")); len(files) < count {
			return fmt.Errorf("%s has %d of %d cache files", node, len(files), count)
		}
		return nil
	})
	return files
}

// Each round puts the same old files back, so they miss more and more of what has happened.
func TestTheCacheOnDiskIsExactWhateverHappenedMeanwhile(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3", "--queries", "2")
	const steps = 60 // too few to have an owner, so that only the disk can supply them
	end := time.Now().Add(-time.Hour).Truncate(time.Hour)
	start := end.Add(-(steps - 1) * time.Hour)
	hourly := func(from time.Time, n int, id string) harness.Response {
		return c.Backfill(harness.Series(from, time.Hour, n, func(i int) float64 { return float64(i) / 7 }, "x", "id", id))
	}
	hourly(start, steps, "first").OK()
	node := c.Via("query-1")
	ask := func(client harness.Client) harness.Response {
		return client.QueryRange("sum(x)", start, end, time.Hour).OK()
	}
	settle(t, c.Client, node)
	ask(node)
	file := awaitCacheFiles(t, c, "query-1", 1)[0]
	saved, err := os.ReadFile(file)
	require.NoError(t, err)

	restart := func(content []byte, meanwhile func()) (cachedSteps int) {
		kill(t, c, "query-1")
		meanwhile()
		require.NoError(t, os.RemoveAll(filepath.Dir(file)))
		require.NoError(t, os.Mkdir(filepath.Dir(file), 0o700))
		require.NoError(t, os.WriteFile(file, content, 0o600))
		c.Restart("query-1")
		harness.Eventually(t, func() error { // it does not wait for its disk
			if _, err := os.Stat(file); err == nil && regexp.MustCompile(`(?m)^fanout_cache_bytes 0$`).MatchString(node.Get("/metrics").Body) {
				return fmt.Errorf("%s is neither loaded nor deleted", file)
			}
			return nil
		})
		got := ask(node)
		require.Equal(t, ask(c.Uncached()).Result(), got.Result())
		return got.Stats().CachedSteps
	}
	retain := func(retention string, points int) func() {
		return func() {
			harness.MustRun(t, fanout("settings", "--url", c.Node("query-0").URL(), "--retention", retention)...)
			settle(t, c.Client)
			require.InDelta(t, points, len(ask(c.Uncached()).Matrix()[0].Values), 1)
		}
	}

	require.Equal(t, steps, restart(saved, func() {}))
	require.Equal(t, steps-2, restart(saved, func() { hourly(end.Add(-5*time.Hour), 2, "backfilled").OK() }))
	require.Equal(t, steps-3, restart(saved, func() {
		c.Write(harness.Sample(time.Now(), 1, "x", "id", "live")).OK() // which touches none of the steps
		hourly(end, 1, "newest").OK()
	}))
	require.Less(t, restart(saved, retain("30h", 30)), 30)
	require.Equal(t, steps-3, restart(saved, retain("30d", steps)), "the file was written under this retention")
	require.Zero(t, restart(saved[:len(saved)/2], func() {}))
}

func TestLookUpsAreCachedAndShowABackfillAtOnce(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3", "--queries", "1")
	end := time.Now().Add(-time.Hour).Truncate(time.Minute)
	c.Backfill(harness.Sample(end.Add(-10*time.Minute), 1, "x", "job", "old"), harness.Sample(end.Add(-time.Hour+30*time.Second), 1, "x", "job", "edge")).OK()
	settle(t, c.Client)
	jobs := func(slide time.Duration) (values []string) {
		to := end.Add(slide)
		c.Get("/api/v1/label/job/values", "match[]", "x", "start", harness.Seconds(to.Add(-time.Hour)), "end", harness.Seconds(to)).OK().Data(&values)
		return values
	}
	require.Equal(t, []string{"edge", "old"}, jobs(29*time.Second))
	require.Equal(t, []string{"edge", "old"}, jobs(30*time.Second))
	require.Equal(t, []string{"old"}, jobs(30*time.Second+time.Millisecond))

	fragments := func() string {
		return fmt.Sprint(regexp.MustCompile(`(?m)^fanout_fragment_shards_total.*$`).FindAllString(c.Get("/metrics").Body, -1))
	}
	slide := time.Minute
	harness.Eventually(t, func() error {
		before := fragments()
		slide += time.Millisecond
		if require.Equal(t, []string{"old"}, jobs(slide)); fragments() != before {
			return fmt.Errorf("a window that had slid by %s went to the stores", slide)
		}
		return nil
	})
	c.Backfill(harness.Sample(end.Add(-20*time.Minute), 1, "x", "job", "new")).OK()
	require.Equal(t, []string{"new", "old"}, jobs(slide))

	c.Signal(syscall.SIGKILL, "store-0", "store-1", "store-2")
	harness.Eventually(t, func() error {
		if r := c.Get("/api/v1/label/job/values", "match[]", "x", "start", harness.Seconds(end.Add(slide-time.Hour)), "end", harness.Seconds(end.Add(slide))); r.Err() == nil {
			return fmt.Errorf("the cache answers for shards that are lost: %s", r.Body)
		}
		return nil
	})
}

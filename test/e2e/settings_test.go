package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/test/harness"
)

// A history is 30 series, each with a sample an hour, from 48 hours ago until 10 hours ago.
type history struct {
	t   *testing.T
	end time.Time
}

const wholeHistory = 30 * 39

func backfillHistory(t *testing.T, c *harness.Cluster) history {
	h := history{t, time.Now().Truncate(time.Hour).Add(-10 * time.Hour)}
	var series []prompb.TimeSeries
	for i := range 30 {
		series = append(series, harness.Series(h.end.Add(-38*time.Hour), time.Hour, 39, func(int) float64 { return 1 }, "past", "n", strconv.Itoa(i)))
	}
	c.Backfill(series...).OK()
	return h
}

// requireCount asks in ways that use the query node's cache, the stores' caches, and neither.
func (h history) requireCount(c harness.Client, want int) {
	h.t.Helper()
	const query = "sum(count_over_time(past[3d])) or vector(0)"
	for _, via := range []harness.Client{c, c, c.Uncached()} {
		require.EqualValues(h.t, want, via.Query(query, h.end).Vector()[0].Value)
		var total int
		for _, s := range via.QueryRange("sum(count_over_time(past[13h]))", h.end.Add(-26*time.Hour), h.end, 13*time.Hour).Matrix() {
			for _, p := range s.Values {
				total += int(p.Value)
			}
		}
		require.Equal(h.t, want, total)
	}
}

// requireOnEachReplica has each store of a small cluster answer alone.
func (h history) requireOnEachReplica(c *harness.Cluster, want int) {
	h.t.Helper()
	for i, name := range c.Shards[0] {
		harness.Eventually(h.t, func() error { return settled(c) })
		others := slices.Delete(slices.Clone(c.Shards[0]), i, i+1)
		c.Signal(syscall.SIGSTOP, others...)
		got := c.Uncached().Query("sum(count_over_time(past[3d])) or vector(0)", h.end)
		c.Signal(syscall.SIGCONT, others...)
		require.EqualValues(h.t, want, got.Vector()[0].Value, name)
	}
}

// settled succeeds once all replicas serve, and go by the same settings.
func settled(c *harness.Cluster) error {
	var status api.ClusterStatus
	c.Get("/api/v1/status/cluster").Data(&status)
	if len(status.Health().Whole) < status.Shards || len(status.Settings.Behind) > 0 {
		return fmt.Errorf("%+v", status)
	}
	return nil
}

func changeSettings(t *testing.T, c harness.Client, flags ...string) string {
	return harness.MustRun(t, fanout(append([]string{"settings", "--url", c.URL}, flags...)...)...)
}

func settingsOf(c harness.Client) (s api.Settings) {
	c.Get("/api/v1/settings").Data(&s)
	return s
}

// kill returns once the nodes' processes are gone.
func kill(t *testing.T, c *harness.Cluster, names ...string) {
	c.Signal(syscall.SIGKILL, names...)
	for _, name := range names {
		lock, err := launch.Lock(c.Node(name).Data) // It waits for the process to go.
		require.NoError(t, err)
		require.NoError(t, lock.Close())
	}
}

// restartWith starts nodes that were killed, with flags after those in their argv.
func restartWith(c *harness.Cluster, names []string, flags ...string) {
	for _, name := range names {
		n := c.Node(name)
		defer func(argv []string) { n.Argv = argv }(n.Argv)
		n.Argv = slices.Concat(n.Argv, flags)
	}
	c.Restart(names...)
}

func TestStoresFlagsChangeNothing(t *testing.T) {
	skipAmid(t, "retired", "after all holders have stopped and one has lost its disk, they wait for the new stores, which may have the shard")
	t.Parallel()
	c := small(t, "--retention", "10d")
	h, before := backfillHistory(t, c), settingsOf(c.Client)
	stores := c.Shards[0]
	kill(t, c, stores...)
	require.NoError(t, os.RemoveAll(c.Node(stores[0]).Data))
	restartWith(c, stores, "--retention", "1h", "--late-window", "30s", "--max-series", "1")
	harness.Eventually(t, func() error { return c.Write(harness.Sample(time.Now().Add(-time.Hour), 1, "late_and_new")).Err() })
	h.requireOnEachReplica(c, wholeHistory)
	require.Equal(t, before.Values, settingsOf(c.Client).Values)

	const notice = "--retention 1h is ignored, since the cluster's setting is 10d"
	log, err := os.ReadFile(c.Node(stores[0]).Log)
	require.NoError(t, err)
	require.Contains(t, string(log), notice)
	require.Contains(t, c.Via(stores[0]).Get("/metrics").Body, `fanout_setting_flag_ignored{name="retention"} 1`)
	status, _ := harness.Run(t, fanout("status", "--url", c.URL)...)
	require.Contains(t, status, "On "+stores[0]+", "+notice)
}

func TestUpChangesOnlyTheSettingsThatItIsGiven(t *testing.T) {
	t.Parallel()
	c := small(t, "--late-window", "6h", "--retention", "10d")
	c.Write(harness.Sample(time.Now().Add(-5*time.Hour), 1, "late")).OK()
	changeSettings(t, c.Client, "--max-series", "500")
	c.Stop()

	c = harness.UpIn(t, c.Dir)
	require.Subset(t, settingsOf(c.Client).Values, map[string]string{"retention": "10d", "late-window": "6h", "max-series": "500"})
	c.Stop()

	out, err := harness.Run(t, fanout("up", "--dir", c.Dir, "--listen", "127.0.0.1:0", "--retention", "3h")...)
	require.Error(t, err)
	require.Contains(t, out, "--retention is 3h, but must be at least --late-window, 6h")

	c = harness.UpIn(t, c.Dir, "--retention", "1h", "--late-window", "1m")
	require.Subset(t, settingsOf(c.Client).Values, map[string]string{"retention": "1h", "late-window": "1m", "max-series": "500"})
	require.Regexp(t, `retention +1h\nlate-window +1m\nmax-series +500\n`, changeSettings(t, c.Client))
}

func TestRaisingRetentionBringsSamplesBack(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--stores", "3")
	h, other := backfillHistory(t, c), c.Via("query-1")
	h.requireCount(c.Client, wholeHistory)
	h.requireCount(other, wholeHistory)

	changeSettings(t, c.Client, "--retention", "3h")
	h.requireCount(other, 0)
	h.requireCount(c.Client, 0)
	refilled, down := c.Shards[0][0], c.Shards[0][1]
	kill(t, c, refilled)
	require.NoError(t, os.RemoveAll(c.Node(refilled).Data))
	c.Restart(refilled)
	h.requireOnEachReplica(c, 0)

	kill(t, c, down)
	require.Contains(t, changeSettings(t, other, "--retention", "30d"), "when they have caught up: "+down)
	h.requireCount(c.Client, wholeHistory)
	h.requireCount(other, wholeHistory)
	c.Restart(down)
	h.requireOnEachReplica(c, wholeHistory)
}

func TestRacingOperatorsBothGetTheirWay(t *testing.T) {
	t.Parallel()
	c := harness.Up(t)
	c.Signal(syscall.SIGSTOP, c.Zone("a")...)
	defer c.Signal(syscall.SIGCONT, c.Zone("a")...)
	want := map[string]string{"retention": "20d", "late-window": "5m", "max-series": "77"}
	replies := make(chan harness.Response, len(want))
	var operators sync.WaitGroup
	for i, name := range []string{"retention", "late-window", "max-series"} {
		via := c.Via(fmt.Sprint("query-", i%2))
		operators.Go(func() { replies <- via.Do(http.MethodPatch, "/api/v1/settings?"+name+"="+want[name], nil) })
	}
	operators.Wait()
	for range want {
		(<-replies).OK()
	}
	require.Subset(t, settingsOf(c.Client).Values, want)
	require.EqualValues(t, 1+len(want), settingsOf(c.Client).Version)

	for _, params := range []string{"retention=1m", "retention=soon", "retension=1d", "max-series=-1", "confirm-gap=maybe"} {
		require.Equal(t, http.StatusBadRequest, c.Do(http.MethodPatch, "/api/v1/settings?"+params, nil).Code, params)
	}
	require.Equal(t, http.StatusMethodNotAllowed, c.Post("/api/v1/settings", "retention", "3d").Code, "any web page can send a POST")

	n := c.Node("query-0")
	kill(t, c, n.Name)
	n.Argv = slices.DeleteFunc(n.Argv, func(arg string) bool { return arg == "--enable-settings" })
	admin := harness.FreeAddress(t)
	n.Argv = append(n.Argv, "--admin-listen", strings.TrimPrefix(admin, "127.0.0.1"))
	c.Restart(n.Name)
	out, err := harness.Run(t, fanout("settings", "--url", c.URL, "--retention", "3d")...)
	require.Error(t, err)
	require.Contains(t, out, "--enable-settings")
	require.Subset(t, settingsOf(c.Client).Values, want)
	failsWith(t, "--enable-settings or passwords", fanout("upgrade", "--url", c.URL, "--finish")...)
	failsWith(t, "these nodes do not answer", fanout("upgrade", "--url", "http://"+admin, "--finish")...)
	harness.MustRun(t, fanout("settings", "--url", "http://"+admin, "--retention", "3d")...)
	require.Equal(t, "3d", settingsOf(c.Client).Values["retention"])
	failsWith(t, "not on loopback", fanout("query", "--admin-listen", "0.0.0.0:9091")...)
}

// leap restarts every node with its clock ahead, and waits until all shards take writes.
func leap(t *testing.T, c *harness.Cluster, ahead time.Duration) {
	names := append(slices.Clone(c.Shards[0]), "query-0")
	kill(t, c, names...)
	c.ShiftClocks(ahead, names...)
	c.Restart(names...)
	var series []prompb.TimeSeries
	for i := range 30 {
		series = append(series, harness.Sample(time.Now().Add(ahead), 1, "present", "n", strconv.Itoa(i)))
	}
	harness.Eventually(t, func() error { return c.Backfill(series...).Err() })
}

func TestLongGapExpiresNothingUntilConfirmed(t *testing.T) {
	t.Parallel()
	c := smallShifted(t)
	h := backfillHistory(t, c)
	leap(t, c, year)
	h.requireCount(c.Client, wholeHistory)
	status, _ := harness.Run(t, fanout("status", "--url", c.URL)...)
	require.Contains(t, status, "fanout settings --confirm-gap")

	require.NotContains(t, changeSettings(t, c.Client, "--confirm-gap"), "--confirm-gap")
	h.requireCount(c.Client, 0)
	changeSettings(t, c.Client, "--retention", "2y")
	h.requireCount(c.Client, wholeHistory)
}

func TestExpiredSamplesAreDeletedAfterADay(t *testing.T) {
	t.Parallel()
	c := smallShifted(t)
	h := backfillHistory(t, c)
	changeSettings(t, c.Client, "--retention", "3h")
	leap(t, c, 23*time.Hour)
	require.Equal(t, 60, seriesOn(t, c, "store-0"))
	leap(t, c, 25*time.Hour)
	require.Eventually(t, func() bool { return seriesOn(t, c, "store-0") == 30 }, 10*time.Second, 50*time.Millisecond, "the other shards delete once shard 0 has")
	changeSettings(t, c.Client, "--retention", "30d")
	h.requireCount(c.Client, 0)
}

func seriesOn(t *testing.T, c *harness.Cluster, store string) int {
	_, rest, _ := strings.Cut(c.Via(store).Get("/metrics").Body, "\nfanout_samples_series ")
	n, err := strconv.Atoi(strings.Fields(rest)[0])
	require.NoError(t, err)
	return n
}

func TestMissingManifestLosesNoFile(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	harness.MustRun(t, harness.Program("fanout-lab"), "seed", "--dir", dir, "--stores", "3", "--dataset", "small")
	c := harness.UpIn(t, dir, "--queries", "1")
	const query = "count(count_over_time(up[1d]))"
	at := time.Now().Add(-3 * time.Hour)
	want := c.Query(query, at).Result()
	stores := c.Shards[0]
	folder := func(store string) string { return filepath.Join(c.Node(store).Data, "shard-0") }

	// With good peers, a store heals by itself.
	kill(t, c, stores[0])
	require.NoError(t, os.Remove(filepath.Join(folder(stores[0]), "manifest")))
	c.Restart(stores[0])
	require.FileExists(t, filepath.Join(folder(stores[0]), "manifest"))

	// With none, the shard answers nothing, and its files are kept for the operator.
	kill(t, c, stores...)
	aside := t.TempDir()
	var started []*launch.Process
	for _, name := range stores {
		require.NoError(t, os.Rename(filepath.Join(folder(name), "manifest"), filepath.Join(aside, name)))
		p, err := c.Node(name).Start()
		require.NoError(t, err)
		t.Cleanup(func() { p.Stop(0) })
		started = append(started, p)
	}
	for _, name := range stores {
		harness.Eventually(t, func() error { _, err := os.Stat(folder(name) + ".damaged"); return err })
	}
	require.Equal(t, http.StatusServiceUnavailable, c.Uncached().Query(query, at).Code)
	for i, name := range stores {
		started[i].Stop(0)
		require.NoError(t, os.RemoveAll(folder(name)))
		require.NoError(t, os.Rename(folder(name)+".damaged", folder(name)))
		require.NoError(t, os.Rename(filepath.Join(aside, name), filepath.Join(folder(name), "manifest")))
	}
	c.Restart(stores...)
	harness.Eventually(t, func() error { return c.Uncached().Query(query, at).Err() })
	require.Equal(t, want, c.Uncached().Query(query, at).Result())
}

package e2e

import (
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

// An archived is a cluster with some hours of history, and one answer that covers it all.
type archived struct {
	*harness.Cluster
	t     *testing.T
	start time.Time
}

func newArchived(t *testing.T, flags ...string) archived {
	a := archived{harness.Up(t, append([]string{"--stores", "3", "--queries", "1"}, flags...)...), t, time.Now().Add(-48 * time.Hour).Truncate(time.Hour)}
	a.add("first", 2000)
	return a
}

func (a archived) add(batch string, samples int) {
	var all []prompb.TimeSeries
	for i := range 60 {
		all = append(all, harness.Series(a.start, 15*time.Second, samples, func(j int) float64 { return float64(j*j) / float64(i+3) }, "x", "batch", batch, "i", fmt.Sprint(i)))
	}
	h := harness.Series(a.start, time.Minute, 0, nil, "x", "batch", batch)
	h.Histograms = []prompb.Histogram{prompb.FromIntHistogram(a.start.UnixMilli(), tsdbutil.GenerateTestHistogram(3))}
	harness.Eventually(a.t, func() error { return a.Backfill(append(all, h)...).Err() })
}

func (a archived) history(c harness.Client) string {
	var r harness.Response
	harness.Eventually(a.t, func() error {
		r = c.QueryRange("x", a.start, a.start.Add(10*time.Hour), time.Minute)
		return r.Err()
	})
	return r.Result()
}

func (a archived) backUp(to string, flags ...string) (name string) {
	output := harness.MustRun(a.t, append(fanout("backup", "--url", a.URL, "--to", to), flags...)...)
	return regexp.MustCompile(`Backup (\S+) is complete up to`).FindStringSubmatch(output)[1]
}

func restored(t *testing.T, from string, flags ...string) *harness.Cluster {
	dir := t.TempDir()
	harness.MustRun(t, append(fanout("restore", "--from", from, "--dir", dir), flags...)...)
	return harness.UpIn(t, dir, "--queries", "1")
}

// filesUnder returns the files in a backup's folder, by their paths.
func filesUnder(t *testing.T, dir string) map[string]fs.FileInfo {
	files := map[string]fs.FileInfo{}
	require.NoError(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			files[path] = info
		}
		return err
	}))
	return files
}

func TestARestoredClusterGivesTheSameBytes(t *testing.T) {
	t.Parallel()
	a, to := newArchived(t, "--retention", "400d"), t.TempDir()

	// The first backup is taken under writes, and with a store away.
	var acknowledged atomic.Int64
	var stop atomic.Bool
	var writer sync.WaitGroup
	began := time.Now()
	writer.Go(func() {
		for i := int64(0); !stop.Load(); i = acknowledged.Load() {
			if a.Write(harness.Sample(began, 1, "live", "i", fmt.Sprint(i))).Err() == nil {
				acknowledged.Add(1)
			}
		}
	})
	a.Signal(syscall.SIGKILL, "store-1")
	require.Eventually(t, func() bool { return acknowledged.Load() > 20 }, harness.Patience, 10*time.Millisecond)
	promised, firstHistory := acknowledged.Load(), a.history(a.Client)
	first := a.backUp(to)
	stop.Store(true)
	writer.Wait()
	a.Restart("store-1")

	// The second copies none of the files that it shares with the first.
	before := filesUnder(t, to)
	a.add("second", 10)
	a.backUp(to)
	after := filesUnder(t, to)
	var old, added int64
	for path, info := range after {
		if was, ok := before[path]; ok {
			require.True(t, os.SameFile(was, info), path)
			old += info.Size()
		} else {
			added += info.Size()
		}
	}
	require.Less(t, added, old/2)

	older := restored(t, to, "--backup", first)
	require.Equal(t, firstHistory, a.history(older.Client))
	live := map[string]bool{}
	for _, s := range older.Query("live", began).OK().Vector() {
		live[string(s.Metric["i"])] = true
	}
	for i := range promised {
		require.True(t, live[fmt.Sprint(i)], "write %d was acknowledged before the backup began", i)
	}

	a.backUp(to, "--keep", "1")
	require.Len(t, filesUnder(t, filepath.Join(to, "backups")), 1)
	newest := restored(t, to)
	require.Equal(t, a.history(a.Client), a.history(newest.Client))
	require.Contains(t, newest.Get("/api/v1/settings").OK().Body, "400d")
	newest.Write(harness.Sample(time.Now(), 7, "afterwards")).OK()
	awaitValue(t, newest.Client, "afterwards", 7)
}

func TestStoresAreRestoredInPlace(t *testing.T) {
	t.Parallel()
	a, to := newArchived(t), t.TempDir()
	backedUp := a.history(a.Client)
	good := a.backUp(to)
	a.add("later", 10)
	later := a.history(a.Client)
	restore := func(backup string, names ...string) {
		a.Signal(syscall.SIGKILL, names...)
		for _, name := range names {
			data := a.Node(name).Data
			harness.Eventually(t, func() error { return os.RemoveAll(data) })
			harness.MustRun(t, fanout("restore", "--from", to, "--backup", backup, "--dir", data, "--name", name, "--topology", filepath.Join(a.Dir, "topology.yaml"))...)
		}
		a.Restart(names...)
		for _, name := range names {
			harness.Eventually(t, func() error { return a.Via(name).Get("/-/ready").Err() })
		}
	}

	// Beside peers that have gone on, a restored store counts as an empty disk, and catches up.
	restore(good, "store-0")
	a.Signal(syscall.SIGSTOP, "store-1", "store-2")
	require.Equal(t, later, a.history(a.Uncached()))
	a.Signal(syscall.SIGCONT, "store-1", "store-2")

	// All three go back to the backup, and no cache keeps what was lost.
	abandoned := a.backUp(to)
	restore(good, "store-0", "store-1", "store-2")
	harness.Eventually(t, func() error { return a.Strong().Query("1 + x", time.Now()).Err() })
	settle(t, a.Client)
	require.Equal(t, backedUp, a.history(a.Client))

	// The shards still have their roots, so the place takes their backups.
	catalogue, err := os.ReadFile(filepath.Join(to, "backups", a.backUp(to)+".json"))
	require.NoError(t, err)
	require.Regexp(t, `"Root":"[1-9]`, string(catalogue))

	// A backup of the abandoned history has the later term and the longer log, and erases nothing.
	a.add("since", 10)
	since := a.history(a.Client)
	restore(abandoned, "store-1")
	require.Equal(t, since, a.history(a.Strong().Uncached()))
	a.Signal(syscall.SIGSTOP, "store-0", "store-2")
	require.Equal(t, since, a.history(a.Uncached()))
	a.Signal(syscall.SIGCONT, "store-0", "store-2")
}

func TestABadBackupIsRefused(t *testing.T) {
	skipAmid(t, "behind", "a query node that is a split behind takes no backup")
	t.Parallel()
	a, to := newArchived(t), t.TempDir()
	want := a.history(a.Client)
	refused := func(reason string) {
		t.Helper()
		dir := t.TempDir()
		output, err := harness.Run(t, fanout("restore", "--from", to, "--dir", dir)...)
		require.Error(t, err)
		require.Contains(t, output, reason)
		require.Empty(t, filesUnder(t, dir))
	}
	interrupt := func() {
		target, _ := url.Parse(a.URL)
		proxy, reads := httputil.NewSingleHostReverseProxy(target), new(atomic.Int32)
		failing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/read") && reads.Add(1) > 2 {
				panic(http.ErrAbortHandler)
			}
			proxy.ServeHTTP(w, r)
		}))
		defer failing.Close()
		output, err := harness.Run(t, fanout("backup", "--url", failing.URL, "--to", to)...)
		require.Error(t, err)
		require.Contains(t, output, "no backup was made")
	}
	interrupt()
	refused("no complete backup")
	a.backUp(to)
	a.add("later", 10)
	interrupt()
	require.Equal(t, want, a.history(restored(t, to).Client))

	want = a.history(a.Client)
	a.backUp(to, "--keep", "1")
	flip := func(path string) {
		b, err := os.ReadFile(path)
		require.NoError(t, err)
		b[len(b)/2] ^= 1
		require.NoError(t, os.WriteFile(path, b, 0o600))
	}
	var blocks []string
	for path := range filesUnder(t, to) {
		flip(path)
		refused("the backup is damaged")
		flip(path)
		if strings.HasSuffix(path, ".block") {
			blocks = append(blocks, path)
		}
	}
	flip(blocks[0])
	require.NoError(t, os.Remove(blocks[1]))
	refused("is missing")
	a.backUp(to, "--verify")
	require.Equal(t, want, a.history(restored(t, to).Client))

	output, err := harness.Run(t, fanout("backup", "--url", small(t).URL, "--to", to)...)
	require.Error(t, err)
	require.Contains(t, output, "another cluster")
}

// startBucket serves the bucket "metrics". It returns its folder, and the parameters that lead to it.
func startBucket(t *testing.T) (dir, params string) {
	server, root, addr := harness.Need(t, "versitygw"), t.TempDir(), harness.FreeAddress(t)
	require.NoError(t, os.Mkdir(filepath.Join(root, "metrics"), 0o755))
	harness.Start(t, server, "--access", "fanout", "--secret", "secret", "--port", addr, "--health", "/health", "posix", root)
	harness.Eventually(t, func() error { return harness.NewClient(t, "http://"+addr).Get("/health").Err() })
	return filepath.Join(root, "metrics"), "?region=us-east-1&endpoint=http://" + addr
}

func withKey(secret string, argv []string) []string {
	return append([]string{"env", "AWS_EC2_METADATA_DISABLED=true", "AWS_ACCESS_KEY_ID=fanout", "AWS_SECRET_ACCESS_KEY=" + secret}, argv...)
}

func TestBackupToABucket(t *testing.T) {
	t.Parallel()
	root, params := startBucket(t)
	a, bucket := newArchived(t), "s3://metrics/eu"+params
	run := func(secret string, args ...string) (string, error) {
		return harness.Run(t, withKey(secret, fanout(args...))...)
	}
	output, err := run("guess", "backup", "--url", a.URL, "--to", bucket)
	require.Error(t, err)
	require.Contains(t, output, "s3://metrics/eu/")
	for _, batch := range []string{"second", "third"} {
		a.add(batch, 10)
		output, err = run("secret", "backup", "--url", a.URL, "--to", bucket, "--keep", "1")
		require.NoError(t, err, output)
	}
	require.Len(t, filesUnder(t, filepath.Join(root, "eu", "backups")), 1)
	dir := t.TempDir()
	output, err = run("secret", "restore", "--from", bucket, "--dir", dir)
	require.NoError(t, err, output)
	require.Equal(t, a.history(a.Client), a.history(harness.UpIn(t, dir, "--queries", "1").Client))
}

func TestTheManualRestoresIntoTheStoresOwnFolder(t *testing.T) {
	data := regexp.MustCompile(`fanout store --name store-0 .*--data (\S+)`).FindSubmatch(source(t, "docs/first-cluster.md"))
	dir := regexp.MustCompile(`fanout restore .*--name store-0 .*--dir (\S+)`).FindSubmatch(source(t, "docs/backups.md"))
	require.Equal(t, string(data[1]), string(dir[1]))
}

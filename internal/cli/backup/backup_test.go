package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cluster/snapshot"
	"github.com/fanoutdb/fanout/internal/storage/place"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

var noon = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

// job backs up a cluster of one shard, whose clock shows now, and whose files are all alike. It keeps one backup.
func job(t *testing.T, to place.Place, now time.Time, files ...string) *Job {
	return jobOf(t, 1, to, now, files...)
}

func jobOf(t *testing.T, root uint64, to place.Place, now time.Time, files ...string) *Job {
	return jobOn(t, root, to, now, []disk{soundFile}, files...)
}

var soundFiles sync.Map // each is written once, since that takes a sync

func soundFile(name string) []byte {
	if b, ok := soundFiles.Load(name); ok {
		return b.([]byte)
	}
	dir, _ := os.MkdirTemp("", "backup")
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, filepath.Base(name))
	_ = mapped.Write(path, "test 1", []byte("x")) // or else every backup fails
	b, _ := os.ReadFile(path)
	soundFiles.Store(name, b)
	return b
}

// A disk returns the bytes that a store has in a file.
type disk func(name string) []byte

func jobOn(t *testing.T, root uint64, to place.Place, now time.Time, contents []disk, files ...string) *Job {
	var stores []string
	for i := range contents {
		stores = append(stores, fmt.Sprint("store-", i))
	}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/octet-stream")
		content := contents[max(slices.Index(stores, r.FormValue("store")), 0)]
		switch path.Base(r.URL.Path) {
		case "backup":
			json.NewEncoder(w).Encode(map[string]any{"status": "success", "data": api.BackupPoint{Time: now, Shards: []api.ShardPoint{{Root: root, Stores: stores}}}})
		case path.Base(snapshot.MethodOpen):
			var offered []map[string]any
			for _, name := range append(files, snapshot.ManifestFile) {
				offered = append(offered, map[string]any{"Name": name, "Size": len(content(name))})
			}
			json.NewEncoder(w).Encode(map[string]any{"Files": offered})
		default:
			read, _ := snapshot.Decode[snapshot.Read]([]byte(r.FormValue("request")))
			w.Write(content(read.Name))
		}
	}))
	t.Cleanup(node.Close)
	u, _ := url.Parse(node.URL)
	return &Job{Client: &client.Client{URL: u, HTTP: node.Client()}, To: to, Parallel: 1, Keep: 1, Logger: slog.New(slog.DiscardHandler)}
}

// requireRestorable checks that there is a backup, and that each has all of its files. It returns their names.
func requireRestorable(t *testing.T, in place.Place) []string {
	t.Helper()
	names, err := List(t.Context(), in)
	require.NoError(t, err)
	require.NotEmpty(t, names)
	for _, name := range names {
		c, err := Load(t.Context(), in, name)
		require.NoError(t, err)
		require.NoError(t, c.checkPresent(t.Context(), in), name)
	}
	return names
}

func TestABackupComesAfterTheLastWhateverTheClockSays(t *testing.T) {
	to := place.Folder(t.TempDir())
	for _, now := range []time.Time{noon.AddDate(1, 0, 0), noon, noon.Add(-time.Hour)} {
		done, err := job(t, to, now, "a").Run(t.Context())
		require.NoError(t, err)
		require.Equal(t, []string{done.Made.Name()}, requireRestorable(t, to))
		newest, err := Load(t.Context(), to, "")
		require.NoError(t, err)
		require.Equal(t, now, newest.Complete)
	}
}

func TestASecondInitDoesNotRollAwayTheBackupsOfTheFirst(t *testing.T) {
	to := place.Folder(t.TempDir())
	first, err := jobOf(t, 1, to, noon, "a").Run(t.Context())
	require.NoError(t, err)
	_, err = jobOf(t, 2, to, noon.Add(time.Hour)).Run(t.Context())
	require.ErrorContains(t, err, "a second `fanout init`")
	require.Equal(t, []string{first.Made.Name()}, requireRestorable(t, to))
}

func TestKeepDeletesOnlyWhatABackupHasStored(t *testing.T) {
	to := place.Folder(t.TempDir())
	first, err := job(t, to, noon, "a").Run(t.Context())
	require.NoError(t, err)
	old := first.Made.Shards[0].Files[0].Key
	unfinished := path.Dir(old) + "/." + path.Base(old) + "12345"
	others := []string{"shards/notes", "shards/0/data", "shards/other/" + old}
	for _, key := range append(others, unfinished) {
		require.NoError(t, to.Put(t.Context(), key, strings.NewReader("x"), 1))
	}
	_, err = job(t, to, noon, "b").Run(t.Context())
	require.NoError(t, err)
	require.NoFileExists(t, to.Path(old))
	require.NoFileExists(t, to.Path(unfinished))
	for _, key := range others {
		require.FileExists(t, to.Path(key))
	}
}

// A pausing place stops its run before one of its calls.
type pausing struct {
	place.Place
	mu           sync.Mutex
	calls        int // before the pause
	paused, next chan struct{}
}

func (p *pausing) step() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.calls--; p.calls == -1 {
		close(p.paused)
		<-p.next
	}
}

func (p *pausing) Put(ctx context.Context, key string, r io.Reader, size int64) error {
	p.step()
	return p.Place.Put(ctx, key, r, size)
}

func (p *pausing) List(ctx context.Context, prefix string) (map[string]int64, error) {
	p.step()
	return p.Place.List(ctx, prefix)
}

func (p *pausing) Remove(ctx context.Context, key string) error {
	p.step()
	return p.Place.Remove(ctx, key)
}

// startUntil runs a job up to its call of that number, and returns what finishes it.
func startUntil(t *testing.T, j *Job, call int) (finish func()) {
	p, ended := &pausing{Place: j.To, calls: call, paused: make(chan struct{}), next: make(chan struct{})}, make(chan struct{})
	j.To = p
	go func() {
		defer close(ended)
		if done, err := j.Run(t.Context()); done.Made == nil {
			t.Error(err)
		}
	}()
	select {
	case <-p.paused:
	case <-ended:
	}
	return func() { close(p.next); <-ended }
}

// An unsynced folder spares a test the disk's time.
type unsynced struct{ place.Folder }

func (u unsynced) Put(_ context.Context, key string, r io.Reader, _ int64) error {
	b, _ := io.ReadAll(r)
	_ = os.MkdirAll(filepath.Dir(u.Path(key)), 0o755)
	return os.WriteFile(u.Path(key), b, 0o600)
}

func TestOverlappingRunsLeaveOnlyWholeBackups(t *testing.T) {
	const calls = 18 // more than a run makes
	for pair := range calls * calls {
		t.Run(fmt.Sprint(pair/calls, pair%calls), func(t *testing.T) {
			to := unsynced{place.Folder(t.TempDir())}
			_, err := job(t, to, noon, "a", "b").Run(t.Context())
			require.NoError(t, err)
			finishFirst := startUntil(t, job(t, to, noon.Add(time.Second), "a", "c"), pair/calls)
			finishSecond := startUntil(t, job(t, to, noon.Add(2*time.Second), "b", "d"), pair%calls)
			finishFirst()
			finishSecond()
			requireRestorable(t, to)
		})
	}
}

func TestAKilledRunHoldsUpDeletingForADay(t *testing.T) {
	to := place.Folder(t.TempDir())
	killedAgo := func(d time.Duration) string {
		key := markersPrefix + time.Now().Add(-d).UTC().Format(timeLayout) + "-X"
		require.NoError(t, to.Put(t.Context(), key, strings.NewReader("\n"), 1))
		return key
	}
	recent := killedAgo(time.Hour)
	for range 2 {
		_, err := job(t, to, noon, "a").Run(t.Context())
		require.NoError(t, err)
	}
	require.Len(t, requireRestorable(t, to), 2)

	require.NoError(t, to.Remove(t.Context(), recent))
	killedAgo(markerLife)
	_, err := job(t, to, noon, "b").Run(t.Context())
	require.NoError(t, err)
	require.Len(t, requireRestorable(t, to), 1)
}

func TestANodeCannotNameAFileOutsideTheBackup(t *testing.T) {
	for _, name := range []string{"x/../../../../authorized_keys", "../../../authorized_keys", "..", "/etc/x", ""} {
		home := t.TempDir()
		_, err := job(t, place.Folder(filepath.Join(home, "backups")), noon, name).Run(t.Context())
		require.ErrorContains(t, err, "a file that no store has")
		require.NoFileExists(t, filepath.Join(home, "authorized_keys"))
	}
}

// A store verifies a file before and after, so it cannot tell that one piece was misread. Nor is it asked for a file that is empty.
func TestABackupKeepsNoBytesThatFailTheirFilesChecksum(t *testing.T) {
	flipped := slices.Clone(soundFile("b"))
	flipped[0] ^= 1
	for name, b := range map[string][]byte{"flipped": flipped, "emptied": nil, "another file's": soundFile("a")} {
		bad := func(name string) []byte {
			if name == "b" {
				return b
			}
			return soundFile(name)
		}
		to := place.Folder(t.TempDir())
		first, err := job(t, to, noon, "a").Run(t.Context())
		require.NoError(t, err)
		_, err = jobOn(t, 1, to, noon, []disk{bad}, "b").Run(t.Context())
		require.ErrorContains(t, err, "no backup was made", name)
		require.Equal(t, []string{first.Made.Name()}, requireRestorable(t, to), name)

		done, err := jobOn(t, 1, to, noon, []disk{bad, soundFile}, "b").Run(t.Context())
		require.NoError(t, err)
		require.Equal(t, "store-1", done.Made.Shards[0].Store, name)
	}
}

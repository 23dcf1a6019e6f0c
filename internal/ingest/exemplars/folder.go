package exemplars

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

const (
	fileName = "%016x.v1"
	// A request waits for its exemplars to be appended, for up to savePatience. After an append that took slowAppend, none does for slowFor.
	savePatience, slowAppend, slowFor = time.Second, 100 * time.Millisecond, time.Minute
	// rewritePause follows each rewrite, and retryPause one that has failed.
	rewritePause, retryPause = time.Second, 10 * time.Second
)

// A folder has a copy of a table. New exemplars are appended to its last file. Once those are
// many, or after a deletion, the whole table is written to a new file, and all before that are removed.
type folder struct {
	table    *Table
	dir      string
	logger   *slog.Logger
	complain rate.Sometimes
	stop     context.CancelFunc
	running  sync.WaitGroup

	appendDue, rewriteDue chan struct{}
	purges, purged        atomic.Int64 // how many have been asked for, and done

	// The table's lock guards these.
	pending   wire.Encoder
	appended  chan struct{} // is closed once pending is in the file
	slowUntil time.Time

	mu   sync.Mutex
	last uint64   // the number of the file to append to
	file *os.File // that one, unless it has yet to be created
	size int64    // of its whole frames
}

// Open is NewTable for a table that keeps a copy in a folder until Close. A slow or full disk costs only that copy.
func Open(dir string, limit int64, logger *slog.Logger) *Table {
	t := NewTable(limit)
	f := &folder{
		table: t, dir: dir, logger: logger, complain: rate.Sometimes{Interval: time.Minute},
		appendDue: make(chan struct{}, 1), rewriteDue: make(chan struct{}, 1), appended: make(chan struct{}),
	}
	numbers, err := f.list()
	f.check(err)
	for _, n := range numbers {
		if file, err := os.Open(f.path(n)); f.check(err) {
			t.load(file)
			f.check(file.Close())
		}
		f.last = n + 1
		signal(f.rewriteDue)
	}
	ctx, stop := context.WithCancel(context.Background())
	t.folder, f.stop = f, stop
	f.running.Go(func() {
		for await(ctx, f.appendDue) {
			f.appendPending()
		}
	})
	f.running.Go(func() {
		for await(ctx, f.rewriteDue) {
			pause := rewritePause
			if !f.check(f.rewrite()) {
				pause = retryPause
				signal(f.rewriteDue)
			}
			sleep.For(ctx, pause)
		}
	})
	return t
}

func signal(due chan<- struct{}) {
	select {
	case due <- struct{}{}:
	default:
	}
}

func await(ctx context.Context, due <-chan struct{}) bool {
	select {
	case <-due:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Close is for a table that Open has returned.
func (t *Table) Close() {
	t.folder.stop()
	t.folder.running.Wait()
	t.folder.appendPending()
	t.folder.skipFile()
}

// Save waits until what has been added would outlast the process, unless the disk is slow. It does not sync.
func (t *Table) Save() {
	f := t.folder
	if f == nil {
		return
	}
	t.mu.Lock()
	appended, slow := f.appended, time.Now().Before(f.slowUntil)
	t.mu.Unlock()
	if signal(f.appendDue); slow {
		return
	}
	select {
	case <-appended:
	case <-time.After(savePatience):
		f.noteSlow()
	}
}

// Purge has the files lose whatever the table no longer has, in the background.
func (t *Table) Purge() {
	if t.folder != nil {
		t.folder.purges.Add(1)
		signal(t.folder.rewriteDue)
	}
}

// Purging reports whether a Purge has yet to end.
func (t *Table) Purging() bool {
	return t.folder != nil && t.folder.purged.Load() < t.folder.purges.Load()
}

// note has an exemplar appended. The caller holds the table's lock.
func (f *folder) note(r record) {
	if int64(len(f.pending.B)) < min(f.table.limit, mostFrameBytes)/2 {
		r.encode(&f.pending)
	} else {
		signal(f.rewriteDue)
	}
}

func (f *folder) noteSlow() {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	f.slowUntil = time.Now().Add(slowFor)
}

func (f *folder) appendPending() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.table.mu.Lock()
	records, appended := f.pending.B, f.appended
	f.pending.B, f.appended = nil, make(chan struct{})
	f.table.mu.Unlock()
	defer close(appended)
	defer time.AfterFunc(slowAppend, f.noteSlow).Stop()
	if len(records) > 0 && (!f.check(f.write(frameOf(records))) || f.size > f.table.limit/2) {
		signal(f.rewriteDue)
	}
}

func (f *folder) write(frame []byte) (err error) {
	if f.file == nil {
		if f.file, err = f.create(f.last); err != nil {
			return err
		}
	}
	if _, err = f.file.WriteAt(frame, f.size); err == nil {
		f.size += int64(len(frame))
	}
	return err
}

// skipFile ends the last file, and returns a number between it and the next.
func (f *folder) skipFile() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file != nil {
		f.check(f.file.Close())
	}
	f.last, f.file, f.size = f.last+2, nil, 0
	return f.last - 1
}

// rewrite removes the old files even if it cannot write the new one, so that a full disk stops no purge.
func (f *folder) rewrite() error {
	purges := f.purges.Load()
	f.appendPending() // which may have exemplars that have been dropped
	own := f.skipFile()
	unwritten := f.writeTable(own)
	numbers, err := f.list()
	for _, n := range numbers {
		if n < own {
			err = cmp.Or(err, os.Remove(f.path(n)), fsync.Path(f.dir))
		}
	}
	if err == nil {
		f.purged.Store(purges)
	}
	return cmp.Or(err, unwritten)
}

func (f *folder) writeTable(number uint64) error {
	if f.table.IsEmpty() {
		return nil
	}
	file, err := f.create(number)
	if err != nil {
		return err
	}
	if err = cmp.Or(f.table.dump(file), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name())) // The node's other files need the room more.
	}
	return nil
}

func (f *folder) create(number uint64) (*os.File, error) {
	if err := os.MkdirAll(f.dir, 0o755); err != nil {
		return nil, err
	}
	return os.Create(f.path(number))
}

func (f *folder) path(number uint64) string {
	return filepath.Join(f.dir, fmt.Sprintf(fileName, number))
}

// list returns the numbers of the files, in order.
func (f *folder) list() (numbers []uint64, _ error) {
	entries, err := os.ReadDir(f.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		var n uint64
		if _, err := fmt.Sscanf(entry.Name(), fileName, &n); err == nil && entry.Name() == fmt.Sprintf(fileName, n) {
			numbers = append(numbers, n)
		}
	}
	return numbers, err
}

func (f *folder) check(err error) bool {
	if err != nil {
		f.complain.Do(func() { f.logger.Warn("a restart may lose exemplars", "err", err) })
	}
	return err == nil
}

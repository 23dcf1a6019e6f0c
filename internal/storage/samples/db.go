// Package samples stores one shard's series: their labels, and their samples
// in a head in memory and in immutable blocks on disk.
//
// What a DB answers, to readers and to its writer, depends only on the calls to
// Create, Append, Expire, Forget, Erase and Reopen so far, never on when it was cut, compacted or
// restarted. Replicas that apply one log therefore agree, though each lays out
// its own files.
//
// A DB has no log of its own. Its caller keeps one, and replays it from the
// Checkpoint that Open finds. A view can be pinned at a recent entry of that log (undo.go).
//
// One goroutine at a time, the writer, calls BeginEntry, LookupFrom, Create, Append, AppendRow, Check, Prefetch, RecentTimes,
// Expire, Forget, Erase, Deleted, Reopen, Due, Cut, Clear, Inherit, Reload and Restore. Everything else is safe from any
// goroutine, and readers never wait for the disk's writes.
//
// Bytes of files are verified by each read that uses them (damage.go). The writer's methods may panic on
// damage, so it calls them under Catch.
package samples

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// An ID names a series. Ids are given out in order, and never twice.
type ID = index.ID

// A CorruptError reports a file that is not what was written.
type CorruptError = mapped.CorruptError

// ErrClosed is returned by what would write to a closed DB's folder.
var ErrClosed = errors.New("the sample store is closed")

// Options may all be left out.
type Options struct {
	Logger  *slog.Logger
	Metrics *Metrics
	// HeadBytes, unless it returns 0, makes a cut due early when the head is that
	// large. Blocks then get short, and cost more to write and to read.
	HeadBytes func() int64
	// Memory is where heads reserve from. DBs may share it. When it is short, the
	// writer waits for the flush, or for readers, and a cut is due early.
	Memory *budget.Share
	// Purges holds a token for each purge that is under way. DBs may share it, and then take turns.
	Purges chan struct{}
	// Cache has what has been fetched of the blocks that are in a bucket: see cold.go.
	Cache *mapped.Cache
	// OnCorrupt is called on a goroutine of its own when an open DB finds a
	// *CorruptError, and not again until after a Restore.
	OnCorrupt func(error)
}

// A DB is one shard's samples in one folder.
type DB struct {
	yielding yielding

	dir     string
	options Options

	layout     atomic.Pointer[sharedLayout]
	publishing sync.Mutex
	pending    atomic.Pointer[cut] // awaits Flush
	heads      atomic.Int32        // that still hold memory

	pinAge atomic.Int64 // see KeepPins
	former formerLayouts

	writer writer

	flushing   sync.Mutex // held through a Flush or a Restore; taken before committing
	committing sync.Mutex // held while the folder and the layout change together
	closed     bool       // set under both
	durable    atomic.Pointer[manifest]
	flushes    atomic.Int64          // a clock that stands still without writes: see countsAs
	compactErr atomic.Pointer[error] // set while compactions keep failing

	claiming               sync.Mutex // see claim
	flushPacer, mergePacer pacer
	inBurst                atomic.Bool // the last cut came while new series were pouring in

	extendSamples  int   // the fewest of a head whose flush may extend a block
	leastIdlePages int   // see the constant
	quietFlushes   int   // without a write to a day, after which it becomes one block
	mergeBytes     int64 // the most of segments to merge, since offsets in one have 32 bits
	staleShare     int64 // living series for each forgotten one, below which cached selections are made anew
	wake           chan struct{}
	stop           context.CancelFunc
	background     sync.WaitGroup
}

// Open returns the DB in dir as of its last flushed checkpoint, or an empty one.
func Open(dir string, o Options) (*DB, error) {
	db, err := open(dir, o)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	db.stop = stop
	db.background.Go(func() { db.maintain(ctx) })
	return db, nil
}

var syncFolder = fsync.Path // which a test watches

// open leaves compaction to its caller.
func open(dir string, o Options) (*DB, error) {
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	if o.HeadBytes == nil {
		o.HeadBytes = func() int64 { return 0 }
	}
	if o.Metrics == nil {
		o.Metrics = NewMetrics(nil)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	m, err := readManifestOrNone(dir)
	if err != nil {
		return nil, err
	}
	l, err := m.load(dir)
	if err != nil {
		return nil, err
	}
	defer l.each(resource.Release)
	// A killed process may have left the manifest's name unsynced. A power loss would then bring back the one before.
	if err := syncFolder(dir); err != nil {
		return nil, err
	}
	if err := sweep(dir, m); err != nil {
		return nil, err
	}
	// These are random because every shard's day ends at the same time, and all forget series on the
	// same hour. They should not all rewrite that day, or empty their caches, at once.
	db := &DB{dir: dir, options: o, extendSamples: minCutSamples, leastIdlePages: leastIdlePages, mergeBytes: math.MaxUint32, quietFlushes: 8 + rand.IntN(16), staleShare: 4 + rand.Int64N(16), wake: make(chan struct{}, 1), stop: func() {}}
	db.mergePacer.givesWay = true
	db.layout.Store(new(sharedLayout))
	db.durable.Store(m)
	db.install(l, m.Applied)
	o.Metrics.watch(db)
	return db, nil
}

// install makes a loaded checkpoint the whole of the DB.
func (db *DB) install(loaded *layout, applied uint64) {
	db.writer.undo.close()
	db.former.dropAll()
	loaded.undo = newUndoList(applied, &db.options)
	db.writer = writer{undo: loaded.undo, spans: loaded.spans, floor: loaded.floor, deleted: loaded.floor, unread: math.MinInt64}
	db.writer.reader.localOnly = true
	db.startHead(newHead(ID(loaded.spans.next.Load()), leastCapacity))
	db.pending.Store(nil)
	db.publish(func(l *layout) {
		*l = *loaded
		l.deleted = l.floor
		l.contents, l.epoch, l.heads = new(Contents), epochs.Add(1), []*head{db.writer.head}
	})
}

// Close waits for work in the background and drops what is not flushed. The
// writer must have stopped. Open views stay usable, and later ones are empty.
func (db *DB) Close() error {
	db.stop()
	db.background.Wait()
	defer db.lockFolder()()
	db.closed = true
	db.options.Metrics.forget(db)
	db.writer.undo.close()
	db.former.dropAll()
	db.publish(func(l *layout) {
		*l = layout{contents: new(Contents), epoch: epochs.Add(1), floor: math.MinInt64, spans: new(spans), spanFile: new(spanFile), undo: l.undo}
	})
	return nil
}

// lockFolder waits for any flush, and keeps all others from changing the folder.
func (db *DB) lockFolder() (unlock func()) {
	db.Hurry()
	db.flushing.Lock()
	db.committing.Lock()
	return func() {
		db.committing.Unlock()
		db.flushing.Unlock()
	}
}

// Stats is the size of a DB.
type Stats struct {
	Series, ActiveSeries, Blocks int
	HeadBytes, DiskBytes         int64
}

func (db *DB) Stats() Stats {
	l := db.layout.Load()
	s := Stats{Series: int(l.spans.count.Load()), ActiveSeries: int(l.spans.active.Load()), Blocks: len(l.blocks)}
	for _, h := range l.heads {
		s.HeadBytes += h.bytes.Load()
	}
	for _, f := range l.files() {
		s.DiskBytes += f.Size()
	}
	return s
}

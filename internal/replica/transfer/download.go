package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/google/renameio/v2"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/snapshot"
	"github.com/fanoutdb/fanout/internal/replica/wal"
)

const (
	// syncBytes bounds a download's unsynced bytes, which a sync of the log might have to wait for.
	syncBytes = 8 << 20
	// A download waits between these two times for a source that has stopped giving.
	shortestSourceWait = 2 * time.Second
	longestSourceWait  = 10 * time.Minute
)

// Downloads are the snapshots that this store is copying.
//
// Each has a folder that outlasts the process, and that folder is all its state:
// a file's name identifies its bytes, and its length says where to resume. A
// note beside it names the source, since each replica lays out its own files.
type Downloads struct {
	dir      string
	pacer    *Pacer
	deleting sync.WaitGroup

	mu     sync.Mutex
	shards map[int]*download
}

// A Target is the replica that a snapshot is for.
type Target interface {
	// Reuse links a file of the snapshot into dir, if the replica has a sound one of that name.
	Reuse(name, dir string) bool
	// Clear deletes the replica's state, to make room.
	Clear() error
}

// A Copy is how far a download has come.
type Copy struct {
	Source       string
	Copied, Size int64 // bytes, including those that did not have to be fetched
	Fetched      int64
	Base         []byte // of the snapshot
}

type download struct {
	Copy
	failingSince time.Time // zero if a piece has arrived since the last attempt that failed
}

// update calls f with a shard's download, which it creates if there is none.
func (x *Downloads) update(shard int, f func(*download)) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.shards[shard] == nil {
		x.shards[shard] = &download{}
	}
	f(x.shards[shard])
}

// missing returns the bytes that all downloads have yet to write.
func (x *Downloads) missing() (bytes int64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, d := range x.shards {
		bytes += d.Size - d.Copied
	}
	return bytes
}

func (x *Downloads) downloadsDir() string { return filepath.Join(x.dir, "downloads") }

func (x *Downloads) folder(shard int) string {
	return filepath.Join(x.downloadsDir(), strconv.Itoa(shard))
}

func (x *Downloads) sourceNote(shard int) string { return x.folder(shard) + ".source" }

// NewDownloads takes up what an earlier process left unfinished under dir.
func NewDownloads(dir string, pacer *Pacer) *Downloads {
	x := &Downloads{dir: dir, pacer: pacer, shards: map[int]*download{}}
	entries, _ := os.ReadDir(x.downloadsDir()) // a download would fail on the same error, and report it
	for _, entry := range entries {
		if shard, err := strconv.Atoi(entry.Name()); err == nil {
			x.shards[shard] = &download{}
		}
	}
	return x
}

// Shards returns those that have a download.
func (x *Downloads) Shards() []int {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.Collect(maps.Keys(x.shards))
}

// Of describes a shard's download, if it has one.
func (x *Downloads) Of(shard int) (Copy, bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if d := x.shards[shard]; d != nil {
		return d.Copy, true
	}
	return Copy{}, false
}

// Discard deletes a download, but keeps the note that names its source. If another snapshot is needed,
// that source has the most files in common with this replica.
func (x *Downloads) Discard(shard int) {
	x.mu.Lock()
	delete(x.shards, shard)
	x.mu.Unlock()
	doomed := x.folder(shard)
	// Deleting large files takes too long for the core's goroutine.
	if dir, err := newTransitDir(x.dir); err == nil && os.Rename(doomed, filepath.Join(dir, "discarded")) == nil {
		x.deleting.Go(func() { _ = os.RemoveAll(dir) }) // or else the next start does it
	} else {
		_ = errors.Join(os.RemoveAll(doomed), os.RemoveAll(dir))
	}
}

// Wait returns once all that was discarded is deleted.
func (x *Downloads) Wait() { x.deleting.Wait() }

// Fetch completes a shard's folder, so that it holds a snapshot that reaches index atLeast, from one of
// the sources, preferably the first. It returns that snapshot's Base. What a failed call has copied is
// kept for the next, until Discard.
func (x *Downloads) Fetch(ctx context.Context, shard int, into Target, sources []string, atLeast uint64) (from, dir string, base []byte, err error) {
	if from, err = x.chooseSource(shard, sources); err == nil {
		base, err = x.download(ctx, from, snapshot.Open{Shard: shard, Index: atLeast}, into)
	}
	x.update(shard, func(d *download) {
		if err != nil && d.failingSince.IsZero() {
			d.failingSince = time.Now()
		}
	})
	return from, x.folder(shard), base, err
}

// chooseSource keeps to the source of what has been copied so far, or of the last
// snapshot. If that one fails, it waits twice as long as the copy has taken, and
// then starts again from another.
func (x *Downloads) chooseSource(shard int, sources []string) (string, error) {
	note, _ := os.ReadFile(x.sourceNote(shard))
	source, patience := string(note), time.Duration(0)
	files, _ := filesIn(x.folder(shard))
	if began, err := os.Stat(x.sourceNote(shard)); err == nil && source != "" && len(files) > 0 {
		patience = min(2*files[len(files)-1].ModTime().Sub(began.ModTime()), longestSourceWait)
	}
	var failingFor time.Duration
	x.update(shard, func(d *download) {
		if !d.failingSince.IsZero() {
			failingFor = time.Since(d.failingSince)
		}
	})
	i := slices.Index(sources, source)
	switch {
	case i < 0 && failingFor < patience:
		return source, fmt.Errorf("waiting for %s to return, since the files copied so far are its own", source)
	case i < 0 || failingFor > max(patience, shortestSourceWait) && len(sources) > 1:
		source = sources[(i+1)%len(sources)]
		x.update(shard, func(d *download) { d.failingSince = time.Time{} })
	case len(files) > 0:
		return source, nil
	}
	return source, errors.Join(os.MkdirAll(x.folder(shard), 0o777), renameio.WriteFile(x.sourceNote(shard), []byte(source), 0o666))
}

func (x *Downloads) download(ctx context.Context, from string, open snapshot.Open, into Target) ([]byte, error) {
	reply, err := x.pacer.call(ctx, from, methodOpen, snapshot.Encode(open))
	if err != nil {
		return nil, err
	}
	var s snapshot.Snapshot
	if json.Unmarshal(reply, &s) != nil || slices.ContainsFunc(s.Files, func(f snapshot.File) bool {
		return !filepath.IsLocal(f.Name) || filepath.Base(f.Name) != f.Name || f.Size < 0
	}) {
		return nil, wire.ErrMalformed
	}
	lengths, err := prepareDownload(x.folder(open.Shard), s, into)
	if err != nil {
		return nil, err
	}
	x.update(open.Shard, func(d *download) {
		d.Copy = Copy{Source: from, Fetched: d.Fetched, Base: s.Base}
		for _, f := range s.Files {
			d.Copied, d.Size = d.Copied+lengths[f.Name], d.Size+f.Size
		}
	})
	if err := x.makeRoom(open.Shard, into); err != nil {
		return nil, err
	}
	for _, f := range s.Files {
		if length, exists := lengths[f.Name]; !exists || length < f.Size {
			if err := x.downloadFile(ctx, from, snapshot.Read{Shard: open.Shard, ID: s.ID, Name: f.Name}, f.Size); err != nil {
				return nil, fmt.Errorf("%s: %w", f.Name, err)
			}
		}
	}
	x.pacer.peers.Get(from).Send(methodClose, snapshot.Encode(snapshot.Read{Shard: open.Shard, ID: s.ID}))
	return s.Base, nil
}

// prepareDownload deletes from dir the files that are not in the offer, links in those that the target has
// already, and returns the length of each file that is then there.
func prepareDownload(dir string, s snapshot.Snapshot, into Target) (map[string]int64, error) {
	present, err := filesIn(dir)
	if err != nil {
		return nil, err
	}
	lengths := map[string]int64{}
	for _, file := range present {
		name := file.Name()
		if name != snapshot.ManifestFile && slices.ContainsFunc(s.Files, func(f snapshot.File) bool { return f.Name == name && f.Size >= file.Size() }) {
			lengths[name] = file.Size()
		} else if err := os.RemoveAll(filepath.Join(dir, name)); err != nil {
			return nil, err
		}
	}
	for _, f := range s.Files {
		if lengths[f.Name] < f.Size && f.Name != snapshot.ManifestFile && into.Reuse(f.Name, dir) {
			lengths[f.Name] = f.Size
		}
	}
	return lengths, nil
}

// makeRoom gives up the replica's old state, if the disk cannot hold it beside all that is being copied.
func (x *Downloads) makeRoom(shard int, into Target) error {
	shortfall := func() int64 {
		free, total := DiskSpace(x.dir)
		return x.missing() + min(total/20, 256<<20) - free
	}
	if shortfall() > 0 {
		if err := into.Clear(); err != nil {
			return err
		}
	}
	if bytes := shortfall(); bytes > 0 {
		// The other shards' copies may fit without this one.
		x.update(shard, func(d *download) { d.Copy = Copy{} })
		return fmt.Errorf("the disk is %s short of what the copy needs: free some space or replace the disk", humanize.Bytes(uint64(bytes)))
	}
	return nil
}

// downloadFile appends to a file until it is whole.
func (x *Downloads) downloadFile(ctx context.Context, from string, read snapshot.Read, length int64) (err error) {
	disk := wal.Dir(x.folder(read.Shard))
	f, offset, err := disk.Open(read.Name)
	if err != nil {
		return err
	}
	save := func() error {
		if err := f.Sync(); err != nil { // the bytes could still be read and verified, but no later sync would write them
			return errors.Join(err, disk.Remove(read.Name))
		}
		return nil
	}
	defer func() { err = errors.Join(err, save(), f.Close(), disk.Sync()) }()
	for synced := offset; offset < length; {
		piece, err := x.pacer.Fetch(ctx, from, methodRead, func(maxBytes int) []byte {
			read.Offset, read.MaxBytes = offset, uint(maxBytes)
			return snapshot.Encode(read)
		})
		if err != nil {
			return err
		}
		size := int64(len(piece))
		if size == 0 || size > length-offset {
			return wire.ErrMalformed
		}
		if _, err := f.WriteAt(piece, offset); err != nil {
			return err
		}
		x.update(read.Shard, func(d *download) {
			d.Copied, d.Fetched, d.failingSince = d.Copied+size, d.Fetched+size, time.Time{}
		})
		if offset += size; offset-synced >= syncBytes {
			if err := save(); err != nil {
				return err
			}
			synced = offset
		}
	}
	return nil
}

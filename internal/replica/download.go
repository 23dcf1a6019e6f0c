package replica

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/replica/wal"
)

const (
	// syncBytes bounds a download's unsynced bytes, which a sync of the log might have to wait for.
	syncBytes = 8 << 20
	// A download waits between these two times for a source that has stopped giving.
	shortestSourceWait = 2 * time.Second
	longestSourceWait  = 10 * time.Minute
)

// downloads are the snapshots that this store is copying.
//
// Each has a folder that outlasts the process, and that folder is all its state:
// a file's name identifies its bytes, and its length says where to resume. A
// note beside it names the source, since each replica lays out its own files.
type downloads struct {
	mu     sync.Mutex
	shards map[int]*download
}

type download struct {
	copyState
	failingSince time.Time // zero if a piece has arrived since the last attempt that failed
}

// update calls f with a shard's download, which it creates if there is none.
func (x *downloads) update(shard int, f func(*download)) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.shards == nil {
		x.shards = map[int]*download{}
	}
	if x.shards[shard] == nil {
		x.shards[shard] = &download{}
	}
	f(x.shards[shard])
}

// missing returns the bytes that all downloads have yet to write.
func (x *downloads) missing() (bytes int64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, d := range x.shards {
		bytes += d.size - d.copied
	}
	return bytes
}

func (n *Node) downloadsDir() string { return filepath.Join(n.cfg.Dir, "downloads") }

func (n *Node) downloadDir(shard int) string {
	return filepath.Join(n.downloadsDir(), strconv.Itoa(shard))
}

func (n *Node) sourceNote(shard int) string { return n.downloadDir(shard) + ".source" }

// findDownloads takes up what an earlier process left unfinished.
func (n *Node) findDownloads() {
	names, _ := wal.Dir(n.downloadsDir()).List() // a download would fail on the same error, and report it
	for _, name := range names {
		if shard, err := strconv.Atoi(name); err == nil {
			if n.downloads.update(shard, func(*download) {}); n.Group(shard) == nil {
				n.discard(shard)
			}
		}
	}
}

func (n *Node) copyOf(shard int) (copyState, bool) {
	n.downloads.mu.Lock()
	defer n.downloads.mu.Unlock()
	if d := n.downloads.shards[shard]; d != nil {
		return d.copyState, true
	}
	return copyState{}, false
}

// discard deletes a download, but keeps the note that names its source. If another snapshot is needed,
// that source has the most files in common with this replica.
func (n *Node) discard(shard int) {
	n.downloads.mu.Lock()
	delete(n.downloads.shards, shard)
	n.downloads.mu.Unlock()
	doomed := n.downloadDir(shard)
	// Deleting large files takes too long for the core's goroutine.
	if dir, err := n.newTransitDir(); err == nil && os.Rename(doomed, filepath.Join(dir, "discarded")) == nil {
		n.running.Go(func() { _ = os.RemoveAll(dir) }) // or else the next start does it
	} else {
		_ = errors.Join(os.RemoveAll(doomed), os.RemoveAll(dir))
	}
}

func (n *Node) fetchSnapshot(shard int, sources []string, atLeast uint64, done func(string, string, base, error)) {
	g := n.Group(shard)
	n.run(func() func() {
		var at base
		from, err := n.chooseSource(shard, sources)
		if err == nil {
			at, err = n.download(g, from, atLeast)
		}
		n.downloads.update(shard, func(d *download) {
			if err != nil && d.failingSince.IsZero() {
				d.failingSince = time.Now()
			}
		})
		return func() { done(from, n.downloadDir(shard), at, err) }
	})
}

// chooseSource keeps to the source of what has been copied so far, or of the last
// snapshot. If that one fails, it waits twice as long as the copy has taken, and
// then starts again from another.
func (n *Node) chooseSource(shard int, sources []string) (string, error) {
	note, _ := os.ReadFile(n.sourceNote(shard))
	source, patience := string(note), time.Duration(0)
	files, _ := filesIn(n.downloadDir(shard))
	if began, err := os.Stat(n.sourceNote(shard)); err == nil && len(files) > 0 {
		patience = min(2*files[len(files)-1].ModTime().Sub(began.ModTime()), longestSourceWait)
	}
	var failingFor time.Duration
	n.downloads.update(shard, func(d *download) {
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
		n.downloads.update(shard, func(d *download) { d.failingSince = time.Time{} })
	case len(files) > 0:
		return source, nil
	}
	return source, errors.Join(os.MkdirAll(n.downloadDir(shard), 0o777), os.WriteFile(n.sourceNote(shard), []byte(source), 0o666))
}

// download completes the shard's folder, so that it holds the snapshot that from offers.
func (n *Node) download(g *Group, from string, atLeast uint64) (base, error) {
	key := offerKey{g.shard, n.cfg.Name}
	request := key.encoder()
	request.Uvarint(atLeast)
	reply, err := n.call(from, methodOffer, request.B)
	if err != nil {
		return base{}, err
	}
	o, err := decodeOffer(reply)
	if err != nil {
		return base{}, err
	}
	lengths, err := prepareDownload(n.downloadDir(g.shard), o, g.machine)
	if err != nil {
		return base{}, err
	}
	n.downloads.update(g.shard, func(d *download) {
		d.copyState = copyState{source: from, fetched: d.fetched, stamp: o.at.stamp}
		for _, f := range o.files {
			d.copied, d.size = d.copied+lengths[f.name], d.size+f.size
		}
	})
	if err := n.makeRoom(g); err != nil {
		return base{}, err
	}
	for _, f := range o.files {
		if length, exists := lengths[f.name]; !exists || length < f.size {
			if err := n.downloadFile(key, from, o.at.index, f); err != nil {
				return base{}, fmt.Errorf("%s: %w", f.name, err)
			}
		}
	}
	var release wire.Encoder
	release.Int(g.shard)
	n.cfg.Peers.Get(from).Send(methodRelease, release.B)
	return o.at, nil
}

// prepareDownload deletes from dir the files that are not in the offer, links in those that the machine has
// already, and returns the length of each file that is then there.
func prepareDownload(dir string, o offer, m Machine) (map[string]int64, error) {
	present, err := filesIn(dir)
	if err != nil {
		return nil, err
	}
	lengths := map[string]int64{}
	for _, file := range present {
		name := file.Name()
		if name != ManifestFile && slices.ContainsFunc(o.files, func(f offeredFile) bool { return f.name == name && f.size >= file.Size() }) {
			lengths[name] = file.Size()
		} else if err := os.RemoveAll(filepath.Join(dir, name)); err != nil {
			return nil, err
		}
	}
	for _, f := range o.files {
		if lengths[f.name] < f.size && f.name != ManifestFile && m.Reuse(f.name, dir) {
			lengths[f.name] = f.size
		}
	}
	return lengths, nil
}

// makeRoom gives up the replica's old state, if the disk cannot hold it beside all that is being copied.
func (n *Node) makeRoom(g *Group) error {
	shortfall := func() int64 {
		free, total := n.diskSpace()
		return n.downloads.missing() + min(total/20, 256<<20) - free
	}
	if shortfall() > 0 {
		err := n.post(n.ctx, func(done func(error)) {
			if g.applied > 0 {
				g.logger.Warn("the disk is too full for two copies of the shard; deleting the outdated one first")
			}
			g.replaceMachine(g.machine.Clear, func(err error) { g.applied = 0; done(err) })
		})
		if err != nil {
			return err
		}
	}
	if bytes := shortfall(); bytes > 0 {
		// The other shards' copies may fit without this one.
		n.downloads.update(g.shard, func(d *download) { d.copyState = copyState{} })
		return fmt.Errorf("the disk is %s short of what the copy needs: free some space or replace the disk", humanize.Bytes(uint64(bytes)))
	}
	return nil
}

// downloadFile appends to a file until it is whole.
func (n *Node) downloadFile(key offerKey, from string, index uint64, file offeredFile) (err error) {
	disk := wal.Dir(n.downloadDir(key.shard))
	f, offset, err := disk.Open(file.name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Sync(), f.Close(), disk.Sync()) }()
	for synced := offset; offset < file.size; {
		request := key.encoder()
		request.Uvarint(index)
		request.String(file.name)
		request.Varint(offset)
		piece, err := n.fetchPiece(from, methodPiece, request)
		if err != nil {
			return err
		}
		size := int64(len(piece))
		if size == 0 || size > file.size-offset {
			return wire.ErrMalformed
		}
		if _, err := f.WriteAt(piece, offset); err != nil {
			return err
		}
		n.downloads.update(key.shard, func(d *download) {
			d.copied, d.fetched, d.failingSince = d.copied+size, d.fetched+size, time.Time{}
		})
		if offset += size; offset-synced >= syncBytes {
			if err := f.Sync(); err != nil {
				return err
			}
			synced = offset
		}
	}
	return nil
}

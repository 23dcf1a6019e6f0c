package transfer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/cluster/snapshot"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// These are the methods of package snapshot, as only stores may call them.
const (
	methodOpen  = "snapshot"
	methodRead  = "snapshot-piece"
	methodClose = "snapshot-release"
)

// offerLifetime is how long an offer outlasts its last read. Its hard links hold
// on to the files that compaction has replaced since it was made.
const offerLifetime = 15 * time.Minute

// Offers are the snapshots that may be read now, one for each shard and reader. They do not outlast the process.
type Offers struct {
	// Purged returns the index up to which a shard's deletions are known to have left its files. It is set before any offer is made.
	Purged func(shard int) uint64

	store, dir string

	mu   sync.Mutex
	open map[offerKey]*offer
	kept map[*offer]offerKey // all that have a folder, even if they are not open yet or any more
}

type offerKey struct {
	shard  int
	reader string
}

type offer struct {
	snapshot.Snapshot             // its ID is the name of its folder
	expiry            *time.Timer // ends it
	users             int         // its reads, and itself until it ends; the last deletes that folder
	usedAt            time.Time
	purged            uint64 // see Offers.Purged
}

// transitIn returns where a store keeps folders that its next start deletes.
func transitIn(dir string) string { return filepath.Join(dir, "transit") }

func newTransitDir(dir string) (string, error) {
	if err := os.MkdirAll(transitIn(dir), 0o777); err != nil {
		return "", err
	}
	return os.MkdirTemp(transitIn(dir), "")
}

// NewOffers deletes what an earlier process of the store had on offer under dir.
func NewOffers(store, dir string) (*Offers, error) {
	x := &Offers{Purged: func(int) uint64 { return 0 }, store: store, dir: dir, open: map[offerKey]*offer{}, kept: map[*offer]offerKey{}}
	return x, os.RemoveAll(transitIn(dir))
}

// Serve answers the calls of peers' Downloads. open returns the offer that a peer is to read.
func (x *Offers) Serve(s *transport.Server, open func(ctx context.Context, peer string, request snapshot.Open) (snapshot.Snapshot, error)) {
	s.HandleNamed(methodOpen, func(ctx context.Context, peer string, b []byte) ([]byte, error) {
		request, err := snapshot.Decode[snapshot.Open](b)
		if err != nil {
			return nil, err
		}
		offered, err := open(ctx, peer, request)
		return snapshot.Encode(offered), err
	})
	s.HandleNamed(methodRead, func(_ context.Context, peer string, b []byte) ([]byte, error) {
		request, err := snapshot.Decode[snapshot.Read](b)
		if err != nil {
			return nil, err
		}
		return x.Read(peer, request, nil)
	})
	s.InTurn(methodRead)
	s.Receive(methodClose, func(peer string, b []byte) {
		if request, err := snapshot.Decode[snapshot.Read](b); err == nil {
			x.Withdraw(peer, request)
		}
	})
}

// Make replaces a reader's offer of a shard. fill puts the files into an empty folder, and returns the snapshot's Base.
func (x *Offers) Make(reader string, shard int, fill func(dir string) ([]byte, error)) (snapshot.Snapshot, error) {
	dir, err := newTransitDir(x.dir)
	if err != nil {
		return snapshot.Snapshot{}, err
	}
	key, o := offerKey{shard, reader}, &offer{Snapshot: snapshot.Snapshot{ID: filepath.Base(dir)}, users: 1, purged: x.Purged(shard)}
	x.mu.Lock()
	x.kept[o] = key
	x.mu.Unlock()
	base, fillErr := fill(dir)
	files, err := filesIn(dir)
	if err := cmp.Or(fillErr, err); err != nil {
		x.release(o)
		return snapshot.Snapshot{}, err
	}
	o.Base = base
	for _, f := range files { // oldest first: those are the likeliest to be in a later offer too
		o.Files = append(o.Files, snapshot.File{Name: f.Name(), Size: f.Size()})
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if old := x.open[key]; old != nil {
		old.expiry.Reset(0)
	}
	x.open[key], o.usedAt = o, time.Now()
	end := sync.OnceFunc(func() { x.release(o) }) // a timer that is reset while it fires will fire again
	o.expiry = time.AfterFunc(offerLifetime, func() {
		x.mu.Lock()
		if x.open[key] == o {
			delete(x.open, key)
		}
		x.mu.Unlock()
		end()
	})
	return o.Snapshot, nil
}

// Visit prolongs an open offer, and keeps its folder while look runs.
func (x *Offers) Visit(reader string, r snapshot.Read, look func(dir string) error) error {
	o := x.use(reader, r)
	if o == nil {
		return failure.New(failure.Unavailable, "the snapshot is no longer open")
	}
	defer x.release(o)
	return look(filepath.Join(transitIn(x.dir), o.ID))
}

// use keeps the files of an open offer until release, and prolongs it. A reader would take a file that has gone for damage.
func (x *Offers) use(reader string, r snapshot.Read) *offer {
	x.mu.Lock()
	defer x.mu.Unlock()
	o := x.open[offerKey{r.Shard, reader}]
	if o == nil || o.ID != r.ID {
		return nil
	}
	o.prolong()
	o.users++
	return o
}

func (x *Offers) release(o *offer) {
	x.mu.Lock()
	o.users--
	last := o.users == 0
	x.mu.Unlock()
	if last {
		_ = os.RemoveAll(filepath.Join(transitIn(x.dir), o.ID)) // or else the next start does it
		x.mu.Lock()
		delete(x.kept, o)
		x.mu.Unlock()
	}
}

func (o *offer) prolong() {
	o.usedAt = time.Now()
	o.expiry.Reset(offerLifetime)
}

// Unpurged reports whether an offer of a shard may have what an entry up to some index has deleted.
func (x *Offers) Unpurged(shard int, index uint64) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	for o, key := range x.kept {
		if key.shard == shard && o.purged < index {
			return true
		}
	}
	return false
}

// abandonedAfter is how long an offer may go unread while somebody waits for its files to be purged.
const abandonedAfter = 10 * time.Second

// EndUnpurged ends such offers, unless they are being read. A reader that comes back must begin again.
func (x *Offers) EndUnpurged(shard int, index uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for key, o := range x.open {
		if key.shard == shard && o.purged < index && o.users == 1 && time.Since(o.usedAt) >= abandonedAfter {
			o.expiry.Reset(0)
			delete(x.open, key)
		}
	}
}

// Find returns a reader's offer of a shard, if it is still open, and prolongs it.
func (x *Offers) Find(reader string, shard int) (snapshot.Snapshot, bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	o := x.open[offerKey{shard, reader}]
	if o == nil {
		return snapshot.Snapshot{}, false
	}
	o.prolong()
	return o.Snapshot, true
}

// Read returns a piece of an offered file. admit, unless it is nil, is first given that file's path, and may refuse.
func (x *Offers) Read(reader string, r snapshot.Read, admit func(path string) error) ([]byte, error) {
	o := x.use(reader, r)
	if o == nil {
		return nil, failure.New(failure.Unavailable, "%s no longer has that snapshot of shard %d: it has restarted, or another copy has begun", x.store, r.Shard)
	}
	defer x.release(o)
	if !slices.ContainsFunc(o.Files, func(f snapshot.File) bool { return f.Name == r.Name }) {
		return nil, failure.New(failure.BadData, "the snapshot of shard %d has no file %q", r.Shard, r.Name)
	}
	if r.Offset < 0 {
		return nil, failure.New(failure.BadData, "a file has no byte at %d", r.Offset)
	}
	f, err := os.OpenInRoot(filepath.Join(transitIn(x.dir), r.ID), r.Name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if admit != nil {
		if err := admit(f.Name()); err != nil {
			return nil, err
		}
	}
	piece := make([]byte, min(cmp.Or(r.MaxBytes, snapshot.PieceBytes), snapshot.PieceBytes))
	size, err := f.ReadAt(piece, r.Offset)
	if errors.Is(err, io.EOF) && size > 0 {
		err = nil
	}
	return piece[:size], err
}

// Withdraw deletes the offer that r names.
func (x *Offers) Withdraw(reader string, r snapshot.Read) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if key := (offerKey{r.Shard, reader}); x.open[key] != nil && x.open[key].ID == r.ID {
		x.open[key].expiry.Reset(0)
		delete(x.open, key)
	}
}

// Close leaves the folders for the next start to delete.
func (x *Offers) Close() {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, o := range x.open {
		o.expiry.Stop()
	}
}

// filesIn lists a folder, oldest file first.
func filesIn(dir string) ([]os.FileInfo, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	files := make([]os.FileInfo, len(entries))
	for i, entry := range entries {
		if files[i], err = entry.Info(); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(files, func(a, b os.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	return files, nil
}

package replica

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
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// offerLifetime is how long an offer outlasts its last read. Its hard links hold
// on to the files that compaction has replaced since it was made.
const offerLifetime = 15 * time.Minute

// An offer is a snapshot that a peer may read. The peer gets the same one when it
// asks again, so no compaction here can break a copy that was interrupted.
type offer struct {
	at    base
	files []offeredFile // oldest first: those are the likeliest to be in a later offer too
}

type offeredFile struct {
	name string
	size int64
}

func (o offer) encode() []byte {
	var e wire.Encoder
	e.Count(len(o.files))
	for _, f := range o.files {
		e.String(f.name)
		e.Varint(f.size)
	}
	o.at.encode(&e)
	return e.B
}

func decodeOffer(b []byte) (o offer, err error) {
	d := wire.NewDecoder(b)
	for n := d.Count(); n > 0 && d.Err() == nil; n-- {
		f := offeredFile{d.String(), d.Varint()}
		if !filepath.IsLocal(f.name) || filepath.Base(f.name) != f.name || f.size < 0 {
			d.Fail(wire.ErrMalformed)
		}
		o.files = append(o.files, f)
	}
	o.at = decodeBase(d)
	return o, d.Finish()
}

// An offerKey names the offer of a shard to a peer.
type offerKey struct {
	shard int
	to    string
}

func (k offerKey) encoder() (e wire.Encoder) {
	e.Int(k.shard)
	e.String(k.to)
	return e
}

func decodeOfferKey(d *wire.Decoder) offerKey { return offerKey{d.Int(), d.String()} }

// offers are the snapshots that are on offer now. They do not outlast the process.
type offers struct {
	mu   sync.Mutex
	open map[offerKey]*openOffer
}

type openOffer struct {
	offer
	dir    string
	expiry *time.Timer // deletes dir
}

// add replaces any offer that has the same key.
func (x *offers) add(key offerKey, o *openOffer) {
	x.withdraw(key)
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.open == nil {
		x.open = map[offerKey]*openOffer{}
	}
	x.open[key] = o
	o.expiry = time.AfterFunc(offerLifetime, func() {
		x.mu.Lock()
		if x.open[key] == o {
			delete(x.open, key)
		}
		x.mu.Unlock()
		_ = os.RemoveAll(o.dir) // or else the next start does it
	})
}

// use returns an offer, if it is still open, and prolongs it.
func (x *offers) use(key offerKey) *openOffer {
	x.mu.Lock()
	defer x.mu.Unlock()
	o := x.open[key]
	if o != nil {
		o.expiry.Reset(offerLifetime)
	}
	return o
}

func (x *offers) withdraw(key offerKey) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if o := x.open[key]; o != nil {
		delete(x.open, key)
		o.expiry.Reset(0)
	}
}

func (x *offers) stopTimers() {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, o := range x.open {
		o.expiry.Stop()
	}
}

// transitDir holds folders that the next start deletes.
func (n *Node) transitDir() string { return filepath.Join(n.cfg.Dir, "transit") }

func (n *Node) newTransitDir() (string, error) {
	if err := os.MkdirAll(n.transitDir(), 0o777); err != nil {
		return "", err
	}
	return os.MkdirTemp(n.transitDir(), "")
}

func (n *Node) offerSnapshot(ctx context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	key, atLeast := decodeOfferKey(d), d.Uvarint()
	g, err := n.groupAskedFor(key.shard, d)
	if err != nil {
		return nil, err
	}
	o, outdated := n.offers.use(key), errors.New("outdated")
	if o != nil {
		err = n.post(ctx, func(done func(error)) {
			if g.continues(o.at) {
				done(nil)
			} else {
				done(outdated)
			}
		})
	}
	if o == nil || errors.Is(err, outdated) {
		if o, err = n.newOffer(g, atLeast); err == nil {
			n.offers.add(key, o)
		}
	}
	if err != nil {
		return nil, err
	}
	return o.encode(), nil
}

func (n *Node) newOffer(g *Group, atLeast uint64) (*openOffer, error) {
	dir, err := n.newTransitDir()
	if err != nil {
		return nil, err
	}
	o := &openOffer{dir: dir}
	// The machine is waited for even if the caller leaves, since it writes to dir.
	err = n.post(n.ctx, func(done func(error)) {
		g.export(dir, atLeast, func(at base, err error) { o.at = at; done(err) })
	})
	var files []os.FileInfo
	if err == nil {
		files, err = filesIn(dir)
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	for _, f := range files {
		o.files = append(o.files, offeredFile{f.Name(), f.Size()})
	}
	return o, nil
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

func (n *Node) servePiece(_ context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	key, index, name, offset, maxBytes := decodeOfferKey(d), d.Uvarint(), d.String(), d.Varint(), d.Int()
	o := n.offers.use(key)
	if err := d.Finish(); err != nil || o == nil || o.at.index != index {
		return nil, cmp.Or(err, failure.New(failure.Unavailable, "%s no longer offers that snapshot", n.cfg.Name))
	}
	f, err := os.OpenInRoot(o.dir, name)
	if err != nil {
		return nil, err
	}
	piece := make([]byte, min(maxBytes, maxPieceBytes))
	size, err := f.ReadAt(piece, offset)
	if errors.Is(err, io.EOF) && size > 0 {
		err = nil
	}
	return piece[:size], errors.Join(err, f.Close())
}

func (n *Node) releaseSnapshot(from string, message []byte) {
	n.offers.withdraw(offerKey{wire.NewDecoder(message).Int(), from})
}

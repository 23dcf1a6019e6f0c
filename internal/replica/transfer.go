package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/failure"
	"github.com/fanoutdb/fanout/internal/wal"
	"github.com/fanoutdb/fanout/internal/wire"
)

// A replica pulls a snapshot: it asks a peer for an offer, reads the offer's
// files piece by piece, and releases it.
const (
	methodOffer   = "snapshot"
	methodPiece   = "snapshot-piece"
	methodRelease = "snapshot-release"

	pieceBytes   = 512 << 10 // small, since Raft's messages share the stream
	pieceTimeout = 5 * time.Second
	offerTimeout = 30 * time.Second // also how long an unread offer is kept
)

type offer struct {
	name  string // of its folder
	at    base
	files []offeredFile
}

type offeredFile struct {
	path string
	size int64
}

func (o offer) encode() []byte {
	var e wire.Encoder
	e.String(o.name)
	o.at.encode(&e)
	e.Count(len(o.files))
	for _, f := range o.files {
		e.String(f.path)
		e.Varint(f.size)
	}
	return e.B
}

func decodeOffer(b []byte) (offer, error) {
	d := wire.NewDecoder(b)
	o := offer{name: d.String(), at: decodeBase(d)}
	for range d.Count() {
		f := offeredFile{d.String(), d.Varint()}
		if !filepath.IsLocal(f.path) {
			d.Fail(wire.ErrMalformed)
		}
		o.files = append(o.files, f)
	}
	return o, d.Finish()
}

// exports are the folders on offer. Each is deleted when its timer fires.
type exports struct {
	mu     sync.Mutex
	timers map[string]*time.Timer // by folder
}

func (x *exports) add(dir string) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.timers == nil {
		x.timers = map[string]*time.Timer{}
	}
	x.timers[dir] = time.AfterFunc(offerTimeout, func() {
		x.mu.Lock()
		delete(x.timers, dir)
		x.mu.Unlock()
		_ = os.RemoveAll(dir) // or else the next start does it
	})
}

// keep sets how much longer dir stays on offer, and reports whether it still is.
func (x *exports) keep(dir string, d time.Duration) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	t := x.timers[dir]
	return t != nil && t.Reset(d)
}

func (x *exports) closeAll() {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, t := range x.timers {
		t.Stop()
	}
}

func (n *Node) transitDir() string { return filepath.Join(n.cfg.Dir, "transit") }

func (n *Node) newTransitDir() (string, error) {
	if err := os.MkdirAll(n.transitDir(), 0o777); err != nil {
		return "", err
	}
	return os.MkdirTemp(n.transitDir(), "")
}

func (n *Node) discard(dir string) { _ = os.RemoveAll(dir) } // or else the next start does it

func (n *Node) offerSnapshot(_ context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	shard, atLeast := d.Int(), d.Uvarint()
	g := n.Group(shard)
	if d.Finish() != nil || g == nil {
		return nil, failure.New(failure.Unavailable, "%s does not hold shard %d", n.cfg.Name, shard)
	}
	dir, err := n.newTransitDir()
	if err != nil {
		return nil, err
	}
	o := offer{name: filepath.Base(dir)}
	// The machine is waited for even if the caller leaves, since it writes to dir.
	err = n.post(n.ctx, func(done func(error)) {
		g.export(dir, atLeast, func(at base, err error) { o.at = at; done(err) })
	})
	if err == nil {
		o.files, err = filesIn(dir)
	}
	if err != nil {
		n.discard(dir)
		return nil, err
	}
	n.exports.add(dir)
	return o.encode(), nil
}

func filesIn(dir string) (files []offeredFile, err error) {
	err = fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			files = append(files, offeredFile{path, info.Size()})
		}
		return err
	})
	return files, err
}

func (n *Node) servePiece(_ context.Context, request []byte) ([]byte, error) {
	d := wire.NewDecoder(request)
	dir, path, offset := filepath.Join(n.transitDir(), d.String()), d.String(), d.Varint()
	if d.Finish() != nil || !n.exports.keep(dir, offerTimeout) {
		return nil, failure.New(failure.Unavailable, "%s no longer offers that snapshot", n.cfg.Name)
	}
	f, err := os.OpenInRoot(dir, path)
	if err != nil {
		return nil, err
	}
	piece := make([]byte, pieceBytes)
	size, err := f.ReadAt(piece, offset)
	if errors.Is(err, io.EOF) && size > 0 {
		err = nil
	}
	return piece[:size], errors.Join(err, f.Close())
}

func (n *Node) releaseSnapshot(_ string, name []byte) {
	n.exports.keep(filepath.Join(n.transitDir(), string(name)), 0)
}

func (n *Node) fetch(shard int, from string, atLeast uint64, done func(string, base, error)) {
	n.run(func() func() {
		dir, err := n.newTransitDir()
		var at base
		if err == nil {
			if at, err = n.download(dir, shard, from, atLeast); err != nil {
				n.discard(dir)
			}
		}
		return func() { done(dir, at, err) }
	})
}

func (n *Node) call(to, method string, request []byte, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(n.ctx, timeout)
	defer cancel()
	return n.cfg.Peers.Get(to).Call(ctx, method, request)
}

func (n *Node) download(dir string, shard int, from string, atLeast uint64) (base, error) {
	var e wire.Encoder
	e.Int(shard)
	e.Uvarint(atLeast)
	reply, err := n.call(from, methodOffer, e.B, offerTimeout)
	if err != nil {
		return base{}, err
	}
	o, err := decodeOffer(reply)
	if err != nil {
		return base{}, err
	}
	defer n.cfg.Peers.Get(from).Send(methodRelease, []byte(o.name))
	for _, file := range o.files {
		if err := n.downloadFile(dir, from, o.name, file); err != nil {
			return base{}, fmt.Errorf("%s: %w", file.path, err)
		}
	}
	return o.at, nil
}

func (n *Node) downloadFile(dir, from, offerName string, file offeredFile) (err error) {
	folder, name := filepath.Split(filepath.Join(dir, file.path))
	disk := wal.Dir(filepath.Clean(folder))
	f, _, err := disk.Open(name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	for offset := int64(0); offset < file.size; offset += pieceBytes {
		var e wire.Encoder
		e.String(offerName)
		e.String(file.path)
		e.Varint(offset)
		piece, err := n.call(from, methodPiece, e.B, pieceTimeout)
		if err != nil {
			return err
		}
		if _, err := f.WriteAt(piece, offset); err != nil {
			return err
		}
	}
	return errors.Join(f.Sync(), disk.Sync())
}

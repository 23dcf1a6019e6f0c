package mapped

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puzpuzpuz/xsync/v4"
	"golang.org/x/sys/unix"
)

const (
	// A slot holds a piece, and then the checksum of the piece through each of its sectors.
	slotSize = pieceSize + 4*pieceSize/sectorSize
	// A piece that was used so lately may belong to a read that is under way, and so goes last.
	inUseFor = time.Minute
	// A cache holds at least the pieces of a small read, and at most so many that it takes 400 MB of memory to find them.
	LeastCacheBytes, MostCacheBytes = 1 << 20, 256 << 30
)

// A Cache keeps pieces of a bucket's objects in one file of a bounded size. When it is full, it drops the pieces
// that were used least lately, and tables after chunks. The file has no name, so nothing of it outlasts the process.
//
// A piece is verified when it is fetched, and again by each read. One that fails is fetched again, and harms nothing else.
type Cache struct {
	pieces *xsync.Map[pieceID, *piece]
	now    atomic.Int64 // the Unix time of the last Fetch, which spares reads the clock
	fetcher

	dir  string
	mu   sync.Mutex
	file *os.File // nil until it is needed
	all  []byte   // maps the file, and what it may grow to
	most int      // slots
	made int      // likewise
	free []int
}

type piece struct {
	pieceID
	slot    []byte
	place   int // of the slot
	isTable bool
	used    atomic.Int64 // see Cache.now
	dropped atomic.Bool
}

// NewCache returns a cache of at most so many bytes, on the file system of a folder.
func NewCache(dir string, limit int64, from Source) *Cache {
	c := &Cache{pieces: xsync.NewMap[pieceID, *piece](), dir: dir, most: int(limit / slotSize)}
	c.fetcher.start(from)
	return c
}

// Close may be called once nothing reads through the cache, which may be nil.
func (c *Cache) Close() error {
	if c == nil {
		return nil
	}
	c.stop()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pieces.Clear()
	if c.most, c.free = 0, nil; c.file == nil {
		return nil
	}
	unmap(c.all)
	return c.file.Close()
}

// Bytes returns the disk that the cache takes.
func (c *Cache) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return int64(c.made) * slotSize
}

// find returns a piece, or nil. The cache may be nil.
func (c *Cache) find(id pieceID) *piece {
	if c == nil {
		return nil
	}
	p, _ := c.pieces.Load(id)
	if now := c.now.Load(); p != nil && p.used.Load() != now {
		p.used.Store(now)
	}
	return p
}

// drop takes a piece, or nil.
func (c *Cache) drop(p *piece) {
	if p != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.dropLocked(p)
	}
}

func (c *Cache) dropLocked(p *piece) {
	if !p.dropped.Swap(true) {
		c.pieces.Delete(p.pieceID)
		c.free = append(c.free, p.place)
	}
}

// firstSum binds the checksums of a slot to its piece.
func (id pieceID) firstSum() uint32 { return uint32(id.object) + uint32(id.number) }

// copySectors fills dst from the start of a sector on, and reports whether the copy is sound. It ends with a sector, or with the piece.
func (p *piece) copySectors(dst []byte, at uint) bool {
	sumThrough := func(sector uint) uint32 { return binary.LittleEndian.Uint32(p.slot[pieceSize+4*sector:]) }
	before := p.firstSum()
	if at > 0 {
		before = sumThrough(at/sectorSize - 1)
	}
	return copyAndSum(dst, p.slot[at:][:len(dst)], before) == sumThrough((at+uint(len(dst))-1)/sectorSize)
}

// keep takes a buffer of a slot's size that begins with a verified piece. No other call may be keeping the same one.
func (c *Cache) keep(w wanted, buffer []byte) error {
	sum := w.firstSum()
	for at := 0; at < w.size(); at += sectorSize {
		sum = extendSum(sum, buffer[at:min(at+sectorSize, w.size())])
		binary.LittleEndian.PutUint32(buffer[pieceSize+4*at/sectorSize:], sum)
	}
	p, err := c.takeSlot()
	if err == nil {
		p.pieceID, p.isTable = w.pieceID, w.isTable
		p.used.Store(c.now.Load())
		if _, err = c.file.WriteAt(buffer, int64(p.place)*slotSize); err == nil {
			c.pieces.Store(p.pieceID, p)
			return nil
		}
		c.drop(p)
	}
	return fmt.Errorf("its cache in %s: %w", c.dir, err)
}

func (c *Cache) takeSlot() (*piece, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.file == nil && c.most > 0 {
		if err := c.create(); err != nil {
			return nil, err
		}
	}
	switch {
	case len(c.free) > 0:
	case c.made < c.most && c.diskHasRoom():
		c.free, c.made = append(c.free, c.made), c.made+1
	default:
		c.evict()
	}
	if len(c.free) == 0 {
		return nil, errors.New("there is no room")
	}
	place := c.free[len(c.free)-1]
	c.free = c.free[:len(c.free)-1]
	return &piece{place: place, slot: c.all[place*slotSize:][:slotSize]}, nil
}

func (c *Cache) create() error {
	f, err := os.CreateTemp(c.dir, "bucket-cache-")
	if err != nil {
		return err
	}
	if err = os.Remove(f.Name()); err == nil {
		c.all, err = unix.Mmap(int(f.Fd()), 0, c.most*slotSize, unix.PROT_READ, unix.MAP_SHARED)
	}
	if err != nil {
		return errors.Join(err, f.Close())
	}
	c.file = f
	return nil
}

// diskHasRoom lets the cache take at most half of what would be free without it, so that it never fills the disk that writes need.
func (c *Cache) diskHasRoom() bool {
	var disk unix.Statfs_t
	return unix.Statfs(c.dir, &disk) != nil || disk.Blocks == 0 || disk.Bavail*uint64(disk.Bsize) > uint64(c.made+2)*slotSize
}

// evict drops a sixteenth of the pieces, since it has to sort them all.
func (c *Cache) evict() {
	type candidate struct {
		*piece
		rank, used int64
	}
	var all []candidate
	for _, p := range c.pieces.Range {
		one := candidate{piece: p, used: p.used.Load()}
		if one.used > c.now.Load()-int64(inUseFor) {
			one.rank = 2
		} else if p.isTable {
			one.rank = 1
		}
		all = append(all, one)
	}
	slices.SortFunc(all, func(a, b candidate) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.used, b.used)) })
	for _, one := range all[:(len(all)+15)/16] {
		c.dropLocked(one.piece)
	}
}

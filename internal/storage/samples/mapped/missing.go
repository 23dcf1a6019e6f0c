package mapped

import (
	"runtime/debug"
	"sync"
)

// A read never waits for a bucket, since it holds a core and a view. It notes what the cache lacks, and is void.
// Its caller fetches that, and reads again. A reader that asks Lacks can go on without the bytes, so that one attempt finds all that is needed.

// A Missing is the failure of a read for want of some pieces of objects. See Cache.Fetch.
type Missing struct {
	mu     sync.Mutex
	pieces map[pieceID]wanted
}

// mostMissing bounds the memory of a Missing, at 2 GiB of pieces. The next attempt finds the rest.
const mostMissing = 1 << 15

func (*Missing) Error() string { return "some of its samples are only in the bucket" }

// With adds the pieces of another, which may be nil, and returns m.
func (m *Missing) With(other *Missing) *Missing {
	if other != nil {
		pieces := other.sorted()
		m.mu.Lock()
		defer m.mu.Unlock()
		for _, w := range pieces[:min(len(pieces), mostMissing-len(m.pieces))] {
			m.pieces[w.pieceID] = w
		}
	}
	return m
}

// A pieceID names one piece of an object.
type pieceID struct {
	object uint64 // see remote.id
	number uint
}

// A wanted piece has all that it takes to fetch it, once its stub has been closed.
type wanted struct {
	pieceID
	of      *remote
	sum     uint64
	isTable bool
}

func (w wanted) offset() int64 { return int64(w.number) * pieceSize }
func (w wanted) size() int     { return min(len(w.of.data)-int(w.offset()), pieceSize) }

// ReadThrough names the cache for a lease that has yet to be used. Without one, all that is in a bucket is missing.
func (l *Lease) ReadThrough(c *Cache) { l.cache = c }

// Missing returns what the read has lacked so far, or nil.
func (l *Lease) Missing() *Missing { return l.missing.Load() }

// Lacks reports whether b, a part of the first section of u's file, has yet to be fetched. If so, the read is
// void, as the lease's Err will say. The cache keeps tables for longer. It panics on damage, so it must be called under Catch.
func (u *Use) Lacks(b []byte, isTable bool) bool { return u.file.remote != nil && u.lacks(b, isTable) }

func (u *Use) lacks(b []byte, isTable bool) (lacks bool) {
	at := u.file.offset(b)
	for number := at / pieceSize; number*pieceSize < at+uint(len(b)); number++ {
		if id := (pieceID{u.file.remote.id, number}); u.lease.cache.find(id) == nil {
			u.want(id, isTable)
			lacks = true
		}
	}
	return lacks
}

func (u *Use) want(id pieceID, isTable bool) *Missing {
	if u.lease.missing.Load() == nil {
		u.lease.missing.CompareAndSwap(nil, &Missing{pieces: map[pieceID]wanted{}})
	}
	m, f := u.lease.missing.Load(), u.file
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, noted := m.pieces[id]; !noted && len(m.pieces) < mostMissing {
		m.pieces[id] = wanted{id, f.remote, Load(f, &f.pieceSums[id.number]), isTable}
	}
	return m
}

// readRemote fills dst with the bytes of a stub's first section from some sector on. It panics if the cache lacks any, for Catch.
func (u *Use) readRemote(dst []byte, at uint) {
	u.eachPiece(dst, at, false, (*piece).copySectors)
}

// copyRemoteRecord is CopySummed for a stub.
func (u *Use) copyRemoteRecord(dst []byte, at uint, sum uint32) {
	var found uint32
	u.eachPiece(dst, at, true, func(p *piece, dst []byte, at uint) bool {
		found = copyAndSum(dst, p.slot[at:][:len(dst)], found)
		return true
	})
	if found != sum { // The cache's disk has damaged one of them.
		for number := at / pieceSize; number*pieceSize < at+uint(len(dst)); number++ {
			u.lease.cache.drop(u.lease.cache.find(pieceID{u.file.remote.id, number}))
		}
		panic(readError{u.want(pieceID{u.file.remote.id, at / pieceSize}, true)})
	}
}

// eachPiece has read fill each part of dst that lies in one piece. A piece that it cannot read is dropped from the cache.
func (u *Use) eachPiece(dst []byte, at uint, isTable bool, read func(p *piece, dst []byte, at uint) bool) {
	for len(dst) > 0 {
		id, n := pieceID{u.file.remote.id, at / pieceSize}, min(uint(len(dst)), pieceSize-at%pieceSize)
		p := u.lease.cache.find(id)
		if p == nil || !p.survives(func() bool { return read(p, dst[:n], at%pieceSize) }) {
			u.lease.cache.drop(p)
			panic(readError{u.want(id, isTable)})
		}
		dst, at = dst[n:], at+n
	}
}

// survives reports whether a read of a piece has succeeded, and its slot was not given to another meanwhile.
func (p *piece) survives(read func() bool) bool {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		cause := recover()
		if _, isFault := cause.(interface{ Addr() uintptr }); cause != nil && !isFault {
			panic(cause)
		}
	}()
	return read() && !p.dropped.Load()
}

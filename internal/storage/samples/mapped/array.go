package mapped

import (
	"iter"
	"slices"
	"sync/atomic"
	"unsafe"
)

// The process keeps a fixed number of verified sectors for all its Arrays, since tables are read
// again and again, and in no order. A copy never changes: one that is evicted is left to the collector.
var (
	copies    atomic.Pointer[[]copySet]
	copyBytes atomic.Int64
)

// A copySet has the latest of the sectors that hash to it, the newest first.
type copySet [4]struct {
	// hint is the copy's key, unless two writers have raced. It spares a look at the other copies, each of which would miss the processor's cache.
	hint atomic.Uint64
	copy atomic.Pointer[sectorCopy]
}

type sectorCopy struct {
	key   uint64 // its file's serial above its number
	bytes [sectorSize]byte
}

func init() { LimitCopies(32 << 20) }

// LimitCopies sets the memory for the copies that Arrays share, and drops those that there are. It returns the limit before.
func LimitCopies(bytes int64) int64 {
	const setBytes = unsafe.Sizeof(copySet{}) + uintptr(len(copySet{}))*(sectorSize+sectorSize/8) // as the allocator rounds a copy
	copies.Store(new(make([]copySet, max(bytes/int64(setBytes), 1))))
	return copyBytes.Swap(bytes)
}

// An Array is a section as a list of values that hold no pointers. It gives out only verified
// copies. Its methods panic on damage, so they must be called under Catch.
type Array[T any] struct {
	section
	len int
}

type section struct {
	use   *Use
	start uint // in the body
}

// ArrayOf returns a section of u's file.
func ArrayOf[T any](u *Use, i int) Array[T] {
	b := u.file.sections[i]
	return Array[T]{section{u, u.file.offset(b)}, len(Cast[T](b))}
}

func (a *Array[T]) Len() int { return a.len }

func (a *Array[T]) At(i int) (v T) {
	if uint(i) >= uint(a.len) {
		panic("mapped: an index is outside its array")
	}
	size := uint(unsafe.Sizeof(v))
	at := a.start + uint(i)*size
	if at%sectorSize+size <= sectorSize {
		return *(*T)(unsafe.Pointer(&a.sector(at / sectorSize)[at%sectorSize]))
	}
	a.gather(unsafe.Slice((*byte)(unsafe.Pointer(&v)), size), at)
	return v
}

// Run is Slice for as many of the first items as lie in one sector, which it need not allocate for. It returns at least one, if there is any.
func (a *Array[T]) Run(from, to int) []T {
	size := uint(unsafe.Sizeof(*new(T)))
	left := sectorSize - (a.start+uint(from)*size)%sectorSize
	return a.Slice(from, min(to, from+max(int(left/size), 1)))
}

// Slice returns a few items, from one up to another. They must not be changed, and whoever keeps them keeps a whole sector in memory.
func (a *Array[T]) Slice(from, to int) []T {
	if uint(from) > uint(to) || uint(to) > uint(a.len) {
		panic("mapped: a slice is outside its array")
	}
	if from == to {
		return nil
	}
	size := uint(unsafe.Sizeof(*new(T)))
	at := a.start + uint(from)*size
	if at%sectorSize+uint(to-from)*size <= sectorSize {
		return unsafe.Slice((*T)(unsafe.Pointer(&a.sector(at / sectorSize)[at%sectorSize])), to-from)
	}
	items := make([]T, to-from)
	a.gather(Cast[byte](items), at)
	return items
}

// Through is Slice for a long pass: see Stream. The items are valid until w is used again.
func (a *Array[T]) Through(w *Window, from, to int) []T {
	items := Cast[T](a.use.file.body[a.start:])[:a.len:a.len]
	return Cast[T](w.Copy(a.use, Cast[byte](items[from:to]), w.turn+1))
}

// Stream yields some items, a few at a time, through w. It is for a long pass that would only push out what others read.
func (a *Array[T]) Stream(w *Window, from, to int) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		items := Cast[T](a.use.file.body[a.start:])[:a.len:a.len]
		for some := range slices.Chunk(items[from:to], runSize/int(unsafe.Sizeof(items[0]))) {
			if !yield(Cast[T](w.Copy(a.use, Cast[byte](some), w.turn+1))) {
				return
			}
		}
	}
}

// gather fills dst from an offset in the body.
func (s *section) gather(dst []byte, at uint) {
	for len(dst) > 0 {
		n := copy(dst, s.sector(at / sectorSize)[at%sectorSize:])
		dst, at = dst[n:], at+uint(n)
	}
}

func (s *section) sector(i uint) *[sectorSize]byte {
	key, sets := s.use.file.serial<<32|uint64(i), *copies.Load()
	set := &sets[key*0x9e3779b97f4a7c15>>32*uint64(len(sets))>>32]
	for way := range set {
		if set[way].hint.Load() != key {
			continue
		}
		if c := set[way].copy.Load(); c != nil && c.key == key {
			return &c.bytes
		}
	}
	c := &sectorCopy{key: key}
	s.use.read(c.bytes[:], i)
	for way, hint, moved := 0, key, c; way < len(set); way++ {
		hint, moved = set[way].hint.Swap(hint), set[way].copy.Swap(moved)
	}
	return &c.bytes
}

package mapped

import (
	"runtime/debug"
	"sync"
	"sync/atomic"
	"unsafe"
)

// A Lease keeps the files of one read mapped, and remembers its first failure.
//
// The kernel may drop a page at any time and fetch it again, so no check of a mapping lasts. A read
// therefore uses only copies, which are verified after they are made: see Array, Table, Window and Copy.
//
// The zero value is ready. It is safe for concurrent use.
type Lease struct {
	mu     sync.Mutex
	files  []*File
	failed atomic.Pointer[error]

	cache   *Cache // for stubs
	missing atomic.Pointer[Missing]
}

// A Use is the part of a Lease that is about one file.
type Use struct {
	lease *Lease
	file  *File
}

// Use adds a file, which must stay open until Close has returned. It panics if the file cannot be mapped, so it must be called under Catch.
func (l *Lease) Use(f *File) *Use {
	if err := f.keepForRead(); err != nil {
		l.fail(err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.files = append(l.files, f)
	return &Use{l, f}
}

// fail panics, for Catch.
func (l *Lease) fail(err error) {
	l.failed.CompareAndSwap(nil, &err)
	panic(readError{err})
}

// Err returns the first failure, even if it has been caught and ignored.
func (l *Lease) Err() error {
	if err := l.failed.Load(); err != nil {
		return *err
	}
	if m := l.Missing(); m != nil {
		return m
	}
	return nil
}

// Close ends the read, and returns Err.
func (l *Lease) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, f := range l.files {
		f.Idle()
	}
	l.files = nil
	return l.Err()
}

// read fills dst with whole sectors, from the given one on. It panics on damage, for Catch.
func (u *Use) read(dst []byte, sector uint) {
	if err := u.file.read(dst, sector); err != nil {
		u.lease.fail(err)
	}
}

func (f *File) read(dst []byte, first uint) (err error) {
	defer Catch(debug.SetPanicOnFault(true), &err)
	for from, to := range f.fetch(first, first+uint(len(dst)+sectorSize-1)/sectorSize, false) {
		dst = dst[f.copyRun(dst, from, to):]
	}
	return nil
}

var runBuffers = sync.Pool{New: func() any { return new([runSize]byte) }}

// Copy is copy from a part of a section of f. It verifies the very bytes that it hands over, and keeps no sector.
// It panics on damage, so it must be called under Catch.
func Copy[T any](dst []T, f *File, src []T) int {
	n := min(len(dst), len(src))
	if n == 0 {
		return 0
	}
	buffer := runBuffers.Get().(*[runSize]byte)
	defer runBuffers.Put(buffer)
	rest, at := Cast[byte](dst[:n]), uint(addressOf(src)-addressOf(f.body))
	for from, to := range f.fetch(at/sectorSize, (at+uint(len(rest))-1)/sectorSize+1, false) {
		copied := buffer[:f.copyRun(buffer[:], from, to)]
		rest, at = rest[copy(rest, copied[at%sectorSize:]):], 0
	}
	return n
}

// Load is Copy for one value.
func Load[T any](f *File, src *T) T {
	var v [1]T
	Copy(v[:], f, unsafe.Slice(src, 1))
	return v[0]
}

func addressOf[T any](s []T) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(s))) }

// A readError unwinds a read to Catch. It is damage, a failure to map a file again, or a *Missing.
type readError struct{ error }

// Catch turns damage into a *CorruptError: that which this package panics with, and the SIGBUS of
// a page that the disk cannot read. Other panics pass. Whatever reads a File begins with
//
//	defer mapped.Catch(debug.SetPanicOnFault(true), &err)
func Catch(wasPanicking bool, err *error) {
	debug.SetPanicOnFault(wasPanicking)
	if cause := recover(); cause != nil {
		*err = Damage(cause)
	}
}

// Damage returns the *CorruptError, or the failure to map a file, that is behind a recovered panic. If there is none, it panics again.
func Damage(cause any) error {
	switch cause := cause.(type) {
	case *CorruptError:
		return cause
	case readError:
		return cause.error
	case interface{ Addr() uintptr }:
		if f := fileAt(cause.Addr()); f != nil {
			return &CorruptError{f.path, "the disk cannot read it"}
		}
	}
	panic(cause)
}

package mapped

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// heapScratch is how much of a Scratch is on the heap. See also Allow.
const heapScratch = 2 << 20

// A Scratch is working memory that grows with a shard's series, for writing one
// file. Beyond its first few bytes it lies in nameless files, so it is page cache,
// which the kernel can write out and take back. A nil Scratch is the heap.
//
// Those files have no checksums, since they change all the time. So if a Scratch is OnDisk, its user
// must check the finished file against something that has not been through it, or return ErrMisread.
type Scratch struct {
	dir      string
	heap     int
	allowed  int
	memory   [][]byte
	mappings [][]byte // of files
}

// ErrMisread says that a new file was given up, since it was not made from the right bytes. The work can be done again.
var ErrMisread = errors.New("the disk gave wrong bytes while a file was being made")

// OnDisk reports whether any of s lies in files.
func (s *Scratch) OnDisk() bool { return s != nil && len(s.mappings) > 0 }

// A scratchError unwinds to WithScratch. So does a page that the disk has no
// room for, at whichever line first touches it.
type scratchError struct{ error }

// WithScratch lends work a Scratch in dir, and frees it afterwards. It does what Catch does, too.
func WithScratch(dir string, work func(*Scratch) error) (err error) {
	s := &Scratch{dir: dir}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer s.Free() // last, or a file that was mapped in its place could be blamed for a fault
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case scratchError:
			err = fmt.Errorf("make a working file: %w", cause.error)
		case interface{ Addr() uintptr }:
			if err = fmt.Errorf("the disk of %s is full or failing", dir); fileAt(cause.Addr()) != nil {
				err = Damage(cause)
			}
		default:
			err = Damage(cause)
		}
	}()
	return work(s)
}

// Allow lets s take so many bytes of memory before it uses files. The caller has reserved them.
// They lie outside the heap, which would keep them long after Free.
func (s *Scratch) Allow(bytes int) { s.allowed += bytes }

// Free ends the use of all that has been made in s so far.
func (s *Scratch) Free() {
	for _, b := range s.mappings {
		unmap(b)
	}
	for _, b := range s.memory {
		Free(b)
		s.allowed += len(b)
	}
	s.mappings, s.memory = nil, nil
}

// Make returns n zero values, which must hold no pointers.
func Make[T any](s *Scratch, n int) []T {
	var zero T
	size := n * int(unsafe.Sizeof(zero))
	if s == nil {
		return make([]T, n)
	}
	if s.heap+size <= heapScratch || size < pageSize {
		s.heap += size
		return make([]T, n)
	}
	if size <= s.allowed {
		if b, err := Allocate(size); err == nil {
			s.allowed, s.memory = s.allowed-size, append(s.memory, b)
			return Cast[T](b)
		}
	}
	b, err := mapTemporary(s.dir, size)
	if err != nil {
		panic(scratchError{err})
	}
	_ = unix.Madvise(b, unix.MADV_RANDOM) // only a hint; see mapFile
	s.mappings = append(s.mappings, b)
	return Cast[T](b)
}

// Append is append for a list that grows in s.
func Append[T any](s *Scratch, list []T, v T) []T {
	if len(list) == cap(list) {
		list = append(Make[T](s, 2*len(list)+16)[:0], list...)
	}
	return append(list, v)
}

// createNameless returns a file that is gone once it is closed.
func createNameless(dir string) (*os.File, error) {
	f, err := os.CreateTemp(dir, "scratch")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(f.Name()); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func mapTemporary(dir string, size int) ([]byte, error) {
	f, err := createNameless(dir)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if err := f.Truncate(int64(size)); err != nil {
		return nil, err
	}
	return unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

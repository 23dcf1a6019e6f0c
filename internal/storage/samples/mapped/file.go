// Package mapped writes immutable files and reads them back through mmap.
//
// No byte is used before its checksum has been verified. A file is a list of sections, checksummed
// page by page. So opening one costs the same whatever its size, and a reader verifies only the pages
// that it touches, once. docs/formats.md draws the bytes.
package mapped

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

const (
	pageSize   = 16 << 10
	slack      = 64 // zero bytes after the last section, so that decoders may load past their data
	footerSize = 12 // the body's length and the trailer's checksum
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A CorruptError reports a file that is not what was written. The remedy is a
// copy from another replica.
type CorruptError struct{ Path, Reason string }

func (e *CorruptError) Error() string { return fmt.Sprintf("%s is corrupt: %s", e.Path, e.Reason) }

// A File is an open, immutable file. It stays mapped, even if it is removed,
// until its last reference is released.
type File struct {
	path      string
	all       []byte
	body      []byte
	sections  [][]byte
	sums      []byte // four bytes for each page of the body
	checked   pageBits
	ready     pageBits     // checked, and believed to be in memory
	evictions atomic.Int64 // as of the last Doubt
	refs      atomic.Int32
}

// Open maps a file that was written with the given format and that many
// sections. The caller holds the one reference.
func Open(path, format string, sections int) (*File, error) {
	all, err := mapFile(path)
	if err != nil {
		return nil, err
	}
	f := &File{path: path, all: all}
	f.Retain()
	if err := f.readTrailer(format, sections); err != nil {
		f.Release()
		return nil, err
	}
	return f, nil
}

func mapFile(path string) ([]byte, error) {
	fd, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, &CorruptError{path, "it is missing"}
	} else if err != nil {
		return nil, err
	}
	defer fd.Close()
	info, err := fd.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() < footerSize {
		return nil, &CorruptError{path, "it is cut short"}
	}
	all, err := unix.Mmap(int(fd.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	// By default a fault fetches megabytes around its page: other metrics' samples, which push
	// out pages that are needed. So every reader of more than a page asks for what it wants.
	_ = unix.Madvise(all, unix.MADV_RANDOM) // only a hint
	return all, nil
}

func (f *File) readTrailer(format string, sections int) (err error) {
	defer f.catchFault(debug.SetPanicOnFault(true), &err)
	footer := len(f.all) - footerSize
	size := binary.LittleEndian.Uint64(f.all[footer:])
	if size <= uint64(footer) {
		f.request(uint(size/pageSize), uint(footer/pageSize)+1)
	}
	if size > uint64(footer) || checksum(f.all[size:footer+8]) != binary.LittleEndian.Uint32(f.all[footer+8:]) {
		return &CorruptError{f.path, "its trailer fails its checksum"}
	}
	f.body = f.all[:size]
	d := wire.NewDecoder(f.all[size:footer])
	if got := d.String(); got != format {
		return fmt.Errorf("%s has format %q, but this program reads %q: run the version that wrote it, or empty this node's data folder so that it copies from its peers",
			f.path, got, format)
	}
	body := wire.NewDecoder(f.body)
	for range d.Count() {
		section := body.Take(int(d.Uvarint()))
		body.Take(padding(len(section)))
		f.sections = append(f.sections, section)
	}
	pages := (len(f.body) + pageSize - 1) / pageSize
	f.sums = d.Take(4 * pages)
	f.checked, f.ready = make(pageBits, pages/64+1), make(pageBits, pages/64+1)
	if d.Finish() != nil || body.Err() != nil || len(f.sections) != sections {
		return &CorruptError{f.path, "its trailer is malformed"}
	}
	return nil
}

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// padding keeps every section aligned for Cast.
func padding(size int) int { return -size & 7 }

func (f *File) Path() string { return f.path }
func (f *File) Size() int64  { return int64(len(f.all)) }

// Section returns bytes that must pass Check before they are believed.
func (f *File) Section(i int) []byte { return f.sections[i] }

// Check verifies b, a part of a section, unless that has been done before.
func (f *File) Check(b []byte) error {
	from, to := f.pagesOf(b)
	for page := from; page < to; page++ {
		if !f.ready.has(page) {
			return f.fetch(page, to, f.makeReady)
		}
	}
	return nil
}

// pagesOf returns the pages that a part of a section lies in, from one up to another.
func (f *File) pagesOf(b []byte) (from, to uint) {
	if len(b) == 0 {
		return 0, 0
	}
	start := uint(uintptr(unsafe.Pointer(unsafe.SliceData(b))) - uintptr(unsafe.Pointer(unsafe.SliceData(f.body))))
	return start / pageSize, (start+uint(len(b))-1)/pageSize + 1
}

// aheadPages is how far fetch keeps the disk ahead, at least.
const aheadPages = 64

// fetch calls visit with each of some pages, which it reads ahead.
func (f *File) fetch(from, to uint, visit func(page uint) error) error {
	for page, requested := from, from; page < to; page++ {
		if requested < min(page+aheadPages, to) {
			f.request(requested, min(page+2*aheadPages, to))
			requested = page + 2*aheadPages
		}
		if err := visit(page); err != nil {
			return err
		}
	}
	return nil
}

// makeReady is told that a page is in memory or on its way, and checks it unless it has passed before.
func (f *File) makeReady(page uint) error {
	if !f.checked.has(page) {
		return f.checkPage(page)
	}
	f.ready.set(page)
	return nil
}

func (f *File) checkPage(page uint) (err error) {
	defer f.catchFault(debug.SetPanicOnFault(true), &err)
	b := f.body[page*pageSize:]
	if checksum(b[:min(len(b), pageSize)]) != binary.LittleEndian.Uint32(f.sums[4*page:]) {
		f.checked.unset(page)
		f.ready.unset(page)
		return &CorruptError{f.path, fmt.Sprintf("the page at byte %d fails its checksum", page*pageSize)}
	}
	f.checked.set(page)
	f.ready.set(page)
	return nil
}

// catchFault, when deferred, turns the SIGBUS of a page that the disk cannot read
// into an error. It guards only checks. A page that fails after its check kills
// the process, and the next one finds it here.
func (f *File) catchFault(wasPanicking bool, err *error) {
	debug.SetPanicOnFault(wasPanicking)
	switch cause := recover().(type) {
	case nil:
	case interface{ Addr() uintptr }:
		*err = &CorruptError{f.path, "the disk cannot read it"}
	default:
		panic(cause)
	}
}

// Verify checks every page, including those that passed before.
func (f *File) Verify() error { return f.VerifyPart(0, 1) }

// VerifyPart is Verify for the ith of n equal parts of the file.
func (f *File) VerifyPart(i, n uint) error {
	pages := uint(len(f.sums) / 4)
	return f.fetch(pages*i/n, pages*(i+1)/n, f.checkPage)
}

func (f *File) Retain() { f.refs.Add(1) }

func (f *File) Release() {
	if f.refs.Add(-1) == 0 {
		unmap(f.all)
	}
}

// Allocate returns zeroed memory outside the Go heap. The collector neither
// scans it nor grows its goal by it, but has that much less of its memory limit.
func Allocate(size int) ([]byte, error) {
	b, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("allocate %d bytes: %w", size, err)
	}
	// A page that is read before it is written faults twice, the second time
	// interrupting every core that runs this process.
	for i := 0; i < size; i += os.Getpagesize() {
		b[i] = 0
	}
	moveMemoryLimit(-size)
	return b, nil
}

// Free gives back what Allocate returned.
func Free(b []byte) {
	unmap(b)
	moveMemoryLimit(len(b))
}

var memoryLimit sync.Mutex

func moveMemoryLimit(by int) {
	memoryLimit.Lock()
	defer memoryLimit.Unlock()
	if limit := debug.SetMemoryLimit(-1); limit < math.MaxInt64 { // or there is none
		debug.SetMemoryLimit(max(limit+int64(by), 0))
	}
}

func unmap(b []byte) {
	if err := unix.Munmap(b); err != nil {
		panic(err) // b was not mapped
	}
}

// Cast views a slice of pointer-free values as another, in the machine's byte order.
func Cast[To, From any](s []From) []To {
	var (
		from From
		to   To
	)
	n := uintptr(len(s)) * unsafe.Sizeof(from) / unsafe.Sizeof(to)
	if n == 0 {
		return nil
	}
	return unsafe.Slice((*To)(unsafe.Pointer(&s[0])), n)
}

// Package mapped writes immutable files and reads them back through mmap.
//
// No mapped byte is believed: a read uses copies, which are verified after they are made (lease.go). A file is a list
// of sections, checksummed sector by sector, so a reader verifies only what it touches.
// ../FORMAT.md draws the bytes.
package mapped

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"iter"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

const (
	pageSize   = 16 << 10 // is fetched from the disk as one
	sectorSize = 1 << 10  // is the least that can be verified. A read of a few bytes pays for all of it
	runSize    = 8 << 10  // is the most that is verified as one. Up to this size the checksum finds any three wrong bits
	slack      = 64       // zero bytes after the last section, so that decoders may load past their data
	footerSize = 12       // the body's length and the trailer's checksum

	mostListBytes = 512 // of the format and the list of sections
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A CorruptError reports a file that is not what was written. The remedy is a
// copy from another replica.
type CorruptError struct{ Path, Reason string }

func (e *CorruptError) Error() string { return fmt.Sprintf("%s is corrupt: %s", e.Path, e.Reason) }

// A File is an open, immutable file. It stays mapped, even if it is removed,
// until its last reference is released, unless it is made Idle.
type File struct {
	path, format string
	serial       uint64 // unique in the process
	salt         uint32
	size         int64
	ready        pageBits     // believed to be in memory
	evictions    atomic.Int64 // as of the last Doubt
	refs         atomic.Int32
	remote       *remote // nil unless it is a stub

	// The rest changes only under mu, while there are no users.
	mu       sync.Mutex
	users    int
	all      []byte // nil while it is not mapped
	body     []byte
	sections [][]byte
	sums     []byte // for each sector, the checksum of the body through its end. So any run of sectors is verified at once

	pieceSums []uint64 // of a stub's first section
}

var serials atomic.Uint64

// Open maps a file that was written with the given format and that many
// sections. The caller holds the one reference.
func Open(path, format string, sections int) (*File, error) {
	f := &File{path: path, format: format, serial: serials.Add(1), salt: Salt(path), sections: make([][]byte, sections)}
	if isStubName(path) {
		f.format += stubFormat
	}
	if err := f.Keep(); err != nil {
		return nil, err
	}
	f.Retain()
	return f, nil
}

func mapFile(path string) ([]byte, error) {
	fd, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, &CorruptError{path, "it is missing"}
	} else if errors.Is(err, unix.EIO) {
		return nil, &CorruptError{path, "the disk cannot read it"}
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

func (f *File) readTrailer() (err error) {
	defer Catch(debug.SetPanicOnFault(true), &err)
	footer := len(f.all) - footerSize
	size := binary.LittleEndian.Uint64(f.all[footer:])
	if size <= uint64(footer) {
		f.request(uint(size/pageSize), uint(footer/pageSize)+1)
	}
	// The list of sections is parsed from a copy, which cannot change after its check.
	var list []byte
	if size <= uint64(footer) {
		list = slices.Clone(f.all[size:min(int(size)+mostListBytes, footer)])
	}
	if list == nil || crc32.Update(trailerChecksum(list), castagnoli, f.all[int(size)+len(list):footer+8]) != binary.LittleEndian.Uint32(f.all[footer+8:]) {
		return &CorruptError{f.path, "its trailer fails its checksum"}
	}
	f.body = f.all[:size]
	d := wire.NewDecoder(list)
	if got := d.String(); got != f.format {
		return fmt.Errorf("%s has format %q, but this program reads %q: run the version that wrote it, or empty this node's data folder so that it copies from its peers",
			f.path, got, f.format)
	}
	body := wire.NewDecoder(f.body)
	count := d.Count()
	for i := range min(count, len(f.sections)) {
		f.sections[i] = body.Take(int(d.Uvarint()))
		body.Take(padding(len(f.sections[i])))
	}
	f.sums = f.all[int(size)+len(list)-len(d.B) : footer]
	if d.Err() != nil || len(f.sums) != 4*int(f.sectors()) || body.Err() != nil || count != len(f.sections) {
		return &CorruptError{f.path, "its trailer is malformed"}
	}
	if isStubName(f.path) {
		return f.openStub()
	}
	return nil
}

func trailerChecksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// extendSum takes the checksum of the body up to b. It is of the kind that Go computes with vector instructions.
func extendSum(sum uint32, b []byte) uint32 { return crc32.Update(sum, crc32.IEEETable, b) }

// copyAndSumPlain copies src to the start of dst, and extends a checksum by the copy.
func copyAndSumPlain(dst, src []byte, sum uint32) uint32 {
	return extendSum(sum, dst[:copy(dst[:len(src)], src)])
}

// Salt stands for a file's name, up to its first dot. It is XORed into every checksum of the body, so
// the bytes of one file, however sound, never pass for another's.
func Salt(path string) uint32 {
	name, _, _ := strings.Cut(filepath.Base(path), ".")
	return crc32.ChecksumIEEE([]byte(name))
}

// padding keeps every section aligned for Cast.
func padding(size int) int { return -size & 7 }

func (f *File) Path() string { return f.path }
func (f *File) Size() int64  { return f.size }

// Serial is unique in the process.
func (f *File) Serial() uint64 { return f.serial }

// Section returns bytes that are not to be believed: see Lease.
func (f *File) Section(i int) []byte { return f.sections[i] }

// offset returns where a part of a section begins in the body.
func (f *File) offset(b []byte) uint {
	if f.isRemote(b) {
		return uint(addressOf(b) - addressOf(f.remote.data))
	}
	return uint(addressOf(b) - addressOf(f.body))
}

// pagesOf returns the pages that a part of a section lies in, from one up to another.
func (f *File) pagesOf(b []byte) (from, to uint) {
	if len(b) == 0 || f.isRemote(b) {
		return 0, 0
	}
	start := f.offset(b)
	return start / pageSize, (start+uint(len(b))-1)/pageSize + 1
}

// aheadPages is how far fetch keeps the disk ahead, at least.
const aheadPages = 64

// fetch yields some sectors, in runs from one up to another. It reads them ahead, from the first that is
// not believed to be in memory, or from the very first if they are cold.
func (f *File) fetch(from, to uint, cold bool) iter.Seq2[uint, uint] {
	const sectors, runSectors = pageSize / sectorSize, runSize / sectorSize
	return func(yield func(uint, uint) bool) {
		end, requested := (to+sectors-1)/sectors, uint(0)
		for sector := from; sector < to; {
			page := sector / sectors
			if !f.ready.has(page) {
				cold = true
				f.ready.set(page)
			}
			if cold && requested < min(page+aheadPages, end) {
				f.request(max(requested, page), min(page+2*aheadPages, end))
				requested = page + 2*aheadPages
			}
			next := min((sector/runSectors+1)*runSectors, to)
			if !yield(sector, next) {
				return
			}
			sector = next
		}
	}
}

func (f *File) sectors() uint { return uint(len(f.body)+sectorSize-1) / sectorSize }

// run returns the sectors from one up to another, in place.
func (f *File) run(from, to uint) []byte {
	return f.body[from*sectorSize : min(to*sectorSize, uint(len(f.body)))]
}

// sumBefore returns the checksum of the body up to a sector.
func (f *File) sumBefore(sector uint) uint32 {
	if sector == 0 {
		return 0
	}
	return binary.LittleEndian.Uint32(f.sums[4*(sector-1):]) ^ f.salt
}

// copyRun copies the sectors from one up to another, verifies the copy, and returns its size. It panics on damage, for Catch.
func (f *File) copyRun(dst []byte, from, to uint) int {
	before, after := f.sumBefore(from), f.sumBefore(to)
	run := f.run(from, to)
	if copyAndSum(dst, run, before) != after {
		panic(f.damageIn(from, to))
	}
	return len(run)
}

func (f *File) damageIn(from, to uint) *CorruptError {
	return &CorruptError{f.path, fmt.Sprintf("the run of %d bytes at byte %d fails its checksum", len(f.run(from, to)), from*sectorSize)}
}

// Verify checks every sector.
func (f *File) Verify() error { return f.VerifyPart(0, 1) }

// VerifyPart is Verify for the ith of n equal parts of the file.
func (f *File) VerifyPart(i, n uint) error {
	if err := f.Keep(); err != nil {
		return err
	}
	defer f.Idle()
	return f.verify(f.sectors()*i/n, f.sectors()*(i+1)/n)
}

// VerifySection is Verify for one section.
func (f *File) VerifySection(i int) error {
	if len(f.sections[i]) == 0 {
		return nil
	}
	at := f.offset(f.sections[i])
	return f.verify(at/sectorSize, (at+uint(len(f.sections[i]))-1)/sectorSize+1)
}

func (f *File) verify(from, to uint) (err error) {
	defer Catch(debug.SetPanicOnFault(true), &err)
	for from, to := range f.fetch(from, to, true) {
		for sector := from; sector < to; sector++ { // one by one, so that each checksum is verified too
			if extendSum(f.sumBefore(sector), f.run(sector, sector+1)) != f.sumBefore(sector+1) {
				return f.damageIn(sector, sector+1)
			}
		}
	}
	return nil
}

func (f *File) Retain() { f.refs.Add(1) }

func (f *File) Release() {
	if f.refs.Add(-1) == 0 {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.unload()
	}
}

// Allocate returns zeroed memory outside the Go heap. The collector neither
// scans it nor grows its goal by it, but has that much less of its memory limit.
func Allocate(size int) ([]byte, error) {
	b, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("allocate %d bytes: %w", size, err)
	}
	if size >= HugePage {
		PreferHugePages(b)
	}
	// A page that is read before it is written faults twice, the second time
	// interrupting every core that runs this process.
	for i := 0; i < size; i += os.Getpagesize() {
		b[i] = 0
	}
	moveMemoryLimit(-size)
	return b, nil
}

// HugePage is the size of the pages that Allocate asks for, where they fit.
const HugePage = 2 << 20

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

package mapped

import (
	"cmp"
	"math/bits"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

// An Audit vouches for the bytes that one read takes from some files, in place.
//
// The kernel may drop a page at any time and fetch it again, so no check lasts. An Audit verifies
// each sector before the read first uses it, so that no decoder meets garbage, and Settle verifies it
// again, so that a change in between is noticed before the read's result is believed.
//
// The zero value is ready. It is safe for concurrent use.
type Audit struct {
	mu      sync.Mutex
	uses    []*Use
	failed  atomic.Pointer[error]
	lenders []*Audit    // see Borrow
	lent    atomic.Bool // since it was last verified for a borrower
}

// A Use is the part of an Audit that is about one file.
type Use struct {
	audit *Audit
	file  *File
	base  uintptr
	used  []atomic.Pointer[sectorBits] // made on demand, since most reads touch little of a file
}

const sectorsInBits = 4096

type sectorBits [sectorsInBits / 64]atomic.Uint64

// Use adds a file, which must stay open until Close has returned. It panics if the file cannot be mapped, so it must be called under Catch.
func (a *Audit) Use(f *File) *Use {
	if err := f.keepForRead(); err != nil {
		failure := err
		a.failed.CompareAndSwap(nil, &failure)
		panic(mapError{err})
	}
	u := &Use{a, f, addressOf(f.body), make([]atomic.Pointer[sectorBits], f.sectors()/sectorsInBits+1)}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.uses = append(a.uses, u)
	return u
}

// Borrow says that the read has taken results from another, which may end later. Settle then vouches for those too.
func (a *Audit) Borrow(from *Audit) {
	if from == a {
		return
	}
	from.lent.Store(true)
	a.mu.Lock()
	defer a.mu.Unlock()
	if !slices.Contains(a.lenders, from) {
		a.lenders = append(a.lenders, from)
	}
}

// Settle returns nil if all that was read so far was sound. The read may then go on, but must
// ask anew for whatever it reads in place.
func (a *Audit) Settle() error {
	a.mu.Lock()
	err, lenders := a.verify(true), a.lenders
	a.lenders = nil
	a.mu.Unlock()
	for _, lender := range lenders {
		if failure := lender.verifyForBorrower(); failure != nil {
			a.failed.CompareAndSwap(nil, &failure)
			err = cmp.Or(err, failure)
		}
	}
	return err
}

// verifyForBorrower forgets no sector, since the read may be using it.
func (a *Audit) verifyForBorrower() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.lent.Swap(false) {
		return a.verify(false)
	}
	return a.err()
}

// verify is called with a.mu held.
func (a *Audit) verify(forget bool) error {
	for _, u := range a.uses {
		if err := u.verify(forget); err != nil {
			a.failed.CompareAndSwap(nil, &err)
		}
	}
	return a.err()
}

func (a *Audit) err() error {
	if err := a.failed.Load(); err != nil {
		return *err
	}
	return nil
}

// Close is Settle, and ends the read.
func (a *Audit) Close() error {
	err := a.Settle()
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, u := range a.uses {
		u.file.Idle()
	}
	a.uses = nil
	return err
}

func (u *Use) verify(forget bool) (err error) {
	defer Catch(debug.SetPanicOnFault(true), &err)
	for i := range u.used {
		used := u.used[i].Load()
		for w := 0; used != nil && w < len(used); w++ {
			word := used[w].Load()
			if forget && word != 0 {
				word = used[w].Swap(0)
			}
			for ; word != 0; word &= word - 1 {
				u.file.verifySector(uint(i*sectorsInBits + w*64 + bits.TrailingZeros64(word)))
			}
		}
	}
	return nil
}

// Check verifies b, a part of a section, unless this read has done so.
func (u *Use) Check(b []byte) error {
	if len(b) == 0 {
		return nil
	}
	at := uint(addressOf(b) - u.base)
	for sector, end := at/sectorSize, (at+uint(len(b))-1)/sectorSize+1; sector < end; sector++ {
		if !u.has(sector) {
			if err := u.begin(sector, end); err != nil {
				failure := err
				u.audit.failed.CompareAndSwap(nil, &failure)
				return err
			}
			break
		}
	}
	return nil
}

func (u *Use) has(sector uint) bool {
	used := u.used[sector/sectorsInBits].Load()
	return used != nil && used[sector%sectorsInBits/64].Load()>>(sector%64)&1 != 0
}

// begin verifies those of some sectors that are new to the read.
func (u *Use) begin(from, to uint) (err error) {
	defer Catch(debug.SetPanicOnFault(true), &err)
	for sector := range u.file.fetch(from, to, false) {
		if u.has(sector) {
			continue
		}
		u.file.verifySector(sector)
		used := &u.used[sector/sectorsInBits]
		if used.Load() == nil {
			used.CompareAndSwap(nil, new(sectorBits))
		}
		used.Load()[sector%sectorsInBits/64].Or(1 << (sector % 64))
	}
	return nil
}

// need is Check for callers that have no error to return: it panics, for Catch.
func (u *Use) need(p unsafe.Pointer, size uintptr) {
	if at := uint(uintptr(p) - u.base); at%sectorSize+uint(size) <= sectorSize && u.has(at/sectorSize) {
		return
	}
	if err := u.Check(unsafe.Slice((*byte)(p), size)); err != nil {
		panic(err)
	}
}

// An Array is a section as a list of values that hold no pointers. It gives out none that its
// Audit has not verified. Its methods panic on damage, so they must be called under Catch.
type Array[T any] struct {
	use   *Use
	items []T
}

// ArrayOf returns a section of u's file.
func ArrayOf[T any](u *Use, section int) Array[T] {
	return Array[T]{u, Cast[T](u.file.sections[section])}
}

func (a *Array[T]) Len() int { return len(a.items) }

func (a *Array[T]) At(i int) T {
	p := &a.items[i]
	a.use.need(unsafe.Pointer(p), unsafe.Sizeof(*p))
	return *p
}

// Slice returns the items from one up to another, in place.
func (a *Array[T]) Slice(from, to int) []T {
	s := a.items[from:to:to]
	if len(s) > 0 {
		a.use.need(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
	return s
}

var sectorBuffers = sync.Pool{New: func() any { return new([sectorSize]byte) }}

// Copy is copy from a part of a section of f. It verifies the very bytes that it hands over, and so needs no Audit.
// It panics on damage, so it must be called under Catch.
func Copy[T any](dst []T, f *File, src []T) int {
	n := min(len(dst), len(src))
	if n == 0 {
		return 0
	}
	buffer := sectorBuffers.Get().(*[sectorSize]byte)
	defer sectorBuffers.Put(buffer)
	rest, at := Cast[byte](dst[:n]), uint(addressOf(src)-addressOf(f.body))
	for sector := range f.fetch(at/sectorSize, (at+uint(len(rest))-1)/sectorSize+1, false) {
		copied := buffer[:copy(buffer[:], f.sector(sector))]
		f.verifyAs(sector, copied)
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
	case mapError:
		return cause.error
	case interface{ Addr() uintptr }:
		if f := fileAt(cause.Addr()); f != nil {
			return &CorruptError{f.path, "the disk cannot read it"}
		}
	}
	panic(cause)
}

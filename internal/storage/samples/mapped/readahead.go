package mapped

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A ReadAhead brings parts of files into memory before they are read. It brings nothing around
// them, except ahead of a scan: see pageRange.extend.
//
// Page faults would fetch the parts one after another, and a goroutine that waits
// for a fault keeps its processor from all others. A ReadAhead has the disk work
// on all parts at once, and waits in a system call. For parts that are believed
// to be in memory it makes no call. The zero value is ready.
type ReadAhead struct{ wanted []pageRange }

// A pageRange is the pages of a file from one up to another.
type pageRange struct {
	file     *File
	from, to uint
	cold     bool // some of it is not in the page cache
}

// Want adds b, a part of a section of f, which must stay open until Wait returns.
func (r *ReadAhead) Want(f *File, b []byte) {
	from, to := f.pagesOf(b)
	for page := from; page < to; page++ {
		if f.ready.has(page) {
			continue
		}
		last := r.wanted[max(len(r.wanted)-2, 0):] // Data and checksums come in turns.
		if n := slices.IndexFunc(last, func(e pageRange) bool { return e.file == f && e.from <= page && page <= e.to }); n >= 0 {
			last[n].to = max(last[n].to, page+1)
		} else {
			r.wanted = append(r.wanted, pageRange{file: f, from: page, to: page + 1})
		}
	}
}

// WantSectors is Want for all that a verified copy of b will read.
func (r *ReadAhead) WantSectors(f *File, b []byte) {
	if len(b) > 0 {
		_, sums := f.Sectors(b)
		r.Want(f, b)
		r.Want(f, sums)
	}
}

// Wait returns once all that is wanted is in memory. It verifies nothing.
func (r *ReadAhead) Wait() {
	if len(r.wanted) == 0 {
		return
	}
	var w wait
	waits.Store(w.renew(), nil)
	defer waits.Delete(&w)
	for i := range r.wanted {
		w.renew()
		if e := &r.wanted[i]; !e.file.findResident(e.from, e.to) {
			e.cold = true
			e.extend()
			e.file.request(e.from, e.to)
		}
	}
	for _, e := range r.wanted {
		if e.cold {
			w.renew()
			populate(e.file.pageBytes(e.from, e.to))
		}
		for page := e.from; page < e.to; page++ {
			e.file.ready.set(page)
		}
	}
	clear(r.wanted)
	r.wanted = r.wanted[:0]
}

// extend adds as many pages as are in memory just before e, up to a limit. A scan asks for a few pages at a time, in order, and each
// request costs the kernel far more than a page does. So one that has come this far gets more at once.
func (e *pageRange) extend() {
	const fewest, most = 4, 16
	f, behind := e.file, uint(0)
	for behind < min(most, e.from) && f.ready.has(e.from-1-behind) {
		behind++
	}
	for end := min(e.to+behind, f.pages()); behind >= fewest && e.to < end && !f.ready.has(e.to); {
		e.to++
	}
}

func (f *File) pages() uint { return uint(len(f.body)+pageSize-1) / pageSize }

// askedPages is how many the kernel is asked about at once, which costs little more than one.
const askedPages = 16

// findResident reports whether some pages are all in the page cache. It notes that of those around them too.
func (f *File) findResident(from, to uint) bool {
	for page := from; page < to; page++ {
		if f.ready.has(page) {
			continue
		}
		first := page / askedPages * askedPages
		found := residentPages(f.pageBytes(first, first+askedPages))
		if f.ready[first/64].Or(found << (first % 64)); found>>(page-first)&1 == 0 {
			return false
		}
	}
	return true
}

// A wait is one reader's, for the disk. It began, or was last answered, so long after began.
type wait struct{ since atomic.Int64 }

var waits sync.Map // whose keys are *wait

func (w *wait) renew() *wait {
	w.since.Store(int64(time.Since(began)))
	return w
}

// Watched returns read, made to count for LongestWait. It is for any other read of a file that holds up a query. Nil stays nil.
func Watched[T any](read func() T) func() T {
	if read == nil {
		return nil
	}
	return func() T {
		var w wait
		waits.Store(w.renew(), nil)
		defer waits.Delete(&w)
		return read()
	}
}

// LongestWait returns the longest that any reader has now been waiting for one answer from the disk.
func LongestWait() (longest time.Duration) {
	for w := range waits.Range {
		longest = max(longest, time.Since(began)-time.Duration(w.(*wait).since.Load()))
	}
	return longest
}

// requestPages is the most to ask for in one call: the kernel ignores what is beyond the disk's read-ahead.
const requestPages = 8

// request starts the disk on some pages, and does not wait for them.
func (f *File) request(from, to uint) {
	for ; from < to; from += requestPages {
		requests.Add(1)
		_ = unix.Madvise(f.pageBytes(from, min(from+requestPages, to)), unix.MADV_WILLNEED) // only a hint
	}
}

func (f *File) pageBytes(from, to uint) []byte {
	return f.all[from*pageSize : min(to*pageSize, uint(len(f.all)))]
}

// Doubt forgets which of f's pages are in memory, if there have been evictions since the last call.
func (f *File) Doubt(evictions int64) {
	if f.evictions.Load() < evictions && f.evictions.Swap(evictions) < evictions {
		for i := range f.ready {
			f.ready[i].Store(0)
		}
	}
}

// pageBits has a bit for each page of a file's body.
type pageBits []atomic.Uint64

func (b pageBits) has(page uint) bool { return b[page/64].Load()>>(page%64)&1 != 0 }
func (b pageBits) set(page uint)      { b[page/64].Or(1 << (page % 64)) }

// isReady reports whether all of b, a part of a section of f, is believed to be in memory.
func (f *File) isReady(b []byte) bool {
	for from, to := f.pagesOf(b); from < to; from = (from/64 + 1) * 64 {
		if missing := ^f.ready[from/64].Load() >> (from % 64); missing != 0 && from+uint(bits.TrailingZeros64(missing)) < to {
			return false
		}
	}
	return true
}

// Sectors returns, in place, all that a copy of b will verify, and the checksums of that. b is a part of a section of f, and not empty.
func (f *File) Sectors(b []byte) (sectors, sums []byte) {
	if f.isRemote(b) {
		return b, nil
	}
	at := f.offset(b)
	from, to := at/sectorSize, (at+uint(len(b))-1)/sectorSize+1
	return f.run(from, to), f.sums[4*(max(from, 1)-1) : 4*to]
}

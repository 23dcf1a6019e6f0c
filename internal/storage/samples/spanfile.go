package samples

import (
	"fmt"
	"math/bits"
	"runtime"
	"runtime/debug"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

const (
	spansFormat   = "fanout spans 6"
	spansSections = 3
)

// A spanFile is the spans of a checkpoint, read in place. It stays mapped for as
// long as anything points to it. The zero value comes before a DB's first checkpoint.
//
// Spans are read one at a time, and decide what the writer stores. So each has a check of its own,
// which is made on the very values that are then used.
type spanFile struct {
	*mapped.File
	pages  []savedPage
	nextID uint32
	salt   uint32

	idle   *spanFile // has the times of the pages that were not being written to; may be nil. See idlespans.go
	wasted int       // idle pages that checkpoints have written again since then

	forgetting uint64 // of the spans that it was written from
}

type savedPage struct {
	file *spanFile
	*savedSpans
	pageHeader
}

type savedSpans struct {
	times  savedTimes
	checks [pageIDs]uint32
}

type savedTimes [pageIDs]struct{ first, last int64 }

type pageHeader struct {
	base   ID
	idleAt uint32 // 1 + the place of its times in the idle file, or 0 if they are in this one
	alive  uint64
	marks  marks
}

// spanCheck changes with any one bit of its arguments.
func spanCheck(id ID, first, last int64) uint32 {
	return uint32((uint64(first)*0x9e3779b97f4a7c15 + bits.RotateLeft64(uint64(last), 32)*0xc2b2ae3d27d4eb4f + (uint64(id)+1)*0xd6e8feb86659fd93) >> 32)
}

func (p *savedPage) span(id ID) (first, last int64) {
	s := p.times[id%pageIDs]
	if p.checks[id%pageIDs] != spanCheck(id, s.first, s.last)^p.file.salt {
		panic(&CorruptError{Path: p.file.Path(), Reason: fmt.Sprintf("the span of series %d fails its check", id)})
	}
	runtime.KeepAlive(p.file)
	return s.first, s.last
}

// appendLines appends the addresses that span will read. It does not touch the file, as taking a field's address would.
func (p *savedPage) appendLines(lines []uintptr, id ID) []uintptr {
	start, n := addressOf(p.savedSpans), uintptr(id%pageIDs)
	return append(lines,
		start+unsafe.Offsetof(p.savedSpans.times)+n*unsafe.Sizeof(p.times[0]),
		start+unsafe.Offsetof(p.savedSpans.checks)+n*unsafe.Sizeof(p.checks[0]))
}

// save writes and opens a file of the spans. It leaves out the times of the pages for which idleAt
// does not return 0. It calls that once for each page, in order.
func (s *spans) save(path string, idleAt func(*spanPage) uint32) (*spanFile, error) {
	var places []uint32
	wanted := func(p *spanPage) bool {
		places = append(places, idleAt(p))
		return places[len(places)-1] == 0
	}
	err := s.writeTimes(path, wanted, func(w *mapped.Writer) {
		for base, p := range s.table.pages() {
			w.Append(mapped.Cast[byte]([]pageHeader{{base, places[0], p.alive.Load(), p.marks}}))
			places = places[1:]
		}
	})
	if err != nil {
		return nil, err
	}
	return openSpanFile(path)
}

// writeTimes writes a file with the times of the wanted pages, and then whatever addHeaders adds.
func (s *spans) writeTimes(path string, wanted func(*spanPage) bool, addHeaders func(*mapped.Writer)) (err error) {
	w := mapped.Create(path, spansFormat)
	defer func() {
		if err != nil {
			w.Abort()
		}
	}()
	defer mapped.Catch(debug.SetPanicOnFault(true), &err)
	saved, salt := make([]savedSpans, 1), mapped.Salt(path)
	for base, p := range s.table.pages() {
		if !wanted(p) {
			continue
		}
		p.copyTo((*pageTimes)(unsafe.Pointer(&saved[0].times)), base)
		for i, times := range &saved[0].times {
			saved[0].checks[i] = spanCheck(base+ID(i), times.first, times.last) ^ salt
		}
		w.Append(mapped.Cast[byte](saved))
	}
	w.EndSection(nil)
	addHeaders(w)
	w.EndSection(nil)
	w.EndSection(mapped.Cast[byte]([]uint32{s.next.Load()}))
	return w.Finish()
}

// openSpanFile returns a file whose idle pages, if it has any, are of no use until link is called.
func openSpanFile(path string) (_ *spanFile, err error) {
	file, err := mapped.Open(path, spansFormat, spansSections)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			file.Release()
		}
	}()
	if err := file.Verify(); err != nil {
		return nil, err
	}
	defer mapped.Catch(debug.SetPanicOnFault(true), &err)
	saved := mapped.Cast[savedSpans](file.Section(0))
	headers := make([]pageHeader, len(mapped.Cast[pageHeader](file.Section(1))))
	mapped.Copy(headers, file, mapped.Cast[pageHeader](file.Section(1)))
	f := &spanFile{File: file, salt: mapped.Salt(path), pages: make([]savedPage, len(headers)), nextID: mapped.Load(file, &mapped.Cast[uint32](file.Section(2))[0])}
	for i, h := range headers {
		f.pages[i].pageHeader = h
		if h.idleAt == 0 {
			f.pages[i].file, f.pages[i].savedSpans, saved = f, &saved[0], saved[1:]
		}
	}
	runtime.AddCleanup(f, (*mapped.File).Release, file)
	return f, nil
}

// spans returns spans whose times all lie in the file.
func (f *spanFile) spans() *spans {
	s := &spans{forgetting: f.forgetting}
	s.next.Store(f.nextID)
	for i := range f.pages {
		saved := &f.pages[i]
		p := s.addPage(saved.base, saved.alive, nil)
		p.saved.Store(saved)
		s.setMarks(p, saved.marks)
	}
	return s
}

// living returns spans that say only which series are alive, and so do not keep the file.
func (f *spanFile) living() *spans {
	s := &spans{forgetting: f.forgetting}
	for _, saved := range f.pages {
		s.addPage(saved.base, saved.alive, nil)
	}
	return s
}

// settle points each page at its copy in f, which ends its use of the previous file. If the page has not
// changed since it was frozen and written there, that frees its times on the heap. The writer may be at
// work meanwhile.
func (s *spans) settle(frozen *spans, f *spanFile) {
	for i := range f.pages {
		saved := &f.pages[i]
		if p := s.table.page(saved.base); p != nil {
			p.saved.Store(saved)
			p.times.CompareAndSwap(frozen.table.page(saved.base).times.Load(), nil)
		}
	}
}

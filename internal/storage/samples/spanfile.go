package samples

import (
	"runtime"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

const spansFormat = "fanout spans 3"

// A spanFile is the spans of a checkpoint, read in place. It stays mapped for as
// long as anything points to it. A reader may meet pages of the file that was
// current when its view began or of any later one, so each points to the next.
// The zero value comes before a DB's first checkpoint.
type spanFile struct {
	*mapped.File
	times   []pageTimes
	headers []pageHeader // beside times
	nextID  uint32
	next    *spanFile
}

type pageHeader struct {
	base, alive uint64
	marks       marks
}

func (s *spans) write(path string) error {
	w := mapped.Create(path, spansFormat)
	for _, p := range s.table.pages() {
		w.Append(mapped.Cast[byte](unsafe.Slice(p.times.Load(), 1)))
	}
	w.EndSection(nil)
	for base, p := range s.table.pages() {
		w.Append(mapped.Cast[byte]([]pageHeader{{uint64(base), p.alive.Load(), p.marks}}))
	}
	w.EndSection(nil)
	w.EndSection(mapped.Cast[byte]([]uint32{s.next.Load()}))
	return w.Finish()
}

func openSpanFile(path string) (*spanFile, error) {
	file, err := mapped.Open(path, spansFormat, 3)
	if err != nil {
		return nil, err
	}
	if err := file.Verify(); err != nil {
		file.Release()
		return nil, err
	}
	f := &spanFile{File: file, times: mapped.Cast[pageTimes](file.Section(0)), headers: mapped.Cast[pageHeader](file.Section(1))}
	f.nextID = mapped.Cast[uint32](file.Section(2))[0]
	runtime.AddCleanup(f, (*mapped.File).Release, file)
	return f, nil
}

func (f *spanFile) verify() error {
	if f.File == nil {
		return nil
	}
	return f.Verify()
}

// spans returns spans whose times all lie in the file.
func (f *spanFile) spans() *spans {
	s := new(spans)
	s.next.Store(f.nextID)
	for i, h := range f.headers {
		s.setMarks(s.addPage(ID(h.base), h.alive, &f.times[i]), h.marks)
	}
	return s
}

// settle points a page at its copy in f, if the page has not changed since it was frozen and written
// there. That frees the page's times on the heap, or ends its use of the previous file. The writer may
// be at work meanwhile.
func (s *spans) settle(frozen *spans, before, f *spanFile) {
	before.next = f
	for i, h := range f.headers {
		if p := s.table.page(ID(h.base)); p != nil {
			if times := p.times.Load(); times == frozen.table.page(ID(h.base)).times.Load() || before.holds(times) {
				p.times.CompareAndSwap(times, &f.times[i])
			}
		}
	}
}

func (f *spanFile) holds(times *pageTimes) bool {
	offset := uintptr(unsafe.Pointer(times)) - uintptr(unsafe.Pointer(unsafe.SliceData(f.times)))
	return offset < uintptr(len(f.times))*unsafe.Sizeof(*times)
}

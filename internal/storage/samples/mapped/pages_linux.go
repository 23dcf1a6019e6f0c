package mapped

import (
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// populate waits for b to be read, and maps all of it. If it cannot, page faults will.
func populate(b []byte) { _ = unix.Madvise(b, unix.MADV_POPULATE_READ) }

func preferHugePages(b []byte) { _ = unix.Madvise(b, unix.MADV_HUGEPAGE) } // only a hint

// resident reports whether all of b is in the page cache. Asking is far cheaper than to populate what is there.
func resident(b []byte) bool {
	var pages [256]byte
	for part := range slices.Chunk(b, len(pages)*os.Getpagesize()) {
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&part[0])), uintptr(len(part)), uintptr(unsafe.Pointer(&pages[0])))
		if errno != 0 || slices.ContainsFunc(pages[:(len(part)-1)/os.Getpagesize()+1], func(page byte) bool { return page&1 == 0 }) {
			return false
		}
	}
	return true
}

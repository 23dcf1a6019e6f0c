package mapped

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// populate waits for b to be read, and maps all of it. If it cannot, page faults will.
func populate(b []byte) { _ = unix.Madvise(b, unix.MADV_POPULATE_READ) }

// PreferHugePages is for memory that is read at random.
func PreferHugePages(b []byte) { _ = unix.Madvise(b, unix.MADV_HUGEPAGE) } // only a hint

// residentPages returns a bit for each of up to askedPages that is all in the page cache. Asking is far cheaper than to populate what is there.
func residentPages(b []byte) uint64 {
	var small [askedPages * pageSize / 4096]byte
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), uintptr(unsafe.Pointer(&small[0]))); errno != 0 {
		return 0
	}
	found := uint64(1)<<((len(b)+pageSize-1)/pageSize) - 1
	for at := 0; at < len(b); at += min(os.Getpagesize(), pageSize) {
		found &^= uint64(^small[at/os.Getpagesize()]&1) << (at / pageSize)
	}
	return found
}

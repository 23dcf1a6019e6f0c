package hugepages

import (
	"bytes"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const smallPage = 4 << 10 // With any other, huge pages have another size too.

func enabled() bool {
	mode, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return err == nil && !bytes.Contains(mode, []byte("[never]")) && os.Getpagesize() == smallPage
}

func residenceOf(start uintptr) residence {
	var pages [size / smallPage]byte
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, start, size, uintptr(unsafe.Pointer(&pages))); errno != 0 {
		return unmapped
	}
	if slices.ContainsFunc(pages[:], func(page byte) bool { return page&1 == 0 }) {
		return partial
	}
	return whole
}

// collapse does nothing to what is a huge page already. It fails before Linux 6.1, and if the kernel can free no huge page.
func collapse(start, bytes uintptr) error {
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, start, bytes, unix.MADV_COLLAPSE); errno != 0 && errno != unix.EAGAIN {
		return errno
	}
	return nil
}

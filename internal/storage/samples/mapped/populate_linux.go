package mapped

import "golang.org/x/sys/unix"

// populate waits for b to be read, and maps all of it. If it cannot, page faults will.
func populate(b []byte) { _ = unix.Madvise(b, unix.MADV_POPULATE_READ) }

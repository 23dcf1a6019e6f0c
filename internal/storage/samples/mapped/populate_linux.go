package mapped

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// populate waits for b to be read, and maps all of it. If it cannot, page faults will.
func populate(b []byte) { _ = unix.Madvise(b, unix.MADV_POPULATE_READ) }

// readHugePage brings one aligned huge page of a file into the page cache, if it can. It needs a
// mapping of its own, since the advice would make every fault in the file's mapping read as much.
func readHugePage(path string, offset int64) {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return // a compaction may have removed it
	}
	defer unix.Close(fd)
	b, err := unix.Mmap(fd, offset, hugePageSize, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return
	}
	defer unmap(b)
	if unix.Madvise(b, unix.MADV_RANDOM) == nil && unix.Madvise(b, unix.MADV_HUGEPAGE) == nil {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		before := majorFaults(unix.RUSAGE_THREAD)
		populate(b[:1])
		ownFaults.Add(majorFaults(unix.RUSAGE_THREAD) - before)
	}
}

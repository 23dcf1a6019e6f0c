package fsync

import (
	"os"

	"golang.org/x/sys/unix"
)

// Uncache has the next reads of f come from the disk, unless the bytes still wait to be written there.
//
// When a sync fails, Linux keeps the pages and counts them as written. So they can still be read, even by
// the next process, and a later sync succeeds without them.
func Uncache(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) } // it fails only where there is no cache

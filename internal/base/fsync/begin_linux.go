package fsync

import (
	"os"

	"golang.org/x/sys/unix"
)

// Begin starts to write some bytes of f to the disk, and does not wait. The sync that must follow reports any failure.
func Begin(f *os.File, offset, bytes int64) {
	_ = unix.SyncFileRange(int(f.Fd()), offset, bytes, unix.SYNC_FILE_RANGE_WRITE)
}

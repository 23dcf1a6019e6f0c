// Package fdtable grows the process's table of file descriptors before it is needed.
//
// Linux doubles the table whenever it is full. In a process with threads, each doubling waits for an RCU grace period,
// which takes tens of milliseconds, and no connection is made or accepted meanwhile. See journal 349.
package fdtable

import (
	"os"

	"golang.org/x/sys/unix"
)

// size takes 130 KiB of the kernel's memory.
const size = 16 << 10

// Grow makes room for thousands of connections. If it cannot, the table grows later as usual.
func Grow() {
	var files unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &files) != nil {
		return
	}
	null, err := os.Open(os.DevNull)
	if err != nil {
		return
	}
	defer null.Close()
	if last, err := unix.FcntlInt(null.Fd(), unix.F_DUPFD_CLOEXEC, int(min(files.Cur, size))-1); err == nil {
		unix.Close(last)
	}
}

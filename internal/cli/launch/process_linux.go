package launch

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// SIGKILL, because it is the one signal that also ends a paused process.
func dieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

// withTimerSlack has the children that start forks inherit a timer slack. The caller is locked to its thread.
func withTimerSlack(slack time.Duration, start func() error) error {
	// If these fail, the child only runs less thriftily. A slack of 0 is the thread's default.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }()
	return start()
}

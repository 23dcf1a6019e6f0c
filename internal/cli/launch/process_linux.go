package launch

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// SIGKILL, because it is the one signal that also ends a paused process.
func dieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

// adopt gives the caller's thread these manners, which its children inherit. If that fails, they only run less thriftily.
func (m manners) adopt() {
	if m.timerSlack > 0 {
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(m.timerSlack), 0, 0, 0)
	}
	const zero = 20 // Linux's call returns this less the niceness.
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err == nil && m.niceness > 0 {
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, zero-priority+m.niceness)
	}
}

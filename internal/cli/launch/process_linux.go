package launch

import "syscall"

// SIGKILL, because it is the one signal that also ends a paused process.
func dieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

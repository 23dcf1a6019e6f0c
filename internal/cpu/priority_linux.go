package cpu

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// niceness gives a thread a ninth of an ordinary one's share. With less, it
// would hold up the garbage collector and whoever wants a lock that it holds.
const niceness = 10

// lowerPriority ties the goroutine to its thread for good. Only root could
// raise the priority again, so the runtime ends the thread with the goroutine.
func lowerPriority() {
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), niceness) // It is only a courtesy.
}

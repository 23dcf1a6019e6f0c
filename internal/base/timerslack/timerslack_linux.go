package timerslack

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// raisedVariable is set for the second start of a program, so that there is never a third.
const raisedVariable = "FANOUT_TIMER_SLACK_RAISED"

// Raise gives all of this process's threads at least the Usual slack. A thread has the slack of the one that made it, and
// the runtime has made some already. So Raise starts the program again in the same process, and returns only if it need not or cannot.
//
// Call it from an init function. Those run on the first thread, which alone has the signal that a process gets when its parent dies.
func Raise() {
	program, err := os.Executable()
	if err != nil || os.Getenv(raisedVariable) != "" || current() >= Usual {
		return
	}
	_ = passOn(Usual, func() error { return unix.Exec(program, os.Args, append(os.Environ(), raisedVariable+"=1")) }) // It only runs less thriftily.
}

func current() time.Duration {
	slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // 0 if the kernel does not say
	return time.Duration(slack)
}

// passOn has the programs that start runs inherit a slack. The caller is locked to its thread.
func passOn(slack time.Duration, start func() error) error {
	// If these fail, the program only runs less thriftily.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }()
	return start()
}

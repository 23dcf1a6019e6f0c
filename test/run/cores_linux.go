package main

import (
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

var startedOn = func() (set unix.CPUSet) {
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		panic(err)
	}
	return set
}()

// usableCores heeds both this process's affinity and its cgroup's quota.
func usableCores() (cores []int) {
	for core := 0; len(cores) < min(startedOn.Count(), runtime.GOMAXPROCS(0)); core++ {
		if startedOn.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// runOn keeps a command and its children to some cores. A child inherits them from the thread that starts it.
// That thread is never unlocked, so it ends with the calling goroutine.
func runOn(cores []int, cmd *exec.Cmd) error {
	runtime.LockOSThread()
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		return err
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd.Run()
}

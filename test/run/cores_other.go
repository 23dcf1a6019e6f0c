//go:build !linux

package main

import (
	"os/exec"
	"runtime"
)

func usableCores() []int { return make([]int, runtime.GOMAXPROCS(0)) }

func runOn(_ []int, cmd *exec.Cmd) error { return cmd.Run() }

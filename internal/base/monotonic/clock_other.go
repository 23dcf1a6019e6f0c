//go:build !linux

package monotonic

import "golang.org/x/sys/unix"

const bootClock = unix.CLOCK_MONOTONIC // which on macOS runs through sleep

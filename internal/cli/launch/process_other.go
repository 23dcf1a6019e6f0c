//go:build !linux

package launch

import (
	"syscall"
	"time"
)

// Only Linux can tie a child to its parent. Elsewhere an orphan keeps the lock
// on its data folder, and the next `fanout up` says so.
func dieWithParent() *syscall.SysProcAttr { return nil }

func withTimerSlack(_ time.Duration, start func() error) error { return start() }

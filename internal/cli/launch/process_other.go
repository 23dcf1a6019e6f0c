//go:build !linux

package launch

import "syscall"

// Only Linux can tie a child to its parent. Elsewhere an orphan keeps the lock
// on its data folder, and the next `fanout up` says so.
func dieWithParent() *syscall.SysProcAttr { return nil }

func (manners) adopt() {}

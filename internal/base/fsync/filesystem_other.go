//go:build !linux

package fsync

import "golang.org/x/sys/unix"

// fileSystem syncs every file system, since only Linux can sync one.
func fileSystem(string) error { return unix.Sync() }

//go:build !linux

package fsync

import "os"

// Uncache is needed only on Linux.
func Uncache(*os.File) {}

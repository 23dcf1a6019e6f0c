//go:build !linux

package fsync

import "os"

// Begin is only a hint, which only Linux takes.
func Begin(*os.File, int64, int64) {}

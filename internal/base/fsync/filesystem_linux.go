package fsync

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// fileSystem syncs the whole file system that holds path.
func fileSystem(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(f.Fd())), f.Close())
}

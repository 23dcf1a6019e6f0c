// Package fsync makes a file or a folder durable by its name.
//
// A new, renamed or removed file survives a power cut only once its folder is
// synced too.
package fsync

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Path returns once all that has been written to a file or folder is on disk.
func Path(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Entry returns once a folder's name is on disk, in its parent.
func Entry(dir string) error {
	err := Path(dir + "/..")
	if errors.Is(err, fs.ErrPermission) { // A parent may let its users enter it, and not open it.
		return fileSystem(dir)
	}
	return err
}

// MkdirAll is os.MkdirAll, and makes each folder that it adds survive a power cut.
func MkdirAll(dir string, perm fs.FileMode) error {
	var missing []string
	for d := filepath.Clean(dir); d != filepath.Dir(d); d = filepath.Dir(d) {
		if _, err := os.Stat(d); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		missing = append(missing, d)
	}
	if err := os.MkdirAll(dir, perm); err != nil {
		return err
	}
	for _, d := range missing {
		if err := Entry(d); err != nil {
			return err
		}
	}
	return nil
}

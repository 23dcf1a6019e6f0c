// Package fsync makes a file or a folder durable by its name.
//
// A new, renamed or removed file survives a power cut only once its folder is
// synced too.
package fsync

import (
	"errors"
	"os"
)

// Path returns once all that has been written to a file or folder is on disk.
func Path(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

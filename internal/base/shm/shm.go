// Package shm gives each data folder one file in shared memory, which outlives the node's process, and not its machine's next boot.
//
// The file is named after the folder's path, and only the node's own user can write it. Its contents must begin
// with that path, as a wire string, so that it can be deleted once the folder is gone.
package shm

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// DefaultDir is in memory on Linux.
const DefaultDir = "/dev/shm"

const suffix = ".marks"

// Open returns the file for the absolute path of a folder, in the directory shared. It also deletes the files of folders that are gone.
func Open(shared, folder string) (*os.File, error) {
	dir, err := privateDir(shared)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	sweep(dir)
	return dir.OpenFile(nameFor(folder), os.O_RDWR|os.O_CREATE, 0o600)
}

// Forget deletes the file of a folder whose node is not running, as a reboot would.
func Forget(shared, folder string) error {
	dir, err := privateDir(shared)
	if err != nil {
		return nil // Open finds no file there either.
	}
	defer dir.Close()
	return dir.RemoveAll(nameFor(folder))
}

func nameFor(folder string) string {
	return fmt.Sprintf("%x%s", sha256.Sum256([]byte(folder)), suffix)
}

// privateDir opens this user's directory of marks, unless another user could have written in it.
func privateDir(shared string) (*os.Root, error) {
	path := filepath.Join(shared, fmt.Sprint("fanout-marks-", os.Geteuid()))
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	named, err := os.Lstat(path)
	if err != nil {
		return nil, err
	}
	errForeign := fmt.Errorf("%s is not a directory that only this user can write: remove it", path)
	if !named.IsDir() || named.Mode().Perm()&0o022 != 0 || int(named.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return nil, errForeign
	}
	dir, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	if opened, err := dir.Stat("."); err != nil || !os.SameFile(named, opened) {
		return nil, errors.Join(errForeign, dir.Close())
	}
	return dir, nil
}

// sweep deletes the files of folders that no longer exist. What it fails to delete is left for the next start.
func sweep(dir *os.Root) {
	names, _ := fs.Glob(dir.FS(), "*"+suffix)
	for _, name := range names {
		saved, _ := dir.ReadFile(name)
		d := wire.NewDecoder(saved)
		if _, err := os.Stat(d.String()); d.Err() == nil && errors.Is(err, fs.ErrNotExist) {
			_ = dir.Remove(name)
		}
	}
}

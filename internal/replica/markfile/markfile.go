// Package markfile keeps a store's marks in shared memory, where they outlive its process and are no part of its data folder.
//
// What Open returns is the last that was saved for this very folder on this machine, or nothing. The file names the folder by
// its path and inode, so a copy of the folder has no marks. The folder names the file by a random token, so a folder that has
// been in use on another machine has none either. Only the store's own user can write the file.
package markfile

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

const (
	suffix    = ".marks"
	tokenFile = "marks-token"
)

// A File holds the marks of one folder. The caller must have that folder to itself.
//
// Its bytes are the folder's path, the folder's inode, the token, the marks, and a checksum of all those.
type File struct {
	file   *os.File
	header []byte // the bytes before the marks
	token  string // that Claim has yet to put in the folder, if any
}

// Open returns the file for a folder, and the marks in it. shared is a directory in memory, such as /dev/shm.
// Open also deletes the files of folders that are gone. It changes nothing in the folder.
func Open(shared, folder string) (_ *File, marks []byte, err error) {
	dir, err := privateDir(shared)
	if err != nil {
		return nil, nil, err
	}
	defer dir.Close()
	sweep(dir)
	if folder, err = filepath.Abs(folder); err != nil {
		return nil, nil, err
	}
	info, err := os.Stat(folder)
	if err != nil {
		return nil, nil, err
	}
	header := func(token string) []byte {
		var e wire.Encoder
		e.String(folder)
		e.Uint64(info.Sys().(*syscall.Stat_t).Ino)
		e.String(token)
		return e.B
	}
	name := fmt.Sprintf("%x%s", sha256.Sum256([]byte(folder)), suffix)
	saved, _ := dir.ReadFile(name) // Without either of these, there are no marks.
	token, _ := os.ReadFile(filepath.Join(folder, tokenFile))
	f := &File{header: header(string(token))}
	if marks = f.decode(saved); marks == nil {
		f.token = rand.Text()
		f.header = header(f.token)
	}
	if f.file, err = dir.OpenFile(name, os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
		return nil, nil, err
	}
	if err := f.write(marks); err != nil {
		return nil, nil, errors.Join(err, f.Close(), dir.Remove(name))
	}
	return f, marks, nil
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

// Claim has a folder name f as its file, so that no marks on another machine pass for it again. f is nil if the store
// keeps no marks.
func Claim(folder string, f *File) error {
	if f != nil && f.token == "" {
		return nil
	}
	path := filepath.Join(folder, tokenFile)
	err := os.RemoveAll(path) // first, since that works on a full disk
	if err == nil && f != nil {
		err = os.WriteFile(path, []byte(f.token), 0o644) // It needs no sync, since a power cut ends the marks too.
	}
	return errors.Join(err, fsync.Path(folder))
}

// Save replaces the marks. If it cannot, the file is left with none, and only if that fails too is there an error.
func (f *File) Save(marks []byte) error {
	if f.write(marks) == nil {
		return nil
	}
	return f.file.Truncate(int64(len(f.header)))
}

// write may leave the end of longer marks behind the checksum.
func (f *File) write(marks []byte) error {
	_, err := f.file.WriteAt(f.encode(marks), 0)
	return err
}

func (f *File) encode(marks []byte) []byte {
	e := wire.Encoder{B: bytes.Clone(f.header)}
	e.Bytes(marks)
	e.Uint64(uint64(crc32.ChecksumIEEE(e.B)))
	return e.B
}

// decode returns nil unless the bytes are whole, and have this file's header.
func (f *File) decode(saved []byte) []byte {
	marks := wire.NewDecoder(bytes.TrimPrefix(saved, f.header)).Bytes()
	if len(marks) == 0 || !bytes.HasPrefix(saved, f.encode(marks)) {
		return nil
	}
	return marks
}

func (f *File) Close() error { return f.file.Close() }

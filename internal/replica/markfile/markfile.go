// Package markfile keeps a store's marks in shared memory, where they outlive its process and are no part of its data folder.
//
// Marks are a folder's own only if they are the last that were saved for this very folder on this machine. The file names the folder by
// its path and inode, so a copy of the folder has none. The folder names the file by a random token, so a folder that has
// been in use on another machine has none either. Only the store's own user can write the file.
package markfile

import (
	"bytes"
	"crypto/rand"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/shm"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

const tokenFile = "marks-token"

// A File holds the marks of one folder. The caller must have that folder to itself.
//
// Its bytes are the folder's path, the folder's inode, the token, the marks, and a checksum of all those.
type File struct {
	file   *os.File
	header []byte // the bytes before the marks
	token  string // that Claim has yet to put in the folder, if any
}

// Found is what a file held. At most one of the two is set.
type Found struct {
	Own    []byte
	Others []byte // the marks of whatever folder last ran at this path
}

// Open returns the file for a folder, and the marks in it. shared is a directory in memory.
// Open also deletes the files of folders that are gone. It changes nothing in the folder.
func Open(shared, folder string) (*File, Found, error) {
	folder, err := filepath.Abs(folder)
	if err != nil {
		return nil, Found{}, err
	}
	info, err := os.Stat(folder)
	if err != nil {
		return nil, Found{}, err
	}
	header := func(token string) []byte {
		var e wire.Encoder
		e.String(folder)
		e.Uint64(info.Sys().(*syscall.Stat_t).Ino)
		e.String(token)
		return e.B
	}
	file, err := shm.Open(shared, folder)
	if err != nil {
		return nil, Found{}, err
	}
	saved, _ := io.ReadAll(file) // Without either of these, there are no marks.
	token, _ := os.ReadFile(filepath.Join(folder, tokenFile))
	f := &File{file: file, header: header(string(token))}
	var found Found
	if savedHeader, marks := decode(saved); bytes.Equal(savedHeader, f.header) {
		found.Own = marks
	} else {
		found.Others, f.token = marks, rand.Text()
		f.header = header(f.token)
	}
	if found.Others != nil { // They stay until the first Save, in case the store does not get that far.
		return f, found, nil
	}
	if err := f.write(found.Own); err != nil {
		return nil, Found{}, errors.Join(err, f.Close(), shm.Forget(shared, folder))
	}
	return f, found, nil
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
	_, err := f.file.WriteAt(encode(f.header, marks), 0)
	return err
}

func encode(header, marks []byte) []byte {
	e := wire.Encoder{B: bytes.Clone(header)}
	e.Bytes(marks)
	e.Uint64(uint64(crc32.ChecksumIEEE(e.B)))
	return e.B
}

// decode returns nothing unless the bytes are whole, and have marks.
func decode(saved []byte) (header, marks []byte) {
	d := wire.NewDecoder(saved)
	_, _, _ = d.String(), d.Uint64(), d.String()
	header = saved[:len(saved)-len(d.B)]
	if marks = d.Bytes(); len(marks) == 0 || !bytes.HasPrefix(saved, encode(header, marks)) {
		return nil, nil
	}
	return header, marks
}

func (f *File) Close() error { return f.file.Close() }

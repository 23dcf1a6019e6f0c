package wal

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/fanoutdb/fanout/internal/base/fsync"
)

// A Disk is the one folder that holds a log.
type Disk interface {
	List() ([]string, error)
	// Open creates the file if it is missing, and returns its size.
	Open(name string) (File, int64, error)
	Remove(name string) error
	// Sync makes creations and removals durable.
	Sync() error
}

// A Keeper is a Disk that keeps a copy of a damaged log before Open cuts it off. The damage
// may be a misread, and what follows it may be on no other disk.
type Keeper interface {
	// Keep copies every file. Of those, only the one that it is given will be written to again, after a new Open.
	Keep(changing string) error
}

// A KeptDir is a Dir that is a Keeper.
type KeptDir struct {
	Dir
	// SetAside has fill write a copy to a new place. If it fails, there is no copy.
	SetAside func(fill func(Dir) error) error
}

// Keep gives the copy the files themselves, by hard links, since it may be reading them that fails.
func (d KeptDir) Keep(changing string) error {
	names, err := d.List()
	if err != nil {
		return err
	}
	path, spare := filepath.Join(string(d.Dir), changing), string(d.Dir)+".spare"
	defer os.Remove(spare)
	if changing != "" { // first, so that a full disk does not get a copy at each start
		if err := copyFile(path, spare); err != nil {
			return err
		}
	}
	err = d.SetAside(func(to Dir) error {
		err := to.create()
		for _, name := range names {
			err = cmp.Or(err, os.Link(filepath.Join(string(d.Dir), name), filepath.Join(string(to), name)))
		}
		return err
	})
	if err != nil || changing == "" {
		return err
	}
	return cmp.Or(os.Rename(spare, path), d.Sync())
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	copied, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(copied, source)
	return cmp.Or(err, copied.Sync(), copied.Close())
}

// A File is what a log needs of one.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	Sync() error
	// Uncache drops what a failed sync has left readable: see fsync.Uncache.
	Uncache()
}

type osFile struct{ *os.File }

func (f osFile) Uncache() { fsync.Uncache(f.File) }

// closeRemoved does not wait for the kernel to free a file's blocks. That takes as long as fifty syncs, and writes would wait too (journal 358).
func closeRemoved(f File) error {
	if file, ok := f.(osFile); ok {
		go file.Close()
		return nil
	}
	return f.Close()
}

// A Dir is a Disk at a path. The folder is made when it is first written to,
// so a node can start on a full disk.
type Dir string

func (d Dir) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	return names, err
}

func (d Dir) Open(name string) (File, int64, error) {
	if err := d.create(); err != nil {
		return nil, 0, err
	}
	f, err := os.OpenFile(filepath.Join(string(d), name), os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return nil, 0, err
	}
	size, err := f.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, 0, errors.Join(err, f.Close())
	}
	return osFile{f}, size, nil
}

func (d Dir) create() error { return fsync.MkdirAll(string(d), 0o777) }

// Remove succeeds if the file is gone already. Otherwise a lost segment would keep the log from ever being cut.
func (d Dir) Remove(name string) error {
	if err := os.Remove(filepath.Join(string(d), name)); !os.IsNotExist(err) {
		return err
	}
	return nil
}

func (d Dir) Sync() error { return fsync.Path(string(d)) }

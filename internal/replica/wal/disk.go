package wal

import (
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

// A File is the part of *os.File that a log needs.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	Sync() error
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
	return f, size, nil
}

// create is os.MkdirAll, made to survive a power cut.
func (d Dir) create() error {
	if _, err := os.Stat(string(d)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := Dir(filepath.Dir(string(d)))
	if err := parent.create(); err != nil {
		return err
	}
	if err := os.MkdirAll(string(d), 0o777); err != nil {
		return err
	}
	return parent.Sync()
}

// Remove succeeds if the file is gone already. Otherwise a lost segment would keep the log from ever being cut.
func (d Dir) Remove(name string) error {
	if err := os.Remove(filepath.Join(string(d), name)); !os.IsNotExist(err) {
		return err
	}
	return nil
}

func (d Dir) Sync() error { return fsync.Path(string(d)) }

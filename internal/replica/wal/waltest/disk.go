// Package waltest is a disk in memory that fails as real ones do.
//
// Nothing survives PowerCut for certain unless it was synced.
package waltest

import (
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"

	"github.com/fanoutdb/fanout/internal/replica/wal"
)

// A Disk is a wal.Disk. Its zero value is empty and sound.
type Disk struct {
	Full     bool // writes stop half way, with ENOSPC
	FailSync bool
	FailRead bool
	Misreads int    // how many reads have failed
	OnSync   func() // called before each sync; it may panic, to crash the caller there

	files, durable map[string]*file
}

type file struct {
	disk   *Disk
	data   []byte
	synced int // bytes
}

func (d *Disk) List() ([]string, error) { return slices.Sorted(maps.Keys(d.files)), nil }

func (d *Disk) Open(name string) (wal.File, int64, error) {
	if d.files == nil {
		d.files = map[string]*file{}
	}
	if d.files[name] == nil {
		d.files[name] = &file{disk: d}
	}
	return d.files[name], int64(len(d.files[name].data)), nil
}

func (d *Disk) Remove(name string) error {
	delete(d.files, name)
	return nil
}

func (d *Disk) Sync() error {
	d.beforeSync()
	d.durable = maps.Clone(d.files)
	return nil
}

func (d *Disk) beforeSync() {
	if d.OnSync != nil {
		d.OnSync()
	}
}

// Bytes returns a file's contents, for the caller to spoil.
func (d *Disk) Bytes(name string) []byte { return d.files[name].data }

// Clone returns a backup.
func (d *Disk) Clone() *Disk {
	c := &Disk{files: map[string]*file{}}
	for name, f := range d.files {
		c.files[name] = &file{disk: c, data: slices.Clone(f.data), synced: len(f.data)}
	}
	c.durable = maps.Clone(c.files)
	return c
}

// PowerCut cuts each file's unsynced bytes short, and may leave a hole in them.
func (d *Disk) PowerCut(r *rand.Rand) {
	d.files = maps.Clone(d.durable)
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		f := d.files[name]
		kept := r.IntN(len(f.data) - f.synced + 1)
		f.data = f.data[:f.synced+kept]
		if r.IntN(2) == 0 {
			clear(f.data[f.synced : f.synced+kept/2])
		}
		f.synced = len(f.data)
	}
}

func (f *file) ReadAt(b []byte, offset int64) (int, error) {
	if f.disk.FailRead {
		f.disk.Misreads++
		return 0, syscall.EIO
	}
	n := copy(b, f.data[min(int(offset), len(f.data)):])
	if n < len(b) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) WriteAt(b []byte, offset int64) (int, error) {
	var err error
	if f.disk.Full {
		b, err = b[:len(b)/2], syscall.ENOSPC
	}
	f.data = append(f.data, make([]byte, max(0, int(offset)+len(b)-len(f.data)))...)
	f.synced = min(f.synced, int(offset))
	return copy(f.data[offset:], b), err
}

func (f *file) Truncate(size int64) error {
	f.data = f.data[:min(int(size), len(f.data))]
	f.synced = min(f.synced, len(f.data))
	return nil
}

func (f *file) Sync() error {
	if f.disk.beforeSync(); f.disk.FailSync {
		return syscall.EIO
	}
	f.synced = len(f.data)
	return nil
}

func (f *file) Uncache()     {}
func (f *file) Close() error { return nil }

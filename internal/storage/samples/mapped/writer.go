package mapped

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"runtime/debug"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// bufferSize is a multiple of sectorSize, so that a full buffer holds whole sectors.
const bufferSize = 8 * pageSize

// writeBehind is how much of a file goes to the disk at a time. All at once, a large file would hold up the log's syncs.
const writeBehind = 32 * bufferSize

// A Writer streams one file. Its first error sticks, and Finish returns it.
type Writer struct {
	path, format string
	salt         uint32
	fd           *os.File
	buffer       []byte
	flushed      int    // bytes of the body that have left the buffer
	section      int    // bytes in the open section
	sections     []int  // sizes of the closed ones
	sum          uint32 // of the flushed bytes
	sums         []byte
	err          error
}

// Create starts a file. format names its kind and version. The caller ends
// with Finish or Abort.
func Create(path, format string) *Writer {
	// A flush may write a small file for each of many days. So the buffer grows, and the file is opened only once that is full.
	return &Writer{path: path, format: format, salt: Salt(path)}
}

func (w *Writer) Path() string { return w.path }
func (w *Writer) Err() error   { return w.err }

// Append adds b to the open section, and returns that section's new size.
func (w *Writer) Append(b []byte) int {
	w.section += len(b)
	for len(b) > 0 {
		n := min(len(b), bufferSize-len(w.buffer))
		if len(w.buffer)+n > cap(w.buffer) { // by doubling, since append's smaller steps would leave four times its size in garbage
			w.buffer = append(make([]byte, 0, min(2*(len(w.buffer)+n), bufferSize)), w.buffer...)
		}
		w.buffer, b = append(w.buffer, b[:n]...), b[n:]
		if len(w.buffer) == bufferSize {
			w.flush()
		}
	}
	return w.section
}

// EndSection adds b to the open section and closes it.
func (w *Writer) EndSection(b []byte) {
	size := w.Append(b)
	w.sections = append(w.sections, size)
	w.Append(make([]byte, padding(size)))
	w.section = 0
}

func (w *Writer) flush() {
	for b := w.buffer; len(b) > 0; b = b[min(len(b), sectorSize):] {
		w.sum = extendSum(w.sum, b[:min(len(b), sectorSize)])
		w.sums = binary.LittleEndian.AppendUint32(w.sums, w.sum^w.salt)
	}
	w.write(w.buffer)
	w.flushed += len(w.buffer)
	w.buffer = w.buffer[:0]
	if w.fd != nil && w.flushed%writeBehind == 0 {
		fsync.Begin(w.fd, int64(w.flushed-writeBehind), writeBehind)
	}
}

func (w *Writer) write(b []byte) {
	if w.path == "" { // see Sums
		return
	}
	if w.fd == nil && w.err == nil {
		w.fd, w.err = os.Create(w.path)
	}
	if w.err == nil {
		_, w.err = w.fd.Write(b)
	}
}

func (w *Writer) endBody() {
	w.Append(make([]byte, slack))
	w.flush()
}

// Finish syncs the file, but not its folder. On an error it removes the file.
func (w *Writer) Finish() error {
	w.endBody()
	var e wire.Encoder
	e.String(w.format)
	e.Count(len(w.sections))
	for _, size := range w.sections {
		e.Int(size)
	}
	var sum uint32
	for _, part := range [...][]byte{e.B, w.sums, binary.LittleEndian.AppendUint64(nil, uint64(w.flushed))} {
		sum = crc32.Update(sum, castagnoli, part)
		w.write(part)
	}
	w.write(binary.LittleEndian.AppendUint32(nil, sum))
	if w.err == nil {
		w.err = errors.Join(w.fd.Sync(), w.fd.Close())
	}
	if w.err != nil {
		w.Abort()
	}
	return w.err
}

// Abort removes the file, finished or not.
func (w *Writer) Abort() {
	// Nothing refers to the file yet, so a failure here only leaves litter.
	_ = w.fd.Close()
	_ = os.Remove(w.path)
}

// Write makes a whole file from its sections.
func Write(path, format string, sections ...[]byte) error {
	_, err := WriteSums(path, format, sections...)
	return err
}

// WriteSums is Write, and returns the checksums of the bytes that it wrote.
func WriteSums(path, format string, sections ...[]byte) ([]byte, error) {
	w := Create(path, format)
	for _, s := range sections {
		w.EndSection(s)
	}
	err := w.Finish()
	return w.sums, err
}

// Sums returns what WriteSums would, and writes nothing.
func Sums(path string, sections ...[]byte) []byte {
	w := Writer{salt: Salt(path)}
	for _, s := range sections {
		w.EndSection(s)
	}
	w.endBody()
	return w.sums
}

// Read returns a verified copy of a small file that has one section.
func Read(path, format string) (b []byte, err error) {
	f, err := Open(path, format, 1)
	if err != nil {
		return nil, err
	}
	defer f.Release()
	if err := f.Verify(); err != nil {
		return nil, err
	}
	defer Catch(debug.SetPanicOnFault(true), &err)
	b = make([]byte, len(f.Section(0)))
	Copy(b, f, f.Section(0))
	return b, nil
}

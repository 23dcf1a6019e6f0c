package mapped

import (
	"bufio"
	"fmt"
	"io"
	"math/bits"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// A stub stands for a file that is an object in a bucket. It is a sound file by itself, with all the sections of
// the other but the first. In place of that it says where the object is, and has a checksum of each piece of that section.
//
// Section(0) of a stub has the right length, and no contents. Window.Copy and Use.CopySummed take
// those bytes from a Cache. If it lacks them, the read fails with a *Missing.

const (
	stubInfix  = ".cold" // after the first dot, so that the salt stays
	stubFormat = ", stub"

	// pieceSize is the least that is fetched from a bucket.
	pieceSize = 64 << 10
)

// An Object is a file in a bucket.
type Object struct {
	Key  string
	Size int64
	Sum  uint64 // its XXH64
}

// A stubHeader begins a stub's first section. The pieces' checksums follow it, and then the key.
type stubHeader struct{ dataSize, objectSize, objectSum uint64 }

// A remote is the first section of a file that a stub stands for.
type remote struct {
	Object
	id   uint64 // a hash of the key
	data []byte // see void
}

// StubName returns the name or the key of a file's stub.
func StubName(name string) string {
	ext := filepath.Ext(name)
	return strings.TrimSuffix(name, ext) + stubInfix + ext
}

// Unstubbed is the inverse of StubName. It leaves any other name as it is.
func Unstubbed(name string) string { return strings.Replace(name, stubInfix+".", ".", 1) }

func isStubName(path string) bool { return strings.Contains(filepath.Base(path), stubInfix+".") }

// IsStub reports whether the file's first section is in a bucket.
func (f *File) IsStub() bool { return f.remote != nil }

// Object returns the one that a stub stands for.
func (f *File) Object() Object { return f.remote.Object }

// Describe returns the object that a file would be.
func Describe(path, key string) (Object, error) {
	in, err := os.Open(path)
	if err != nil {
		return Object{}, err
	}
	defer in.Close()
	hash := xxhash.New()
	size, err := io.Copy(hash, bufio.NewReaderSize(in, bufferSize))
	return Object{key, size, hash.Sum64()}, err
}

// WriteStub writes the stub of f, which is o, into a folder. The same object always gives the same bytes.
func (f *File) WriteStub(dir string, o Object) (path string, err error) {
	if err := f.Keep(); err != nil {
		return "", err
	}
	defer f.Idle()
	w := Create(filepath.Join(dir, StubName(filepath.Base(f.path))), f.format+stubFormat)
	defer func() {
		if err != nil {
			w.Abort()
		}
	}()
	defer Catch(debug.SetPanicOnFault(true), &err)
	buffer := make([]byte, pieceSize)
	eachPiece := func(section []byte, take func([]byte)) {
		for len(section) > 0 {
			n := Copy(buffer, f, section)
			take(buffer[:n])
			section = section[n:]
		}
	}
	w.Append(Cast[byte]([]stubHeader{{uint64(len(f.sections[0])), uint64(o.Size), o.Sum}}))
	eachPiece(f.sections[0], func(piece []byte) { w.Append(Cast[byte]([]uint64{xxhash.Sum64(piece)})) })
	w.EndSection([]byte(o.Key))
	for _, section := range f.sections[1:] {
		eachPiece(section, func(piece []byte) { w.Append(piece) })
		w.EndSection(nil)
	}
	return w.Path(), w.Finish()
}

// openStub follows the reading of a stub's trailer. It panics on damage, for Catch.
func (f *File) openStub() (err error) {
	own := f.sections[0]
	header := Load(f, &Cast[stubHeader](own)[0])
	sums := own[unsafe.Sizeof(header):][:8*((header.dataSize+pieceSize-1)/pieceSize)]
	if f.remote == nil { // or it has been mapped before
		key := make([]byte, len(own)-int(unsafe.Sizeof(header))-len(sums))
		Copy(key, f, own[len(own)-len(key):])
		r := &remote{Object: Object{string(key), int64(header.objectSize), header.objectSum}, id: xxhash.Sum64(key)}
		if r.data, err = void(int(header.dataSize)); err != nil {
			return err
		}
		f.remote = r
	}
	f.sections[0], f.pieceSums = f.remote.data, Cast[uint64](sums)
	return nil
}

var voids struct {
	sync.Mutex
	largest []byte
}

// void returns so many zeros that take no memory. Readers can slice and prefetch them as they do any section.
func void(size int) ([]byte, error) {
	voids.Lock()
	defer voids.Unlock()
	if size+slack > len(voids.largest) { // The earlier ones stay mapped, and are together smaller.
		b, err := unix.Mmap(-1, 0, max(1<<bits.Len(uint(size+slack)), 1<<24), unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANON)
		if err != nil {
			return nil, fmt.Errorf("reserve addresses for a stub: %w", err)
		}
		voids.largest = b
	}
	return voids.largest[:size], nil
}

// isRemote reports whether b, a part of a section of f, is in a bucket.
func (f *File) isRemote(b []byte) bool {
	return f.remote != nil && addressOf(b)-addressOf(f.remote.data) < uintptr(len(f.remote.data))
}

package mapped

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"sync"
	"unsafe"
)

// A line is the part of a table that has one checksum.
type line [lineSize / 8]uint64

// A Table is a section as a list of values that hold no pointers, and whose size divides lineSize. It has a checksum
// for each line, in another section. So one value costs about one miss of the processor's cache, wherever it lies.
//
// It gives out values only from its verified copy of the last line that it has read. So it is for one goroutine,
// but may be copied. Its methods panic on damage, so they must be called under Catch.
type Table[T any] struct {
	items []T    // in place
	sums  []byte // likewise
	use   *Use
	held  uint // one more than the number of the line in copy, or 0
	copy  line
}

// TableOf returns a section of u's file, and takes its checksums off the front of sums: see Writer.AppendLineSums.
func TableOf[T any](u *Use, section int, sums *[]byte) Table[T] {
	b := u.file.sections[section]
	return Table[T]{items: Cast[T](b), sums: cutLineSums(b, sums), use: u}
}

func lines(b []byte) uint { return uint(len(b)+lineSize-1) / lineSize }

func cutLineSums(b []byte, sums *[]byte) []byte {
	own := (*sums)[:4*lines(b)]
	*sums = (*sums)[len(own):]
	return own
}

func (t *Table[T]) Len() int { return len(t.items) }

func (t *Table[T]) At(i int) T {
	at := uint(i) * uint(unsafe.Sizeof(t.items[i]))
	if _ = &t.items[i]; at/lineSize+1 != t.held {
		t.load(at / lineSize)
	}
	return *(*T)(unsafe.Add(unsafe.Pointer(&t.copy), at%lineSize))
}

// Unchecked returns the items and their checksums, which take a sixteenth as much, so that they can be prefetched.
func (t *Table[T]) Unchecked() (items, sums []byte) { return Cast[byte](t.items), t.sums }

// Want has some items read ahead, with their checksums and their neighbours. A place may be -1.
func (t *Table[T]) Want(r *ReadAhead, places []int32) {
	const piece = 4 << 10 // bytes, which are wanted together so that most places take no look at the file
	least, most := uint32(math.MaxUint32), int32(-1)
	for _, place := range places {
		least, most = min(least, uint32(place)), max(most, place)
	}
	if most < 0 {
		return
	}
	f := t.use.file
	if items, sums := t.lines(int(least), int(most)+1); f.isReady(items) && f.isReady(sums) {
		return
	}
	each, last := piece/int(unsafe.Sizeof(t.items[0])), -1
	for _, place := range places {
		if from := int(place) / each * each; from != last && place >= 0 {
			items, sums := t.lines(from, min(from+each, len(t.items)))
			r.Want(f, items)
			r.Want(f, sums)
			last = from
		}
	}
}

// lines returns, in place, the items from one up to another and their checksums.
func (t *Table[T]) lines(from, to int) (items, sums []byte) {
	size := int(unsafe.Sizeof(t.items[0]))
	return Cast[byte](t.items[from:to]), t.sums[from*size/lineSize*4 : (to*size+lineSize-1)/lineSize*4]
}

func (t *Table[T]) load(n uint) {
	t.held = 0
	if readLine(&t.copy, Cast[byte](t.items), n, t.use.file.salt) != binary.LittleEndian.Uint32(t.sums[4*n:]) {
		f := t.use.file
		t.use.lease.fail(&CorruptError{f.path, fmt.Sprintf("the line at byte %d fails its checksum", f.offset(Cast[byte](t.items))+n*lineSize)})
	}
	t.held = n + 1
}

// AppendLineSums adds to the open section the checksums that a Table needs of b.
func (w *Writer) AppendLineSums(b []byte) {
	for n := range lines(b) {
		w.Append(binary.LittleEndian.AppendUint32(make([]byte, 0, 4), readLine(new(line), b, n, w.salt)))
	}
}

// HasLineSums takes the checksums of b off the front of sums, and reports whether they are right.
func (f *File) HasLineSums(b []byte, sums *[]byte) bool {
	own := cutLineSums(b, sums)
	for n := range lines(b) {
		if readLine(new(line), b, n, f.salt) != binary.LittleEndian.Uint32(own[4*n:]) {
			return false
		}
	}
	return true
}

// readLine copies line n of b, filled up with zeros, and returns the CRC-32C of the copy, begun from n and the salt.
func readLine(dst *line, b []byte, n uint, salt uint32) uint32 {
	if rest := b[n*lineSize:]; len(rest) >= lineSize {
		return copyLine(dst, (*[lineSize]byte)(rest), uint32(n)^salt)
	}
	var last [lineSize]byte
	copy(last[:], b[n*lineSize:])
	return copyLine(dst, &last, uint32(n)^salt)
}

// lineBuffers are needed since package crc32 would move its argument to the heap.
var lineBuffers = sync.Pool{New: func() any { return new([lineSize]byte) }}

func copyLinePlain(dst *line, src *[lineSize]byte, sum uint32) uint32 {
	buffer := lineBuffers.Get().(*[lineSize]byte)
	defer lineBuffers.Put(buffer)
	*buffer = *src
	*(*[lineSize]byte)(unsafe.Pointer(dst)) = *buffer
	return crc32.Update(sum, castagnoli, buffer[:])
}

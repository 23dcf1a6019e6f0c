// Package deflate compresses the API's JSON as gzip, several times faster than a general compressor can.
//
// It counts nothing and builds no tables: all streams share one Huffman code, in which a digit takes four bits. So a
// number is compressed by packing its nibbles. And it does not search among points, since the caller says where they
// are. Any bytes come back as they were, but text unlike the API's may grow by half.
package deflate

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"math/bits"
)

// A Writer writes one gzip stream after each Reset. Its first error sticks.
type Writer struct {
	to  io.Writer
	err error

	checksum, size uint32
	done           int // bytes of the present piece that Records has compressed
	cursor
	out  buffer
	seen [1 << hashBits]int32 // where in that piece four bytes with some hash last were
}

// Reset begins a stream.
func (z *Writer) Reset(to io.Writer) {
	z.to, z.err, z.checksum, z.size, z.done, z.cursor = to, nil, 0, 0, 0, afterOpening
	copy(z.out[:], opening)
}

// Write compresses a piece of text, which should be large since it can refer to no other. If Records was called since the last
// Write, the piece must begin with the text that it was given.
func (z *Writer) Write(piece []byte) (int, error) {
	z.search(piece)
	z.checksum, z.size = crc32.Update(z.checksum, crc32.IEEETable, piece), z.size+uint32(len(piece))
	z.done = 0
	clear(z.seen[:])
	return len(piece), z.err
}

// Close ends the stream.
func (z *Writer) Close() error {
	c := z.putCode(&z.out, literalCodes[endOfBlock])
	c = c.put(&z.out, 0, -c.pending%8)
	z.cursor = c.put(&z.out, uint64(z.checksum), 32).put(&z.out, uint64(z.size), 32)
	z.drain()
	z.to = nil
	return z.err
}

// The buffer has room for the codes of batchBytes more, after makeRoom.
const bufferBytes, batchBytes = 64 << 10, 16 << 10

func (z *Writer) makeRoom() {
	if z.at > bufferBytes-2*batchBytes {
		z.drain()
	}
}

func (z *Writer) drain() {
	if z.err == nil {
		_, z.err = z.to.Write(z.out[:z.at])
	}
	z.at = 0
}

type buffer [bufferBytes + 8]byte

// A cursor is the end of what a buffer holds: so many bytes, and a few bits. It is passed by value, to stay in registers.
type cursor struct {
	at, pending uint
	bits        uint64
}

// put adds up to 56 bits.
func (c cursor) put(out *buffer, bits uint64, n uint) cursor {
	bits, n = c.bits|bits<<(c.pending%8), c.pending+n
	binary.LittleEndian.PutUint64(out[c.at%bufferBytes:], bits)
	return cursor{c.at + n/8, n % 8, bits >> (n & 56)}
}

func (c cursor) putCode(out *buffer, k code) cursor { return c.put(out, uint64(k.bits), uint(k.len)) }

func (c cursor) putLiterals(out *buffer, text []byte) cursor {
	for _, b := range text {
		c = c.putCode(out, literalCodes[b])
	}
	return c
}

const hashBits, shortestMatch = 11, 4

// search compresses the rest of a text, with the first match that a hash finds at each place.
func (z *Writer) search(text []byte) {
	for z.done < len(text) && z.err == nil {
		z.makeRoom()
		batch := text[:min(z.done+batchBytes, len(text))]
		c, i := z.cursor, z.done
		for i+shortestMatch <= len(batch) {
			four := binary.LittleEndian.Uint32(batch[i:])
			seen := &z.seen[four*0x9e3779b1>>(32-hashBits)]
			distance := int(int32(i) - *seen)
			*seen = int32(i)
			if distance <= 0 || distance > min(window, i) || binary.LittleEndian.Uint32(batch[i-distance:]) != four {
				c, i = c.putCode(&z.out, literalCodes[batch[i]]), i+1
				continue
			}
			n := shared(batch[i:min(i+longestMatch, len(batch))], batch[i-distance:])
			c, i = c.putCode(&z.out, lengthCodes[n]).putCode(&z.out, distanceCode(distance)), i+n
		}
		z.cursor, z.done = c.putLiterals(&z.out, batch[i:]), len(batch)
	}
}

// shared returns how many bytes at the start of a text are as in a longer one.
func shared(text, longer []byte) (n int) {
	for ; n+8 <= len(text); n += 8 {
		if differ := binary.LittleEndian.Uint64(text[n:]) ^ binary.LittleEndian.Uint64(longer[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < len(text) && text[n] == longer[n] {
		n++
	}
	return n
}

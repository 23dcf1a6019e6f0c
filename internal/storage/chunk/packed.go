package chunk

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// packed is a list of unsigned integers of one width, from the low bits of the first byte up.
type packed struct {
	bytes []byte
	width uint
}

// widthOf is the width of a list whose greatest item is x. One load must hold an item and up to
// 7 bits before it, so no width lies between 57 and 64.
func widthOf(x uint64) uint {
	if width := uint(bits.Len64(x)); width <= 57 {
		return width
	}
	return 64
}

// open takes a list of n items from the start of b, and returns the bytes after it.
func (p *packed) open(b []byte, n int, width uint) []byte {
	p.bytes, p.width = b, width
	return b[(uint(n)*width+7)/8:]
}

func (p *packed) at(i int) uint64 {
	bit := uint(i) * p.width
	return load(p.bytes[bit>>3:]) >> (bit & 7) & lowBits[uint8(p.width)]
}

// lowBits[w] has the low w bits set. Any byte indexes it without a bounds check.
var lowBits = func() (masks [256]uint64) {
	for w := range masks {
		masks[w] = 1<<w - 1
	}
	return masks
}()

// load reads up to 8 bytes.
func load(b []byte) (x uint64) {
	if len(b) >= 8 {
		return binary.LittleEndian.Uint64(b)
	}
	for i, c := range b {
		x |= uint64(c) << (8 * i)
	}
	return x
}

func appendPacked(dst []byte, xs []int64, width uint) []byte {
	size := (len(xs)*int(width) + 7) / 8
	dst = slices.Grow(dst, size+8)
	end := len(dst) + size
	var pending uint64
	var used uint
	for _, x := range xs {
		pending |= uint64(x) << used
		if used += width; used >= 64 {
			dst, used = binary.LittleEndian.AppendUint64(dst, pending), used-64
			pending = uint64(x) >> (width - used)
		}
	}
	return binary.LittleEndian.AppendUint64(dst, pending)[:end]
}

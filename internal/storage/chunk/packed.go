package chunk

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"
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

// bitsAt returns the bits from a place in a list that has Slack: at least 57, and from the start of a byte 64.
func bitsAt(list []byte, bit uint) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(list)), bit>>3))[:]) >> (bit & 7)
}

// unpackPortable fills out with base plus each item from one on. The list has Slack.
func (p *packed) unpackPortable(from int, base int64, out []int64) {
	list, width, mask, bit := p.bytes, p.width, lowBits[uint8(p.width)], uint(from)*p.width
	for ; len(out) >= 4 && 4*width <= 57; out, bit = out[4:], bit+4*width {
		a := bitsAt(list, bit)
		b := a >> (width & 63)
		c := b >> (width & 63)
		d := c >> (width & 63)
		out[0], out[1], out[2], out[3] = base+int64(a&mask), base+int64(b&mask), base+int64(c&mask), base+int64(d&mask)
	}
	for i := range out {
		out[i], bit = base+int64(bitsAt(list, bit)&mask), bit+width
	}
}

// accumulatePortable fills out with the running total, from sum on, of what unpackPortable would.
func (p *packed) accumulatePortable(from int, base, sum int64, out []int64) {
	list, width, mask, bit := p.bytes, p.width, lowBits[uint8(p.width)], uint(from)*p.width
	for ; len(out) >= 4 && 4*width <= 57; out, bit = out[4:], bit+4*width {
		a := bitsAt(list, bit)
		b := a >> (width & 63)
		c := b >> (width & 63)
		d := c >> (width & 63)
		first := sum + (base + int64(a&mask))
		second := first + (base + int64(b&mask))
		third := second + (base + int64(c&mask))
		sum = third + (base + int64(d&mask))
		out[0], out[1], out[2], out[3] = first, second, third, sum
	}
	for i := range out {
		sum += base + int64(bitsAt(list, bit)&mask)
		out[i], bit = sum, bit+width
	}
}

// sumPortable adds up the items from one up to, but not including, another. The list has Slack.
func (p *packed) sumPortable(from, to int) (sum int64) {
	list, width, mask, bit := p.bytes, p.width, lowBits[uint8(p.width)], uint(from)*p.width
	for ; to-from >= 4 && 4*width <= 57; from, bit = from+4, bit+4*width {
		a := bitsAt(list, bit)
		b := a >> (width & 63)
		c := b >> (width & 63)
		sum += int64(a&mask + b&mask + c&mask + c>>(width&63)&mask)
	}
	for ; from < to; from, bit = from+1, bit+width {
		sum += int64(bitsAt(list, bit) & mask)
	}
	return sum
}

// addEveryPortable adds to out[i] a base, and item from + i*every times a sign. The list has Slack.
func (p *packed) addEveryPortable(out []int32, from, every int, base, sign int32) {
	// Inverting an item's bits takes it from the mask.
	list, mask, bit, stride := p.bytes, uint32(lowBits[uint8(p.width)]), uint(from)*p.width, uint(every)*p.width
	invert := uint64(int64(sign) >> 63)
	base -= int32(mask & uint32(invert))
	for ; len(out) >= 4 && 3*stride+p.width <= 57; out, bit = out[4:], bit+4*stride {
		a := bitsAt(list, bit) ^ invert
		b := a >> (stride & 63)
		c := b >> (stride & 63)
		out[0] += base + int32(uint32(a)&mask)
		out[1] += base + int32(uint32(b)&mask)
		out[2] += base + int32(uint32(c)&mask)
		out[3] += base + int32(uint32(c>>(stride&63))&mask)
	}
	for i := range out {
		out[i], bit = out[i]+base+int32(uint32(bitsAt(list, bit)^invert)&mask), bit+stride
	}
}

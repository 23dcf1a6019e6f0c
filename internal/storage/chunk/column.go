package chunk

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"unsafe"
)

const (
	frameShift = 6
	frameLen   = 1 << frameShift
	maxFrames  = 128
	maxSlots   = maxFrames * frameLen
)

// A column is a list of integers that is as small as their differences, yet has random access.
//
// Each frame of 64 items has its first item, the anchor, and the differences between neighbours,
// cut into bit planes: bit j of plane p is bit p of the difference from item j to item j+1. The sum
// of the first j differences is then a population count of each plane's low j bits. A frame has
// only the planes that it needs: none, if nothing changed. All arithmetic wraps.
type column struct {
	base int64
	// signed is all ones if some item is below the one before it. Each difference in a frame of
	// w planes then has 2^(w-1) added.
	signed  uint64
	starts  packed // the first plane of each frame, and one past the last
	anchors packed // less base
	planes  []byte
}

func frameCount(n int) int { return (n + frameLen - 1) >> frameShift }

// frame returns a frame's first item, its planes, and what was added to its differences.
func (c *column) frame(f int) (anchor int64, planes []byte, bias int64) {
	bit, width := uint(f)*c.starts.width, c.starts.width
	both, mask := load(c.starts.bytes[bit>>3:])>>(bit&7), lowBits[uint8(width)]
	from, to := both&mask, both>>(width&63)&mask
	return c.base + int64(c.anchors.at(f)), c.planes[8*from : 8*to], int64(uint64(1) << (to - from) >> 1 & c.signed)
}

func (c *column) at(i int) int64 {
	if i == 0 {
		return c.base + int64(c.anchors.at(0))
	}
	anchor, planes, bias := c.frame(i >> frameShift)
	j := i & (frameLen - 1)
	return anchor + sumBefore(planes, j) - bias*int64(j)
}

// sumBefore adds up the first j differences in a frame's planes.
func sumBefore(planes []byte, j int) (sum int64) {
	mask := lowBits[uint8(j)]
	for p := len(planes); p >= 8; p -= 8 {
		sum += sum + int64(bits.OnesCount64(binary.LittleEndian.Uint64(planes[p-8:p])&mask))
	}
	return sum
}

// read fills out with the items from i on, times scale. With a scale of 0 they are the floats' bits.
func (c *column) read(i int, scale float64, out []float64) {
	var m bitMatrix
	for len(out) > 0 {
		anchor, planes, bias := c.frame(i >> frameShift)
		j := i & (frameLen - 1)
		items, x := out[:min(len(out), frameLen-j)], anchor
		if j > 0 {
			x += sumBefore(planes, j) - bias*int64(j)
		}
		switch m.transpose(planes) {
		case 8:
			addUp[uint8](items, &m, j, x, bias, scale)
		case 16:
			addUp[uint16](items, &m, j, x, bias, scale)
		case 32:
			addUp[uint32](items, &m, j, x, bias, scale)
		default:
			addUp[uint64](items, &m, j, x, bias, scale)
		}
		i, out = i+len(items), out[len(items):]
	}
}

// A bitMatrix holds a frame's differences in fields of 8, 16, 32 or 64 bits. If that width is w,
// difference j is field j/w of word j%w.
type bitMatrix [frameLen]uint64

// transpose fills m from a frame's planes, and returns the width of its fields. It swaps blocks of
// bits between words (Hacker's Delight, 7-3), so that one operation moves 32 bits.
func (m *bitMatrix) transpose(planes []byte) (width int) {
	width = max(8, 1<<bits.Len(uint(max(len(planes)/8, 1)-1)))
	n := copy((*[8 * frameLen]byte)(unsafe.Pointer(m))[:], planes) / 8 // words are little-endian
	clear(m[n:width])
	for k := 0; k < n; k += 8 {
		transposeBytes((*[8]uint64)(m[k:]))
	}
	if width > 8 {
		m.swapBlocks(width, 8, 0x00ff00ff00ff00ff)
	}
	if width > 16 {
		m.swapBlocks(width, 16, 0x0000ffff0000ffff)
	}
	if width > 32 {
		m.swapBlocks(width, 32, 0x00000000ffffffff)
	}
	return width
}

func (m *bitMatrix) swapBlocks(words int, size uint, low uint64) {
	for k := uint(0); k < uint(words); k = (k + size + 1) &^ size {
		m[k&63], m[(k+size)&63] = swap(m[k&63], m[(k+size)&63], size, low)
	}
}

// swap exchanges the high blocks of a, which have so many bits, with the low blocks of b.
func swap(a, b uint64, size uint, low uint64) (uint64, uint64) {
	t := (a>>size ^ b) & low
	return a ^ t<<size, b ^ t
}

// transposeBytes transposes each of the eight 8 by 8 matrices that lie side by side in m.
func transposeBytes(m *[8]uint64) {
	const ones, twos, fours = 0x5555555555555555, 0x3333333333333333, 0x0f0f0f0f0f0f0f0f
	a, b := swap(m[0], m[1], 1, ones)
	c, d := swap(m[2], m[3], 1, ones)
	a, c = swap(a, c, 2, twos)
	b, d = swap(b, d, 2, twos)
	e, f := swap(m[4], m[5], 1, ones)
	g, h := swap(m[6], m[7], 1, ones)
	e, g = swap(e, g, 2, twos)
	f, h = swap(f, h, 2, twos)
	m[0], m[4] = swap(a, e, 4, fours)
	m[1], m[5] = swap(b, f, 4, fours)
	m[2], m[6] = swap(c, g, 4, fours)
	m[3], m[7] = swap(d, h, 4, fours)
}

// addUp fills out with a frame's items from j on, the first of which is x.
func addUp[Field uint8 | uint16 | uint32 | uint64](out []float64, m *bitMatrix, j int, x, bias int64, scale float64) {
	fields, width := (*[frameLen]Field)(unsafe.Pointer(m)), 8*uint(unsafe.Sizeof(Field(0)))
	perWord := frameLen / width
	if len(out) < frameLen || scale == 0 {
		for k := range out {
			if out[k] = math.Float64frombits(uint64(x)); scale != 0 {
				out[k] = float64(x) * scale
			}
			at := uint(j + k)
			x += int64(fields[(at%width*perWord+at/width)&63]) - bias
		}
		return
	}
	all := (*[frameLen]float64)(out)
	for k := uint(0); k <= frameLen-4; k += 4 {
		at := k%width*perWord + k/width
		x1 := x + (int64(fields[at&63]) - bias)
		x2 := x1 + (int64(fields[(at+perWord)&63]) - bias)
		x3 := x2 + (int64(fields[(at+2*perWord)&63]) - bias)
		all[k], all[k+1], all[k+2], all[k+3] = float64(x)*scale, float64(x1)*scale, float64(x2)*scale, float64(x3)*scale
		x = x3 + (int64(fields[(at+3*perWord)&63]) - bias)
	}
}

// A columnEncoder is scratch space.
type columnEncoder struct {
	anchors, starts []int64
	planes          []byte
	differences     [frameLen]uint64
}

// append encodes xs, of which there are at most maxSlots, and describes them in their run's header.
func (e *columnEncoder) append(dst []byte, h *[headerSize]byte, xs []int64) []byte {
	drops := !isSorted(xs)
	if h[atFlags] |= narrow; drops {
		h[atFlags] |= signed
	}
	e.anchors, e.starts, e.planes = e.anchors[:0], append(e.starts[:0], 0), e.planes[:0]
	for items := range slices.Chunk(xs, frameLen) {
		if e.addFrame(items, drops) > narrowPlanes {
			h[atFlags] &^= narrow
		}
		e.anchors, e.starts = append(e.anchors, items[0]), append(e.starts, int64(len(e.planes)/8))
	}
	base := slices.Min(e.anchors)
	anchorWidth, startWidth := widthOf(uint64(slices.Max(e.anchors)-base)), widthOf(uint64(len(e.planes)/8))
	for f := range e.anchors {
		e.anchors[f] -= base
	}

	le.PutUint64(h[atBase:], uint64(base))
	le.PutUint64(h[atLast:], uint64(xs[len(xs)-1]))
	h[atAnchorWidth], h[atStartWidth] = byte(anchorWidth), byte(startWidth)
	dst = appendPacked(appendPacked(dst, e.anchors, anchorWidth), e.starts, startWidth)
	return append(dst, e.planes...)
}

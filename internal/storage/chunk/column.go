package chunk

import (
	"encoding/binary"
	"math/bits"
	"slices"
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

// read fills out with the items from i on.
func (c *column) read(i int, out []int64) {
	for len(out) > 0 {
		anchor, planes, bias := c.frame(i >> frameShift)
		j := i & (frameLen - 1)
		items := out[:min(len(out), frameLen-j)]
		x := anchor + sumBefore(planes, j) - bias*int64(j)
		if len(planes) <= 64 {
			readNarrow(items, planes, j, x, bias)
		} else {
			readWide(items, planes, j, x, bias)
		}
		i, out = i+len(items), out[len(items):]
	}
}

// readNarrow fills out with items from j on, the first of which is x, in a frame of up to 8 planes.
func readNarrow(out []int64, planes []byte, j int, x, bias int64) {
	var differences [frameLen]byte
	unslice(&differences, planes, j, len(out))
	for k, d := range differences[:len(out)] {
		out[k] = x
		x += int64(d) - bias
	}
}

// readWide is readNarrow for any frame. It puts the differences together a byte at a time.
func readWide(out []int64, planes []byte, j int, x, bias int64) {
	clear(out)
	var bytes [frameLen]byte
	for p := (len(planes) - 1) &^ 63; p >= 0; p -= 64 {
		unslice(&bytes, planes[p:min(p+64, len(planes))], j, len(out))
		for k, b := range bytes[:len(out)] {
			out[k] = out[k]<<8 | int64(b)
		}
	}
	for k, d := range out {
		out[k] = x
		x += d - bias
	}
}

// spreadBits[b] has bit i of b in its byte i.
var spreadBits = func() (words [256]uint64) {
	for b := range words {
		for i := range 8 {
			words[b] |= uint64(b>>i&1) << (8 * i)
		}
	}
	return words
}()

// unslice turns up to 8 planes back into bytes: n of them, from bit j on.
func unslice(dst *[frameLen]byte, planes []byte, j, n int) {
	for k := 0; k < n; k += 8 {
		var word uint64
		for p := len(planes); p >= 8; p -= 8 {
			word += word + spreadBits[byte(binary.LittleEndian.Uint64(planes[p-8:p])>>((j+k)&63))]
		}
		binary.LittleEndian.PutUint64(dst[k&56:], word)
	}
}

// A columnEncoder is scratch space.
type columnEncoder struct {
	anchors, starts []int64
	planes          []byte
}

// append encodes xs, of which there are at most maxSlots, and describes them in their run's header.
func (e *columnEncoder) append(dst []byte, h *[headerSize]byte, xs []int64) []byte {
	drops := !slices.IsSorted(xs)
	if h[atFlags] |= narrow; drops {
		h[atFlags] |= signed
	}
	e.anchors, e.starts, e.planes = e.anchors[:0], append(e.starts[:0], 0), e.planes[:0]
	for items := range slices.Chunk(xs, frameLen) {
		var differences [frameLen]uint64
		width := differ(&differences, items, drops)
		if width > narrowPlanes {
			h[atFlags] &^= narrow
		}
		for p := 0; p < width; p += 8 {
			e.planes = appendPlanes(e.planes, &differences, uint(p), min(8, width-p))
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

// differ fills ds with a frame's differences, as they are stored, and returns their width.
func differ(ds *[frameLen]uint64, xs []int64, drops bool) (width int) {
	var all uint64
	used := ds[:len(xs)-1]
	for j, x := range xs[1:] {
		d := uint64(x - xs[j])
		used[j], all = d, all|d
	}
	if !drops || all == 0 {
		return bits.Len64(all)
	}
	all = 0
	for _, d := range used {
		all |= d ^ uint64(int64(d)>>63)
	}
	width = bits.Len64(all) + 1
	for j := range used {
		used[j] += 1 << width >> 1
	}
	return width
}

// appendPlanes appends n planes of ds, up to 8, from plane first on.
func appendPlanes(dst []byte, ds *[frameLen]uint64, first uint, n int) []byte {
	var bytes [frameLen]byte
	for j := range ds {
		bytes[j] = byte(ds[j] >> (first & 63))
	}
	for p := range n {
		var plane uint64
		for k := frameLen - 8; k >= 0; k -= 8 {
			// The product has the low bit of each of 8 bytes side by side in its top byte.
			plane = plane<<8 | binary.LittleEndian.Uint64(bytes[k:])>>(p&7)&0x0101010101010101*0x0102040810204080>>56
		}
		dst = binary.LittleEndian.AppendUint64(dst, plane)
	}
	return dst
}

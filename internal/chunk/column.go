package chunk

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

const (
	frameShift = 7
	frameLen   = 1 << frameShift
	maxFrames  = 64
	maxSlots   = maxFrames * frameLen

	// straight, in place of a shift, marks a column that is exactly its line and has no frames.
	straight = 0xff
)

// A column is a list of integers with random access. Item i is the sum of a line through the
// whole column, a line through its frame of 128 items, and a residual of the frame's own width.
// The arithmetic wraps, and the residual absorbs whatever the lines miss.
type column struct {
	origin, step int64
	shift        uint64 // the frames' lines are in units of 1<<shift
	residuals    []byte // runs on into frames, so that loading 8 bytes is always in bounds
	frames       []byte
}

// A frame packs, from the low bit up: where its residuals start (16 bits, in units of 16 bytes),
// their width in bits (8), its line's rise over 128 items (16, signed), and the line's base (24).
type frame uint64

func (f frame) firstBit() uint { return uint(uint16(f)) << frameShift }
func (f frame) width() uint    { return uint(uint8(f >> 16)) }
func (f frame) rise() int64    { return int64(int16(f >> 24)) }
func (f frame) base() int64    { return int64(f >> 40) }

// line is the frame's line at its item j, before the column's shift.
func (f frame) line(j int) int64 { return f.base() + f.rise()*int64(j)>>frameShift }

// masks[w] has the low w bits set. Any byte indexes it without a bounds check.
var masks = func() (m [256]uint64) {
	for w := range m {
		m[w] = 1<<w - 1
	}
	return m
}()

// noFrames stands in for the frames of a straight column, so that readers need no special case.
var noFrames [8 * maxFrames]byte

// open reads a column of n items from the start of b, and returns the bytes after it.
func (c *column) open(b []byte, n int) []byte {
	c.origin, b = varint(b)
	c.step, b = varint(b)
	if b[0] == straight {
		c.shift, c.residuals, c.frames = 0, noFrames[:], noFrames[:]
		return b[1:]
	}
	c.shift = uint64(b[0])
	size, b := uvarint(b[1:])
	end := int(size) + 8*frameCount(n)
	c.residuals, c.frames = b[:end], b[size:end]
	return b[end:]
}

func frameCount(n int) int { return (n + frameLen - 1) >> frameShift }

func (c *column) frame(i int) frame {
	return frame(binary.LittleEndian.Uint64(c.frames[i>>frameShift<<3:]))
}

func (c *column) at(i int) int64 {
	f, j := c.frame(i), i&(frameLen-1)
	bit := f.firstBit() + uint(j)*f.width()
	residual := binary.LittleEndian.Uint64(c.residuals[bit>>3:]) >> (bit & 7) & masks[f.width()]
	return c.origin + c.step*int64(i) + f.line(j)<<(c.shift&63) + int64(residual)
}

// read fills out with the items from i on.
func (c *column) read(i int, out []int64) {
	for len(out) > 0 {
		f, j := c.frame(i), i&(frameLen-1)
		n := min(len(out), frameLen-j)
		bit, mask := f.firstBit()+uint(j)*f.width(), masks[f.width()]
		trend, line := c.origin+c.step*int64(i), f.base()<<frameShift+f.rise()*int64(j)
		width, rise, step, unit, residuals := f.width(), f.rise(), c.step, int64(1)<<c.shift, c.residuals
		for k := range out[:n] {
			residual := binary.LittleEndian.Uint64(residuals[bit>>3:bit>>3+8]) >> (bit & 7) & mask
			out[k] = trend + line>>frameShift*unit + int64(residual)
			bit, trend, line = bit+width, trend+step, line+rise
		}
		i, out = i+n, out[n:]
	}
}

// appendColumn encodes xs, at most maxSlots of them, and overwrites them.
func appendColumn(dst []byte, xs []int64) []byte {
	var step int64
	if n := len(xs); n > 1 {
		step = (xs[n-1] - xs[0]) / int64(n-1)
	}
	var spans [maxFrames]span
	whole, steepest := span{math.MaxInt64, math.MinInt64}, uint64(0)
	n := frameCount(len(xs))
	for i := range n {
		items := frameItems(xs, i)
		spans[i] = detrend(items, step*int64(i*frameLen), step)
		whole = span{min(whole.lo, spans[i].lo), max(whole.hi, spans[i].hi)}
		rise := riseOf(items)
		steepest = max(steepest, uint64(max(rise, -rise)))
	}
	if whole.lo == whole.hi {
		return append(binary.AppendVarint(binary.AppendVarint(dst, whole.lo), step), straight)
	}

	// A frame's line may start up to one rise outside the items' span, on either side.
	origin := whole.lo - int64(steepest)
	shift := max(0, bits.Len64(whole.size()+2*steepest)-24, bits.Len64(steepest)-15)
	var frames [maxFrames]frame
	units := uint(0)
	for i := range n {
		frames[i] = fitFrame(frameItems(xs, i), spans[i], origin, uint(shift)) | frame(units)
		units += frames[i].width()
	}
	last := frames[n-1]
	size := int(last.firstBit()+uint(len(frameItems(xs, n-1)))*last.width()+7) / 8

	dst = append(binary.AppendVarint(binary.AppendVarint(dst, origin), step), byte(shift))
	dst = binary.AppendUvarint(dst, uint64(size))
	start := len(dst)
	dst = slices.Grow(dst, size+8*n)
	for i, f := range frames[:n] {
		pack(dst[start+int(f.firstBit()>>3):cap(dst)], frameItems(xs, i), f.width())
	}
	dst = dst[:start+size]
	for _, f := range frames[:n] {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(f))
	}
	return dst
}

func frameItems(xs []int64, i int) []int64 { return xs[i*frameLen : min(len(xs), (i+1)*frameLen)] }

// A span is the least and the greatest of some items.
type span struct{ lo, hi int64 }

func (s span) size() uint64 { return uint64(s.hi - s.lo) }

// detrend subtracts a line from xs, and returns the span of what is left.
func detrend(xs []int64, from, step int64) span {
	lo, hi := int64(math.MaxInt64), int64(math.MinInt64)
	for j, x := range xs {
		x -= from
		xs[j], lo, hi, from = x, min(lo, x), max(hi, x), from+step
	}
	return span{lo, hi}
}

// riseOf is the rise, over a whole frame, of the line through the first and the last of xs.
func riseOf(xs []int64) int64 {
	if len(xs) < 2 {
		return 0
	}
	return (xs[len(xs)-1] - xs[0]) << frameShift / int64(len(xs)-1)
}

// fitFrame picks a level line (which suits noise) or a sloping one (which suits counters),
// whichever leaves less, and replaces xs by their residuals. level is the span of xs.
func fitFrame(xs []int64, level span, origin int64, shift uint) frame {
	if level.size() == 0 && shift == 0 && uint64(level.lo-origin) < 1<<24 {
		return frame(level.lo-origin) << 40
	}
	rise, unit := int64(int16(riseOf(xs)>>shift)), int64(1)<<shift
	lo, hi := int64(math.MaxInt64), int64(math.MinInt64)
	for j, x := range xs {
		x -= rise * int64(j) >> frameShift * unit
		lo, hi = min(lo, x), max(hi, x)
	}
	if uint64(hi-lo) >= level.size() {
		rise, lo = 0, level.lo
	}
	f := frame(uint16(rise))<<24 | frame((lo-origin)>>shift)<<40
	var all int64
	for j, x := range xs {
		x -= origin + f.line(j)*unit
		xs[j], all = x, all|x
	}
	width := bits.Len64(uint64(all))
	if width > 56 {
		width = 64 // one load must hold the residual and up to 7 bits before it
	}
	return f | frame(width)<<16
}

// pack writes xs at the given width, and may write up to 8 bytes past them.
func pack(dst []byte, xs []int64, width uint) {
	if width == 0 {
		return
	}
	var pending uint64
	var at, used uint
	for _, x := range xs {
		pending |= uint64(x) << (used & 63)
		if used += width; used >= 64 {
			binary.LittleEndian.PutUint64(dst[at:], pending)
			at, used = at+8, used-64
			pending = uint64(x) >> (width - used)
		}
	}
	binary.LittleEndian.PutUint64(dst[at:], pending)
}

func uvarint(b []byte) (uint64, []byte) {
	var x uint64
	for i := 0; ; i++ {
		x |= uint64(b[i]&0x7f) << (7 * i & 63)
		if b[i] < 0x80 {
			return x, b[i+1:]
		}
	}
}

func varint(b []byte) (int64, []byte) {
	x, b := uvarint(b)
	return unzigzag(x), b
}

func zigzag(x int64) uint64   { return uint64(x<<1 ^ x>>63) }
func unzigzag(x uint64) int64 { return int64(x>>1) ^ -int64(x&1) }

package native

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"
)

// Every eighth row is a key row.
const (
	keyShift   = 3
	keySpacing = 1 << keyShift
)

// A line is a list of integers, kept as a straight line and as each integer's height above it, so
// that any item can be read at once. The heights lie in rows, beside those of other lines. All
// arithmetic wraps.
type line struct {
	anchor, slope int64  // the slope is the rise over keySpacing items
	mask          uint64 // of a height
	offset, shift uint32 // where in a row the height is: the byte, and the bit in it
}

// under returns where the line is at item i.
func (l *line) under(i int) int64 { return l.anchor + l.slope*int64(i)>>keyShift }

// at returns item i, given its row.
func (l *line) at(row unsafe.Pointer, i int) int64 {
	return l.under(i) + int64(*(*uint64)(unsafe.Add(row, l.offset))>>(l.shift&63)&l.mask)
}

// read fills out with the items from i on, given the row of the first and the distance to the next.
func (l line) read(row unsafe.Pointer, stride, i int, out []int64) {
	offset, rise := int(l.offset), l.slope*int64(i)
	for j := range out {
		x := l.anchor + rise>>keyShift
		if l.mask != 0 { // or the row need not be fetched
			x += int64(*(*uint64)(unsafe.Add(row, offset)) >> (l.shift & 63) & l.mask)
		}
		out[j], offset, rise = x, offset+stride, rise+l.slope
	}
}

// put adds the height of item i, which is x, to a row that is zero where that goes.
func (l *line) put(row []byte, i int, x int64) {
	word := row[l.offset:]
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|uint64(x-l.under(i))<<l.shift)
}

func (l *line) place(used *uint, width uint) {
	bit := place(used, width)
	l.offset, l.shift, l.mask = uint32(bit/8), uint32(bit%8), 1<<width-1
}

// widestUnaligned is the widest height that one load holds wherever in a byte it starts.
const widestUnaligned = 57

// place returns where in a row a height starts that follows the bits used, and adds it to those.
func place(used *uint, width uint) uint {
	if width > widestUnaligned {
		*used = (*used + 7) &^ 7
	}
	*used += width
	return *used - width
}

func (l *line) width() byte { return byte(bits.Len64(l.mask)) }

// A column is one number of each histogram in a run. Every eighth item is a key, and the keys are
// stored as one line. Each other item is stored as its height above the straight line between the two
// keys around it. A counter stays close to so short a line, so those heights take about as few bits as
// its differences would.
type column struct {
	keys    line
	between line // without a slope, and with its anchor counted from the earlier key
}

// segment returns the line of the items from key k up to the next.
func (c *column) segment(keyRow, nextKeyRow unsafe.Pointer, k int) line {
	key := c.keys.at(keyRow, k)
	return line{c.between.anchor + key, c.keys.at(nextKeyRow, k+1) - key, c.between.mask, c.between.offset, c.between.shift}
}

// keyCount returns how many keys a column of n items has. If it does not end on a key, it gets one
// beyond its end.
func keyCount(n int) int { return 1 + (n-1+keySpacing-1)>>keyShift }

// appendKeys appends the keys of xs.
func appendKeys(keys, xs []int64) []int64 {
	for i := 0; i < len(xs); i += keySpacing {
		keys = append(keys, xs[i])
	}
	if after := (len(xs) - 1) % keySpacing; after > 0 {
		key := keys[len(keys)-1]
		keys = append(keys, key+(xs[len(xs)-1]-key)<<keyShift/int64(after))
	}
	return keys
}

// rowBits counts the bits that columns take of a key row, and of any other.
type rowBits struct{ key, between uint }

// fit makes c the column of xs, which has those keys.
func (c *column) fit(xs, keys []int64, used *rowBits) {
	anchor, width := lineUnder(keys, 0)
	c.keys.anchor, c.keys.slope = anchor, 0
	if last := len(keys) - 1; width > 0 {
		slope := (keys[last] - keys[0]) << keyShift / int64(last)
		if anchor, narrower := lineUnder(keys, slope); narrower < width {
			c.keys.anchor, c.keys.slope, width = anchor, slope, narrower
		}
	}
	c.keys.place(&used.key, width)

	var least, most int64
	for k := range len(keys) - 1 {
		l := line{anchor: keys[k], slope: keys[k+1] - keys[k]}
		for i, x := range xs[k*keySpacing : min((k+1)*keySpacing, len(xs))] {
			least, most = min(least, x-l.under(i)), max(most, x-l.under(i))
		}
	}
	c.between.anchor = least
	c.between.place(&used.between, uint(bits.Len64(uint64(most-least))))
}

func lineUnder(xs []int64, slope int64) (anchor int64, width uint) {
	l, least, most := line{slope: slope}, xs[0], xs[0]
	for i, x := range xs {
		least, most = min(least, x-l.under(i)), max(most, x-l.under(i))
	}
	return least, uint(bits.Len64(uint64(most - least)))
}

// write puts the heights of xs and of its keys into a table whose rows are still zero there.
func (c *column) write(t *rows, xs, keys []int64) {
	for k, key := range keys {
		c.keys.put(t.keys[k*t.keyStride:], k, key)
	}
	if c.between.mask == 0 {
		return
	}
	for k := range len(keys) - 1 {
		l, row := c.segment(t.keyRow(k), t.keyRow(k+1), k), t.between[k*(keySpacing-1)*t.stride:]
		for i, x := range xs[k*keySpacing+1 : min((k+1)*keySpacing, len(xs))] {
			l.put(row[i*t.stride:], i+1, x)
		}
	}
}

// sloped is set in the byte that holds the width of a column's keys.
const sloped = 0x80

func (c *column) appendHeader(b []byte) []byte {
	b = binary.AppendVarint(append(b, c.keys.width()|flagIf(sloped, c.keys.slope != 0)), c.keys.anchor)
	if c.keys.slope != 0 {
		b = binary.AppendVarint(b, c.keys.slope)
	}
	if b = append(b, c.between.width()); c.between.mask != 0 {
		b = binary.AppendUvarint(b, uint64(-c.between.anchor))
	}
	return b
}

// open reads what appendHeader wrote; or only an anchor, if the run has a single row.
func (c *column) open(d *decoder, single bool, used *rowBits) {
	if *c = (column{}); single {
		c.keys.anchor = d.varint()
		return
	}
	head := d.byte()
	if c.keys.anchor = d.varint(); head&sloped != 0 {
		c.keys.slope = d.varint()
	}
	c.keys.place(&used.key, uint(head&^sloped))
	if c.between.place(&used.between, uint(d.byte())); c.between.mask != 0 {
		c.between.anchor = -int64(d.uvarint())
	}
}

// rows are the heights of a run's columns. Both lists reach 8 bytes beyond their last row, since a
// height is read by loading that many.
type rows struct {
	keys, between     []byte
	keyStride, stride int
}

const padding = 8

// size returns the bytes that the heights of n histograms take.
func (t *rows) size(n int) int {
	return keyCount(n)*t.keyStride + (n-1-(n-1)>>keyShift)*t.stride + padding
}

// lay finds the heights of n histograms at the end of a run.
func (t *rows) lay(data []byte, n int) {
	t.keys = data[len(data)-t.size(n):]
	t.between = t.keys[keyCount(n)*t.keyStride:]
}

func (t *rows) keyRow(k int) unsafe.Pointer { return unsafe.Pointer(&t.keys[k*t.keyStride]) }

// row returns row i, which is not a key row.
func (t *rows) row(i int) unsafe.Pointer {
	return unsafe.Pointer(&t.between[(i-1-i>>keyShift)*t.stride])
}

// at returns the column's item in a row.
func (c *column) at(r *rowRef) int64 {
	key := c.keys.at(r.key, r.k)
	if r.j == 0 {
		return key
	}
	return key + (c.keys.at(r.nextKey, r.k+1)-key)*int64(r.j)>>keyShift + c.between.at(r.row, 0)
}

// read fills out with the items of a column from i on.
func (t *rows) read(c *column, i int, out []int64) {
	if c.keys.mask == 0 && c.between.mask == 0 && c.keys.slope%(keySpacing*keySpacing) == 0 && uint64(c.keys.slope) < 1<<48 {
		// Punctual scrapes are one straight line, for which no row need be fetched.
		step := c.keys.slope / (keySpacing * keySpacing)
		for j := range out {
			out[j] = c.keys.anchor + step*int64(i+j)
		}
		return
	}
	for len(out) > 0 {
		k, first := i>>keyShift, i%keySpacing
		if first == 0 {
			out[0], out, i = c.keys.at(t.keyRow(k), k), out[1:], i+1
			continue
		}
		l, items := c.segment(t.keyRow(k), t.keyRow(k+1), k), out[:min(len(out), keySpacing-first)]
		l.read(t.row(i), t.stride, first, items)
		out, i = out[len(items):], i+len(items)
	}
}

// isFraction reports whether no int64 gives back every bit of v.
func isFraction(v float64) bool { return math.Float64bits(float64(int64(v))) != math.Float64bits(v) }

func toInteger(v float64, raw bool) int64 {
	if raw {
		return int64(math.Float64bits(v))
	}
	return int64(v)
}

func toFloat(x int64, raw bool) float64 {
	if raw {
		return math.Float64frombits(uint64(x))
	}
	return float64(x)
}

// toIntegers replaces the bits of floats by their values if all are whole, and reports whether they were.
func toIntegers(xs []int64) bool {
	for _, x := range xs {
		if isFraction(toFloat(x, true)) {
			return false
		}
	}
	for i, x := range xs {
		xs[i] = int64(toFloat(x, true))
	}
	return true
}

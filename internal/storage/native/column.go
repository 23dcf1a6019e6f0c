package native

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"
)

// slopeShift is the number of bits of a slope that lie after its binary point.
const slopeShift = 7

// A column is a list of integers, kept as a straight line and as each integer's height above that
// line. A counter strays from its line about as far as its differences do from their mean, so that
// is as small as a list of differences, and any item can be read at once. All arithmetic wraps.
type column struct {
	anchor, slope int64
	mask          uint64 // of a height
	offset, shift uint32 // where in a row the height is: the byte, and the bit in it
}

func (c *column) line(i int64) int64 { return c.anchor + c.slope*i>>slopeShift }

// at returns item i, given row i.
func (c *column) at(row unsafe.Pointer, i int64) int64 {
	return c.line(i) + int64(*(*uint64)(unsafe.Add(row, c.offset))>>(c.shift&63)&c.mask)
}

// place gives the column so many bits of a row, after those that are used, and returns how many are
// used then. One load must hold a height, so the widest start on a byte.
func (c *column) place(used, width uint) uint {
	if width > 57 {
		used = (used + 7) &^ 7
	}
	c.offset, c.shift, c.mask = uint32(used/8), uint32(used%8), 1<<width-1
	return used + width
}

// sloped is set in the byte that holds a column's width.
const sloped = 0x80

func (t *table) openColumn(c *column, d *decoder) {
	var head byte
	if !t.single {
		head = d.byte()
	}
	c.anchor, c.slope = d.varint(), 0
	if head&sloped != 0 {
		c.slope = d.varint()
	}
	t.bits = c.place(t.bits, uint(head&^sloped))
}

func (c *column) appendHeader(b []byte) []byte {
	width := byte(bits.Len64(c.mask))
	if c.slope == 0 {
		return binary.AppendVarint(append(b, width), c.anchor)
	}
	return binary.AppendVarint(binary.AppendVarint(append(b, width|sloped), c.anchor), c.slope)
}

// fit lays the line under xs, either level or parallel to their ends, and returns the heights' width.
func (c *column) fit(xs []int64) uint {
	last := len(xs) - 1
	anchor, width := lineUnder(xs, 0)
	c.anchor, c.slope = anchor, 0
	if width > 1 {
		slope := (xs[last] - xs[0]) << slopeShift / int64(last)
		if anchor, narrower := lineUnder(xs, slope); narrower < width {
			c.anchor, c.slope, width = anchor, slope, narrower
		}
	}
	return width
}

func lineUnder(xs []int64, slope int64) (anchor int64, width uint) {
	least, most := xs[0], xs[0]
	for i, x := range xs {
		x -= slope * int64(i) >> slopeShift
		least, most = min(least, x), max(most, x)
	}
	return least, uint(bits.Len64(uint64(most - least)))
}

// write puts the heights of xs into rows that are zero where they go.
func (c *column) write(rows []byte, stride int, xs []int64) {
	if c.mask == 0 {
		return
	}
	for i, x := range xs {
		word := rows[i*stride+int(c.offset):]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|uint64(x-c.line(int64(i)))<<c.shift)
	}
}

// readRow fills out with item i of each column.
func readRow(out []float64, columns []column, row unsafe.Pointer, i int64, raw bool) {
	columns = columns[:len(out)]
	if raw {
		for k := range columns {
			out[k] = math.Float64frombits(uint64(columns[k].at(row, i)))
		}
		return
	}
	for k := range columns {
		out[k] = float64(columns[k].at(row, i))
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
		if isFraction(math.Float64frombits(uint64(x))) {
			return false
		}
	}
	for i, x := range xs {
		xs[i] = int64(math.Float64frombits(uint64(x)))
	}
	return true
}

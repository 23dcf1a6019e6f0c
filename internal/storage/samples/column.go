package samples

import (
	"math"
	"unsafe"
)

// A column has an item for each sample of a slot, all of one width. It lies in the head's slabs, in the place of a few slots.
// The type is the number of the first of those, above the width. 0 is a column without memory, whose items are all 0.
//
// Item i leads from sample i-1 to sample i, so item 0 is spare. Only a raw column has whole values.
type column uint32

// A width is the size of a column's items.
type width uint8

const (
	noWidth width = iota
	int8Width
	int16Width
	int32Width
	rawWidth // a float64
	widths   // one more than the last

	widthBits = 3
	// mostSlots is how many a head can number.
	mostSlots = math.MaxUint32 >> widthBits
)

func (c column) width() width { return width(c % (1 << widthBits)) }

func (w width) bytes() int { return 1 << (w % (1 << widthBits)) >> 1 }

// slotsFor returns how many slots a column of so many items takes.
func (w width) slotsFor(items int) int { return (items*w.bytes() + slotSize - 1) / slotSize }

var itemMasks = [1 << widthBits]uint64{0, math.MaxUint8, math.MaxUint16, math.MaxUint32, math.MaxUint64}

func (w width) mask() uint64 { return itemMasks[w%(1<<widthBits)] }

// holds has no branch, since the widths of a scrape's series follow no pattern.
func (w width) holds(x int64) bool { return uint64(x)+(w.mask()+1)/2 <= w.mask() }

// widthFor returns the least width that holds x.
func widthFor(x int64) (w width) {
	for !w.holds(x) {
		w++
	}
	return w
}

// isInteger reports whether an int64 gives back every bit of v.
func isInteger(v float64) bool { return math.Float64bits(float64(int64(v))) == math.Float64bits(v) }

// items is a column that has been found in the slabs.
type items struct {
	first unsafe.Pointer
	width width
}

func (s *slabs) items(c column) items {
	if c == 0 {
		return items{}
	}
	return items{unsafe.Pointer(s.slot(uint32(c >> widthBits))), c.width()}
}

func itemsOf[T any](c items, n int) []T { return unsafe.Slice((*T)(c.first), n) }

// word returns the aligned word that has item i, and the item's lowest bit in that. Words are little-endian.
func (c items) word(i int) (_ *uint64, shift uint) {
	offset := uint(i * c.width.bytes())
	return (*uint64)(unsafe.Add(c.first, offset&^7)), offset % 8 * 8
}

// set writes the rest of the item's word again as it was, so readers of earlier items see no change.
func (c items) set(i int, x int64) {
	word, shift := c.word(i)
	*word = *word&^(c.width.mask()<<shift) | uint64(x)&c.width.mask()<<shift
}

func (c items) at(i int) int64 {
	if c.width == noWidth {
		return 0
	}
	word, shift := c.word(i)
	above := uint(64-8*c.width.bytes()) % 64
	return int64(*word>>shift<<above) >> above
}

// lanes says how to add up the items of a word without taking them out. Made unsigned, they are added in pairs, into fields of twice their width.
var lanes = [1 << widthBits]struct {
	signs, evens uint64 // the top bit of each item, and all of every other
	fold         uint64 // multiplied by this, the top field has the sum of all
	wordBias     uint64 // what the signs add to a word's sum
}{
	int8Width:  {0x8080808080808080, 0x00ff00ff00ff00ff, 0x0001000100010001, 8 << 7},
	int16Width: {0x8000800080008000, 0x0000ffff0000ffff, 0x0000000100000001, 4 << 15},
	int32Width: {0x8000000080000000, 0x00000000ffffffff, 1, 2 << 31},
}

// sum returns what leads from one sample to a later one, in a column that is not raw. It goes by words, since
// the end of a loop over items would be mispredicted for most series.
func (c items) sum(from, to int) int64 {
	if c.width == noWidth || from == to {
		return 0
	}
	l, itemBits := &lanes[c.width%(1<<widthBits)], uint(8*c.width.bytes())
	first, last := uint(from+1)*itemBits, uint(to+1)*itemBits-1
	words := itemsOf[uint64](c, int(last/64)+1)[first/64:]
	var fields uint64
	wanted := uint64(math.MaxUint64) << (first % 64)
	for _, word := range words[:len(words)-1] {
		word = word&wanted ^ l.signs
		fields, wanted = fields+word&l.evens+word>>(itemBits%64)&l.evens, math.MaxUint64
	}
	word := words[len(words)-1]&wanted&(math.MaxUint64>>(63-last%64)) ^ l.signs
	fields += word&l.evens + word>>(itemBits%64)&l.evens
	return int64(fields*l.fold>>((64-2*itemBits)%64) - uint64(len(words))*l.wordBias)
}

// addUp fills out from sample lo on, which is x. Each later one is step and its item above the one before. The column is not raw.
func addUp[Sum int64 | float64](out []Sum, c items, lo int, x, step int64) {
	out[0] = Sum(x)
	switch end := lo + len(out); c.width {
	case int8Width:
		addUpItems(out[1:], itemsOf[int8](c, end)[lo+1:], x, step)
	case int16Width:
		addUpItems(out[1:], itemsOf[int16](c, end)[lo+1:], x, step)
	case int32Width:
		addUpItems(out[1:], itemsOf[int32](c, end)[lo+1:], x, step)
	default:
		for ; len(out) >= 4; out, x = out[4:], x+4*step {
			out[0], out[1], out[2], out[3] = Sum(x), Sum(x+step), Sum(x+2*step), Sum(x+3*step)
		}
		for i := range out {
			out[i] = Sum(x + int64(i)*step)
		}
	}
}

func addUpItems[Sum int64 | float64, Item int8 | int16 | int32](out []Sum, items []Item, x, step int64) {
	out = out[:len(items)]
	for i, item := range items {
		x += step + int64(item)
		out[i] = Sum(x)
	}
}

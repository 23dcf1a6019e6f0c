package native

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"
)

// A list is signed integers that all take as many bytes as the largest needs, so that reading one
// takes no branch. At least 8 bytes follow it.
type list struct {
	items unsafe.Pointer
	size  int
}

func (d *decoder) list(n int) list {
	l := list{size: int(d.byte()), items: unsafe.Pointer(&(*d)[0])}
	*d = (*d)[n*l.size:]
	return l
}

func (l list) at(i int) int64 {
	unused := uint(64 - 8*l.size)
	return *(*int64)(unsafe.Add(l.items, i*l.size)) << unused >> unused
}

// read fills out with the items from i on.
func (l list) read(i int, out []int64) {
	if l.size == 0 {
		clear(out)
		return
	}
	offset, unused := i*l.size, uint(64-8*l.size)&63
	for k := range out {
		out[k] = *(*int64)(unsafe.Add(l.items, offset)) << unused >> unused
		offset += l.size
	}
}

func appendList(b []byte, n int, at func(int) int64) []byte {
	size := 0
	for i := range n {
		if x := at(i); x != 0 {
			size = max(size, bits.Len64(uint64(x^x>>63))/8+1)
		}
	}
	b = append(b, byte(size))
	for i := range n {
		b = binary.LittleEndian.AppendUint64(b, uint64(at(i)))[:len(b)+size]
	}
	return b
}

// bucketLists describe the columns of a run's buckets, field by field. A run of one row has only anchors.
type bucketLists struct{ anchors, slopes, keyWidths, widths, depths list }

func appendBucketLists(b []byte, columns []column) []byte {
	for _, field := range [...]func(int) int64{
		func(i int) int64 { return columns[i].keys.anchor },
		func(i int) int64 { return columns[i].keys.slope },
		func(i int) int64 { return int64(columns[i].keys.width()) },
		func(i int) int64 { return int64(columns[i].between.width()) },
		func(i int) int64 { return -columns[i].between.anchor },
	} {
		b = appendList(b, len(columns), field)
	}
	return b
}

func (l *bucketLists) open(d *decoder, n int, single bool) {
	if l.anchors = d.list(n); !single {
		l.slopes, l.keyWidths, l.widths, l.depths = d.list(n), d.list(n), d.list(n), d.list(n)
	}
}

const lanes = 8

// A group is the columns of eight buckets, laid out for a vector unit.
type group struct {
	anchors, slopes, depths [lanes]int64
	keys, between           heights
}

// heights say where in a row those of a group are.
type heights struct{ masks, bits [lanes]uint64 }

// place lays out n heights, whose widths are listed from first on, and returns the widest.
func (h *heights) place(widths list, first, n int, used *uint) (widest uint) {
	var each [lanes]int64
	widths.read(first, each[:n])
	bit := *used
	for lane := range min(n, lanes) {
		width := uint(each[lane])
		h.masks[lane], h.bits[lane], widest = 1<<width-1, uint64(place(&bit, width)), max(widest, width)
	}
	*used = bit
	return widest
}

func (h *heights) at(row unsafe.Pointer, lane int) int64 {
	return int64(*(*uint64)(unsafe.Add(row, h.bits[lane]/8)) >> (h.bits[lane] % 8) & h.masks[lane])
}

// appendGroups appends n columns from the one at first on. It reports whether vector code can read them.
func (l *bucketLists) appendGroups(groups []group, first, n int, used *rowBits) (_ []group, narrow bool) {
	start := len(groups)
	groups = slices.Grow(groups, groupCount(n))[:start+groupCount(n)]
	var widest uint
	for i := 0; i < n; i += lanes {
		g, some := &groups[start+i/lanes], min(n-i, lanes)
		l.anchors.read(first+i, g.anchors[:some])
		l.slopes.read(first+i, g.slopes[:some])
		l.depths.read(first+i, g.depths[:some])
		widest = max(widest, g.keys.place(l.keyWidths, first+i, some, &used.key), g.between.place(l.widths, first+i, some, &used.between))
	}
	return groups, isNarrow(widest)
}

func groupCount(n int) int { return (n + lanes - 1) / lanes }

// A rowRef is what it takes to read row 8k+j of a run. If j is 0, all three rows are the key row.
type rowRef struct {
	key, nextKey, row unsafe.Pointer
	k, j              int
	raw               bool
}

func (t *rows) refer(r *rowRef, i int) {
	r.k, r.j = i>>keyShift, i%keySpacing
	if r.key = t.keyRow(r.k); r.j == 0 {
		r.nextKey, r.row = r.key, r.key
	} else {
		r.nextKey, r.row = t.keyRow(r.k+1), t.row(i)
	}
}

// readGroupsPortable fills out with one row of so many columns.
func readGroupsPortable(out []float64, groups []group, r *rowRef) {
	for i := range out {
		g, lane := &groups[i/lanes], i%lanes
		rise := g.slopes[lane] * int64(r.k)
		x := rise>>keyShift + g.keys.at(r.key, lane)
		if r.j > 0 {
			next := (rise+g.slopes[lane])>>keyShift + g.keys.at(r.nextKey, lane)
			x += (next-x)*int64(r.j)>>keyShift + g.between.at(r.row, lane) - g.depths[lane]
		}
		out[i] = toFloat(g.anchors[lane]+x, r.raw)
	}
}

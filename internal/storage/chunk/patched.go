package chunk

import (
	"math"
	"math/bits"
	"slices"
	"unsafe"
)

// A patched list has integers that are a base plus a packed item, which may have no bits at all. The
// few that would make all items wide are patches instead, and their packed items are zero. All arithmetic wraps.
//
// The struct is the list's header, where it lies in a table, so that there is nothing to open. It must not be copied.
type patched struct {
	base              int64
	placesAt, itemsAt uint16 // bytes from the header
	patches           uint16
	width, patchWidth uint8
}

// list returns a packed one that begins so many bytes from p.
func (p *patched) list(at uint16, width uint8) packed {
	return packed{unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(p), at)), 1), uint(width)}
}

func (p *patched) items() packed { return p.list(p.itemsAt, p.width) }

// bits returns an item of such a list.
func (p *patched) bits(at uint16, width uint8, i int) uint64 {
	bit := uint(i) * uint(width)
	return le.Uint64((*[8]byte)(unsafe.Add(unsafe.Pointer(p), uint(at)+bit>>3))[:]) >> (bit & 7) & lowBits[width]
}

func (p *patched) patchCount() int { return int(p.patches) }

// place returns which item a patch is. Places ascend, and have 16 bits each.
func (p *patched) place(patch int) int {
	return int(le.Uint16((*[2]byte)(unsafe.Add(unsafe.Pointer(p), int(p.placesAt)+2*patch))[:]))
}

// excess returns a patch less the base. The patches follow their places, with their signs in their low bits.
func (p *patched) excess(patch int) int64 {
	x := p.bits(p.placesAt+2*p.patches, p.patchWidth, patch)
	return int64(x>>1) ^ -int64(x&1)
}

// patchesBefore counts the patches of the items below i.
func (p *patched) patchesBefore(i int) int {
	n := p.patchCount()
	switch { // a list's ends are asked about most
	case n == 0 || i <= p.place(0):
		return 0
	case i > p.place(n-1):
		return n
	}
	below := 0 // a patch that is before i
	for ; n > 1; n -= n / 2 {
		below += n / 2 & ((p.place(below+n/2) - i) >> 63) // a branch would be taken at random
	}
	return below + 1
}

func (p *patched) at(i int) int64 {
	if patch := p.patchesBefore(i); patch < p.patchCount() && p.place(patch) == i {
		return p.base + p.excess(patch)
	}
	return p.base + int64(p.bits(p.itemsAt, p.width, i))
}

// sum adds up the items from one up to, but not including, another.
func (p *patched) sum(from, to int) int64 {
	sum := p.base * int64(to-from)
	if p.width > 0 && to-from > lanes {
		items := p.items()
		sum += items.sum(from, to)
	} else if p.width > 0 {
		for i := from; i < to; i++ {
			sum += int64(p.bits(p.itemsAt, p.width, i))
		}
	}
	for patch := p.patchesBefore(from); patch < p.patchCount() && p.place(patch) < to; patch++ {
		sum += p.excess(patch)
	}
	return sum
}

// unpack fills out, which is not empty, with the items from one on.
func (p *patched) unpack(from int, out []int64) {
	items := p.items()
	items.unpack(from, p.base, out)
	for patch := p.patchesBefore(from); patch < p.patchCount() && p.place(patch)-from < len(out); patch++ {
		out[p.place(patch)-from] = p.base + p.excess(patch)
	}
}

// accumulate sets out[i] to sum plus the items from one through from+i.
func (p *patched) accumulate(from int, sum int64, out []int64) {
	items := p.items()
	for patch := p.patchesBefore(from); len(out) > 0; {
		if patch < p.patchCount() && p.place(patch) == from {
			sum += p.excess(patch)
			patch++
		}
		n := len(out)
		if patch < p.patchCount() {
			n = min(n, p.place(patch)-from)
		}
		items.accumulate(from, p.base, sum, out[:n])
		from, sum, out = from+n, out[n-1], out[n:]
	}
}

// addEvery adds item from + i*every, times a sign, to out[i]. out is not empty, and has room for wideLanes more.
func (p *patched) addEvery(out []int32, from, every int, sign int32) {
	if p.width != 0 || p.base != 0 {
		items := p.items()
		items.addEvery(out, from, every, sign*int32(p.base), sign)
	}
	if p.patches != 0 {
		p.addPatches(out, from, every, sign)
	}
}

// A stride turns the places of a list into steps of so many, without a division.
type stride struct {
	every   int
	inverse uint64
}

func strideOf(every int) stride { return stride{every, uint64(math.MaxUint32/uint32(every)) + 1} }

// step returns the last one that is not after a place, and all ones if it is before. A branch would be taken at random.
func (s stride) step(place int) (i int, missed int32) {
	i = int(uint64(place) * s.inverse >> 32)
	return i, int32((i*s.every - place) >> 63)
}

// listHits lists those of len(hits) places that lie some steps after one, and returns how many do. It skips the first few.
//
//go:noinline // inlined, its loop spills registers
func (s stride) listHits(hits []int32, places unsafe.Pointer, skipped, from int) (n int) {
	for patch := skipped; patch < len(hits); patch++ {
		_, missed := s.step(int(le.Uint16((*[2]byte)(unsafe.Add(places, 2*patch))[:])) - from)
		hits[n] = int32(patch)
		n += int(1 + missed)
	}
	return n
}

// addPatches is the part of addEvery that is about the patches' excesses.
func (p *patched) addPatches(out []int32, from, every int, sign int32) {
	s := strideOf(every)
	for patch := p.patchesBefore(from); patch < p.patchCount(); patch++ {
		i, missed := s.step(p.place(patch) - from)
		if i >= len(out) {
			return
		}
		out[i] += sign * int32(p.excess(patch)) &^ missed
	}
}

// addAndListPatches is addPatches for out[first:]. It appends to a list where in out it has added one.
func (p *patched) addAndListPatches(out []int32, first, from, every int, sign int32, list []int32) []int32 {
	s, start, skipped := strideOf(every), len(list), p.patchesBefore(from)
	list = slices.Grow(list, p.patchCount())[:start+p.patchCount()]
	n := start + s.listHits(list[start:], unsafe.Add(unsafe.Pointer(p), p.placesAt), skipped, from)
	for at := start; at < n; at++ {
		i, _ := s.step(p.place(int(list[at])) - from)
		if i += first; i >= len(out) {
			return list[:at]
		}
		out[i] += sign * int32(p.excess(int(list[at])))
		list[at] = int32(i)
	}
	return list[:n]
}

// A patchedEncoder is scratch space.
type patchedEncoder struct{ patches []int64 }

// append encodes xs, which it overwrites, and returns their header, which will lie at a place in dst. The base is the least item
// from floor on, or the usual one. It takes a patch to be as dear as so many bits.
func (e *patchedEncoder) append(dst []byte, headerAt int, xs []int64, floor int64, patchBits int) ([]byte, patched) {
	base, differ := int64(math.MaxInt64), int64(0)
	for _, x := range xs {
		if differ |= x ^ xs[0]; x >= floor {
			base = min(base, x)
		}
	}
	if differ == 0 {
		return dst, patched{base: xs[0]}
	}
	width, cost := cheapestWidth(xs, base, patchBits)
	if usual := majority(xs); usual != base {
		if w, c := cheapestWidth(xs, usual, patchBits); c <= cost {
			base, width = usual, w
		}
	}
	var all uint64
	h := patched{base: base, placesAt: uint16(len(dst) - headerAt), width: uint8(width)}
	e.patches = e.patches[:0]
	for i, x := range xs {
		if x -= base; uint64(x) > lowBits[width] {
			signed := x<<1 ^ x>>63
			dst, e.patches, all, x = le.AppendUint16(dst, uint16(i)), append(e.patches, signed), all|uint64(signed), 0
		}
		xs[i] = x
	}
	dst = appendPacked(dst, e.patches, widthOf(all))
	h.itemsAt, h.patches, h.patchWidth = uint16(len(dst)-headerAt), uint16(len(e.patches)), uint8(widthOf(all))
	return appendPacked(dst, xs, width), h
}

// cheapestWidth returns the width at which xs take the fewest bits above a base, and those bits.
func cheapestWidth(xs []int64, base int64, patchBits int) (width uint, cost int) {
	var needing [65]int // by width
	for _, x := range xs {
		if x != base { // or each count of the usual item would wait for the last
			needing[bits.Len64(uint64(x-base))]++
		}
	}
	needing[0] = len(xs)
	for _, n := range needing[1:] {
		needing[0] -= n
	}
	cost, wider := math.MaxInt, len(xs)
	for w, n := range needing {
		wider -= n
		if w := widthOf(lowBits[w]); int(w)*len(xs)+patchBits*wider < cost {
			width, cost = w, int(w)*len(xs)+patchBits*wider
		}
	}
	return width, cost
}

// majority returns the item that is over half of a list, if there is one (Boyer and Moore).
func majority(list []int64) (leader int64) {
	votes := 0
	for _, item := range list {
		switch {
		case votes == 0:
			leader, votes = item, 1
		case item == leader:
			votes++
		default:
			votes--
		}
	}
	return leader
}

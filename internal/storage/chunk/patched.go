package chunk

import (
	"math"
	"math/bits"
)

// A patched list has integers that are a base plus a packed item, which may have no bits at all. The
// few that would make all items wide are patches instead, and their packed items are zero. All arithmetic wraps.
type patched struct {
	base    int64
	items   packed
	places  []byte // of the patches: ascending, 16 bits each
	patches packed // each less the base, with its sign in the low bit
}

// Where each field of a patched list's header is.
const (
	patchedBase       = 0 // int64
	patchedCount      = 8 // uint16: of patches
	patchedWidth      = 10
	patchedPatchWidth = 11
	patchedHeaderSize = 12
)

// open takes a list of n items from the start of b, which has Slack, and returns the bytes after it.
func (p *patched) open(h *[patchedHeaderSize]byte, b []byte, n int) []byte {
	count := int(le.Uint16(h[patchedCount:]))
	p.base, p.places = int64(le.Uint64(h[patchedBase:])), b[:2*count]
	b = p.patches.open(b[2*count:], count, uint(h[patchedPatchWidth]))
	return p.items.open(b, n, uint(h[patchedWidth]))
}

func (p *patched) patchCount() int { return len(p.places) / 2 }

// place returns which item a patch is.
func (p *patched) place(patch int) int { return int(le.Uint16(p.places[2*patch:])) }

// excess returns a patch less the base.
func (p *patched) excess(patch int) int64 {
	x := p.patches.slackAt(patch)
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
	return p.base + int64(p.items.slackAt(i))
}

// sum adds up the items from one up to, but not including, another.
func (p *patched) sum(from, to int) int64 {
	sum := p.base * int64(to-from)
	for i := from; i < to && p.items.width > 0; i++ {
		sum += int64(p.items.slackAt(i))
	}
	for patch := p.patchesBefore(from); patch < p.patchCount() && p.place(patch) < to; patch++ {
		sum += p.excess(patch)
	}
	return sum
}

// unpack fills out, which is not empty, with the items from one on.
func (p *patched) unpack(from int, out []int64) {
	p.items.unpack(from, p.base, out)
	for patch := p.patchesBefore(from); patch < p.patchCount() && p.place(patch)-from < len(out); patch++ {
		out[p.place(patch)-from] = p.base + p.excess(patch)
	}
}

// accumulate sets out[i] to sum plus the items from one through from+i.
func (p *patched) accumulate(from int, sum int64, out []int64) {
	for patch := p.patchesBefore(from); len(out) > 0; {
		if patch < p.patchCount() && p.place(patch) == from {
			sum += p.excess(patch)
			patch++
		}
		n := len(out)
		if patch < p.patchCount() {
			n = min(n, p.place(patch)-from)
		}
		p.items.accumulate(from, p.base, sum, out[:n])
		from, sum, out = from+n, out[n-1], out[n:]
	}
}

// A patchedEncoder is scratch space.
type patchedEncoder struct{ patches []int64 }

// append encodes xs, which it overwrites, and fills their header. The base is the least item
// from floor on, or the usual one. It takes a patch to be as dear as so many bits.
func (e *patchedEncoder) append(dst []byte, h *[patchedHeaderSize]byte, xs []int64, floor int64, patchBits int) []byte {
	base := int64(math.MaxInt64)
	for _, x := range xs {
		if x >= floor {
			base = min(base, x)
		}
	}
	width, cost := cheapestWidth(xs, base, patchBits)
	if usual := majority(xs); usual != base {
		if w, c := cheapestWidth(xs, usual, patchBits); c <= cost {
			base, width = usual, w
		}
	}
	var all uint64
	e.patches = e.patches[:0]
	for i, x := range xs {
		if x -= base; uint64(x) > lowBits[width] {
			signed := x<<1 ^ x>>63
			dst, e.patches, all, x = le.AppendUint16(dst, uint16(i)), append(e.patches, signed), all|uint64(signed), 0
		}
		xs[i] = x
	}
	le.PutUint64(h[patchedBase:], uint64(base))
	le.PutUint16(h[patchedCount:], uint16(len(e.patches)))
	h[patchedWidth], h[patchedPatchWidth] = byte(width), byte(widthOf(all))
	return appendPacked(appendPacked(dst, e.patches, widthOf(all)), xs, width)
}

// cheapestWidth returns the width at which xs take the fewest bits above a base, and those bits.
func cheapestWidth(xs []int64, base int64, patchBits int) (width uint, cost int) {
	var needing [65]int // by width
	for _, x := range xs {
		needing[bits.Len64(uint64(x-base))]++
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
